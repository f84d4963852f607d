//! Fault injection: making every sync in this process slow, as a failing or throttled disk would.

use std::{
    sync::atomic::{AtomicU64, Ordering::Relaxed},
    time::Duration,
};

static EXTRA_MICROS: AtomicU64 = AtomicU64::new(0);

/// From now on, each sync of the log or the store blocks its thread for this much longer.
pub fn slow_syncs_by(extra: Duration) {
    EXTRA_MICROS.store(extra.as_micros() as u64, Relaxed);
}

pub fn before_sync() {
    std::thread::sleep(Duration::from_micros(EXTRA_MICROS.load(Relaxed)));
}
