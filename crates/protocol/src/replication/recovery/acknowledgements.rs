//! What a replica has acknowledged, from which a new leader learns that an earlier one never made an external call.
//!
//! A leader calls only once a follower has acknowledged the intent's entry. So followers acknowledge nothing to a leader
//! that they have abandoned, and if none of them had got that far, the call was never made. Abandoning takes a while,
//! so they also hold back what they owe to one that has just fallen silent, until it speaks again.
//!
//! If the leader died together with a follower, only their disks can speak for them, in the recovery election that
//! follows. A commit takes two replicas, and at most one disk is bad. So it was never made either if the winner had not
//! acknowledged it, and no voter's log holds it.
//!
//! With five replicas a commit takes one more, so both arguments can [do without one](crate::log::Members::skippable).

use std::{collections::BTreeMap, ops::Range};

use crate::{
    Incarnation, MILLISECOND, Micros, NodeId, Point, ShardId,
    context::Context,
    log::EntryId,
    message::{RaftKind, RaftMessage, ReplicaMessage, Testimony},
    replication::consensus::Consensus,
};

const TERMS_KEPT: usize = 8;
/// Beyond two round trips. Asking a leader whether it is there costs one, so it is done only after a slow flush.
const SILENT_AFTER: Micros = 20 * MILLISECOND;

/// How far this replica has acknowledged each term's log. Its disk could not say: it may be an old one.
#[derive(Default)]
pub struct Acknowledgements {
    /// Of earlier terms nothing is known, and of any term until this boot may vote.
    since: Option<Incarnation>,
    by_term: BTreeMap<Incarnation, u64>,
    /// The entries that every other voter lacked, when this replica last won a recovery election.
    lacked_by_voters: Option<Range<EntryId>>,
    /// What it would have acknowledged by now, had this leader not been silent.
    held_back: Option<(NodeId, EntryId)>,
}

impl Acknowledgements {
    /// A replica that has just regained its vote holds all that its earlier boots acknowledged.
    pub(super) fn begin_at(&mut self, last: EntryId) {
        self.since = Some(last.term);
        self.note(last);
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
        self.since.is_some_and(|since| since <= point.incarnation || crate::mutant("witness-for-an-earlier-boot"))
            && self.by_term.get(&point.incarnation).is_none_or(|&furthest| furthest < point.index)
    }

    fn was_lacked_by_voters(&self, Point { incarnation: term, index, .. }: Point) -> bool {
        self.lacked_by_voters.as_ref().is_some_and(|entries| entries.contains(&EntryId { term, index }))
    }

    /// What this replica can say of the call whose intent is at this point. `None` while it may yet acknowledge it.
    pub fn call_status(&self, intent: Point, consensus: &Consensus) -> Option<Testimony> {
        if !self.excludes(intent) {
            Some(Testimony::Unknown)
        } else if consensus.term() <= intent.incarnation {
            None
        } else if self.was_lacked_by_voters(intent) {
            Some(Testimony::NeverCalled)
        } else {
            Some(Testimony::NeverAcknowledged)
        }
    }

    /// Says whether a message that has waited for a flush may go, and notes it if it is an acknowledgement. One that is
    /// withheld in error is made good by the next.
    pub fn let_go(
        &mut self,
        (to, shard): (NodeId, ShardId),
        message: &RaftMessage,
        consensus: &Consensus,
        context: &mut Context,
    ) -> bool {
        if (message.kind, message.rejection) != (RaftKind::AppendResponse, None) || message.at.index == 0 {
            return true;
        } else if message.term < consensus.term() || consensus.other_leader() != Some(to) {
            return false;
        }
        let entry = EntryId { term: message.term, index: message.at.index };
        let is_silent = context.now - context.last_heard(to) > SILENT_AFTER + 2 * context.round_trip;
        if is_silent {
            self.hold_back((to, shard), entry, context)
        } else {
            self.note(entry)
        }
        !is_silent
    }

    /// A leader answers a follower's sign of life with whatever that one seems to lack. If either is lost, its next
    /// heartbeat does as well.
    fn hold_back(&mut self, (leader, shard): (NodeId, ShardId), entry: EntryId, context: &mut Context) {
        let earlier = self.held_back.filter(|(_, earlier)| earlier.term == entry.term);
        self.held_back = earlier.max(Some((leader, entry)));
        if earlier.is_none() {
            let alive = RaftMessage::new(RaftKind::HeartbeatResponse, entry.term, EntryId::default());
            context.send_to_replica(leader, shard, ReplicaMessage::Raft(alive));
        }
    }

    /// The acknowledgement that is owed to a leader that has just been heard again.
    pub fn take_held_back(&mut self) -> Option<(NodeId, RaftMessage)> {
        let (leader, EntryId { term, index }) = self.held_back.take()?;
        Some((leader, RaftMessage::new(RaftKind::AppendResponse, term, EntryId { term: 0, index })))
    }

    /// Only of the term in which this log ends, and only if two of each of that term's quorums have voted.
    ///
    /// A voter that was down throughout the term lacks its entries like any other. But one disk must know of the term,
    /// and one that is known to be bad is not taken for such a voter.
    pub(super) fn note_voters_logs(
        &mut self,
        ends: Vec<EntryId>,
        is_complete: bool,
        is_any_bad: bool,
        consensus: &Consensus,
    ) {
        let (members, term) = (consensus.newest_members(), consensus.last().term);
        let are_all = members.version.term < term && is_complete;
        let may_speak = |end: &EntryId| end.term == term || (end.index > 0 && !is_any_bad);
        let furthest = if crate::mutant("one-disk-is-witness-enough") { ends.iter().min() } else { ends.iter().max() };
        let furthest = furthest.filter(|end| are_all && end.term == term && ends.iter().all(may_speak));
        self.lacked_by_voters =
            furthest.map(|end| EntryId { term, index: end.index + 1 }..EntryId { term, index: u64::MAX });
    }
}
