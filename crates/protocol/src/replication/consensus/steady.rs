//! Replication while nothing goes wrong: an entry is added at the end of every log, and acknowledged.
//!
//! A node with a hundred replicas does this 80,000 times a second, and the library's general path copies each entry a
//! dozen times. So this case is handled here, by the same changes to the library's state that it would make. Whatever
//! does not fit exactly goes to the library.

use bytes::Bytes;
use raft::{ProgressState, StateRole};
use smallvec::SmallVec;

use super::{
    AfterFlush, Consensus,
    library::raft_id,
    ready::{Acknowledgement, FollowUps},
};
use crate::{
    NodeId,
    log::{Entry, EntryId, Members, Payload},
    message::{BatchPart, BatchedEntry, RaftKind, RaftMessage, ReplicaMessage},
};

/// The followers that are sent each entry at once: as many as make a quorum with the leader. The others' entries, and
/// their answers, wait a moment for a write or a flush that is made anyway.
#[derive(Default)]
pub struct PromptFollowers(SmallVec<[NodeId; 2]>);

impl PromptFollowers {
    /// Each member of a copyset begins with a different one.
    fn choose_among(&mut self, members: &Members, leader: u64) {
        if self.0.len() + 1 != members.majority() || self.0.iter().any(|it| !members.voters.contains(it)) {
            let mut followers: Vec<NodeId> =
                members.voters.iter().copied().filter(|&it| raft_id(it) != leader).collect();
            followers.sort_by_key(|&it| (raft_id(it) < leader, it));
            self.0 = followers.into_iter().take(members.majority() - 1).collect();
        }
    }
}

impl Consensus {
    /// Whether the library holds no entries of its own, so that the log's end is that of [`Consensus::log`].
    fn is_log_whole(&self) -> bool {
        self.raw.raft.raft_log.unstable.entries.is_empty()
    }

    fn add_to_log(&mut self, entry: Entry) {
        self.unwritten.get_or_insert(entry.id.index);
        self.raw.raft.raft_log.unstable.offset = entry.id.index + 1;
        self.raw.mut_store().log.append(entry);
    }

    pub(super) fn try_propose(&mut self, items: &mut Bytes) -> Option<EntryId> {
        let is_member = || self.members.voters.iter().any(|&voter| raft_id(voter) == self.raw.raft.id);
        (self.is_leader() && !self.is_handing_over() && self.is_log_whole() && is_member()).then(|| {
            let id = EntryId { term: self.term(), index: self.log().last().index + 1 };
            self.add_to_log(Entry { id, payload: Payload::Items(std::mem::take(items)) });
            self.unsent.get_or_insert(id.index);
            self.is_write_urgent = true;
            id
        })
    }

    /// Sends the entries from `first` on to the followers that have been sent all before. The library sees to the rest.
    pub(super) fn send_proposed(&mut self, first: u64, after_flush: &mut FollowUps) {
        let (term, last, commit, own) = (self.term(), self.log().last().index, self.commit(), self.raw.raft.id);
        self.prompt.choose_among(&self.members, own);
        // The followers have committed without this leader's disk, so the next commit may need them all too.
        let needs_all = self.flushed_index() < commit;
        let fits_a_batch = first == last && self.log().holds(EntryId { term, index: first - 1 });
        for follower in self.members.all().filter(|&member| raft_id(member) != own) {
            let Some(progress) = self.raw.raft.mut_prs().get_mut(raft_id(follower)) else { continue };
            if progress.state != ProgressState::Replicate || progress.is_paused() || progress.next_idx != first {
                if progress.next_idx <= last {
                    self.raw.raft.send_append(raft_id(follower));
                }
                continue;
            }
            progress.update_state(last);
            let (log, may_wait) = (&self.raw.store().log, !needs_all && !self.prompt.0.contains(&follower));
            if fits_a_batch {
                after_flush.push(AfterFlush::Append { to: follower, index: last, may_wait });
                continue;
            }
            let append = RaftMessage {
                entries: log.entries_after(first - 1).cloned().collect(),
                commit: EntryId { term: 0, index: commit },
                may_wait,
                ..RaftMessage::new(RaftKind::Append, term, log.id_at(first - 1).expect("nothing unsaved is trimmed"))
            };
            after_flush.push(AfterFlush::Send(follower, Box::new(ReplicaMessage::Raft(append))));
        }
    }

    /// For an [`AfterFlush::Append`].
    pub fn append_of(&self, index: u64, may_wait: bool) -> BatchPart {
        let Entry { id, payload: Payload::Items(items) } = self.log().entry(index) else {
            unreachable!("the library proposes changes of members")
        };
        let entry = Some(BatchedEntry { beyond_commit: index - self.commit(), items: items.clone() });
        BatchPart { shard: self.shard, id: *id, may_wait, entry }
    }

    /// Says whether that dealt with the message.
    pub(super) fn try_step(&mut self, from: NodeId, message: &mut RaftMessage) -> bool {
        message.term == self.term()
            && self.is_log_whole()
            && match (message.kind, self.raw.raft.state) {
                (RaftKind::Append, StateRole::Follower) => self.try_append(from, message),
                (RaftKind::AppendResponse, StateRole::Leader) => self.try_acknowledgement(from, message),
                _ => false,
            }
    }

    fn try_append(&mut self, from: NodeId, append: &mut RaftMessage) -> bool {
        if self.raw.raft.leader_id != raft_id(from) || append.at != self.log().last() {
            return false;
        }
        append.entries.drain(..).for_each(|entry| self.add_to_log(entry));
        let index = self.log().last().index;
        self.raw.raft.election_elapsed = 0;
        self.raw.raft.raft_log.commit_to(append.commit.index.min(index));
        self.is_write_urgent |= !append.may_wait;
        let owed = Acknowledgement { leader: from, term: append.term, index, may_wait: append.may_wait };
        self.owed = Some(owed.replacing(self.owed));
        true
    }

    fn try_acknowledgement(&mut self, from: NodeId, response: &RaftMessage) -> bool {
        let (index, last, is_handing_over) = (response.at.index, self.log().last().index, self.is_handing_over());
        let Some(progress) = self.raw.raft.mut_prs().get_mut(raft_id(from)) else { return false };
        let has_all = progress.state == ProgressState::Replicate && progress.next_idx == last + 1;
        if !has_all || progress.is_paused() || response.rejection.is_some() || index > last || is_handing_over {
            return false;
        }
        progress.recent_active = true;
        if progress.maybe_update(index) {
            progress.ins.free_to(index);
        }
        if index > self.commit() {
            self.promote_if_ahead(from, index);
            if self.raw.raft.maybe_commit() && self.raw.raft.should_bcast_commit() {
                self.raw.raft.bcast_append();
            }
        }
        true
    }

    /// A follower that answers first despite its handicap takes the place of the one that it has passed.
    fn promote_if_ahead(&mut self, follower: NodeId, index: u64) {
        if !self.prompt.0.contains(&follower)
            && self.members.voters.contains(&follower)
            && let Some(place) = self.prompt.0.iter().position(|&prompt| self.matched(prompt) < index)
        {
            self.prompt.0[place] = follower;
        }
    }
}
