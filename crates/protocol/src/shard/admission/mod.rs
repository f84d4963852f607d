//! Which new workflows a shard takes on. Past what the cluster can do, more would only queue, time out and be sent
//! again, until nothing else got done.
//!
//! A workflow needs room in the [`overall`] [`window`], and in that of any of the [`bottlenecks`] that it is bound for,
//! which come from the [`suspects`]. In long [`outages`] it must not need a shard that has stopped. Those who were
//! [`turned_away`] longest get in first. What counts as late goes by the [`round_trip`].

mod bottlenecks;
mod outages;
mod overall;
mod round_trip;
mod suspects;
mod turned_away;
mod window;

use std::cell::LazyCell;

use smallvec::SmallVec;

use self::{
    bottlenecks::Bottlenecks,
    outages::Outages,
    overall::{Overall, is_prompt},
    round_trip::RoundTrip,
    suspects::Suspects,
    turned_away::TurnedAway,
    window::is_late_on_any_network,
};
use super::workflows::{ChainTime, Progress, Run, Workflows};
use crate::{Micros, ShardId, context::Context, message::Hop, state_machine::Start};

/// Runs that wait for a stopped shard or a slow outside cost only memory, and have a limit of their own.
const MOST_LIVE_RUNS: usize = 50_000;

#[derive(Default)]
pub struct Admission {
    overall: Overall,
    suspects: Suspects,
    bottlenecks: Bottlenecks,
    outages: Outages,
    /// As of the last tick. It spares each request a search.
    has_full_bottleneck: bool,
    turned_away: TurnedAway,
    pub round_trip: RoundTrip,
}

impl Admission {
    pub fn admits(&mut self, start: &Start, workflows: &Workflows, context: &Context) -> bool {
        let (live, stalled, settings) = (workflows.live().len(), workflows.stalled(), &context.settings);
        let Admission { overall, bottlenecks, outages, has_full_bottleneck, turned_away, .. } = self;
        let stops = LazyCell::new(|| first_stops(start, context));
        let is_full_after = |waited| {
            live >= MOST_LIVE_RUNS
                || overall.is_full_after(waited, live.saturating_sub(stalled), settings)
                || (*has_full_bottleneck
                    && stops.iter().any(|&shard| bottlenecks.is_full_after(waited, shard, settings)))
        };
        let has_room = !is_full_after(0) || !is_full_after(turned_away.note(&start.key, context.now));
        has_room && (!outages.is_any() || outages.lets_through(&stops))
    }

    /// A child is work that was admitted with its parent. It has room to spare, or parents could fill every place.
    pub fn has_room_for_child(&self, workflows: &Workflows) -> bool {
        workflows.live().len() < 2 * MOST_LIVE_RUNS
    }

    pub fn time_chain(&mut self, chain: &ChainTime, context: &Context) {
        let (visited, took) = (chain.visited(), chain.took);
        let Admission { overall, suspects, bottlenecks, outages, round_trip, .. } = self;
        let (route, round_trip, settings) = (route_of(visited, context), round_trip.quickest(), &context.settings);
        suspects.chain_returned(&route, is_prompt(took, round_trip, settings));
        if !bottlenecks.chain_returned(&route, is_late_on_any_network(took, settings), suspects, context.now) {
            overall.chain_returned(took, round_trip, settings);
        }
        outages.chain_returned(&route, context.now);
    }

    pub fn tick(&mut self, workflows: &Workflows, context: &Context) {
        let Admission { overall, suspects, bottlenecks, outages, has_full_bottleneck, turned_away, .. } = self;
        let (now, settings) = (context.now, &context.settings);
        overall.tick();
        turned_away.tick(now);
        suspects.review(now).into_iter().for_each(|shard| bottlenecks.suspect(shard, now));
        bottlenecks.tick(now, settings);
        let runs = workflows.live();
        if bottlenecks.could_be_filled_by(runs.len(), settings) {
            // Older runs may be waiting for some other shard that has stopped, and would keep the window shut for good.
            let recent = runs.clone().rev().take_while(|run| now - run.since < 4 * settings.resend_after());
            bottlenecks.count(bound_for(recent, context).map(|(shard, _)| shard));
        }
        if workflows.stalled() >= MOST_LIVE_RUNS / 2 {
            outages.review(bound_for(runs, context), now);
        } else {
            outages.forget();
        }
        *has_full_bottleneck = bottlenecks.is_any_full(settings);
    }
}

/// Each shard that these hops pass, once.
fn route_of(hops: &[Hop], context: &Context) -> SmallVec<[ShardId; 10]> {
    let mut route: SmallVec<[_; 10]> = hops.iter().map(|&hop| context.routed(hop).shard).collect();
    route.sort_unstable();
    route.dedup();
    route
}

/// Each shard on the route of each chain of these runs, and when that run began. Children are left out: one may take
/// days, and be in nobody's way.
fn bound_for<'a>(runs: impl Iterator<Item = &'a Run>, context: &Context) -> impl Iterator<Item = (ShardId, Micros)> {
    let chains = runs.flat_map(|run| run.progress.sent.iter().map(|sent| (&sent.command.hops, run.since)));
    let of_steps = chains.filter(|(hops, _)| !context.application.is_workflow(hops[0].handler));
    of_steps.flat_map(|(hops, since)| route_of(hops, context).into_iter().map(move |shard| (shard, since)))
}

/// Runs a workflow's code up to its first wait, without sending or logging anything, to see where it would go.
fn first_stops(start: &Start, context: &Context) -> Vec<ShardId> {
    let execution = context.application.begin(start.workflow(), start.id(), start.input.clone(), &context.layout);
    let mut trial = Progress { execution, ..Progress::default() };
    // Code that fails here will fail again in earnest, and be reported then.
    _ = trial.advance(&context.application);
    trial.sent.iter().flat_map(|sent| route_of(&sent.command.hops, context)).collect()
}
