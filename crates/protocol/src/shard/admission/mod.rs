//! The gate: which new workflows a home starts, and when. Past what the cluster can do, more would only queue, time out
//! and be sent again, until nothing else got done. Of the work that has begun, it holds back only timers.
//!
//! A home has one [`limit`] on its runs under way. A start that finds it reached waits in one [`queue`], and is refused
//! only there, when its deadline passes. So a limit that is wrong for a moment costs a wait, and no refusal.
//!
//! The same kind of limit is kept for each step on each shard, and for each external system, in [`lanes`]. So the runs that
//! need a slow one keep no others out. Nor do those that need a dead one, which its [`silence`] gives away.
//! [`places`] does the counting, and allows for the [`base_latency`].

mod base_latency;
mod lanes;
mod limit;
mod places;
mod queue;
mod retry_ages;
mod silence;

use rustc_hash::FxHashMap;

use self::{lanes::LaneId, places::Places, queue::Queue};
pub use self::{
    lanes::Route,
    places::{Place, Return},
    queue::Waiter,
};
use crate::{
    HandlerId, MILLISECOND, Micros, Response, ShardId, Unavailable,
    context::{Context, Environment},
    message::Hop,
};

/// What a node's homes let in between them before any run has come back, like TCP's initial window. It is no ceiling.
const FIRST_LIMIT_FOR_A_CORE: f32 = 192.0;
const LEAST_FIRST_LIMIT: f32 = 128.0;
/// For so long after a refusal, a wait is taken to be in vain, and the line is only this part of the limit.
const REFUSING_FOR: Micros = 500 * MILLISECOND;
const LINE_WHILE_REFUSING: f32 = 1.0 / 8.0;

pub enum Decision {
    Start,
    /// For a permit of this lane.
    Wait(LaneId, Route),
    Refuse(Unavailable),
}

pub struct Admission {
    pub places: Places,
    queue: Queue,
    /// How many more runs the home may hold, as of the last start.
    room: usize,
    /// Starts of this tick whose runs began by waiting, and so hold no permit.
    idle_starts: u32,
    /// For each workflow, the full lane that one of its runs last met after a wait, or after its first chains.
    met_later: FxHashMap<HandlerId, LaneId>,
    next_sweep: Micros,
}

/// The homes that share this node with that one, itself included.
fn homes_beside(home: ShardId, env: &Environment) -> usize {
    let (layout, is_shared) = (&env.layout, env.layout.is_shared_shard(home));
    let homes = layout
        .shards_of(|name| layout.holds_any(home, |it| it == name) && (!is_shared || env.catalog.has_homes_in(name)));
    homes.iter().filter(|&&it| layout.shard(it).preferred[0] == env.id).count().max(1)
}

impl Admission {
    pub fn new(home: ShardId, env: &Environment) -> Admission {
        let first_limit = LEAST_FIRST_LIMIT.max(FIRST_LIMIT_FOR_A_CORE * env.cores) / homes_beside(home, env) as f32;
        let places = Places::new(first_limit);
        Admission {
            places,
            queue: Queue::default(),
            room: env.settings.live_runs,
            idle_starts: 0,
            met_later: FxHashMap::default(),
            next_sweep: 0,
        }
    }

    /// Whether a workflow may start beside `live` others. Its first `hops` are dear to find, and seldom asked for.
    pub fn decide(
        &mut self,
        workflow: HandlerId,
        live: usize,
        hops: impl FnOnce() -> Vec<Hop>,
        env: &Environment,
    ) -> Decision {
        self.room = env.settings.live_runs.saturating_sub(live);
        if self.room == 0 {
            return Decision::Refuse(Unavailable::Full);
        } else if self.is_full(LaneId::HOME) {
            return Decision::Wait(LaneId::HOME, Route::default());
        } else if !self.places.may_have_full_lane && !self.places.has_enough_overdue() {
            return Decision::Start;
        }
        let mut route = self.places.lanes.route(hops().into_iter(), env);
        // Runs cannot be held back once they have begun, so they would pile up at a slow shard that comes later.
        let later = self.met_later.get(&workflow).filter(|&&id| self.places.lanes[id].limit.is_reached());
        route.lanes.extend(later.copied());
        // Of several silent shards the last is to blame, since the others may only be on the way to it.
        let Some(&id) = route.lanes.iter().rfind(|&&id| self.is_shut(id)) else {
            return self.first_full(&route).map_or(Decision::Start, |id| Decision::Wait(id, route));
        };
        let shut = route.lanes.iter().filter(|&&id| self.is_shut(id)).count();
        let is_probe = self.places.lanes[id].silence.take_probe(workflow, shut, &env.settings, env.now);
        if is_probe { Decision::Start } else { Decision::Wait(id, route) }
    }

    /// If the line is too long, each who comes pushes out the last two.
    pub fn wait(&mut self, id: LaneId, waiter: Waiter, context: &mut Context) {
        self.queue.add(id, waiter, context.now);
        let most = self.longest_line(id, context.now);
        for _ in 0..2 {
            if let Some(last) = self.queue.take_last_beyond(most, id) {
                self.refuse(id, last, context);
            }
        }
    }

    /// A run of this workflow has entered a route.
    pub fn note_route(&mut self, workflow: HandlerId, place: &Place) {
        if place.is_later && self.places.may_have_full_lane {
            self.met_later.extend(self.places.full_lane_of(place).map(|id| (workflow, id)));
        }
    }

    /// A run that was just let in waits for something, and holds no permit meanwhile.
    pub fn note_idle_start(&mut self) {
        self.idle_starts += 1;
    }

    #[inline]
    pub fn has_waiters(&self) -> bool {
        self.queue.has_lines()
    }

    /// Someone for whom there is room now.
    pub fn next_waiter(&mut self, now: Micros) -> Option<Waiter> {
        // One free permit must not let in a whole queue of runs that sleep for a moment, and then all need one.
        if self.idle_starts as f32 >= self.places.lanes[LaneId::HOME].limit.size() {
            return None;
        }
        let mut after = None;
        while let Some(id) = self.queue.next_lane(after).filter(|_| !self.is_full(LaneId::HOME)) {
            if self.is_full(id) {
                after = Some(id);
                continue;
            }
            let (rank, waiter) = self.queue.take_first(id, self.is_refusing(id, now));
            let Some(other) = self.first_full(&waiter.route) else { return Some(waiter) };
            self.queue.put_back(other, rank, waiter);
        }
        None
    }

    /// Whether it is time to look for runs that hold a permit while their ends wait.
    pub fn is_sweep_due(&mut self, now: Micros) -> bool {
        let is_due = now >= self.next_sweep && (self.places.may_have_full_lane || self.is_full(LaneId::HOME));
        self.next_sweep = if is_due { now + places::LONGEST_END / 4 } else { self.next_sweep };
        is_due
    }

    pub fn tick(&mut self, context: &mut Context) {
        self.idle_starts = 0;
        for (id, waiter) in self.queue.tick(context.now) {
            self.refuse(id, waiter, context);
        }
        if self.places.may_have_full_lane || self.places.has_runs_outside() {
            self.places.may_have_full_lane = self.places.lanes.iter().any(|id| self.is_full(id));
        }
    }

    /// The runs that wait for one external system may fill half of the room that others have left.
    fn is_full(&self, id: LaneId) -> bool {
        let lane = &self.places.lanes[id];
        lane.limit.is_reached() || (lane.outside > 0 && lane.outside >= self.room) || self.is_shut(id)
    }

    fn is_shut(&self, id: LaneId) -> bool {
        self.places.lanes[id].silence.since.is_some() && self.places.has_enough_overdue()
    }

    fn first_full(&self, route: &Route) -> Option<LaneId> {
        route.lanes.iter().copied().find(|&id| self.is_full(id))
    }

    fn is_refusing(&self, id: LaneId, now: Micros) -> bool {
        self.places.lanes[id].last_refusal.is_some_and(|last| now - last < REFUSING_FOR)
    }

    fn longest_line(&self, id: LaneId, now: Micros) -> usize {
        let lane = &self.places.lanes[id];
        if self.is_shut(id) && lane.silence.length(now) >= queue::DEADLINE {
            0
        } else if self.is_refusing(id, now) {
            (LINE_WHILE_REFUSING * lane.limit.used()).ceil() as usize
        } else {
            usize::MAX
        }
    }

    fn refuse(&mut self, id: LaneId, waiter: Waiter, context: &mut Context) {
        self.places.lanes[id].last_refusal = Some(context.now);
        self.queue.note_refusal(&waiter, context.now);
        let why = match id {
            LaneId::HOME => Unavailable::Saturated,
            _ if self.places.lanes[id].silence.since.is_some() => Unavailable::SilentShard,
            _ if self.is_full(id) => Unavailable::SlowShard,
            // It has since been kept out by the home's own limit.
            _ => Unavailable::Saturated,
        };
        context.respond(waiter.client, Response::Unavailable(why));
    }
}
