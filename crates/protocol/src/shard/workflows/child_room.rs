//! How many runs a shard may hold when a child is to start.
//!
//! With one limit for all, runs that each wait for a child could fill it, and then none could end. So the room comes
//! in tiers, and a child may go one tier above its parent. The runs of the highest tier in use can then always go on,
//! and their ends free the one below. A child goes up only if it must, so a long line of ancestors uses up no tiers.

use crate::{
    Event, Micros, SECOND, ShardId,
    application::Purpose,
    context::{Context, Environment},
};

const WARNING_INTERVAL: Micros = 5 * SECOND;

#[derive(Default)]
pub struct ChildRoom {
    /// Since the last warning.
    put_off: usize,
    next_warning: Micros,
}

pub fn has_room_in(tier: u8, live: usize, env: &Environment) -> bool {
    let of_clients = env.settings.live_runs;
    match tier {
        0 => live < of_clients,
        tier => live + of_clients.div_ceil(tier.into()) < 3 * of_clients,
    }
}

impl ChildRoom {
    /// Gives the child's tier. A child that is put off is not lost: its parent sends it again.
    pub fn admit(&mut self, parent_tier: u8, purpose: Purpose, live: usize, env: &Environment) -> Option<u8> {
        let of_clients = env.settings.live_runs;
        let has_room = |&tier: &u8| has_room_in(tier, live, env);
        let highest = parent_tier.saturating_add(1);
        let tier = match purpose {
            // Nobody waits for its end, so it owes its parent's tier nothing.
            Purpose::Start => (0..=highest).find(has_room),
            Purpose::AwaitEnd => (parent_tier.max(1)..=highest).find(has_room),
            // A cancellation starts its child too, and is how an operator makes room.
            Purpose::Cancel => (live < 3 * of_clients).then_some(highest),
        };
        self.put_off += usize::from(tier.is_none());
        tier
    }

    pub fn warn_if_due(&mut self, shard: ShardId, context: &mut Context) {
        if self.put_off > 0 && context.now >= self.next_warning {
            self.next_warning = context.now + WARNING_INTERVAL;
            context.report(Event::ChildrenPutOff { shard, times: std::mem::take(&mut self.put_off) });
        }
    }
}
