//! A queue whose values can be found by hash, built like the hash chains of an LZ77 compressor.
//!
//! A table of slots points to the newest value of each slot, and each value to the one before it. Values leave at the
//! front with no work in the table, since a pointer to before the front ends its chain. That suits what is indexed for a few
//! milliseconds, in the order of the log, and nearly always sought in vain.
//!
//! A slot also has a one-word Bloom filter of its chain, so a search in vain seldom reads a value.
//!
//! A slot is seldom in the processor's cache. So values are linked to the table apart from being queued: many at once, whose misses
//! overlap, or never, by an owner that does not search.

use std::collections::VecDeque;

use crate::prefetch::{prefetch_following, prefetch_line};

/// The table has at least this many slots for each value, so that chains are short.
const SLOTS_A_VALUE: usize = 2;
const LEAST_SLOTS: usize = 64;
/// A larger table, or a queue with room for one, is made anew once it is nearly empty.
const FEW_SLOTS: usize = 8_192;

/// In place of a distance, for a value that has been taken out of its chain.
const TAKEN_OUT: u32 = u32::MAX;

#[derive(Debug)]
pub struct HashChains<T> {
    slots: Vec<Slot>,
    links: VecDeque<Link<T>>,
    /// The sequence number of the link at the front.
    first: u32,
    /// How many at the front have been linked. A search goes through the rest one by one.
    linked: usize,
}

#[derive(Clone, Copy, Debug, Default)]
struct Slot {
    /// The sequence number of its newest link. These wrap around, so a very old one may name a link of another slot. That link
    /// has another hash, and so is never found from here.
    newest: u32,
    /// Has the [`bit_of`] each hash that has been linked since the chain was last empty.
    filter: u32,
}

/// It goes by the top of the hash, as the slot does by the bottom.
#[inline]
fn bit_of(hash: u32) -> u32 {
    1 << (hash >> 27)
}

#[derive(Debug)]
struct Link<T> {
    hash: u32,
    /// How far towards the front the chain goes on. Zero if it ends here.
    distance: u32,
    value: T,
}

impl<T> Default for HashChains<T> {
    fn default() -> Self {
        HashChains { slots: vec![], links: VecDeque::new(), first: 1, linked: 0 }
    }
}

impl<T> HashChains<T> {
    /// Oldest first.
    pub fn iter(&self) -> impl Iterator<Item = &T> {
        self.links.iter().filter(|link| link.distance != TAKEN_OUT).map(|link| &link.value)
    }

    #[inline]
    fn slot_of(&self, hash: u32) -> usize {
        hash as usize & self.slots.len().wrapping_sub(1)
    }

    #[inline]
    fn start_of_chain(&self, hash: u32) -> Option<usize> {
        let slot = self.slots.get(self.slot_of(hash))?;
        let place = slot.newest.wrapping_sub(self.first) as usize;
        ((slot.filter & bit_of(hash) != 0) & (place < self.linked)).then_some(place)
    }

    #[inline]
    fn next_in_chain(&self, place: usize) -> Option<usize> {
        place.checked_sub(self.links[place].distance as usize).filter(|&next| next != place)
    }

    /// The place of the newest such value, and that of the link which leads to it.
    #[inline]
    fn search(&self, hash: u32, mut is_sought: impl FnMut(&T) -> bool) -> Option<(usize, Option<usize>)> {
        let (mut place, mut newer) = (self.start_of_chain(hash)?, None);
        while self.links[place].hash != hash || !is_sought(&self.links[place].value) {
            (place, newer) = (self.next_in_chain(place)?, Some(place));
        }
        Some((place, newer))
    }

    /// For a search or a push that is soon to come.
    #[inline]
    pub fn prefetch(&self, hash: u32) {
        prefetch_line(self.slots.as_ptr().wrapping_add(self.slot_of(hash)));
    }

    /// The newest value with this hash that `is_sought`.
    #[inline]
    pub fn find(&self, hash: u32, mut is_sought: impl FnMut(&T) -> bool) -> Option<&T> {
        let unlinked = (self.linked..self.links.len())
            .rfind(|&place| self.links[place].hash == hash && is_sought(&self.links[place].value));
        unlinked.or_else(|| Some(self.search(hash, is_sought)?.0)).map(|place| &self.links[place].value)
    }

    /// Like [`find`](Self::find), but nothing gives the value again.
    #[inline]
    pub fn take_out(&mut self, hash: u32, is_sought: impl FnMut(&T) -> bool) -> Option<&mut T> {
        self.link();
        let (place, newer) = self.search(hash, is_sought)?;
        let (older, slot) = (self.next_in_chain(place), self.slot_of(hash));
        match newer {
            Some(newer) => self.links[newer].distance = older.map_or(0, |older| (newer - older) as u32),
            None => self.slots[slot].newest = self.first.wrapping_add(older.map_or(u32::MAX, |older| older as u32)),
        }
        self.links[place].distance = TAKEN_OUT;
        Some(&mut self.links[place].value)
    }

    /// Whether one more value would need a larger table.
    #[inline]
    pub fn is_full(&self) -> bool {
        self.links.len() * SLOTS_A_VALUE >= self.slots.len()
    }

    #[inline]
    pub fn push(&mut self, hash: u32, value: T) {
        self.links.push_back(Link { hash, distance: 0, value });
        // The ring is long, and its next places have left the cache since they were last used.
        self.links.back().into_iter().for_each(prefetch_following);
    }

    /// Links the values that have been pushed since this was last called.
    #[inline]
    pub fn link(&mut self) {
        if self.linked < self.links.len() {
            self.link_fresh_values();
        }
    }

    fn link_fresh_values(&mut self) {
        if self.links.len() * SLOTS_A_VALUE > self.slots.len() {
            self.make_table();
        }
        for place in self.linked..self.links.len() {
            let slot = self.slot_of(self.links[place].hash);
            let (slot, link) = (&mut self.slots[slot], &mut self.links[place]);
            let older = std::mem::replace(&mut slot.newest, self.first.wrapping_add(place as u32));
            link.distance = (place as u32).saturating_sub(older.wrapping_sub(self.first));
            slot.filter = bit_of(link.hash) | if link.distance == 0 { 0 } else { slot.filter };
        }
        self.linked = self.links.len();
    }

    /// It has room for as many values again.
    #[cold]
    fn make_table(&mut self) {
        self.links.retain(|link| link.distance != TAKEN_OUT);
        (self.first, self.linked) = (1, 0);
        self.slots = vec![Slot::default(); (2 * SLOTS_A_VALUE * self.links.len()).next_power_of_two().max(LEAST_SLOTS)];
    }

    /// Drops values from the front for as long as they `may_go`.
    #[inline]
    pub fn pop_while(&mut self, mut may_go: impl FnMut(&T) -> bool) {
        while self.links.front().is_some_and(|link| link.distance == TAKEN_OUT || may_go(&link.value)) {
            self.links.pop_front();
            (self.first, self.linked) = (self.first.wrapping_add(1), self.linked.saturating_sub(1));
        }
        if (SLOTS_A_VALUE * self.links.capacity()).max(self.slots.len())
            > FEW_SLOTS.max(16 * SLOTS_A_VALUE * self.links.len())
        {
            self.retain(|_| true);
        }
    }

    /// Drops the other values wherever they are. Those that are left are linked again only if they were before.
    #[cold]
    pub fn retain(&mut self, mut is_kept: impl FnMut(&T) -> bool) {
        self.links.retain(|link| link.distance != TAKEN_OUT && is_kept(&link.value));
        self.links.shrink_to(2 * self.links.len());
        if !self.slots.is_empty() {
            self.make_table();
            self.link();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn chains_agree_with_a_plain_queue_through_collisions_and_wrapping_numbers() {
        let (mut chains, mut plain) = (HashChains::<(u32, u32)>::default(), VecDeque::new());
        let mut dice = fastrand::Rng::with_seed(1);
        // Keys share hashes in pairs, and hashes share slots and bits of their filters.
        let hash_of = |key: u32| (key / 2 * 16) | (key / 2 % 5) << 27;
        for turn in 0..60_000 {
            let (key, longest) = (dice.u32(..300), if turn % 20_000 < 10_000 { 3_000 } else { 40 });
            match dice.u8(..100) {
                0..10 => {
                    let newest = plain.iter().rposition(|&(held, _)| held == key).and_then(|it| plain.remove(it));
                    assert_eq!(chains.take_out(hash_of(key), |it| it.0 == key).copied(), newest);
                }
                10..20 => {
                    chains.pop_while(|it| it.1 + longest < turn);
                    plain.retain(|it| it.1 + longest >= turn);
                }
                _ => {
                    if chains.is_full() {
                        chains.retain(|it| it.1 % 7 != 0);
                        plain.retain(|it| it.1 % 7 != 0);
                        let jump = u32::MAX - dice.u32(..100);
                        chains.first = chains.first.wrapping_add(jump);
                        chains.slots.iter_mut().for_each(|slot| slot.newest = slot.newest.wrapping_add(jump));
                    }
                    chains.push(hash_of(key), (key, turn));
                    plain.push_back((key, turn));
                    if dice.bool() {
                        chains.link();
                    }
                }
            }
            let sought = dice.u32(..300);
            assert_eq!(chains.find(hash_of(sought), |it| it.0 == sought), plain.iter().rfind(|it| it.0 == sought));
            assert!(turn % 100 != 0 || chains.iter().eq(&plain));
        }
        assert!(chains.slots.len() <= FEW_SLOTS);
    }
}
