//! Which new workflows a home starts, and when. Past what the cluster can do, more would only queue, time out and be
//! sent again, until nothing else got done. It holds back no work that has begun.
//!
//! A home has a [`bound`] on its runs under way. Each run also takes a place in a [`lane`] for the home, and in one for
//! each service and shard on its first chains, and a lane that shows one long queue gets a narrower [`window`]. A request that finds
//! no place is not refused, but put in the [`waitlist`]. So a bound that is wrong costs a wait, and only a wait that does
//! not end costs a refusal. A client that comes back after one is ranked by its entry in [`retry_ages`].

mod bound;
mod lane;
mod retry_ages;
mod silence;
mod waitlist;
mod window;

use std::collections::{BTreeMap, BTreeSet};

use rustc_hash::FxHashMap;
use smallvec::SmallVec;

use self::{
    bound::Bound,
    lane::{Home, Lane, Sample},
    silence::Silence,
    waitlist::Waitlist,
};
pub use self::{
    bound::Trip,
    retry_ages::{RetryAges, StartDigest},
    waitlist::Waiter,
};
use crate::{
    HandlerId, Micros, Response, SECOND, ServiceTag, ShardId, Unavailable,
    context::{Context, Environment},
    message::Hop,
};

/// A run that is busy for longer has many steps, and would outweigh all the others.
const LONGEST_RUN: Micros = 5 * SECOND;
/// A window learns only from runs that leave it, so those that loop would fill it for good. The bound knows their chains.
const LONGEST_IN_LANES: Micros = SECOND;
/// Less than the waitlist's patience, so that nobody is refused for runs that only wait to end.
const LONGEST_END: Micros = SECOND;

/// Its ingresses make most of a home's refusals, and remember those themselves.
const REMEMBERED_STARTS: u64 = 25_000;

/// A shard's mean time against the least of others, which is about twice in an overload that they all share.
const MEAN_OVER_LEAST: f32 = 2.0;
const LAGS_BY: f32 = 2.0 * MEAN_OVER_LEAST;
const IN_USE_FOR: Micros = 2 * SECOND;

/// A shard, and one of the services in it. So a service whose workers are dead or slow closes no lane of another.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct LaneId {
    shard: ShardId,
    service: ServiceTag,
}

impl From<Hop> for LaneId {
    fn from(Hop { shard, service, .. }: Hop) -> LaneId {
        LaneId { shard, service }
    }
}

/// The lanes that a run's chains pass, in order and each once.
pub type Route = SmallVec<[LaneId; 10]>;

pub fn route_of(hops: impl Iterator<Item = Hop>) -> Route {
    let mut route = Route::new();
    hops.map(LaneId::from).for_each(|lane| route.extend((!route.contains(&lane)).then_some(lane)));
    route
}

/// A run's claim on the bound, from when it starts or wakes until it ends or waits for something else.
pub struct Place {
    since: Micros,
    /// It waits for a silent shard, or is overdue. Such runs have a bound of their own, so as not to keep others out.
    is_stranded: bool,
    /// The other shards in whose lanes it is, for as long as it is in any.
    route: Option<Route>,
    /// Its worker has yet to tell its first trip. Were the commit of its end allowed for meanwhile, as a trip of its own, the
    /// two could earn more than the place that they take.
    awaits_first_trip: bool,
    /// A step has failed, so the run may not have met every queue on its route.
    pub has_turned_back: bool,
}

pub enum Decision {
    Start,
    /// For a place in this lane.
    Wait(LaneId, Route),
    Refuse(Unavailable),
}

pub struct Admission {
    home: LaneId,
    /// The shards of its service.
    homes: usize,
    /// Its node, as of the last tick.
    is_busy: bool,
    lanes: Lanes,
    /// By shard and effect. Other steps may pass a shard while one of its outsides is dead.
    outsides: BTreeMap<(ShardId, HandlerId), Silence>,
    /// Those of other shards that have a window, or are crowded. Nearly always empty.
    limited: BTreeSet<LaneId>,
    bound: Bound,
    places: usize,
    stranded: usize,
    waitlist: Waitlist,
    retry_ages: RetryAges<REMEMBERED_STARTS>,
    next_sweep: Micros,
}

#[derive(Default)]
struct Lanes(FxHashMap<LaneId, Lane>);

impl Lanes {
    fn of(&mut self, id: LaneId) -> &mut Lane {
        self.0.entry(id).or_default()
    }

    /// Whether its runs will take much longer, by Little's law, than those through the other shards of its service do.
    /// If not, it is merely popular: its lane fills because the home's does, and it is the home that should refuse.
    fn lags_its_siblings(&self, id: LaneId, env: &Environment) -> bool {
        let siblings = env.layout.service_tagged(id.shard, id.service).shards.iter().filter(|&&it| it != id.shard);
        let siblings = siblings.filter_map(|&shard| self.0.get(&LaneId { shard, ..id }));
        let in_use = siblings.filter(|it| it.silence.heard > env.now.saturating_sub(IN_USE_FOR));
        // As an overload begins, the siblings' runs pile up before any has ended late enough to raise their least time.
        let least_runs = |it: &Lane| (it.rate * it.least as f32).max(it.under_way as f32 / MEAN_OVER_LEAST);
        let (rate, runs) = in_use.fold((0.0, 0.0), |(rate, runs), it| (rate + it.rate, runs + least_runs(it)));
        self.0.get(&id).is_some_and(|own| own.under_way as f32 * rate > LAGS_BY * runs * own.rate)
    }
}

/// This home, and the others among which the same workflows' runs are divided.
fn fellow_homes(home: ShardId, env: &Environment) -> Vec<ShardId> {
    let (layout, is_shared) = (&env.layout, env.layout.is_shared_shard(home));
    let mut homes = layout
        .shards_of(|name| layout.holds_any(home, |it| it == name) && (!is_shared || env.catalog.has_homes_in(name)));
    homes.extend(homes.is_empty().then_some(home));
    homes
}

impl Admission {
    pub fn new(home: ShardId, context: &Context) -> Admission {
        let (lanes, outsides, limited, waitlist) = Default::default();
        let homes = fellow_homes(home, context);
        let bound = Bound::new(&homes, context);
        Admission {
            home: LaneId { shard: home, service: ServiceTag::default() },
            homes: homes.len(),
            is_busy: false,
            lanes,
            outsides,
            limited,
            bound,
            places: 0,
            stranded: 0,
            waitlist,
            retry_ages: RetryAges::default(),
            next_sweep: 0,
        }
    }

    /// Whether a workflow may start beside `live` others. Its first `hops` are dear to find, and seldom asked for.
    pub fn decide(
        &mut self,
        workflow: HandlerId,
        live: usize,
        hops: impl FnOnce() -> Vec<Hop>,
        context: &Context,
    ) -> Decision {
        let now = context.now;
        if live >= context.settings.live_runs {
            return Decision::Refuse(Unavailable::Full);
        } else if self.is_full(self.home, now) {
            return Decision::Wait(self.home, Route::new());
        }
        let hops = if self.has_enough_stranded() || !self.limited.is_empty() { hops() } else { vec![] };
        let route = route_of(hops.iter().copied());
        let dead = self.dead_outsides(&hops, now);
        let silent = route.iter().filter(|&&id| self.is_shut(id)).count() + dead.len();
        if let Some(outside) = dead.last().and_then(|last| self.outsides.get_mut(last)) {
            let is_probe = outside.take_probe(workflow, silent, &context.settings, now);
            return if is_probe { Decision::Start } else { Decision::Refuse(Unavailable::SilentShard) };
        }
        // Of several silent shards the last is to blame, since the others may only be on the way to it.
        let Some(&id) = route.iter().rfind(|&&id| self.is_shut(id)) else {
            return self.first_full(&route, now).map_or(Decision::Start, |id| Decision::Wait(id, route));
        };
        let silence = &mut self.lanes.of(id).silence;
        if silence.take_probe(workflow, silent, &context.settings, now) {
            Decision::Start
        } else if silence.length(now) < waitlist::PATIENCE {
            Decision::Wait(id, route)
        } else {
            Decision::Refuse(Unavailable::SilentShard)
        }
    }

    /// If the line is too long, each who comes pushes out the last two.
    pub fn wait(&mut self, id: LaneId, waiter: Waiter, context: &mut Context) {
        // Its ingress has sent it again, which is not a new attempt.
        if self.waitlist.holds(waiter.client) {
            return;
        }
        let age = waiter.start().map_or(0, |start| self.retry_ages.of(start, context.now));
        self.waitlist.add(id, age, waiter);
        self.lanes.of(id).dry_spell = 0;
        let most = self.lanes.of(id).longest_line(context.now);
        for _ in 0..2 {
            if let Some(last) = self.waitlist.take_last_beyond(most, id) {
                self.refuse(id, last, context);
            }
        }
    }

    /// Someone for whom there is room now.
    pub fn next_waiter(&mut self, now: Micros) -> Option<Waiter> {
        let mut after = None;
        while let Some(id) = self.waitlist.next_lane(after) {
            if self.is_full(self.home, now) {
                return None;
            } else if self.is_full(id, now) {
                after = Some(id);
                continue;
            }
            let (rank, waiter) = self.waitlist.take_first(id, self.lanes.of(id).since_refusal(now).is_some());
            let Some(other) = self.first_full(&waiter.route, now) else { return Some(waiter) };
            self.waitlist.put_back(other, rank, waiter);
        }
        None
    }

    /// The `trip` is `None` if only a worker can tell it.
    pub fn enter(&mut self, mut route: Route, trip: Option<Trip>, env: &Environment) -> Place {
        let (now, awaits_first_trip) = (env.now, trip.is_none());
        route.retain(|id| *id != self.home);
        if route.iter().any(|&id| self.lanes.of(id).silence.since.is_some()) {
            self.stranded += 1;
            return Place { since: now, is_stranded: true, route: None, awaits_first_trip, has_turned_back: false };
        }
        for &id in route.iter().chain([&self.home]) {
            self.lanes.of(id).enter(self.waitlist.has_any_for(id));
        }
        self.places += 1;
        trip.into_iter().for_each(|trip| self.begin_trip(trip, true, &route, env));
        self.note_crowded(&route, env);
        Place { since: now, is_stranded: false, route: Some(route), awaits_first_trip, has_turned_back: false }
    }

    /// For a run that had no chain when it took its place, since only its worker could tell them.
    pub fn add_route(&mut self, place: &mut Place, route: impl FnOnce() -> Route, env: &Environment) {
        let Some(known) = place.route.as_mut().filter(|known| known.is_empty()) else { return };
        let mut route = route();
        route.retain(|id| *id != self.home);
        if route.iter().any(|&id| self.lanes.of(id).silence.since.is_some()) {
            return self.strand(place, env.now, env.now);
        }
        route.iter().for_each(|&id| self.lanes.of(id).enter(self.waitlist.has_any_for(id)));
        self.note_crowded(&route, env);
        *known = route;
    }

    fn note_crowded(&mut self, route: &[LaneId], env: &Environment) {
        for &id in route {
            if self.lanes.of(id).queued() >= self.bound.share_of_one_shard() && self.lanes.lags_its_siblings(id, env) {
                self.lanes.of(id).is_crowded = true;
                self.limited.insert(id);
            }
        }
    }

    /// The run has done what it set out to do.
    pub fn leave(&mut self, mut place: Place, now: Micros) {
        *if place.is_stranded { &mut self.stranded } else { &mut self.places } -= 1;
        if place.is_stranded {
            self.lanes.of(self.home).count_stranded_end();
        }
        self.leave_lanes(&mut place, now);
    }

    /// The run has more to do, which may be a new `trip`.
    pub fn go_on(&mut self, place: &mut Place, trip: Option<Trip>, env: &Environment) {
        let is_first = std::mem::take(&mut place.awaits_first_trip);
        if let (Some(trip), false) = (trip.or(is_first.then(Trip::default)), place.is_stranded) {
            self.begin_trip(trip, is_first, place.route.as_deref().unwrap_or_default(), env);
        }
        if env.now - place.since >= LONGEST_IN_LANES {
            self.leave_lanes(place, env.now);
        }
    }

    fn begin_trip(&mut self, trip: Trip, is_first: bool, route: &[LaneId], env: &Environment) {
        let earned = self.bound.begin(trip, is_first, env);
        route.iter().for_each(|&id| self.lanes.of(id).travelling += earned);
    }

    fn leave_lanes(&mut self, place: &mut Place, now: Micros) {
        let Some(route) = self.vacate(place) else { return };
        let sample = Sample { took: (now - place.since).min(LONGEST_RUN), has_turned_back: place.has_turned_back };
        let own = self.lanes.of(self.home);
        let mut home = Home { shards: self.homes, under_way: own.under_way, is_busy: self.is_busy, least: 0 };
        own.add(sample, home, now);
        home.least = own.least;
        for id in route {
            if self.lanes.of(id).add(sample, home, now) {
                self.limited.insert(id);
            }
        }
    }

    /// A chain that was sent at `since` is overdue, so its run is waiting for something other than its turn.
    pub fn strand(&mut self, place: &mut Place, since: Micros, now: Micros) {
        if !std::mem::replace(&mut place.is_stranded, true) {
            (self.places, self.stranded) = (self.places - 1, self.stranded + 1);
        }
        for id in self.vacate(place).unwrap_or_default() {
            self.lanes.of(id).silence.miss(since, now);
        }
    }

    /// The chain along these hops is that overdue one.
    pub fn miss_outsides(&mut self, hops: impl Iterator<Item = Hop>, since: Micros, env: &Environment) {
        for hop in hops.filter(|hop| env.catalog.is_effect(hop.handler)) {
            self.outsides.entry((hop.shard, hop.handler)).or_default().miss(since, env.now);
        }
    }

    /// Whether it is time to look for runs that hold a place while their ends wait.
    pub fn is_sweep_due(&mut self, env: &Environment) -> bool {
        let is_due = self.places >= self.bound.size() && env.now >= self.next_sweep;
        self.next_sweep = if is_due { env.now + LONGEST_END / 4 } else { self.next_sweep };
        is_due
    }

    /// The run has ended. If its end has long been waiting, it is for a shard that stopped after it had passed the chain on.
    pub fn strand_end_if_overdue(&mut self, place: &mut Place, env: &Environment) {
        if env.now - place.since >= LONGEST_END.max(env.settings.resend_after()) {
            self.strand(place, place.since, env.now);
        }
    }

    /// The last of the chains that set out together is back. Of the time that it `took`, so much was `outside`.
    pub fn end_trip(&mut self, trip: Trip, took: Micros, outside: Micros, env: &Environment) {
        self.bound.end(trip, took, outside, env);
        if let Some(more) = self.bound.top_up(self.places) {
            self.lanes.0.values_mut().for_each(|lane| lane.travelling += more * lane.under_way as f32);
        }
    }

    pub fn chain_returned(&mut self, through: impl Iterator<Item = Hop>, now: Micros) {
        for hop in through {
            self.lanes.of(hop.into()).silence.hear(now);
            self.outsides.entry((hop.shard, hop.handler)).and_modify(|outside| outside.hear(now));
        }
    }

    pub fn tick(&mut self, context: &mut Context) {
        self.is_busy = context.is_busy();
        self.retry_ages.tick(context.now);
        let left = self.bound.tick(context.now);
        for lane in self.lanes.0.values_mut() {
            lane.travelling *= left;
            lane.tick(context.settings.tick(), context.now);
        }
        for (id, waiter) in self.waitlist.tick(context.now) {
            self.refuse(id, waiter, context);
        }
        let own = self.lanes.of(self.home);
        own.note_stranded(self.stranded, context.now);
        if own.has_window() && own.open_if_unused(context.now) && own.since_refusal(context.now).is_some() {
            self.bound.start_slowly(own.under_way);
        }
        self.limited.retain(|&id| {
            let lags = self.lanes.lags_its_siblings(id, context);
            let lane = self.lanes.of(id);
            lane.is_crowded &= lags && lane.queued() >= self.bound.share_of_one_shard() / 2;
            !lane.open_if_unused(context.now) || lane.is_crowded
        });
    }

    fn vacate(&mut self, place: &mut Place) -> Option<Route> {
        let route = place.route.take()?;
        route.iter().chain([&self.home]).for_each(|&id| self.lanes.of(id).under_way -= 1);
        Some(route)
    }

    fn is_full(&mut self, id: LaneId, now: Micros) -> bool {
        let is_at_bound = if id == self.home { self.places >= self.bound.size() } else { self.is_shut(id) };
        let lane = self.lanes.of(id);
        lane.is_full(now) || is_at_bound || (lane.is_crowded && lane.queued() >= self.bound.share_of_one_shard())
    }

    /// In a bad enough overload every shard seems silent. If that let runs in freely, it would never end.
    fn is_shut(&mut self, id: LaneId) -> bool {
        self.lanes.of(id).silence.since.is_some() && self.has_enough_stranded()
    }

    /// Those on these hops that are shut, and have been silent for longer than it is worth waiting.
    fn dead_outsides(&self, hops: &[Hop], now: Micros) -> Vec<(ShardId, HandlerId)> {
        let is_dead = |key: &_| self.outsides.get(key).is_some_and(|it| it.length(now) >= waitlist::PATIENCE);
        hops.iter()
            .map(|hop| (hop.shard, hop.handler))
            .filter(|key| self.has_enough_stranded() && is_dead(key))
            .collect()
    }

    fn has_enough_stranded(&self) -> bool {
        self.stranded >= self.bound.size()
    }

    fn first_full(&mut self, route: &[LaneId], now: Micros) -> Option<LaneId> {
        route.iter().copied().find(|&id| self.is_full(id, now))
    }

    fn refuse(&mut self, id: LaneId, waiter: Waiter, context: &mut Context) {
        self.lanes.of(id).last_refusal = Some(context.now);
        waiter.start().into_iter().for_each(|start| self.retry_ages.note_refusal(start, context.now));
        let why = match id == self.home {
            false if self.lanes.of(id).silence.since.is_some() => Unavailable::SilentShard,
            false if self.limited.contains(&id) => Unavailable::SlowShard,
            _ => Unavailable::Saturated,
        };
        context.respond(waiter.client, Response::Unavailable(why));
    }
}
