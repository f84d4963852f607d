//! Noticing rows that steps for different keys share.
//!
//! A split gives a row to one side. The other would find none, and so sell a stock again from the start. A shard that has
//! seen such a row logs its table, and is not split. One that has been split refuses the rows that the other side has.

use bytes::Bytes;
use rustc_hash::FxHashMap;
use xxhash_rust::xxh3::xxh3_64;

use super::Executor;
use crate::{
    Failure, Response, Slot,
    application::name_in,
    context::Context,
    message::ClientId,
    state_machine::{Item, Label, ShareChange, Write},
};

/// One is enough to refuse a split. The others only tell the operator more.
const MOST_NAMED: usize = 16;

/// At least so many deleted rows are remembered.
const GENERATION: usize = 4_096;

/// Who last used the rows that were deleted lately, by the hashes of their keys. A label goes with its row, so without
/// this, keys that take turns at one would never be seen to meet.
#[derive(Default)]
pub(super) struct Deleted {
    young: FxHashMap<u64, Slot>,
    old: FxHashMap<u64, Slot>,
}

impl Deleted {
    fn add(&mut self, key: &[u8], slot: Slot) {
        if self.young.len() >= GENERATION {
            self.old = std::mem::take(&mut self.young);
        }
        self.young.insert(xxh3_64(key), slot);
    }

    fn user_of(&self, key: &[u8]) -> Option<Slot> {
        let hash = xxh3_64(key);
        self.young.get(&hash).or_else(|| self.old.get(&hash)).copied()
    }
}

impl Executor {
    /// Comes before the action that used these `keys` is logged, so that no action survives without its note. Fails if
    /// one of the rows is on another shard: whatever the handler made of its absence must not count.
    pub(super) fn note_sharing(&mut self, keys: &[Bytes], slot: Slot, context: &mut Context) -> Result<(), Failure> {
        let mut verdict = Ok(());
        for key in keys {
            // Each writer was compared with the one before it, so the newest stands for them all.
            let label = match self.versions.writers(key).and_then(|writers| writers.writes.last()) {
                Some(newest) => Some(Label::Slot(self.head().undecided[newest.number].view().slot)),
                None => self.state_machine.rows.label(key, &mut context.store),
            };
            let is_away = match label {
                None if self.deleted.user_of(key).is_none_or(|user| user == slot) => continue,
                None => false,
                Some(Label::Slot(user)) if user == slot => continue,
                Some(Label::Slot(user)) => !self.state_machine.slots(&context.layout).contains(user),
                Some(Label::Away) => true,
            };
            let (noted, table) = (&self.head().share.shared_tables, name_in(key));
            if is_away {
                verdict = Err(Failure::defect(format!(
                    "this row of `{table}` is another key's, and a split has left it on another shard; \
                     send every step that uses a row to one key, or give each key's rows names of their own"
                )));
            }
            if noted.len() < MOST_NAMED && !noted.contains(&*table) {
                self.log(Item::Share(Box::new(ShareChange::NoteShared(table.into()))), context);
            }
        }
        verdict
    }

    pub(super) fn note_deletions(&mut self, writes: &[Write], slot: Slot) {
        for write in writes {
            if let Write::Set { key, value: None } = write {
                self.deleted.add(key, slot);
            }
        }
    }

    /// A table that is still shared is noted again when it is next used so.
    pub fn forget_sharing(&mut self, client: ClientId, context: &mut Context) {
        self.deleted = Deleted::default();
        self.log(Item::Share(Box::new(ShareChange::ForgetShared)), context);
        self.vouch(client, Response::Done, context);
    }
}
