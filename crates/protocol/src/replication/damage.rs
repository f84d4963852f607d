//! A replica whose saved rows are damaged starts over, as if it alone had crashed and come back with an empty disk.
//!
//! A failed read passes as "absent", so nothing that follows from it may be seen. From that read until the replica has
//! been dropped, its thread logs nothing and sends nothing. The thread's other replicas only lose a few messages.

use super::Replica;
use crate::{Event, context::Context};

impl Replica {
    pub fn drop_damaged_state(&mut self, reason: String, context: &mut Context) {
        self.depose(context);
        // Some of them are about to be withdrawn, and would be under way for ever.
        self.past_calls = Default::default();
        self.checkpoints.disregard_unanswered(context.withdraw_outputs_of(self.shard));
        context.report(Event::Damaged { shard: self.shard, reason });
        self.start_over(context);
    }
}
