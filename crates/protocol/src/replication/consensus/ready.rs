//! Handing Raft's writes to the node's flushes, which overlap, and holding back what must wait for them.

use raft::eraftpb::ConfChangeV2;

use super::{
    Consensus,
    library::{conf_change, from_raft_entry, from_raft_message},
};
use crate::{
    Incarnation, NodeId,
    log::{Entry, Payload},
    replication::{DiskRecord, LogWriter, ReplicaMessage, message::RaftKind},
};

/// How many flushes an idle replica's last record may pin before it is written again.
const PINNED_FLUSHES: u64 = 4_096;
/// Likewise for entries that no checkpoint has taken in, as in a shard with no quorum. The others must be able to go
/// on.
const PINNED_BY_ENTRIES: u64 = 8 * PINNED_FLUSHES;

pub enum AfterFlush {
    Send(NodeId, ReplicaMessage),
    Trust { term: Incarnation },
    Report,
}

pub struct Unflushed {
    flush: u64,
    ready: u64,
    after_flush: Vec<AfterFlush>,
}

impl Consensus {
    pub fn once_flushed(&mut self, item: AfterFlush) {
        self.deferred.push(item);
    }

    pub fn has_ready(&self) -> bool {
        self.raw.has_ready() || !self.deferred.is_empty() || self.written_term.is_none()
    }

    /// Gives what may be done at once, and whether a change of members has committed.
    pub fn take_ready(&mut self, flushes: &mut LogWriter) -> (Vec<AfterFlush>, bool) {
        if !self.has_ready() {
            return (vec![], false);
        }
        let mut ready = self.raw.ready();
        let send = |(to, message)| AfterFlush::Send(to, ReplicaMessage::Raft(message));
        let mut now: Vec<AfterFlush> =
            ready.take_messages().into_iter().filter_map(from_raft_message).map(send).collect();
        let mut later = std::mem::take(&mut self.deferred);
        for (to, message) in ready.take_persisted_messages().into_iter().filter_map(from_raft_message) {
            // These promise nothing, and held behind a slow disk they would make a live replica look dead.
            let is_free =
                matches!(message.kind, RaftKind::HeartbeatResponse | RaftKind::PreVote | RaftKind::PreVoteResponse);
            if is_free { &mut now } else { &mut later }.push(send((to, message)));
        }
        let entries: Vec<Entry> = ready.take_entries().into_iter().map(from_raft_entry).collect();
        let must_write = !entries.is_empty() || self.written_term.is_none_or(|written| written < self.term());
        let written = must_write.then(|| self.write(entries, flushes));
        let (number, committed) = (ready.number(), ready.take_committed_entries());
        self.raw.advance_append_async(ready);

        match (written, self.unflushed.back_mut()) {
            (_, Some(last)) if written.is_none_or(|flush| flush == last.flush) => {
                last.ready = number;
                last.after_flush.append(&mut later);
            }
            (Some(flush), _) => self.unflushed.push_back(Unflushed { flush, ready: number, after_flush: later }),
            (None, _) => {
                self.raw.on_persist_ready(number);
                now.append(&mut later);
            }
        }
        (now, self.note_committed(committed))
    }

    fn record_of(&self, entries: Vec<Entry>) -> DiskRecord {
        let previous = entries.first().map_or(self.log().last().index, |first| first.id.index - 1);
        let previous = self.log().id_at(previous).expect("new entries follow one in the log");
        let commit = self.commit().min(previous.index + entries.len() as u64);
        DiskRecord { shard: self.shard, term: self.term(), commit, previous, entries }
    }

    fn write(&mut self, entries: Vec<Entry>, flushes: &mut LogWriter) -> u64 {
        let record = self.record_of(entries);
        let flush = flushes.append(&record);
        self.whereabouts.note(flush, &record);
        self.written_term = Some(record.term);
        record.entries.into_iter().for_each(|entry| self.raw.mut_store().log.append(entry));
        flush
    }

    fn note_committed(&mut self, committed: Vec<raft::eraftpb::Entry>) -> bool {
        let before = self.members.version;
        for entry in committed.into_iter().map(from_raft_entry) {
            self.applicable = entry.id.index;
            if let Payload::Members(members) = entry.payload {
                // Given several at once, even of learners, the library would log a joint change of its own.
                for change in conf_change(&self.members, &members).changes {
                    let alone = ConfChangeV2 { changes: vec![change].into(), ..Default::default() };
                    self.raw.apply_conf_change(&alone).expect("one voter changes at a time");
                }
                self.members = *members;
            }
        }
        self.raw.advance_apply_to(self.applicable);
        self.members.version != before
    }

    pub fn flushed(&mut self, number: u64) -> Vec<AfterFlush> {
        let mut after_flush = vec![];
        while let Some(mut done) = self.unflushed.pop_front_if(|unflushed| unflushed.flush <= number) {
            self.raw.on_persist_ready(done.ready);
            after_flush.append(&mut done.after_flush);
        }
        after_flush
    }

    pub fn flushed_index(&self) -> u64 {
        self.raw.raft.raft_log.persisted
    }

    pub fn is_flushed(&self) -> bool {
        self.unflushed.is_empty() && self.raw.raft.raft_log.persisted == self.last().index
    }

    pub fn oldest_needed_flush(&mut self, saved: u64, flushes: &mut LogWriter) -> u64 {
        let Some((flush, last)) = self.whereabouts.oldest_needed(saved, flushes.ended_below()) else { return u64::MAX };
        let limit = if last <= saved { PINNED_FLUSHES } else { PINNED_BY_ENTRIES };
        if flush + limit < flushes.next_number() && self.is_flushed() && !self.whereabouts.is_copying() {
            let unsaved = self.log().entries_after(saved.max(self.log().base().index));
            let record = self.record_of(unsaved.cloned().collect());
            self.whereabouts.note_copy(flushes.append(&record), &record);
        }
        flush
    }
}
