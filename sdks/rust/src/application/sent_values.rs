//! Reads inputs, results and signals.
//!
//! For linked code, some build has written each by its type. A worker gets the very JSON that a client or another language sent.

use super::{Failure, Flow, Value};
use crate::value;

/// A patch of the runtime's own. A journal without it may have begun with such an input.
const INPUTS_ARE_STABLE: &str = "tidewater.values";

pub(super) fn decode_sent<T: Value>(bytes: &[u8], is_in_worker: bool) -> Result<T, value::Error> {
    if is_in_worker { value::decode(bytes) } else { value::decode_stored(bytes) }
}

impl Flow {
    pub(super) fn decode_sent<T: Value>(&self, bytes: &[u8]) -> Result<T, value::Error> {
        decode_sent(bytes, self.is_in_worker())
    }

    /// Each replay reads the input anew, so a default such as a random id would change it.
    pub(super) fn check_input_is_stable<T: Value>(&self, bytes: &[u8]) -> Result<(), Failure> {
        const WHY: &str =
            "its input lacks a field whose default differs at each reading, so its sender must fill it in";
        let is_refused = self.is_in_worker() && value::varies::<T>(bytes) && self.patched(INPUTS_ARE_STABLE);
        if is_refused { Err(Failure::defect(WHY)) } else { Ok(()) }
    }
}
