//! A home's counts of its runs, for each step that they need on each shard, and for each effect on all shards together.

use rustc_hash::FxHashMap;
use smallvec::SmallVec;

use super::{limit::Limit, silence::Silence};
use crate::{HandlerId, Micros, ShardId, context::Environment, message::Hop};

/// One of several shards may begin with this part of its home's limit. The rest is kept for the runs that do not need that shard.
const SHARE_OF_ONE_SHARD: f32 = 0.75;

/// An index into [`Lanes`].
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct LaneId(u32);

impl LaneId {
    /// Every run is in it.
    pub const HOME: LaneId = LaneId(0);
}

/// What a run's chains pass.
#[derive(Default)]
pub struct Route {
    /// In order, and each once.
    pub lanes: SmallVec<[LaneId; 12]>,
    steps: u32,
    calls: u32,
}

pub struct Lane {
    pub limit: Limit,
    pub silence: Silence,
    /// It is for an effect on all shards, and so for the external system behind it.
    pub is_external: bool,
    /// Its runs that only wait for that system.
    pub outside: usize,
    pub last_refusal: Option<Micros>,
    /// For an effect on one shard: the lane of its external system.
    external: Option<LaneId>,
}

pub struct Lanes {
    all: Vec<Lane>,
    by_step: FxHashMap<(Option<ShardId>, HandlerId), LaneId>,
}

impl Lanes {
    pub fn new(first_limit: f32) -> Lanes {
        Lanes { all: vec![Lane::new(first_limit)], by_step: FxHashMap::default() }
    }

    pub fn iter(&self) -> impl Iterator<Item = LaneId> + use<> {
        (1..self.all.len() as u32).map(LaneId)
    }

    pub fn route(&mut self, hops: impl Iterator<Item = Hop>, env: &Environment) -> Route {
        let mut route = Route::default();
        for hop in hops {
            let id = self.of_step(hop, env);
            let external = self[id].external;
            (route.steps, route.calls) = (route.steps + 1, route.calls + u32::from(external.is_some()));
            for id in [id].into_iter().chain(external) {
                if !route.lanes.contains(&id) {
                    route.lanes.push(id);
                }
            }
        }
        route
    }

    /// A chain has come back through these hops. Gives how many steps and calls that were.
    pub fn hear(&mut self, hops: impl Iterator<Item = Hop>, env: &Environment) -> (u32, u32) {
        hops.fold((0, 0), |(steps, calls), hop| {
            let id = self.of_step(hop, env);
            self[id].silence.hear(env.now);
            (steps + 1, calls + u32::from(self[id].external.is_some()))
        })
    }

    fn of_step(&mut self, hop: Hop, env: &Environment) -> LaneId {
        if let Some(&id) = self.by_step.get(&(Some(hop.shard), hop.handler)) {
            return id;
        }
        let external = env.catalog.is_effect(hop.handler).then(|| {
            // No number of calls is too many until their waits rise.
            let limit = Limit::with_unknown_base(env.settings.live_runs as f32 * 2.0);
            let lane = Lane { limit, is_external: true, ..Lane::new(0.0) };
            self.find_or_add((None, hop.handler), lane)
        });
        let has_siblings = env.layout.service_tagged(hop.shard, hop.service).shards.len() > 1;
        let share = if has_siblings { SHARE_OF_ONE_SHARD } else { 1.0 } * self[LaneId::HOME].limit.first_size();
        self.find_or_add((Some(hop.shard), hop.handler), Lane { external, ..Lane::new(share) })
    }

    fn find_or_add(&mut self, step: (Option<ShardId>, HandlerId), lane: Lane) -> LaneId {
        *self.by_step.entry(step).or_insert_with(|| {
            self.all.push(lane);
            LaneId(self.all.len() as u32 - 1)
        })
    }
}

impl Lane {
    fn new(first_limit: f32) -> Lane {
        let (limit, silence) = (Limit::new(first_limit), Silence::default());
        Lane { limit, silence, is_external: false, outside: 0, last_refusal: None, external: None }
    }
}

impl Route {
    /// Were its chains to go one after another.
    pub fn length(&self) -> (u32, u32) {
        (self.steps, self.calls)
    }
}

impl std::ops::Index<LaneId> for Lanes {
    type Output = Lane;

    fn index(&self, id: LaneId) -> &Lane {
        &self.all[id.0 as usize]
    }
}

impl std::ops::IndexMut<LaneId> for Lanes {
    fn index_mut(&mut self, id: LaneId) -> &mut Lane {
        &mut self.all[id.0 as usize]
    }
}
