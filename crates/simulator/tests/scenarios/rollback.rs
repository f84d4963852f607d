//! What a loss takes with it, and what it leaves alone.

use tidewater_protocol::{Event, MILLISECOND, Message, SECOND};
use tidewater_simulator::{Link, generated::Operation::*};

use crate::stage::*;

#[test]
fn a_workflow_goes_on_when_its_chain_is_discarded_downstream_of_it() {
    let mut stage = Stage::new();
    stage.stall_disks(BETA);
    let chain = stage.start("chain", [step(ALPHA, [Put(1)]), step(BETA, [Put(1)]), effect(GAMMA)]);
    stage.run_for(20 * MILLISECOND);

    stage.cut_power(BETA);
    assert_eq!(stage.await_end(chain).1, 1);

    stage.heal_and_check_every_promise();
    assert_eq!([HOME, ALPHA, GAMMA].map(|shard| stage.discarded_on(shard).len()), [0, 0, 1]);
    assert_eq!((stage.steps_on(ALPHA).len(), stage.steps_on(BETA).len(), stage.outside.calls()), (1, 2, 1));
}

#[test]
fn a_loss_takes_the_reader_of_its_write_and_spares_one_who_only_shared_a_counter() {
    let mut stage = Stage::new();
    let take_room = || Take { key: 1, amount: 1, limit: 10 };
    stage.stall_disks(ALPHA);
    let doomed = stage.start("doomed", [step(ALPHA, []), step(BETA, [take_room(), Put(1)])]);
    stage.run_for(A_MOMENT);
    let reader = stage.start("reader", [step(BETA, [Get(1)])]);
    let stranger = stage.start("stranger", [step(BETA, [take_room(), Put(2)])]);

    assert_eq!(stage.await_end(stranger).1, 0);
    stage.cut_power(ALPHA);
    assert_eq!([doomed, reader].map(|workflow| stage.await_end(workflow).1), [1, 1]);

    stage.heal_and_check_every_promise();
    assert_eq!(stage.discarded_on(BETA).len(), 2);
}

#[test]
fn a_crash_during_rollback_does_not_bring_the_discarded_action_back() {
    let mut stage = Stage::new();
    stage.stall_disks(ALPHA);
    let doomed = stage.start("doomed", [step(ALPHA, []), step(BETA, [Put(1)])]);
    stage.run_for(20 * MILLISECOND);
    let orphan = stage.steps_on(BETA)[0];

    // Beta has saved the orphan, and crashes before it has saved its verdict.
    stage.stall_disks(BETA);
    stage.cut_power(ALPHA);
    stage.await_event(|event| matches!(event, Event::RolledBack { shard: BETA, .. }));
    stage.cut_power(BETA);

    assert!(stage.await_end(doomed).0.is_ok());
    stage.heal_and_check_every_promise();
    assert_eq!(stage.discarded_on(BETA), [orphan, orphan]);
    assert!(!stage.settled_on(BETA).contains(&orphan));
}

#[test]
fn a_message_from_an_earlier_boot_is_discarded_once_its_cut_is_known() {
    let mut stage = Stage::new();
    stage.stall_disks(ALPHA);
    stage.set_link(ALPHA, BETA, Link::Held);
    let late = stage.start("late", [step(ALPHA, []), step(BETA, [Put(1)])]);
    stage.run_for(A_MOMENT);

    // The message arrives when its sender has long been replaced, at a shard that has not heard.
    stage.lose_messages(|message| matches!(message, Message::Gossip(_) | Message::StatusReply(_)));
    stage.cut_power(ALPHA);
    stage.run_for(SECOND);
    stage.set_link(ALPHA, BETA, Link::Open);
    stage.run_for(SECOND);
    let orphans = stage.steps_on(BETA);
    assert_eq!((orphans.len(), stage.response(late)), (1, None));

    stage.heal_and_check_every_promise();
    assert_eq!(stage.discarded_on(BETA), orphans);
}
