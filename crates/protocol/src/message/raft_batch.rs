//! All of one turn's plain appends for a peer, or all of its acknowledgements, as one message.
//!
//! With a hundred replicas on a node, nearly every action is an entry of its own, and each entry takes four messages.
//! Passed through the host's queues one by one, they cost more than Raft itself. A part shares its entry's bytes with the
//! log, so an entry is copied once to be sent, and once when it is received.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::{Message, RaftKind, RaftMessage, ReplicaMessage};
use crate::{
    ShardId,
    log::{Entry, EntryId, Payload},
};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RaftBatch {
    pub(crate) has_entries: bool,
    /// Whether every part may.
    pub(crate) may_wait: bool,
    pub(crate) parts: Vec<BatchPart>,
}

/// The append of one entry that follows another of its term, or else an acknowledgement.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct BatchPart {
    pub shard: ShardId,
    /// The entry that is appended or acknowledged, with the sender's term.
    pub id: EntryId,
    /// As in [`RaftMessage`].
    pub may_wait: bool,
    pub entry: Option<BatchedEntry>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct BatchedEntry {
    /// How far the entry is beyond the leader's commit index.
    pub beyond_commit: u64,
    pub items: Bytes,
}

impl RaftBatch {
    /// The parts that `is_wanted`, if there are any, as a batch of their own.
    pub(crate) fn extract(&mut self, mut is_wanted: impl FnMut(ShardId) -> bool) -> Option<RaftBatch> {
        let parts: Vec<_> = self.parts.extract_if(.., |part| is_wanted(part.shard)).collect();
        (!parts.is_empty()).then_some(RaftBatch { parts, ..*self })
    }

    /// The messages that it stands for. A host may deliver any of them in its place.
    pub fn messages(&self) -> impl Iterator<Item = Message> {
        self.parts
            .iter()
            .cloned()
            .map(|part| Message::ForReplica { shard: part.shard, message: ReplicaMessage::Raft(part.message()) })
    }
}

impl BatchPart {
    /// Numbers that make no sense wrap around, and the message then does not fit any layout.
    #[inline]
    pub fn message(self) -> RaftMessage {
        let BatchPart { id: id @ EntryId { term, index }, may_wait, entry, .. } = self;
        let Some(BatchedEntry { beyond_commit, items }) = entry else {
            return RaftMessage {
                may_wait,
                ..RaftMessage::new(RaftKind::AppendResponse, term, EntryId { term: 0, index })
            };
        };
        RaftMessage {
            entries: vec![Entry { id, payload: Payload::Items(items) }],
            commit: EntryId { term: 0, index: index.wrapping_sub(beyond_commit) },
            may_wait,
            ..RaftMessage::new(RaftKind::Append, term, EntryId { term, index: index.wrapping_sub(1) })
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Layout;

    #[test]
    fn a_batched_append_whose_numbers_make_no_sense_fits_no_layout() {
        let layout = Layout::plan(&["a", "b", "c"].map(String::from), &[]).unwrap();
        let fits = |term, index, beyond_commit| {
            let entry = Some(BatchedEntry { beyond_commit, items: "items".into() });
            let part = BatchPart { shard: ShardId::COORDINATOR, id: EntryId { term, index }, may_wait: false, entry };
            part.message().fits(&layout)
        };
        assert!(fits(3, 9, 9));
        assert_eq!([fits(3, 9, 10), fits(3, 0, 0), fits(0, 9, 1), fits(3, u64::MAX, 1)], [false; 4]);
    }
}
