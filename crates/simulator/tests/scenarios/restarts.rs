//! A replica that restarts has no vote until it has caught up, whatever its disk holds and however it stopped.

use tidewater_protocol::{Event, MILLISECOND, NodeId, SECOND};
use tidewater_simulator::{Cluster, DiskCopy, Link};

use crate::stage::*;

/// A step is saved by the leader and one follower alone, and then the leader's machine goes down for good. Gives that
/// follower, which is now the only witness, and its disk from before the step.
fn leave_one_witness(stage: &mut Stage) -> (NodeId, DiskCopy) {
    let (leader, followers) = (stage.leader_of(ALPHA), stage.followers(ALPHA));
    let older = stage.copy_disk(followers[0]);
    stage.set_links(&[leader], &followers[1..], Link::Cut);
    let ticket = stage.start("saved", [step(ALPHA, [])]);
    assert!(stage.await_end(ticket).0.is_ok());
    stage.crash(leader);
    (followers[0], older)
}

fn serves_within(stage: &mut Stage, span: u64) -> bool {
    let before = stage.reigns_of(ALPHA);
    stage.run_for(span);
    stage.reigns_of(ALPHA) > before
}

#[test]
fn with_one_replica_down_a_second_that_restarts_waits_for_it_even_on_its_own_disk() {
    for stop in [Cluster::kill, Cluster::crash] {
        let mut stage = Stage::new();
        let (second, _) = leave_one_witness(&mut stage);
        stop(&mut stage, second);
        stage.restart(second);
        assert!(!serves_within(&mut stage, 3 * SECOND));
        stage.heal_and_check_every_promise();
    }
}

#[test]
fn one_that_restarts_on_an_older_or_an_empty_disk_has_no_vote() {
    for is_empty in [false, true] {
        let mut stage = Stage::new();
        let (witness, older) = leave_one_witness(&mut stage);
        stage.kill(witness);
        stage.replace_disk(witness, if is_empty { DiskCopy::default() } else { older });
        // The second process finds just what the first one left, which proves nothing new.
        for _ in 0..2 {
            stage.kill(witness);
            stage.restart(witness);
            assert!(!serves_within(&mut stage, 3 * SECOND));
        }
        stage.heal_and_check_every_promise();
    }
}

#[test]
fn a_replica_that_gave_up_its_vote_in_a_recovery_election_does_not_get_it_back_by_restarting() {
    let mut stage = Stage::new();
    let members = stage.members(ALPHA);
    members[..2].iter().for_each(|&node| stage.crash(node));
    members[..2].iter().for_each(|&node| stage.restart(node));
    stage.hold_flushes(members[1]);
    stage.await_mark("vote in a recovery election");
    let seen = stage.history().len();
    stage.kill(members[2]);
    stage.restart(members[2]);
    stage.run_for(100 * MILLISECOND);
    assert!(stage.history().events(seen).all(|(_, event)| *event != Event::Trusted { shard: ALPHA }));
    stage.heal_and_check_every_promise();
}

/// Nothing on the disk, or on the host that it stayed with, tells of the boot that ran on its copy.
#[test]
fn a_disk_that_missed_a_boot_has_no_vote() {
    let mut stage = Stage::new();
    let moved = stage.followers(ALPHA)[0];
    stage.kill(moved);
    let original = stage.copy_disk(moved);
    stage.restart(moved);
    stage.await_event(|event| *event == Event::Trusted { shard: ALPHA });
    assert_eq!(leave_one_witness(&mut stage).0, moved);
    stage.kill(moved);
    stage.replace_disk(moved, original);
    stage.restart(moved);
    assert!(!serves_within(&mut stage, 3 * SECOND));
    stage.heal_and_check_every_promise();
}
