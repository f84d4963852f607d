//! The little language that generated sagas are written in, and their random author.

use serde::{Deserialize, Serialize};

use super::plain::Errand;
use crate::Dice;

pub const MOST_STEPS: usize = 3;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Plan {
    Chain(Vec<Step>),
    /// Names one undo for the whole chain and builds the chain, but awaits it only after the other plan.
    ChainAfter(Vec<Step>, Box<Plan>),
    /// The same, but the chain is built by the attempts of a retry.
    RetryAfter(Vec<Step>, Box<Plan>),
    /// A join whose sides are chains and nothing more.
    JoinChains(Vec<Vec<Step>>),
    /// Takes a seat with this much patience, and after a timeout takes the same seat again. Its undo is refused so often.
    SecondTry {
        millis: u64,
        undo_refusals: u32,
    },
    Child(Box<Plan>),
    Sleep {
        millis: u64,
    },
    Fail,
    Compensate,
    InTurn(Box<[Plan; 2]>),
    Join(Box<[Plan; 2]>),
    Race(Box<[Plan; 2]>),
    Timeout {
        millis: u64,
        plan: Box<Plan>,
    },
    Retry(Box<Plan>),
    /// Goes on after any failure, even one in doubt.
    Ignore(Box<Plan>),
    Plain(Errand),
    /// Calls a provider that never answers, and waits so long for it.
    Dead {
        millis: u64,
    },
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Step {
    pub calls_outside: bool,
    /// How often it says "not now", and how often its undo does.
    pub refusals: u32,
    pub undo_refusals: u32,
    pub has_undo: bool,
    pub ending: Ending,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Ending {
    Succeed,
    Fail,
    /// The outside acts, and its answer cannot be recorded.
    Doubt,
}

pub fn draw(dice: &mut Dice, depth: usize, has_plain_steps: bool) -> Plan {
    let millis = dice.magnitude(0..=100);
    let inner = |dice: &mut Dice| Box::new(draw(dice, depth + 1, has_plain_steps));
    let both =
        |dice: &mut Dice| Box::new([draw(dice, depth + 1, has_plain_steps), draw(dice, depth + 1, has_plain_steps)]);
    if dice.below(4) < depth {
        if has_plain_steps && dice.chance(0.5) {
            return if dice.chance(0.2) { Plan::Dead { millis } } else { Plan::Plain(Errand::draw(dice)) };
        }
        return match dice.below(11) {
            0..5 => Plan::Chain(chain(dice)),
            5 => Plan::JoinChains((0..dice.within(2..=3)).map(|_| chain(dice)).collect()),
            6 => Plan::Sleep { millis },
            7 => Plan::Fail,
            8 => Plan::SecondTry { millis: millis / 20, undo_refusals: dice.pick(&[0, 0, 1, 2]) },
            _ => Plan::Compensate,
        };
    }
    match dice.below(13) {
        0..3 => Plan::InTurn(both(dice)),
        3 => Plan::Join(both(dice)),
        4 | 5 => Plan::Race(both(dice)),
        6 => Plan::Timeout { millis, plan: inner(dice) },
        7 | 8 => Plan::Retry(inner(dice)),
        9 => Plan::Ignore(inner(dice)),
        10 => Plan::Child(inner(dice)),
        11 => Plan::ChainAfter(chain(dice), inner(dice)),
        _ => Plan::RetryAfter(chain(dice), inner(dice)),
    }
}

fn chain(dice: &mut Dice) -> Vec<Step> {
    let step = |dice: &mut Dice| {
        let ending = if dice.chance(0.1) { dice.pick(&[Ending::Fail, Ending::Doubt]) } else { Ending::Succeed };
        Step {
            calls_outside: ending == Ending::Doubt || dice.chance(0.3),
            refusals: dice.pick(&[0, 0, 0, 0, 0, 0, 1, 2, 9]),
            undo_refusals: dice.pick(&[0, 0, 0, 1, 2]),
            has_undo: dice.chance(0.7),
            ending,
        }
    };
    (0..=dice.below(MOST_STEPS)).map(|_| step(dice)).collect()
}
