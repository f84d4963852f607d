//! Reads inputs, results and signals.
//!
//! For linked code, some build has written each by its type. A worker gets the very JSON that a client or another language sent.

use xxhash_rust::xxh3::xxh3_64;

use super::{Flow, Value};
use crate::value::{self, Exact};

/// Begins a patch that goes on with the number of a reading, the digest of what was sent, and what was filled in.
const FILLED: &str = "tidewater.filled";

/// In a cluster that `has_workers`, a fraction may come from a language that has only one kind of float.
#[inline]
pub(super) fn decode_sent<T: Value>(
    bytes: &[u8],
    (is_in_worker, has_workers): (bool, bool),
) -> Result<T, value::Error> {
    match value::decode_exact(bytes, if is_in_worker { Exact::Integers } else { Exact::AllNumbers }) {
        Err(error) if has_workers && !is_in_worker => value::decode(bytes).map_err(|_| error),
        decoded => decoded,
    }
}

impl Flow {
    /// In a worker, each replay reads the value anew. A default may be random or come from the clock, so one that is filled in is journaled.
    pub(super) fn decode_sent<T: Value>(&self, bytes: &[u8]) -> Result<T, value::Error> {
        if !self.is_in_worker() {
            return decode_sent(bytes, (false, self.has_workers()));
        }
        let (number, is_replaying) = self.commands().count_reading();
        let heading = || format!("{FILLED} {number} {:x} ", xxh3_64(bytes));
        if is_replaying {
            let filled = self.commands().rest_of_patch(&heading());
            return filled.map_or_else(|| value::decode(bytes), |filled| value::decode_filled(bytes, &filled));
        }
        let (read, filled) = value::decode_filling(bytes)?;
        if let Some(filled) = filled {
            self.commands().push_note(heading() + &filled);
        }
        Ok(read)
    }
}

#[cfg(test)]
mod tests {
    use super::decode_sent;

    #[test]
    fn linked_code_reads_a_fraction_as_the_nearest_float_only_in_a_cluster_with_workers() {
        let read = |has_workers| decode_sent::<f32>(b"0.3333333333333333", (false, has_workers));
        assert_eq!(read(true), Ok(1.0 / 3.0));
        assert!(read(false).unwrap_err().is_loss());
        assert!(decode_sent::<f32>(b"16777217", (false, true)).unwrap_err().is_loss());
    }
}
