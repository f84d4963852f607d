//! What a replica appends to its node's write-ahead log.

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use super::{Entry, EntryId};
use crate::{Incarnation, Layout, ShardId};

/// There is no vote here. A restarted replica casts none in the term that it finds, so it need not remember the last.
#[derive(Debug, Serialize, Deserialize)]
pub struct DiskRecord<E = Entry> {
    pub shard: ShardId,
    pub term: Incarnation,
    pub commit: u64,
    /// The replica has lost something to damage, and has not caught up since.
    pub is_damaged: bool,
    /// The entry before `entries`. If the log so far lacks it, the log starts afresh from here.
    pub previous: EntryId,
    pub entries: SmallVec<[E; 2]>,
}

impl DiskRecord {
    /// A checksum shows only that the bytes are as they were written, perhaps by another build.
    pub fn fits(&self, layout: &Layout) -> bool {
        layout.has_shard(self.shard) && self.term < EntryId::LIMIT && self.previous.leads_to(&self.entries, layout)
    }
}
