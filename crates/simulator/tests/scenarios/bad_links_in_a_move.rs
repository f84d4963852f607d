//! A voter restarts before its removal has committed, among bad links that last.

use tidewater_protocol::{MILLISECOND, SECOND};
use tidewater_simulator::{Flaw, generated::Operation::*};

use crate::{
    four_voters::stop_a_move_at_four_voters,
    stage::*,
    stalls::{never_replacing, serves},
};

const SLOW: Flaw = Flaw::Delay(SECOND);

/// One of the three voters that stay has these flaws in its links to the other two. Each quorum needs it or the voter
/// that leaves, which has lost its vote by restarting.
fn serves_with(cut_off: usize, flaws: [Flaw; 2]) -> bool {
    let mut stage = Stage::with(never_replacing());
    let [leaving, one, other] = stop_a_move_at_four_voters(&mut stage, ALPHA);
    let mut staying = vec![one, other, stage.leader_of(ALPHA)];
    let cut_off = staying.remove(cut_off);
    stage.kill(leaving);
    for (peer, flaw) in staying.into_iter().zip(flaws) {
        stage.set_flaw_between(cut_off, peer, Some(flaw));
    }
    stage.lose_messages(|_| false);
    stage.start("stuck", [step(ALPHA, [Put(1)])]);
    stage.run_for(MILLISECOND);
    stage.restart(leaving);
    let has_served = serves(&mut stage);
    stage.heal_and_check_every_promise();
    has_served
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn a_winner_in_a_move_waits_for_the_voter_whose_vote_came_over_a_slow_link() {
    let cases = (0..3).flat_map(|voter| [[SLOW, Flaw::Cut], [Flaw::Cut, SLOW], [SLOW, SLOW]].map(|it| (voter, it)));
    let stopped: Vec<_> = cases.filter(|&(voter, flaws)| !serves_with(voter, flaws)).collect();
    assert!(stopped.is_empty(), "all four are up, and none serves: {stopped:?}");
}
