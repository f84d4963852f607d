//! The time that the protocol is told.

use std::{
    sync::atomic::{AtomicU64, Ordering::Relaxed},
    time::{Instant, UNIX_EPOCH},
};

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

/// How far a [`StandIn`](crate::StandIn) has set the wall clock ahead, wrapping around. In a node it is zero.
static SKIPPED: AtomicU64 = AtomicU64::new(0);

pub fn wall_time() -> WallTime {
    (UNIX_EPOCH.elapsed().unwrap_or_default().as_micros() as WallTime).wrapping_add(SKIPPED.load(Relaxed))
}

pub fn set_wall_time(time: WallTime) {
    SKIPPED.fetch_add(time.wrapping_sub(wall_time()), Relaxed);
}
