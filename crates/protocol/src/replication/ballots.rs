//! Carrying one election's votes round a cut link.
//!
//! Of four voters with one dead, all three others must agree. If a link between two of them is cut, only the third can
//! win, and not while one of the two has a better log. So that one asks across the cut, by a relay. It cannot commit and
//! soon steps down, but by then the third has its entries.
//!
//! Only the way that a message takes is changed, so nothing here bears on safety.

use super::{RaftKind, RaftMessage, Replica, ReplicaMessage};
use crate::{Micros, NodeId, SECOND, context::Context, log::QUORUMS};

/// Long enough for an election on slow disks. Afterwards the rival must have its turn, or be refused again.
const AFTER_A_REFUSAL: Micros = 10 * SECOND;

#[derive(Default)]
pub struct Ballots {
    /// Until when this replica asks by a relay those whom it cannot reach.
    asks_until: Micros,
    /// Whose last request came by a relay. Any other that is out of reach may be unable to hear, and should not win.
    asker: Option<NodeId>,
}

impl Replica {
    pub(super) fn open_ballot(&mut self, from: NodeId, message: ReplicaMessage, now: Micros) -> ReplicaMessage {
        let (message, is_relayed) = match message {
            ReplicaMessage::Ballot(message) => (message, true),
            ReplicaMessage::Raft(message) => (message, false),
            other => return other,
        };
        if matches!(message.kind, RaftKind::PreVote | RaftKind::Vote) {
            self.ballots.asker = if is_relayed { Some(from) } else { self.ballots.asker.filter(|&it| it != from) };
            if message.at < self.consensus.last() && QUORUMS.has_extra_voter(self.consensus.members()) {
                self.ballots.asks_until = now + AFTER_A_REFUSAL;
            }
        }
        ReplicaMessage::Raft(message)
    }

    pub(super) fn as_ballot_if_needed(&self, to: NodeId, message: ReplicaMessage, context: &Context) -> ReplicaMessage {
        let goes_round = |message: &RaftMessage| match message.kind {
            RaftKind::PreVote | RaftKind::Vote => {
                context.now < self.ballots.asks_until && context.health.is_unreachable(to)
            }
            RaftKind::PreVoteResponse | RaftKind::VoteResponse => self.ballots.asker == Some(to),
            _ => false,
        };
        match message {
            ReplicaMessage::Raft(message) if goes_round(&message) => ReplicaMessage::Ballot(message),
            other => other,
        }
    }
}
