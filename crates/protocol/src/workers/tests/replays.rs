//! A replay has the time limit once for each of its activations.

use super::*;
use crate::frames::{Activation, ToWorker, Value};

pub fn start(rig: &mut Rig, activations: u64) -> Ticket {
    let start = ToWorker::Start {
        name: "shop/code".into(),
        workflow_id: "1".into(),
        seed: "".into(),
        input: Value::new(b"null").unwrap(),
        patches: vec![],
        activations: (0..activations).map(|time_ms| Activation(time_ms, false, vec![])).collect(),
    };
    let ticket = rig.workers.send(origin(Kind::Run, 1), Body::new(&start).unwrap(), None).unwrap();
    rig.turn();
    ticket
}

#[test]
fn a_replay_that_outlasts_one_time_limit_is_sent_once_and_its_decision_counts() {
    let mut rig = Rig::with_workers(1);
    let ticket = start(&mut rig, 10);
    let (worker, id, _) = rig.take_frames().pop().unwrap();
    rig.wait(290 * SECOND);
    assert_eq!(rig.take_frames(), []);
    rig.say(worker, id, json!(["decision", vec![json!([]); 10]]));
    rig.expect_replies(&[(ticket, "decision")]);
}

#[test]
fn a_long_replay_that_never_ends_still_pauses_its_run_at_the_fourth_try() {
    let mut rig = Rig::with_workers(1);
    let ticket = start(&mut rig, 30);
    rig.wait(3 * 901 * SECOND);
    rig.expect_replies(&[]);
    rig.wait(901 * SECOND);
    rig.expect_replies(&[(ticket, "Harmful: keeps passing its time limit")]);
}
