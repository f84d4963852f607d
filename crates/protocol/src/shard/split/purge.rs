//! Deleting the rows of slots that a shard does not own: what it has given away, or got from an abandoned attempt.
//! Scans leave them out already, so there is no hurry.

use crate::{
    context::Context,
    shard::Leader,
    state_machine::{ShareChange, is_in},
};

impl Leader {
    pub(super) fn purge_some(&mut self, context: &mut Context) {
        if !self.state_machine.head.share.has_strays {
            return;
        }
        let mut walk = self.split.purging.take().unwrap_or_else(|| self.state_machine.rows.walk());
        let rows = walk.next(&self.state_machine.rows, context.settings.chunk_bytes / 4, context).into_iter();
        let owned = self.state_machine.slots(context);
        let strays = rows.filter(|(_, value)| value.as_ref().is_some_and(|value| !is_in(owned, value)));
        let (keys, is_last) = (strays.map(|(key, _)| key).collect(), walk.is_over());
        self.change_share(ShareChange::Purge { keys, is_last }, context);
        self.fresh_point(context);
        self.split.purging = (!is_last).then_some(walk);
    }
}
