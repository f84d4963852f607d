//! Carrying one election's votes round a cut link.
//!
//! Of four voters with one dead, all three others must agree. If a link between two of them is cut, only the third can
//! win, and not while one of the two has a better log. So that one asks across the cut, by a relay. It cannot commit and
//! soon steps down, but by then the third has its entries.
//!
//! Only the way that a message takes is changed, so nothing here bears on safety.

use super::consensus::Consensus;
use crate::{
    Micros, NodeId, SECOND,
    context::Context,
    log::QUORUMS,
    message::{RaftKind, RaftMessage, ReplicaMessage},
};

/// Long enough for an election on slow disks. Afterwards the rival must have its turn, or be refused again.
const AFTER_A_REFUSAL: Micros = 10 * SECOND;

#[derive(Default)]
pub struct VoteRelay {
    /// Until when this replica asks by a relay those whom it cannot reach.
    asks_until: Micros,
    /// Whose last request came by a relay. Any other that is out of reach may be unable to hear, and should not win.
    asker: Option<NodeId>,
}

impl VoteRelay {
    pub fn unwrap(
        &mut self,
        from: NodeId,
        message: ReplicaMessage,
        consensus: &Consensus,
        now: Micros,
    ) -> ReplicaMessage {
        let (message, is_relayed) = match message {
            ReplicaMessage::Ballot(message) => (message, true),
            ReplicaMessage::Raft(message) => (message, false),
            other => return other,
        };
        if matches!(message.kind, RaftKind::PreVote | RaftKind::Vote) {
            self.asker = if is_relayed { Some(from) } else { self.asker.filter(|&it| it != from) };
            if message.at < consensus.last() && QUORUMS.has_extra_voter(consensus.members()) {
                self.asks_until = now + AFTER_A_REFUSAL;
            }
        }
        ReplicaMessage::Raft(message)
    }

    pub fn wrap_if_needed(&self, to: NodeId, message: ReplicaMessage, context: &Context) -> ReplicaMessage {
        let goes_round = |message: &RaftMessage| match message.kind {
            RaftKind::PreVote | RaftKind::Vote => context.now < self.asks_until && context.health.is_unreachable(to),
            RaftKind::PreVoteResponse | RaftKind::VoteResponse => self.asker == Some(to),
            _ => false,
        };
        match message {
            ReplicaMessage::Raft(message) if goes_round(&message) => ReplicaMessage::Ballot(message),
            other => other,
        }
    }
}
