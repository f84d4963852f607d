//! The little language of runs that get into trouble, and their random author.

use serde::{Deserialize, Serialize};

use crate::Dice;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Plan {
    Chain(Vec<Task>),
    /// Its input has the time in it, and so differs in a fork.
    Stamped(Task),
    /// Its input has a random number in it, which a fork draws again.
    Drawn(Task),
    /// A mail that is refused each time, and is tried six times.
    Insist,
    InTurn(Vec<Plan>),
    Join(Box<[Plan; 2]>),
    /// Stops waiting for a chain after so many milliseconds.
    Timeout(u64, Vec<Task>),
    Sleep(u64),
    AwaitSignal,
    Child(Box<Plan>),
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Task {
    pub kind: Kind,
    pub trouble: Trouble,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Kind {
    /// A handler with an undo.
    Hold,
    /// A handler with none.
    Note,
    /// An at-most-once call.
    Charge,
    /// An idempotent call, with three attempts.
    Mail,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Trouble {
    None,
    /// Its code panics in the first build.
    MendedDefect,
    LastingDefect,
    RefusedOnce,
    /// For a reason that may pass, and never does.
    RefusedAlways,
    /// A charge never gets a clear answer, and a mail none in its first four attempts.
    Unclear,
}

pub fn draw(dice: &mut Dice, depth: usize) -> Plan {
    match dice.below(if depth < 2 { 14 } else { 10 }) {
        _ if depth == 0 => Plan::InTurn((0..dice.within(2..=4)).map(|_| draw(dice, 1)).collect()),
        0 if dice.chance(0.5) => Plan::Insist,
        0..5 => Plan::Chain(chain(dice)),
        5 => Plan::Stamped(task(dice)),
        6 => Plan::Drawn(task(dice)),
        7 => Plan::Timeout(dice.magnitude(1..=2_000), chain(dice)),
        8 => Plan::Sleep(dice.magnitude(1..=300)),
        9 => Plan::AwaitSignal,
        10..13 => Plan::Join(Box::new([draw(dice, depth + 1), draw(dice, depth + 1)])),
        _ => Plan::Child(Box::new(draw(dice, depth + 1))),
    }
}

fn chain(dice: &mut Dice) -> Vec<Task> {
    let mut tasks: Vec<_> = (0..dice.pick(&[1, 1, 1, 2, 3])).map(|_| task(dice)).collect();
    // An undo is given its chain's input, and so cannot tell two holds apart.
    tasks.iter_mut().filter(|task| task.kind == Kind::Hold).skip(1).for_each(|task| task.kind = Kind::Note);
    tasks
}

fn task(dice: &mut Dice) -> Task {
    let troubles =
        [Trouble::MendedDefect, Trouble::LastingDefect, Trouble::RefusedOnce, Trouble::RefusedOnce, Trouble::Unclear];
    let trouble = if dice.chance(0.25) { dice.pick(&troubles) } else { Trouble::None };
    Task { kind: dice.pick(&[Kind::Hold, Kind::Note, Kind::Charge, Kind::Mail]), trouble }
}
