//! The actions that have no verdict yet, which are the tail of the log.
//!
//! They stay in the entries that hold them, and each costs only its place in a queue. Verdicts move a cursor along that queue.
//! An action that stays undecided while many after it are decided is an exception: it is copied out, so that it keeps neither
//! its entry nor the cursor.

use std::{
    cell::OnceCell,
    collections::{BTreeMap, VecDeque},
    ops::{Range, RangeInclusive},
};

use bytes::Bytes;

use super::{
    Item, Record,
    action::{AS_ENCODED, ActionView, Dependencies, Header, Part, PartWriter, Parts, put_with_length},
};
use crate::{
    Micros, Point, codec,
    log::compression::Expander,
    prefetch::{prefetch, prefetch_following, prefetch_lines},
    speculation::Tag,
};

/// So many decided places are always tolerated behind the cursor.
const FEW_PLACES: usize = 256;
/// A walk asks for the action this many places on, so that their cache misses overlap.
const PLACES_AHEAD: usize = 3;
/// A usual step's header and rows. Nobody reads its dedup record.
const PREFETCHED_LINES: usize = 3;

/// An action that is in the log and has no verdict yet.
#[derive(Clone, Copy)]
pub struct Undecided<'a> {
    pub point: Point,
    /// When this replica first held it.
    pub since: Micros,
    pub(super) bytes: &'a [u8],
}

impl<'a> Undecided<'a> {
    #[inline]
    pub fn view(self) -> ActionView<'a> {
        ActionView::of(self.bytes).expect(AS_ENCODED)
    }

    /// The actions of this shard that it built on. They settle first, whichever fate is learnt first.
    #[inline]
    pub fn after(self) -> impl Iterator<Item = u64> {
        Dependencies::of(self.bytes).after()
    }

    /// Those of its [`tag`](Self::tag).
    #[inline]
    pub fn points(self) -> impl Iterator<Item = Point> {
        Dependencies::of(self.bytes).points()
    }

    /// Without the action's own point.
    pub fn tag(self) -> Tag {
        self.points().collect()
    }

    /// What anything that builds on this action depends on.
    pub fn full_tag(self) -> Tag {
        self.points().chain([self.point]).collect()
    }

    /// A copy of all of it, for rollbacks, replays and restores.
    pub fn record(self) -> Record {
        let ActionView { origin, slot, parts } = self.view();
        Record {
            tag: self.tag(),
            origin,
            after: self.after().collect(),
            slot,
            writes: parts.map(Part::decode).collect(),
        }
    }

    pub fn size(self) -> usize {
        self.bytes.len()
    }

    /// The parts that are left when only `size` bytes are.
    #[inline]
    pub fn last_parts(self, size: usize) -> Parts<'a> {
        Parts(&self.bytes[self.bytes.len() - size..])
    }
}

#[derive(Debug, Default)]
pub struct Tail {
    /// The items of the entry that a leader is filling.
    open: Vec<u8>,
    entries: VecDeque<HeldEntry>,
    /// How many have left the front of `entries`, wrapping around.
    dropped_entries: u32,
    /// The number of the action in the first place. All before it are decided, but for the exceptions.
    cursor: u64,
    places: VecDeque<Place>,
    undecided_places: usize,
    exceptions: BTreeMap<u64, Exception>,
    /// For a follower, which holds the actions of a compressed entry in an expanded copy.
    pub(super) expander: Expander,
}

#[derive(Debug)]
struct HeldEntry {
    point: Point,
    /// `None` while it is open, and empty once all its actions are decided.
    items: Option<Bytes>,
    undecided: u32,
}

#[derive(Clone, Copy, Debug)]
struct Place {
    entry: u32,
    start: u32,
    length: u32,
    is_decided: bool,
    since: Micros,
}

#[derive(Debug)]
struct Exception {
    point: Point,
    since: Micros,
    bytes: Bytes,
}

impl Exception {
    fn action(&self) -> Undecided<'_> {
        Undecided { point: self.point, since: self.since, bytes: &self.bytes }
    }
}

impl Tail {
    pub fn len(&self) -> usize {
        self.undecided_places + self.exceptions.len()
    }

    #[inline]
    pub fn get(&self, number: u64) -> Option<Undecided<'_>> {
        match number.checked_sub(self.cursor) {
            Some(offset) => self.action_in(self.places.get(offset as usize)?),
            None => self.exceptions.get(&number).map(Exception::action),
        }
    }

    /// For a number that is known to be undecided.
    #[inline]
    pub fn at(&self, number: u64) -> Undecided<'_> {
        self.get(number).expect("the action is undecided")
    }

    #[inline]
    pub fn contains(&self, number: u64) -> bool {
        match number.checked_sub(self.cursor) {
            Some(offset) => self.places.get(offset as usize).is_some_and(|place| !place.is_decided),
            None => self.exceptions.contains_key(&number),
        }
    }

    /// Oldest first.
    pub fn iter(&self) -> impl Iterator<Item = (u64, Undecided<'_>)> + Clone {
        let exceptions = self.exceptions.iter().map(|(&number, exception)| (number, exception.action()));
        let places = (self.cursor..).zip(&self.places);
        exceptions.chain(places.filter_map(|(number, place)| Some((number, self.action_in(place)?))))
    }

    pub fn values(&self) -> impl Iterator<Item = Undecided<'_>> + Clone {
        self.iter().map(|(_, action)| action)
    }

    /// The first undecided number that is at least this one.
    #[inline]
    pub fn first_from(&self, least: u64) -> Option<u64> {
        if least < self.cursor
            && let Some((&number, _)) = self.exceptions.range(least..).next()
        {
            return Some(number);
        }
        let end = self.cursor + self.places.len() as u64;
        (least.max(self.cursor)..end).find(|&number| !self.places[(number - self.cursor) as usize].is_decided)
    }

    #[inline]
    fn entry_of(&self, place: &Place) -> usize {
        place.entry.wrapping_sub(self.dropped_entries) as usize
    }

    #[inline]
    fn action_in(&self, place: &Place) -> Option<Undecided<'_>> {
        let entry = (!place.is_decided).then(|| &self.entries[self.entry_of(place)])?;
        let bytes = &entry.items.as_deref().unwrap_or(&self.open)[place.start as usize..][..place.length as usize];
        Some(Undecided { point: entry.point, since: place.since, bytes })
    }

    /// For an action that is about to settle alone.
    pub fn prefetch(&self, number: u64) {
        self.get(number).into_iter().for_each(|action| prefetch(action.bytes));
    }

    /// For a walk that has got to this number.
    #[inline]
    pub fn prefetch_after(&self, number: u64) {
        let offset = number.wrapping_sub(self.cursor).wrapping_add(PLACES_AHEAD as u64) as usize;
        if let Some(action) = self.places.get(offset).and_then(|place| self.action_in(place)) {
            prefetch_lines::<PREFETCHED_LINES, _>(action.bytes);
        }
    }

    /// For a follower. The `action` is a part of the entry's `items`.
    #[inline]
    pub(super) fn hold(&mut self, number: u64, (items, action): (&Bytes, &[u8]), point: Point, now: Micros) {
        let is_held = |last: &HeldEntry| last.items.as_deref().is_some_and(|held| std::ptr::eq(held, &items[..]));
        if !self.entries.back().is_some_and(|last| last.point == point && is_held(last)) {
            self.entries.push_back(HeldEntry { point, items: Some(items.clone()), undecided: 0 });
        }
        self.add_place(number, action.as_ptr().addr() - items.as_ptr().addr(), action.len(), now);
    }

    /// For a leader: writes an action into the open entry. Gives how many bytes its parts have.
    #[inline]
    pub(super) fn write(
        &mut self,
        number: u64,
        header: Header,
        parts: impl FnOnce(&mut PartWriter),
        (point, now): (Point, Micros),
    ) -> usize {
        self.open.push(Item::ACTION);
        let mut size = 0;
        let start = put_with_length::<2>(&mut self.open, |bytes| {
            let mut writer = header.append_to(point, bytes);
            let before = writer.0.len();
            parts(&mut writer);
            size = bytes.len() - before;
        });
        if self.entries.back().is_none_or(|last| last.items.is_some()) {
            self.entries.push_back(HeldEntry { point, items: None, undecided: 0 });
        }
        self.add_place(number, start, self.open.len() - start, now);
        prefetch(self.open.spare_capacity_mut());
        size
    }

    #[inline]
    fn add_place(&mut self, number: u64, start: usize, length: usize, since: Micros) {
        if self.places.is_empty() {
            self.cursor = number;
        }
        let last = self.entries.len() - 1;
        self.entries[last].undecided += 1;
        self.undecided_places += 1;
        let entry = self.dropped_entries.wrapping_add(last as u32);
        self.places.push_back(Place { entry, start: start as u32, length: length as u32, is_decided: false, since });
        self.places.back().into_iter().for_each(prefetch_following);
    }

    /// For a leader: writes an item that is no action into the open entry.
    pub fn write_item(&mut self, item: &Item) {
        codec::append(item, &mut self.open);
    }

    pub fn open_bytes(&self) -> usize {
        self.open.len()
    }

    /// Closes the open entry, and gives its items. The buffer is kept, since it is in the processor's cache.
    pub fn seal(&mut self) -> Bytes {
        let items = Bytes::copy_from_slice(&self.open);
        self.open.clear();
        if let Some(HeldEntry { items: held @ None, .. }) = self.entries.back_mut() {
            *held = Some(items.clone());
        }
        items
    }

    /// For a verdict: removes the undecided actions among these numbers, and first shows `each` its number, the entry that holds
    /// it, and its bytes in there.
    #[inline]
    pub(super) fn remove_each<Error>(
        &mut self,
        numbers: RangeInclusive<u64>,
        mut each: impl FnMut(u64, &Bytes, &[u8]) -> Result<(), Error>,
    ) -> Result<(), Error> {
        let (first, last) = numbers.clone().into_inner();
        if first < self.cursor {
            self.remove_exceptions(numbers, &mut each)?;
        }
        let place_of = |number: u64| number.saturating_sub(self.cursor).min(self.places.len() as u64) as usize;
        let (mut offset, end) = (place_of(first), place_of(last.saturating_add(1)));
        while offset < end {
            offset = self.remove_from_one_entry(offset..end, &mut each)?;
        }
        self.advance();
        Ok(())
    }

    #[cold]
    fn remove_exceptions<Error>(
        &mut self,
        numbers: RangeInclusive<u64>,
        each: &mut impl FnMut(u64, &Bytes, &[u8]) -> Result<(), Error>,
    ) -> Result<(), Error> {
        self.exceptions.extract_if(numbers, |_, _| true).try_for_each(|(number, it)| each(number, &it.bytes, &it.bytes))
    }

    /// Goes through these places for as long as they are of the first one's entry, and says where it has got to.
    #[inline]
    fn remove_from_one_entry<Error>(
        &mut self,
        Range { start: mut offset, end }: Range<usize>,
        each: &mut impl FnMut(u64, &Bytes, &[u8]) -> Result<(), Error>,
    ) -> Result<usize, Error> {
        let first = self.places[offset];
        if first.is_decided {
            return Ok(offset + 1);
        }
        let (entry, mut removed, copy) = (self.entry_of(&first), 0, OnceCell::new());
        let items = self.entries[entry].items.as_ref();
        let items = items.unwrap_or_else(|| copy.get_or_init(|| Bytes::copy_from_slice(&self.open)));
        while let Some(place) = self.places.get_mut(offset).filter(|place| offset < end && place.entry == first.entry) {
            let (number, Place { start, length, is_decided, .. }) = (self.cursor + offset as u64, *place);
            (place.is_decided, offset) = (true, offset + 1);
            if !is_decided {
                if offset + PLACES_AHEAD <= end {
                    self.prefetch_after(number);
                }
                removed += 1;
                each(number, items, &items[start as usize..][..length as usize])?;
            }
        }
        self.note_decided(entry, removed);
        Ok(offset)
    }

    #[inline]
    fn note_decided(&mut self, entry: usize, count: u32) {
        let HeldEntry { items, undecided, .. } = &mut self.entries[entry];
        (*undecided, self.undecided_places) = (*undecided - count, self.undecided_places - count as usize);
        if *undecided == 0 {
            *items = Some(Bytes::new());
        }
    }

    /// Moves the cursor past decided actions, and past undecided ones too if most places are of decided ones.
    #[inline]
    fn advance(&mut self) {
        while let Some(first) = self.places.front() {
            if !first.is_decided {
                if self.places.len() <= FEW_PLACES + 4 * self.undecided_places {
                    break;
                }
                let Undecided { point, since, bytes } = self.at(self.cursor);
                self.exceptions.insert(self.cursor, Exception { point, since, bytes: Bytes::copy_from_slice(bytes) });
                self.note_decided(self.entry_of(&self.places[0]), 1);
            }
            self.places.pop_front();
            self.cursor += 1;
        }
        while self.entries.pop_front_if(|entry| entry.undecided == 0).is_some() {
            self.dropped_entries = self.dropped_entries.wrapping_add(1);
        }
    }

    /// For a restore. `change` says whether it has changed the record.
    pub fn rewrite(&mut self, mut change: impl FnMut(&mut Record) -> bool) {
        let rewritten = self.iter().map(|(number, action)| {
            let mut record = action.record();
            let bytes = if change(&mut record) { record.encode(action.point) } else { action.bytes.to_vec() };
            (number, action.point, bytes.into())
        });
        *self = rewritten.collect();
    }
}

/// For the actions of a checkpoint, whose entries are gone.
impl FromIterator<(u64, Point, Bytes)> for Tail {
    fn from_iter<Actions: IntoIterator<Item = (u64, Point, Bytes)>>(actions: Actions) -> Tail {
        let exceptions =
            actions.into_iter().map(|(number, point, bytes)| (number, Exception { point, since: 0, bytes }));
        let exceptions = BTreeMap::from_iter(exceptions);
        let cursor = exceptions.last_key_value().map_or(0, |(last, _)| last.saturating_add(1));
        Tail { cursor, exceptions, ..Tail::default() }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::state_machine::action::tests::POINT;

    fn take(tail: &mut Tail, number: u64) -> Option<Vec<u8>> {
        let mut taken = None;
        tail.remove_each(number..=number, |_, _, action| taken.replace(action.to_vec()).map_or(Ok(()), Err)).unwrap();
        taken
    }

    #[test]
    fn leader_and_follower_agree_with_a_plain_map_and_keep_no_entry_for_an_action_that_stays() {
        let (mut leader, mut follower, mut plain) = (Tail::default(), Tail::default(), BTreeMap::new());
        let (mut dice, mut next) = (fastrand::Rng::with_seed(1), 0);
        for index in 0..3_000 {
            let (point, first) = (Point { index, ..POINT }, next);
            for _ in 0..dice.u8(..8) {
                let header = Header { tag: &Tag::default(), after: &[next], origin: None, slot: 0 };
                leader.write(next, header, |parts| parts.set(b"key", true, Some(b"value")), (point, 0));
                plain.insert(next, (point, leader.at(next).bytes.to_vec()));
                next += 1;
            }
            let items = leader.seal();
            for (number, item) in (first..).zip(codec::decode_all(&items)) {
                let Ok(Item::Action(action)) = item else { panic!("only actions were written") };
                follower.hold(number, (&items, action), point, 0);
            }
            for (number, (_, bytes)) in plain.extract_if(.., |number, _| number % 500 != 3 && dice.u8(..4) == 0) {
                for tail in [&mut leader, &mut follower] {
                    assert_eq!((take(tail, number), take(tail, number)), (Some(bytes.clone()), None));
                }
            }
            let sought = dice.u64(..=next);
            for tail in [&leader, &follower] {
                let held = tail.iter().map(|(number, action)| (number, (action.point, action.bytes.to_vec())));
                assert!(held.eq(plain.clone()) && tail.len() == plain.len());
                assert_eq!(tail.first_from(sought), plain.range(sought..).next().map(|(&number, _)| number));
                assert_eq!(tail.contains(sought), plain.contains_key(&sought));
                assert!(tail.places.len() < 2 * FEW_PLACES && tail.entries.len() < FEW_PLACES);
            }
        }
        assert_eq!(take(&mut leader, 3), Some(plain[&3].1.clone()));
    }
}
