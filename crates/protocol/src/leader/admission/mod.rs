//! Which new workflows a shard takes on. Past what the cluster can do, more would only queue, time out and be sent
//! again, until nothing else got done.
//!
//! A workflow needs room in the [`overall`] [`window`], and in that of any of the [`bottlenecks`] that it is bound for.
//! Those who were [`turned_away`] longest get in first. What counts as late goes by the [`round_trip`].

mod bottlenecks;
mod overall;
mod round_trip;
mod turned_away;
mod window;

use smallvec::SmallVec;

pub use self::round_trip::RoundTrip;
use self::{bottlenecks::Bottlenecks, overall::Overall, turned_away::TurnedAway};
use super::{Leader, progress::Progress};
use crate::{Micros, ShardId, application::Command, context::Context, ledger::Start};

/// Runs that wait for a dead shard or a slow outside cost only memory, and have a limit of their own.
const MOST_LIVE_RUNS: usize = 50_000;

#[derive(Default)]
pub struct Admission {
    overall: Overall,
    bottlenecks: Bottlenecks,
    /// Whether any bottleneck was full at the last tick.
    is_choked: bool,
    turned_away: TurnedAway,
}

/// Each shard that a chain passes, once.
fn route_of(command: &Command, context: &Context) -> SmallVec<[ShardId; 10]> {
    let mut route: SmallVec<[_; 10]> = command.hops.iter().map(|&hop| context.routed(hop).shard).collect();
    route.sort_unstable();
    route.dedup();
    route
}

/// Runs a workflow's code up to its first wait, without sending or logging anything, to see where it would go.
fn first_stops(start: &Start, context: &Context) -> Vec<ShardId> {
    let execution = context.application.begin(start.workflow(), start.id(), start.input.clone(), &context.layout);
    let mut trial = Progress { execution, ..Progress::default() };
    // Code that fails here will fail again in earnest, and be reported then.
    _ = trial.advance(&context.application);
    trial.sent.iter().flat_map(|sent| route_of(&sent.command, context)).collect()
}

impl Leader {
    pub(super) fn admits(&mut self, start: &Start, context: &Context) -> bool {
        let (live, stalled, settings) = (self.runs.live.len(), self.runs.stalled, &context.settings);
        let Admission { overall, bottlenecks, is_choked, turned_away } = &mut self.admission;
        let mut stops = None;
        let mut is_full_after = |waited| {
            live >= MOST_LIVE_RUNS
                || overall.is_full_after(waited, live.saturating_sub(stalled), settings)
                || *is_choked && {
                    let stops = stops.get_or_insert_with(|| first_stops(start, context));
                    bottlenecks.full_after(waited, settings).any(|shard| stops.contains(&shard))
                }
        };
        !is_full_after(0) || !is_full_after(turned_away.note(&start.key, context.now))
    }

    /// A child is work that was admitted with its parent. It has room to spare, or parents could fill every place.
    pub(super) fn has_room_for_child(&self) -> bool {
        self.runs.live.len() < 2 * MOST_LIVE_RUNS
    }

    /// `took` leaves out the time spent in outside calls, which says nothing about the cluster.
    pub(super) fn time_chain(&mut self, command: &Command, took: Micros, context: &Context) {
        let Admission { overall, bottlenecks, .. } = &mut self.admission;
        overall.chain_returned(took, self.round_trip.quickest(), &context.settings);
        bottlenecks.chain_returned(&route_of(command, context), took, context.now, &context.settings);
    }

    pub(super) fn tend_admission(&mut self, context: &Context) {
        let Admission { overall, bottlenecks, is_choked, turned_away } = &mut self.admission;
        overall.tick();
        turned_away.tick(context.now);
        bottlenecks.tick(context.now, &context.settings);
        if bottlenecks.could_be_filled_by(self.runs.live.len(), &context.settings) {
            let under_way = self.runs.live.values().flat_map(|run| &run.progress.sent);
            // A child may take days, without being in anybody's way.
            let of_steps = under_way.filter(|sent| !context.application.is_workflow(sent.command.hops[0].handler));
            of_steps.for_each(|sent| bottlenecks.count(&route_of(&sent.command, context)));
        }
        *is_choked = bottlenecks.full_after(0, &context.settings).next().is_some();
    }
}
