//! Reads inputs, results and signals.
//!
//! For linked code, some build has written each by its type. A worker gets the very JSON that a client or another language sent.

use xxhash_rust::xxh3::xxh3_64;

use super::{Flow, Value};
use crate::value;

/// Begins a patch that goes on with the number of a reading, the digest of what was sent, and the JSON that the code has read.
const FILLED: &str = "tidewater.filled";

pub(super) fn decode_sent<T: Value>(bytes: &[u8], is_in_worker: bool) -> Result<T, value::Error> {
    if is_in_worker { value::decode(bytes) } else { value::decode_stored(bytes) }
}

impl Flow {
    /// In a worker, each replay reads the value anew. A default may be random or come from the clock, so one that is filled in is journaled.
    pub(super) fn decode_sent<T: Value>(&self, bytes: &[u8]) -> Result<T, value::Error> {
        if !self.is_in_worker() {
            return value::decode_stored(bytes);
        }
        let (number, is_replaying) = self.commands().count_reading();
        let heading = || format!("{FILLED} {number} {:x} ", xxh3_64(bytes));
        if is_replaying {
            let filled = self.commands().rest_of_patch(&heading());
            return value::decode(filled.as_deref().map_or(bytes, str::as_bytes));
        }
        let (read, filled) = value::decode_filling(bytes)?;
        if let Some(filled) = filled {
            self.commands().push_note(heading() + &String::from_utf8_lossy(&filled));
        }
        Ok(read)
    }
}
