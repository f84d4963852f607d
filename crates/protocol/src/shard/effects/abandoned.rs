//! Counting an abandoned run's open call against its effect's limit on concurrency.
//!
//! Such a run loses its permit, since the shard of its call may never answer again. So it is that shard which holds the next
//! call back. The wait ends with the attempt, which has a time limit and is not repeated.

use super::Effects;
use crate::{
    HandlerId,
    context::Environment,
    shard::{chain::next_hop, executor::Executor},
};

impl Effects {
    /// Whether another call would pass the effect's limit, because of an abandoned run's attempt that is under way.
    pub(super) fn is_behind_abandoned_call(&self, effect: HandlerId, executor: &Executor, env: &Environment) -> bool {
        let most = env.catalog.limit_on(effect).and_then(|limit| limit.concurrency);
        most.is_some_and(|most| self.rooms.open_calls(effect) >= most.get() as usize)
            && self.tickets.values().any(|step| {
                executor.head().is_over(step.run)
                    && self.open.get(step).is_some_and(|call| next_hop(&call.chain).handler == effect)
            })
    }
}
