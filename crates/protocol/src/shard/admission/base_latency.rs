//! The time that a run takes when nothing queues. It comes from pings and flushes, which wait behind no work.

use super::limit::TARGET;
use crate::{Micros, context::Environment};

/// For jitter, and for the real disk's time.
const MARGIN_IN_HALVES: Micros = 3;
/// On a slow disk a call waits for room, then for the flush in flight, and then for its own.
const FLUSHES_FOR_A_CALL: Micros = 5;
const FLUSHES_FOR_AN_END: Micros = 2;
const PARTS_OF_A_PERMIT: f32 = 16.0;

/// For a chain of so many steps, of which so many call outside. Each call waits for a commit.
fn of_chain((steps, calls): (u32, u32), env: &Environment) -> Micros {
    let hops = Micros::from(steps + u32::from(steps > 0));
    let commits = Micros::from(calls) + if env.settings.speculate { 0 } else { hops };
    hops * env.round_trip / 2 + commits * of_commit(env)
}

fn of_commit(env: &Environment) -> Micros {
    env.settings.flush + env.round_trip
}

/// How much of a chain's time is not held against the limits.
pub fn allowed_to_chain(length: (u32, u32), env: &Environment) -> Micros {
    of_chain(length, env) * MARGIN_IN_HALVES / 2 + FLUSHES_FOR_A_CALL * Micros::from(length.1) * env.flush_takes
}

/// Likewise of a wait for the run's own commit, or for its worker.
pub fn allowed_at_home(env: &Environment) -> Micros {
    of_commit(env) * MARGIN_IN_HALVES / 2 + FLUSHES_FOR_AN_END * env.flush_takes
}

/// A run that must travel for long takes less than a whole permit, so that a limit lets in as many a second at any distance.
pub fn permits_for(length: (u32, u32), env: &Environment) -> f32 {
    let travel = (of_chain(length, env) + of_commit(env)) * MARGIN_IN_HALVES / 2;
    (PARTS_OF_A_PERMIT * TARGET as f32 / (TARGET + travel) as f32).ceil() / PARTS_OF_A_PERMIT
}
