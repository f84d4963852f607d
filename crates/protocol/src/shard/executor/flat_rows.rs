//! Rows that format 13 stored under a name other than their key, and whose table, counter or pool is now declared as nested.
//!
//! Such a row has a flat key, and only its label says whose it is. A table's row is read until a nested row replaces it,
//! and deleted with that row. A counter or a pool goes on in its flat row, since takes could not be moved without
//! depending on one another. A flat row that is labelled as its own key's is never one of these.

use super::transaction::Transaction;
use crate::{
    row_key::{Kind, flat_part},
    state_machine::Label,
};

impl Transaction<'_> {
    /// The key of the flat row that this nested key stands for, if there is one.
    pub(super) fn flat_row_of<'k>(&mut self, key: &'k [u8], kind: Kind) -> Option<&'k [u8]> {
        let (flat, slot) = flat_part(key)?;
        let tail = &self.state_machine.head.undecided;
        let newest = match kind {
            Kind::Table => self.versions.of_row(flat, tail).map(|row| row.newest),
            Kind::Counter | Kind::Pool => self.writers(flat).and_then(|writers| Some(writers.writes.back()?.number)),
        };
        let label = match (newest, kind) {
            (Some(newest), _) => {
                let action = tail.at(newest).view();
                Some(Label { slot: action.slot, is_own: action.parts.rows().any(|row| row.is_own && row.key == flat) })
            }
            (None, Kind::Pool) => self.state_machine.rows.label_of_pool(flat, self.store),
            (None, Kind::Table | Kind::Counter) => self.state_machine.rows.label(flat, self.store),
        };
        (label == Some(Label { slot, is_own: false })).then_some(flat)
    }

    /// Where a counter or a pool is kept, and whether it is the one that the step's key names.
    pub(super) fn escrow_row<'k>(&mut self, key: &'k [u8], kind: Kind) -> (&'k [u8], bool) {
        match flat_part(key) {
            None => (key, true),
            Some(_) => (self.flat_row_of(key, kind).unwrap_or(key), false),
        }
    }
}
