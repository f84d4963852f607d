//! How a run in memory stands: running, paused, sleeping or stuck.

use super::{phase::Phase, progress::Progress, run::Run, sent::Sent};
use crate::{
    Micros,
    context::Environment,
    history::{CallAttempts, STUCK_AFTER, Standing},
};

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
    pub(super) fn is_stuck(&self, env: &Environment) -> bool {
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
