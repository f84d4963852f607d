//! The time that the protocol is told.

use std::time::{Instant, UNIX_EPOCH};

use tidewater_protocol::{Micros, WallTime};

/// Monotonic, and counted from the start of the process.
#[derive(Clone, Copy)]
pub struct Clock(Instant);

impl Clock {
    pub fn start() -> Clock {
        Clock(Instant::now())
    }

    pub fn now(self) -> Micros {
        self.0.elapsed().as_micros() as Micros
    }
}

pub fn wall_time() -> WallTime {
    UNIX_EPOCH.elapsed().unwrap_or_default().as_micros() as WallTime
}
