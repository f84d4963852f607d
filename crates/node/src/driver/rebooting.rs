//! Booting the node again after each fault, with exponential backoff, until it is told to leave.

use std::{
    panic::{AssertUnwindSafe, catch_unwind},
    sync::atomic::Ordering::Relaxed,
    thread,
    time::{Duration, Instant},
};

use super::{Departure, Driver, Fault};
use crate::Host;

const FIRST_BACKOFF: Duration = Duration::from_millis(100);
const LONGEST_BACKOFF: Duration = Duration::from_secs(5);

impl Host {
    /// Returns only when the node has been told to leave. The process must then end, or start anew, at once.
    pub fn run(&mut self) -> Departure {
        let mut backoff = FIRST_BACKOFF;
        while !self.is_restarting && !self.config.stop.is_asked.load(Relaxed) {
            let born = Instant::now();
            // Nothing that a panic could leave half changed outlives it: the next boot starts from the disk.
            let Err(cause) = catch_unwind(AssertUnwindSafe(|| self.live())).unwrap_or(Err(Fault::Panic)) else { break };
            if born.elapsed() > 2 * LONGEST_BACKOFF {
                backoff = FIRST_BACKOFF;
            }
            tracing::error!("the node has stepped down, and will start again in {backoff:?}: {cause}");
            self.mailboxes().open_for(None);
            self.counters.reboots += 1;
            thread::sleep(backoff);
            backoff = (2 * backoff).min(LONGEST_BACKOFF);
        }
        if self.config.stop.is_asked.load(Relaxed) {
            return Departure::Stop;
        }
        self.prepare_to_restart();
        Departure::Restart
    }

    fn live(&mut self) -> Result<(), Fault> {
        let (listener, disk, recovered) = self.claim_for_boot()?;
        Driver::boot(self, listener, disk, recovered)?.run()
    }
}
