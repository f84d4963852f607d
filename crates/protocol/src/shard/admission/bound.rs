//! The most runs that a home has under way: those that must be, to cover the distance, and a fixed number that may queue.
//!
//! The distance is measured, not guessed from waits, so no queue can widen the bound and no jitter can narrow it. Every
//! home may queue as many as any other, so none is crowded out.
//!
//! A trip is allowed for as it begins, or a rise in load would have to wait for its first runs to come back. But it
//! earns less than the place that it takes. So if nothing comes back the bound fills, and then runs start only as others end.

use crate::{MILLISECOND, Micros, SECOND, ShardId, context::Environment, message::Hop};

/// The runs that may queue for a node's homes between them, for each of its cores. A node that is doing all that it can
/// takes a tenth or a sixth of a second over them.
const QUEUED_FOR_A_CORE: f32 = 192.0;
const LEAST_QUEUED: usize = 128;
/// Heavy steps would queue for many seconds in that number, and every client would have left. So it gives way at this.
const LONGEST_QUEUE: f32 = (600 * MILLISECOND) as f32;
/// A wait that fewer runs cannot shorten would otherwise cut it to nothing.
const FITTING_AT_LEAST: f32 = 1.0 / 16.0;
/// On a slow disk a call waits for room, then for the flush in flight, and then for its own.
const FLUSHES_FOR_A_CALL: u64 = 5;
/// For jitter, and for the real disk's time.
const MARGIN: f32 = 1.5;
/// How much longer than it takes a trip is remembered. For each such span in a trip, the fixed number may start on trust.
const MEMORY: f32 = (250 * MILLISECOND) as f32;
/// A call that took longer was held up by an outage, which says nothing about the next.
const LONGEST_CALL: Micros = 5 * SECOND;
/// How many trips, or calls, make up what is usual.
const SAMPLES: f32 = 32.0;

/// What a run has to get through, whatever the queues.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Trip {
    /// Of its steps, those that call outside.
    calls: u64,
    steps: u64,
    /// Those among which its time outside is shared: its calls, or else all its steps in workers as one, since they may await.
    waits: u64,
}

impl Trip {
    pub fn along(hops: &[Hop], env: &Environment) -> Trip {
        let calls = hops.iter().filter(|hop| env.catalog.is_effect(hop.handler)).count();
        let waits = if calls > 0 { calls } else { hops.iter().any(|hop| env.catalog.is_remote(hop.handler)).into() };
        Trip { calls: calls as u64, steps: hops.len() as u64, waits: waits as u64 }
    }

    /// Its time inside the cluster. Each call waits for a commit, and so does the run's end.
    fn inside(self, is_first: bool, env: &Environment) -> Micros {
        let hops = self.steps + u64::from(self.steps > 0);
        let commits = u64::from(is_first) + self.calls + if env.settings.speculate { 0 } else { hops };
        hops * env.round_trip / 2 + commits * (env.settings.flush + env.round_trip)
    }
}

pub struct Bound {
    queued: usize,
    /// How many of those fit in the longest queue. For light steps, all.
    fitting: f32,
    /// How many runs would be under way if none queued. By Little's law, it is the sum of their times in a unit of time.
    travelling: f32,
    as_of: Micros,
    usual_trip: f32,
    usual_call: f32,
    /// The most of a place that a call has lately been known to earn.
    earned_by_a_call: f32,
}

impl Bound {
    pub fn new(homes: &[ShardId], env: &Environment) -> Bound {
        let homes = homes.iter().filter(|&&it| env.layout.shard(it).preferred[0] == env.id).count().max(1);
        let queued = LEAST_QUEUED.max((QUEUED_FOR_A_CORE * env.cores) as usize).div_ceil(homes);
        Bound {
            queued,
            fitting: queued as f32,
            travelling: 0.0,
            as_of: env.now,
            usual_trip: 0.0,
            usual_call: 0.0,
            earned_by_a_call: 0.0,
        }
    }

    pub fn size(&self) -> usize {
        self.fitting as usize + self.travelling as usize
    }

    /// Of those that may queue. The rest is kept for runs that do not need that shard.
    pub fn share_of_one_shard(&self) -> usize {
        (self.fitting as usize * 3 / 4).max(1)
    }

    /// Gives the part of a place that the trip has earned. The commit of a run's end is counted with its first trip.
    pub fn begin(&mut self, trip: Trip, is_first: bool, env: &Environment) -> f32 {
        let time = MARGIN * trip.inside(is_first, env) as f32 + trip.waits as f32 * self.usual_call;
        // A trip counts by its length, or a batch of short ones would make the long ones be forgotten early.
        let longer = self.usual_trip.max(time).max(1.0);
        self.usual_trip += (time - self.usual_trip) * (time / longer).max(1.0 / SAMPLES) / SAMPLES;
        let earned = time / (longer + MEMORY);
        self.travelling += earned;
        earned
    }

    /// Of the time that it `took`, it spent so long in `outside` calls.
    pub fn end(&mut self, trip: Trip, took: Micros, outside: Micros, env: &Environment) {
        let unqueued = MARGIN * trip.inside(false, env) as f32
            + (FLUSHES_FOR_A_CALL * trip.calls * env.flush_takes + outside) as f32;
        let queue = (took as f32 - unqueued).max(0.0);
        // Over one trip's time, this scales the number by how much too long or too short the queue is.
        let change = (LONGEST_QUEUE - queue) / LONGEST_QUEUE.max(queue);
        self.fit(self.fitting + change);
        // A chain may have turned back before its call.
        if let Some(call) = outside.checked_div(trip.waits).filter(|&call| call > 0) {
            self.usual_call += (call.min(LONGEST_CALL) as f32 - self.usual_call) / SAMPLES;
        }
    }

    /// If calls turn out to take longer than was known, the runs `under_way` earned too little as they began. Gives
    /// the part of a place that each gets now. Only answers can show that, so a dead outside earns nothing.
    pub fn top_up(&mut self, under_way: usize) -> Option<f32> {
        let more = Some(self.due_to_a_call() - self.earned_by_a_call).filter(|&more| more > 0.0)?;
        self.earned_by_a_call += more;
        self.travelling += more * under_way as f32;
        Some(more)
    }

    fn due_to_a_call(&self) -> f32 {
        self.usual_call / (self.usual_call + MEMORY)
    }

    /// A window has gone while a crowd is at the door, which would fill the whole bound at once. From here the bound
    /// doubles with each trip's time, as in TCP's slow start, for as long as the queue stays short.
    pub fn start_slowly(&mut self, under_way: usize) {
        self.fit(self.fitting.min(2.0 * under_way as f32));
        // These times may have been spent in the outside's own queue, and would let each start pay for nearly another.
        (self.usual_call, self.usual_trip) = (0.0, 0.0);
    }

    fn fit(&mut self, runs: f32) {
        // Only a trip that ends can raise it, so one must always fit.
        let least = (FITTING_AT_LEAST * self.queued as f32).max(1.0);
        self.fitting = runs.clamp(least, self.queued as f32);
    }

    /// Gives the part that is left of what had been earned.
    pub fn tick(&mut self, now: Micros) -> f32 {
        let (time, memory) = ((now - std::mem::replace(&mut self.as_of, now)) as f32, self.usual_trip + MEMORY);
        let left = memory / (memory + time);
        self.travelling *= left;
        self.earned_by_a_call -= (1.0 - left) * (self.earned_by_a_call - self.due_to_a_call());
        left
    }
}
