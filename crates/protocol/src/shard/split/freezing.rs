//! When a parent may freeze its moving slots, and for how long. Serving matters more than splitting.

use std::collections::BTreeSet;

use crate::{HandlerId, MILLISECOND, Micros, Slots, context::Environment, shard::effects::Effects};

pub struct Freezes {
    /// The effects whose calls have outlasted a freeze.
    slow_effects: BTreeSet<HandlerId>,
    /// How long the next freeze may last, and the next wait for slow calls.
    timeout: Micros,
    /// While frozen, when to give up. Otherwise, the soonest to freeze again.
    deadline: Micros,
    /// Until when the slow effects' new calls are held back, so that a freeze finds none under way.
    drains_until: Option<Micros>,
}

fn first_timeout(env: &Environment) -> Micros {
    250 * MILLISECOND + 8 * env.settings.flush
}

impl Freezes {
    pub fn new(env: &Environment) -> Freezes {
        Freezes { slow_effects: BTreeSet::new(), timeout: first_timeout(env), deadline: 0, drains_until: None }
    }

    pub fn holds_back(&self, handler: HandlerId) -> bool {
        self.drains_until.is_some() && self.slow_effects.contains(&handler)
    }

    /// Once its rest is over, holds back the slow effects' new calls, and says whether their earlier ones have ended.
    pub fn may_begin(&mut self, moving: Slots, effects: &Effects, env: &Environment) -> bool {
        if env.now < self.deadline || self.slow_effects.is_empty() {
            return env.now >= self.deadline;
        }
        self.drains_until.get_or_insert(env.now + self.drain_timeout(effects.longest_call()));
        !effects.awaited_since(env.now, moving).any(|effect| self.slow_effects.contains(&effect))
    }

    /// Past a few seconds it takes a call which did end after so long, since no wait outlasts an external system that is down.
    fn drain_timeout(&self, longest_call: Micros) -> Micros {
        if crate::mutant("freezes-stay-short") { self.timeout } else { self.timeout.max(2 * longest_call) }
    }

    pub fn begin(&mut self, now: Micros) {
        self.deadline = now + self.timeout;
    }

    /// Whether the freeze, or else the wait for slow calls, has lasted too long.
    pub fn is_overdue(&self, is_frozen: bool, now: Micros) -> bool {
        if is_frozen { now >= self.deadline } else { self.drains_until.is_some_and(|end| now >= end) }
    }

    /// Each try that fails is followed by a rest, and then by a longer one.
    pub fn back_off(&mut self, moving: Slots, effects: &Effects, env: &Environment) {
        let a_while_ago = env.now.saturating_sub(first_timeout(env) / 2);
        self.slow_effects.extend(effects.awaited_since(a_while_ago, moving));
        self.timeout = (2 * self.timeout).min(16 * first_timeout(env));
        (self.deadline, self.drains_until) = (env.now + self.timeout, None);
    }
}
