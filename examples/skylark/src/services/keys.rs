//! The keys of a checkout's records.
//!
//! Records are kept for good, but an id is free again after its retention. So a key also names the run, and a checkout
//! can neither overwrite nor give back what an earlier one with its id has booked.

use tidewater::State;

use super::confirmation::booking_code;

/// No id has it.
const SEPARATOR: &str = "/";

pub(super) fn record_key(state: &State, checkout: &str) -> String {
    let run = booking_code(state.step().expect("only a workflow keeps records").run);
    [checkout, SEPARATOR, &run].concat()
}

/// The id of the checkout whose record has this key.
pub fn checkout_in(key: &str) -> &str {
    key.split_once(SEPARATOR).map_or(key, |(checkout, _)| checkout)
}
