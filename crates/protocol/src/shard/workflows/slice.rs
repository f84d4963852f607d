//! How much one shard's workflows may do before the thread's other shards, and its pings, get a turn.
//!
//! The protocol cannot time itself, so it counts. A unit is about one wait of a workflow, or one line of its journal.
//! Whatever finds the slice spent stays in its queue, and one run's action is never cut in two. A replay may be.

use crate::{Micros, ShardId, context::Environment, visit};

#[derive(Default)]
pub struct Slice {
    /// The clock stands still during a turn, and so names it.
    turn: Option<Micros>,
    left: usize,
}

impl Slice {
    pub fn spend(&mut self, units: usize, env: &Environment) {
        *self = Slice { turn: Some(env.now), left: self.left(env).saturating_sub(units) };
    }

    /// Whether this turn has room for more of the shard's work.
    pub fn has_time(&self, shard: ShardId, env: &Environment) -> bool {
        self.left(env) > 0 && !visit::is_overdue(shard)
    }

    fn left(&self, env: &Environment) -> usize {
        if self.turn == Some(env.now) { self.left } else { env.settings.slice_units }
    }

    /// In the last turn that anything was spent in, even nothing.
    pub fn was_used_up(&self) -> bool {
        self.left == 0
    }
}
