//! The work that waits in a leader for room in a turn, or in its log.

use super::Leader;
use crate::{
    context::{Context, Environment},
    shard::workflows::Paced,
};

struct WorkQueue {
    /// It may err towards yes, and must cost only a look at a length or two. Most turns find every queue empty.
    may_have_work: fn(&mut Leader, &Environment) -> bool,
    /// Does one piece of the work, and says whether there was one.
    work: fn(&mut Leader, &mut Context) -> bool,
}

const QUEUES: [WorkQueue; 8] = [
    WorkQueue { may_have_work: |it, _| it.executor.has_work_from_workers(), work: Leader::take_from_workers },
    WorkQueue { may_have_work: |it, _| it.effects.has_backlog(), work: Leader::begin_a_call },
    WorkQueue { may_have_work: |it, _| it.holds_work(), work: Leader::take_held_work },
    WorkQueue { may_have_work: |it, env| it.workflows.may_have_alarms(env), work: Leader::ring_an_alarm },
    WorkQueue { may_have_work: |it, _| it.workflows.has_runs_to_replay(), work: Leader::replay_a_run },
    WorkQueue { may_have_work: |it, _| it.workflows.has_waiters(), work: Leader::admit_a_waiter },
    WorkQueue { may_have_work: |it, _| it.workflows.may_have_sleepers(), work: Leader::tend_a_sleeper },
    WorkQueue { may_have_work: |it, _| it.workflows.has_paced_work(), work: Leader::take_paced_work },
];

impl Leader {
    /// Says whether there was any work.
    #[inline]
    pub(super) fn work_off_queues(&mut self, context: &mut Context) -> bool {
        let may_have_any = QUEUES.iter().fold(false, |any, queue| any | (queue.may_have_work)(self, context));
        (may_have_any || self.first_queue > 0) && self.work_off_in_turn(context)
    }

    /// A queue that uses up the room goes last the next time, so that one which is never empty cannot starve the others.
    #[inline(never)]
    fn work_off_in_turn(&mut self, context: &mut Context) -> bool {
        if !self.takes_work(context) {
            return false;
        }
        let (first, mut has_worked) = (std::mem::take(&mut self.first_queue), false);
        for queue in (first..QUEUES.len()).chain(0..first) {
            while (QUEUES[queue].work)(self, context) {
                has_worked = true;
                if !self.takes_work(context) {
                    self.first_queue = (queue + 1) % QUEUES.len();
                    return true;
                }
            }
        }
        has_worked
    }

    pub(super) fn take_from_workers(&mut self, context: &mut Context) -> bool {
        self.executor.next_from_workers(context).map(|then| self.pass_barrier(then, true, context)).is_some()
    }

    fn begin_a_call(&mut self, context: &mut Context) -> bool {
        self.effects
            .next_from_backlog(self.executor.shard(), context)
            .map(|chain| self.run_step(chain, context))
            .is_some()
    }

    fn take_held_work(&mut self, context: &mut Context) -> bool {
        let Some((work, weight)) = (self.allowance > 0).then(|| self.held.pop()).flatten() else { return false };
        self.allowance = self.allowance.saturating_sub(weight);
        self.work_on(work, context);
        true
    }

    fn admit_a_waiter(&mut self, context: &mut Context) -> bool {
        self.workflows.next_waiter(context).map(|waiter| self.answer(waiter.client, waiter.request, context)).is_some()
    }

    fn ring_an_alarm(&mut self, context: &mut Context) -> bool {
        self.workflows.ring_an_alarm(self.split.open_slots(), &mut self.executor, context)
    }

    fn tend_a_sleeper(&mut self, context: &mut Context) -> bool {
        self.workflows.notify_subscribers(&self.executor, context)
            || self.workflows.evict_one(self.split.open_slots(), &mut self.executor, context)
    }

    fn take_paced_work(&mut self, context: &mut Context) -> bool {
        let Some(paced) = self.workflows.take_paced_work(&mut self.executor, context) else { return false };
        if let Paced::Start(chain) = paced {
            self.run_step(chain, context);
        }
        true
    }

    fn replay_a_run(&mut self, context: &mut Context) -> bool {
        self.workflows.replay_one(&mut self.executor, context)
    }
}
