//! Rows that were written before their table, counter or pool was declared as nested.
//!
//! Such a row has a flat key, and only its label says whose it is. A table's row is read until a nested row replaces it,
//! and deleted with that row. A counter or a pool goes on in its flat row, since takes could not be moved without
//! depending on one another.

use bytes::Bytes;

use super::transaction::Transaction;
use crate::row_key::{Kind, flat_part};

impl Transaction<'_> {
    /// The key of the flat row that this nested key stands for, if there is one.
    pub(super) fn flat_row_of(&mut self, key: &Bytes, kind: Kind) -> Option<Bytes> {
        let (flat, slot) = flat_part(key)?;
        let label = match (self.writers(flat).and_then(|writers| writers.writes.last()), kind) {
            (Some(newest), _) => Some(self.state_machine.head.undecided[newest.number].view().slot),
            (None, Kind::Pool) => self.state_machine.rows.label_of_pool(flat, self.store),
            (None, Kind::Table | Kind::Counter) => self.state_machine.rows.label(flat, self.store),
        };
        (label == Some(slot)).then(|| key.slice(..flat.len()))
    }

    /// Where a counter or a pool is kept.
    pub(super) fn escrow_row(&mut self, key: Bytes, kind: Kind) -> Bytes {
        self.flat_row_of(&key, kind).unwrap_or(key)
    }
}
