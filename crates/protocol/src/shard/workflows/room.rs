//! How much a shard's live runs may hold, going by memory.
//!
//! Every replica holds them, so the room is that of the replica with the least, and a node's homes share its memory
//! whether it leads them or not. How full the room is comes out in places, as if it had
//! [`live_runs`](crate::Settings::live_runs) of them, so that the rules for starts, signals and children serve for both.

use std::collections::BTreeMap;

use crate::{NodeId, ShardId, context::Environment};

/// Starts stop at this part of the memory, and signals at three times that. What a run holds is there about five times:
/// in its journal, with its code, and in the checkpoints that are being made and saved.
const PART_OF_MEMORY: usize = 32;
/// What a run and a line of its journal take even if they are empty, before that multiple.
const BYTES_OF_A_RUN: usize = 1 << 10;
pub const BYTES_OF_A_LINE: usize = 32;

#[derive(Default)]
pub struct Room {
    /// The nodes that may hold the shard, each with how many homes it has, as of that version of the layout.
    holders: Vec<(NodeId, usize)>,
    version: Option<u32>,
    runs: usize,
    inputs: usize,
    gathered: usize,
    /// How many runs each tier of children has.
    tiers: BTreeMap<u8, usize>,
}

impl Room {
    pub fn new(shard: ShardId, env: &Environment) -> Room {
        let mut room = Room::default();
        room.follow_layout(shard, env);
        room
    }

    pub fn follow_layout(&mut self, shard: ShardId, env: &Environment) {
        let layout = &env.layout;
        if self.version.replace(layout.version) == Some(layout.version) {
            return;
        }
        let homes = layout.shards_of(|service| env.catalog.has_homes_in(service));
        let homes: Vec<_> = homes.into_iter().map(|home| layout.shard(home)).collect();
        let count = |node| (node, homes.iter().filter(|home| home.preferred.contains(&node)).count().max(1));
        self.holders = layout.shard(shard).preferred.iter().copied().map(count).collect();
    }

    pub fn enter(&mut self, input: usize, tier: u8) {
        *self.tiers.entry(tier).or_default() += 1;
        (self.runs, self.inputs) = (self.runs + 1, self.inputs + input);
    }

    /// A run's count never falls: while it is paused or waits to be replayed, its journal is still there.
    pub fn gather(&mut self, counted: &mut usize, bytes: usize) {
        self.gathered += bytes.saturating_sub(*counted);
        *counted = bytes.max(*counted);
    }

    pub fn leave(&mut self, input: usize, tier: u8, gathered: usize) {
        self.tiers.entry(tier).and_modify(|runs| *runs -= 1);
        (self.runs, self.inputs, self.gathered) = (self.runs - 1, self.inputs - input, self.gathered - gathered);
    }

    pub fn places_taken(&self, env: &Environment) -> usize {
        self.places_for(self.inputs + self.gathered, env)
    }

    /// Whether its runs have gathered so many rooms, or take one more with their inputs.
    pub fn has_filled(&self, rooms: usize, left_out: usize, env: &Environment) -> bool {
        let (gathered, room) = (self.gathered - left_out, self.size(env));
        gathered >= rooms * room || gathered + self.inputs + self.runs * BYTES_OF_A_RUN >= (rooms + 1) * room
    }

    /// For children. What their parents have gathered must not keep them out, or neither could end.
    pub fn places_taken_by_starts(&self, env: &Environment) -> usize {
        self.places_for(self.inputs, env)
    }

    pub fn has_runs_above(&self, tier: u8) -> bool {
        self.tiers.iter().any(|(&other, &runs)| other > tier && runs > 0)
    }

    fn places_for(&self, bytes: usize, env: &Environment) -> usize {
        self.places_of(self.runs, bytes, env)
    }

    /// What so many runs take, if they hold so many bytes together.
    pub fn places_of(&self, runs: usize, bytes: usize, env: &Environment) -> usize {
        (bytes + runs * BYTES_OF_A_RUN).saturating_mul(env.settings.live_runs) / self.size(env)
    }

    fn size(&self, env: &Environment) -> usize {
        let share = |&(node, homes): &(NodeId, usize)| env.health.memory(node).unwrap_or(env.memory) / homes;
        (self.holders.iter().map(share).fold(env.memory, usize::min) / PART_OF_MEMORY).max(1)
    }
}
