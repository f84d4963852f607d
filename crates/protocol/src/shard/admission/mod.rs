//! Which new workflows a home starts, and when. Past what the cluster can do, more would only queue, time out and be
//! sent again, until nothing else got done. Work that has begun is never held back.
//!
//! A run takes a place in a [`lane`] for its home, and in one for each shard on its first chains. A lane whose runs
//! show a growing queue gets a [`window`]. A request that finds one full is not refused, but put in the [`waitlist`],
//! where those who were [`turned_away`] before go first. So a window that is wrong costs a wait, and only a wait that
//! does not end costs a refusal.

macro_rules! knob {
    ($n:literal, $d:expr) => {{
        static K: std::sync::LazyLock<f32> =
            std::sync::LazyLock::new(|| std::env::var($n).map_or($d, |it| it.parse().unwrap()));
        *K
    }};
}
mod lane;
mod turned_away;
mod waitlist;
mod window;

use std::collections::BTreeSet;

use smallvec::SmallVec;

pub use self::waitlist::Waiter;
use self::{
    lane::{Lane, Sample},
    turned_away::TurnedAway,
    waitlist::Waitlist,
};
use crate::{MILLISECOND, Micros, Response, SECOND, ShardId, Unavailable, context::Context};

/// The runs that a node's homes may have under way between them, before any has shown what the cluster can do.
const FIRST_PLACES: usize = 4_096;
/// A run that is busy for longer has many steps, and would outweigh all the others.
const LONGEST_RUN: Micros = 5 * SECOND;
/// A lane that has refused nobody for this long has caught up, and its next burst may wait again.
const REFUSES_FOR: Micros = 250 * MILLISECOND;

/// The shards that a run's chains pass, in order and each once.
pub type Route = SmallVec<[ShardId; 10]>;

/// A run's claim on its lanes, from its start until it ends, waits for something else or is overdue.
pub struct Place {
    route: Route,
    /// A step has failed, so the run may not have met every queue on its route.
    pub has_turned_back: bool,
}

pub enum Decision {
    Start,
    /// For a place in this shard's lane.
    Wait(ShardId, Route),
    Refuse(Unavailable),
}

pub struct Admission {
    home: ShardId,
    lanes: Lanes,
    /// Those of other shards that have a window. Nearly always empty.
    limited: BTreeSet<ShardId>,
    /// A bound on all runs under way. As in TCP's slow start, each chain that returns makes room for one more, so that a queue
    /// cannot grow much faster than the lanes can see it.
    ramp: usize,
    least_ramp: usize,
    waitlist: Waitlist,
    turned_away: TurnedAway,
}

/// By shard.
#[derive(Default)]
struct Lanes(Vec<Lane>);

impl Lanes {
    fn of(&mut self, shard: ShardId) -> &mut Lane {
        let index = usize::from(shard.0);
        self.0.resize_with(self.0.len().max(index + 1), Lane::default);
        &mut self.0[index]
    }
}

impl Admission {
    pub fn new(home: ShardId, context: &Context) -> Admission {
        let homes = context.layout.services[context.layout.shard(home).service].shards.len();
        let ramp = FIRST_PLACES / homes.div_ceil(context.layout.machines.len());
        let (lanes, limited, waitlist, turned_away) = Default::default();
        Admission { home, lanes, limited, ramp, least_ramp: ramp, waitlist, turned_away }
    }

    /// Whether a workflow may start beside `live` others. Its `route` is dear to find, and seldom asked for.
    pub fn decide(&mut self, live: usize, route: impl FnOnce() -> Route, context: &Context) -> Decision {
        let (most_live, now) = (context.settings.live_runs, context.now);
        if live >= most_live {
            return Decision::Refuse(Unavailable::Full);
        } else if self.is_full(self.home, now) {
            return Decision::Wait(self.home, Route::new());
        }
        // Runs that wait for a stopped shard cost only memory. But half of that is kept for those that can go on.
        let is_half_full = live >= most_live / 2;
        let route = if is_half_full || !self.limited.is_empty() { route() } else { Route::new() };
        if let Some(shard) = self.first_full(&route, now) {
            return Decision::Wait(shard, route);
        }
        // Of several silent shards the last is to blame, since the others may only be on the way to it.
        if let Some(&shard) = route.iter().rfind(|&&shard| is_half_full && self.lanes.of(shard).is_silent)
            && !self.lanes.of(shard).take_probe(context)
        {
            return Decision::Refuse(Unavailable::SilentShard);
        }
        Decision::Start
    }

    /// While a lane is refusing, its list does not grow: each who comes pushes out whoever is last in line.
    pub fn wait(&mut self, shard: ShardId, key: &[u8], waiter: Waiter, context: &mut Context) {
        // Its ingress has sent it again, which is not a new attempt.
        if self.waitlist.holds(waiter.client) {
            return;
        }
        let is_refusing = self.lanes.of(shard).refuses_until > context.now && self.waitlist.any_for(shard);
        self.waitlist.add(shard, self.turned_away.note(key, context.now), waiter);
        if is_refusing || self.waitlist.is_overfull() {
            let last = self.waitlist.take_last(shard);
            self.refuse(shard, last, context);
        }
    }

    /// Someone for whom there is room now.
    pub fn next_waiter(&mut self, now: Micros) -> Option<Waiter> {
        let mut after = None;
        while let Some(shard) = self.waitlist.next_shard(after) {
            if self.is_full(self.home, now) {
                return None;
            } else if self.is_full(shard, now) {
                after = Some(shard);
                continue;
            }
            let (rank, waiter) = self.waitlist.take_first(shard);
            let Some(other) = self.first_full(&waiter.route, now) else { return Some(waiter) };
            self.waitlist.put_back(other, rank, waiter);
        }
        None
    }

    pub fn enter(&mut self, mut route: Route) -> Place {
        route.retain(|shard| *shard != self.home);
        route.iter().chain([&self.home]).for_each(|&shard| self.lanes.of(shard).under_way += 1);
        Place { route, has_turned_back: false }
    }

    /// The run has done what it set out to do, and it `took` so long.
    pub fn leave(&mut self, place: Place, took: Micros, now: Micros) {
        self.vacate(&place);
        let sample = Sample { took: took.min(LONGEST_RUN), has_turned_back: place.has_turned_back };
        self.lanes.of(self.home).add(sample, 0, now);
        if knob!("TW_DEBUG", 0.0) > 0.0 {
            self.lanes.of(self.home).debug(self.home, self.limited.len(), self.ramp, now);
        }
        // A queue that every run meets is the home's to deal with.
        let common = self.lanes.of(self.home).least;
        for shard in place.route {
            if self.lanes.of(shard).add(sample, common, now) {
                self.limited.insert(shard);
            }
        }
    }

    /// A chain that was sent at `since` is overdue, so its run is waiting for something other than its turn.
    pub fn give_up_on(&mut self, place: Place, since: Micros) {
        self.vacate(&place);
        for shard in place.route {
            let lane = self.lanes.of(shard);
            lane.is_silent |= lane.heard <= since;
        }
    }

    pub fn chain_returned(&mut self, through: impl Iterator<Item = ShardId>, now: Micros) {
        for shard in through {
            let lane = self.lanes.of(shard);
            (lane.heard, lane.is_silent) = (now, false);
        }
        let is_in_use = 2 * self.lanes.of(self.home).under_way >= self.ramp;
        self.ramp = if is_in_use { self.ramp + 1 } else { self.least_ramp.max(self.ramp - 1) };
    }

    pub fn tick(&mut self, context: &mut Context) {
        self.turned_away.tick(context.now);
        for (shard, waiter) in self.waitlist.take_expired(context.now) {
            self.refuse(shard, waiter, context);
        }
        self.lanes.of(self.home).open_if_unused(context.now);
        self.limited.retain(|&shard| !self.lanes.of(shard).open_if_unused(context.now));
    }

    fn vacate(&mut self, place: &Place) {
        place.route.iter().chain([&self.home]).for_each(|&shard| self.lanes.of(shard).under_way -= 1);
    }

    fn is_full(&mut self, shard: ShardId, now: Micros) -> bool {
        let lane = self.lanes.of(shard);
        if knob!("TW_CAP", 0.0) > 0.0 {
            return shard == self.home && lane.under_way as f32 >= knob!("TW_CAP", 0.0);
        }
        lane.is_full(now) || (shard == self.home && lane.under_way >= self.ramp)
    }

    fn first_full(&mut self, route: &[ShardId], now: Micros) -> Option<ShardId> {
        route.iter().copied().find(|&shard| self.is_full(shard, now))
    }

    fn refuse(&mut self, shard: ShardId, waiter: Waiter, context: &mut Context) {
        self.lanes.of(shard).refuses_until = context.now + REFUSES_FOR;
        let why = if shard == self.home { Unavailable::Saturated } else { Unavailable::SlowShard };
        context.respond(waiter.client, Response::Unavailable(why));
    }
}
