//! One entry of a shard's log, and the id that says where it stands.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::{Members, compression::plain_length};
use crate::{Incarnation, Layout};

/// Ordered as Raft orders logs: the one that ends in the greater id is the better.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct EntryId {
    pub term: Incarnation,
    pub index: u64,
}

impl EntryId {
    /// No cluster counts this far, and adding to a greater number could overflow.
    pub(crate) const LIMIT: u64 = 1 << 62;

    pub(crate) fn is_plausible(self) -> bool {
        self.term.max(self.index) < EntryId::LIMIT
    }

    /// Whether these could be the entries that come next.
    pub(crate) fn leads_to(self, entries: &[Entry], layout: &Layout) -> bool {
        self.is_plausible()
            && entries.iter().zip(self.index + 1..).all(|(Entry { id, payload }, index)| {
                let members_fit = if let Payload::Members(members) = payload { members.fits(layout) } else { true };
                members_fit && id.index == index && id.is_plausible()
            })
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Entry {
    pub id: EntryId,
    pub payload: Payload,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Payload {
    /// The state machine's items, encoded one after another, and perhaps compressed.
    Items(Bytes),
    Members(Box<Members>),
}

impl Entry {
    pub(crate) fn prefetch(&self) {
        if let Payload::Items(items) = &self.payload {
            items.chunks(512).take(64).for_each(crate::prefetch);
        }
    }

    /// As if it were not compressed, so that every bound on a log also bounds the work and the memory of applying it.
    pub fn size(&self) -> usize {
        size_of::<Entry>() + if let Payload::Items(items) = &self.payload { plain_length(items) } else { 0 }
    }
}
