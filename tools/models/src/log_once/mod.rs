//! Logging a chain once: a step's record rides with its chain, and another group logs it. `journal/log-once.md` has the
//! rules.
//!
//! A *line* is an intent or an entry of a home's journal. The group that logs a line is the *carrier* of the records
//! that came with it. A shard *stamps* a record for one carrier, from those that its *lease* lists. Its next leader
//! *fences* earlier incarnations at those carriers, *rescues* the records that they hold, and logs a *close*.
//!
//! Each group's log is taken to be sound, which is what [`rejoin`](crate::rejoin) checks.

mod checks;
mod events;
mod group;
mod plan;
mod recovery;
mod sets;
mod state;
mod steps;

pub use checks::{ACTS_ONCE, ENDS, EXPOSED_STAYS, FATES_STAY, HALT_STAYS_LOCAL, NO_ORPHAN, NOT_OVERSOLD, REPLAYS};
pub use events::Event;
pub use plan::{Flaw, LogOnce, Op, Run};
use stateright::{Model, Property};

use self::{plan::Plan, state::State};
use crate::search;

impl LogOnce {
    pub fn verify(self) {
        search::verify(Plan::of(self));
    }

    pub fn refute(self, flaw: Flaw, promise: &'static str) -> Vec<Event> {
        search::refute(Plan::of(LogOnce { flaw: Some(flaw), ..self }), promise)
    }
}

impl Model for Plan {
    type State = State;
    type Action = Event;

    fn init_states(&self) -> Vec<State> {
        vec![State::first(self)]
    }

    fn actions(&self, state: &State, events: &mut Vec<Event>) {
        state.possible_events(self, events);
    }

    fn next_state(&self, state: &State, event: Event) -> Option<State> {
        Some(state.after(self, event))
    }

    fn properties(&self) -> Vec<Property<Self>> {
        checks::properties()
    }
}
