//! Finding workflows that wait for one another, as when a child joins its own ancestor.
//!
//! This is edge chasing (Chandy, Misra and Haas, 1983), on the copies of a child's step that are sent anyway. Each names
//! the runs that wait for its sender. A timeout or a cancellation can break such a cycle, and the names may be stale,
//! so nothing is logged: the run shows as paused until a later copy finds no cycle.
//!
//! An evicted run sends no copies. Its subscription keeps the names, and it is reloaded to pass new ones on.
//!
//! A request for a workflow's permit names them too, and that limit's queue finds the cycles that pass through it.

use std::collections::BTreeSet;

use super::{Run, sent::Sent};
use crate::{
    HandlerId, RunId, ShardId,
    application::{ChildStep, PERMIT_DEADLOCK, Purpose, QUEUE_STEP},
    catalog::serial::is_order_queue,
    codec,
    context::{Context, Environment},
    message::Handoff,
    shard::refusals::report_refusal,
    state_machine::Head,
};

const NEAREST_WAITERS: usize = 32;
/// Of those further off, the greatest ids are named. So the greatest of a long cycle gets all the way round, as in Chang and
/// Roberts's election, unless so many greater ones wait for the cycle from outside.
const FURTHER_WAITERS: usize = 8;

impl Run {
    /// The runs that wait for this one's end, directly or through others, by their original ids.
    pub(super) fn waiters(&self, head: &Head) -> Vec<RunId> {
        let parents = self.rare.parents.iter().map(|parent| parent.original_step().run);
        let further = self.rare.parents.iter().flat_map(|parent| &parent.trail.kin).flat_map(|kin| &kin.waiters);
        let subscribed = head.resident.subscribers_of(&self.start.key).iter().flat_map(|it| &it.waiters);
        let (mut waiters, mut greatest) = (vec![], BTreeSet::new());
        for run in parents.chain(further.chain(subscribed).chain(&self.rare.first_waiters).copied()) {
            if waiters.contains(&run) {
                continue;
            } else if waiters.len() < NEAREST_WAITERS {
                waiters.push(run);
            } else if greatest.insert(run) && greatest.len() > FURTHER_WAITERS {
                greatest.pop_first();
            }
        }
        waiters.extend(greatest);
        waiters
    }
}

/// For the run that this `step` starts. Only a request for a permit needs them so early, since it is answered at once.
pub(super) fn first_waiters(step: &Handoff, env: &Environment) -> Vec<RunId> {
    let awaits_end = || codec::decode::<ChildStep>(&step.input).is_ok_and(|it| it.purpose == Purpose::AwaitEnd);
    match &step.trail.kin {
        Some(kin) if env.catalog.limits().is_some() && awaits_end() => [&[kin.original], &kin.waiters[..]].concat(),
        _ => vec![],
    }
}

/// A limiter's holder may give its permit back while it awaits a child, so only a workflow's own limit is sure to be a deadlock.
pub(super) fn asks_for_own_permit(sent: &Sent, workflow: HandlerId, env: &Environment) -> bool {
    let own_limit = || Some(env.catalog.limits()?.get(&workflow)?.0.as_str());
    let is_own = |queue| own_limit() == Some(queue) || is_order_queue(queue);
    sent.command.hops[0].handler == QUEUE_STEP && sent.position == 0 && is_own(sent.command.keys.first())
}

/// For a `step` that waits for the end of `child`. Says whether that is paused in a deadlock of permits.
pub(super) fn report_any_permit_deadlock(step: &Handoff, child: &Run, home: ShardId, context: &mut Context) -> bool {
    let is_deadlocked = child.progress.obstacle().is_some_and(|why| why.ends_with(PERMIT_DEADLOCK));
    if is_deadlocked {
        report_refusal(home, step, format!("with id `{:.200}` {PERMIT_DEADLOCK}", child.start.id()), context);
    }
    is_deadlocked
}

/// For a `step` that waits for the end of `child`, whose id is `id` and whose home is `home`. Says whether it
/// found one.
pub(super) fn report_any_cycle(
    step: &Handoff,
    (child, id): (RunId, &str),
    home: ShardId,
    context: &mut Context,
) -> bool {
    let whom = match &step.trail.kin {
        _ if step.original_step().run == child => "is this very run",
        Some(kin) if kin.waiters.contains(&child) => "waits for this run in turn",
        _ => return false,
    };
    let why =
        format!("with id `{id:.200}` {whom}, so the wait cannot end; cancel it, and give children ids of their own");
    report_refusal(home, step, why, context);
    true
}
