//! Which flushes are due, and which have ended. It is told the time, and does no I/O.

use std::{collections::VecDeque, time::Instant};

use crate::log::LogWrite;

#[derive(Default)]
pub struct Queue {
    /// Flushes that wait out their delay, with the time when it ends.
    delayed: VecDeque<(Instant, LogWrite)>,
    /// The last flush of the batch that is being written. A batch is flushes that were due together, and share a sync.
    writing: Option<u64>,
    /// The highest flush that has ended, with all before it.
    pub flushed: Option<u64>,
}

impl Queue {
    pub fn push(&mut self, due: Instant, write: LogWrite) {
        self.delayed.push_back((due, write));
    }

    /// When the next batch is due. None is while one is being written.
    pub fn next_due(&self) -> Option<Instant> {
        self.delayed.front().filter(|_| self.writing.is_none()).map(|(due, _)| *due)
    }

    /// Starts a batch with the flushes that are due. The first must be.
    pub fn start_batch(&mut self, now: Instant) -> Vec<LogWrite> {
        let count = self.delayed.iter().take_while(|(due, _)| *due <= now).count();
        let writes: Vec<LogWrite> = self.delayed.drain(..count).map(|(_, write)| write).collect();
        self.writing = Some(writes[count - 1].number);
        writes
    }

    pub fn end_batch(&mut self) {
        self.flushed = self.writing.take();
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;
    use crate::log::{Log, MemoryFiles};

    /// A queue with one flush due at each of these times, and a clock that reads in microseconds.
    fn queue_with(dues: &[u64]) -> (Queue, impl Fn(u64) -> Instant + use<>) {
        let start = Instant::now();
        let at = move |microseconds| start + Duration::from_micros(microseconds);
        let (mut log, _) = Log::recover(&MemoryFiles::default(), 0, 1 << 20).unwrap();
        let mut queue = Queue::default();
        (0..).zip(dues).for_each(|(number, due)| queue.push(at(*due), log.append(number, Vec::new())));
        (queue, at)
    }

    #[test]
    fn flushes_that_are_due_share_a_batch_and_no_flush_joins_it_early() {
        let (mut queue, at) = queue_with(&[0, 500, 1000]);
        assert_eq!(queue.start_batch(at(999)).len(), 2);
    }

    #[test]
    fn until_a_batch_ends_its_flushes_do_not_count_and_no_later_one_is_written() {
        let (mut queue, at) = queue_with(&[0, 500]);
        queue.start_batch(at(0));
        assert_eq!((queue.flushed, queue.next_due()), (None, None));
        queue.end_batch();
        assert_eq!((queue.flushed, queue.next_due()), (Some(0), Some(at(500))));
    }
}
