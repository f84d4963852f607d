//! A replica whose saved rows are damaged starts over, as if it alone had crashed and come back with an empty disk.
//!
//! A failed read passes as "absent", so nothing that follows from it may be seen. From that read until the replica has
//! been dropped, its thread logs nothing and sends nothing. The thread's other replicas only lose a few messages.
//!
//! A replica that has lost rows, or flushes of its node's log, may have acknowledged what it no longer holds. It says so
//! in its reports and its records, until it has caught up. One such disk is safe. Two may have had a commit to themselves.

use super::{DiskRecord, Replica};
use crate::{Event, context::Context};

impl Replica {
    pub fn drop_damaged_state(&mut self, reason: String, context: &mut Context) {
        self.depose(context);
        // Some of them are about to be withdrawn, and would be under way for ever.
        self.past_calls = Default::default();
        self.checkpoints.disregard_unanswered(context.withdraw_outputs_of(self.shard));
        self.set_aside(&reason, context);
        context.report(Event::Damaged { shard: self.shard, reason });
        self.consensus.set_damaged(true);
        self.start_afresh(context);
    }

    /// For a replica that is about to take the term of a shard that exists. With a term, its disk would no longer look
    /// empty after a restart.
    pub(super) fn remember_blank_disk(&mut self) {
        if std::mem::take(&mut self.rejoin.is_blank) {
            self.consensus.set_damaged(true);
        }
    }

    /// At a start, with rows and no record. The rows are sound, but it may have acknowledged more.
    pub(super) fn note_lost_log(&mut self, context: &mut Context) {
        let reason = "the log that follows its rows is missing".into();
        context.report(Event::Damaged { shard: self.shard, reason });
        self.consensus.set_damaged(true);
    }

    /// At a start, with the log that has lost its rows.
    pub(super) fn note_lost_rows(&mut self, log: DiskRecord, context: &mut Context) {
        let reason = "the rows that its log follows are missing";
        self.set_aside_with(log, reason, context);
        context.report(Event::Damaged { shard: self.shard, reason: reason.into() });
        self.consensus.set_damaged(true);
    }
}
