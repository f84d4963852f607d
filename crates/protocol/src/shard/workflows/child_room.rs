//! How many runs a shard may hold when a child is to start.
//!
//! With one limit for all, runs that each wait for a child could fill it, and then none could end. So each generation
//! has some room that no earlier one can take. The latest always gets to run, and its end frees the one before.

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

impl ChildRoom {
    /// A child that is put off is not lost: its parent sends it again.
    pub fn admits(&mut self, generation: u8, purpose: Purpose, live: usize, env: &Environment) -> bool {
        let of_clients = env.settings.live_runs;
        // A cancellation starts its child too, and is how an operator makes room.
        let kept_back = if purpose == Purpose::Cancel { 0 } else { of_clients.div_ceil(generation.into()) };
        let has_room = live + kept_back < 3 * of_clients;
        self.put_off += usize::from(!has_room);
        has_room
    }

    pub fn warn_if_due(&mut self, shard: ShardId, context: &mut Context) {
        if self.put_off > 0 && context.now >= self.next_warning {
            self.next_warning = context.now + WARNING_INTERVAL;
            context.report(Event::ChildrenPutOff { shard, times: std::mem::take(&mut self.put_off) });
        }
    }
}
