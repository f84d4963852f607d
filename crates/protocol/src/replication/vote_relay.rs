//! Carrying one election's votes round a cut link.
//!
//! Of four voters with one dead, or five with two, all three others must agree. If a link between two of them is cut, only
//! the third can win, and not while one of the two has a better log. So that one asks across the cut, by a relay. It cannot commit and
//! soon steps down, but by then the third has its entries.
//!
//! A pair needs more than votes. Until the entry that gives it a third voter is known to have committed, both must acknowledge
//! everything. So a pair whose link is cut relays all its Raft messages.
//!
//! Only the way that a message takes is changed, so nothing here bears on safety.

use super::consensus::Consensus;
use crate::{
    Micros, NodeId, SECOND,
    context::Context,
    message::{RaftKind, RaftMessage, ReplicaMessage},
};

/// Long enough for an election on slow disks. Afterwards the rival must have its turn, or be refused again.
const AFTER_A_REFUSAL: Micros = 10 * SECOND;
/// A working link commits a change of members well within this.
const STUCK_AFTER: Micros = 2 * SECOND;

#[derive(Default)]
pub struct VoteRelay {
    /// Until when this replica asks by a relay those whom it cannot reach.
    asks_until: Micros,
    /// Whose last request came by a relay. Any other that is out of reach may be unable to hear, and should not win.
    asker: Option<NodeId>,
    /// Since when a pair has been in force. Four voters count only once the log names a fifth.
    awaits_third_since: Option<Micros>,
    /// The other voter of a pair that is stuck so, if it is heard only by a relay.
    cut_off_partner: Option<NodeId>,
}

impl VoteRelay {
    pub fn tick(&mut self, consensus: &Consensus, context: &Context) {
        let (members, now) = (consensus.members(), context.now);
        let awaits_third = members.suspended().is_some()
            && members.voters.contains(&context.id)
            && (members.voters.len() == 2 || consensus.newest_members().suspended().is_none());
        self.awaits_third_since = awaits_third.then(|| self.awaits_third_since.unwrap_or(now));
        let is_stuck = self.awaits_third_since.is_some_and(|since| now - since >= STUCK_AFTER);
        let is_cut_off = |voter| context.health.is_unreachable(voter) && now - context.last_heard(voter) < STUCK_AFTER;
        self.cut_off_partner = members.voters.iter().copied().find(|&voter| is_stuck && is_cut_off(voter));
    }

    pub fn unwrap(
        &mut self,
        from: NodeId,
        message: ReplicaMessage,
        consensus: &Consensus,
        context: &Context,
    ) -> ReplicaMessage {
        let (message, is_relayed) = match message {
            ReplicaMessage::Ballot(message) => (message, true),
            ReplicaMessage::Raft(message) => (message, false),
            other => return other,
        };
        if matches!(message.kind, RaftKind::PreVote | RaftKind::Vote) {
            self.asker = if is_relayed { Some(from) } else { self.asker.filter(|&it| it != from) };
            // The point of winning by a relay is to give the rival entries, which a rival that cannot hear never gets.
            let can_hear = !context.health.is_unreachable(from);
            if can_hear && message.at < consensus.last() && consensus.members().majority() > 2 {
                self.asks_until = context.now + AFTER_A_REFUSAL;
            }
        }
        ReplicaMessage::Raft(message)
    }

    pub fn relays_all_to(&self, to: NodeId) -> bool {
        self.cut_off_partner == Some(to)
    }

    pub fn wrap_if_needed(&self, to: NodeId, message: ReplicaMessage, context: &Context) -> ReplicaMessage {
        let goes_round = |message: &RaftMessage| match message.kind {
            _ if self.relays_all_to(to) => true,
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
