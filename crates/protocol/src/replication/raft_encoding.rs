//! How a [`RaftMessage`] is encoded.
//!
//! Acknowledgements are most of what a busy link carries ahead of its pings. So they have a short form, with none of the
//! fields that they leave empty.

use serde::{Deserialize, Deserializer, Serialize, Serializer};

use super::{RaftKind, RaftMessage};
use crate::{
    Incarnation,
    log::{Entry, EntryId},
};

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
