//! Handing Raft's writes to the node's flushes, which overlap, and holding back what must wait for them.

use smallvec::SmallVec;

use super::{
    Consensus,
    library::{from_raft_entry, from_raft_message},
};
use crate::{
    Incarnation, Layout, NodeId,
    log::{DiskRecord, Entry, EntryId},
    message::{RaftKind, RaftMessage, ReplicaMessage},
    replication::LogWriter,
};

/// How many flushes an idle replica's last record may pin before it is written again.
const PINNED_FLUSHES: u64 = 4_096;
/// Likewise for entries that no checkpoint has taken in, as in a shard with no quorum. The others must be able to go
/// on.
const PINNED_BY_ENTRIES: u64 = 8 * PINNED_FLUSHES;
const PINNED_PART_OF_MEMORY: usize = 16;
/// A replica that needs only its term keeps 64 MiB of the WAL at most. On a slow disk, few flushes hold that much.
const MEMORY_FOR_AN_IDLE_PIN: usize = PINNED_PART_OF_MEMORY * (64 << 20);

pub enum AfterFlush {
    /// The entry at this index, which fits a batch.
    Append {
        to: NodeId,
        index: u64,
        may_wait: bool,
    },
    Acknowledge(Acknowledgement),
    Send(NodeId, Box<ReplicaMessage>),
    RegainVote {
        term: Incarnation,
    },
    TellOfVote,
    Report,
    CountVote(NodeId, Box<RaftMessage>),
}

pub type FollowUps = SmallVec<[AfterFlush; 2]>;

/// This follower's log agrees with the leader's up to `index`.
#[derive(Clone, Copy)]
pub struct Acknowledgement {
    pub leader: NodeId,
    pub term: Incarnation,
    pub index: u64,
    pub may_wait: bool,
}

impl Acknowledgement {
    pub fn replacing(self, earlier: Option<Acknowledgement>) -> Acknowledgement {
        Acknowledgement { may_wait: self.may_wait && earlier.is_none_or(|it| it.may_wait), ..self }
    }
}

/// What a flush will make true, and what waits for that.
pub struct Unflushed {
    flush: u64,
    last: EntryId,
    owed: Option<Acknowledgement>,
    after_flush: Vec<AfterFlush>,
}

impl Consensus {
    pub fn once_flushed(&mut self, item: AfterFlush) {
        self.deferred.push(item);
    }

    /// Tells the leader how far the log is sure to agree with its own, which saves it from probing.
    pub fn acknowledge_log(&mut self) {
        let (term, last) = (self.term(), self.last());
        if let Some(leader) = self.other_leader() {
            let index = if last.term == term { last.index } else { self.commit() };
            self.once_flushed(AfterFlush::Acknowledge(Acknowledgement { leader, term, index, may_wait: false }));
        }
    }

    pub fn has_ready(&self) -> bool {
        let raft = &self.raw.raft;
        self.unwritten.is_some()
            || self.owed.is_some()
            || self.applicable < raft.raft_log.committed.min(raft.raft_log.persisted)
            || self.written_term != Some(raft.term)
            || !(raft.msgs.is_empty() && raft.raft_log.unstable.entries.is_empty() && self.deferred.is_empty())
    }

    /// Gives what may be done at once, and whether a change of members has committed.
    ///
    /// It stands in for the library's `Ready`, which copies every entry twice more than this log needs.
    pub fn take_ready(&mut self, flushes: &mut LogWriter, layout: &Layout) -> (FollowUps, bool) {
        let mut now = FollowUps::new();
        if !self.has_ready() {
            return (now, false);
        }
        if !self.raw.raft.raft_log.unstable.entries.is_empty() {
            self.take_entries();
        }
        self.take_messages(&mut now);
        if let Some(first) = self.unsent.take().filter(|_| self.is_leader()) {
            self.send_proposed(first, &mut now);
            self.take_messages(&mut now);
        }
        if self.unwritten.is_some() || self.written_term != Some(self.term()) {
            self.write(flushes);
        }
        if crate::mutant("acknowledge-before-the-flush") {
            now.extend(self.owed.take().map(AfterFlush::Acknowledge));
        }
        match self.unflushed.back_mut() {
            Some(last) => {
                last.owed = self.owed.take().map(|owed| owed.replacing(last.owed)).or(last.owed);
                if !self.deferred.is_empty() {
                    last.after_flush.append(&mut self.deferred);
                }
            }
            None => {
                now.extend(self.owed.take().map(AfterFlush::Acknowledge).into_iter().chain(self.deferred.drain(..)))
            }
        }
        (now, self.note_committed(layout))
    }

    /// Moves the entries that the library has added, or put in others' places, to the log.
    #[cold]
    fn take_entries(&mut self) {
        let raft_log = &mut self.raw.raft.raft_log;
        let entries: Vec<Entry> = raft_log.unstable_entries().iter().cloned().map(from_raft_entry).collect();
        let (Some(first), Some(last)) = (entries.first(), entries.last()) else { return };
        raft_log.stable_entries(last.id.index, last.id.term);
        self.unwritten = Some(self.unwritten.map_or(first.id.index, |index| index.min(first.id.index)));
        self.is_write_urgent = true;
        // A later leader may put the replaced entries back. An earlier flush of them must not then count, since the flush
        // that replaces them comes between. That is etcd's ABA race, which takes five voters.
        let kept = raft_log.store.log.id_at(first.id.index - 1).expect("a log has no gaps");
        self.unflushed.iter_mut().filter(|it| it.last.index > kept.index).for_each(|it| it.last = kept);
        entries.into_iter().for_each(|entry| raft_log.store.log.append(entry));
    }

    #[inline]
    fn take_messages(&mut self, now: &mut FollowUps) {
        if !self.raw.raft.msgs.is_empty() {
            self.take_librarys_messages(now);
        }
    }

    #[inline(never)]
    fn take_librarys_messages(&mut self, now: &mut FollowUps) {
        let is_leader = self.is_leader();
        for (to, mut message) in self.raw.raft.msgs.drain(..).filter_map(from_raft_message) {
            if message.kind == RaftKind::Vote {
                message.candidate_boot = self.boot;
            }
            // These promise nothing, and held behind a slow disk they would make a live replica look dead.
            let is_free =
                matches!(message.kind, RaftKind::HeartbeatResponse | RaftKind::PreVote | RaftKind::PreVoteResponse);
            // A candidate saves its term and its log while the voters save theirs, which makes every election a flush shorter.
            let is_free = is_free || message.kind == RaftKind::Vote;
            let item = AfterFlush::Send(to, Box::new(ReplicaMessage::Raft(message)));
            if is_leader || is_free { now.push(item) } else { self.deferred.push(item) }
        }
    }

    /// With the log's entries after `previous`.
    fn record_after(&self, previous: u64) -> DiskRecord {
        self.record_of(previous, self.log().entries_after(previous).cloned().collect())
    }

    fn record_of<E>(&self, previous: u64, entries: SmallVec<[E; 2]>) -> DiskRecord<E> {
        let previous = self.log().id_at(previous).expect("nothing unsaved is trimmed");
        let (shard, is_damaged) = (self.shard, self.is_damaged);
        DiskRecord { shard, term: self.term(), commit: self.commit(), is_damaged, previous, entries }
    }

    /// All that the disk has been given beyond a checkpoint. Later entries may follow from a failed read.
    pub fn written_after(&self, saved: u64) -> DiskRecord {
        let mut record = self.record_after(saved.clamp(self.log().base().index, self.log().last().index));
        record.entries.retain(|entry| self.unwritten.is_none_or(|first| entry.id.index < first));
        record
    }

    fn write(&mut self, flushes: &mut LogWriter) {
        let last = self.log().last();
        self.stranded.take_if(|_| self.unwritten.is_some());
        let previous = self.unwritten.take().map_or(last.index, |first| first - 1);
        let record = match self.term_after_stranded_log() {
            Some(record) => record,
            None => self.record_of(previous, self.raw.store().log.entries_after(previous).collect()),
        };
        let is_new_term = self.written_term.replace(record.term) != Some(record.term);
        let flush = flushes.append(&record, std::mem::take(&mut self.is_write_urgent) || is_new_term);
        self.wal_index.note(flush, &record);
        match self.unflushed.back_mut().filter(|it| it.flush == flush) {
            Some(unflushed) => unflushed.last = last,
            None => self.unflushed.push_back(Unflushed { flush, last, owed: None, after_flush: vec![] }),
        }
    }

    fn note_committed(&mut self, layout: &Layout) -> bool {
        let before = self.members.version;
        while self.applicable < self.commit().min(self.flushed_index()) {
            self.applicable += 1;
            if let Some(members) = self.log().change_at(self.applicable) {
                self.commit_change(members.clone(), layout);
            }
        }
        self.raw.advance_apply_to(self.applicable);
        self.members.version != before
    }

    pub fn flushed(&mut self, number: u64) -> FollowUps {
        let mut after_flush = FollowUps::new();
        while let Some(done) = self.unflushed.pop_front_if(|unflushed| unflushed.flush <= number) {
            self.is_only_in_put_back = false;
            self.raw.raft.on_persist_entries(done.last.index, done.last.term);
            done.owed.into_iter().for_each(|owed| after_flush.push(AfterFlush::Acknowledge(owed)));
            done.after_flush.into_iter().for_each(|item| after_flush.push(item));
        }
        after_flush
    }

    pub fn is_only_in_put_back(&self) -> bool {
        self.is_only_in_put_back
    }

    pub fn flushed_index(&self) -> u64 {
        self.raw.raft.raft_log.persisted
    }

    pub(super) fn oldest_unflushed(&self) -> Option<u64> {
        self.unflushed.front().map(|unflushed| unflushed.flush)
    }

    pub(super) fn is_term_flushed(&self) -> bool {
        self.written_term == Some(self.term()) && self.unflushed.is_empty()
    }

    pub fn is_flushed(&self) -> bool {
        self.unflushed.is_empty() && self.raw.raft.raft_log.persisted == self.last().index
    }

    /// A start reads the whole log into memory.
    pub fn pins_too_much(&self, memory: usize, flushes: &LogWriter) -> bool {
        self.wal_index.pinned_since().is_some_and(|it| flushes.appended_bytes() - it > memory / PINNED_PART_OF_MEMORY)
    }

    pub fn oldest_needed_flush(&mut self, saved: u64, memory: usize, flushes: &mut LogWriter) -> u64 {
        let Some((flush, last)) = self.wal_index.oldest_needed(saved, flushes.ended_below()) else { return u64::MAX };
        let limit = if last <= saved { PINNED_FLUSHES } else { PINNED_BY_ENTRIES };
        self.wal_index.note_pinned(flush, flushes.appended_bytes());
        let is_cheap_to_free = last <= saved && self.pins_too_much(memory.min(MEMORY_FOR_AN_IDLE_PIN), flushes);
        let limit = if is_cheap_to_free { 0 } else { limit };
        if !crate::mutant("idle-shard-pins-the-log")
            && flush + limit < flushes.next_number()
            && self.is_flushed()
            && !self.wal_index.is_copying()
        {
            let record = self.stranded_log().unwrap_or_else(|| self.record_after(saved.max(self.log().base().index)));
            self.wal_index.note_copy(flushes.append(&record, false), &record);
        }
        flush
    }
}
