//! No verdict deletes the only copy.
//!
//! A replica drops its data when it is damaged, retired or overridden, and any of those verdicts can be wrong, or be
//! reached on all three replicas at once. So unless the shard is known to hold all that the replica does, the store is
//! first told to keep it apart. Only an operator removes it from there, or puts it back.

use super::{DiskRecord, EntryId, Members, Replica, checkpoint::Asked, message::RaftMessage};
use crate::{Point, StoreChange, codec, context::Context, speculation::Fate, state_machine::Head};

pub(super) const OVERRIDDEN: &str = "an override has given up some of its work";

impl Replica {
    pub(super) fn set_aside(&mut self, why: &str, context: &mut Context) {
        if self.consensus.last().index > 0 {
            self.set_aside_with(self.consensus.written_after(self.checkpoints.saved_index()), why, context);
        }
    }

    pub(super) fn set_aside_with(&mut self, log: DiskRecord, why: &str, context: &mut Context) {
        let why = format!("{}: {why}", context.layout.shard(self.shard).name);
        self.ask_store(Asked::Staging, StoreChange::SetAside { why, log: codec::encode(&log) }, context);
    }

    /// For a replica that these members have replaced. Their leader has just told it of its cuts.
    pub(super) fn set_aside_unless_held_by(&mut self, members: &Members, context: &mut Context) {
        let term = context.fates.descriptor(self.shard).incarnation.max(members.version.term);
        let is_held = |EntryId { term: incarnation, index }| {
            // A leader holds all the entries of its own term, and the log before its change of members.
            incarnation == term
                || (incarnation == members.version.term && index <= members.version.index)
                || context.fates.of_point(Point { shard: self.shard, incarnation, index }) == Fate::Durable
        };
        let own = self.last_that_may_be_confirmed(term);
        if own.index > 0 && !is_held(own) {
            self.set_aside("it was replaced, and may hold work that its successors lack", context);
        }
    }

    /// For a replica that is about to install this checkpoint.
    pub(super) fn set_aside_if_left_out_of(&mut self, head: &Head, context: &mut Context) {
        let own = self.last_that_may_be_confirmed(self.consensus.term());
        let mut ends = head.cuts.iter().copied().chain([(head.last.term, head.last.index)]);
        if own.index > 0 && !ends.any(|(term, end)| term == own.term && own.index <= end) {
            self.set_aside(OVERRIDDEN, context);
        }
    }

    /// Says whether the replica may take this append yet. The log and the store are written apart, so it overwrites
    /// nothing that may be confirmed until the store has answered.
    pub(super) fn keep_what_is_overwritten(&mut self, append: &RaftMessage, context: &mut Context) -> bool {
        let (commit, own) = (self.consensus.commit(), self.last_that_may_be_confirmed(append.term));
        let replaces = |id: EntryId| commit < id.index && id.index <= own.index && !self.consensus.holds(id);
        let is_taken = append.term >= self.consensus.term() && self.consensus.holds(append.at);
        if !is_taken || !append.entries.iter().any(|entry| replaces(entry.id)) {
            return true;
        } else if self.overriding.set_aside_up_to.replace(own) != Some(own) {
            self.set_aside(OVERRIDDEN, context);
        }
        self.checkpoints.unanswered() == 0
    }

    /// A replica hears of commits late. An election keeps them all the same, but an override need not.
    fn last_that_may_be_confirmed(&self, leaders_term: u64) -> EntryId {
        if self.may_have_missed_override(leaders_term) {
            self.consensus.last()
        } else {
            self.consensus.last_committed()
        }
    }
}
