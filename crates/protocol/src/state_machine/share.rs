//! Which of its service's keys a shard owns, and the log items that change that.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::{ApplyContext, Bookmark, DedupRecord, EndedRun, LowWatermark, StateMachine, Subscriber};
use crate::{
    Depth, HandlerId, Incarnation, Layout, Micros, PackedRows, RunId, ShardId, Slot, Slots, StepId, codec,
    message::IntentId,
};

/// One try at filling a new shard: its parent's incarnation, and a count. The new shard takes batches only of the latest.
pub type Attempt = (Incarnation, u64);

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Share {
    pub depth: Depth,
    /// How far a new shard has been filled. It stays as it was once the shard serves.
    pub attempt: Attempt,
    pub batches: u64,
    pub rows: u64,
    /// Some rows are of slots that the shard does not own, and have yet to be purged.
    pub has_strays: bool,
    /// Workflows that were in memory when their slot came here, and the shard that goes on answering for their ids.
    pub delegated: BTreeMap<Bytes, ShardId>,
    /// Unused. Heads of format 13 have it, and an encoded field cannot be dropped.
    retired: BTreeSet<String>,
}

/// Something that a new shard takes over from its parent.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Piece {
    /// With its label.
    Row(Bytes, Option<Bytes>),
    DedupRecord(StepId, DedupRecord),
    NeverCalled(IntentId),
    LowWatermark(LowWatermark),
    Discarded(RunId, u64),
    Delegated(Bytes, ShardId),
    /// Endings are stamped with their shard's age, so the new shard must go on from its parent's.
    Age {
        age: Micros,
        given_retention: Micros,
    },
    /// Of the ended workflow with this key.
    Subscriber(Bytes, Subscriber),
    /// How many of the runs that it is given are evicted.
    Evicted(BTreeMap<(HandlerId, Slot), u64>),
    /// With their labels.
    Rows(PackedRows),
    /// The last piece of each batch.
    Bookmark(Bookmark),
    /// Those of the tables that have one.
    Lifetimes(BTreeMap<Bytes, u32>),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum ShareChange {
    /// In the new shard, which drops what it has been given.
    Begin(Attempt),
    Import(Vec<Piece>),
    Serve,
    /// In the parent. Once this is durable the split has happened. The rows that changed in the last round stay,
    /// since only delegated workflows can have written them. Logs of format 14 have no rounds, and list those as `kept`.
    Release {
        kept: Vec<Bytes>,
    },
    /// In either.
    Purge {
        keys: Vec<Bytes>,
        is_last: bool,
    },
    /// Only logs of format 13 have these two, which change nothing.
    RetiredNote(String),
    RetiredReset,
    /// In the parent, after its release: these steps' intents are the child's now. From runtime version 23.
    Forget(Vec<StepId>),
    /// In the new shard, which keeps its rows.
    Resume(Attempt),
    /// In the parent, whose child has saved the changes from before the round `saved`.
    BeginRound {
        saved: u64,
    },
    /// In the parent, which forgets the changed keys.
    StopRounds,
}

impl Piece {
    /// About how many bytes it takes.
    pub fn size(&self) -> usize {
        16 + match self {
            Piece::Row(key, value) => key.len() + value.as_ref().map_or(0, Bytes::len),
            Piece::DedupRecord(
                _,
                DedupRecord::Joined { key: bytes, .. }
                | DedupRecord::Intent { input: bytes, .. }
                | DedupRecord::Done { outcome: Ok(bytes), .. },
            )
            | Piece::Delegated(bytes, _) => bytes.len(),
            Piece::LowWatermark(watermark) => watermark.except.len() * size_of::<RunId>(),
            Piece::DedupRecord(_, DedupRecord::Done { outcome: Err(failure), .. }) => failure.reason().len(),
            Piece::NeverCalled(_) => size_of::<IntentId>(),
            Piece::Subscriber(key, subscriber) => key.len() + codec::size(subscriber),
            Piece::DedupRecord(_, DedupRecord::Attempts(_) | DedupRecord::Calling { .. })
            | Piece::Evicted(_)
            | Piece::Lifetimes(_) => codec::size(self),
            Piece::Rows(rows) => rows.bytes(),
            Piece::Discarded(..) | Piece::Age { .. } | Piece::Bookmark(_) => 0,
        }
    }
}

impl StateMachine {
    pub fn slots(&self, layout: &Layout) -> Slots {
        layout.slots(self.shard, self.head.share.depth)
    }

    /// False for a new shard until its parent has released its slots.
    pub fn is_serving(&self, layout: &Layout) -> bool {
        let slots = self.slots(layout);
        slots.contains(slots.anchor())
    }

    /// The label for a row about the workflow with this id. One that is delegated to this shard must stay here.
    pub fn label_for(&self, id: &str, layout: &Layout) -> Slot {
        let (slots, slot) = (self.slots(layout), layout.slot_of(self.shard, id));
        if slots.contains(slot) { slot } else { slots.anchor() }
    }

    pub(super) fn change_share(&mut self, change: ShareChange, context: &mut ApplyContext) {
        let share = &mut self.head.share;
        match change {
            // Dedup records and low watermarks from an earlier attempt are still true, but its rows may since have been
            // deleted.
            ShareChange::Begin(attempt) => {
                *share = Share { attempt, has_strays: share.has_strays || share.rows > 0, ..Share::default() };
                self.head.resident.split.bookmark = None;
            }
            ShareChange::Resume(attempt) => {
                (share.attempt, share.batches) = (attempt, 0);
                // The attempt's last batch will say which runs stay behind.
                share.delegated.clear();
            }
            ShareChange::BeginRound { saved } => self.begin_round(saved),
            ShareChange::StopRounds => drop(self.stop_noting_keys()),
            ShareChange::Import(pieces) => {
                share.batches += 1;
                pieces.into_iter().for_each(|piece| self.import(piece));
            }
            ShareChange::Serve => {
                share.depth = context.layout.parent(self.shard).map_or(0, |(_, depth)| depth + 1);
                self.head.resident.split.bookmark = None;
            }
            ShareChange::Release { kept } => {
                (share.depth, share.has_strays) = (share.depth.saturating_add(1), true);
                let slots = self.slots(context.layout);
                self.head.resident.index.evicted.retain(|&(_, slot), _| slots.contains(slot));
                for key in self.stop_noting_keys().into_iter().chain(kept) {
                    let ending = self.rows.get_once(&key, context.store);
                    self.rows.set(&key, ending.as_deref(), slots.anchor());
                }
            }
            ShareChange::Purge { keys, is_last } => {
                share.has_strays = !is_last;
                keys.into_iter().for_each(|key| self.rows.set_labelled(&key, None));
            }
            ShareChange::Forget(steps) => steps.into_iter().for_each(|step| self.head.dedup_records.remove(step)),
            ShareChange::RetiredNote(_) | ShareChange::RetiredReset => {}
        }
        self.watch_moving_rows(context.layout);
    }

    fn import_row(&mut self, key: &[u8], value: Option<&[u8]>) {
        self.head.share.rows += 1;
        // A workflow that has ended since it was delegated comes here after all.
        self.head.share.delegated.remove(key);
        if let Some([row @ .., _label]) = value
            && EndedRun::is_without_history(key, row)
        {
            self.head.resident.index.note_unindexed_ending();
        }
        self.rows.set_labelled(key, value);
    }

    fn import(&mut self, piece: Piece) {
        let head = &mut self.head;
        match piece {
            Piece::Row(key, value) => self.import_row(&key, value.as_deref()),
            Piece::Rows(rows) => rows.iter().for_each(|(key, value)| self.import_row(key, Some(value))),
            Piece::Bookmark(bookmark) => head.resident.split.bookmark = Some(bookmark),
            Piece::DedupRecord(StepId { run, .. }, _) | Piece::Discarded(run, _) if head.is_over(run) => {}
            Piece::DedupRecord(step, dedup) => head.dedup_records.insert(step, &dedup),
            Piece::Discarded(run, attempts) => *head.discarded.entry(run).or_default() |= attempts,
            Piece::NeverCalled(intent) => head.note_never_called(intent),
            Piece::Age { age, given_retention } => {
                (head.aging.age, head.aging.given_retention) = (age, given_retention);
                head.resident.index.unindexed_through.iter_mut().for_each(|through| *through = age);
            }
            Piece::Lifetimes(lifetimes) => head.resident.lifetimes = lifetimes,
            Piece::Evicted(counts) => head.resident.index.evicted = counts,
            Piece::LowWatermark(watermark) => self.raise_watermark(watermark),
            Piece::Subscriber(key, subscriber) => head.resident.subscribe(key, subscriber),
            Piece::Delegated(key, shard) => drop(head.share.delegated.insert(key, shard)),
        }
    }
}
