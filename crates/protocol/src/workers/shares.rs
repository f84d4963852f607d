//! What one handler, effect or workflow may have of a connection's window, so that slow code holds up no other code.
//!
//! This is the dynamic threshold of switches' shared buffers (Choudhury and Hahne): a share is a multiple of what is free.

use crate::{MILLISECOND, Micros, frames::Window};

/// How long a worker that has answered `busy` is sent nothing of the kind.
const BUSY_PAUSE: Micros = 20 * MILLISECOND;
/// A worker that answers `busy` again this soon after a pause has a standing queue. That is expected to last three times
/// as long as it has so far, which outlasts the next pause, up to this.
const BACKED_UP_FOR: Micros = 200 * MILLISECOND;
/// One name's requests take at most this multiple of what is free in a window: four fifths of it, if the name is alone.
const TAKEN_FOR_EACH_LEFT: u64 = 4;
/// This part of a window is kept for the names with no open request, since a few slow ones in turn would leave nothing.
const RESERVED_PART: u64 = 16;

/// The answers `busy` to one effect's calls, or to all other requests.
#[derive(Default)]
pub struct Busy {
    until: Micros,
    /// When the present series of pauses began.
    since: Micros,
    backed_up_until: Micros,
}

impl Busy {
    pub fn note(&mut self, now: Micros) {
        if now >= self.until + BACKED_UP_FOR {
            self.since = now;
        }
        self.backed_up_until = now + BACKED_UP_FOR.min(3 * (now - self.since));
        self.until = now + BUSY_PAUSE;
    }

    pub fn is_paused(&self, now: Micros) -> bool {
        now < self.until
    }

    pub fn is_backed_up(&self, now: Micros) -> bool {
        now < self.backed_up_until
    }
}

#[derive(Default)]
pub struct Share {
    pub requests: usize,
    pub bytes: usize,
    pub busy: Busy,
}

impl Share {
    /// Takes the requests and the bytes that all names have open in the window.
    pub fn has_room(&self, window: Window, (all_requests, all_bytes): (usize, usize), now: Micros) -> bool {
        let is_within = |own: usize, all: usize, whole: u64| {
            let left = whole.saturating_sub(all as u64);
            (own as u64) < TAKEN_FOR_EACH_LEFT.saturating_mul(left) && left > whole / RESERVED_PART
        };
        let is_within_both = || {
            is_within(self.requests, all_requests, window.requests.into())
                && is_within(self.bytes, all_bytes, window.bytes)
        };
        !self.busy.is_paused(now) && (self.requests == 0 || is_within_both())
    }
}
