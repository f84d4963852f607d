//! One replica of one shard: a Raft log, the state machine that it adds up to, and a leader while it has the role.
//!
//! - [`consensus`] is the only module that knows the Raft library.
//! - [`follower`] applies the log until the replica leads.
//! - [`leadership`] begins and ends an incarnation, and [`status`] says how the replica stands, from its
//!   [`commit_history`]. A recovery is timed from the [`last_service`].
//! - A replica writes through its node's [`flush_queue`], and starts from a [`recovered_log`].
//! - [`rejoin`] keeps a restarted replica out of every quorum until it has caught up, in [`portions`], and
//!   [`recovery_election`] restarts a group that has too few trusted replicas left.
//!   [`overriding`] lets an operator waive its unanimity.
//! - [`checkpoint`] saves the state machine, and [`snapshot`] copies it, in [`chunks`], to a replica that is far
//!   behind. One that finds [`damage`] in what it saved starts over, and one that finds a [`divergence`] from the
//!   others stops. Before any replica drops what its shard may lack, [`setting_aside`] keeps it.
//! - [`containment`] stops a replica whose log or leader makes no sense, and spares its node.
//! - As a [`witness`], it tells a new leader which outside calls an earlier one made. Before [`stopping`], it logs
//!   which it has not.
//! - One with a [`backlog`] at its store is held back.
//! - [`failover`] takes the lead away from a node that is unwell.
//! - [`moves`] changes who the replicas are, and who leads. [`register`] has the coordinator remember it,
//!   and a [`commit_probe`] of all nodes stands in for that in the coordinator's own shard.

mod backlog;
mod ballots;
mod checkpoint;
mod chunks;
mod commit_history;
mod commit_probe;
mod consensus;
mod containment;
mod damage;
mod divergence;
mod failover;
mod flush_queue;
mod follower;
mod last_service;
mod leadership;
mod moves;
mod overriding;
mod portions;
mod recovered_log;
mod recovery_election;
mod register;
mod rejoin;
mod setting_aside;
mod snapshot;
mod status;
mod stopping;
mod witness;

use bytes::Bytes;
pub use commit_probe::CommitProbe;
pub use flush_queue::{FlushQueue, LogWriter};
pub use follower::{Applier, Batch};
pub use recovered_log::RecoveredLog;

use self::{
    checkpoint::Checkpoints,
    commit_history::CommitHistory,
    consensus::{AfterFlush, Consensus, FollowUps},
    containment::Stop,
    follower::Follower,
    last_service::LastService,
    moves::Moves,
    overriding::Overriding,
    recovery_election::RecoveryElections,
    register::Register,
    rejoin::Rejoin,
    snapshot::Snapshots,
};
use crate::{
    Event, Incarnation, Message, Micros, NodeId, Point, ShardId, StoreError, Trace, codec,
    context::Context,
    log::{DiskRecord, EntryId, Members, Payload},
    message::{self, Order, OverrideOrder, RaftKind, RaftMessage, Registration, ReplicaMessage},
    shard::{Leader, PastCalls},
    state_machine::{Head, Presence, Rows, StateMachine},
};

pub struct Replica {
    shard: ShardId,
    /// Tells this boot of the replica from all others.
    boot: u64,
    consensus: Consensus,
    /// A leader takes the state machine, and gives it back when it is deposed.
    following: Option<Follower>,
    leading: Option<Box<Leader>>,
    /// The last incarnation that this replica led. None is led twice.
    led: Incarnation,
    past_calls: PastCalls,
    /// The index of the last entry in which it withdrew calls.
    withdrawn_at: u64,
    /// When a leader was last heard from, or else when this replica started.
    heard_leader: Micros,
    /// A leader that the shard's own code has made slow, and until when that is not held against it.
    excused: Option<(NodeId, Micros)>,
    /// Until when that code may make this node's answers and flushes seem slow.
    seems_slow_until: Micros,
    ballots: ballots::Ballots,
    rejoin: Rejoin,
    recovery_elections: RecoveryElections,
    overriding: Overriding,
    register: Register,
    commit_probe: CommitProbe,
    checkpoints: Checkpoints,
    snapshots: Snapshots,
    moves: Moves,
    commit_history: CommitHistory,
    last_service: LastService,
    stop: Option<Stop>,
}

impl Replica {
    /// It starts untrusted: from inside, an old disk looks like a good one.
    pub fn new(
        shard: ShardId,
        saved: Option<Bytes>,
        mut recovered: RecoveredLog,
        context: &mut Context,
    ) -> Result<Replica, StoreError> {
        let saved = saved.unwrap_or_else(|| codec::encode(&Head::empty(Members::founding(&context.layout, shard))));
        let head: Head = codec::decode(&saved)?;
        if !head.fits(&context.layout) {
            return Err(StoreError::Failed(format!("the head of shard {} makes no sense", shard.0)));
        }
        recovered.take_back(head.last);
        // A replica that has been retired has dropped its rows, and its old records may not be trimmed yet.
        let has_dropped_rows = head.last.index == 0 && head.presence != Presence::Member;
        let stranded = recovered.stranded_beyond(head.last, shard).filter(|_| !has_dropped_rows);
        let has_dropped_log = has_dropped_rows && (recovered.log.base().index > 0 || recovered.log.last().index == 0);
        let is_as_begun = head.last.index == 0 || head.is_as_restored(shard, &context.settings);
        let is_blank = has_dropped_log || (is_as_begun && recovered.term <= head.last.term);
        // A replica's last record is never trimmed, since it has the term.
        let has_lost_log = recovered.term == 0 && !is_as_begun;
        let mut replica = Replica {
            shard,
            boot: context.random.u64(..),
            consensus: Consensus::new(shard, &head, recovered, context),
            checkpoints: Checkpoints::new(saved, &head, context),
            moves: Moves::new(&head),
            following: Some(Follower::new(StateMachine { shard, head, rows: Rows::new(shard) })),
            leading: None,
            led: 0,
            past_calls: PastCalls::default(),
            withdrawn_at: 0,
            commit_history: CommitHistory::default(),
            last_service: LastService::default(),
            heard_leader: context.now,
            excused: None,
            seems_slow_until: 0,
            ballots: Default::default(),
            stop: None,
            rejoin: Rejoin::new(is_blank),
            recovery_elections: RecoveryElections::default(),
            overriding: Overriding::default(),
            register: Register::default(),
            commit_probe: CommitProbe::default(),
            snapshots: Snapshots::default(),
        };
        stranded.into_iter().for_each(|log| replica.note_lost_rows(log, context));
        if has_lost_log {
            replica.note_lost_log(context);
        }
        Ok(replica)
    }

    /// One that is handing over has sealed its last entry, and is given nothing more to do.
    pub fn leader(&mut self) -> Option<&mut Leader> {
        self.leading.as_deref_mut().filter(|_| !self.moves.is_handing_over())
    }

    fn working_leader(&self) -> Option<&Leader> {
        self.leading.as_deref().filter(|_| !self.moves.is_handing_over())
    }

    pub fn is_leading(&self) -> bool {
        self.leading.is_some()
    }

    pub fn counts_as_member(&self, node: NodeId) -> bool {
        self.consensus.members().includes(node) || self.consensus.newest_members().includes(node)
    }

    /// Another node that seems to lead.
    pub fn follows(&self) -> Option<NodeId> {
        self.consensus.other_leader()
    }

    fn state_machine(&mut self, context: &mut Context) -> &mut StateMachine {
        let led = self.leading.as_mut().map(|leader| leader.state_machine_mut());
        let followed = self.following.as_mut().map(|follower| follower.state_machine(context));
        led.or(followed).expect("one role or the other holds the state machine")
    }

    /// It is swapping its store for another, is no longer a member, has diverged or has stopped, and takes part in nothing.
    fn is_dormant(&self) -> bool {
        self.snapshots.is_installing() || self.moves.is_retired() || self.rejoin.has_diverged || self.stop.is_some()
    }

    fn send(&self, to: NodeId, message: ReplicaMessage, context: &mut Context) {
        let message = self.as_ballot_if_needed(to, message, context);
        context.send(to, Message::ForReplica { shard: self.shard, message });
    }

    pub fn receive(&mut self, from: NodeId, message: ReplicaMessage, context: &mut Context) {
        let mut message = self.open_ballot(from, message, context.now);
        if self.is_dormant() && !matches!(message, ReplicaMessage::Inquire { .. }) {
            return self.revive_if_wanted(&message, context);
        }
        self.overriding.heard_of = self.overriding.heard_of.max(message.tells_of_override());
        self.distrust_if_in_doubt(from, &message, context);
        self.refuse_entries_if_held_back(&mut message, context);
        match &message {
            // A leader sends no reports, and one that was quiet would not be missed for a while.
            ReplicaMessage::Report(report) => {
                self.stop_serving_if_disputed(from, report);
                self.give_way_if_short_of(from, report, context);
                self.abandon_leader(from, context);
                self.consensus.wake();
            }
            // A leader that is heard but cannot hear would otherwise keep this replica from voting.
            ReplicaMessage::Raft(request @ RaftMessage { kind: RaftKind::PreVote | RaftKind::Vote, .. }) => {
                self.note_candidate(from, request);
                self.abandon_leader_if_unreachable(context);
            }
            _ => {}
        }
        match message {
            ReplicaMessage::Raft(RaftMessage { kind: RaftKind::PreVote | RaftKind::Vote, at, .. })
                if !self.may_vote_for(from, at) => {}
            ReplicaMessage::Raft(message) if self.rejoin.is_trusted => {
                let is_from_follower = self.is_leading() && message.term == self.led;
                let is_from_leader = self.consensus.step(from, message, context.now);
                if is_from_leader {
                    self.heard_leader = context.now;
                    self.send_what_was_held_back(context);
                }
                if is_from_leader || is_from_follower {
                    self.note_contact(context.now);
                }
            }
            ReplicaMessage::Raft(message) => self.rejoin.overhear(from, &message),
            ReplicaMessage::Report(report) if self.consensus.is_leader() => self.help_rejoin(from, report, context),
            ReplicaMessage::Report(report) => self.take_report(from, report, context),
            ReplicaMessage::AskReport => self.send(from, ReplicaMessage::Report(self.own_report(context)), context),
            ReplicaMessage::CatchUp(catch_up) => self.catch_up(from, catch_up, context),
            ReplicaMessage::RecoveryElection(recovery_election) => {
                self.consider_recovery_election(from, recovery_election)
            }
            ReplicaMessage::Granted(grant) => self.count_grant(from, grant, context),
            ReplicaMessage::Registered(registration) => self.take_registration(*registration, context),
            ReplicaMessage::Override(order) => self.take_override(order, context),
            ReplicaMessage::Offer { term, base, .. } => self.consider_offer(from, term, base, context),
            ReplicaMessage::Pull { transfer, number, last_took } => {
                self.serve_pull(from, transfer, number, last_took, context)
            }
            ReplicaMessage::StillPulling { transfer } => self.snapshots.keep_sending(from, transfer, context.now),
            ReplicaMessage::Chunk(chunk) => self.take_chunk(from, chunk, context),
            ReplicaMessage::Ballot(_) => unreachable!("it has been opened"),
            ReplicaMessage::Excuse => self.take_excuse(from, context),
            ReplicaMessage::Inquire { intent, asker } => self.testify(from, intent, asker, context),
            ReplicaMessage::Retire(members, descriptor) => {
                context.fates.learn_descriptor(*descriptor);
                self.retire(from, members, context);
            }
        }
        self.follow_consensus(context);
    }

    pub fn tick(&mut self, context: &mut Context) {
        self.past_calls.forget_old(context.now);
        self.end_rest_if_due(context.now);
        if self.rejoin.has_diverged {
            self.report(context);
        }
        if self.is_dormant() {
            return;
        }
        if self.rejoin.is_trusted {
            self.mind_health(context);
            self.testify_if_deserted(context);
            self.consensus.tick(context);
            self.follow_consensus(context);
        }
        self.with_leader(context, Leader::tick);
        if self.stop.is_some() {
            return;
        }
        self.apply_as_follower(context);
        self.report_if_leaderless(context);
        self.call_recovery_election_if_due(context);
        self.warn_if_waiting(context);
        self.tend_snapshots(context);
        self.tend_moves(context);
        self.stop_working_if_held_back(context);
        self.hand_over_if_held_back(context);
        self.trim_memory_log(context);
        self.sample_commits(context.now);
    }

    /// Whether someone waits for the open entry.
    pub fn wants_seal(&self) -> bool {
        self.leading.as_ref().is_some_and(|leader| leader.wants_seal())
    }

    /// Proposes the leader's open entry, which gets the index that its actions were promised.
    pub fn seal(&mut self) {
        if let Some(leader) = self.leading.as_mut().filter(|leader| leader.has_open_items()) {
            let (id, items) = leader.seal();
            assert_eq!(self.consensus.propose(Payload::Items(items)), id, "something took a reserved index");
        }
    }

    /// Writes and sends what Raft has ready, and applies what it has committed.
    pub fn advance(&mut self, flushes: &mut LogWriter, context: &mut Context) {
        self.past_calls.tell_successor(self.shard, context);
        if self.is_dormant() {
            return;
        }
        self.consensus.campaign_if_due(context);
        if self.is_leading() {
            self.checkpoint_if_due(context);
        }
        let known = self.consensus.applicable();
        let (after_flush, members_changed) = self.consensus.take_ready(flushes, &context.layout);
        for index in known + 1..=self.consensus.applicable() {
            let incarnation = || self.consensus.log().entry(index).id.term;
            context.trace(|| Trace::Committed(Point { shard: self.shard, incarnation: incarnation(), index }));
        }
        self.carry_out(after_flush, context);
        if members_changed {
            self.members_changed(context);
        }
        self.follow_consensus(context);
        self.apply_committed(context);
        self.save_checkpoint_once_committed(context);
        self.stop_working_if_held_back(context);
        self.hand_over_once_committed(context);
    }

    pub fn flushed(&mut self, number: u64, context: &mut Context) {
        let after_flush = self.consensus.flushed(number);
        self.leading.iter_mut().for_each(|leader| leader.flushed(self.consensus.flushed_index(), context));
        self.carry_out(after_flush, context);
    }

    fn carry_out(&mut self, after_flush: FollowUps, context: &mut Context) {
        for item in after_flush {
            match item {
                AfterFlush::Send(to, message) => self.send_unless_abandoned(to, message, context),
                AfterFlush::Trust { term } => self.become_trusted(term, context),
                AfterFlush::TellOfTrust if self.rejoin.is_trusted => {
                    context.report(Event::Trusted { shard: self.shard })
                }
                AfterFlush::TellOfTrust => {}
                AfterFlush::CountVote(from, vote) => _ = self.consensus.step(from, vote, context.now),
                AfterFlush::Report => self.report(context),
            }
        }
    }

    /// When [`advance`](Self::advance) next has something to do, if nothing arrives.
    pub fn deadline(&self) -> Micros {
        match self.is_dormant() {
            true => Micros::MAX,
            false if self.consensus.has_ready() || self.working_leader().is_some_and(Leader::wants_turn) => 0,
            false => {
                self.following.iter().map(Follower::next_batch).fold(self.consensus.campaign_deadline(), Micros::min)
            }
        }
    }

    /// Work that nobody waits for.
    pub fn has_chores(&self) -> bool {
        self.working_leader().is_some_and(Leader::wants_sweep)
    }

    fn apply_committed(&mut self, context: &mut Context) {
        let Some(follower) = &mut self.following else {
            let commit = self.consensus.commit();
            self.with_any_leader(context, |leader, context| leader.committed(commit, context));
            return;
        };
        if self.consensus.is_leader() {
            follower.hurry_up_to(self.consensus.applicable(), self.consensus.log(), context);
            // Only now are all earlier incarnations cut, and all that survived them in the state machine.
            let is_applied = follower.given() == self.consensus.last().index && !context.store.has_rejected(self.shard);
            if self.consensus.term() > self.led && is_applied {
                if self.is_registered(context) { self.lead(context) } else { self.register_first_leader(context) }
            }
        } else if context.now >= follower.next_batch() {
            self.apply_as_follower(context);
        }
    }

    fn apply_as_follower(&mut self, context: &mut Context) {
        // What is not applied cannot be trimmed, so a log that is too long waits for no other thread.
        if self.log_bytes() > context.most_log_bytes {
            self.state_machine(context);
        }
        if self.following.as_ref().is_some_and(|follower| follower.is_at_hand(context.now)) {
            self.checkpoint_if_due(context);
        }
        if let Some(follower) = &mut self.following {
            follower.apply_up_to(self.consensus.applicable(), self.consensus.log(), context);
        }
    }

    /// The oldest flush that a restart would need.
    pub fn oldest_needed_flush(&mut self, memory: usize, flushes: &mut LogWriter) -> Option<u64> {
        let saved = self.checkpoints.saved_index();
        let flush = (!self.moves.is_retired()).then(|| self.consensus.oldest_needed_flush(saved, memory, flushes));
        if self.consensus.pins_too_much(memory, flushes) {
            self.checkpoints.hurry();
        }
        flush
    }
}
