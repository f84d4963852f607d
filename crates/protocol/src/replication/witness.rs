//! What a replica can say of an earlier leader's intent: as that leader, or as one of its followers.
//!
//! A leader calls only once a follower has acknowledged the intent's entry. So followers acknowledge nothing to a leader
//! that they have abandoned, and if none of them had got that far, the call was never made. Abandoning takes a while,
//! so they also hold back what they owe to one that has just fallen silent, until it speaks again.
//!
//! If the leader died together with a follower, only their disks can speak for them, in the recovery election that
//! follows. A commit takes two replicas, and at most one disk is bad. So it was never made either if the winner had not
//! acknowledged it, and no voter's log holds it.

use std::{collections::BTreeMap, ops::Range};

use super::{RaftKind, RaftMessage, Replica, ReplicaMessage};
use crate::{
    Incarnation, MILLISECOND, Micros, NodeId, Point, ShardId,
    context::Context,
    log::{EntryId, QUORUMS},
    message::{IntentId, LeaderMessage, Testimony},
};

const TERMS_KEPT: usize = 8;
/// Beyond two round trips. Asking a leader whether it is there costs one, so it is done only after a slow flush.
const SILENT_AFTER: Micros = 20 * MILLISECOND;

/// How far this replica has acknowledged each term's log. Its disk could not say: it may be an old one.
#[derive(Default)]
pub struct Acknowledged {
    /// Of earlier terms nothing is known, and of any term until this boot has been trusted.
    since: Option<Incarnation>,
    by_term: BTreeMap<Incarnation, u64>,
    /// The entries that every other voter lacked, when this replica last won a recovery election.
    lacked_by_voters: Option<Range<EntryId>>,
    /// What it would have acknowledged by now, had this leader not been silent.
    held_back: Option<(NodeId, EntryId)>,
}

impl Acknowledged {
    /// A replica that has just become trusted holds all that its earlier boots acknowledged.
    pub fn vouch_from(&mut self, term: Incarnation, last_index: u64) {
        self.since = Some(term);
        self.note(EntryId { term, index: last_index });
    }

    /// A leader counts its own log towards a commit, with no message.
    pub fn lead(&mut self, term: Incarnation) {
        self.note(EntryId { term, index: u64::MAX });
    }

    fn note(&mut self, EntryId { term, index }: EntryId) {
        let furthest = self.by_term.entry(term).or_default();
        *furthest = index.max(*furthest);
        if self.by_term.len() > TERMS_KEPT
            && let Some((forgotten, _)) = self.by_term.pop_first()
        {
            self.since = self.since.map(|since| since.max(forgotten + 1));
        }
    }

    fn excludes(&self, point: Point) -> bool {
        self.since.is_some_and(|since| since <= point.incarnation)
            && self.by_term.get(&point.incarnation).is_none_or(|&furthest| furthest < point.index)
    }

    fn was_lacked_by_voters(&self, Point { incarnation: term, index, .. }: Point) -> bool {
        self.lacked_by_voters.as_ref().is_some_and(|entries| entries.contains(&EntryId { term, index }))
    }
}

impl Replica {
    /// Sends what has waited for a flush. An acknowledgement that is withheld in error is made good by the next.
    pub(super) fn send_unless_abandoned(&mut self, to: NodeId, message: ReplicaMessage, context: &mut Context) {
        if let ReplicaMessage::Raft(raft) = &message
            && (raft.kind, raft.rejection) == (RaftKind::AppendResponse, None)
            && raft.at.index > 0
        {
            if raft.term < self.consensus.term() || self.follows() != Some(to) {
                return;
            }
            let entry = EntryId { term: raft.term, index: raft.at.index };
            if context.now - context.last_heard(to) > SILENT_AFTER + 2 * context.round_trip {
                return self.hold_back(to, entry, context);
            }
            self.rejoin.acknowledged.note(entry);
        }
        self.send(to, message, context);
    }

    /// A leader answers a follower's sign of life with whatever that one seems to lack. If either is lost, its next
    /// heartbeat does as well.
    fn hold_back(&mut self, leader: NodeId, entry: EntryId, context: &mut Context) {
        let held = &mut self.rejoin.acknowledged.held_back;
        let earlier = held.filter(|(_, earlier)| earlier.term == entry.term);
        *held = earlier.max(Some((leader, entry)));
        if earlier.is_none() {
            let alive = RaftMessage::new(RaftKind::HeartbeatResponse, entry.term, EntryId::default());
            self.send(leader, ReplicaMessage::Raft(alive), context);
        }
    }

    /// The leader has just been heard.
    pub(super) fn send_what_was_held_back(&mut self, context: &mut Context) {
        if let Some((leader, EntryId { term, index })) = self.rejoin.acknowledged.held_back.take() {
            let response = RaftMessage::new(RaftKind::AppendResponse, term, EntryId { term: 0, index });
            self.send_unless_abandoned(leader, ReplicaMessage::Raft(response), context);
        }
    }

    /// Only of the term in which this log ends, and only if every replica that could commit in that term has voted.
    ///
    /// A voter that was down throughout the term lacks its entries like any other. But one disk must know of the term,
    /// and one that is known to be bad is not taken for such a voter.
    pub(super) fn note_voters_logs(&mut self, ends: Vec<EntryId>, is_any_bad: bool) {
        let (members, term) = (self.consensus.newest_members(), self.consensus.last().term);
        let are_all = members.version.term < term && ends.len() + 1 == QUORUMS.recovery(&members);
        let may_speak = |end: &EntryId| end.term == term || (end.index > 0 && !is_any_bad);
        let furthest = ends.iter().max().filter(|end| are_all && end.term == term && ends.iter().all(may_speak));
        self.rejoin.acknowledged.lacked_by_voters =
            furthest.map(|end| EntryId { term, index: end.index + 1 }..EntryId { term, index: u64::MAX });
    }

    pub(super) fn testify(&mut self, to: NodeId, intent: IntentId, asker: ShardId, context: &mut Context) {
        let term = intent.point.incarnation;
        let testimony = match self.past_calls.testimony(intent) {
            Some(testimony) => testimony,
            // It may yet call, or acknowledge. The question will come again.
            None if self.is_leading() && self.led == term => return,
            None if !self.rejoin.acknowledged.excludes(intent.point) => Testimony::Unknown,
            None if self.consensus.term() <= term => return,
            None if self.rejoin.acknowledged.was_lacked_by_voters(intent.point) => Testimony::NeverCalled,
            None => Testimony::NeverAcknowledged,
        };
        let message = LeaderMessage::Testimony(Box::new((intent, testimony)));
        context.send(to, crate::Message::ForLeader { shard: asker, sender: None, message });
    }
}
