//! The most runs that a home has under way: those that must be, to cover the distance, and a fixed number that may queue.
//!
//! The distance is measured, not guessed from waits, so no queue can widen the bound and no jitter can narrow it. Every
//! home may queue as many as any other, so none is crowded out.

use crate::{MILLISECOND, Micros, ShardId, context::Environment};

/// The runs that may queue for a node's homes between them, for each of its cores. A node that is doing all that it can
/// takes a tenth or a sixth of a second over them.
const QUEUED_FOR_A_CORE: f32 = 192.0;
const LEAST_QUEUED: usize = 128;
/// For jitter, and for the real disk's time.
const MARGIN: f32 = 1.5;
/// How long it takes to forget that runs were going further.
const MEMORY: f32 = (250 * MILLISECOND) as f32;

pub struct Bound {
    queued: usize,
    /// How many runs would be under way if none queued. By Little's law, it is the sum of their times in a unit of time.
    travelling: f32,
    as_of: Micros,
}

impl Bound {
    pub fn new(home: ShardId, env: &Environment) -> Bound {
        let service = &env.layout.services[env.layout.shard(home).service];
        let homes = service.shards.iter().filter(|&&it| env.layout.shard(it).preferred[0] == env.id).count().max(1);
        let queued = LEAST_QUEUED.max((QUEUED_FOR_A_CORE * env.cores) as usize).div_ceil(homes);
        Bound { queued, travelling: 0.0, as_of: env.now }
    }

    pub fn size(&self) -> usize {
        self.queued + self.travelling as usize
    }

    /// The rest is kept for runs that do not need that shard.
    pub fn share_of_one_shard(&self) -> usize {
        self.size() * 3 / 4
    }

    /// Counts a chain that has come back, by what it would have taken with no queue on its way.
    pub fn add_trip(&mut self, steps: usize, outside: Micros, env: &Environment) {
        let hops = steps as u64 + 1;
        let commits = if env.settings.speculate { 2 } else { hops + 1 };
        let inside = hops * env.round_trip / 2 + commits * (env.settings.flush + env.round_trip);
        self.travelling += (MARGIN * inside as f32 + outside as f32) / MEMORY;
    }

    pub fn tick(&mut self, now: Micros) {
        let time = (now - std::mem::replace(&mut self.as_of, now)) as f32;
        self.travelling *= MEMORY / (MEMORY + time);
    }
}
