//! What a node's threads show the main one, which answers pings for them all.

use std::sync::{
    Arc,
    atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
};

use crate::Micros;

/// One for each thread.
pub type Pulses = Arc<[Arc<Pulse>]>;

#[derive(Default)]
#[repr(align(128))]
pub struct Pulse {
    /// When the thread was last seen at work, or else when it is due to wake.
    vouched_until: AtomicU64,
    /// A thread has no clock within a turn, so the main one notes the time.
    has_stirred: AtomicBool,
    is_behind: AtomicBool,
    has_blocked_call: AtomicBool,
}

impl Pulse {
    /// However long its turn is, a thread that goes from one replica to the next is not stuck.
    pub fn stir(&self) {
        self.has_stirred.store(true, Relaxed);
    }

    pub fn rest_until(&self, due: Micros) {
        self.vouched_until.store(due, Relaxed);
        self.has_stirred.store(false, Relaxed);
    }

    pub fn stalled_for(&self, now: Micros) -> Micros {
        if self.has_stirred.swap(false, Relaxed) {
            self.vouched_until.fetch_max(now, Relaxed);
        }
        now.saturating_sub(self.vouched_until.load(Relaxed))
    }

    /// Whether one of the thread's replicas is catching up.
    pub fn is_behind(&self) -> bool {
        self.is_behind.load(Relaxed)
    }

    /// Whether an outside call keeps one of the host's threads.
    pub fn has_blocked_call(&self) -> bool {
        self.has_blocked_call.load(Relaxed)
    }

    pub fn set_blocked_call(&self, is_blocked: bool) {
        self.has_blocked_call.store(is_blocked, Relaxed);
    }

    pub fn set_behind(&self, is_behind: bool) {
        self.is_behind.store(is_behind, Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_long_turn_is_a_stall_only_from_when_it_last_got_anywhere() {
        let pulse = Pulse::default();
        pulse.rest_until(100);
        assert_eq!((pulse.stalled_for(50), pulse.stalled_for(150)), (0, 50));
        pulse.stir();
        assert_eq!((pulse.stalled_for(900), pulse.stalled_for(920)), (0, 20));
    }
}
