//! Finding the listed calls that the backup has an outcome for already, by their idempotency keys.
//!
//! An external system's whole log has such calls. If they were kept as lines, a later try of the same call would be sent
//! under the old key, and get the old answer. The run that made one may have ended, and on any shard, so all captures are
//! read before any line is handed out. A call counts only on proof: one that is wrongly left out would be made again.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;

use super::{
    RestoreError,
    install::{head_in, rows_in},
    keys::step_in,
};
use crate::{
    HandlerId, Incarnation, Layout, Point, RunId, ShardId, StepId, Store, codec,
    log::EntryId,
    speculation::Tag,
    state_machine::{DedupRecord, EvictedRun, Head, LowWatermark, Record, Start, Write},
};

/// With an incarnation that a restore has cut short, the key of the low watermark that its shard's own runs had by then.
const LAST_WATERMARKS: &[u8] = &[1, b'w'];

pub(super) fn key_of_last_watermark(incarnation: Incarnation) -> Vec<u8> {
    [LAST_WATERMARKS, &incarnation.to_be_bytes()].concat()
}

pub struct Survey<'a> {
    layout: &'a Layout,
    /// The steps that the keys name. Like all ids here, they have their runs' original ones.
    sought: BTreeSet<StepId>,
    /// The keys of the listed runs, less those that have been found running.
    ended_ids: BTreeSet<Bytes>,
    answered: BTreeSet<StepId>,
    /// The sought runs that have not ended.
    live: BTreeSet<RunId>,
    /// The ids under which some of those have been reloaded.
    reloaded_as: BTreeMap<RunId, RunId>,
    /// The steps whose services have a final outcome, under their runs' present ids, with what that still depends on.
    done: BTreeMap<StepId, Tag>,
    /// The last entry that each incarnation has in the backup.
    cuts: BTreeMap<(ShardId, Incarnation), u64>,
    /// The exceptions to those.
    rescued: BTreeMap<ShardId, crate::speculation::Exceptions>,
    watermarks: BTreeMap<ShardId, LowWatermark>,
    /// The incarnations that led up to this backup, but for those that an earlier restore cut short. A low watermark passes
    /// the runs that were lost then too, and they have not ended.
    incarnations: BTreeSet<(ShardId, Incarnation)>,
    /// What earlier restores have saved of the incarnations that they cut short.
    last_watermarks: Vec<LowWatermark>,
    /// For each shard, the keys that stayed behind in a split, and where.
    pub(super) delegated: BTreeMap<ShardId, BTreeMap<Bytes, ShardId>>,
}

impl<'a> Survey<'a> {
    pub fn new<'k>(layout: &'a Layout, keys: impl IntoIterator<Item = &'k str>) -> Survey<'a> {
        let (answered, live, reloaded_as, done, cuts, watermarks, incarnations, last_watermarks) = Default::default();
        let sought = keys.into_iter().filter_map(step_in).collect();
        Survey {
            layout,
            sought,
            ended_ids: BTreeSet::new(),
            answered,
            live,
            reloaded_as,
            done,
            cuts,
            rescued: BTreeMap::new(),
            watermarks,
            incarnations,
            last_watermarks,
            delegated: BTreeMap::new(),
        }
    }

    /// Also finds out whether a listed run is in the backup, and so will answer for its calls.
    pub fn seek_run(&mut self, workflow: &str, id: &str) {
        let named = workflow.split_once('/');
        self.ended_ids.extend(named.map(|(service, name)| Start::key(HandlerId::of(service, name), id)));
    }

    pub fn seeks_anything(&self) -> bool {
        !self.sought.is_empty() || !self.ended_ids.is_empty()
    }

    pub(super) fn ended_ids(&self) -> impl Iterator<Item = (HandlerId, &str)> {
        self.ended_ids.iter().map(|key| (Start::workflow_in(key), Start::id_in(key)))
    }

    /// Takes a store in which the shard's capture has been installed.
    pub fn read_shard(&mut self, shard: ShardId, store: &dyn Store) -> Result<(), RestoreError> {
        let (_, head) = head_in(store, shard)?;
        for row in rows_in(store, shard, LAST_WATERMARKS)? {
            self.last_watermarks.push(codec::decode(&row?.1)?);
        }
        for row in rows_in(store, shard, Start::KEYS)? {
            let (key, row) = row?;
            let Some(&slot) = row.last().filter(|_| EvictedRun::is_row(&row)) else { continue };
            self.ended_ids.remove(&key);
            let mut run = EvictedRun::take(&mut &row[..])?;
            // A split's parent keeps the rows that it has given away until it has purged them.
            if self.seeks(run.original) && self.layout.heir(shard, head.share.depth, slot).is_none() {
                self.live.insert(run.original);
                // A run is evicted only while it awaits no call.
                self.note_answered(run.original, 0, run.start_and_steps().1);
            }
        }
        self.note_head(shard, head);
        Ok(())
    }

    /// Every shard must have been read to its end, since a run has ended only if none has it.
    pub(super) fn answered(&self) -> BTreeSet<StepId> {
        let has_ended = |run: RunId| {
            let born_in = (run.home, run.incarnation);
            let watermark = match self.incarnations.contains(&born_in) {
                true => self.watermarks.get(&run.home),
                false => self.last_watermarks.iter().find(|it| (it.below.home, it.below.incarnation) == born_in),
            };
            !self.live.contains(&run) && watermark.is_some_and(|watermark| watermark.passes(run))
        };
        let survives = |it: &Point| {
            let cut = self.cuts.get(&(it.shard, it.incarnation));
            cut.is_some_and(|&cut| it.entry().index <= cut)
                || self.rescued.get(&it.shard).is_some_and(|all| all.contains(*it))
        };
        let is_answered = |&step: &StepId| {
            let run = self.reloaded_as.get(&step.run).copied().unwrap_or(step.run);
            let is_done = self.done.get(&StepId { run, ..step }).is_some_and(|tag| tag.points().iter().all(survives));
            self.answered.contains(&step) || is_done || has_ended(step.run)
        };
        self.sought.iter().copied().filter(is_answered).collect()
    }

    fn seeks(&self, run: RunId) -> bool {
        self.sought.range(StepId { run, position: 0 }..).next().is_some_and(|step| step.run == run)
    }

    fn note_answered(&mut self, run: RunId, first: u32, end: u32) {
        self.answered.extend(self.sought.range(StepId { run, position: first }..StepId { run, position: end }));
    }

    fn note_head(&mut self, shard: ShardId, head: Head) {
        for (id, run) in head.runs.iter() {
            self.ended_ids.remove(&run.start.key);
            let original = head.original_of(id);
            if !self.seeks(original) {
                continue;
            }
            self.live.insert(original);
            self.reloaded_as.insert(original, id);
            for line in run.journal() {
                if let Write::Journal { position, result } = line {
                    let is_refused = result.outcome.is_err_and(|failure| !failure.is_in_doubt());
                    self.note_answered(original, position, position + result.succeeded + u32::from(is_refused));
                }
            }
        }
        let is_final = |it: &DedupRecord| matches!(it, DedupRecord::Done { .. }) && it.finalised().is_none();
        let settled = head.dedup_records.iter().filter(|(_, it)| is_final(it));
        self.done.extend(settled.map(|(step, _)| (step, Tag::default())));
        for action in head.undecided.values() {
            let Record { tag, origin: Some(origin), writes, .. } = action.record() else { continue };
            for write in writes {
                match write {
                    Write::Start(start) => _ = self.ended_ids.remove(&start.key),
                    Write::Remember { position, dedup } if is_final(&dedup) => {
                        self.done.insert(StepId { run: origin.run, position }, tag.clone());
                    }
                    _ => {}
                }
            }
        }

        let ends = Vec::from_iter(head.cuts.iter().map(|&(term, index)| EntryId { term, index }).chain([head.last]));
        self.cuts.extend(ends.iter().map(|end| ((shard, end.term), end.index)));
        self.rescued.insert(shard, head.carrying.rescued.clone());
        let whole = ends.windows(2).filter(|pair| !pair[1].is_a_restore_after(pair[0])).map(|pair| pair[0]);
        self.incarnations.extend(whole.chain([head.last]).map(|end| (shard, end.term)));
        self.delegated.insert(shard, head.share.delegated);
        for watermark in head.watermarks.values().cloned() {
            let home = watermark.below.home;
            self.watermarks.entry(home).or_insert_with(|| LowWatermark::at(RunId::first(home))).raise(watermark);
        }
    }
}
