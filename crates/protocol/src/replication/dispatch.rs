//! Taking each message and order to the part of the replica that it is for.

use super::{
    Replica,
    consensus::Acknowledgement,
    membership::{self, Step},
    proposer::Proposer,
    recovery::Next,
};
use crate::{
    Incarnation, Message, NodeId, ShardId,
    context::Context,
    log::{EntryId, Members},
    message::{
        BatchPart, Chunk, IntentId, LeaderMessage, Order, RaftKind, RaftMessage, Registration, ReplicaMessage, Report,
    },
};

impl Replica {
    pub fn receive(&mut self, from: NodeId, message: ReplicaMessage, context: &mut Context) {
        let mut message = self.vote_relay.unwrap(from, message, &self.consensus, context);
        if self.is_dormant() && !matches!(message, ReplicaMessage::Inquire { .. }) {
            return self.revive_if_wanted(&message, context);
        }
        self.recovery.overrides_mut().hear_of(message.tells_of_override());
        self.recovery.rejoin_if_in_doubt(from, &message, &mut self.consensus, context.now);
        self.refuse_entries_if_held_back(&mut message, context);
        let Replica { consensus, recovery, .. } = self;
        match message {
            ReplicaMessage::Raft(message) => self.take_raft_message(from, message, context),
            ReplicaMessage::Report(report) => self.take_report(from, *report, context),
            ReplicaMessage::AskReport => recovery.report_to(from, consensus, context),
            ReplicaMessage::CatchUp(catch_up) => {
                if recovery.catch_up(from, *catch_up, consensus, &mut self.checkpoints, context) == Next::StartOver {
                    self.start_over(context);
                }
            }
            ReplicaMessage::RecoveryElection(election) => {
                recovery.consider_election(from, *election, consensus, &self.membership)
            }
            ReplicaMessage::Granted(grant) => recovery.count_grant(from, grant, consensus, context),
            ReplicaMessage::Registered(registration) => self.take_registration(*registration, context),
            ReplicaMessage::Init(order) => {
                if recovery.take_init(order, consensus, context) {
                    self.call_recovery_election_if_due(context);
                }
            }
            ReplicaMessage::Override(order) => {
                if recovery.take_override(order, consensus, context) {
                    self.call_recovery_election_if_due(context);
                }
            }
            ReplicaMessage::Offer { term, base, .. } => self.take_offer(from, term, base, context),
            ReplicaMessage::Pull { transfer, number, last_took } => {
                self.snapshot_sender.take_pull(from, transfer, number, last_took, context);
                self.serve_pulls(context)
            }
            ReplicaMessage::OfferIncrement(increment) => self.take_increment_offer(from, increment, context),
            ReplicaMessage::PullIncrement { transfer, base } => {
                if let Some(last) = self.checkpoints.last_increment().filter(|last| last.base == base) {
                    self.snapshot_sender.take_increment_pull((from, transfer), last.index, context);
                    self.serve_pulls(context)
                }
            }
            ReplicaMessage::StillPulling { transfer } => self.snapshot_sender.keep_sending(from, transfer, context.now),
            ReplicaMessage::Chunk(chunk) => self.take_chunk(from, chunk, context),
            ReplicaMessage::Ballot(_) => unreachable!("it has been unwrapped"),
            ReplicaMessage::ReadRound { term, round } => self.answer_read_round(from, (term, round), context),
            ReplicaMessage::ReadRoundAnswer { term, round } => {
                self.take_read_round_answer(from, (term, round), context)
            }
            ReplicaMessage::Stopping => self.let_follower_stop(from, context),
            ReplicaMessage::MayStop(entry) => self.stops.allow_at(entry),
            ReplicaMessage::Fence(fence) => self.take_fence(fence, context),
            ReplicaMessage::FenceAnswer(answer) => self.take_fence_answer(*answer),
            ReplicaMessage::Excuse => self.take_excuse(from, context),
            ReplicaMessage::Inquire { intent, asker } => self.tell_call_status(from, intent, asker, context),
            ReplicaMessage::Retire(members, descriptor) => {
                context.fates.learn_descriptor(*descriptor);
                self.retire(from, *members, context);
            }
        }
        self.follow_consensus(context);
    }

    fn take_raft_message(&mut self, from: NodeId, message: RaftMessage, context: &mut Context) {
        if matches!(message.kind, RaftKind::PreVote | RaftKind::Vote) {
            self.recovery.overrides_mut().note_candidate(from, &message, &self.consensus);
            // A leader that is heard but cannot hear would otherwise keep this replica from voting.
            self.abandon_leader_if_unreachable(context);
            if !self.recovery.may_vote_for(from, message.at) || self.recovery.would_leak_term(&message, &self.consensus)
            {
                return;
            }
        }
        if !self.recovery.may_vote() {
            return self.recovery.overhear(from, &message);
        }
        let is_from_follower = self.is_leading() && message.term == self.led;
        let is_from_leader = self.consensus.step(from, message, context.now);
        if is_from_leader {
            self.recovery.note_leader_heard(context.now);
            if let Some((leader, acknowledgement)) = self.recovery.acknowledgements().take_held_back() {
                self.send(leader, ReplicaMessage::Raft(acknowledgement), context);
            }
        }
        if is_from_leader || is_from_follower {
            self.note_contact(context.now);
        }
    }

    /// For what [`Consensus`](super::consensus::Consensus) has to send.
    pub(super) fn send(&mut self, to: NodeId, message: ReplicaMessage, context: &mut Context) {
        if let ReplicaMessage::Raft(message) = &message
            && !self.recovery.acknowledgements().let_go((to, self.shard), message, &self.consensus, context)
        {
            return;
        }
        context.send_to_replica(to, self.shard, self.vote_relay.wrap_if_needed(to, message, context));
    }

    pub(super) fn acknowledge(&mut self, acknowledgement: Acknowledgement, context: &mut Context) {
        let Acknowledgement { leader, term, index, may_wait } = acknowledgement;
        let part = BatchPart { shard: self.shard, id: EntryId { term, index }, may_wait, entry: None };
        if self.recovery.acknowledgements().let_go(
            (leader, self.shard),
            &part.clone().message(),
            &self.consensus,
            context,
        ) {
            self.send_in_batch(leader, part, context);
        }
    }

    pub(super) fn send_in_batch(&self, to: NodeId, part: BatchPart, context: &mut Context) {
        match self.vote_relay.relays_all_to(to) {
            true => context.send_to_replica(to, self.shard, ReplicaMessage::Ballot(part.message())),
            false => context.send_in_batch(to, part),
        }
    }

    fn take_report(&mut self, from: NodeId, report: Report, context: &mut Context) {
        if self.recovery.is_disputed_by(&report, &self.consensus) {
            // The change need not commit. Once it is in the best log, the pair cannot restart without the disputer.
            let members = Some(self.consensus.members()).filter(|members| members.suspended() == Some(from));
            self.take_step(members.map(|members| Step::Propose(members.reinstated())), context);
            self.recovery.stop_serving(from, &mut self.consensus);
        }
        self.recovery.forget_dispute_if_over(from, &report, &mut self.consensus);
        self.membership.note_report(from, &report, self.consensus.members(), context.now);
        self.give_way_if_short_of(from, &report, context);
        // A leader sends no reports, and one that was quiet would not be missed for a while.
        self.abandon_leader(from, context);
        self.consensus.wake();
        if self.consensus.is_leader() {
            let proposer = Proposer::new(&mut self.consensus, self.leading.as_deref_mut());
            self.recovery.answer_report(from, report, proposer, self.membership.register(), context);
        } else {
            self.recovery.take_report(from, report, &self.consensus, context);
            self.call_recovery_election_if_due(context);
        }
    }

    pub(super) fn call_recovery_election_if_due(&mut self, context: &mut Context) {
        if !self.is_dormant() {
            self.recovery.call_election_if_due(&mut self.consensus, &mut self.membership, context);
        }
    }

    pub fn waits_to_be_founded(&self) -> bool {
        self.recovery.awaits_bootstrap(&self.consensus) && !self.is_dormant()
    }

    pub fn allow_founding(&mut self, context: &mut Context) {
        self.recovery.allow_bootstrap();
        self.call_recovery_election_if_due(context);
    }

    /// A node's answer to a [`CommitProbe`](super::CommitProbe).
    pub fn count_answer(&mut self, from: NodeId, round: u64, boot: u64, committed: EntryId, context: &mut Context) {
        self.recovery.commit_probe().hear(from, round, boot, committed);
        self.call_recovery_election_if_due(context);
    }

    fn take_registration(&mut self, registration: Registration, context: &mut Context) {
        self.membership.register_mut().take_answer(&registration);
        let descriptor = registration.descriptor;
        // A winner spreads the news of itself when it leads.
        if !self.consensus.is_leader() || self.is_leading() || descriptor.incarnation != self.consensus.term() {
            context.fates.learn_common_descriptor(descriptor);
        }
        self.call_recovery_election_if_due(context);
    }

    fn take_offer(&mut self, from: NodeId, term: Incarnation, base: u64, context: &mut Context) {
        if term < self.consensus.term() {
            return;
        }
        self.recovery.follow_offer(from, term, &mut self.consensus, context.now);
        self.drop_snapshot_if_overridden();
        if self.consensus.commit() < base {
            self.snapshot_receiver.accept_offer(from, term, &mut self.checkpoints, context);
        } else if self.recovery.may_vote() {
            self.consensus.acknowledge_log();
        }
    }

    fn take_chunk(&mut self, from: NodeId, chunk: Chunk, context: &mut Context) {
        self.drop_snapshot_if_overridden();
        match self.snapshot_receiver.take_chunk(from, chunk, &mut self.checkpoints, context) {
            Some((head, None)) => self.install_if_needed(from, head, context),
            Some((head, Some(base))) => self.add_increment(base, head, context),
            None => {}
        }
    }

    fn drop_snapshot_if_overridden(&mut self) {
        let (overrides, present) = (self.recovery.overrides(), self.consensus.term());
        self.snapshot_receiver.drop_if_overridden(|offered_in| overrides.may_follow(offered_in, present));
    }

    /// Answers as the leader that logged the intent, or else as one of its followers.
    fn tell_call_status(&mut self, to: NodeId, intent: IntentId, asker: ShardId, context: &mut Context) {
        let status = match self.past_calls.testimony(intent) {
            // This leader may yet call. The question will come again.
            None if self.is_leading() && self.led == intent.point.incarnation => None,
            None => self.recovery.acknowledgements().call_status(intent.point, &self.consensus),
            known => known,
        };
        if let Some(status) = status {
            let message = LeaderMessage::Testimony(Box::new((intent, status)));
            context.send(to, Message::ForLeader { shard: asker, sender: None, message });
        }
    }

    pub fn obey(&mut self, order: Order, context: &mut Context) {
        if matches!(order, Order::HandOver { .. }) && !self.handover.may_even_out(context.now) {
            return;
        }
        let step = membership::step_for(order, self.consensus.members(), context);
        self.take_step(step, context);
    }

    /// Carries on a change of members.
    pub(super) fn tend_members(&mut self, context: &mut Context) {
        if self.leading.is_none() {
            // Either the handover failed, or this replica is no longer a voter.
            let is_spent = self.consensus.term() == self.led && !self.consensus.is_handing_over();
            if self.consensus.is_leader() && is_spent {
                self.consensus.step_down();
            }
            return;
        }
        self.hand_over_if_leaving(context);
        if self.membership.has_lost_learner(self.consensus.members(), context) {
            self.hand_over_to_a_well_voter(context);
        }
        self.membership.commit_a_second_ago = self.commit_history.a_second_ago(context.now);
        let must_record = self.recovery.overrides().is_unrecorded(self.led, &self.consensus);
        let proposer = Proposer::new(&mut self.consensus, self.leading.as_deref_mut());
        let step =
            self.membership.next_step(proposer, self.recovery.boot(), must_record, self.handover.failures(), context);
        self.take_step(step, context);
    }

    fn take_step(&mut self, step: Option<Step>, context: &Context) {
        match step {
            Some(Step::Propose(members)) if !self.handover.is_under_way() => {
                let overridden = self.recovery.overrides().last(&self.consensus);
                self.proposer().change_members(Members { overridden, ..members });
            }
            Some(Step::HandOver(to)) => self.begin_handover(to, context),
            Some(Step::Propose(_)) | None => {}
        }
    }
}
