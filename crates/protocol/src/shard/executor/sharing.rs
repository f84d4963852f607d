//! Noticing rows that steps for different keys share.
//!
//! A split gives a row to one side. The other would find none, and so sell a stock again from the start. A shard that has
//! seen such a row logs its table, and is not split.

use bytes::Bytes;

use super::Executor;
use crate::{
    Response, Slot,
    application::name_in,
    context::Context,
    message::ClientId,
    state_machine::{Item, ShareChange},
};

/// One is enough to refuse a split. The others only tell the operator more.
const MOST_NAMED: usize = 16;

impl Executor {
    /// Comes before the action that used these `keys` is logged, so that no action survives without its note.
    pub(super) fn note_sharing(&mut self, keys: &[Bytes], slot: Slot, context: &mut Context) {
        for key in keys {
            // Each writer was compared with the one before it, so the newest stands for them all.
            let user = match self.versions.writers(key).and_then(|writers| writers.writes.last()) {
                Some(newest) => Some(self.head().undecided[newest.number].view().slot),
                None => self.state_machine.rows.label(key, &mut context.store),
            };
            if user.is_some_and(|user| user != slot) {
                let (noted, table) = (&self.head().share.shared_tables, name_in(key));
                if noted.len() < MOST_NAMED && !noted.contains(&*table) {
                    self.log(Item::Share(Box::new(ShareChange::NoteShared(table.into()))), context);
                }
            }
        }
    }

    /// A table that is still shared is noted again when it is next used so.
    pub fn forget_sharing(&mut self, client: ClientId, context: &mut Context) {
        self.log(Item::Share(Box::new(ShareChange::ForgetShared)), context);
        self.vouch(client, Response::Done, context);
    }
}
