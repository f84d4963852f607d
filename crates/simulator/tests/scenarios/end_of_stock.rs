//! Whom a take depends on when its answer hangs on unsaved takes and returns. All of the stock is on `BETA`.

use tidewater_protocol::MILLISECOND;
use tidewater_simulator::{
    Ticket,
    generated::{Operation, Operation::*},
};

use crate::stage::*;

/// Things of one kind, of which there are two.
struct Stock {
    take: fn(usize) -> Operation,
    give_back: fn(u32) -> Operation,
}

const ROOMS: Stock = Stock {
    take: |count| Take { key: 1, amount: count as u64, limit: 2 },
    give_back: |_| GiveBack { key: 1, amount: 1 },
};
const SEATS: Stock = Stock {
    take: |count| TakeAny { key: 1, count, capacity: 2 },
    give_back: |seat| PutBack { key: 1, items: vec![seat] },
};

#[test]
fn a_take_that_needs_an_unsaved_return_goes_ahead_and_shares_its_fate() {
    for stock in [ROOMS, SEATS] {
        let mut stage = with_all_taken(&stock);
        run_doomed(&mut stage, (stock.give_back)(1));
        let taker = run(&mut stage, "taker", (stock.take)(1));
        assert_eq!(stage.steps_on(BETA).len(), 3, "it has not waited");

        assert_eq!(rollbacks_after_the_loss(stage, [taker]), [1]);
    }
}

#[test]
fn a_take_depends_on_no_more_returns_than_it_needs_and_on_the_safest() {
    for stock in [ROOMS, SEATS] {
        let mut stage = with_all_taken(&stock);
        run_doomed(&mut stage, (stock.give_back)(1));
        run(&mut stage, "sound", (stock.give_back)(2));
        stage.run_for(30 * MILLISECOND);
        let taker = run(&mut stage, "taker", (stock.take)(1));

        assert_eq!(stage.await_end(taker).1, 0, "it ends while the other return is still in doubt");
        rollbacks_after_the_loss(stage, []);
    }
}

#[test]
fn a_refusal_depends_on_the_takes_that_left_too_little_and_on_no_others() {
    for stock in [ROOMS, SEATS] {
        let mut stage = Stage::new();
        run(&mut stage, "sound", (stock.take)(1));
        run_doomed(&mut stage, (stock.take)(1));
        let wants_one = run(&mut stage, "wants one", (stock.take)(1));
        let wants_both = run(&mut stage, "wants both", (stock.take)(2));

        assert_eq!(rollbacks_after_the_loss(stage, [wants_one, wants_both]), [1, 0]);
    }
}

#[test]
fn a_take_waits_for_a_return_that_has_been_unsaved_for_long() {
    for stock in [ROOMS, SEATS] {
        let mut stage = with_all_taken(&stock);
        run_doomed(&mut stage, (stock.give_back)(1));
        stage.run_for(30 * MILLISECOND);
        let taker = run(&mut stage, "taker", (stock.take)(1));

        assert_eq!(rollbacks_after_the_loss(stage, [taker]), [0]);
    }
}

fn with_all_taken(stock: &Stock) -> Stage {
    let mut stage = Stage::new();
    run(&mut stage, "first", (stock.take)(2));
    stage.run_for(500 * MILLISECOND);
    stage
}

fn run(stage: &mut Stage, id: &str, operation: Operation) -> Ticket {
    let ticket = stage.start(id, [step(BETA, [operation])]);
    stage.run_for(A_MOMENT);
    ticket
}

/// It comes by way of a step that will never be saved.
fn run_doomed(stage: &mut Stage, operation: Operation) {
    stage.stall_disks(ALPHA);
    stage.start("doomed", [step(ALPHA, []), step(BETA, [operation])]);
    stage.run_for(A_MOMENT);
}

fn rollbacks_after_the_loss<const N: usize>(mut stage: Stage, workflows: [Ticket; N]) -> [u32; N] {
    stage.cut_power(ALPHA);
    let rollbacks = workflows.map(|workflow| stage.await_end(workflow).1);
    stage.heal_and_check_every_promise();
    rollbacks
}
