//! Raft's own messages, and their encoding.
//!
//! Acknowledgements are most of what a busy link carries ahead of its pings. So they have a short form, with none of the
//! fields that they leave empty.

use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::{
    Incarnation, Layout,
    log::{Entry, EntryId},
};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum RaftKind {
    Append,
    AppendResponse,
    Heartbeat,
    HeartbeatResponse,
    PreVote,
    PreVoteResponse,
    Vote,
    VoteResponse,
    TimeoutNow,
}

/// The Raft library's message in our own encoding, so that its parser never sees bytes from the network.
#[derive(Clone, Debug)]
pub struct RaftMessage {
    pub kind: RaftKind,
    pub term: Incarnation,
    /// The entry before `entries`, the sender's last, or the one acknowledged.
    pub at: EntryId,
    pub entries: Vec<Entry>,
    pub commit: EntryId,
    /// With a hint of where the logs might agree.
    pub rejection: Option<u64>,
    pub is_handover: bool,
    /// In a request for a vote, and in its answer, the candidate's boot id.
    pub candidate_boot: u64,
    /// A quorum is expected to do without this append, or this answer to one.
    pub may_wait: bool,
}

impl RaftMessage {
    pub(crate) fn new(kind: RaftKind, term: Incarnation, at: EntryId) -> RaftMessage {
        let (entries, commit, rejection, is_handover, may_wait) = Default::default();
        RaftMessage { kind, term, at, entries, commit, rejection, is_handover, candidate_boot: 0, may_wait }
    }

    pub(crate) fn is_from_leader(&self) -> bool {
        matches!(self.kind, RaftKind::Append | RaftKind::Heartbeat)
    }

    pub(crate) fn fits(&self, layout: &Layout) -> bool {
        (1..EntryId::LIMIT).contains(&self.term)
            && self.commit.is_plausible()
            && self.rejection.is_none_or(|hint| hint < EntryId::LIMIT)
            && self.at.leads_to(&self.entries, layout)
            && (self.kind != RaftKind::Append || self.has_terms_in_order())
    }

    /// The library gives term zero to every index beyond its log, so it would take such an entry for one that it holds.
    fn has_terms_in_order(&self) -> bool {
        let ids = [self.at].into_iter().chain(self.entries.iter().map(|entry| entry.id));
        ids.clone().all(|id| id.term > 0 || id.index == 0) && ids.map(|id| id.term).chain([self.term]).is_sorted()
    }
}

#[derive(Serialize, Deserialize)]
enum Encoded<Entries> {
    Acknowledgement {
        term: Incarnation,
        index: u64,
        may_wait: bool,
    },
    Other {
        kind: RaftKind,
        term: Incarnation,
        at: EntryId,
        entries: Entries,
        commit: EntryId,
        rejection: Option<u64>,
        is_handover: bool,
        candidate_boot: u64,
        may_wait: bool,
    },
}

impl Serialize for RaftMessage {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let RaftMessage { kind, term, at, ref entries, commit, rejection, is_handover, candidate_boot, may_wait } =
            *self;
        let is_bare =
            entries.is_empty() && (at.term, commit, rejection, is_handover, candidate_boot) == Default::default();
        let encoded = match kind {
            RaftKind::AppendResponse if is_bare => Encoded::Acknowledgement { term, index: at.index, may_wait },
            _ => Encoded::Other { kind, term, at, entries, commit, rejection, is_handover, candidate_boot, may_wait },
        };
        encoded.serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for RaftMessage {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<RaftMessage, D::Error> {
        Ok(match Encoded::<Vec<Entry>>::deserialize(deserializer)? {
            Encoded::Acknowledgement { term, index, may_wait } => {
                RaftMessage { may_wait, ..RaftMessage::new(RaftKind::AppendResponse, term, EntryId { term: 0, index }) }
            }
            Encoded::Other { kind, term, at, entries, commit, rejection, is_handover, candidate_boot, may_wait } => {
                RaftMessage { kind, term, at, entries, commit, rejection, is_handover, candidate_boot, may_wait }
            }
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::codec;

    #[test]
    fn an_acknowledgement_is_short_and_a_rejection_is_not_taken_for_one() {
        let acknowledgement = RaftMessage::new(RaftKind::AppendResponse, 1 << 34, EntryId { term: 0, index: 400 });
        assert_eq!(codec::encode(&acknowledgement).len(), 9);
        for message in [RaftMessage { rejection: Some(0), ..acknowledgement.clone() }, acknowledgement] {
            let decoded: RaftMessage = codec::decode(&codec::encode(&message)).unwrap();
            assert_eq!(format!("{decoded:?}"), format!("{message:?}"));
        }
    }
}
