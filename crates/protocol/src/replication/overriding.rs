//! The operator's override, which lets a recovery election pass without a replica that does not answer, and that
//! replica's return.
//!
//! It may come back with commits that the shard has given up. Raft never questions a committed entry: the replica would
//! keep them, and acknowledge the leader's other entries at the same indexes without holding them.

use super::{
    Replica,
    message::{RaftKind, RaftMessage},
};
use crate::{Incarnation, NodeId, SECOND, context::Context};

/// An override's term lies this far above all known ones, clear of any that a missing replica may have used.
pub const OVERRIDE_TERMS: Incarnation = 1 << 20;

impl Replica {
    pub(super) fn allow_override(&mut self, context: &mut Context) {
        if !self.has_leader(context) {
            self.recovery_elections.overridden_until = context.now + 5 * SECOND + context.settings.election_span();
        }
    }

    /// A replica that missed an override must rejoin, as if it had restarted, so that its commits are looked at.
    pub(super) fn distrust_if_overridden(&mut self, leader: NodeId, term: Incarnation, context: &mut Context) {
        if self.rejoin.is_trusted && term >= self.consensus.last().term + OVERRIDE_TERMS / 2 {
            let heartbeat = RaftMessage::new(RaftKind::Heartbeat, term, Default::default());
            self.consensus.append_silently(leader, heartbeat, context.now);
            self.set_trusted(false, context);
        }
    }

    /// Whether the leader has an entry of a later term where this replica has a commit. Only an override does that.
    pub(super) fn has_overridden_commits(&self, append: &RaftMessage) -> bool {
        append.at.index <= self.consensus.commit() && append.at.term > self.consensus.last().term
    }
}
