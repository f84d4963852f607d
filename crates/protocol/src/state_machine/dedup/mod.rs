//! The dedup records of settled steps, which are kept until their runs are over.
//!
//! Nearly all are never read, and go within milliseconds. So a record stays in the log entry that holds it, and only its place is
//! queued, in the order of settling. A low watermark moves the front of that queue. A record behind the front whose run is over
//! stays a little longer, and no method shows it. The records of a run that lasts are copied to a tree, so that they keep no entry.

mod entries;

use std::{
    collections::{BTreeMap, BTreeSet},
    hash::BuildHasher,
};

use bytes::Bytes;
use rustc_hash::FxBuildHasher;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use self::entries::{KeptEntries, Offset};
use super::{action::AS_ENCODED, low_watermarks::LowWatermarks, record::DedupRecord};
use crate::{Micros, RunId, SECOND, ShardId, StepId, codec, hash_chains::HashChains, message::LowWatermark};

/// A record that is queued at two looks in a row goes to the tree.
const LOOK_INTERVAL: Micros = SECOND;
/// The queue is cleaned when its entries have doubled in size, and grown by this much more.
const FEW_BYTES: usize = 1 << 20;
/// Cleaning also drops a record of this size that a newer one has replaced.
const LARGE_BYTES: usize = 16 << 10;

#[derive(Debug, Default)]
pub struct DedupRecords {
    queue: HashChains<Queued>,
    entries: KeptEntries,
    /// The fewest bytes that the entries have had since the queue was last cleaned.
    least_bytes: usize,
    /// Those that have been raised since these records were loaded, and so all that can pass a queued record.
    watermarks: LowWatermarks,
    /// A record in the queue is newer than one of the same step here.
    lasting: BTreeMap<StepId, Bytes>,
    next_look: Micros,
    /// How many there have been, wrapping around.
    looks: u32,
}

#[derive(Debug)]
struct Queued {
    step: StepId,
    at: Offset,
    /// How many there had been when it was queued.
    looks: u32,
}

/// The steps of a home's consecutive runs get neighbouring slots, so that a table of them is used a cache line at a time.
/// Those of one run share a slot, and differ in its filter.
#[inline]
pub fn hash_of_step(StepId { run, position }: StepId) -> u32 {
    let offset = FxBuildHasher.hash_one((run.home, run.incarnation, position >> 4));
    offset.wrapping_add(run.serial) as u32 ^ position << 27
}

fn decode(encoded: &[u8]) -> DedupRecord {
    codec::decode(encoded).expect(AS_ENCODED)
}

impl DedupRecords {
    #[inline]
    pub fn get(&self, step: &StepId) -> Option<DedupRecord> {
        self.encoded(*step).map(decode)
    }

    #[inline]
    fn encoded(&self, step: StepId) -> Option<&[u8]> {
        match self.queue.find(hash_of_step(step), |record| record.step == step) {
            Some(record) => (!self.watermarks.pass(step.run)).then(|| self.entries.get(record.at)),
            None => self.lasting.get(&step).map(|encoded| &encoded[..]),
        }
    }

    /// It may count records that newer ones have replaced.
    pub fn count(&self) -> usize {
        self.lasting.len() + self.queued().count()
    }

    fn queued(&self) -> impl Iterator<Item = &Queued> {
        self.queue.iter().filter(|record| !self.watermarks.pass(record.step.run))
    }

    /// With those that have been replaced, each before its replacement.
    fn all_versions(&self) -> impl Iterator<Item = (StepId, &[u8])> {
        let lasting = self.lasting.iter().map(|(&step, encoded)| (step, &encoded[..]));
        lasting.chain(self.queued().map(|record| (record.step, self.entries.get(record.at))))
    }

    fn sorted(&self) -> Vec<(StepId, &[u8])> {
        let mut sorted = Vec::from_iter(self.all_versions());
        sorted.sort_by_key(|&(step, _)| step);
        sorted.dedup_by(|newer, kept| {
            let is_replaced = newer.0 == kept.0;
            if is_replaced {
                *kept = *newer;
            }
            is_replaced
        });
        sorted
    }

    /// Copies of all, in the order of their steps.
    pub fn iter(&self) -> impl Iterator<Item = (StepId, DedupRecord)> {
        self.sorted().into_iter().map(|(step, encoded)| (step, decode(encoded)))
    }

    /// The steps that have joined a workflow, each with that workflow's key.
    pub fn joins(&self) -> impl Iterator<Item = (StepId, &[u8])> {
        let joins =
            self.all_versions().filter_map(|(step, encoded)| Some((step, DedupRecord::joined_key_in(encoded)?)));
        joins.filter(|&(step, key)| self.encoded(step).and_then(DedupRecord::joined_key_in) == Some(key))
    }

    /// Of each home that has records here.
    pub fn oldest_runs(&self) -> BTreeMap<ShardId, RunId> {
        let first_from = |home| self.lasting.range(StepId { run: RunId::first(ShardId(home)), position: 0 }..).next();
        let lasting = std::iter::successors(first_from(0), |(step, _)| first_from(step.run.home.0.checked_add(1)?));
        let mut oldest = BTreeMap::<ShardId, RunId>::new();
        for run in lasting.map(|(step, _)| step.run).chain(self.queued().map(|record| record.step.run)) {
            oldest.entry(run.home).and_modify(|known| *known = run.min(*known)).or_insert(run);
        }
        oldest
    }

    /// For a run that is not over. The `encoded` record is a part of the `entry`.
    #[inline]
    pub(super) fn push(&mut self, step: StepId, entry: &Bytes, encoded: &[u8]) {
        if self.entries.bytes() > 2 * self.least_bytes + FEW_BYTES {
            self.clean();
        }
        self.queue.push(hash_of_step(step), Queued { step, at: self.entries.keep(entry, encoded), looks: self.looks });
    }

    /// A leader calls this after it has pushed, to keep [`get`](Self::get) quick. A follower looks up no record, and keeps no table.
    #[inline]
    pub fn index(&mut self) {
        self.queue.link();
    }

    /// Drops what only the queue's order has kept.
    #[cold]
    fn clean(&mut self) {
        let replaced = self.replaced_large_records();
        self.queue.retain(|record| !self.watermarks.pass(record.step.run) && !replaced.contains(&record.at));
        self.entries.keep_only(self.queue.iter().map(|record| record.at));
        self.least_bytes = self.entries.bytes();
    }

    /// Such as the intents of an agent's calls, each with its whole context, once they have been answered.
    fn replaced_large_records(&self) -> BTreeSet<Offset> {
        let (mut latest, mut replaced) = (BTreeMap::new(), BTreeSet::new());
        for record in self.queue.iter() {
            replaced.extend(latest.remove(&record.step));
            if self.entries.get(record.at).len() >= LARGE_BYTES {
                latest.insert(record.step, record.at);
            }
        }
        replaced
    }

    fn drop_leading_entries(&mut self) {
        self.entries.drop_before(self.queue.iter().next().map(|record| record.at));
        self.least_bytes = self.least_bytes.min(self.entries.bytes());
    }

    pub(super) fn insert(&mut self, step: StepId, record: &DedupRecord) {
        self.remove(step);
        self.lasting.insert(step, codec::encode(record));
    }

    pub(super) fn remove(&mut self, step: StepId) {
        self.lasting.remove(&step);
        while self.queue.take_out(hash_of_step(step), |record| record.step == step).is_some() {}
    }

    /// Drops the records of the runs that are over.
    pub(super) fn forget(&mut self, watermark: &LowWatermark) {
        if !self.lasting.is_empty() {
            let first_step = |run| StepId { run, position: 0 };
            let steps = first_step(RunId::first(watermark.below.home))..first_step(watermark.below);
            self.lasting.extract_if(steps, |step, _| watermark.passes(step.run)).for_each(drop);
        }
        self.watermarks.raise(watermark.clone());
        self.queue.pop_while(|record| self.watermarks.pass(record.step.run));
        self.drop_leading_entries();
    }

    /// Lets go of the entries that records have kept for a second or two. No lookup can tell.
    pub fn release_old_entries(&mut self, now: Micros) {
        if now < self.next_look {
            return;
        }
        self.queue.pop_while(|record| {
            let (is_over, is_old) = (self.watermarks.pass(record.step.run), record.looks != self.looks);
            if is_old && !is_over {
                self.lasting.insert(record.step, Bytes::copy_from_slice(self.entries.get(record.at)));
            }
            is_old || is_over
        });
        self.drop_leading_entries();
        (self.next_look, self.looks) = (now + LOOK_INTERVAL, self.looks.wrapping_add(1));
    }
}

/// As a map from steps to records.
impl Serialize for DedupRecords {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let borrowed = |mut encoded| codec::take::<DedupRecord<&serde_bytes::Bytes>>(&mut encoded).expect(AS_ENCODED);
        serializer.collect_map(self.sorted().into_iter().map(|(step, encoded)| (step, borrowed(encoded))))
    }
}

impl<'de> Deserialize<'de> for DedupRecords {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<DedupRecords, D::Error> {
        let records = Vec::<(StepId, DedupRecord<&serde_bytes::Bytes>)>::deserialize(deserializer)?;
        let lasting = records.iter().map(|(step, record)| (*step, codec::encode(record))).collect();
        Ok(DedupRecords { lasting, ..DedupRecords::default() })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::HandlerId;

    #[test]
    fn records_agree_with_a_plain_map_through_replacements_long_runs_and_checkpoints() {
        let (mut records, mut plain, mut dice) =
            (DedupRecords::default(), BTreeMap::new(), fastrand::Rng::with_seed(1));
        let run = |home, serial| RunId { home: ShardId(home), incarnation: serial / 700, serial };
        for turn in 0..30_000 {
            // A stalled low watermark lets the queue fill.
            let oldest = if (10_000..14_000).contains(&turn) { 1_000 } else { turn / 10 };
            let step = StepId { run: run(dice.u16(1..3), oldest + dice.u64(..50)), position: dice.u32(..3) };
            let (handler, key) = (HandlerId(turn as u32), codec::encode(&turn));
            let record = match dice.bool() {
                true => DedupRecord::Joined { handler, key },
                false => DedupRecord::Done { handler, outcome: Ok(key) },
            };
            match dice.u16(..1_000) {
                0 => records = codec::decode(&codec::encode(&records)).unwrap(),
                1..50 => {
                    let except = [run(step.run.home.0, oldest.saturating_sub(dice.u64(1..9)))].into();
                    let watermark = LowWatermark { below: run(step.run.home.0, oldest), except };
                    records.forget(&watermark);
                    plain.retain(|other: &StepId, _| other.run.home != step.run.home || !watermark.passes(other.run));
                }
                50..70 => {
                    records.remove(step);
                    plain.remove(&step);
                }
                70..90 => records.insert(step, plain.entry(step).insert_entry(record).get()),
                _ => {
                    // The entry has the record twice, and the second copy replaces the first.
                    let entry = codec::encode(&[plain.entry(step).insert_entry(record).get(); 2]);
                    entry.chunks(entry.len() / 2).for_each(|encoded| records.push(step, &entry, encoded));
                }
            }
            records.release_old_entries(turn * 400);
            if turn % 7 == 0 {
                records.index();
            }
            assert_eq!(codec::encode(&records.get(&step)), codec::encode(&plain.get(&step)));
            if turn % 50 == 0 {
                assert_eq!(codec::encode(&records), codec::encode(&plain));
                let joins = plain.iter().filter(|(_, record)| matches!(record, DedupRecord::Joined { .. }));
                assert!(BTreeMap::from_iter(records.joins()).into_keys().eq(joins.map(|(&step, _)| step)));
                let oldest = plain.keys().map(|step| step.run).find(|run| run.home == ShardId(2));
                assert_eq!(records.oldest_runs().get(&ShardId(2)).copied(), oldest);
            }
        }
        (1..3).for_each(|home| records.forget(&LowWatermark::at(run(home, u64::MAX))));
        assert_eq!((records.count(), records.entries.bytes()), (0, 0));
    }

    #[test]
    fn large_records_that_have_been_replaced_keep_few_entries() {
        let step = |position| StepId { run: RunId::first(ShardId(1)), position };
        let record = |bytes| DedupRecord::<Bytes>::Done { handler: HandlerId(1), outcome: Ok(vec![0; bytes].into()) };
        let mut records = DedupRecords::default();
        for (position, bytes) in (0..100).flat_map(|position| [(position, 500_000), (position, 10)]) {
            let entry = codec::encode(&record(bytes));
            records.push(step(position), &entry, &entry);
            assert!(records.entries.bytes() < 4 * FEW_BYTES);
            assert_eq!(records.encoded(step(position)), Some(&entry[..]));
        }
        assert_eq!(records.iter().map(|(_, it)| codec::size(&it)).collect::<Vec<_>>(), [codec::size(&record(10)); 100]);
    }

    #[test]
    fn a_record_that_stays_at_the_front_keeps_few_entries_of_runs_that_are_over_and_none_after_two_looks() {
        let step = |home, serial| StepId { run: RunId { home: ShardId(home), incarnation: 1, serial }, position: 0 };
        let record: DedupRecord = DedupRecord::Done { handler: HandlerId(1), outcome: Ok(vec![0; 500_000].into()) };
        let mut records = DedupRecords::default();
        for (home, serial) in [(1, 0)].into_iter().chain((0..100).map(|serial| (2, serial))) {
            let entry = codec::encode(&record);
            records.push(step(home, serial), &entry, &entry);
            records.forget(&LowWatermark::at(step(2, serial).run));
            assert!(records.entries.bytes() < 4 * FEW_BYTES);
        }
        (0..2).for_each(|look| records.release_old_entries(look * LOOK_INTERVAL));
        assert_eq!((records.count(), records.entries.bytes()), (2, 0));
    }
}
