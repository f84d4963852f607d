//! Standing in for a slow disk: each sync is held back for a time before it is made.
//!
//! The time is a data folder's own [`SyncDelay`], plus what fault injection has set for the whole process. The wait takes
//! the place of the disk's, on the thread or in the request that makes the sync, so waits overlap only where syncs do.

use std::{
    cell::OnceCell,
    sync::{
        Arc, Condvar, Mutex,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

const NO_PANIC: &str = "nothing panics under this lock";

static EXTRA_MICROS: AtomicU64 = AtomicU64::new(0);

thread_local!(static OF_THIS_THREAD: OnceCell<Arc<SyncDelay>> = const { OnceCell::new() });

/// From now on, each sync of the log or the store takes this much longer.
pub fn slow_syncs_by(extra: Duration) {
    EXTRA_MICROS.store(extra.as_micros() as u64, Relaxed);
}

pub fn before_sync() {
    SyncDelay::of_this_thread().wait();
}

#[derive(Default)]
pub struct SyncDelay {
    configured: Duration,
    is_ended: Mutex<bool>,
    ended: Condvar,
}

impl SyncDelay {
    pub fn new(configured: Duration) -> Arc<SyncDelay> {
        Arc::new(SyncDelay { configured, ..SyncDelay::default() })
    }

    pub fn of_this_thread() -> Arc<SyncDelay> {
        OF_THIS_THREAD.with(|delay| delay.get().cloned().unwrap_or_default())
    }

    /// Each thread that works for an open folder calls this first.
    pub fn apply_to_this_thread(self: &Arc<SyncDelay>) {
        OF_THIS_THREAD.with(|delay| _ = delay.set(self.clone()));
    }

    pub fn length(&self) -> Duration {
        self.configured + Duration::from_micros(EXTRA_MICROS.load(Relaxed))
    }

    pub fn wait(&self) {
        let length = self.length();
        if !length.is_zero() {
            drop(self.ended.wait_timeout_while(self.is_ended.lock().expect(NO_PANIC), length, |is_ended| !*is_ended));
        }
    }

    /// Cuts short every wait, now and later, so that the folder's threads can be joined.
    pub fn end(&self) {
        *self.is_ended.lock().expect(NO_PANIC) = true;
        self.ended.notify_all();
    }
}
