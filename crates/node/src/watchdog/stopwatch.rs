//! How long one visit to the application's code has taken, counting only what is that code's own doing.
//!
//! It goes by looks and not by the clock, so a process that was paused has lost no time.

use tidewater_protocol::{Micros, visit::Glimpse};

use super::{BETWEEN_LOOKS, post::Activity};

/// A thread that has got nowhere for this many looks is stuck in something other than the application's code.
const PATIENCE: u32 = 5;
/// A virtual machine that was paused may put all that time down to the thread that was running.
const MOST_FOR_A_LOOK: Micros = 10 * BETWEEN_LOOKS;

pub struct Stopwatch {
    glimpse: Glimpse,
    activity: Activity,
    pub counted: Micros,
    idle_looks: u32,
}

impl Stopwatch {
    pub fn start((glimpse, activity): (Glimpse, Activity)) -> Stopwatch {
        Stopwatch { glimpse, activity, counted: 0, idle_looks: 0 }
    }

    /// While the log is stuck, code that sleeps may only be waiting to print.
    pub fn after(self, (glimpse, activity): (Glimpse, Activity), is_log_stuck: bool) -> Stopwatch {
        if glimpse.number != self.glimpse.number {
            return Stopwatch::start((glimpse, activity));
        }
        let has_slept = activity.is_asleep && !glimpse.is_reading() && !is_log_stuck;
        let is_in_one_read = glimpse.is_reading() && glimpse.reads == self.glimpse.reads;
        let has_run = if is_in_one_read { 0 } else { activity.has_run.saturating_sub(self.activity.has_run) };
        let time = if has_slept { BETWEEN_LOOKS } else { has_run.min(MOST_FOR_A_LOOK) };
        let is_idle = time == 0 && glimpse.reads == self.glimpse.reads;
        let idle_looks = if is_idle { self.idle_looks.saturating_add(1) } else { 0 };
        Stopwatch { glimpse, activity, counted: self.counted + time, idle_looks }
    }

    pub fn is_running(&self) -> bool {
        self.idle_looks < PATIENCE
    }
}

#[cfg(test)]
mod tests {
    use tidewater_protocol::{HandlerId, ShardId, visit::Errand};

    use super::*;

    /// Each look gives the count of reads, whether the thread sleeps, and its processor time.
    fn after_a_hundred(look: impl Fn(u64) -> (u64, bool, Micros), is_log_stuck: bool) -> (Micros, bool) {
        let errand = Errand::new(ShardId(1), HandlerId(1), &[]);
        let seen =
            |(reads, is_asleep, has_run)| (Glimpse { errand, number: 1, reads }, Activity { is_asleep, has_run });
        let watch = (1..=100).fold(Stopwatch::start(seen(look(0))), |it, n| it.after(seen(look(n)), is_log_stuck));
        (watch.counted, watch.is_running())
    }

    #[test]
    fn code_is_charged_for_what_it_computes_and_for_what_it_sleeps() {
        assert_eq!(after_a_hundred(|look| (0, false, look * 5_000), false), (500_000, true));
        assert_eq!(after_a_hundred(|_| (0, true, 0), false), (100 * BETWEEN_LOOKS, true));
    }

    #[test]
    fn a_thread_that_is_stopped_or_waits_for_a_hung_disk_is_neither_charged_nor_excused() {
        assert_eq!(after_a_hundred(|_| (0, false, 0), false), (0, false));
        assert_eq!(after_a_hundred(|_| (1, true, 0), false), (0, false));
        assert_eq!(after_a_hundred(|_| (0, true, 0), true), (0, false));
    }

    #[test]
    fn a_leap_in_its_processor_time_convicts_no_code() {
        let after_a_pause = |look| (0, false, if look < 100 { 0 } else { 60_000_000 });
        assert!(after_a_hundred(after_a_pause, false).0 < 1_000_000);
    }

    #[test]
    fn many_cold_reads_are_excused_and_not_charged() {
        assert_eq!(after_a_hundred(|look| (2 * look + 1, true, 0), false), (0, true));
    }
}
