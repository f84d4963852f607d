//! Which new workflows a home takes on. Past what the cluster can do, more would only queue, time out and be sent
//! again, until nothing else got done. Work that has begun is never refused.
//!
//! There is one signal: how long chains take to come back, outside calls left out. It includes every queue on their way.
//!
//! Each run holds a place in a [`lane`]: that of a slow shard on its route, or else the main one. The [`suspects`] say
//! which shards are slow. A lane is open until its [`delay`] shows a queue that will not go away by itself, which is
//! known sooner if the [`demand`] has just risen. It then has a [`window`], which keeps the delay at its target.
//! Those who were [`turned_away`] before get in first.

mod delay;
mod demand;
mod lane;
mod suspects;
mod turned_away;
mod window;

use std::collections::BTreeMap;

use smallvec::SmallVec;

pub use self::delay::Trip;
use self::{demand::Demand, lane::Lane, suspects::Suspects, turned_away::TurnedAway};
use crate::{MILLISECOND, Micros, SECOND, Settings, ShardId, Unavailable};

/// A chain that took longer was held up by an outage, which says nothing about the next.
const LONGEST_COUNTED: Micros = 1_500 * MILLISECOND;
/// Any less, and a host's scheduler alone would make chains late.
const LEAST_TARGET: Micros = 20 * MILLISECOND;

/// The shards that a chain passes, in order.
pub type Route = SmallVec<[ShardId; 10]>;

/// A run's claim on a lane, from its start until it ends or is [overdue](Admission::overdue_after).
pub struct Place(Option<ShardId>);

pub struct Admission {
    main: Lane,
    /// Nearly always empty.
    lanes: BTreeMap<ShardId, Lane>,
    suspects: Suspects,
    demand: Demand,
    turned_away: TurnedAway,
    /// The delay at which a window keeps its chains.
    target: Micros,
    least_timeout: Micros,
    /// Runs that wait for a stopped shard or a slow outside cost only memory, and have a limit of their own.
    most_live: usize,
    /// The longest that a chain has been away lately. It fades in a few seconds.
    slowest: Micros,
    last_tick: Micros,
}

impl Admission {
    pub fn new(now: Micros, settings: &Settings) -> Admission {
        let flushes_in_a_row = if settings.speculate { 2 } else { 20 };
        Admission {
            main: Lane::default(),
            lanes: BTreeMap::new(),
            suspects: Suspects::default(),
            demand: Demand::new(now),
            turned_away: TurnedAway::default(),
            target: (flushes_in_a_row * settings.flush + 6 * MILLISECOND).max(LEAST_TARGET),
            least_timeout: settings.resend_after(),
            most_live: settings.live_runs,
            slowest: 0,
            last_tick: now,
        }
    }

    /// Whether a workflow may start beside `live` others. Its `route` is dear to find, and seldom asked for.
    pub fn admit(
        &mut self,
        key: &[u8],
        live: usize,
        route: impl FnOnce() -> Route,
        now: Micros,
    ) -> Result<(), Unavailable> {
        let widest = self.demand.most_under_way(self.overdue_after(), now);
        let is_half_full = live >= self.most_live / 2;
        let limit = |lane: &Lane| if lane.is_stopped && is_half_full { 1 } else { lane.limit(widest) };
        let is_full = |lane: &Lane| lane.under_way >= limit(lane);
        if live >= self.most_live {
            return Err(Unavailable::Overloaded);
        } else if !is_full(&self.main) && !self.lanes.values().any(is_full) {
            return Ok(());
        }
        let place = self.lane_of(route);
        let lane = place.and_then(|shard| self.lanes.get_mut(&shard)).unwrap_or(&mut self.main);
        if !is_full(lane) {
            return Ok(());
        }
        lane.was_full(now);
        // They overfill the lane, which keeps newcomers out until their own turn comes.
        let waited = if lane.is_stopped { 0 } else { self.turned_away.note(key, now) };
        let earned = (limit(lane) as u64 + 8) * waited.min(16 * SECOND) / (32 * SECOND);
        match lane.under_way < limit(lane) + earned as usize {
            true => Ok(()),
            false if place.is_none() && lane.has_window() => Err(Unavailable::Saturated),
            false => Err(Unavailable::Overloaded),
        }
    }

    pub fn enter(&mut self, route: impl FnOnce() -> Route) -> Place {
        let place = Place(self.lane_of(route));
        self.lane(&place).under_way += 1;
        self.demand.add_one();
        place
    }

    pub fn leave(&mut self, place: Place) {
        self.lane(&place).under_way -= 1;
    }

    pub fn chain_returned(&mut self, trip: Trip, route: impl FnOnce() -> Route) {
        self.slowest = self.slowest.max(trip.away.min(LONGEST_COUNTED));
        let late_after = self.main.late_after(self.target);
        let is_late = trip.delay > late_after;
        let mut place = Place(None);
        if is_late || self.suspects.is_watching() || !self.lanes.is_empty() {
            let route = route();
            place = Place(self.lane_of(|| route.clone()));
            self.suspects.heard_from(&route, !is_late, trip.sent + trip.away);
            // A request can be refused only for where it goes first. A chain that turned back early is prompt for that
            // reason, and would make suspects of all the shards that it missed.
            let is_evidence = trip.is_first && (is_late || trip.went_all_the_way);
            let is_explained = place.0.is_some() && self.lane(&place).has_window();
            if is_evidence && !is_explained {
                self.suspects.count(&route, is_late);
            }
        }
        // A workflow of nine chains is as late as the latest of them.
        if trip.is_first || is_late {
            let target = if place.0.is_some() { late_after } else { self.target };
            self.lane(&place).chain_returned(trip, target);
        }
    }

    pub fn chain_overdue(&mut self, route: &[ShardId]) {
        self.suspects.count_overdue(route);
    }

    pub fn needs_stopped_shard(&self, route: impl FnOnce() -> Route) -> bool {
        self.lane_of(route).is_some_and(|shard| self.suspects.is_stopped(shard))
    }

    /// Some shard has a new leader. Clients who were held up by whatever caused that will come all at once.
    pub fn note_failover(&mut self, now: Micros) {
        self.demand.expect_stragglers(now);
    }

    /// A run that is this old is waiting for something other than its turn, and gives up its place.
    pub fn overdue_after(&self) -> Micros {
        self.least_timeout + self.resend_delay()
    }

    /// How much longer than usual to wait before a chain is sent again. Copies of slow chains would only slow them more.
    pub fn resend_delay(&self) -> Micros {
        2 * self.slowest.saturating_sub(self.target)
    }

    pub fn tick(&mut self, now: Micros) {
        self.last_tick = now;
        self.slowest -= self.slowest / 48;
        self.turned_away.tick(now);
        let is_surge = self.demand.review(now);
        self.main.review(is_surge, true, self.target, now);
        for (shard, share) in self.suspects.review(now) {
            self.lanes.entry(shard).or_insert_with(|| self.main.split_off(share, now)).suspect(now);
        }
        // While the whole cluster is overloaded, a slow shard's delay is not all its own.
        let (may_learn, target) = (!self.main.has_window(), self.main.late_after(self.target));
        self.lanes.retain(|&shard, lane| {
            lane.is_stopped = self.suspects.is_stopped(shard);
            lane.review(is_surge, may_learn, target, now);
            !lane.is_retired(now) || lane.under_way > 0
        });
    }

    /// Of several slow shards on a route, the worst: the others may only be on the way to it.
    fn lane_of(&self, route: impl FnOnce() -> Route) -> Option<ShardId> {
        let route = (!self.lanes.is_empty()).then(route)?;
        let lanes = route.iter().filter_map(|shard| self.lanes.get_key_value(shard));
        let lanes = lanes.filter(|(_, lane)| !lane.is_retired(self.last_tick));
        let badness = |&(&shard, lane): &(&ShardId, &Lane)| {
            (lane.is_stopped, lane.has_window(), std::cmp::Reverse(self.suspects.last_prompt(shard)))
        };
        lanes.max_by_key(badness).map(|(&shard, _)| shard)
    }

    fn lane(&mut self, place: &Place) -> &mut Lane {
        match place.0 {
            Some(shard) => self.lanes.get_mut(&shard).expect("a lane lasts as long as its places"),
            None => &mut self.main,
        }
    }
}
