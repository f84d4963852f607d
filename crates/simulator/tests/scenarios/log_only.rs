//! Followers that only log, and take their leader's checkpoints as increments.

use tidewater_protocol::{Event, MILLISECOND, Message, NodeId, SECOND, Settings, message::ReplicaMessage};
use tidewater_simulator::{Handicap, generated::Operation::*};

use crate::stage::*;

fn stage_with_small_checkpoints() -> Stage {
    let (checkpoint_rows, node_checkpoint_rows) = (6, 0);
    Stage::with(Settings { log_only_followers: true, checkpoint_rows, node_checkpoint_rows, ..Settings::default() })
}

/// The workflow adds to a counter, which shows any entry that is applied twice or not at all.
fn start_one(stage: &mut Stage, turn: u64) {
    let (id, key) = (stage.now().to_string(), (turn % 7) as _);
    let take = Take { key: 1, amount: 1, limit: 1_000_000 };
    stage.start(&id, [step(ALPHA, [Get(key), Put(key), Delete((key + 6) % 7), take, Used(1)])]);
}

/// One workflow every 50 ms.
fn keep_busy(stage: &mut Stage, seconds: u64) {
    for turn in 0..20 * seconds {
        start_one(stage, turn);
        stage.run_for(50 * MILLISECOND);
    }
}

fn increments_taken_by(follower: NodeId, stage: &Stage) -> usize {
    let is_taken = |event: &Event| matches!(event, Event::IncrementTaken { shard, .. } if *shard == ALPHA);
    stage.history().events(0).filter(|&(node, event)| node == follower && is_taken(event)).count()
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn followers_that_have_only_logged_lead_with_all_rows_and_then_send_increments_themselves() {
    let mut stage = stage_with_small_checkpoints();
    for _ in 0..4 {
        // The coordinator first hands the shard back to a leader that has been restarted.
        stage.run_for(5 * SECOND);
        let (leader, followers) = (stage.leader_of(ALPHA), stage.followers(ALPHA));
        let before = Vec::from_iter(followers.iter().map(|&follower| increments_taken_by(follower, &stage)));
        keep_busy(&mut stage, 4);
        for (follower, before) in followers.into_iter().zip(before) {
            assert!(increments_taken_by(follower, &stage) > before);
        }
        stage.kill(leader);
        stage.await_new_leader(ALPHA);
        stage.restart(leader);
    }
    stage.heal_and_check_every_promise();
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn a_shard_that_loses_all_power_starts_from_the_increments_that_its_followers_took() {
    let mut stage = stage_with_small_checkpoints();
    let (leader, followers) = (stage.leader_of(ALPHA), stage.followers(ALPHA));
    keep_busy(&mut stage, 3);
    assert!(followers.iter().all(|&follower| increments_taken_by(follower, &stage) > 0));

    stage.cut_power(ALPHA);
    stage.run_for(2 * SECOND);
    stage.kill(leader);
    keep_busy(&mut stage, 2);
    stage.heal_and_check_every_promise();
}

#[test]
fn a_follower_whose_increments_never_come_applies_its_log_and_needs_no_snapshot() {
    let mut stage = stage_with_small_checkpoints();
    let (leader, followers) = (stage.leader_of(ALPHA), stage.followers(ALPHA));
    stage.lose_messages(|it| matches!(it, Message::ForReplica { message: ReplicaMessage::Chunk(_), .. }));
    keep_busy(&mut stage, 3);
    assert!(followers.iter().all(|&follower| increments_taken_by(follower, &stage) == 0));

    stage.kill(leader);
    stage.await_new_leader(ALPHA);
    keep_busy(&mut stage, 1);
    assert!(!stage.history().events(0).any(|(_, event)| matches!(event, Event::SnapshotInstalled { .. })));
    stage.heal_and_check_every_promise();
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn the_followers_of_a_quiet_shard_apply_their_own_entries() {
    let mut stage = Stage::with(Settings { log_only_followers: true, ..Settings::default() });
    keep_busy(&mut stage, 20);
    assert!(stage.followers(ALPHA).iter().all(|&follower| increments_taken_by(follower, &stage) == 0));
    stage.heal_and_check_every_promise();
}

/// Its leader dies, so it would apply the rest of its log, on rows that the increment is about to replace.
#[test]
fn a_follower_applies_nothing_while_its_slow_store_takes_an_increment_in() {
    let mut stage = stage_with_small_checkpoints();
    let (leader, slow) = (stage.leader_of(ALPHA), stage.followers(ALPHA)[0]);
    keep_busy(&mut stage, 3);
    let before = increments_taken_by(slow, &stage);
    stage.set_handicap(slow, Some(Handicap::SlowStore(100 * MILLISECOND)));
    let deadline = stage.now() + 10 * SECOND;
    while increments_taken_by(slow, &stage) == before {
        assert!(stage.now() < deadline, "the story cannot go on");
        start_one(&mut stage, 0);
        stage.run_for(50 * MILLISECOND);
    }
    stage.kill(leader);
    stage.run_for(2 * SECOND);

    // The next leader's death leaves the shard to what the slow follower has made of its log.
    stage.restart(leader);
    stage.set_handicap(slow, None);
    while stage.leader_of(ALPHA) != slow {
        assert!(stage.now() < deadline + 60 * SECOND, "the story cannot go on");
        stage.run_for(2 * SECOND);
        let leader = stage.leader_of(ALPHA);
        stage.kill(leader);
        stage.await_new_leader(ALPHA);
        stage.restart(leader);
    }
    keep_busy(&mut stage, 1);
    stage.heal_and_check_every_promise();
}
