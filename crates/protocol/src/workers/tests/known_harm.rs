//! What one thread's finding means for the next leader's.

use super::*;
use crate::{Offence, visit::Errand};

fn step_id(serial: u64) -> StepId {
    origin(Kind::Step, serial).step.unwrap()
}

/// Processes 1 to 4 have lost their connections with the step open, and process 5 is left.
fn with_a_finding() -> Rig {
    let mut rig = Rig::with_workers(1);
    rig.step(1);
    for number in 1..=4 {
        if number > 2 {
            rig.say(number, 1, json!(["begun"]));
        }
        rig.connect("old", 256, false);
        rig.kill(number);
    }
    assert!(rig.replies.iter().any(|(_, reply)| reply.starts_with("Harmful")), "{:?}", rig.replies);
    rig.workers.publish_harm(HANDLER, step_id(1), 0);
    rig.wait(SECOND);
    rig
}

fn next_leader(before: &Rig, processes: &[u64]) -> Rig {
    let workers = Workers::new(7).sharing(before.workers.quarantine.clone());
    let mut rig = Rig { workers, now: before.now, ..Rig::new() };
    rig.turn();
    processes.iter().for_each(|&process| _ = rig.connect_process(process, "old", 256, false));
    rig.workers.inherit_harm(HANDLER, step_id(1), || 0);
    rig
}

fn is_sent(rig: &mut Rig) -> bool {
    rig.take_frames();
    rig.step(1);
    !rig.take_frames().is_empty()
}

#[test]
fn once_a_worker_drains_only_one_that_came_after_the_finding_gets_a_try() {
    for (process, is_new) in [(5, false), (6, true)] {
        let mut rig = next_leader(&with_a_finding(), &[7, process]);
        assert!(!is_sent(&mut rig));
        rig.say(1, 0, json!(["drain"]));
        assert_eq!(is_sent(&mut rig), is_new);
    }
}

#[test]
fn a_pardon_holds_under_the_next_leader() {
    let mut rig = with_a_finding();
    rig.workers.pardon(HANDLER, step_id(1));
    assert!(is_sent(&mut next_leader(&rig, &[5])));
}

#[test]
fn a_finding_that_a_survivor_has_disproved_is_not_inherited() {
    let mut rig = with_a_finding();
    rig.connect_process(4, "old", 256, false);
    assert!(is_sent(&mut next_leader(&rig, &[5])));
}

#[test]
fn findings_push_out_no_verdict_on_code_that_crashes_nodes() {
    let (mut rig, errand) = (Rig::with_workers(1), Errand::new(SHARD, HANDLER, &[]));
    let worker = rig.workers.connections[&connection(1)].worker.clone();
    rig.workers.quarantine.convict(errand, Offence::StackOverflow, rig.now);
    for step in (0..600).map(step_id) {
        let history = rig.workers.setbacks.of_step(HANDLER, step, rig.now);
        (0..4).for_each(|_| history.blame(setbacks::OVERRUNS, &worker, vec![worker.id.clone()], rig.now));
        rig.workers.publish_harm(HANDLER, step, 0);
    }
    (0..600).for_each(|serial| rig.workers.pardon(HANDLER, step_id(serial)));
    assert!(rig.workers.quarantine.own_ruling(errand, rig.now).is_some());
}
