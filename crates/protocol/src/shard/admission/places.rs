//! Counts the runs that are under way, and tells the limits how long each has waited.

use super::{
    base_latency,
    lanes::{LaneId, Lanes, Route},
    limit::{Limit, Sample, TARGET},
};
use crate::{MILLISECOND, Micros, SECOND, context::Environment, message::Hop};

/// A run that is late for longer waits for something other than its turn, even if all its shards answer others.
const LONGEST_QUEUE: Micros = 2 * SECOND;
/// For so long after a late run, the home is taken to have a queue.
const QUEUED_FOR: Micros = SECOND;
/// Less than the queue's deadline, so that nobody is refused for runs that only wait to end.
pub const LONGEST_END: Micros = SECOND;
/// The queue that runs may make whose timers have rung. Others that are due wait as timers, which holds up nobody.
const TARGET_OF_THE_WOKEN: Micros = 10 * MILLISECOND;

/// A run's claim on the limits, from when it starts or wakes until it ends or waits for something else.
pub struct Place {
    state: State,
    /// Of the chains that it has sent together.
    route: Route,
    permits: f32,
    /// When it last got on.
    since: Micros,
    /// The route is not the run's first, and so was not known when the run was let in.
    pub is_later: bool,
    /// A timer has woken the run.
    is_woken: bool,
    has_chains_out: bool,
    /// A chain has gone all its way, and so has met every queue on the route.
    has_passed: bool,
    /// Its longest waits: on this route, on this route with the time of outside calls, and on any route.
    wait: Micros,
    wait_with_calls: Micros,
    longest_wait: Micros,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum State {
    /// It counts in every lane of its route, and in the home's.
    UnderWay,
    /// It only waits for a slow external system, and counts for that alone.
    Outside,
    /// It waits for a silent shard. Such runs have a bound of their own, so as not to keep others out.
    Overdue,
}

/// How a chain came back.
pub struct Return {
    pub took: Micros,
    /// The part of that which it spent in outside calls, or in workers.
    pub outside: Micros,
    pub has_passed: bool,
}

pub struct Places {
    pub lanes: Lanes,
    /// Those of the runs under way that timers have woken.
    woken: Limit,
    overdue: usize,
    outside: usize,
    queued_until: Micros,
    /// Some lane other than the home's may be full. Until then, a start's route need not be known.
    pub may_have_full_lane: bool,
}

impl Places {
    pub fn new(first_limit: f32) -> Places {
        let (lanes, woken) = (Lanes::new(first_limit), Limit::with_target(first_limit, TARGET_OF_THE_WOKEN));
        Places { lanes, woken, overdue: 0, outside: 0, queued_until: 0, may_have_full_lane: false }
    }

    /// Timers may always have as many runs under way as clients do, so a queue that clients have made does not starve them.
    pub fn may_wake(&self) -> bool {
        !self.woken.is_reached() || 2.0 * self.woken.used() < self.lanes[LaneId::HOME].limit.used()
    }

    pub fn note_woken(&mut self, place: &mut Place) {
        self.count(place, false);
        place.is_woken = true;
        self.count(place, true);
    }

    /// In a bad enough overload every shard seems silent. If that let runs in freely, it would never end.
    pub fn has_enough_overdue(&self) -> bool {
        let limit = &self.lanes[LaneId::HOME].limit;
        self.overdue as f32 >= limit.size().max(limit.first_size())
    }

    pub fn has_runs_outside(&self) -> bool {
        self.outside > 0
    }

    pub fn full_lane_of(&self, place: &Place) -> Option<LaneId> {
        place.route.lanes.iter().copied().find(|&id| self.lanes[id].limit.is_reached())
    }

    pub fn enter(&mut self, hops: impl Iterator<Item = Hop>, env: &Environment) -> Place {
        let route = self.lanes.route(hops, env);
        let is_doomed = route.lanes.iter().any(|&id| self.lanes[id].silence.since.is_some());
        let place = Place {
            state: if is_doomed { State::Overdue } else { State::UnderWay },
            permits: base_latency::permits_for(route.length(), env),
            has_chains_out: !route.lanes.is_empty(),
            route,
            since: env.now,
            is_later: false,
            is_woken: false,
            has_passed: false,
            wait: 0,
            wait_with_calls: 0,
            longest_wait: 0,
        };
        self.count(&place, true);
        place
    }

    /// The run's earlier chains are back, and its next go along these hops.
    pub fn change_route(&mut self, place: &mut Place, hops: impl Iterator<Item = Hop>, env: &Environment) {
        self.tell_lanes(place, env.now);
        self.count(place, false);
        let is_later = place.is_later || place.has_passed;
        let is_woken = place.is_woken;
        *place = Place { longest_wait: place.longest_wait, is_later, ..self.enter(hops, env) };
        if is_woken {
            self.note_woken(place);
        }
    }

    /// The run has got on, and may or may not be left with chains to wait for.
    pub fn go_on(&mut self, place: &mut Place, has_chains_out: bool, env: &Environment) {
        if !std::mem::replace(&mut place.has_chains_out, has_chains_out) {
            let wait = (env.now - place.since).saturating_sub(base_latency::allowed_at_home(env));
            place.note_wait(wait, wait);
        }
        place.since = env.now;
    }

    /// A chain is back, which has been through these hops.
    pub fn note_return(
        &mut self,
        place: Option<&mut Place>,
        through: impl Iterator<Item = Hop>,
        back: Return,
        env: &Environment,
    ) {
        let length = self.lanes.hear(through, env);
        let Some(place) = place else { return };
        let wait_with_calls = back.took.saturating_sub(base_latency::allowed_to_chain(length, env));
        // Its wait for a turn at a slow external system is not told apart, so only that system is judged by this chain.
        let wait = if place.state == State::Outside { 0 } else { wait_with_calls.saturating_sub(back.outside) };
        place.note_wait(wait, wait_with_calls);
        place.has_passed |= back.has_passed;
    }

    /// One of the run's chains is at an effect whose external system is slow, and has been there for about so long.
    pub fn note_slow_call(&mut self, place: &mut Place, there_for: Micros, env: &Environment) {
        if place.state != State::Outside && place.has_chains_out {
            let allowed = there_for + base_latency::allowed_to_chain(place.route.length(), env);
            let wait = (env.now - place.since).saturating_sub(allowed);
            place.note_wait(wait, 0);
            for &id in &place.route.lanes {
                if self.lanes[id].is_external {
                    break;
                }
                self.lanes[id].silence.hear(env.now);
            }
            self.tell_home(place, env.now);
            self.tell_lanes_where(place, false, env.now);
            self.change_state(place, State::Outside);
        }
    }

    /// A chain that was sent at that time is overdue. If its shards have answered others since, it is only in a queue.
    pub fn note_overdue(&mut self, place: &mut Place, sent: Micros, now: Micros) {
        if place.state != State::UnderWay {
            return;
        }
        let mut is_silent = false;
        for &id in &place.route.lanes {
            let lane = &mut self.lanes[id];
            is_silent |= !lane.is_external && lane.silence.miss(sent, now);
        }
        if is_silent || now - sent >= LONGEST_QUEUE {
            self.change_state(place, State::Overdue);
        }
    }

    /// The run has ended. If its end has long been waiting, it is for a shard that stopped after it had passed the chain on.
    pub fn note_waiting_end(&mut self, place: &mut Place, env: &Environment) {
        if place.state == State::UnderWay && env.now - place.since >= LONGEST_END.max(env.settings.resend_after()) {
            self.change_state(place, State::Overdue);
        }
    }

    /// The run waits for something that is no work of the cluster's. Says whether it has met no queue, though there is one.
    ///
    /// Its real work is then still to come. If its promptness counted, that would make up for any lateness of the work.
    pub fn leave_to_wait(&mut self, place: Place, env: &Environment) -> bool {
        let has_met_no_queue =
            env.now < self.queued_until && place.route.lanes.is_empty() && env.now - place.since < TARGET;
        if has_met_no_queue {
            self.count(&place, false)
        } else {
            self.leave(place, env)
        }
        has_met_no_queue
    }

    /// The run has done what it set out to do.
    pub fn leave(&mut self, mut place: Place, env: &Environment) {
        self.go_on(&mut place, false, env);
        if place.state != State::Outside {
            self.tell_home(&place, env.now);
        }
        self.tell_lanes(&place, env.now);
        self.count(&place, false);
    }

    fn tell_home(&mut self, place: &Place, now: Micros) {
        if place.longest_wait > TARGET {
            self.queued_until = now + QUEUED_FOR;
        }
        let sample = Sample { wait: place.longest_wait, permits: place.permits };
        self.lanes[LaneId::HOME].limit.follow_mean(sample, now);
        if place.is_woken {
            self.woken.follow_mean(sample, now);
        }
    }

    fn tell_lanes(&mut self, place: &Place, now: Micros) {
        if place.has_passed {
            self.tell_lanes_where(place, true, now);
            if place.state != State::Outside {
                self.tell_lanes_where(place, false, now);
            }
        }
    }

    /// A queue that all the home's runs meet is for the home's own limit to deal with.
    fn tell_lanes_where(&mut self, place: &Place, is_external: bool, now: Micros) {
        let common = self.lanes[LaneId::HOME].limit.least_wait();
        let wait = if is_external { place.wait_with_calls } else { place.wait }.saturating_sub(common);
        for &id in &place.route.lanes {
            let lane = &mut self.lanes[id];
            if lane.is_external == is_external {
                lane.limit.follow_least(Sample { wait, permits: place.permits }, now);
                self.may_have_full_lane |= lane.limit.is_reached();
            }
        }
    }

    fn change_state(&mut self, place: &mut Place, state: State) {
        self.count(place, false);
        place.state = state;
        self.count(place, true);
    }

    fn count(&mut self, place: &Place, is_entering: bool) {
        let (step, permits) = if is_entering { (1, place.permits) } else { (-1, -place.permits) };
        match place.state {
            State::Overdue => return self.overdue = self.overdue.wrapping_add_signed(step),
            State::UnderWay => {
                self.lanes[LaneId::HOME].limit.add(permits);
                self.woken.add(if place.is_woken { permits } else { 0.0 });
            }
            State::Outside => self.outside = self.outside.wrapping_add_signed(step),
        }
        for &id in &place.route.lanes {
            let lane = &mut self.lanes[id];
            if place.state == State::UnderWay || lane.is_external {
                lane.limit.add(permits);
                lane.outside = lane.outside.wrapping_add_signed(if place.state == State::Outside { step } else { 0 });
                self.may_have_full_lane |= lane.limit.is_reached();
            }
        }
    }
}

impl Place {
    fn note_wait(&mut self, wait: Micros, wait_with_calls: Micros) {
        self.wait = self.wait.max(wait);
        self.wait_with_calls = self.wait_with_calls.max(wait_with_calls);
        self.longest_wait = self.longest_wait.max(wait);
    }
}
