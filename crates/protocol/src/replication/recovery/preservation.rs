//! Never deleting the only copy.
//!
//! A replica drops its data when it is damaged, retired or overridden. Any of those decisions can be wrong, or be
//! reached on all replicas at once. So unless the shard is known to hold all that the replica does, the store is
//! first told to preserve the data for inspection. Only an operator removes it from there, or puts it back.

use super::{Recovery, divergence::leaves_out};
use crate::{
    Incarnation, Point,
    context::Context,
    log::{EntryId, Members},
    message::RaftMessage,
    replication::{consensus::Consensus, snapshot::Checkpoints},
    speculation::Fate,
    state_machine::Head,
};

pub const OVERRIDDEN: &str = "an override has given up some of its work, though perhaps none that was acknowledged";

impl Recovery {
    /// For a replica that these members have replaced. Their leader has just told it of its cuts.
    pub fn preserve_unless_held_by(
        &self,
        members: &Members,
        consensus: &Consensus,
        checkpoints: &mut Checkpoints,
        context: &mut Context,
    ) {
        let term = context.fates.descriptor(self.shard).incarnation.max(members.version.term);
        let is_held = |EntryId { term: incarnation, index }| {
            // A leader holds all the entries of its own term, and the log before its change of members.
            incarnation == term
                || (incarnation == members.version.term && index <= members.version.index)
                || context.fates.of_point(Point { shard: self.shard, incarnation, index }) == Fate::Durable
        };
        let own = self.last_that_may_be_confirmed(term, consensus);
        if own.index > 0 && !is_held(own) {
            checkpoints.preserve("it was replaced, and may hold work that its successors lack", consensus, context);
        }
    }

    /// For a replica that is about to install this checkpoint.
    pub fn preserve_if_left_out_of(
        &self,
        checkpoint: &Head,
        consensus: &Consensus,
        checkpoints: &mut Checkpoints,
        context: &mut Context,
    ) {
        if leaves_out(checkpoint, self.last_that_may_be_confirmed(consensus.term(), consensus)) {
            checkpoints.preserve(OVERRIDDEN, consensus, context);
        }
    }

    /// Says whether the replica may take this append yet. The log and the store are written apart, so it overwrites
    /// nothing that may be confirmed until the store has answered.
    pub(super) fn preserve_what_is_overwritten(
        &mut self,
        append: &RaftMessage,
        consensus: &Consensus,
        checkpoints: &mut Checkpoints,
        context: &mut Context,
    ) -> bool {
        let (commit, own) = (consensus.commit(), self.last_that_may_be_confirmed(append.term, consensus));
        let replaces = |id: EntryId| commit < id.index && id.index <= own.index && !consensus.holds(id);
        let is_taken = append.term >= consensus.term() && consensus.holds(append.at);
        if !is_taken || !append.entries.iter().any(|entry| replaces(entry.id)) {
            return true;
        } else if self.preserved_up_to.replace(own) != Some(own) {
            checkpoints.preserve(OVERRIDDEN, consensus, context);
        }
        checkpoints.unanswered() == 0
    }

    /// A replica hears of commits late. An election keeps them all the same, but an override need not.
    fn last_that_may_be_confirmed(&self, leaders_term: Incarnation, consensus: &Consensus) -> EntryId {
        if self.overrides.may_have_missed_one(leaders_term, consensus) {
            consensus.last()
        } else {
            consensus.last_committed()
        }
    }
}
