//! Deleting the rows of slots that a shard does not own: what it has given away, or got from an abandoned attempt.
//! Scans leave them out already, so a shard that serves is in no hurry.

use std::sync::Arc;

use bytes::Bytes;

use super::{Split, change_share, copying::needs};
use crate::{RowQuery, context::Context, shard::executor::Executor, state_machine::ShareChange};

impl Split {
    /// Says whether the store had read another block.
    pub(super) fn purge_some(&mut self, executor: &mut Executor, context: &mut Context) -> bool {
        let state_machine = executor.state_machine();
        if !state_machine.head.share.has_strays {
            return false;
        }
        let walk = self.purging.get_or_insert_with(|| {
            let is_needed = needs(self.shard, state_machine.slots(&context.layout), context);
            let filter = Arc::new(move |key: &[u8], value: &[u8]| !is_needed(key, value));
            let (prefix, first, block_bytes) = (Bytes::new(), Bytes::new(), context.settings.chunk_bytes / 2);
            state_machine.rows.walk(RowQuery { prefix, first, filter, block_bytes })
        });
        let Some(strays) = walk.next(&state_machine.rows, &mut context.store) else { return false };
        let keys = strays.iter().map(|(key, _)| Bytes::copy_from_slice(key)).collect();
        let is_last = self.purging.take_if(|walk| walk.cursor().is_none()).is_some();
        change_share(ShareChange::Purge { keys, is_last }, executor, context);
        executor.fresh_point(context);
        true
    }
}
