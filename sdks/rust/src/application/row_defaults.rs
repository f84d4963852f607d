//! Stores the defaults that a step has read for its rows, if the next reading would give others.

use std::collections::BTreeMap;

use bytes::Bytes;

use super::VALUE_BYTES;
use crate::access::Access;

/// A default must not make a step fail, so the rest of the step's limit is left alone.
const MOST_BYTES: usize = VALUE_BYTES / 2;
const BYTES_PER_ROW: usize = 128;

/// The rows that one run of a handler has read with such a default, and has not written.
#[derive(Default)]
pub struct RowDefaults {
    filled: BTreeMap<Bytes, Bytes>,
    written_bytes: usize,
}

impl RowDefaults {
    pub(super) fn filled(&self, row: &[u8]) -> Option<Bytes> {
        self.filled.get(row).cloned()
    }

    pub(super) fn note_filled(&mut self, row: Bytes, value: Bytes) {
        self.filled.insert(row, value);
    }

    pub(super) fn note_write(&mut self, row: &[u8], value_bytes: usize) {
        self.filled.remove(row);
        self.written_bytes += row.len() + value_bytes;
    }

    pub(super) fn store(&mut self, output_bytes: usize, access: &mut dyn Access) {
        let mut bytes = self.written_bytes + output_bytes;
        while let Some((row, value)) = self.filled.pop_first() {
            bytes += row.len() + value.len() + BYTES_PER_ROW;
            if bytes <= MOST_BYTES {
                access.set(&row, Some(&value));
            }
        }
    }
}
