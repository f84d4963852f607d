//! Limits on rate and concurrency.
//!
//! Each limit, or each key of a [`Limiter`], has one [`queue`] in rows, so it holds across the cluster and through failovers. A
//! run asks for a *permit* with a step, and gives it back with another. While any run waits, a [`dispatcher`] passes free
//! permits on, and takes back those of killed runs. [`permits`](crate::application::permits) is the side of the runs.

mod dispatcher;
mod forfeit;
pub(in crate::application) mod queue;

use std::{
    num::{NonZeroU32, NonZeroU64},
    time::Duration,
};

pub use self::queue::{LIMIT_QUEUES, LimitQueue};
pub use self::{
    dispatcher::DISPATCHER,
    forfeit::FORFEIT,
    queue::{Conditions, PERMIT_DEADLOCK, QUEUE_STEP},
};
use crate::{Application, Step, Value, Workflow, frames};

/// How many may run at once, how many in a period, or both.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Limit(frames::Limit);

impl Limit {
    const NONE: Limit = Limit(frames::Limit { concurrency: None, rate: None });

    /// At most this many at once. It panics on zero.
    pub const fn concurrency(most: u32) -> Limit {
        Limit::NONE.and_concurrency(most)
    }

    /// At most `count` in any span as long as `period`. It panics on zero, or on a period under a millisecond.
    pub const fn rate(count: u32, period: Duration) -> Limit {
        let count = NonZeroU32::new(count).expect("a rate must allow at least one");
        assert!(period.as_millis() > 0, "the period of a rate must be at least a millisecond");
        let period_ms = period.as_micros().div_ceil(1_000);
        let period_ms = if period_ms > 1 << 52 { 1 << 52 } else { period_ms as u64 };
        let rate = frames::Rate { count, period_ms: NonZeroU64::new(period_ms).expect("it was checked") };
        Limit(frames::Limit { concurrency: None, rate: Some(rate) })
    }

    /// This rate, and at most so many at once.
    pub const fn and_concurrency(self, most: u32) -> Limit {
        let most = NonZeroU32::new(most).expect("a limit on concurrency must allow at least one");
        Limit(frames::Limit { concurrency: Some(most), ..self.0 })
    }
}

/// A limit that holds for each key apart, such as a tenant. A workflow takes a permit with [`Flow::acquire`](crate::Flow::acquire).
pub struct Limiter {
    pub(crate) service: &'static str,
    pub(crate) name: &'static str,
    limit: Limit,
}

impl Limiter {
    /// Declares a limiter, whose queues are kept on the shards of `service`. No step or workflow there may have its name.
    pub const fn new(service: &'static str, name: &'static str, limit: Limit) -> Limiter {
        Limiter { service, name, limit }
    }
}

impl Application {
    /// Limits a workflow's runs across the cluster. A start is accepted as usual, and its code waits for its turn.
    pub fn limit_workflow<Input: Value, Output: Value>(self, workflow: &Workflow<Input, Output>, limit: Limit) -> Self {
        self.declare_limit(workflow.service, workflow.name, limit.0)
    }

    /// Limits an effect's calls, or a handler's steps, across the cluster. A chain that has one waits for its turn.
    pub fn limit_step(self, step: &impl Step, limit: Limit) -> Self {
        self.declare_limit(step.address().0, step.name_in_service(), limit.0)
    }

    /// Adds a limiter, and with it its service.
    pub fn limiter(self, limiter: &Limiter) -> Self {
        self.declare_limit(limiter.service, limiter.name, limiter.limit.0)
    }
}

pub(super) fn add_to(application: Application) -> Application {
    let run = |state: &mut crate::State, operation, conditions| Ok(queue::run(state, operation, conditions));
    application
        .built_in_step(queue::STEP_NAME, run)
        .workflow(&DISPATCHER, dispatcher::dispatch)
        .workflow(&FORFEIT, forfeit::forfeit)
}
