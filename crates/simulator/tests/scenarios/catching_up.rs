//! Replicas that are alive and trusted but behind, and what an operator is told of them.

use tidewater_protocol::{Event, MILLISECOND, Message, SECOND, Settings, message::ReplicaMessage};
use tidewater_simulator::{
    Link,
    generated::{Operation::*, Task},
};

use crate::stage::*;

/// One workflow every 50 ms.
fn keep_busy(stage: &mut Stage, seconds: u64) {
    for _ in 0..20 * seconds {
        let id = stage.now().to_string();
        stage.start(&id, [step(ALPHA, [Put(1)])]);
        stage.run_for(50 * MILLISECOND);
    }
}

#[test]
fn a_follower_that_slept_past_the_leaders_log_is_not_caught_up_until_it_has_a_snapshot() {
    let forgetful = Settings { checkpoint_interval: SECOND / 4, retained_log_bytes: 0, ..Settings::default() };
    let mut stage = Stage::with(forgetful);
    let (leader, sleeper) = (stage.leader_of(ALPHA), stage.followers(ALPHA)[0]);
    stage.set_links(&[leader], &[sleeper], Link::Cut);
    stage.pause(sleeper);
    keep_busy(&mut stage, 2);

    // It never restarted, so it may vote, and it answers every heartbeat.
    stage.lose_messages(|it| matches!(it, Message::ForReplica { message: ReplicaMessage::Chunk(_), .. }));
    stage.set_links(&[leader], &[sleeper], Link::Open);
    stage.resume(sleeper);
    stage.run_for(2 * SECOND);
    let status = stage.status(ALPHA);
    assert_eq!((status.caught_up, status.waiting_for), (false, vec![sleeper]));
    assert_eq!(stage.replica_behind(), Some((ALPHA, sleeper)));

    stage.heal_and_check_every_promise();
    assert!(stage.history().events(0).any(|(_, event)| matches!(event, Event::SnapshotInstalled { .. })));
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn a_copy_goes_at_full_speed_if_the_only_other_follower_has_restarted() {
    let forgetful = Settings { checkpoint_interval: SECOND / 4, retained_log_bytes: 0, ..Settings::default() };
    let mut stage = Stage::with(Settings { chunk_bytes: 512, ..forgetful });
    let (leader, [sleeper, restarted]) = (stage.leader_of(ALPHA), stage.followers(ALPHA)[..].try_into().unwrap());
    stage.set_links(&[leader], &[sleeper], Link::Cut);
    stage.pause(sleeper);
    for route in 0..40 {
        stage.start(&format!("rows-{route}"), [Task { route, ..step(ALPHA, Vec::from_iter((0..200).map(Put))) }]);
    }
    keep_busy(&mut stage, 2);

    // The rows take hundreds of chunks, and nothing commits until the sleeper has them.
    stage.kill(restarted);
    stage.restart(restarted);
    stage.set_links(&[leader], &[sleeper], Link::Open);
    stage.resume(sleeper);
    let waiting = stage.start("waiting", [step(ALPHA, [Put(1)])]);
    assert!(stage.run_until(4 * SECOND, |cluster| cluster.response(waiting).is_some()), "the copy waits for commits");
    assert!(stage.await_end(waiting).0.is_ok());
    assert!(stage.history().events(0).any(|(_, event)| matches!(event, Event::SnapshotInstalled { .. })));
    stage.heal_and_check_every_promise();
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn a_replica_whose_disk_hangs_is_behind_a_second_later_and_caught_up_again_under_load() {
    for place in 0..3 {
        let mut stage = Stage::new();
        let replica = stage.members(ALPHA)[place];
        keep_busy(&mut stage, 1);
        assert!(stage.status(ALPHA).caught_up);

        stage.hold_flushes(replica);
        keep_busy(&mut stage, 2);
        let status = stage.status(ALPHA);
        assert_eq!((status.caught_up, status.waiting_for), (false, vec![replica]));

        stage.release_flushes(replica);
        keep_busy(&mut stage, 1);
        assert!(stage.status(ALPHA).caught_up);
        stage.heal_and_check_every_promise();
    }
}

#[test]
fn a_shard_whose_leader_is_heard_but_commits_nothing_is_shown_as_stalled_and_an_idle_one_is_not() {
    let mut stage = Stage::new();
    stage.stall_disks(ALPHA);
    let stuck = stage.start("stuck", [step(ALPHA, [Put(1)])]);
    stage.run_for(3 * SECOND);
    assert!(stage.status(ALPHA).stalled_for > Some(2 * SECOND));
    assert_eq!(stage.status(BETA).stalled_for, None);

    stage.unstall_disks(ALPHA);
    assert!(stage.await_end(stuck).0.is_ok());
    assert_eq!(stage.status(ALPHA).stalled_for, None);
    stage.heal_and_check_every_promise();
}
