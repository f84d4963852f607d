//! Every stored value ends in a label: the slot of the step that wrote it. A row goes wherever that slot goes.
//!
//! A row that was written by the key that names it has one more byte before the slot. That tells it from the rows of format 13,
//! which have the same kind of key whoever wrote them.

use bytes::Bytes;

use super::Rows;
use crate::{
    Slot, Slots,
    row_key::flat_name,
    state_machine::{is_holder_row, is_past_signal},
    store_reader::StoreReader,
};

/// No application's row ends in this byte: a table's is JSON, and a counter's or a pool's ends with a varint.
const OWN: u8 = 0xff;

#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Label {
    pub slot: Slot,
    /// Whether the row is known to belong to the key that names it.
    pub is_own: bool,
}

impl From<Slot> for Label {
    fn from(slot: Slot) -> Label {
        Label { slot, is_own: false }
    }
}

impl Label {
    /// Takes an application's row apart.
    pub(super) fn split(labelled: &[u8]) -> Option<(&[u8], Label)> {
        match labelled {
            [value @ .., OWN, slot] => Some((value, Label { slot: *slot, is_own: true })),
            [value @ .., slot] => Some((value, Label::from(*slot))),
            [] => None,
        }
    }

    #[inline]
    pub(super) fn with_bytes<T>(self, reader: impl FnOnce(&[u8]) -> T) -> T {
        reader(&[OWN, self.slot][usize::from(!self.is_own)..])
    }
}

pub fn labelled(value: &[u8], label: impl Into<Label>) -> Bytes {
    label.into().with_bytes(|label| [value, label].concat().into())
}

/// For the runtime's own rows, whose values may end in any byte.
pub(super) fn unlabelled(mut value: Bytes) -> Bytes {
    value.truncate(value.len().saturating_sub(1));
    value
}

pub fn is_in(slots: Slots, labelled: &[u8]) -> bool {
    labelled.last().is_some_and(|&slot| slots.contains(slot))
}

/// Whether a step in one of these slots may read the row, so that a shard with those slots must have it.
///
/// In format 13 a flat row could have any name. It belongs to its label if its table is now nested, and to its name if its
/// steps are now sent there. Only the code knows which, so a split that parts the two gives the row to both sides.
/// So it does with the signals of runs that have continued, whose keys do not say which workflow had them, and
/// with the holders of endings.
pub fn is_needed_by(slots: Slots, key: &[u8], labelled: &[u8], slot_of: impl Fn(&str) -> Slot) -> bool {
    is_in(slots, labelled)
        || is_holder_row(key)
        || (is_past_signal(key) && !crate::mutant("past-signals-stay-behind"))
        || (!labelled.is_empty() && flat_name(key).is_some_and(|name| slots.contains(slot_of(name))))
}

/// The keys that some slots have changed, while those slots are being copied.
pub(super) struct Watch {
    slots: Slots,
    /// Since they were last taken.
    changed: Vec<Bytes>,
    /// About how much those slots have written in all.
    bytes: usize,
}

impl Rows {
    /// That of a table's or a counter's row, if there is one.
    pub fn label(&mut self, key: &[u8], store: &mut StoreReader) -> Option<Label> {
        self.read(key, store).map(|(_, label)| label)
    }

    /// Whether these slots have one of the runtime's own rows with this key. One that a split has left behind does not count.
    pub fn has_in(&self, slots: Slots, key: &[u8], store: &mut StoreReader) -> bool {
        self.labelled_once(key, store).is_some_and(|row| is_in(slots, &row))
    }

    /// Any row, with its label.
    pub fn labelled(&self, key: &[u8], store: &mut StoreReader) -> Option<Bytes> {
        self.newer_than_stored(key).unwrap_or_else(|| store.get(self.shard, key))
    }

    pub(super) fn newer_than_stored(&self, key: &[u8]) -> Option<Option<Bytes>> {
        self.pools.changed_row(key).map(Some).or_else(|| self.unsaved(key))
    }

    /// All that the store may lack, with their labels. If a key comes twice, the later row is the newer.
    pub fn copy_unsaved(&self) -> Vec<(Bytes, Option<Bytes>)> {
        let copy = |(key, value)| (Bytes::copy_from_slice(key), super::owned(value));
        let pool = |key: &Bytes| Some((key.clone(), self.newer_than_stored(key)?));
        self.all_unsaved(&[], |_| true).map(copy).chain(self.pools.changed_keys().iter().filter_map(pool)).collect()
    }

    /// For a row that is copied from another shard, or purged.
    pub fn set_labelled(&mut self, key: &[u8], value: Option<&[u8]>) {
        self.pools.forget(key);
        self.change(key, value.as_ref().map(std::slice::from_ref));
    }

    /// Starts, goes on or stops noting which keys these slots change.
    #[inline]
    pub(in crate::state_machine) fn watch(&mut self, slots: Option<Slots>) {
        if self.watch.as_ref().map(|watch| watch.slots) != slots {
            self.watch = slots.map(|slots| Watch { slots, changed: vec![], bytes: 0 });
        }
    }

    #[inline]
    pub(super) fn note_change(&mut self, key: &[u8], bytes: usize, slot: Slot) {
        let Some(watch) = &mut self.watch else { return };
        watch.bytes += if watch.slots.contains(slot) { key.len() + bytes } else { 0 };
        if watch.slots.contains(slot) || is_past_signal(key) || is_holder_row(key) {
            watch.changed.push(Bytes::copy_from_slice(key));
        }
    }

    pub fn watched_bytes(&self) -> usize {
        self.watch.as_ref().map_or(0, |watch| watch.bytes)
    }

    pub(in crate::state_machine) fn take_watched_changes(&mut self) -> impl Iterator<Item = Bytes> {
        self.watch.iter_mut().flat_map(|watch| watch.changed.drain(..))
    }
}
