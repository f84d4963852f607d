//! Sending to the slower follower in batches.
//!
//! The leader and its quicker follower make a quorum, so nobody waits for the other. It gets every entry all the same, a
//! few milliseconds' worth at a time, and is woken a fifth as often. If the quicker one stalls, this one overtakes it
//! within that time and they change places.

use super::{Replica, ReplicaMessage, message::RaftKind};
use crate::{Micros, NodeId, context::Context};

#[derive(Default)]
pub struct Reserve {
    held: Vec<(NodeId, ReplicaMessage)>,
    since: Micros,
    last_append: Micros,
}

impl Replica {
    fn longest_hold(context: &Context) -> Micros {
        (context.settings.flush / 3).min(3_000)
    }

    /// Sends a message of Raft's, or holds it back.
    pub(super) fn send_thriftily(&mut self, to: NodeId, message: ReplicaMessage, context: &mut Context) {
        let kind = if let ReplicaMessage::Raft(raft) = &message { Some(raft.kind) } else { None };
        if let (Some(RaftKind::Heartbeat), Some(leader)) = (kind, self.leader()) {
            leader.round_trip.sent_heartbeat(context.now);
        }
        if kind == Some(RaftKind::Append) && Some(to) == self.slower_follower(context) {
            // A quiet shard has nothing to batch, and is better off with whichever follower is first.
            let previous = std::mem::replace(&mut self.reserve.last_append, context.now);
            if context.now - previous < Self::longest_hold(context) / 2 {
                if self.reserve.held.is_empty() {
                    self.reserve.since = context.now;
                }
                return self.reserve.held.push((to, message));
            }
        }
        if self.reserve.held.iter().any(|(held_for, _)| *held_for == to) {
            self.release_reserve(context);
        }
        self.send(to, message, context);
    }

    fn slower_follower(&self, context: &Context) -> Option<NodeId> {
        let voters = &self.consensus.members().voters;
        let followers = voters.iter().copied().filter(|&voter| voter != context.id);
        followers.min_by_key(|&follower| self.consensus.matched(follower)).filter(|_| voters.len() == crate::REPLICAS)
    }

    /// It needs no timer of its own: while entries are held, their flushes are under way and will end.
    pub(super) fn release_reserve_if_due(&mut self, context: &mut Context) {
        if context.now - self.reserve.since >= Self::longest_hold(context) {
            self.release_reserve(context);
        }
    }

    fn release_reserve(&mut self, context: &mut Context) {
        for (to, message) in std::mem::take(&mut self.reserve.held) {
            self.send(to, message, context);
        }
    }
}
