//! Finding workflows that wait for one another, as when a child joins its own ancestor.
//!
//! This is edge chasing (Chandy, Misra and Haas, 1983), on the copies of a child's step that are sent anyway. Each names
//! the runs that wait for its sender. A timeout or a cancellation can break such a cycle, and the names may be stale,
//! so nothing is logged: the run shows as paused until a later copy finds no cycle.
//!
//! An evicted run sends no copies. Its subscription keeps the names, and it is reloaded to pass new ones on.

use std::collections::BTreeSet;

use super::{Run, unsupported::report_refusal};
use crate::{RunId, ShardId, context::Context, message::Handoff, state_machine::Head};

const NEAREST_WAITERS: usize = 32;
/// Of those further off, the greatest ids are named. So the greatest of a long cycle gets all the way round, as in Chang and
/// Roberts's election, unless so many greater ones wait for the cycle from outside.
const FURTHER_WAITERS: usize = 8;

impl Run {
    /// The runs that wait for this one's end, directly or through others, by their original ids.
    pub(super) fn waiters(&self, head: &Head) -> Vec<RunId> {
        let parents = self.parents.iter().map(|parent| parent.original_step().run);
        let further = self.parents.iter().flat_map(|parent| &parent.trail.kin).flat_map(|kin| &kin.waiters);
        let subscribed = head.resident.subscribers_of(&self.start.key).iter().flat_map(|it| &it.waiters);
        let (mut waiters, mut greatest) = (vec![], BTreeSet::new());
        for run in parents.chain(further.chain(subscribed).copied()) {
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
