//! One queue of flushes for all of a node's replicas.
//!
//! With one flush at a time, a record waits for the flush ahead and then for its own. So flushes overlap. The
//! [`FlushPacer`] says how far.

use std::{
    collections::VecDeque,
    sync::{Arc, Mutex, MutexGuard},
};

use super::flush_pacer::{Congestion, FlushPacer};
use crate::{Micros, Output, Settings, ShardId, ThreadId, codec, log::DiskRecord, message::LONGEST_WAIT};

/// While its own disk stalls, a leader goes on with its followers alone, until this much waits for that disk.
const MOST_WAITING_BYTES: usize = 64 << 20;
/// A flush of up to this size is copied out of the queue's buffer, and a larger one takes the buffer with it.
const MOST_COPIED_BYTES: usize = 8 << 10;
const MOST_RESERVED_BYTES: usize = 1 << 20;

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
    pub fn append(&mut self, record: &DiskRecord<impl serde::Serialize>, is_urgent: bool) -> u64 {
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

struct InFlight {
    started: Micros,
    began_alone: bool,
    writers: u64,
}

pub struct FlushQueue {
    pacer: FlushPacer,
    next_number: u64,
    waiting: Vec<u8>,
    appended_bytes: usize,
    is_urgent: bool,
    /// One bit for each thread that has a record among those waiting.
    writers: u64,
    in_flight: VecDeque<InFlight>,
    /// For each thread, the oldest flush that a restart would need.
    needed: Vec<u64>,
    backlogs: Vec<usize>,
    log_sizes: Vec<(usize, usize)>,
    last_start: Micros,
    congestion: Congestion,
    /// When the last flush to end started, and ended.
    last_ended: Option<(Micros, Micros)>,
    last_look: Option<Micros>,
}

impl FlushQueue {
    pub fn new(next_number: u64, threads: usize, settings: &Settings) -> FlushQueue {
        FlushQueue {
            pacer: FlushPacer::new(settings),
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
            congestion: Congestion::default(),
            last_ended: None,
            last_look: None,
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
        let spans = ended.into_iter().chain(self.in_flight.front().map(|oldest| (oldest.started, now)));
        spans.map(|(started, ended)| ended.saturating_sub(started).max(1)).max().unwrap_or(0)
    }

    pub fn is_disk_strained(&self, now: Micros) -> bool {
        self.pacer.is_disk_slow() || self.was_congested_lately(now)
    }

    fn was_congested_lately(&self, now: Micros) -> bool {
        self.congestion.is_recent(now)
    }

    /// The earliest that another flush may start.
    fn earliest_start(&self) -> Micros {
        if self.in_flight.len() < self.pacer.window() { self.last_start + self.pacer.spacing() } else { Micros::MAX }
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
        let paced = self.earliest_start().saturating_add(if self.is_urgent { 0 } else { self.pacer.spacing() / 4 });
        // Two followers are a quorum, so a disk that has stalled is not waited for.
        let stalled = now + self.pacer.longest_wait();
        if self.waiting.len() < MOST_WAITING_BYTES && !crate::mutant("seal-waits-for-own-disk") {
            paced.min(stalled)
        } else {
            paced
        }
    }

    pub fn start_if_due(&mut self, now: Micros) -> Option<Output> {
        (now >= self.next_start()).then(|| {
            let (began_alone, writers) = (self.in_flight.is_empty(), std::mem::take(&mut self.writers));
            if began_alone {
                self.pacer.note_began_alone();
            }
            self.in_flight.push_back(InFlight { started: now, began_alone, writers });
            (self.last_start, self.next_number, self.is_urgent) = (now, self.next_number + 1, false);
            // Small records are appended one by one, and in a fresh buffer each would wait for a cache miss.
            let length = self.waiting.len();
            let bytes = match length.max(self.waiting.capacity() / 4) <= MOST_COPIED_BYTES {
                true => self.waiting.drain(..).as_slice().to_vec(),
                false => {
                    let room = (length + length / 2).next_power_of_two().min(MOST_RESERVED_BYTES);
                    std::mem::replace(&mut self.waiting, Vec::with_capacity(room))
                }
            };
            Output::Flush { number: self.next_number - 1, bytes }
        })
    }

    /// The host saw no end at this time that it has not told of. One that never says so is taken to see each end at once.
    pub fn note_look(&mut self, time: Micros) {
        self.last_look = Some(time);
    }

    /// Gives one bit for each thread that waited for these flushes.
    pub fn ended(&mut self, number: u64, now: Micros) -> u64 {
        let seen_unfinished = self.last_look.unwrap_or(now);
        let mut waiting = 0;
        while self.ended_below() <= number
            && let Some(InFlight { started, began_alone, writers }) = self.in_flight.pop_front()
        {
            waiting |= writers;
            self.last_ended = Some((started, now));
            self.pacer.note_ended((seen_unfinished.saturating_sub(started), now.saturating_sub(started)), began_alone);
        }
        if self.pacer.is_congested() {
            self.congestion.note(now);
        }
        waiting
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    use crate::{MILLISECOND, SECOND};

    const STEP: Micros = 50;

    /// Logs a record at every step for four seconds, with no flush time in the settings. `disk` is given the start of a
    /// flush, and gives its end. The result is the mean wait for the disk of the records from `from` on, and the flushes.
    fn mean_wait_and_flushes(from: Micros, mut disk: impl FnMut(Micros) -> Micros) -> (Micros, u64) {
        let mut queue = FlushQueue::new(0, 1, &Settings { flush: 0, ..Settings::default() });
        let (mut ends, mut records, mut waits) = (VecDeque::new(), vec![], vec![]);
        for now in (0..4 * SECOND).step_by(STEP as usize) {
            while ends.pop_front_if(|end| *end <= now).is_some() {
                queue.ended(queue.ended_below(), now);
            }
            (queue.waiting, queue.is_urgent) = (vec![1], true);
            records.push(now);
            if queue.start_if_due(now).is_some() {
                let end = disk(now).max(ends.back().copied().unwrap_or(0));
                ends.push_back(end);
                waits.extend(records.drain(..).filter(|&logged| logged >= from).map(|logged| end - logged));
            }
        }
        (waits.iter().sum::<Micros>() / waits.len() as u64, queue.next_number)
    }

    #[test]
    fn records_wait_little_more_than_one_flush_on_a_slow_disk_whose_writes_overlap() {
        assert!(mean_wait_and_flushes(SECOND, |start| start + 8 * MILLISECOND).0 < 8_300);
    }

    #[test]
    fn a_disk_counts_as_congested_only_for_a_while_after_a_queue_has_stood() {
        let after_flushes_of = |later_ones: Micros| {
            let mut queue = FlushQueue::new(0, 1, &Settings::default());
            for now in (0..SECOND).step_by(STEP as usize) {
                let takes = |it: &InFlight| if it.began_alone { 8 * MILLISECOND } else { later_ones };
                while queue.in_flight.front().is_some_and(|it| it.started + takes(it) <= now) {
                    queue.ended(queue.ended_below(), now);
                }
                (queue.waiting, queue.is_urgent) = (vec![1], true);
                queue.start_if_due(now);
            }
            [SECOND, 3 * SECOND / 2, 3 * SECOND].map(|now| queue.was_congested_lately(now))
        };
        assert_eq!(after_flushes_of(8_300), [false; 3]);
        assert_eq!(after_flushes_of(11_000), [true, true, false]);
    }

    /// Whether a disk that gives each flush's end from its start counts as congested, to a host whose turns take 3 ms.
    fn seems_congested_between_long_turns(mut disk: impl FnMut(Micros) -> Micros) -> bool {
        const TURN: Micros = 3 * MILLISECOND;
        let (mut queue, mut ends) = (FlushQueue::new(0, 1, &Settings::default()), VecDeque::new());
        for now in (TURN..SECOND).step_by(TURN as usize) {
            queue.note_look(now - TURN);
            while ends.pop_front_if(|end| *end <= now).is_some() {
                queue.ended(queue.ended_below(), now);
            }
            (queue.waiting, queue.is_urgent) = (vec![1], true);
            let turns_end = now + TURN * 2 / 3;
            ends.extend(queue.start_if_due(turns_end).map(|_| disk(turns_end)));
        }
        queue.was_congested_lately(SECOND)
    }

    #[test]
    fn long_turns_are_not_taken_for_a_queue_at_the_disk_and_do_not_hide_one() {
        let mut flushes = 0;
        assert!(!seems_congested_between_long_turns(|start| {
            flushes += 1;
            // The first goes alone, and is seen just as it ends.
            start + if flushes == 1 { 7 } else { 8 } * MILLISECOND
        }));
        let mut free_at = 0;
        assert!(seems_congested_between_long_turns(|start| {
            free_at = free_at.max(start) + 8 * MILLISECOND;
            free_at
        }));
    }

    #[test]
    fn a_disk_that_turns_slow_is_strained_without_a_queue_until_it_is_quick_again() {
        let (mut queue, mut ends) = (FlushQueue::new(0, 1, &Settings::default()), VecDeque::new());
        let mut is_strained_after = |seconds: std::ops::Range<u64>, takes: Micros| {
            for now in (seconds.start * SECOND..seconds.end * SECOND).step_by(STEP as usize) {
                while ends.pop_front_if(|end| *end <= now).is_some() {
                    queue.ended(queue.ended_below(), now);
                }
                (queue.waiting, queue.is_urgent) = (vec![1], true);
                ends.extend(queue.start_if_due(now).map(|_| now + takes));
            }
            queue.is_disk_strained(seconds.end * SECOND)
        };
        assert!(!is_strained_after(0..2, 8 * MILLISECOND));
        assert!(is_strained_after(2..20, 500 * MILLISECOND));
        assert!(!is_strained_after(20..40, 8 * MILLISECOND));
    }

    #[test]
    fn jitter_is_not_taken_for_a_queue() {
        let mut random = fastrand::Rng::with_seed(1);
        let disk = |start| start + 8 * MILLISECOND + if start < SECOND / 2 { 0 } else { random.u64(..MILLISECOND) };
        let (wait, _) = mean_wait_and_flushes(SECOND, disk);
        assert!(wait < 8_900, "{wait} µs, where pacing by the mean delay gives 9.1 ms");
    }

    #[test]
    fn records_share_flushes_on_a_disk_that_takes_one_write_at_a_time() {
        let mut free_at = 0;
        let (wait, _) = mean_wait_and_flushes(SECOND, |start| {
            free_at = free_at.max(start) + 8 * MILLISECOND;
            free_at
        });
        assert!(wait < 14 * MILLISECOND, "{wait} µs, where the least is 12 ms");
    }

    #[test]
    fn flushes_slow_down_to_a_disks_limit_on_operations() {
        let mut free_at = 0;
        let (wait, _) = mean_wait_and_flushes(SECOND, |start| {
            free_at = free_at.max(start) + MILLISECOND;
            free_at + 7 * MILLISECOND
        });
        assert!(wait < 10_500, "{wait} µs, where a full queue gives 16 ms");
    }

    #[test]
    fn flushes_overlap_again_after_a_disk_has_become_slower_for_good() {
        let disk = |start| start + if start < SECOND { 2 * MILLISECOND } else { 8 * MILLISECOND };
        assert!(mean_wait_and_flushes(2 * SECOND, disk).0 < 8_300);
    }

    #[test]
    fn one_stall_is_not_taken_for_a_slow_disk() {
        let stall = 2 * SECOND..2 * SECOND + 200 * MILLISECOND;
        let steady = |start| start + 8 * MILLISECOND;
        let stalling = |start| if stall.contains(&steady(start)) { stall.end } else { steady(start) };
        let missed = mean_wait_and_flushes(0, steady).1 - mean_wait_and_flushes(0, stalling).1;
        assert!(missed < 420, "{missed} fewer flushes, where the stall itself has room for 400");
    }
}
