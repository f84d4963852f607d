//! The names of a checkout's records. Each is nested under the key of the step that writes it, such as the flight.
//!
//! Records are kept for good, but an id is free again after its retention. So a name also has the run, and a checkout
//! can neither overwrite nor give back what an earlier one with its id has booked.

use tidewater::{RowName, State};

use super::confirmation::with_booking_code;

/// No id has it.
const SEPARATOR: &str = "/";

pub(super) fn record_name(state: &State, checkout: &str) -> String {
    with_booking_code(state.step().expect("only a workflow keeps records").run, |code| {
        let mut name = String::with_capacity(checkout.len() + SEPARATOR.len() + code.len());
        name.push_str(checkout);
        name.push_str(SEPARATOR);
        name.push_str(code);
        name
    })
}

/// For a step whose key is the checkout's id, which the name then need not repeat.
pub(super) fn name_under_checkout(state: &State) -> String {
    record_name(state, "")
}

/// The id of the checkout whose record this is.
pub fn checkout_of(row: &RowName) -> &str {
    match row.name().split_once(SEPARATOR) {
        Some(("", _)) => row.key().unwrap_or_default(),
        Some((checkout, _)) => checkout,
        None => row.name(),
    }
}
