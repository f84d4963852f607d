//! Counting a home's runs by their states, and finding those that are stuck.

use std::collections::BTreeMap;

use super::{Run, Workflows, phase::Phase, progress::Progress, sent::Sent};
use crate::{
    Event, HandlerId, Micros, RunId, SECOND,
    application::shorten,
    context::{Context, Environment},
    history::{Activity, CallAttempts, RunDurations, STUCK_AFTER, Standing, TroubledRun},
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
}

impl Progress {
    pub fn standing(&self) -> Standing {
        match &self.phase {
            Phase::Ended { ending, .. } => Standing::of_end(ending.outcome.as_ref().err()),
            Phase::Killing(_) => Standing::Killing,
            _ if self.why_paused().is_some() => Standing::Paused,
            _ if self.is_cancelled => Standing::Cancelling,
            _ => Standing::Running,
        }
    }

    pub fn why_paused(&self) -> Option<&str> {
        if let Phase::Paused(why) = &self.phase { Some(why) } else { self.obstacle() }
    }
}

impl Sent {
    /// A call's first attempt may take as long as its time limit allows.
    fn is_stuck(&self, env: &Environment) -> bool {
        let is_only_slow =
            |(call, heard): &(CallAttempts, Micros)| call.last_error.is_none() && env.now - heard < STUCK_AFTER;
        self.due > 0
            && env.now - self.first_sent >= STUCK_AFTER
            && !self.call.as_deref().is_some_and(is_only_slow)
            && !self.is_child(env)
    }
}

impl Run {
    /// Says whether it is sleeping or stuck.
    pub(super) fn detail(&self, env: &Environment) -> Option<Standing> {
        let Progress { phase, sent, .. } = &self.progress;
        let is_overdue = env.now - self.last_progress >= STUCK_AFTER;
        match phase {
            Phase::Killing(_) => is_overdue.then_some(Standing::Stuck),
            Phase::Running(running) if self.progress.obstacle().is_none() => {
                if (is_overdue && running.execution.is_deciding()) || sent.iter().any(|sent| sent.is_stuck(env)) {
                    return Some(Standing::Stuck);
                }
                (!self.is_busy(env) && !sent.iter().any(|sent| sent.is_put_off)).then_some(Standing::Sleeping)
            }
            _ => None,
        }
    }
}

impl Workflows {
    /// For a run that is stuck.
    pub(super) fn why_stuck(&self, id: RunId, env: &Environment) -> String {
        let run = &self.live[&id];
        let chain = run.progress.sent.iter().find(|sent| sent.is_stuck(env));
        let failing_call = chain.and_then(|sent| {
            let (call, _) = sent.call.as_deref()?;
            let hop = sent.command.hops.get(call.position.checked_sub(sent.position)? as usize)?;
            let (effect, why) = (env.catalog.name_of(hop.handler), call.last_error.as_ref()?);
            let plural = if call.attempts == 1 { "" } else { "s" };
            Some(format!("`{effect}` has had no clear answer in {} attempt{plural}: {why}", call.attempts))
        });
        failing_call.unwrap_or_else(|| {
            let seconds = (env.now - chain.map_or(run.last_progress, |sent| sent.first_sent)) / SECOND;
            format!("it has waited {seconds} s for {}", self.waiting_for(id, env).join("; "))
        })
    }

    pub fn activity(&self, state_machine: &StateMachine, env: &Environment) -> Activity {
        let Census { ended, durations, .. } = &self.census;
        let mut activity = Activity { runs: ended.clone(), durations: durations.clone(), ..Activity::default() };
        // Until a new shard serves, its parent counts the runs that it is given.
        let evicted =
            state_machine.head.resident.index.evicted.iter().filter(|_| state_machine.is_serving(&env.layout));
        for (&(workflow, _), count) in evicted {
            *activity.runs.entry((workflow, Standing::Sleeping)).or_default() += count;
        }
        for (&id, run) in self.live.iter().filter(|(_, run)| !run.progress.phase.has_left()) {
            let standing = run.detail(env).unwrap_or_else(|| run.progress.standing());
            // An end is counted once it has settled.
            let standing = if standing.has_ended() { Standing::Running } else { standing };
            *activity.runs.entry((run.start.workflow(), standing)).or_default() += 1;
            if matches!(standing, Standing::Paused | Standing::Stuck) && activity.troubled.len() < MOST_NAMED {
                let reason = run.progress.why_paused().map_or_else(|| self.why_stuck(id, env), String::from);
                let (workflow, id, reason) =
                    (run.start.workflow(), run.start.id().into(), shorten(reason, REASON_BYTES));
                // Whoever works through the stuck runs must see which are being stopped already.
                let standing = Some(run.progress.standing()).filter(|it| *it != Standing::Running).unwrap_or(standing);
                activity.troubled.push(TroubledRun { workflow, id, standing, reason });
            }
        }
        activity
    }

    pub(super) fn warn_of_stuck_runs(&mut self, context: &mut Context) {
        let Some(last) = self.stalled_through.filter(|_| context.now >= self.census.next_warning) else { return };
        self.census.next_warning = context.now + WARNING_INTERVAL;
        let mut stuck = self.live.range(..=last).filter(|(_, run)| run.detail(context) == Some(Standing::Stuck));
        let Some((&oldest, run)) = stuck.next() else { return };
        let (runs, why) = (1 + stuck.count(), shorten(self.why_stuck(oldest, context), REASON_BYTES));
        context.report(Event::Stuck { shard: self.shard, runs, oldest: run.start.id().into(), why });
    }
}
