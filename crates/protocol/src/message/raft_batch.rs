//! All of one turn's plain appends for a peer, or all of its acknowledgements, as one message.
//!
//! With a hundred replicas on a node, nearly every action is an entry of its own, and each entry takes four messages.
//! Passed through the host's queues one by one, they cost more than Raft itself.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::{Message, RaftKind, RaftMessage, ReplicaMessage};
use crate::{
    ShardId, codec,
    log::{Entry, EntryId, Payload},
};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RaftBatch {
    pub(crate) has_entries: bool,
    /// Whether every part may.
    pub(crate) may_wait: bool,
    /// Encoded one after another.
    pub(crate) parts: Bytes,
}

/// The append of one entry that follows another of its term, or else an acknowledgement.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct BatchPart<'a> {
    pub shard: ShardId,
    /// The entry that is appended or acknowledged, with the sender's term.
    pub id: EntryId,
    /// As in [`RaftMessage`].
    pub may_wait: bool,
    #[serde(borrow)]
    pub entry: Option<BatchedEntry<'a>>,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct BatchedEntry<'a> {
    /// How far the entry is beyond the leader's commit index.
    pub beyond_commit: u64,
    #[serde(serialize_with = "as_bytes")]
    pub items: &'a [u8],
}

fn as_bytes<S: serde::Serializer>(bytes: &[u8], serializer: S) -> Result<S::Ok, S::Error> {
    serializer.serialize_bytes(bytes)
}

impl RaftBatch {
    /// Up to the first that cannot be decoded.
    pub(crate) fn parts(&self) -> impl Iterator<Item = BatchPart<'_>> {
        codec::decode_all(&self.parts).map_while(Result::ok)
    }

    /// The messages that it stands for. A host may deliver any of them in its place.
    pub fn messages(&self) -> impl Iterator<Item = Message> {
        self.parts()
            .map(|part| Message::ForReplica { shard: part.shard, message: ReplicaMessage::Raft(part.message()) })
    }
}

impl BatchPart<'_> {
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
            entries: vec![Entry { id, payload: Payload::Items(Bytes::copy_from_slice(items)) }],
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
            let entry = Some(BatchedEntry { beyond_commit, items: b"items" });
            let part = BatchPart { shard: ShardId::COORDINATOR, id: EntryId { term, index }, may_wait: false, entry };
            part.message().fits(&layout)
        };
        assert!(fits(3, 9, 9));
        assert_eq!([fits(3, 9, 10), fits(3, 0, 0), fits(0, 9, 1), fits(3, u64::MAX, 1)], [false; 4]);
    }
}
