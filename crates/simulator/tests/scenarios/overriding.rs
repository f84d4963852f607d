//! The operator's override. It may lose acknowledged work, and the stories in which it does skip the promises' checkers.

use tidewater_protocol::{
    Event, MILLISECOND, Message, NodeId, NotOverridden, Request, SECOND, Settings, ShardId, message::ReplicaMessage,
};
use tidewater_simulator::{DiskCopy, Link, generated::Operation::*};

use crate::{
    stage::*,
    stalls::{never_replacing, serves},
};

fn save(stage: &mut Stage, id: &str) {
    let saved = stage.start(id, [step(ALPHA, [Put(1)])]);
    assert!(stage.await_end(saved).0.is_ok());
}

/// A is cut off with the only copy of some commits, and an override restarts the shard from B and C.
fn override_without_the_best_log() -> (Stage, NodeId) {
    let mut stage = Stage::with(Settings { replace_after: 3600 * SECOND, ..Settings::default() });
    let (a, followers, everyone) = (stage.leader_of(ALPHA), stage.followers(ALPHA), stage.nodes());
    let (b, c) = (followers[0], followers[1]);
    save(&mut stage, "kept");
    stage.crash(c);
    (0..10).for_each(|number| save(&mut stage, &format!("lost-{number}")));
    stage.run_for(3 * SECOND);

    stage.set_links_between(&[a], &everyone, Link::Cut);
    stage.crash(b);
    stage.replace_disk(b, DiskCopy::default());
    [b, c].into_iter().for_each(|node| stage.restart(node));
    stage.run_for(5 * SECOND);
    assert_eq!(stage.reigns_of(ALPHA), 1, "B and C wait for A");

    stage.submit(c, Request::Override(ALPHA));
    stage.await_new_leader(ALPHA);
    assert_eq!(stage.leader_of(ALPHA), c, "it has the better log of the two");
    save(&mut stage, "after");
    (stage, a)
}

/// A becomes the only follower and then the leader, which it can only do if it holds what it acknowledges.
fn rely_on(stage: &mut Stage, a: NodeId) {
    let (c, everyone) = (stage.leader_of(ALPHA), stage.nodes());
    let b = stage.followers(ALPHA).into_iter().find(|&node| node != a).unwrap();
    stage.set_links_between(&[a], &everyone, Link::Open);
    stage.run_for(SECOND);

    stage.set_links(&[c], &[b], Link::Cut);
    save(stage, "with-a");
    stage.kill(c);
    stage.await_new_leader(ALPHA);
    assert_eq!(stage.leader_of(ALPHA), a);
    save(stage, "under-a");
}

#[test]
fn a_replica_that_an_override_left_out_restarts_and_gives_up_its_own_history() {
    let (mut stage, a) = override_without_the_best_log();
    stage.crash(a);
    stage.restart(a);
    rely_on(&mut stage, a);
}

#[test]
fn a_replica_that_was_only_cut_off_during_an_override_gives_up_its_history_too() {
    let (mut stage, a) = override_without_the_best_log();
    rely_on(&mut stage, a);
}

#[test]
fn the_history_that_an_override_gave_up_is_set_aside() {
    let (mut stage, a) = override_without_the_best_log();
    rely_on(&mut stage, a);
    assert_eq!(stage.times_set_aside(a, ALPHA), 1);
}

#[test]
fn an_override_does_nothing_to_a_shard_that_has_a_leader() {
    let mut stage = Stage::new();
    let (leader, before) = (stage.leader_of(ALPHA), stage.history().len());
    stage.submit(leader, Request::Override(ALPHA));
    stage.run_for(500 * MILLISECOND);
    save(&mut stage, "saved");
    assert!(!stage.history().events(before).any(|(_, event)| matches!(event, Event::Deposed { .. })));
    stage.heal_and_check_every_promise();
}

/// B commits a step with A's help, and loses its disk before A hears of that. An override restarts the shard without A.
#[test]
fn entries_that_an_override_gave_up_are_set_aside_before_any_crash_can_lose_them() {
    let mut stage = Stage::with(Settings { replace_after: 3600 * SECOND, ..Settings::default() });
    let (b, followers) = (stage.leader_of(ALPHA), stage.followers(ALPHA));
    let (a, c) = (followers[0], followers[1]);
    stage.crash(c);
    stage.start("given-up", [step(ALPHA, [Put(1)])]);
    stage.run_for(A_MOMENT);
    let point = stage.steps_on(ALPHA)[0];
    while stage.commits_of(point) == 0 {
        stage.run_for(100);
    }
    [a, b].into_iter().for_each(|node| stage.crash(node));
    stage.replace_disk(b, DiskCopy::default());
    [b, c].into_iter().for_each(|node| stage.restart(node));
    stage.run_for(SECOND);
    assert_eq!(stage.try_override(ALPHA), Ok(()));
    stage.await_new_leader(ALPHA);
    stage.run_for(SECOND);

    let usual = std::mem::replace(&mut stage.conditions.store_time, 1_000 * SECOND);
    stage.restart(a);
    stage.run_for(SECOND);
    stage.crash(a);
    stage.conditions.store_time = usual;
    stage.restart(a);
    stage.run_for(5 * SECOND);
    assert!(stage.status(ALPHA).caught_up);
    assert_eq!(stage.times_set_aside(a, ALPHA), 1);
}

/// B logs a step alone. C then wins a term, and logs its first entry alone. B leads again, and commits the step with A.
/// Then the power fails, A stays dead, and B gets its disk from before that, which has the step but an older term than C's.
fn override_with_a_step_that_is_not_known_committed(everyone_forgets: bool) -> (Stage, NodeId) {
    let mut stage = Stage::with(Settings { replace_after: 3600 * SECOND, ..Settings::default() });
    let (b, followers) = (stage.leader_of(ALPHA), stage.followers(ALPHA));
    let (a, c) = (followers[0], followers[1]);
    stage.set_links(&[b], &[a], Link::Cut);
    let ahead_of_a = stage.start("ahead-of-a", [step(ALPHA, [])]);
    assert!(stage.await_end(ahead_of_a).0.is_ok());
    stage.lose_messages(|it| {
        matches!(it, Message::ForReplica { shard: ALPHA, message: ReplicaMessage::Raft(it) } if !it.entries.is_empty())
    });
    let saved = stage.start("saved", [step(ALPHA, [Put(1)])]);
    stage.run_for(50 * MILLISECOND);
    let old_disk = stage.copy_disk(b);

    stage.set_links_between(&[b], &[a, c], Link::Cut);
    stage.run_for(2 * SECOND);
    stage.crash(c);
    stage.lose_messages(|_| false);
    if everyone_forgets {
        stage.stall_disks(ShardId::COORDINATOR);
    }
    stage.set_links_between(&[b], &[a, c], Link::Open);
    assert!(stage.await_end(saved).0.is_ok());
    assert_eq!(stage.steps_on(ALPHA).len(), 2, "the step was not done again");
    stage.run_for(SECOND);

    stage.nodes().into_iter().for_each(|node| stage.crash(node));
    stage.unstall_disks(ShardId::COORDINATOR);
    stage.replace_disk(b, old_disk);
    stage.nodes().into_iter().filter(|&node| node != a).for_each(|node| stage.restart(node));
    stage.run_for(2 * SECOND);
    if stage.try_override(ALPHA).is_ok() {
        stage.await_new_leader(ALPHA);
        stage.run_for(2 * SECOND);
        let rows = stage.scan(ALPHA, "values").unwrap().len();
        assert!(rows == 1 || stage.times_set_aside(b, ALPHA) == 1, "it is not even set aside");
        assert_eq!(rows, 1, "a replica that was up held the row");
    }
    (stage, b)
}

#[test]
fn an_override_keeps_a_step_that_an_old_disk_holds_if_the_coordinator_knows_it_committed() {
    override_with_a_step_that_is_not_known_committed(false);
}

#[test]
fn an_override_keeps_a_step_that_an_old_disk_holds_if_nobody_knows_it_committed() {
    override_with_a_step_that_is_not_known_committed(true);
}

/// The same two disks result, both sound, from an ordinary power cut just after a change of leader. That needs a way out.
#[test]
fn an_operator_who_accepts_the_doubt_restarts_such_a_shard_and_the_step_is_set_aside() {
    let (mut stage, b) = override_with_a_step_that_is_not_known_committed(true);
    assert!(matches!(stage.try_override(ALPHA), Err(NotOverridden::InDoubt { nodes, .. }) if nodes == [b]));
    stage.ask(Request::OverrideInDoubt(ALPHA));
    stage.await_new_leader(ALPHA);
    stage.run_for(2 * SECOND);
    assert_eq!(stage.times_set_aside(b, ALPHA), 1);
}

/// A was only cut off, and B never restarted. B's grant leaves it with a term that has leapt, and nothing else.
#[test]
fn two_replicas_that_never_restarted_do_without_the_caller_of_an_override_that_died_as_it_was_granted() {
    let mut stage = Stage::with(never_replacing());
    let (c, followers, everyone) = (stage.leader_of(ALPHA), stage.followers(ALPHA), stage.nodes());
    let a = followers[0];
    save(&mut stage, "saved");
    stage.set_links_between(&[a], &everyone, Link::Cut);
    stage.kill(c);
    stage.restart(c);
    stage.run_for(5 * SECOND);

    stage.submit(c, Request::Override(ALPHA));
    stage.await_mark("vote in a recovery election");
    stage.crash(c);
    stage.set_links_between(&[a], &everyone, Link::Open);
    assert!(serves(&mut stage), "two are well, and wait for the third: {:?}", stage.status(ALPHA));
    stage.heal_and_check_every_promise();
}
