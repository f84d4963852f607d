//! How much of a table is written between two syncs.
//!
//! A flush of the WAL waits behind whatever the disk was given before it, so a table goes to the disk in small steps. But on
//! a disk whose every sync is slow, small steps would leave a merge or a copy slower than the rows that keep coming. So a
//! step grows with the time of the quickest sync so far, which is the disk's latency and not its bandwidth.

use std::{
    fs::File,
    time::{Duration, Instant},
};

use crate::{error::Fault, slow_syncs::before_sync};

/// A writer keeps the speed that its least step would give it on a disk with this latency.
const USUAL_LATENCY: Duration = Duration::from_millis(10);
const MOST_STEP_BYTES: usize = 32 << 20;

pub struct Syncs {
    least_step: usize,
    step: usize,
    unsynced: usize,
    quickest: Duration,
}

impl Syncs {
    pub fn new(least_step: usize) -> Syncs {
        Syncs { least_step, step: least_step, unsynced: 0, quickest: Duration::MAX }
    }

    /// So many more bytes have been written to the file. Syncs it if they complete a step.
    pub fn sync_if_due(&mut self, file: &File, written: usize) -> Result<(), Fault> {
        self.unsynced += written;
        if self.unsynced >= self.step {
            let began = Instant::now();
            sync(file)?;
            self.note_sync(began.elapsed());
        }
        Ok(())
    }

    /// A step at most doubles, so that one slow sync on a quick disk is not followed by a long one.
    fn note_sync(&mut self, took: Duration) {
        (self.unsynced, self.quickest) = (0, self.quickest.min(took));
        let wanted = (self.least_step as f64 * self.quickest.div_duration_f64(USUAL_LATENCY)) as usize;
        self.step = wanted.clamp(self.least_step, MOST_STEP_BYTES.min(2 * self.step));
    }
}

pub fn sync(file: &File) -> Result<(), Fault> {
    before_sync();
    file.sync_data().map_err(Fault::Disk)
}

#[cfg(test)]
mod tests {
    use super::*;

    const LEAST: usize = 256 << 10;

    fn step_after_syncs(milliseconds: impl Fn(usize) -> u64) -> usize {
        let mut syncs = Syncs::new(LEAST);
        (0..20).for_each(|_| syncs.note_sync(Duration::from_millis(milliseconds(syncs.step))));
        syncs.step
    }

    #[test]
    fn steps_grow_with_a_disks_latency_and_not_with_the_time_that_their_own_bytes_take() {
        assert_eq!(step_after_syncs(|_| 8), LEAST);
        assert_eq!(step_after_syncs(|_| 500), 50 * LEAST);
        assert_eq!(step_after_syncs(|step| (20 * step / LEAST) as u64), 2 * LEAST);
    }
}
