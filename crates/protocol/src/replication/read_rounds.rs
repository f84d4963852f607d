//! The rounds of messages by which a leader learns, with no write, that a quorum still follows it. Its reads wait for them.
//!
//! A follower answers exactly when it would acknowledge an entry, so the answers prove what that entry's commit would.

use std::collections::BTreeMap;

use super::Replica;
use crate::{Incarnation, NodeId, context::Context, message::ReplicaMessage};

/// The last round that each follower has answered, with its term.
#[derive(Default)]
pub(super) struct ReadRounds(BTreeMap<NodeId, (Incarnation, u64)>);

impl Replica {
    pub(super) fn begin_read_round_if_wanted(&mut self, context: &mut Context) {
        let Some(round) = self.leading.as_mut().and_then(|leader| leader.begin_read_round()) else { return };
        let own = context.id;
        for follower in self.consensus.members().all().filter(|&member| member != own) {
            context.send_to_replica(follower, self.shard, ReplicaMessage::ReadRound { term: self.led, round });
        }
    }

    pub(super) fn answer_read_round(&self, leader: NodeId, (term, round): (Incarnation, u64), context: &mut Context) {
        let is_followed = self.consensus.term() == term && self.consensus.other_leader() == Some(leader);
        if (self.recovery.may_vote() && is_followed) || crate::mutant("any-replica-confirms-a-read") {
            context.send_to_replica(leader, self.shard, ReplicaMessage::ReadRoundAnswer { term, round });
        }
    }

    pub(super) fn take_read_round_answer(&mut self, from: NodeId, answer: (Incarnation, u64), context: &mut Context) {
        let (answers, own) = (&mut self.read_rounds.0, context.id);
        answers.entry(from).and_modify(|last| *last = answer.max(*last)).or_insert(answer);
        let have_answered = answers.iter().filter(|(_, last)| last.0 == answer.0 && last.1 >= answer.1);
        if answer.0 == self.led && self.consensus.is_quorum(have_answered.map(|(&node, _)| node).chain([own])) {
            self.with_any_leader(context, |leader, context| leader.confirm_read_round(answer.1, context));
        }
    }
}
