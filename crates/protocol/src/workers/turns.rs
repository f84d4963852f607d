//! A long replay that must run alone takes turns with its worker's other work. It is blamed only for a death in its own turn.

use crate::{Micros, frames::ToWorker};

pub struct Turns {
    length: Micros,
    phase: Phase,
}

enum Phase {
    AwaitsBegun,
    Replaying { until: Micros },
    AwaitsPaused,
    Paused { until: Micros },
}

impl Turns {
    pub fn new(length: Micros) -> Turns {
        Turns { length, phase: Phase::AwaitsBegun }
    }

    /// Only the first turn waits for this. A later one begins at `resume`, or one long call would hold up all other work.
    pub fn note_begun(&mut self, now: Micros) {
        if let Phase::AwaitsBegun = self.phase {
            self.phase = Phase::Replaying { until: now + self.length };
        }
    }

    /// Says whether a `paused` was in order. Other work then gets a turn of the same length.
    pub fn note_paused(&mut self, now: Micros) -> bool {
        let is_in_order = matches!(self.phase, Phase::AwaitsPaused | Phase::Replaying { .. });
        self.phase = Phase::Paused { until: now + self.length };
        is_in_order
    }

    /// A worker that drains gets no other work, and has little time.
    pub fn due(&mut self, is_draining: bool, now: Micros) -> Option<ToWorker<'static>> {
        match self.phase {
            Phase::Replaying { until } if now >= until && !is_draining => {
                self.phase = Phase::AwaitsPaused;
                Some(ToWorker::Pause)
            }
            Phase::Paused { until } if now >= until || is_draining => {
                self.phase = Phase::Replaying { until: now + self.length };
                Some(ToWorker::Resume)
            }
            _ => None,
        }
    }
}
