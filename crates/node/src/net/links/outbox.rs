//! The frames that wait for one peer, and the order in which they leave when the link cannot take them all.

use std::collections::VecDeque;

use serde::Serialize;
use tidewater_protocol::Class;

use super::frame;

/// What one write takes of the log's frames, and of work's, give or take a frame.
const SHARE_BYTES: usize = 128 << 10;

/// The bytes of one write: the pings with all that is urgent, a share of the log, and a share of work.
pub type Pieces = [Vec<u8>; 3];

/// Each peer has its own, so one that has grown for a large frame is given back.
pub fn empty_pieces(pieces: &mut Pieces) {
    for piece in pieces {
        if piece.capacity() > 2 * SHARE_BYTES { *piece = vec![] } else { piece.clear() }
    }
}

/// By class.
#[derive(Default)]
pub struct Outbox([Queue; 4]);

/// Whole frames, in pieces of about a share each.
#[derive(Default)]
struct Queue {
    full: VecDeque<Vec<u8>>,
    full_bytes: usize,
    /// It keeps its capacity, so a link that keeps up allocates nothing.
    last: Vec<u8>,
}

impl Outbox {
    pub fn is_empty(&self) -> bool {
        self.0.iter().all(|queue| queue.full.is_empty() && queue.last.is_empty())
    }

    pub fn bytes(&self, class: Class) -> usize {
        let queue = &self.0[class as usize];
        queue.full_bytes + queue.last.len()
    }

    /// Adds nothing, and says so, if the value is too large for a frame.
    #[must_use]
    pub fn add(&mut self, class: Class, value: &impl Serialize) -> bool {
        let queue = &mut self.0[class as usize];
        let fits = frame::append(value, &mut queue.last);
        if queue.last.len() >= SHARE_BYTES {
            queue.full_bytes += queue.last.len();
            queue.full.push_back(std::mem::take(&mut queue.last));
        }
        fits
    }

    /// The shares are not copied: they change places with the second and third piece, which must be empty.
    pub fn take_write(&mut self, [first, log_share, work_share]: &mut Pieces) {
        let [pings, urgent, log, work] = &mut self.0;
        pings.take_all(first);
        urgent.take_all(first);
        log.take_share(log_share);
        work.take_share(work_share);
    }
}

impl Queue {
    fn take_all(&mut self, frames: &mut Vec<u8>) {
        self.full.drain(..).for_each(|piece| frames.extend_from_slice(&piece));
        self.full_bytes = 0;
        frames.append(&mut self.last);
    }

    fn take_share(&mut self, empty: &mut Vec<u8>) {
        match self.full.pop_front() {
            Some(piece) => (self.full_bytes, *empty) = (self.full_bytes - piece.len(), piece),
            None if self.last.is_empty() => {}
            None => std::mem::swap(&mut self.last, empty),
        }
    }
}
