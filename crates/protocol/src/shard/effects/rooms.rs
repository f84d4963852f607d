//! Room for outside calls. Each effect has its own, so that a dead outside holds up only the steps that need it.

use std::collections::{BTreeMap, BTreeSet};

use crate::{
    HandlerId, MILLISECOND, Micros, RunId,
    context::Environment,
    message::Handoff,
    shard::{chain::next_hop, queue::Queue},
};

/// Any open call may be left in doubt by a failover, so a backlog must wait before its intents are logged, not after.
const MOST_OPEN_CALLS: usize = 1_024;

#[derive(Default)]
pub struct Rooms(BTreeMap<HandlerId, Room>);

#[derive(Default)]
struct Room {
    open_calls: usize,
    /// Steps that found it full, and when. Nothing of them is logged yet.
    backlog: Queue<(Micros, Box<Handoff>)>,
}

/// A call stays open for at least a flush, so a very slow disk needs more of them.
fn capacity(env: &Environment) -> usize {
    MOST_OPEN_CALLS * (env.settings.flush / (100 * MILLISECOND)).max(1) as usize
}

impl Rooms {
    pub fn is_full(&self, effect: HandlerId, env: &Environment) -> bool {
        self.0.get(&effect).is_some_and(|room| room.open_calls >= capacity(env))
    }

    pub fn enter(&mut self, effect: HandlerId) {
        self.0.entry(effect).or_default().open_calls += 1;
    }

    pub fn leave(&mut self, effect: HandlerId) {
        self.0.get_mut(&effect).expect("the call has entered").open_calls -= 1;
    }

    pub fn queue(&mut self, since: Micros, chain: Box<Handoff>) {
        let backlog = &mut self.0.entry(next_hop(&chain).handler).or_default().backlog;
        if backlog.has_room() {
            backlog.push(chain.input.len(), (since, chain));
        }
    }

    pub fn waiting_runs(&self) -> BTreeSet<RunId> {
        self.0.values().flat_map(|room| room.backlog.iter()).map(|(_, chain)| chain.trail.run).collect()
    }

    /// A step that need wait no longer: there is room for it, or its deadline has passed.
    pub fn next_due(&mut self, env: &Environment) -> Option<(Micros, Box<Handoff>)> {
        self.0.iter_mut().find_map(|(&effect, Room { open_calls, backlog })| {
            backlog.pop_if(|(since, _)| {
                *open_calls < capacity(env) || env.application.call_limits(effect).is_late(*since, env.now)
            })
        })
    }
}
