//! Virtual time, and what is due to happen in it.

use std::{cmp::Reverse, collections::BinaryHeap};

use slab::Slab;
use tidewater_protocol::Micros;

/// Items in order of time, and of arrival within one instant.
pub(crate) struct Agenda<Item> {
    /// Time, arrival and slot. The items stay put in their slots, since the heap moves its entries often.
    order: BinaryHeap<Reverse<(Micros, u64, usize)>>,
    slots: Slab<Item>,
    arrivals: u64,
}

impl<Item> Agenda<Item> {
    pub fn new() -> Self {
        Agenda { order: BinaryHeap::new(), slots: Slab::new(), arrivals: 0 }
    }

    pub fn add(&mut self, at: Micros, item: Item) {
        self.arrivals += 1;
        self.order.push(Reverse((at, self.arrivals, self.slots.insert(item))));
    }

    pub fn next_time(&self) -> Option<Micros> {
        self.order.peek().map(|Reverse((at, ..))| *at)
    }

    /// The earliest item and its time, unless that is after `limit`.
    pub fn take_due(&mut self, limit: Micros) -> Option<(Micros, Item)> {
        self.next_time().filter(|at| *at <= limit)?;
        let Reverse((at, _, slot)) = self.order.pop()?;
        Some((at, self.slots.remove(slot)))
    }
}
