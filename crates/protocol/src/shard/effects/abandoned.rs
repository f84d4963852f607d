//! Counting an abandoned run's open call against its effect's limit on concurrency.
//!
//! Such a run soon loses its permit, since the shard of its call may never answer again. From then on, it is that shard which
//! holds the next call back. The wait ends with the attempt, which has a time limit and is not repeated.

use super::Effects;
use crate::{
    HandlerId, RunId, ShardId,
    context::Environment,
    shard::{chain::next_hop, executor::Executor},
};

impl Effects {
    /// Whether another call would pass the effect's limit, because of an abandoned run's attempt that is under way.
    pub(super) fn is_behind_abandoned_call(&self, effect: HandlerId, executor: &Executor, env: &Environment) -> bool {
        let most = env.catalog.limit_on(effect).and_then(|limit| limit.concurrency);
        most.is_some_and(|most| self.rooms.open_calls(effect) >= most.get() as usize)
            && self.abandoned_attempts(executor).any(|(_, other)| other == effect)
    }

    /// Whether an abandoned run of this home has an attempt under way that counts against a limit on concurrency.
    pub fn has_abandoned_call_of(&self, home: ShardId, executor: &Executor, env: &Environment) -> bool {
        let is_limited = |effect| env.catalog.limit_on(effect).is_some_and(|limit| limit.concurrency.is_some());
        self.abandoned_attempts(executor).any(|(run, effect)| run.home == home && is_limited(effect))
    }

    fn abandoned_attempts(&self, executor: &Executor) -> impl Iterator<Item = (RunId, HandlerId)> {
        let steps = self.tickets.values().filter(|step| executor.head().is_over(step.run));
        steps.filter_map(|step| Some((step.run, next_hop(&self.open.get(step)?.chain).handler)))
    }
}
