//! What a parent sends its child until it freezes: one pass through its files, and in rounds the rows that change meanwhile.

use std::{collections::VecDeque, sync::Arc};

use bytes::Bytes;

use super::change_share;
use crate::{
    RowQuery, ShardId, Slots,
    context::{Context, Environment},
    log::EntryId,
    shard::executor::Executor,
    state_machine::{Bookmark, Piece, ShareChange, Walk, is_needed_by},
};

/// Whether a shard with these slots needs a row.
pub fn needs(shard: ShardId, slots: Slots, env: &Environment) -> impl Fn(&[u8], &[u8]) -> bool + Send + Sync + use<> {
    let layout = env.layout.clone();
    move |key, value| is_needed_by(slots, key, value, |name| layout.slot_of(shard, name))
}

pub struct Copying {
    moving: Slots,
    walk: Option<Walk>,
    /// The round under way, and the keys that changed before it and have not been read yet.
    round: u64,
    unread: VecDeque<Bytes>,
    /// The last round whose keys have all been read, and the last that the child has saved.
    read_round: u64,
    pub saved_round: u64,
}

impl Copying {
    /// Without a bookmark, for a child that has no rows.
    pub fn begin(bookmark: Option<Bookmark>, executor: &mut Executor, context: &mut Context) -> Copying {
        let moving = executor.state_machine().moving_slots(&context.layout);
        let (cursor, saved_round) = bookmark.map_or((Some(Bytes::new()), u64::MAX), |it| (it.cursor, it.round));
        let (filter, block_bytes) =
            (Arc::new(needs(executor.shard(), moving, context)), context.settings.chunk_bytes / 8);
        let query = cursor.map(|first| RowQuery { prefix: Bytes::new(), first, filter, block_bytes });
        let walk = query.map(|query| executor.state_machine().rows.walk(query));
        let mut copying = Copying { moving, walk, round: 0, unread: VecDeque::new(), read_round: 0, saved_round };
        copying.begin_round(executor, context);
        copying
    }

    pub fn begin_round(&mut self, executor: &mut Executor, context: &mut Context) {
        change_share(ShareChange::BeginRound { saved: self.saved_round }, executor, context);
        self.repeat_round(executor);
    }

    /// Reads the round's keys from the first.
    pub fn repeat_round(&mut self, executor: &Executor) {
        let changes = executor.head().resident.split.changes.as_ref().expect("a round has begun");
        (self.round, self.unread) = (changes.round, changes.before_round.iter().cloned().collect());
        (self.read_round, self.saved_round) = (changes.oldest_round, changes.oldest_round);
    }

    pub fn is_pass_over(&self) -> bool {
        self.walk.as_ref().and_then(Walk::cursor).is_none()
    }

    pub fn is_round_saved(&self) -> bool {
        self.saved_round == self.round && self.unread.is_empty()
    }

    /// Adds one turn's worth of rows, and says whether there was any work. Changed rows go first, so that their keys do not
    /// pile up.
    pub fn read(&mut self, pieces: &mut Vec<Piece>, executor: &Executor, context: &mut Context) -> bool {
        let has_changes = !self.unread.is_empty() || self.read_round != self.round;
        if has_changes {
            pieces.extend(self.changed_rows(context.settings.chunk_bytes / 8, executor, context));
            self.read_round = if self.unread.is_empty() { self.round } else { self.read_round };
            return true;
        }
        let block = self.walk.as_mut().and_then(|walk| walk.next(&executor.state_machine().rows, &mut context.store));
        block.map(|rows| pieces.push(Piece::Rows(rows))).is_some()
    }

    /// About `limit` bytes of the round's rows, as they are now.
    pub fn changed_rows(&mut self, limit: usize, executor: &Executor, context: &mut Context) -> Vec<Piece> {
        let (is_needed, mut pieces, mut size) = (needs(executor.shard(), self.moving, context), vec![], 0);
        while size < limit
            && let Some(key) = self.unread.pop_front()
        {
            let value = executor.state_machine().rows.labelled(&key, &mut context.store);
            size += key.len() + value.as_ref().map_or(0, Bytes::len);
            pieces.extend(value.as_ref().is_none_or(|value| is_needed(&key, value)).then(|| Piece::Row(key, value)));
        }
        pieces
    }

    /// Whether a child that has saved all that was read would move its bookmark to another round.
    pub fn has_read_a_round(&self) -> bool {
        self.read_round != self.saved_round
    }

    /// For a child that has all that was read so far.
    pub fn bookmark(&self, read_at: EntryId) -> Bookmark {
        Bookmark { cursor: self.walk.as_ref().and_then(Walk::cursor).cloned(), round: self.read_round, read_at }
    }
}
