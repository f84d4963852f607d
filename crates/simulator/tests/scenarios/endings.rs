//! Requests about a run whose end has settled while the run itself still waits at the barrier.

use std::{
    panic,
    sync::mpsc::{self, RecvTimeoutError},
    thread,
    time::Duration,
};

use tidewater_protocol::{Event, Message, Trace};
use tidewater_simulator::{Response, Ticket, generated::WORKFLOW};

use crate::stage::*;

/// Of real time, and far more than a story needs on a starved machine.
const SPIN_LIMIT: Duration = Duration::from_secs(120);

/// A node that spins inside one turn stops virtual time, so only a real clock can fail the test.
fn fail_if_it_spins(story: fn()) {
    let (alive, ended) = mpsc::channel::<()>();
    let teller = thread::spawn(move || {
        let _alive = alive;
        story();
    });
    assert_eq!(ended.recv_timeout(SPIN_LIMIT), Err(RecvTimeoutError::Disconnected), "a node's turn never ended");
    teller.join().unwrap_or_else(|failure| panic::resume_unwind(failure));
}

/// Gives the ticket of the client that started `late`, and still waits for it.
fn settle_an_end_ahead_of_its_barrier(stage: &mut Stage) -> Ticket {
    // One run waits for a point that alpha loses, and its home hears of no cut.
    stage.stall_disks(ALPHA);
    stage.start("doomed", [step(ALPHA, [])]);
    stage.run_for(A_MOMENT);
    stage.lose_messages(|message| matches!(message, Message::Gossip(_) | Message::StatusReply(_)));
    stage.cut_power(ALPHA);
    stage.await_new_leader(ALPHA);

    // The barrier takes a shard's points in order, so the next run stands behind that one. A sweep does not.
    let late = stage.start("late", [step(ALPHA, [])]);
    let starts_and_one_end = 3;
    while stage.settled_on(HOME).len() < starts_and_one_end {
        stage.await_event(|event| matches!(event, Event::Trace(Trace::Settled { .. })));
    }
    stage.run_for(A_MOMENT);
    assert_eq!(stage.response(late), None, "the barrier has not let it through");
    late
}

#[track_caller]
fn assert_both_are_told_the_end(tickets: [Ticket; 2], stage: &mut Stage) {
    stage.run_for(A_MOMENT);
    let [asked, started] = tickets.map(|ticket| stage.response(ticket));
    assert!(matches!(asked, Some(Response::Ended { outcome: Ok(_), rollbacks: 0, .. })), "{asked:?}");
    assert_eq!(started, asked);
}

#[test]
fn a_poll_of_a_run_whose_end_settled_ahead_of_its_barrier_is_answered() {
    fail_if_it_spins(|| {
        let mut stage = Stage::new();
        let late = settle_an_end_ahead_of_its_barrier(&mut stage);
        let poll = stage.poll("late");
        assert_both_are_told_the_end([poll, late], &mut stage);
        stage.heal_and_check_every_promise();
    });
}

#[test]
fn an_order_to_a_run_whose_end_settled_ahead_of_its_barrier_is_answered() {
    fail_if_it_spins(|| {
        let mut stage = Stage::new();
        let late = settle_an_end_ahead_of_its_barrier(&mut stage);
        let cancel = WORKFLOW.cancel(stage.layout(), "late");
        let cancel = stage.ask(cancel);
        assert_both_are_told_the_end([cancel, late], &mut stage);
        stage.heal_and_check_every_promise();
    });
}
