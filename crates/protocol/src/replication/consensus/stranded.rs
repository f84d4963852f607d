//! A log whose checkpoint is missing from the store, as when a mount is absent or a read has failed.
//!
//! The checkpoint may turn up again. So until the replica takes other entries or a snapshot, its records continue the
//! stranded log, and a later start finds that log whole. They carry no mark of this damage, which each start sees for itself.

use super::Consensus;
use crate::log::DiskRecord;

impl Consensus {
    /// The whole stranded log, with the present term.
    pub fn stranded_log(&self) -> Option<DiskRecord> {
        let log = self.stranded.as_deref()?;
        Some(DiskRecord { term: self.term(), entries: log.entries.clone(), ..*log })
    }

    /// A record that adds only the present term to the stranded log.
    pub(super) fn term_after_stranded_log<E>(&self) -> Option<DiskRecord<E>> {
        let &DiskRecord { shard, commit, is_damaged, previous, ref entries, .. } = self.stranded.as_deref()?;
        let previous = entries.last().map_or(previous, |entry| entry.id);
        Some(DiskRecord { shard, term: self.term(), commit, is_damaged, previous, entries: Default::default() })
    }
}
