//! Every stored value ends in a label: the slot of the step that wrote it. A row goes wherever that slot goes.
//!
//! A row that was written by the key that names it has one more byte before the slot. That tells it from the rows of format 13,
//! which have the same kind of key whoever wrote them.

use std::collections::VecDeque;

use bytes::Bytes;
use rustc_hash::FxHashSet;

use super::{Rows, key_after};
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
    changed: FxHashSet<Bytes>,
    /// About how much any slot has written meanwhile. A walk through the store meets all of that.
    bytes: usize,
    /// The part of it that these slots have written.
    own_bytes: usize,
}

/// A visit to rows, a few at a time, while they keep changing.
#[derive(Default)]
pub struct Walk {
    keys: VecDeque<Bytes>,
    /// Where to go on from in the store, after the keys.
    next_stored: Option<Vec<u8>>,
    /// The keys that have been met before the store's. A checkpoint may have put them there too.
    met: FxHashSet<Bytes>,
}

impl FromIterator<Bytes> for Walk {
    fn from_iter<Keys: IntoIterator<Item = Bytes>>(keys: Keys) -> Walk {
        Walk { keys: keys.into_iter().collect(), ..Walk::default() }
    }
}

impl Walk {
    pub fn is_over(&self) -> bool {
        self.keys.is_empty() && self.next_stored.is_none()
    }

    /// About `limit` bytes of rows as they are now, with their labels.
    pub fn next(&mut self, rows: &Rows, limit: usize, store: &mut StoreReader) -> Vec<(Bytes, Option<Bytes>)> {
        let (mut met, mut size) = (vec![], 0);
        let mut meet = |key: Bytes, value: Option<Bytes>| {
            size += key.len() + value.as_ref().map_or(0, Bytes::len);
            met.push((key, value));
            size < limit
        };
        let (mut has_room, mut from_keys) = (true, 0);
        while has_room && let Some(key) = self.keys.pop_front() {
            let value = rows.newer_than_stored(&key).unwrap_or_else(|| store.get(rows.shard, &key));
            self.met.extend(self.next_stored.is_some().then(|| key.clone()));
            (has_room, from_keys) = (meet(key, value), from_keys + 1);
        }
        if let Some(first) = self.next_stored.take_if(|_| has_room) {
            let mut stored = store.view(rows.shard, &first).entries;
            while let Some((key, value)) = stored.next().and_then(|row| store.check(row)) {
                if !meet(key.clone(), rows.newer_than_stored(&key).unwrap_or(value)) {
                    self.next_stored = Some(key_after(&key));
                    break;
                }
            }
            met.extract_if(from_keys.., |(key, _)| self.met.remove(key)).for_each(drop);
        }
        met
    }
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

    /// Meets every row that exists now and is not deleted meanwhile.
    pub fn walk(&self) -> Walk {
        let unsaved = self.all_unsaved(&[], |_| true).map(|(key, _)| Bytes::copy_from_slice(key));
        Walk { next_stored: Some(vec![]), ..unsaved.chain(self.pools.changed_keys().iter().cloned()).collect() }
    }

    fn newer_than_stored(&self, key: &[u8]) -> Option<Option<Bytes>> {
        self.pools.changed_row(key).map(Some).or_else(|| self.unsaved(key))
    }

    /// All that the store may lack, with their labels. If a key comes twice, the later row is the newer.
    pub fn copy_unsaved(&self) -> Vec<(Bytes, Option<Bytes>)> {
        let copy = |(key, value)| (Bytes::copy_from_slice(key), super::owned(value));
        let pool = |key: &Bytes| Some((key.clone(), self.newer_than_stored(key)?));
        self.all_unsaved(&[], |_| true).map(copy).chain(self.pools.changed_keys().iter().filter_map(pool)).collect()
    }

    /// For a row that is copied from another shard, or purged.
    pub fn set_labelled(&mut self, key: Bytes, value: Option<Bytes>) {
        self.pools.forget(&key);
        self.change(&key, value.as_deref().as_ref().map(std::slice::from_ref));
    }

    /// Starts or stops noting which keys these slots change.
    pub fn watch(&mut self, slots: Option<Slots>) {
        self.watch = slots.map(|slots| Watch { slots, changed: FxHashSet::default(), bytes: 0, own_bytes: 0 });
    }

    #[inline]
    pub(super) fn note_change(&mut self, key: &[u8], bytes: usize, slot: Slot) {
        let Some(watch) = &mut self.watch else { return };
        watch.bytes += key.len() + bytes;
        watch.own_bytes += if watch.slots.contains(slot) { key.len() + bytes } else { 0 };
        if watch.slots.contains(slot) || is_past_signal(key) || is_holder_row(key) {
            watch.changed.insert(Bytes::copy_from_slice(key));
        }
    }

    pub fn watched_bytes(&self) -> usize {
        self.watch.as_ref().map_or(0, |watch| watch.bytes)
    }

    pub fn bytes_of_watched_slots(&self) -> usize {
        self.watch.as_ref().map_or(0, |watch| watch.own_bytes)
    }

    pub fn watched_changes(&self) -> usize {
        self.watch.as_ref().map_or(0, |watch| watch.changed.len())
    }

    pub fn take_watched_changes(&mut self) -> impl Iterator<Item = Bytes> + use<> {
        self.watch.as_mut().map(|watch| std::mem::take(&mut watch.changed)).into_iter().flatten()
    }
}
