//! What one effect may have of a worker's connection, so that an external system that is down holds up no other code.

use crate::{MILLISECOND, Micros};

/// How long a worker that has answered `busy` is sent nothing of the kind.
const BUSY_PAUSE: Micros = 20 * MILLISECOND;
/// A worker that answers `busy` again this soon after a pause has a standing queue. That is expected to last three times
/// as long as it has so far, which outlasts the next pause, up to this.
const BACKED_UP_FOR: Micros = 200 * MILLISECOND;
/// An effect's calls take at most so many places of a window for each that all calls leave: four fifths, if it is alone.
const TAKEN_FOR_EACH_LEFT: usize = 4;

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
    pub open_calls: usize,
    pub busy: Busy,
}

impl Share {
    /// `left` is the number of places in the window that no effect's calls have.
    pub fn has_room(&self, left: usize, now: Micros) -> bool {
        self.open_calls < TAKEN_FOR_EACH_LEFT * left && !self.busy.is_paused(now)
    }
}
