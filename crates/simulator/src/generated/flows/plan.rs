//! The little language that generated workflows are written in, and their random author.

use serde::{Deserialize, Serialize};

use crate::Dice;

/// A workflow's input.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Program {
    pub plan: Plan,
    /// The pause in milliseconds before each signal that the run sends itself.
    pub signals: Vec<u64>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Plan {
    Book(Booking),
    TakeSignal,
    /// Three chains, with no code of the workflow's between them and the outermost join.
    BookAll(Nest, [Booking; 3]),
    TakeSignals(Nest),
    /// Stops waiting for a chain after so long, and keeps its effects.
    Keep(Booking, u64),
    /// Races a chain against a second try, which begins so much later.
    Hedge(Booking, u64),
    /// Gives a chain up after so long, and has a child try again.
    Delegate(Booking, u64),
    /// Names an undo, and then tries its step, again if need be, beside the other plan.
    BookBeside(Booking, Box<Plan>),
    /// Names an undo, and builds its step only after the other plan.
    BookAfter(Booking, Box<Plan>),
    Child(Box<Program>),
    Sleep(u64),
    Fail,
    Compensate,
    InTurn(Box<[Plan; 2]>),
    Join(Box<[Plan; 2]>),
    Race(Box<[Plan; 2]>),
    Retry(Box<Plan>),
    /// Goes on after any failure.
    Ignore(Box<Plan>),
}

/// How three futures are joined.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Nest {
    Joins,
    Retry,
    Timeout,
    Boxed,
}

/// A chain whose first step books something, and whose others change nothing.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Booking {
    pub step: Step,
    pub has_undo: bool,
    pub checks: u32,
    /// How often its last step says "not now".
    pub refusals: u32,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Step {
    /// A handler.
    Hold,
    /// An effect.
    Charge,
    /// An effect with a limit.
    Rent,
}

pub fn draw_program(dice: &mut Dice, depth: usize) -> Program {
    Program { plan: draw(dice, depth), signals: (0..dice.below(5)).map(|_| dice.magnitude(0..=30)).collect() }
}

fn draw(dice: &mut Dice, depth: usize) -> Plan {
    let millis = dice.magnitude(0..=100);
    let within_time = |plan| Plan::Race(Box::new([plan, Plan::Sleep(millis)]));
    let inner = |dice: &mut Dice| Box::new(draw(dice, depth + 1));
    let both = |dice: &mut Dice| Box::new([draw(dice, depth + 1), draw(dice, depth + 1)]);
    let nest = dice.pick(&[Nest::Joins, Nest::Retry, Nest::Timeout, Nest::Boxed]);
    let sure = Booking { has_undo: true, refusals: 0, ..booking(dice) };
    if dice.below(4) < depth {
        return match dice.below(15) {
            0..4 => Plan::Book(booking(dice)),
            4 => within_time(Plan::TakeSignal),
            5 | 6 => Plan::BookAll(nest, [(); 3].map(|()| booking(dice))),
            7 | 8 => within_time(Plan::TakeSignals(nest)),
            9 => Plan::Keep(sure, millis / 10),
            10 => Plan::Hedge(sure, millis / 10),
            11 => Plan::Delegate(sure, millis / 10),
            12 => Plan::Fail,
            _ => Plan::InTurn(Box::new([Plan::Sleep(millis), Plan::Compensate])),
        };
    }
    match dice.below(15) {
        0..3 => Plan::InTurn(both(dice)),
        3..6 => Plan::Join(both(dice)),
        6 => Plan::Race(both(dice)),
        7 | 8 => within_time(*inner(dice)),
        9 | 10 => Plan::Retry(inner(dice)),
        11 => Plan::Ignore(inner(dice)),
        12 => Plan::Child(Box::new(draw_program(dice, depth + 1))),
        13 => Plan::BookBeside(Booking { has_undo: false, ..booking(dice) }, inner(dice)),
        _ => Plan::BookAfter(Booking { has_undo: false, ..sure }, inner(dice)),
    }
}

/// A handler with no undo of any kind passes for a read, so none is drawn.
fn booking(dice: &mut Dice) -> Booking {
    let step = dice.pick(&[Step::Hold, Step::Hold, Step::Charge, Step::Charge, Step::Rent]);
    Booking {
        step,
        has_undo: step == Step::Hold || dice.chance(0.5),
        checks: dice.pick(&[0, 0, 1, 3]),
        refusals: dice.pick(&[0, 0, 0, 0, 1, 2, 9]),
    }
}
