//! Handovers that cannot succeed while some faults last. Each try stops its shard for an election.

use tidewater_protocol::{Event, MILLISECOND, Micros, NodeId, Request, SECOND, Settings, ShardId, ShardRequest};
use tidewater_simulator::{Flaw, Handicap};

use crate::{
    stage::*,
    stalls::{never_replacing, serves},
};

/// How many times the shard's leader steps down in the next span.
fn deposals_within(span: Micros, of: ShardId, stage: &mut Stage) -> usize {
    let first = stage.history().len();
    stage.run_for(span);
    let events = stage.history().events(first);
    events.filter(|(_, event)| matches!(event, Event::Deposed { shard, .. } if *shard == of)).count()
}

/// Gives the fourth voter, whose link to this follower is cut as it is promoted.
fn drain_the_leader_beside_a_cut(stage: &mut Stage, follower: NodeId) -> NodeId {
    let nodes = vec![stage.leader_of(ALPHA)];
    stage.ask(Request::Shard(ShardId::COORDINATOR, ShardRequest::Drain { nodes, drained: true }));
    stage.until(|cluster| cluster.members(ALPHA).len() == 4);
    let newcomer = stage.members(ALPHA)[3];
    stage.set_flaw_between(follower, newcomer, Some(Flaw::Cut));
    newcomer
}

/// A vote takes longer to save than an election may last, so the replica that is handed the shard seldom wins it.
#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn leaders_are_seldom_moved_for_balance_while_two_of_three_disks_are_too_slow_for_a_handover() {
    for syncs in [[2_000, 0, 700], [2_000, 700, 0], [2_000, 700, 700]] {
        let mut stage = Stage::on_three_machines();
        let preferred = stage.leader_of(ALPHA);
        let voters = [vec![preferred], stage.followers(ALPHA)].concat();
        stage.pause(preferred);
        stage.await_new_leader(ALPHA);
        stage.run_for(SECOND);
        for (&voter, sync) in voters.iter().zip(syncs).filter(|&(_, sync)| sync > 0) {
            stage.set_handicap(voter, Some(Handicap::SlowDisk(sync * MILLISECOND)));
        }
        stage.resume(preferred);
        stage.run_for(60 * SECOND);
        let deposals = deposals_within(120 * SECOND, ALPHA, &mut stage);
        assert!(deposals <= 4, "with syncs of {syncs:?} ms, {deposals} leaders stepped down in two minutes");
        assert!(serves(&mut stage));

        stage.heal_and_check_every_promise();
        let is_back = stage.run_until(40 * SECOND, |cluster| cluster.leader(ALPHA) == Some(preferred));
        assert!(is_back, "with sound disks the shard is not handed back");
    }
}

/// Without the leader, the two that can save would be the only quorum, and they cannot reach each other.
#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn a_leader_that_is_to_leave_stays_and_says_why_while_the_other_three_have_a_hung_disk_and_a_cut_link() {
    let mut stage = Stage::with(never_replacing());
    let (leader, followers) = (stage.leader_of(ALPHA), stage.followers(ALPHA));
    stage.hold_flushes(followers[0]);
    let newcomer = drain_the_leader_beside_a_cut(&mut stage, followers[1]);
    stage.run_for(60 * SECOND);
    assert!(deposals_within(120 * SECOND, ALPHA, &mut stage) <= 4);
    assert!(serves(&mut stage));
    let status = stage.status(ALPHA);
    assert_eq!((status.leader, status.waiting_for), (Some(leader), vec![followers[0], followers[1], newcomer]));

    stage.set_flaw_between(followers[1], newcomer, None);
    let has_left = stage.run_until(80 * SECOND, |cluster| !cluster.members(ALPHA).contains(&leader));
    assert!(has_left, "the link is mended, and the move does not end: {:?}", stage.status(ALPHA));
    stage.heal_and_check_every_promise();
}

/// Only the leader can be elected without the slow disk's vote, so it would win every race.
#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn a_leader_that_is_to_leave_lets_a_successor_win_that_needs_the_vote_of_a_slow_disk() {
    for sync in [1_000, 1_200, 1_500] {
        let mut stage = Stage::with(Settings { election_timeout: 150 * MILLISECOND, ..never_replacing() });
        let (leader, followers) = (stage.leader_of(ALPHA), stage.followers(ALPHA));
        stage.set_handicap(followers[0], Some(Handicap::SlowDisk(sync * MILLISECOND)));
        drain_the_leader_beside_a_cut(&mut stage, followers[1]);
        let has_left = stage.run_until(30 * SECOND, |cluster| !cluster.members(ALPHA).contains(&leader));
        assert!(has_left, "with syncs of {sync} ms the move does not end: {:?}", stage.status(ALPHA));
        assert!(serves(&mut stage));
        stage.heal_and_check_every_promise();
    }
}
