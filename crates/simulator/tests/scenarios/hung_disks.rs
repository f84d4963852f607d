//! A follower answers every message, and saves nothing.

use tidewater_protocol::{NodeId, SECOND};
use tidewater_simulator::DiskCopy;

use crate::{
    stage::{ALPHA, Stage},
    stalls::serves,
};

/// Gives the leader, the sound follower and the other.
fn hang_a_followers_disk(place: usize) -> (Stage, [NodeId; 3]) {
    let mut stage = Stage::on_three_machines();
    let nodes = [stage.leader_of(ALPHA), stage.followers(ALPHA)[1 - place], stage.followers(ALPHA)[place]];
    stage.hold_flushes(nodes[2]);
    assert!(serves(&mut stage));
    (stage, nodes)
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn a_voter_whose_disk_hangs_is_suspended_so_that_the_others_can_restart_even_with_one_empty_disk() {
    for restarted in [&[0][..], &[1], &[0, 1], &[1, 0]] {
        let (mut stage, nodes) = hang_a_followers_disk(0);
        stage.run_for(25 * SECOND);
        assert_eq!(stage.roster(ALPHA).suspended, Some(nodes[2]));
        restarted.iter().for_each(|&place| stage.crash(nodes[place]));
        stage.replace_disk(nodes[restarted[0]], DiskCopy::default());
        restarted.iter().for_each(|&place| stage.restart(nodes[place]));
        assert!(serves(&mut stage), "{restarted:?}: {:?}", stage.status(ALPHA));
        stage.run_for(2 * SECOND);
        assert_eq!(stage.roster(ALPHA).suspended, Some(nodes[2]));
        stage.heal_and_check_every_promise();
    }
}

#[test]
fn a_voter_whose_disk_has_stopped_hanging_can_outlive_the_leader_a_second_later() {
    let (mut stage, [leader, _, hung]) = hang_a_followers_disk(0);
    stage.run_for(25 * SECOND);
    stage.release_flushes(hung);
    stage.run_for(SECOND);
    stage.crash(leader);
    assert!(serves(&mut stage));
    stage.heal_and_check_every_promise();
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn an_override_does_without_a_hung_voter_that_there_was_no_time_to_suspend() {
    for (place, restarted) in [(0, 0), (0, 1), (1, 0), (1, 1)] {
        let (mut stage, nodes) = hang_a_followers_disk(place);
        stage.kill(nodes[restarted]);
        stage.restart(nodes[restarted]);
        assert!(!serves(&mut stage), "the restarted disk may be an old one");
        assert_eq!(stage.try_override(ALPHA), Ok(()));
        assert!(serves(&mut stage), "{place}, {restarted}: {:?}", stage.status(ALPHA));
        stage.heal_and_check_every_promise();
    }
}
