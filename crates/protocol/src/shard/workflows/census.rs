//! Counting a home's runs by their states, and finding those that are stuck.

use std::collections::BTreeMap;

use super::listing::Listing;
use crate::{
    Event, HandlerId, Micros, RunId, SECOND,
    application::shorten,
    context::{Context, Environment},
    history::{Activity, RunDurations, Standing, TroubledRun},
    state_machine::StateMachine,
};

const WARNING_INTERVAL: Micros = 10 * SECOND;
const MOST_NAMED: usize = 10;
const REASON_BYTES: usize = 1 << 10;

#[derive(Default)]
pub struct Census {
    /// Since this leader began.
    ended: BTreeMap<(HandlerId, Standing), u64>,
    durations: BTreeMap<HandlerId, RunDurations>,
    next_warning: Micros,
}

impl Census {
    pub fn count_end(&mut self, workflow: HandlerId, standing: Standing, took: Option<Micros>) {
        took.into_iter().for_each(|took| self.durations.entry(workflow).or_default().add(took));
        *self.ended.entry((workflow, standing)).or_default() += 1;
    }

    pub fn activity(&self, runs: Listing, state_machine: &StateMachine, env: &Environment) -> Activity {
        let Census { ended, durations, .. } = self;
        let mut activity = Activity { runs: ended.clone(), durations: durations.clone(), ..Activity::default() };
        // Until a new shard serves, its parent counts the runs that it is given.
        let evicted =
            state_machine.head.resident.index.evicted.iter().filter(|_| state_machine.is_serving(&env.layout));
        for (&(workflow, _), count) in evicted {
            *activity.runs.entry((workflow, Standing::Sleeping)).or_default() += count;
        }
        for (&id, run) in runs.live.iter().filter(|(_, run)| !run.progress.phase.has_left()) {
            let standing = run.detail(env).unwrap_or_else(|| run.progress.standing());
            // An end is counted once it has settled.
            let standing = if standing.has_ended() { Standing::Running } else { standing };
            *activity.runs.entry((run.start.workflow(), standing)).or_default() += 1;
            if matches!(standing, Standing::Paused | Standing::Stuck) && activity.troubled.len() < MOST_NAMED {
                let reason = run.progress.why_paused().map_or_else(|| runs.why_stuck(id, env), String::from);
                let (workflow, id, reason) =
                    (run.start.workflow(), run.start.id().into(), shorten(reason, REASON_BYTES));
                // Whoever works through the stuck runs must see which are being stopped already.
                let standing = Some(run.progress.standing()).filter(|it| *it != Standing::Running).unwrap_or(standing);
                activity.troubled.push(TroubledRun { workflow, id, standing, reason });
            }
        }
        activity
    }

    /// Only those up to `stalled_through` can be stuck.
    pub fn warn_of_stuck_runs(&mut self, runs: Listing, stalled_through: Option<RunId>, context: &mut Context) {
        let Some(last) = stalled_through.filter(|_| context.now >= self.next_warning) else { return };
        self.next_warning = context.now + WARNING_INTERVAL;
        let mut stuck = runs.live.range(..=last).filter(|(_, run)| run.detail(context) == Some(Standing::Stuck));
        let Some((&oldest, run)) = stuck.next() else { return };
        let (count, why) = (1 + stuck.count(), shorten(runs.why_stuck(oldest, context), REASON_BYTES));
        context.report(Event::Stuck { shard: runs.shard, runs: count, oldest: run.start.id().into(), why });
    }
}
