//! The beginning and the end of an incarnation: the state machine passes to a [`Leader`], the cuts are proclaimed, and
//! at last the state machine comes back.

use super::{Follower, Replica};
use crate::{
    CallAnswer, Event, Incarnation, Micros, NodeId, Point, ShardId,
    context::Context,
    log::EntryId,
    speculation::{Exceptions, ShardDescriptor},
    state_machine::Head,
};

/// Where a shard's earlier incarnations ended, and the exceptions.
struct Cuts {
    cuts: Vec<(Incarnation, u64)>,
    rescued: Exceptions,
}

impl Cuts {
    fn of(head: &Head) -> Cuts {
        Cuts { cuts: head.cuts.clone(), rescued: head.carrying.rescued.clone() }
    }
}

impl Replica {
    /// Deposes the leader as soon as Raft, or gossip from elsewhere, says that its incarnation is over.
    pub fn follow_consensus(&mut self, context: &mut Context) {
        if self.consensus.is_leader() && self.is_superseded_by(context.fates.descriptor(self.shard)) {
            self.consensus.step_down();
        }
        if !self.consensus.is_leader() || self.consensus.term() != self.led {
            self.depose(context);
        }
        self.consensus.unforce_unless_leading(&context.layout);
    }

    /// Terms do not say which of two lives of a shard is the first. But only its initial members can have begun the second.
    fn is_superseded_by(&self, known: &ShardDescriptor) -> bool {
        let has_missed_move = known.members.have_changed()
            && !self.consensus.members().have_changed()
            && !self.consensus.newest_members().have_changed()
            && !self.recovery.overrides().has_won(self.consensus.term());
        known.incarnation > self.consensus.term() || has_missed_move
    }

    pub(super) fn depose(&mut self, context: &mut Context) {
        let Some(mut leader) = self.leading.take() else { return };
        leader.leave_calls_to(&mut self.past_calls);
        context.workers.release_all_of(self.shard);
        (self.unheard, self.pending_fences) = Default::default();
        self.handover.end();
        context.report(Event::Deposed { shard: self.shard, incarnation: leader.incarnation() });
        self.recovery.note_leader_heard(context.now);
        let ran_ahead = leader.has_open_items() || !self.consensus.has_committed(leader.state_machine().head.last);
        self.following = Some(Follower::new(leader.into_state_machine()));
        if ran_ahead {
            self.return_to_checkpoint(context);
        }
    }

    pub(super) fn return_to_checkpoint(&mut self, context: &mut Context) {
        let mut state_machine = self.following.take().expect("it has just been deposed").into_state_machine(context);
        self.checkpoints.rewind(&mut state_machine, context);
        self.following = Some(Follower::new(state_machine));
    }

    /// For a winner whose first entry has committed. Nobody else is told yet, since what they sent would be dropped.
    pub(super) fn register_first_leader(&mut self, context: &mut Context) {
        let cuts = Cuts::of(&self.state_machine(context).head);
        let descriptor = self.own_descriptor(cuts, context);
        self.membership.register_mut().ask(self.recovery.boot(), Some(descriptor), context);
    }

    pub(super) fn lead(&mut self, context: &mut Context) {
        let state_machine = self.following.take().expect("there is no leader to hold it").into_state_machine(context);
        self.led = self.consensus.term();
        self.recovery.acknowledgements().lead(self.led);
        self.commit_history = Default::default();
        self.membership.begin_leading(context.now);
        self.handover.begin_leading(&state_machine.head, context.fates.descriptor(self.shard).incarnation, context.now);
        context.report(Event::Leading { shard: self.shard, incarnation: self.led });
        self.tally_recovery(&state_machine.head, context);
        self.proclaim(Cuts::of(&state_machine.head), context);
        self.make_leader(state_machine, context);
        if !self.is_leading() {
            return;
        }
        if !self.membership.register().is_shown_by_log(&self.consensus, context) {
            self.proposer().append_empty_entry();
        }
        // Before any work, so that no answer is given by a shard that could yet forget its override.
        if self.recovery.overrides().is_unrecorded(self.led, &self.consensus) {
            self.tend_members(context);
        }
        self.mind_stops(context);
    }

    pub fn outside_answered(&mut self, ticket: u64, answer: CallAnswer, context: &mut Context) {
        self.past_calls.outside_answered(ticket, matches!(answer, Ok(Ok(_))));
        self.with_leader(context, |leader, context| leader.outside_answered(ticket, answer, context));
    }

    pub fn outside_emitted(&mut self, ticket: u64, items: Vec<crate::Emitted>, context: &mut Context) {
        self.with_leader(context, |leader, context| leader.outside_emitted(ticket, items, context));
    }

    pub fn fetched(&mut self, ticket: u64, context: &mut Context) {
        self.with_leader(context, |leader, context| leader.fetched(ticket, context));
    }

    pub(super) fn note_contact(&mut self, now: Micros) {
        let commit = EntryId { term: self.consensus.term(), index: self.consensus.commit() };
        if self.last_service.has_seen(commit.term) || self.consensus.holds(commit) {
            self.last_service.note_contact(commit, self.consensus.last().index, now);
        }
    }

    /// The incarnation that this replica last saw at work, and how long ago.
    pub fn last_service(&self, now: Micros) -> Option<(Incarnation, Micros)> {
        self.last_service.ago(now)
    }

    /// A replica that did not see the last incarnation at work leaves the timing to the coordinator.
    fn tally_recovery(&self, head: &Head, context: &mut Context) {
        let Some(&(last_cut, _)) = head.cuts.last() else { return };
        let newest_known = context.fates.descriptor(self.shard).incarnation;
        let seen = self.last_service(context.now).filter(|&(seen, _)| seen >= newest_known);
        let ended = Point { shard: self.shard, incarnation: seen.map_or(last_cut, |(seen, _)| seen), index: 0 };
        let now = context.wall_time();
        let tally = context.tallies.of(ended, (self.shard, self.led));
        (tally.kept, tally.took, tally.ended) = (Some(head.next_number), seen.map(|(_, ago)| ago), Some(now));
    }

    pub(super) fn members_changed(&mut self, context: &mut Context) {
        let members = self.consensus.members();
        context.report(Event::MembersChanged {
            shard: self.shard,
            index: members.version.index,
            voters: members.voters.clone(),
            suspended: members.suspended(),
            is_recorded: members.being_suspended().is_none(),
        });
        if self.consensus.is_leader() && !members.voters.contains(&context.id) {
            self.consensus.step_down();
        } else if let Some(cuts) = self.leading.as_ref().map(|leader| Cuts::of(&leader.state_machine().head)) {
            self.proclaim(cuts, context);
        }
    }

    fn own_descriptor(&self, Cuts { cuts, rescued }: Cuts, context: &Context) -> ShardDescriptor {
        let (incarnation, members) = (self.consensus.term(), self.consensus.committed_members().clone());
        ShardDescriptor { shard: self.shard, incarnation, leader: context.id, members, cuts, depth: 0, rescued }
    }

    /// Tells the workflows' nodes and the coordinators. Everyone else hears from them, with their next message.
    fn proclaim(&mut self, cuts: Cuts, context: &mut Context) {
        let descriptor = ShardDescriptor { incarnation: self.led, ..self.own_descriptor(cuts, context) };
        let is_expected = descriptor.is_expected();
        context.fates.learn_descriptor(descriptor);
        let voters = |shard: ShardId| context.fates.descriptor(shard).members.voters.clone();
        let coordinators = voters(ShardId::COORDINATOR);
        // A new cluster must start without a storm. Only those who could found the shard again must know.
        if is_expected {
            let founders = coordinators.into_iter().chain(voters(self.shard));
            return founders.for_each(|node| context.tell_descriptor(node, self.shard));
        }
        let homes = context.layout.shards_of(|service| context.catalog.has_homes_in(service));
        let homes: Vec<NodeId> = homes.into_iter().flat_map(voters).collect();
        homes.into_iter().chain(coordinators).for_each(|node| context.gossip_to(node));
    }
}
