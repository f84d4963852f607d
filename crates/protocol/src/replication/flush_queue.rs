//! One queue of flushes for all of a node's replicas.
//!
//! With one flush at a time, a record waits for the flush ahead and then for its own. So flushes overlap. They start
//! evenly spaced, because started greedily they bunch, and the wait nears two flushes again. They also
//! make room when the real syncs turn slow, which is how a disk that many nodes share says that it has too many.

use std::collections::VecDeque;

use super::DiskRecord;
use crate::{Micros, Output, Settings, codec};

/// On a disk with no delay to speak of, closer flushes would spend wake-ups to save microseconds.
const LEAST_SPACING: Micros = 150;
/// A slow sync may be the disk's nature and not its queue, and then wider spacing is only more waiting.
const MOST_ROOM_FOR_SYNCS: Micros = 1_500;

pub struct FlushQueue {
    depth: usize,
    next_number: u64,
    waiting: Vec<u8>,
    /// When each flush in flight started.
    in_flight: VecDeque<Micros>,
    last_start: Micros,
    /// How long flushes have taken lately.
    duration: Micros,
    delay: Micros,
    /// How much longer than the delay they have taken, which is mostly the real write and sync.
    sync: Micros,
}

impl FlushQueue {
    pub fn new(next_number: u64, settings: &Settings) -> FlushQueue {
        FlushQueue {
            depth: settings.flush_depth.max(1),
            next_number,
            waiting: vec![],
            in_flight: VecDeque::new(),
            last_start: 0,
            duration: settings.flush,
            delay: settings.flush,
            sync: 0,
        }
    }

    /// Gives the number of the flush that will hold the record.
    pub fn append(&mut self, record: &DiskRecord) -> u64 {
        codec::append(record, &mut self.waiting);
        self.next_number
    }

    pub fn next_number(&self) -> u64 {
        self.next_number
    }

    /// Every flush below this number has ended.
    pub fn ended_below(&self) -> u64 {
        self.next_number - self.in_flight.len() as u64
    }

    pub fn has_waiting(&self) -> bool {
        !self.waiting.is_empty()
    }

    fn spacing(&self) -> Micros {
        let room_for_syncs = (self.sync * 5 / 2).clamp(LEAST_SPACING, MOST_ROOM_FOR_SYNCS);
        // A lone flush is paced by its own end.
        if self.depth == 1 { 0 } else { (self.duration / self.depth as u64).max(room_for_syncs) }
    }

    /// The earliest that another flush may start.
    pub fn next_start(&self) -> Micros {
        if self.in_flight.len() < self.depth { self.last_start + self.spacing() } else { Micros::MAX }
    }

    /// The earliest that a leader should start one. It keeps a slightly slower pace than its followers may, so that
    /// their flushes start as its entries arrive and do not queue behind their own pacing.
    pub fn next_seal(&self) -> Micros {
        self.next_start().saturating_add(self.spacing() / 4)
    }

    pub fn seal_spacing(&self) -> Micros {
        self.spacing() + self.spacing() / 4
    }

    pub fn start_if_due(&mut self, now: Micros) -> Option<Output> {
        (self.has_waiting() && now >= self.next_start()).then(|| {
            self.in_flight.push_back(now);
            (self.last_start, self.next_number) = (now, self.next_number + 1);
            let room = Vec::with_capacity(self.waiting.len().min(1 << 16));
            Output::Flush { number: self.next_number - 1, bytes: std::mem::replace(&mut self.waiting, room) }
        })
    }

    pub fn ended(&mut self, number: u64, now: Micros) {
        while self.ended_below() <= number
            && let Some(started) = self.in_flight.pop_front()
        {
            // One stall, or a pause of the whole process, must not slow the flushes after it.
            let took = (now - started).min(2 * self.duration + LEAST_SPACING);
            self.duration = (self.duration * 31 + took) / 32;
            let sync = took.saturating_sub(self.delay).min(2 * self.sync + 50);
            self.sync = (self.sync * 31 + sync) / 32;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The spacing after flushes that outlasted the usual delay of 8 ms by each of these times.
    fn spacing_after(syncs: impl IntoIterator<Item = Micros>) -> Micros {
        let mut queue = FlushQueue::new(0, &Settings::default());
        for (number, sync) in (0..).zip(syncs) {
            let start = (number + 1) * crate::SECOND;
            queue.waiting.push(1);
            queue.start_if_due(start).unwrap();
            queue.ended(number, start + queue.delay + sync);
        }
        queue.spacing()
    }

    #[test]
    fn flushes_make_room_while_syncs_are_slow_but_only_so_much() {
        assert!(spacing_after([60; 300]) < 520);
        assert!(spacing_after([450; 300]) > 1_000);
        assert_eq!(spacing_after([5_000; 300]), MOST_ROOM_FOR_SYNCS);
        assert!(spacing_after([5_000; 300].into_iter().chain([60; 300])) < 520);
    }

    #[test]
    fn one_stall_is_not_taken_for_a_slow_disk() {
        assert!(spacing_after([60; 300].into_iter().chain([200_000; 16])) < 1_000);
    }
}
