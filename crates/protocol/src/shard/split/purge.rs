//! Deleting the rows of slots that a shard does not own: what it has given away, or got from an abandoned attempt.
//! Scans leave them out already, so a shard that serves is in no hurry.

use super::{Split, change_share};
use crate::{
    context::Context,
    shard::executor::Executor,
    state_machine::{ShareChange, is_needed_by},
};

impl Split {
    pub(super) fn purge_some(&mut self, executor: &mut Executor, context: &mut Context) {
        if !executor.head().share.has_strays {
            return;
        }
        let mut walk = self.purging.take().unwrap_or_else(|| executor.state_machine().rows.walk());
        let rows =
            walk.next(&executor.state_machine().rows, context.settings.chunk_bytes / 4, &mut context.store).into_iter();
        let owned = executor.state_machine().slots(&context.layout);
        let slot_of = |name: &str| context.layout.slot_of(self.shard, name);
        let strays =
            rows.filter(|(key, value)| value.as_ref().is_some_and(|it| !is_needed_by(owned, key, it, slot_of)));
        let (keys, is_last) = (strays.map(|(key, _)| key).collect(), walk.is_over());
        change_share(ShareChange::Purge { keys, is_last }, executor, context);
        executor.fresh_point(context);
        self.purging = (!is_last).then_some(walk);
    }
}
