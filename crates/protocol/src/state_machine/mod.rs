//! A shard's replicated state: what its log adds up to, the same on every replica.
//!
//! A follower applies entries once they commit. A leader applies each item as it writes it, and so runs ahead.
//! Neither judges a tag here: the leader logs its verdicts, and the state machine only carries them out.
//! A follower must believe its leader, so an entry may be [`Nonsense`]. That stops its replica, and no more.
//!
//! - [`record`] is what the log holds. An [`action`] stays in the log's [`tail`] until its verdict, which [`settling`] carries out.
//! - [`dedup`] records are kept until their runs are over. A checkpoint holds those, and a [`saved_tail`].
//! - [`saved_runs`] are a home's runs that have not ended, and [`endings`] turns those that have into rows.
//! - [`old_formats`] converts the actions of earlier releases.
//! - [`rows`] holds what has settled.
//! - The [`low_watermarks`] say which runs are over, and a [`step_digest`] which steps a run has asked for.
//! - A [`kill`] is the last line of a run's journal.
//! - A [`succession`] passes a workflow's id from one run to the next.
//! - An [`eviction`] moves a sleeping run from the head to the rows.
//! - An ending's [`holders`] keep it from expiring.
//! - The [`run_index`] finds runs that are rows.
//! - [`share`] says which keys are this shard's, and [`split_progress`] how far their copy to another has got.
//! - [`carrying`] has the lease, the fences and the records of chains that are logged once.

mod action;
mod carrying;
mod dedup;
mod endings;
mod eviction;
mod holders;
mod kill;
mod low_watermarks;
mod old_formats;
mod record;
mod repair;
mod repeated_input;
mod rows;
pub(crate) mod run_index;
mod saved_runs;
mod saved_tail;
mod settling;
mod share;
mod split_progress;
mod step_digest;
mod stored_answers;
mod stored_streams;
mod succession;
mod tail;

use std::collections::{BTreeMap, BTreeSet};

pub use action::{ActionView, Change, Header, Part, PartBuffer, PartWriter, Parts, RowWrite};
use bytes::Bytes;
pub use carrying::{Carrying, CarryingChange};
pub use dedup::{DedupRecords, hash_of_step};
pub use eviction::{EvictedRun, Eviction, Resident, Sleep, Stored, Subscriber};
pub use holders::{Holder, is_holder_row};
pub use kill::{Address, Kill};
pub use low_watermarks::LowWatermarks;
pub use record::{Aging, Caller, DedupRecord, EndedRun, Ending, GivenInput, Item, Items, Origin, Record, Start, Write};
pub use repair::{EarlierChain, Fork, ForkOrigin, KEPT_JOURNAL_BYTES, LastLine, NextTry, Repair, Reuse, Settlement};
pub(crate) use repeated_input::find_input;
pub use rows::{
    Label, Rows, Taken, Walk, is_needed_by, key_after, labelled, slot_if_expired, with_deadline, without_deadline,
};
pub use run_index::{Candidates, INDEX, IndexFacts, each_index_row};
use saved_runs::EncodedRun;
pub use saved_runs::{SavedRun, SavedRuns};
use serde::{Deserialize, Serialize};
pub use share::{Attempt, Piece, Share, ShareChange};
pub use split_progress::{Bookmark, SplitProgress};
pub use step_digest::StepDigest;
pub use stored_answers::{Lifetime, StoredAnswer};
pub use stored_streams::{EmittingTry, EventKeys, StreamIndex};
pub use succession::{Inheritance, Lineage, SentSignal, Signals, decode_kept, encode_kept, is_past_signal};
pub use tail::{Tail, Undecided};

use crate::{
    Incarnation, Layout, Micros, Point, RunId, ShardId, Slot, codec, door,
    log::{Entry, EntryId, Members, Payload, compression},
    message::IntentId,
    store_reader::StoreReader,
};
pub(crate) use crate::{backup::Doubt, message::LowWatermark};

pub struct StateMachine {
    pub shard: ShardId,
    pub head: Head,
    pub rows: Rows,
}

/// What no honest leader logs.
#[derive(Debug, thiserror::Error)]
pub enum Nonsense {
    #[error("cannot be decoded: {0}")]
    Undecodable(#[from] codec::DecodeError),
    #[error(transparent)]
    Malformed(#[from] action::Malformed),
    #[error(transparent)]
    Inexpansible(#[from] compression::Inexpansible),
    #[error("gives a verdict on an action that is not undecided")]
    StrayVerdict,
    #[error("settles an action that writes about a run, and has none")]
    NoRun,
    #[error("names a workflow by a key that is none")]
    BadKey,
}

/// All that applying an item needs from outside. With it, a state machine can send nothing and learn of no fate.
pub struct ApplyContext<'a> {
    /// Only to note since when an action has been held. Nothing that is replicated depends on it.
    pub now: Micros,
    pub layout: &'a Layout,
    pub store: &'a mut StoreReader,
}

/// All but the rows. It follows the work in flight, not the history, so it stays in memory and is saved whole.
#[derive(Debug, Serialize, Deserialize)]
pub struct Head {
    /// The last entry applied in full. These two come first, so that [`Head::peek`] can stop after them.
    pub last: EntryId,
    pub members: Members,
    pub presence: Presence,
    /// Kept for good, since a message from any earlier incarnation may still turn up.
    pub cuts: Vec<(Incarnation, u64)>,
    pub next_number: u64,
    pub undecided: Tail,
    pub dedup_records: DedupRecords,
    /// Testimony that outlasts every process. Like a dedup record, it is kept until its run is over.
    pub never_called: BTreeSet<IntentId>,
    pub watermarks: LowWatermarks,
    /// For each run, one bit for each attempt of which work was discarded here.
    pub discarded: BTreeMap<RunId, u64>,
    /// This shard's own runs, as far as they are settled, except for those that are evicted.
    pub runs: SavedRuns,
    /// Those that were abandoned, until every shard has heard.
    pub killed: BTreeSet<RunId>,
    pub aging: Aging,
    pub share: Share,
    #[serde(serialize_with = "Resident::write", deserialize_with = "Resident::read")]
    pub resident: Resident,
    #[serde(serialize_with = "Carrying::write", deserialize_with = "Carrying::read")]
    pub carrying: Carrying,
}

/// Whether this replica was ever removed from its shard, and if so by which version of the members.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Presence {
    Member,
    Retired(EntryId),
    Revived(EntryId),
}

impl Head {
    /// Whether a replica could start from it.
    pub fn fits(&self, layout: &Layout) -> bool {
        self.last.is_plausible() && (self.last.term > 0 || self.last.index == 0) && self.members.fits(layout)
    }

    pub fn empty(members: Members) -> Head {
        Head {
            last: EntryId::default(),
            members,
            presence: Presence::Member,
            cuts: vec![],
            next_number: 0,
            undecided: Tail::default(),
            dedup_records: DedupRecords::default(),
            never_called: BTreeSet::new(),
            watermarks: LowWatermarks::default(),
            discarded: BTreeMap::new(),
            runs: SavedRuns::default(),
            killed: BTreeSet::new(),
            aging: Aging::default(),
            share: Share::default(),
            resident: Resident::default(),
            carrying: Carrying::default(),
        }
    }

    pub fn peek(encoded: &[u8]) -> Result<(EntryId, Members), codec::DecodeError> {
        codec::decode(encoded)
    }

    pub fn note_never_called(&mut self, intent: IntentId) {
        if !self.is_over(intent.step.run) {
            self.never_called.insert(intent);
        }
    }

    fn remove_run(&mut self, run: RunId) -> Option<EncodedRun> {
        self.discarded.remove(&run);
        self.resident.originals.remove(&run);
        self.runs.remove(run)
    }

    /// The id that a run of this head was started under.
    pub fn original_of(&self, run: RunId) -> RunId {
        self.resident.originals.get(&run).copied().unwrap_or(run)
    }

    #[inline]
    pub fn is_over(&self, run: RunId) -> bool {
        self.watermarks.pass(run)
    }
}

impl StateMachine {
    /// If it cannot, the store is told, and this state machine must be thrown away.
    pub fn apply_entry(&mut self, entry: &Entry, context: &mut ApplyContext) {
        if context.store.has_rejected(self.shard) {
            return;
        }
        let why = match door::enter(|| self.try_to_apply(entry, context)) {
            Ok(Ok(())) => return,
            Ok(Err(nonsense)) => nonsense.to_string(),
            Err(panic) => format!("cannot be applied: {}", panic.reason()),
        };
        context.store.reject(self.shard, format!("entry {} of incarnation {} {why}", entry.id.index, entry.id.term));
    }

    fn try_to_apply(&mut self, entry: &Entry, context: &mut ApplyContext) -> Result<(), Nonsense> {
        assert_eq!(entry.id.index, self.head.last.index + 1, "entries are applied in order");
        self.watch_moving_rows(context.layout);
        match &entry.payload {
            Payload::Members(members) => self.head.members = (**members).clone(),
            Payload::Items(items) => {
                let expanded = self.head.undecided.expander.expand(items)?;
                let items = expanded.as_ref().unwrap_or(items);
                let point = Point { shard: self.shard, incarnation: entry.id.term, index: entry.id.index };
                let mut rest = &items[..];
                while let Some((&variant, after)) = rest.split_first() {
                    if variant == Item::ACTION {
                        rest = after;
                        self.hold((items, action::take_bytes(&mut rest).ok_or(action::Malformed)?), point, context.now);
                    } else if variant == Item::SETTLED {
                        rest = after;
                        let (first, more) =
                            action::take(&mut rest).zip(action::take(&mut rest)).ok_or(action::Malformed)?;
                        self.settle_stretch(first, more, context)?;
                    } else {
                        self.apply(codec::take(&mut rest)?, point, context)?;
                    }
                }
            }
        }
        self.head.dedup_records.release_old_entries(context.now);
        self.close_entry(entry.id);
        Ok(())
    }

    pub fn close_entry(&mut self, entry: EntryId) {
        self.gather_changed_keys();
        let last = std::mem::replace(&mut self.head.last, entry);
        if last.term != entry.term && last.index > 0 {
            if crate::mutant("forget-a-cut") {
                self.head.cuts.clear();
            }
            self.head.cuts.push((last.term, last.index + u64::from(crate::mutant("cut-one-too-late"))));
        }
    }

    pub fn apply(&mut self, item: Item, point: Point, context: &mut ApplyContext) -> Result<(), Nonsense> {
        match item {
            Item::Action(action) => {
                let copy = Bytes::copy_from_slice(action);
                self.hold((&copy, &copy), point, context.now);
            }
            Item::Settled { first, more } => self.settle_stretch(first, more, context)?,
            Item::OldAction(old) => {
                self.apply(Item::Action(&old_formats::convert_action(old, point)?), point, context)?
            }
            Item::OldSettled(numbers) => numbers
                .into_iter()
                .try_for_each(|first| self.apply(Item::Settled { first, more: 0 }, point, context))?,
            Item::Discarded(numbers) => self.discard(numbers, false)?,
            Item::DiscardedByCut(numbers) => self.discard(numbers, true)?,
            Item::LowWatermark(watermark) => self.raise_watermark(watermark),
            Item::Aged { aging, expired } => {
                self.head.resident.index.unindexed_through.iter_mut().for_each(|age| *age = aging.age.min(*age));
                self.head.aging = aging;
                for key in expired {
                    if key.starts_with(INDEX) {
                        // The child of a split need not hear of this, since it lets its copy of the row expire too.
                        self.rows.set(&key, None, self.slots(context.layout).anchor());
                        self.head.resident.index.last_expired = key;
                        continue;
                    }
                    let slot = self.label_of_key(&key, context)?;
                    self.rows.set(&key, None, slot);
                }
            }
            Item::NeverCalled(intents) => intents.into_iter().for_each(|intent| self.head.note_never_called(intent)),
            Item::Killed(run) => _ = self.head.killed.insert(run),
            Item::KillsHeard(runs) => runs.iter().for_each(|run| _ = self.head.killed.remove(run)),
            Item::Share(change) => self.change_share(*change, context),
            Item::Eviction(change) => self.apply_eviction(*change, context)?,
            Item::Lifetime { table, seconds } => _ = self.head.resident.lifetimes.insert(table, seconds),
            Item::ExpiredRows(rows) => rows.into_iter().for_each(|(key, slot)| self.rows.set(&key, None, slot)),
            Item::EarliestStamp(time) => self.head.resident.earliest_stamp = time,
            Item::Carrying(change) => self.head.carrying.apply(change, point.incarnation, context.now),
        }
        Ok(())
    }

    #[inline(never)]
    fn settle_stretch(&mut self, first: u64, more: u64, context: &mut ApplyContext) -> Result<(), Nonsense> {
        self.settle((first, first.saturating_add(more)), |_, _| {}, context)
    }

    fn label_of_key(&self, key: &[u8], context: &ApplyContext) -> Result<Slot, Nonsense> {
        Ok(self.label_for(Start::try_id_in(key).ok_or(Nonsense::BadKey)?, context.layout))
    }

    #[inline]
    fn hold(&mut self, (items, action): (&Bytes, &[u8]), point: Point, now: Micros) {
        self.head.undecided.hold(self.head.next_number, (items, action), point, now);
        self.head.next_number += 1;
    }

    /// For a leader: writes an action into its open entry, which is at `point`. Gives how many bytes its parts have.
    #[inline]
    pub fn write_action(
        &mut self,
        header: Header,
        parts: impl FnOnce(&mut PartWriter),
        point: Point,
        now: Micros,
    ) -> usize {
        self.head.next_number += 1;
        self.head.undecided.write(self.head.next_number - 1, header, parts, (point, now))
    }

    fn raise_watermark(&mut self, raised: LowWatermark) {
        let first = RunId::first(raised.below.home);
        let watermark = self.head.watermarks.raise(raised);
        self.head.dedup_records.forget(watermark);
        self.head
            .never_called
            .retain(|intent| intent.step.run.home != first.home || !watermark.passes(intent.step.run));
        self.head.discarded.extract_if(first..watermark.below, |&run, _| watermark.passes(run)).for_each(drop);
    }
}
