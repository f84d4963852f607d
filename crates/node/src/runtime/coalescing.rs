//! Interrupt coalescing, for jobs that go to another thread. Waking it costs the sender as much as several steps do.

use tidewater_protocol::Micros;

/// The first job after a pause goes at once, so a quiet thread delays nothing.
#[derive(Default)]
pub struct Coalescing {
    next_wake: Micros,
    has_jobs: bool,
}

impl Coalescing {
    pub fn note_job(&mut self) {
        self.has_jobs = true;
    }

    pub fn note_urgent_job(&mut self) {
        *self = Coalescing { next_wake: 0, has_jobs: true };
    }

    /// Says whether the jobs go now. Later ones then wait for the `interval`.
    pub fn should_wake(&mut self, now: Micros, interval: Micros) -> bool {
        let is_due = now >= self.due();
        if is_due {
            *self = Coalescing { next_wake: now + interval, has_jobs: false };
        }
        is_due
    }

    pub fn due(&self) -> Micros {
        if self.has_jobs { self.next_wake } else { Micros::MAX }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_job_waits_only_if_another_went_within_the_interval_and_it_is_not_urgent() {
        let mut wakes = Coalescing::default();
        assert_eq!((wakes.should_wake(50, 100), wakes.due()), (false, Micros::MAX));
        wakes.note_job();
        assert!(wakes.should_wake(50, 100));
        wakes.note_job();
        assert_eq!((wakes.should_wake(60, 100), wakes.due()), (false, 150));
        wakes.note_urgent_job();
        assert!(wakes.should_wake(60, 100));
    }
}
