//! The frames that wait for one peer, and the order in which they leave when the link cannot take them all.

use std::collections::VecDeque;

use serde::Serialize;
use tidewater_protocol::Class;

use super::frame;

/// What one write takes of the log's frames, and of work's, give or take a frame.
const SHARE_BYTES: usize = 128 << 10;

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

    /// Appends the pings, all that is urgent, and a share of each other class.
    pub fn take_write(&mut self, frames: &mut Vec<u8>) {
        let [pings, urgent, log, work] = &mut self.0;
        while pings.take_share(frames) {}
        while urgent.take_share(frames) {}
        log.take_share(frames);
        work.take_share(frames);
    }
}

impl Queue {
    /// Says whether there may be more.
    fn take_share(&mut self, frames: &mut Vec<u8>) -> bool {
        let Some(piece) = self.full.pop_front() else {
            frames.append(&mut self.last);
            return false;
        };
        self.full_bytes -= piece.len();
        frames.extend_from_slice(&piece);
        true
    }
}
