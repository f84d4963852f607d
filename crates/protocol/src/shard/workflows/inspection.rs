//! Operators' questions about a home's runs: the pages of a [search](super::search), and its [census](super::census).

use super::{Workflows, listing::Listing, search::Delay, sleepers::is_open};
use crate::{
    Response, ShardRequest, Slots, Unavailable, WallTime,
    context::{Context, Environment},
    history::{Activity, Search},
    message::ClientId,
    shard::executor::{Executor, Then},
    state_machine::StateMachine,
};

/// Borrows only the fields that a [`Listing`] has, so that others can be changed meanwhile.
macro_rules! listing {
    ($workflows:ident) => {
        Listing {
            shard: $workflows.shard,
            live: &$workflows.live,
            by_key: &$workflows.by_key,
            activations: &$workflows.activations,
            shortages: &$workflows.shortages,
        }
    };
}

impl Workflows {
    pub(super) fn listing(&self) -> Listing<'_> {
        listing!(self)
    }

    pub fn search(
        &mut self,
        client: ClientId,
        search: Box<Search>,
        open: Slots,
        executor: &mut Executor,
        context: &mut Context,
    ) {
        // Only its replay tells whether a run is paused.
        if search.wants_any(false) && !self.backlog.is_empty() {
            return executor.ask_again_soon(client, ShardRequest::List(search), context);
        }
        let runs = (listing!(self), self.age(context));
        let (page, tag) = self.searches.answer(&search, runs, &mut self.slice, executor, context);
        let response = match page {
            Ok(page) => page,
            Err(Delay::WorkersAreReplaying) if !self.searches.sleeper_checks.is_awaited_by(client, context) => return,
            Err(Delay::WorkersAreReplaying) => {
                return executor.ask_again_soon(client, ShardRequest::List(search), context);
            }
            Err(_) if !self.has_room_to_reload(context) => Response::Unavailable(Unavailable::Full),
            Err(Delay::MustReload(key)) => {
                if is_open(&key, open, executor, context) {
                    self.reload(&key, executor, context).into_iter().for_each(|id| self.run(id).pin(context));
                }
                return executor.ask_again_soon(client, ShardRequest::List(search), context);
            }
        };
        let request = Some(ShardRequest::List(search));
        executor.wait(tag, false, Then::Respond { client, response, request }, context);
    }

    /// No later action is stamped before this time.
    pub fn stamp_from(&mut self, time: WallTime, executor: &mut Executor, context: &mut Context) {
        self.searches.stamp_from(time, executor, context);
    }

    pub fn activity(&self, state_machine: &StateMachine, env: &Environment) -> Activity {
        self.census.activity(self.listing(), state_machine, env)
    }

    pub(super) fn warn_of_stuck_runs(&mut self, context: &mut Context) {
        self.census.warn_of_stuck_runs(listing!(self), self.stalled_through, context);
    }
}
