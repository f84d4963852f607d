//! The end of the log, where flushes take their places in order, whichever thread has compressed them.

use std::{
    fs::File,
    sync::{
        Arc, Condvar, Mutex,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
};

use super::{PANICKED, locked, recycler::Recycler, segments::SEGMENT_BYTES};
use crate::log::{Body, Log, LogWrite};

/// In a burst, a busy node fills a segment in less time than a slow disk takes to prepare one.
const MOST_SEGMENTS_AHEAD: u64 = 3;

pub struct Tail {
    log: Mutex<Log>,
    appended: Condvar,
    recycler: Arc<Recycler>,
    written_bytes: AtomicU64,
}

/// A flush with its place, and its segment's file if that is open for the ring.
pub type Placed = (LogWrite, Option<Arc<File>>);

/// [`Body::of`] or [`Body::plain`].
pub type Encoding = fn(&[u8]) -> Body;

impl Tail {
    pub fn new(log: Log, recycler: Arc<Recycler>) -> Tail {
        Tail { log: Mutex::new(log), appended: Condvar::new(), recycler, written_bytes: AtomicU64::new(0) }
    }

    /// For the newest flush, which no other waits for. `None` if an earlier one has no place yet.
    pub fn try_append(&self, number: u64, bytes: &[u8], encoding: Encoding) -> Option<Placed> {
        let mut log = locked(&self.log);
        (log.next_flush() == number).then(|| self.place(log.append_body(number, &encoding(bytes))))
    }

    pub fn append_in_turn(&self, number: u64, bytes: &[u8], encoding: Encoding) -> LogWrite {
        let body = encoding(bytes);
        let mut log = self.appended.wait_while(locked(&self.log), |log| log.next_flush() < number).expect(PANICKED);
        let (write, _) = self.place(log.append_body(number, &body));
        drop(log);
        self.appended.notify_all();
        write
    }

    fn place(&self, write: LogWrite) -> Placed {
        // A node that has written little keeps little room.
        let written = self.written_bytes.fetch_add(write.size(), Relaxed) + write.size();
        let ahead = (written + SEGMENT_BYTES * 3 / 4) / SEGMENT_BYTES;
        let file = self.recycler.advance(write.segment, ahead.min(MOST_SEGMENTS_AHEAD));
        (write, file)
    }

    pub fn note_ended(&self, number: u64) {
        let first_of_segment = locked(&self.log).note_ended(number);
        first_of_segment.into_iter().for_each(|first| self.recycler.note_ended(first));
    }

    pub fn trim(&self, before: u64) {
        let trimmed = locked(&self.log).trim(before);
        self.recycler.retire(trimmed);
    }

    pub fn written_bytes(&self) -> u64 {
        self.written_bytes.load(Relaxed)
    }
}
