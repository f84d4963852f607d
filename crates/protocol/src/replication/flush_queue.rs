//! One queue of flushes for all of a node's replicas.
//!
//! With one flush at a time, a record waits for the flush ahead and then for its own. So flushes overlap. They start
//! evenly spaced, because started greedily they bunch, and the wait nears two flushes again. They also
//! make room when the real syncs turn slow, which is how a disk that many nodes share says that it has too many.

use std::{
    collections::VecDeque,
    sync::{Arc, Mutex, MutexGuard},
};

use crate::{Micros, Output, Settings, ShardId, ThreadId, codec, log::DiskRecord, message::LONGEST_WAIT};

/// On a disk with no delay to speak of, closer flushes would spend wake-ups to save microseconds.
const LEAST_SPACING: Micros = 150;
/// A slow sync may be the disk's nature and not its queue, and then wider spacing is only more waiting.
const MOST_ROOM_FOR_SYNCS: Micros = 1_500;

/// While its own disk stalls, a leader goes on with its followers alone, until this much waits for that disk.
const MOST_WAITING_BYTES: usize = 64 << 20;

/// One thread's way into the queue that it shares with the others.
pub struct LogWriter {
    queue: Arc<Mutex<FlushQueue>>,
    thread: ThreadId,
    /// The flushes that this thread's replicas wait for, oldest first.
    awaited: VecDeque<(u64, ShardId)>,
    /// It has made a flush due, or due sooner, which the main thread may not know.
    has_begun_a_flush: bool,
}

impl LogWriter {
    pub fn new(queue: Arc<Mutex<FlushQueue>>, thread: ThreadId) -> LogWriter {
        LogWriter { queue, thread, awaited: VecDeque::new(), has_begun_a_flush: false }
    }

    pub fn queue(&self) -> MutexGuard<'_, FlushQueue> {
        FlushQueue::lock(&self.queue)
    }

    /// Gives the number of the flush that will hold the record. Unless it `is_urgent`, it waits a moment for one that is.
    pub fn append(&mut self, record: &DiskRecord, is_urgent: bool) -> u64 {
        let mut queue = FlushQueue::lock(&self.queue);
        self.has_begun_a_flush |= !queue.has_waiting() || (is_urgent && !queue.is_urgent);
        queue.is_urgent |= is_urgent;
        let before = queue.waiting.len();
        codec::append(record, &mut queue.waiting);
        queue.appended_bytes += queue.waiting.len() - before;
        queue.writers |= self.thread.bit();
        self.awaited.push_back((queue.next_number, record.shard));
        queue.next_number
    }

    /// By all threads, in this boot.
    pub fn appended_bytes(&self) -> usize {
        self.queue().appended_bytes
    }

    pub fn next_number(&self) -> u64 {
        self.queue().next_number
    }

    pub fn ended_below(&self) -> u64 {
        self.queue().ended_below()
    }

    /// The next replica that has a record in this flush or an earlier one.
    pub fn take_flushed(&mut self, number: u64) -> Option<ShardId> {
        self.awaited.pop_front_if(|(flush, _)| *flush <= number).map(|(_, shard)| shard)
    }

    pub fn take_has_begun_a_flush(&mut self) -> bool {
        std::mem::take(&mut self.has_begun_a_flush)
    }

    /// This thread's replicas need no flush below this one. Gives the same for the whole node.
    pub fn release_below(&self, number: u64) -> u64 {
        let mut queue = self.queue();
        queue.needed[self.thread.index()] = number;
        queue.needed.iter().copied().fold(number, u64::min)
    }

    /// This thread's replicas have this [`backlog`](super::backlog). Gives the whole node's.
    pub fn share_backlog(&mut self, bytes: usize) -> usize {
        let mut queue = self.queue();
        queue.backlogs[self.thread.index()] = bytes;
        queue.backlogs.iter().sum()
    }

    /// This thread has so many replicas, whose logs take so many bytes of memory. Gives the same for the whole node.
    pub fn share_log_sizes(&mut self, replicas: usize, bytes: usize) -> (usize, usize) {
        let mut queue = self.queue();
        queue.log_sizes[self.thread.index()] = (replicas, bytes);
        queue.log_sizes.iter().fold((0, 0), |(replicas, bytes), more| (replicas + more.0, bytes + more.1))
    }
}

pub struct FlushQueue {
    depth: usize,
    next_number: u64,
    waiting: Vec<u8>,
    appended_bytes: usize,
    is_urgent: bool,
    /// One bit for each thread that has a record among those waiting.
    writers: u64,
    /// When each flush in flight started, and its writers.
    in_flight: VecDeque<(Micros, u64)>,
    /// For each thread, the oldest flush that a restart would need.
    needed: Vec<u64>,
    backlogs: Vec<usize>,
    log_sizes: Vec<(usize, usize)>,
    last_start: Micros,
    /// How long flushes have taken lately.
    duration: Micros,
    delay: Micros,
    /// How much longer than the delay they have taken, which is mostly the real write and sync.
    sync: Micros,
    /// When the last flush to end started, and ended.
    last_ended: Option<(Micros, Micros)>,
}

impl FlushQueue {
    pub fn new(next_number: u64, threads: usize, settings: &Settings) -> FlushQueue {
        FlushQueue {
            depth: settings.flush_depth.max(1),
            next_number,
            waiting: vec![],
            appended_bytes: 0,
            is_urgent: false,
            writers: 0,
            needed: vec![0; threads],
            backlogs: vec![0; threads],
            log_sizes: vec![(0, 0); threads],
            in_flight: VecDeque::new(),
            last_start: 0,
            duration: settings.flush,
            delay: settings.flush,
            sync: 0,
            last_ended: None,
        }
    }

    /// Records go in whole, so a thread that panicked has left the queue sound.
    pub fn lock(queue: &Mutex<FlushQueue>) -> MutexGuard<'_, FlushQueue> {
        queue.lock().unwrap_or_else(|poisoned| poisoned.into_inner())
    }

    /// Every flush below this number has ended.
    pub fn ended_below(&self) -> u64 {
        self.next_number - self.in_flight.len() as u64
    }

    /// The numbers of those that have begun and not ended.
    pub fn in_flight(&self) -> std::ops::Range<u64> {
        self.ended_below()..self.next_number
    }

    fn has_waiting(&self) -> bool {
        !self.waiting.is_empty()
    }

    /// How long flushes take at present, counting one that hangs. Zero only if there has been none lately.
    pub fn latency(&self, now: Micros) -> Micros {
        let ended = self.last_ended.filter(|(_, ended)| now < ended + crate::SECOND / 4);
        let spans = ended.into_iter().chain(self.in_flight.front().map(|(started, _)| (*started, now)));
        spans.map(|(started, ended)| ended.saturating_sub(started).max(1)).max().unwrap_or(0)
    }

    fn spacing(&self) -> Micros {
        let room_for_syncs = (self.sync * 5 / 2).clamp(LEAST_SPACING, MOST_ROOM_FOR_SYNCS);
        // A lone flush is paced by its own end.
        if self.depth == 1 { 0 } else { (self.duration / self.depth as u64).max(room_for_syncs) }
    }

    /// The earliest that another flush may start.
    fn earliest_start(&self) -> Micros {
        if self.in_flight.len() < self.depth { self.last_start + self.spacing() } else { Micros::MAX }
    }

    /// When the records that are waiting start their flush.
    pub fn next_start(&self) -> Micros {
        match (self.has_waiting(), self.is_urgent) {
            (false, _) => Micros::MAX,
            (true, false) => self.earliest_start().max(self.last_start + LONGEST_WAIT),
            (true, true) => self.earliest_start(),
        }
    }

    /// When a leader that wants to seal an entry at `now` should do so: when a flush can start.
    pub fn next_seal(&self, now: Micros) -> Micros {
        // One that would start a flush for its own sake keeps a slightly slower pace than its followers may, so that
        // their flushes start as its entries arrive and do not queue behind their own pacing.
        let paced = self.earliest_start().saturating_add(if self.is_urgent { 0 } else { self.spacing() / 4 });
        // Two followers are a quorum, so a disk that has stalled is not waited for.
        let stalled = now + 2 * (self.duration / self.depth as u64).max(self.spacing()).max(LEAST_SPACING);
        if self.waiting.len() < MOST_WAITING_BYTES { paced.min(stalled) } else { paced }
    }

    pub fn start_if_due(&mut self, now: Micros) -> Option<Output> {
        (now >= self.next_start()).then(|| {
            self.in_flight.push_back((now, std::mem::take(&mut self.writers)));
            (self.last_start, self.next_number, self.is_urgent) = (now, self.next_number + 1, false);
            let room = Vec::with_capacity(self.waiting.len().min(1 << 16));
            Output::Flush { number: self.next_number - 1, bytes: std::mem::replace(&mut self.waiting, room) }
        })
    }

    /// Gives one bit for each thread that waited for these flushes.
    pub fn ended(&mut self, number: u64, now: Micros) -> u64 {
        let mut waiting = 0;
        while self.ended_below() <= number
            && let Some((started, writers)) = self.in_flight.pop_front()
        {
            waiting |= writers;
            self.last_ended = Some((started, now));
            // One stall, or a pause of the whole process, must not slow the flushes after it.
            let took = now.saturating_sub(started).min(2 * self.duration + LEAST_SPACING);
            self.duration = (self.duration * 31 + took) / 32;
            let sync = took.saturating_sub(self.delay).min(2 * self.sync + 50);
            self.sync = (self.sync * 31 + sync) / 32;
        }
        waiting
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The spacing after flushes that outlasted the usual delay of 8 ms by each of these times.
    fn spacing_after(syncs: impl IntoIterator<Item = Micros>) -> Micros {
        let mut queue = FlushQueue::new(0, 1, &Settings::default());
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
