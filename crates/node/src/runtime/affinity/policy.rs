//! When the cores are divided: while the shard threads are busy, unless they then have to wait for their cores.

use std::time::Duration;

/// Shares of their time for which the shard threads run, from which the cores are divided and below which they are not.
const BUSY: f32 = 0.5;
const IDLE: f32 = 0.25;
/// A shard thread waits for under a hundredth of its time on a core of its own, and for half beside another that polls.
const CONTENDED: f32 = 0.1;
const FIRST_BACKOFF: Duration = Duration::from_secs(1);
const LONGEST_BACKOFF: Duration = Duration::from_secs(64);

/// The mean shares of an interval for which the shard threads ran, and waited for a core.
#[derive(Clone, Copy)]
pub struct Load {
    pub running: f32,
    pub waiting: f32,
}

#[derive(Default)]
pub struct Policy {
    divided_since: Option<Duration>,
    backoff: Duration,
    next_attempt: Duration,
}

impl Policy {
    /// Takes the load since the last call.
    pub fn should_divide(&mut self, now: Duration, load: Load) -> bool {
        let is_contended = load.waiting > CONTENDED;
        match self.divided_since {
            None if load.running > BUSY && !is_contended && now >= self.next_attempt => self.divided_since = Some(now),
            Some(since) if is_contended => {
                let wanted = if now - since < LONGEST_BACKOFF { 2 * self.backoff } else { Duration::ZERO };
                self.backoff = wanted.clamp(FIRST_BACKOFF, LONGEST_BACKOFF);
                (self.divided_since, self.next_attempt) = (None, now + self.backoff);
            }
            Some(_) if load.running < IDLE => self.divided_since = None,
            _ => {}
        }
        self.divided_since.is_some()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn cores_are_divided_only_while_the_shard_threads_are_busy() {
        let mut policy = Policy::default();
        let look = |running| policy.should_divide(Duration::ZERO, Load { running, waiting: 0.0 });
        assert_eq!([0.0, 0.4, 0.9, 0.4, 0.1].map(look), [false, false, true, true, false]);
    }

    #[test]
    fn cores_of_a_crowded_host_are_never_divided() {
        assert!(!Policy::default().should_divide(Duration::ZERO, Load { running: 0.7, waiting: 0.3 }));
    }

    #[test]
    fn a_division_that_collides_with_another_clusters_is_undone_at_once_and_tried_ever_less_often() {
        let (mut policy, mut is_divided) = (Policy::default(), false);
        let divided_seconds = (0..200).filter(|&second| {
            let waiting = if is_divided { 0.5 } else { 0.0 };
            is_divided = policy.should_divide(Duration::from_secs(second), Load { running: 1.0 - waiting, waiting });
            is_divided
        });
        assert_eq!(divided_seconds.collect::<Vec<_>>(), [0, 2, 5, 10, 19, 36, 69, 134, 199]);
    }
}
