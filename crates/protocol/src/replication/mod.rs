//! One replica of one shard: a Raft log, the state machine that it adds up to, and a leader while it has the role.
//!
//! Each part keeps its state to itself, and is lent the others that it needs, so a signature says what a call may touch.
//!
//! | part | owns | is lent |
//! |---|---|---|
//! | [`recovery`] | whether the replica may vote, recovery elections, overrides | consensus, membership, checkpoints |
//! | [`membership`] | a change of members under way, the tombstone, the register's answers | consensus |
//! | [`snapshot`] | checkpoints, and the copies of them that are sent and received | consensus |
//! | [`vote_relay`] | which Raft messages go round a cut link | consensus |
//! | [`consensus`] | the log, and Raft. It is the only part that knows the library. | |
//!
//! [`Replica`] itself holds the state machine, in a [`follower`] or a leader, and decides when the role changes.
//!
//! - [`dispatch`] takes messages to the parts, and a [`proposer`] lets them append to a leader's log.
//! - [`leadership`] begins and ends an incarnation. It ends early by a [`handover`], on a [`failover`], with a [`backlog`] at
//!   the store, or when the node is [`stopping`]. [`containment`] stops a replica whose log or leader makes no sense.
//! - A [`rescue`] comes before an incarnation, if other shards may carry this one's records.
//! - A follower may be [`log_only`], and take its leader's checkpoints in place of applying entries.
//! - [`reset`] replaces all of the replica's data.
//! - [`status`] says how the replica stands, from its [`commit_history`] and its [`last_service`].
//! - A replica writes through its node's [`flush_queue`], and starts from a [`recovered_log`].

mod backlog;
mod commit_history;
mod consensus;
mod containment;
mod dispatch;
mod failover;
mod flush_pacer;
mod flush_queue;
mod follower;
mod handover;
mod last_service;
mod leadership;
mod log_only;
mod membership;
mod proposer;
mod read_rounds;
mod recovered_log;
mod recovery;
mod rescue;
mod reset;
mod snapshot;
mod status;
mod stopping;
mod vote_relay;
mod workers;

use bytes::Bytes;
pub use flush_queue::{FlushQueue, LogWriter};
pub use follower::{Applier, Batch};
pub use recovered_log::RecoveredLog;
pub use recovery::CommitProbe;

use self::{
    commit_history::CommitHistory,
    consensus::{AfterFlush, Consensus, FollowUps, MOST_OMITTED_TICKS},
    containment::Stop,
    follower::Follower,
    handover::Handover,
    last_service::LastService,
    log_only::LogOnly,
    membership::Membership,
    proposer::Proposer,
    recovery::Recovery,
    rescue::{PendingFences, Rescue},
    snapshot::{Checkpoints, SnapshotReceiver, SnapshotSender, Stored},
    stopping::Stops,
    vote_relay::VoteRelay,
};
use crate::{
    Event, Incarnation, Micros, NodeId, Point, ShardId, StoreError, Trace, codec,
    context::Context,
    log::Members,
    shard::{Leader, PastCalls},
    state_machine::{Head, Presence, Rows, StateMachine},
};

pub struct Replica {
    shard: ShardId,
    consensus: Consensus,
    /// A leader takes the state machine, and gives it back when it is deposed.
    following: Option<Follower>,
    leading: Option<Box<Leader>>,
    /// The last incarnation that this replica led. None is led twice.
    led: Incarnation,
    past_calls: PastCalls,
    unheard: workers::Unheard,
    /// The index of the last entry in which it withdrew calls.
    withdrawn_at: u64,
    stops: Stops,
    /// A leader that the shard's own code has made slow, and until when that is not held against it.
    excused: Option<(NodeId, Micros)>,
    /// Until when that code may make this node's answers and flushes seem slow.
    seems_slow_until: Micros,
    /// When its turn comes to hand over, while its followers complain of this node.
    gives_way_at: Option<Micros>,
    handover: Handover,
    rescue: Option<Rescue>,
    pending_fences: PendingFences,
    recovery: Recovery,
    membership: Membership,
    checkpoints: Checkpoints,
    log_only: LogOnly,
    snapshot_sender: SnapshotSender,
    snapshot_receiver: SnapshotReceiver,
    read_rounds: read_rounds::ReadRounds,
    vote_relay: VoteRelay,
    commit_history: CommitHistory,
    last_service: LastService,
    stop: Option<Stop>,
    /// The store has yet to set a stranded log aside, so nothing may replace that log.
    is_preserving: bool,
}

impl Replica {
    /// A replica starts without a vote: from inside, an old disk looks like a good one.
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
        let is_stranded = !has_dropped_rows && recovered.strand_if_beyond(head.last, shard);
        let has_dropped_log = has_dropped_rows && (recovered.log.base().index > 0 || recovered.log.last().index == 0);
        let is_as_begun = head.last.index == 0 || head.is_as_restored(shard, &context.settings);
        let is_empty = has_dropped_log || (is_as_begun && recovered.term <= head.last.term);
        // A replica's last record is never trimmed, since it has the term.
        let has_lost_log = recovered.term == 0 && !is_as_begun;
        let mut replica = Replica {
            shard,
            recovery: Recovery::new(shard, is_empty, context),
            consensus: Consensus::new(shard, &head, recovered, context),
            checkpoints: Checkpoints::new(shard, saved, &head, context),
            membership: Membership::new(shard, head.presence),
            following: Some(Follower::new(StateMachine { shard, head, rows: Rows::new(shard) })),
            leading: None,
            led: 0,
            past_calls: PastCalls::default(),
            unheard: Default::default(),
            withdrawn_at: 0,
            stops: Stops::default(),
            commit_history: CommitHistory::default(),
            last_service: LastService::default(),
            excused: None,
            seems_slow_until: 0,
            gives_way_at: None,
            stop: None,
            is_preserving: is_stranded,
            handover: Handover::default(),
            rescue: None,
            pending_fences: PendingFences::default(),
            log_only: LogOnly::default(),
            snapshot_sender: SnapshotSender::new(shard),
            snapshot_receiver: SnapshotReceiver::new(shard),
            read_rounds: Default::default(),
            vote_relay: VoteRelay::default(),
        };
        if is_stranded {
            let reason = "the rows that its log follows are missing";
            replica.checkpoints.preserve(reason, &replica.consensus, context);
            replica.note_damage(reason.into(), context);
        }
        if has_lost_log {
            // The rows are sound, but the replica may have acknowledged more.
            replica.note_damage("the log that follows its rows is missing".into(), context);
        }
        Ok(replica)
    }

    /// A leader that is handing over has sealed its last entry, and is given nothing more to do.
    pub fn leader(&mut self) -> Option<&mut Leader> {
        self.leading.as_deref_mut().filter(|_| !self.handover.is_under_way())
    }

    pub fn working_leader(&self) -> Option<&Leader> {
        self.leading.as_deref().filter(|_| !self.handover.is_under_way())
    }

    pub fn is_leading(&self) -> bool {
        self.leading.is_some()
    }

    pub fn is_retired(&self) -> bool {
        self.membership.is_retired()
    }

    pub fn counts_as_member(&self, node: NodeId) -> bool {
        self.consensus.members().includes(node) || self.consensus.newest_members().includes(node)
    }

    /// Another node that seems to lead.
    pub fn follows(&self) -> Option<NodeId> {
        self.consensus.other_leader()
    }

    fn state_machine(&mut self, context: &mut Context) -> &mut StateMachine {
        state_machine_of(&mut self.leading, &mut self.following, context)
    }

    fn proposer(&mut self) -> Proposer<'_> {
        Proposer::new(&mut self.consensus, self.leading.as_deref_mut())
    }

    /// Whether the replica takes part in nothing: it is setting its log aside, is swapping its store for another, is no
    /// longer a member, has diverged or has stopped.
    fn is_dormant(&self) -> bool {
        self.is_preserving
            || self.snapshot_receiver.is_installing()
            || self.membership.is_retired()
            || self.recovery.has_diverged()
            || self.stop.is_some()
    }

    pub fn tick(&mut self, context: &mut Context) {
        self.past_calls.forget_old(context.now);
        self.end_rest_if_due(context.now);
        if self.recovery.has_diverged() {
            self.recovery.report(&self.consensus, context);
        }
        if self.is_dormant() {
            return;
        }
        self.vote_relay.tick(&self.consensus, context);
        if self.recovery.may_vote() {
            self.mind_health(context);
            self.testify_if_deserted(context);
            self.ask_to_stop_if_leaving(context);
            self.consensus.tick(context);
            self.follow_consensus(context);
        } else {
            self.consensus.tick_disk_watch(context);
        }
        self.tell_unheard(context);
        self.with_leader(context, Leader::tick);
        if self.stop.is_some() {
            return;
        }
        self.apply_as_follower(context);
        self.recovery.report_if_leaderless(&self.consensus, context);
        self.call_recovery_election_if_due(context);
        self.recovery.warn_if_waiting(&self.consensus, context);
        self.snapshot_receiver.tick(&mut self.checkpoints, context);
        self.snapshot_sender.tick(&self.consensus, || self.recovery.overrides().last(&self.consensus), context);
        self.tend_members(context);
        self.stop_working_if_held_back(context);
        self.hand_over_if_held_back(context);
        self.checkpoints.trim_log(&mut self.consensus, &self.snapshot_sender, context);
        self.sample_commits(context.now);
    }

    /// For after a tick: how many of the next may be left out, as long as nothing else happens to the replica.
    pub fn ticks_to_omit(&mut self, context: &Context) -> u64 {
        let is_idle = self.consensus.is_idle()
            && self.recovery.may_vote()
            && !(self.is_dormant() || self.handover.is_under_way() || context.is_leaving)
            && self.leading.as_ref().map_or(!self.consensus.is_leader(), |leader| leader.is_idle(context));
        if !is_idle {
            return 0;
        }
        self.consensus.allow_omitted_ticks();
        self.leading.iter_mut().for_each(|leader| leader.allow_omitted_ticks(MOST_OMITTED_TICKS));
        MOST_OMITTED_TICKS
    }

    /// Whether someone waits for the open entry.
    pub fn wants_seal(&self) -> bool {
        self.leading.as_ref().is_some_and(|leader| leader.wants_seal())
    }

    /// Proposes the leader's open entry, which gets the index that its actions were promised.
    pub fn seal(&mut self) {
        self.proposer().seal();
    }

    /// Writes and sends what Raft has ready, and applies what it has committed.
    pub fn advance(&mut self, flushes: &mut LogWriter, context: &mut Context) {
        self.past_calls.tell_successor(self.shard, context);
        if self.is_dormant() {
            return;
        }
        self.consensus.campaign_if_due(context);
        if self.is_leading() {
            self.begin_read_round_if_wanted(context);
            self.checkpoint_if_due(context);
        }
        self.write_and_send(flushes, context);
        self.follow_consensus(context);
        self.apply_committed(context);
        if self.rescue.is_some() || !self.pending_fences.is_empty() {
            self.tend_rescues(context);
        }
        self.checkpoints.save_once_committed(&self.consensus, context);
        self.serve_pulls(context);
        self.stop_working_if_held_back(context);
        self.hand_over_once_committed(context);
    }

    /// The part of [`advance`](Self::advance) that a follower cannot leave for its next tick.
    pub fn write_and_send(&mut self, flushes: &mut LogWriter, context: &mut Context) {
        if !self.consensus.has_ready() || self.is_dormant() {
            return;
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
    }

    pub fn flushed(&mut self, number: u64, context: &mut Context) {
        let after_flush = self.consensus.flushed(number);
        self.leading.iter_mut().for_each(|leader| leader.flushed(self.consensus.flushed_index(), context));
        self.carry_out(after_flush, context);
    }

    /// Says whether `work` has left anything for [`advance`](Self::advance) that cannot wait for the next tick.
    pub fn is_stirred_by(&mut self, work: impl FnOnce(&mut Replica)) -> bool {
        let standing = |it: &Replica| it.consensus.is_leader().then(|| it.consensus.commit());
        let before = standing(self);
        work(self);
        standing(self) != before || self.consensus.has_ready()
    }

    fn carry_out(&mut self, after_flush: FollowUps, context: &mut Context) {
        for item in after_flush {
            match item {
                AfterFlush::Append { to, index, may_wait } => {
                    self.send_in_batch(to, self.consensus.append_of(index, may_wait), context)
                }
                AfterFlush::Acknowledge(acknowledgement) => self.acknowledge(acknowledgement, context),
                AfterFlush::Send(to, message) => self.send(to, *message, context),
                AfterFlush::RegainVote { term } if !self.is_dormant() => {
                    self.recovery.regain_vote(term, &mut self.consensus, context)
                }
                AfterFlush::TellOfVote if self.recovery.may_vote() => {
                    context.report(Event::Trusted { shard: self.shard })
                }
                AfterFlush::RegainVote { .. } | AfterFlush::TellOfVote => {}
                AfterFlush::CountVote(from, vote) => _ = self.consensus.step(from, *vote, context.now),
                AfterFlush::Report => self.recovery.report(&self.consensus, context),
            }
        }
    }

    /// When [`advance`](Self::advance) next has something to do, if nothing arrives.
    pub fn deadline(&self) -> Micros {
        match self.is_dormant() {
            true => Micros::MAX,
            false if self.consensus.has_ready() || self.working_leader().is_some_and(Leader::wants_turn) => 0,
            false => {
                let due =
                    self.following.iter().map(Follower::next_batch).chain(self.rescue.iter().map(Rescue::deadline));
                let due = due.chain(self.working_leader().map(Leader::seal_deadline));
                due.fold(self.consensus.campaign_deadline(), Micros::min)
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
        if self.checkpoints.is_adding_increment() {
            // The store still lacks the rows that go with the state machine.
        } else if self.consensus.is_leader() {
            follower.hurry_up_to(self.consensus.applicable(), self.consensus.log(), context);
            // Only now are all earlier incarnations cut, and all that survived them in the state machine.
            let is_applied = follower.given() == self.consensus.last().index && !context.store.has_rejected(self.shard);
            if self.consensus.term() > self.led && is_applied {
                if !self.membership.register().knows_of_shard(&self.consensus, context) {
                    self.register_first_leader(context);
                } else if self.has_closed(context) {
                    self.lead(context);
                }
            }
        } else if context.now >= follower.next_batch() {
            self.apply_as_follower(context);
        }
    }

    fn apply_as_follower(&mut self, context: &mut Context) {
        // Until the store has the increment, it holds older rows than the state machine stands for.
        if self.checkpoints.is_adding_increment() && !crate::mutant("apply-during-an-increment") {
            return;
        }
        let last = self.tend_log_only(context);
        // What is not applied cannot be trimmed, so a log that is too long waits for no other thread.
        if self.log_bytes() > context.most_log_bytes {
            self.state_machine(context);
        }
        let is_at_hand = self.following.as_ref().is_some_and(|follower| follower.is_at_hand(context.now));
        if is_at_hand && !self.snapshot_receiver.is_pulling_increment() {
            self.checkpoint_if_due(context);
        }
        if let Some(follower) = &mut self.following {
            follower.apply_up_to(last, self.consensus.log(), context);
        }
    }

    fn checkpoint_if_due(&mut self, context: &mut Context) {
        if self.leading.as_ref().is_none_or(|leader| !leader.has_open_items()) {
            let state_machine = state_machine_of(&mut self.leading, &mut self.following, context);
            self.checkpoints.begin_if_due(state_machine, &self.consensus, context);
        }
    }

    /// The store has made the oldest change that this replica asked for.
    pub fn stored(&mut self, context: &mut Context) {
        self.is_preserving = false;
        match self.checkpoints.take_answer() {
            Some(Stored::Checkpoint { .. }) => {
                self.snapshot_sender.move_on(context);
                let saved = self.state_machine(context).rows.thaw();
                context.dispose(saved);
                self.offer_increment(context);
            }
            Some(Stored::Staging) => self.snapshot_receiver.pull_if_ready(&self.checkpoints, context),
            Some(Stored::Install) => self.finish_install(context),
            None => {}
        }
    }

    /// Sends the chunks that have waited for the disk or for a commit.
    pub fn serve_pulls(&mut self, context: &mut Context) {
        self.snapshot_sender.serve_waiting(&self.consensus, context);
    }

    pub fn log_bytes(&self) -> usize {
        self.consensus.log().bytes()
    }

    /// The oldest flush that a restart would need.
    pub fn oldest_needed_flush(&mut self, memory: usize, flushes: &mut LogWriter) -> Option<u64> {
        let saved = self.checkpoints.saved_index();
        let flush = (!self.membership.is_retired()).then(|| self.consensus.oldest_needed_flush(saved, memory, flushes));
        if self.consensus.pins_too_much(memory, flushes) {
            self.checkpoints.hurry();
        }
        flush
    }
}

fn state_machine_of<'a>(
    leading: &'a mut Option<Box<Leader>>,
    following: &'a mut Option<Follower>,
    context: &mut Context,
) -> &'a mut StateMachine {
    let led = leading.as_mut().map(|leader| leader.state_machine_mut());
    let followed = following.as_mut().map(|follower| follower.state_machine(context));
    led.or(followed).expect("one role or the other holds the state machine")
}
