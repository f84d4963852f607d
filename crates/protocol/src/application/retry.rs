//! Trying a step again after a refusal that may pass.

use std::time::Duration;

use super::{Failure, Flow};

/// How often, and how far apart. Each pause is twice the last, less up to half at random.
#[derive(Clone, Copy, Debug)]
pub struct Retry {
    /// The first one included.
    pub attempts: u32,
    /// The wait before the second try.
    pub first_pause: Duration,
    /// Later waits grow, up to this.
    pub longest_pause: Duration,
}

impl Default for Retry {
    fn default() -> Retry {
        Retry { attempts: 10, first_pause: Duration::from_millis(100), longest_pause: Duration::from_secs(60) }
    }
}

impl Flow {
    /// Runs `attempt` until it succeeds, fails for good, or has used up its attempts. Only a
    /// [`Failure::retryable`] is tried again. A crash or a lost message needs none of this.
    ///
    /// Every attempt is a new step, and nothing is undone in between, so an attempt should be a single call.
    pub async fn retry<T, Attempt: IntoFuture<Output = Result<T, Failure>>>(
        &self,
        retry: Retry,
        mut attempt: impl FnMut() -> Attempt,
    ) -> Result<T, Failure> {
        self.begin_wait().await;
        let mut pause = retry.first_pause.min(retry.longest_pause);
        for _ in 1..retry.attempts {
            match attempt().await {
                Err(failure) if failure.is_retryable() => {}
                result => return result,
            }
            let thousandths = 500 + (self.random().await % 501) as u32;
            self.sleep(pause / 1_000 * thousandths).await?;
            pause = pause.saturating_mul(2).min(retry.longest_pause);
        }
        attempt().await
    }
}
