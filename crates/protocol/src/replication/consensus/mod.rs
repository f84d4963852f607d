//! Raft, from a library, behind our own types. It assumes honest disks; `recovery` is what makes that safe.

mod election;
mod hung_disk;
mod library;
mod membership;
mod pacing;
mod quiescence;
mod ready;
mod steady;
mod stranded;

use std::collections::{BTreeMap, VecDeque};

pub use quiescence::MOST_OMITTED_TICKS;
use raft::{ProgressState, RawNode, StateRole};
pub use ready::{Acknowledgement, AfterFlush, FollowUps};

use self::{
    election::Timers,
    hung_disk::DiskWatch,
    library::{Storage, node_id, raft_id, to_raft_message},
    membership::conf_state,
    pacing::Pacing,
    quiescence::Quiescence,
    ready::Unflushed,
    steady::PromptFollowers,
};
use super::recovered_log::{RecoveredLog, WalIndex};
use crate::{
    Incarnation, Micros, NodeId, Settings, ShardId, codec,
    context::Context,
    log::{DiskRecord, EntryId, Lineage, Log, Members, Payload},
    message::{RaftKind, RaftMessage},
    state_machine::Head,
};

pub struct Consensus {
    shard: ShardId,
    boot: u64,
    raw: RawNode<Storage>,
    /// The members in force: those of the last committed change.
    members: Members,
    /// Those members, while an override has put [others](Self::force_quorum) in force.
    displaced: Option<Members>,
    /// The last entry of each term that has been trimmed from the log, at least.
    trimmed: Lineage,
    timers: Timers,
    quiescence: Quiescence,
    pacing: Pacing,
    disk_watch: DiskWatch,
    /// When a message last moved the commit index on.
    last_commit: Option<Micros>,
    /// As of the last append, which may be far beyond this log.
    leaders_commit: u64,
    /// Committed, and on this replica's own disk.
    applicable: u64,
    /// The term that the disk has been given, if it has been given any in this boot.
    written_term: Option<Incarnation>,
    wal_index: WalIndex,
    is_damaged: bool,
    stranded: Option<Box<DiskRecord>>,
    /// The log came from a file that was put back, and no flush of it has ended yet.
    is_only_in_put_back: bool,
    /// The first entries of the log that have not been given to the disk, and that a leader has not sent.
    unwritten: Option<u64>,
    unsent: Option<u64>,
    /// Whether a commit waits for what is unwritten.
    is_write_urgent: bool,
    unflushed: VecDeque<Unflushed>,
    /// To be done once the log and the term, as they are now, are on disk.
    deferred: Vec<AfterFlush>,
    owed: Option<Acknowledgement>,
    prompt: PromptFollowers,
    /// When each follower last answered this leader.
    answered: BTreeMap<NodeId, Micros>,
}

impl Consensus {
    pub fn new(shard: ShardId, checkpoint: &Head, mut recovered: RecoveredLog, context: &Context) -> Consensus {
        recovered.align_with(checkpoint.last);
        let config = raft::Config {
            id: raft_id(context.id),
            applied: checkpoint.last.index,
            election_tick: Settings::ELECTION_TICKS,
            max_election_tick: Settings::ELECTION_TICKS * 3 / 2,
            heartbeat_tick: 2,
            max_size_per_msg: context.settings.chunk_bytes as u64 / 4,
            max_inflight_msgs: 64 + 2 * context.settings.flush_depth,
            check_quorum: true,
            pre_vote: true,
            // Followers are in no hurry to apply, and learn the commit index with the next entry.
            skip_bcast_commit: true,
            ..Default::default()
        };
        let conf_state = conf_state(&checkpoint.members, &context.layout);
        let storage = Storage::new(recovered.log, recovered.term, recovered.commit, conf_state);
        let silent = slog::Logger::root(slog::Discard, slog::o!());
        Consensus {
            shard,
            boot: context.boot,
            raw: RawNode::new(&config, storage, &silent).expect("the configuration is fixed and valid"),
            members: checkpoint.members.clone(),
            displaced: None,
            trimmed: Lineage(checkpoint.cuts.iter().map(|&(term, index)| EntryId { term, index }).collect()),
            timers: Timers::default(),
            quiescence: Quiescence::default(),
            pacing: Pacing::default(),
            disk_watch: DiskWatch::default(),
            last_commit: None,
            leaders_commit: 0,
            applicable: checkpoint.last.index,
            written_term: None,
            wal_index: recovered.wal_index,
            is_damaged: recovered.is_damaged,
            stranded: recovered.stranded,
            is_only_in_put_back: recovered.unwritten.is_some(),
            unwritten: recovered.unwritten,
            unsent: None,
            is_write_urgent: false,
            unflushed: VecDeque::new(),
            deferred: vec![],
            owed: None,
            prompt: PromptFollowers::default(),
            answered: BTreeMap::new(),
        }
    }

    /// Starts over from an installed snapshot, keeping the term and the vote.
    pub fn restart_from(&mut self, snapshot: &Head, context: &Context) {
        let recovered = RecoveredLog {
            term: self.term(),
            wal_index: std::mem::take(&mut self.wal_index),
            is_damaged: self.is_damaged,
            ..RecoveredLog::default()
        };
        let before = std::mem::replace(self, Consensus::new(self.shard, snapshot, recovered, context));
        if before.term() == self.term() {
            self.raw.raft.vote = before.raw.raft.vote;
        }
    }

    pub fn term(&self) -> Incarnation {
        self.raw.raft.term
    }

    pub fn is_damaged(&self) -> bool {
        self.is_damaged
    }

    /// A change goes to the disk as a new term would.
    pub fn set_damaged(&mut self, is_damaged: bool) {
        if std::mem::replace(&mut self.is_damaged, is_damaged) != is_damaged {
            self.written_term = None;
        }
    }

    pub fn is_leader(&self) -> bool {
        self.raw.raft.state == StateRole::Leader
    }

    pub fn other_leader(&self) -> Option<NodeId> {
        node_id(self.raw.raft.leader_id).filter(|_| !self.is_leader())
    }

    pub fn commit(&self) -> u64 {
        self.raw.raft.raft_log.committed
    }

    pub fn last_committed(&self) -> EntryId {
        let (index, term) = self.raw.raft.raft_log.commit_info();
        EntryId { term, index }
    }

    /// For an entry that this log holds and that is known, from elsewhere, to be committed.
    pub fn commit_to(&mut self, index: u64) {
        self.raw.raft.raft_log.commit_to(index);
    }

    pub fn applicable(&self) -> u64 {
        self.applicable
    }

    pub fn last(&self) -> EntryId {
        EntryId { term: self.raw.raft.raft_log.last_term(), index: self.raw.raft.raft_log.last_index() }
    }

    pub fn holds(&self, id: EntryId) -> bool {
        id.index <= self.last().index && self.raw.raft.raft_log.match_term(id.index, id.term)
    }

    pub fn has_committed(&self, id: EntryId) -> bool {
        id.index <= self.commit() && self.holds(id)
    }

    /// Whether no log can hold both this entry and all that is committed here.
    pub fn rules_out(&self, id: EntryId) -> bool {
        let base = self.log().base();
        match id.index {
            index if index < base.index => id.term > base.term,
            index if index <= self.commit() => !self.holds(id),
            _ => id.term < self.last_committed().term,
        }
    }

    /// Of the [`log`](Self::log) and all that was trimmed from it.
    pub fn lineage(&self) -> Lineage {
        let trimmed = self.trimmed.0.iter().copied().filter(|end| end.term < self.log().base().term);
        Lineage(trimmed.chain(self.log().ends_of_terms()).filter(|end| end.index > 0).collect())
    }

    /// It may lack what has been appended since the last [`take_ready`](Self::take_ready).
    pub fn log(&self) -> &Log {
        &self.raw.store().log
    }

    pub fn trim_log(&mut self, index: u64, context: &mut Context) {
        let index = index.min(self.applicable);
        if index > self.log().base().index {
            if self.log().entry(index).id.term > self.log().base().term {
                self.trimmed = self.lineage();
            }
            context.dispose(self.raw.mut_store().log.trim(index));
        }
    }

    pub fn members(&self) -> &Members {
        &self.members
    }

    /// Those of the last change in the log, committed or not.
    pub fn newest_members(&self) -> Members {
        let raft_log = &self.raw.raft.raft_log;
        let unstable = raft_log.unstable_entries().iter().rev().cloned().map(library::from_raft_entry);
        let stable = self.log().entries_after(self.applicable).rev().filter(|entry| self.holds(entry.id)).cloned();
        let changes = unstable.chain(stable).find_map(|entry| match entry.payload {
            Payload::Members(members) => Some(*members),
            Payload::Items(_) => None,
        });
        changes.unwrap_or_else(|| self.committed_members().clone())
    }

    /// Says whether the message came from the present leader.
    pub fn step(&mut self, from: NodeId, mut message: RaftMessage, now: Micros) -> bool {
        // A vote counts, or a winner would give up before its first entry had been there and back on a slow link.
        let is_vote = message.kind == RaftKind::VoteResponse && message.rejection.is_none();
        if is_vote || matches!(message.kind, RaftKind::AppendResponse | RaftKind::HeartbeatResponse) {
            self.answered.insert(from, now);
        } else if message.kind == RaftKind::Append {
            self.leaders_commit = message.commit.index;
        }
        // Its own vote counts only once its term is on disk.
        if message.kind == RaftKind::VoteResponse && message.term == self.term() && !self.is_term_flushed() {
            self.once_flushed(AfterFlush::CountVote(from, Box::new(message)));
            return false;
        }
        let (commit, queued) = (self.commit(), self.raw.raft.msgs.len());
        if !self.try_step(from, &mut message) {
            if !self.is_credible(&message) {
                return false;
            }
            if self.is_leader() {
                let is_alive = message.kind == RaftKind::HeartbeatResponse && message.term == self.term();
                if is_alive && self.is_probe_under_way(from, now) {
                    return false;
                }
                self.pace(from, now);
            }
            // An error means that the sender is not a member, and then the message is rightly ignored.
            let _ = self.raw.step(to_raft_message(from, self.raw.raft.id, &message));
            if message.kind == RaftKind::Vote {
                self.raw.raft.msgs[queued..].iter_mut().for_each(|it| it.request_snapshot = message.candidate_boot);
            }
        }
        if self.commit() > commit {
            self.last_commit = Some(now);
        }
        if message.kind == RaftKind::PreVote && message.at < self.last() {
            self.campaign_at_once(now);
        }
        message.is_from_leader() && message.term == self.term()
    }

    /// The library asserts these. A message that breaks one is false, or was meant for an earlier boot of this replica.
    fn is_credible(&self, message: &RaftMessage) -> bool {
        let last = self.raw.raft.raft_log.last_index();
        match message.kind {
            // A heartbeat's commit index is one that we acknowledged.
            RaftKind::Heartbeat => message.commit.index <= last,
            RaftKind::AppendResponse => message.term > self.term() || message.at.index <= last,
            // Votes are counted only once the log is on disk. An earlier boot may have stood in this very term, and
            // its voter have lost its disk, rejoined and voted again since.
            RaftKind::VoteResponse => {
                message.term > self.term() || (self.flushed_index() == last && message.candidate_boot == self.boot)
            }
            _ => true,
        }
    }

    /// Appends without acknowledging, and says how far the log is now known to agree with the leader's.
    pub fn append_silently(&mut self, from: NodeId, append: RaftMessage, now: Micros) -> Option<u64> {
        let (queued, owed) = (self.raw.raft.msgs.len(), self.owed.take());
        let is_current = self.step(from, append, now);
        let answer = self.raw.raft.msgs.drain(queued..).next().filter(|it| !it.reject).map(|it| it.index);
        std::mem::replace(&mut self.owed, owed).map(|it| it.index).or(answer).filter(|_| is_current)
    }

    /// Enters this leader's term, without answering it.
    pub fn follow_silently(&mut self, leader: NodeId, term: Incarnation, now: Micros) {
        self.append_silently(leader, RaftMessage::new(RaftKind::Heartbeat, term, EntryId::default()), now);
    }

    pub fn propose(&mut self, mut payload: Payload) -> EntryId {
        if let Payload::Items(items) = &mut payload
            && let Some(id) = self.try_propose(items)
        {
            return id;
        }
        let proposed = match payload {
            Payload::Items(items) => self.raw.propose(vec![], items.into()),
            Payload::Members(members) => self.raw.propose_conf_change(codec::encode(&members).into(), self.proposal()),
        };
        proposed.expect("only a leader that is not handing over proposes");
        self.last()
    }

    pub fn may_change_members(&self) -> bool {
        !self.raw.raft.has_pending_conf()
    }

    pub fn hand_over(&mut self, to: NodeId) {
        self.raw.transfer_leader(raft_id(to));
    }

    pub fn is_handing_over(&self) -> bool {
        self.raw.raft.lead_transferee.is_some()
    }

    /// The follower may not vote yet, so what Raft sends it is wasted. If it `is_coming_back`, it counts as alive.
    pub fn pause_replication(&mut self, follower: NodeId, is_coming_back: bool) {
        self.answered.remove(&follower);
        if let Some(progress) = self.raw.raft.mut_prs().get_mut(raft_id(follower)) {
            progress.recent_active |= is_coming_back;
            if progress.state == ProgressState::Replicate {
                progress.become_probe();
            }
        }
    }

    /// How far each follower is known to hold this leader's log.
    pub fn matched(&self, follower: NodeId) -> u64 {
        self.raw.raft.prs().get(raft_id(follower)).map_or(0, |progress| progress.matched)
    }

    /// Whether these replicas could commit an entry of this leader's.
    pub fn is_quorum(&self, replicas: impl Iterator<Item = NodeId>) -> bool {
        self.is_leader() && self.raw.raft.prs().has_quorum(&replicas.map(raft_id).collect())
    }

    pub fn has_answered_since(&self, follower: NodeId, time: Micros) -> bool {
        self.answered.get(&follower).is_some_and(|&answered| answered >= time)
    }

    /// Only a replica that may vote answers Raft, so this says that too.
    pub fn has_answered_lately(&self, follower: NodeId, context: &Context) -> bool {
        let ticks = 3 + self.quiescence.omitted_ticks;
        self.has_answered_since(follower, context.now.saturating_sub(ticks * context.settings.tick()))
    }

    pub fn keeps_up(&self, follower: NodeId, context: &Context) -> bool {
        let slack = 8 + 2 * context.settings.flush_depth as u64;
        let matched = self.matched(follower);
        self.has_answered_lately(follower, context) && matched > 0 && matched + slack >= self.commit()
    }

    pub fn answering_followers(&self) -> impl Iterator<Item = NodeId> {
        self.answered.keys().copied()
    }

    pub fn has_committed_since(&self, time: Micros) -> bool {
        self.last_commit >= Some(time)
    }

    pub fn needs_snapshot(&self, follower: NodeId) -> bool {
        let progress = self.raw.raft.prs().get(raft_id(follower));
        progress.is_some_and(|progress| progress.next_idx <= self.log().base().index)
    }
}
