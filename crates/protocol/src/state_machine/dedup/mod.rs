//! The dedup records of settled steps, which are kept until their runs are over.
//!
//! Nearly all are never read, and go within milliseconds. So a record stays in the log entry that holds it, and only its place is
//! put in a queue for its run's home. A low watermark drops the front of that queue. The records of a run that lasts, or that has
//! very many steps here, are copied to a tree, so that they keep no entry and no lookup is long.

mod entries;

use std::collections::{BTreeMap, VecDeque};

use bytes::Bytes;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use self::entries::{KeptEntries, Offset};
use super::{DedupRecord, LowWatermark, action::AS_ENCODED};
use crate::{Micros, RunId, SECOND, ShardId, StepId, codec};

/// Steps arrive only roughly in the order of their runs, so a queue is sorted by groups of this many serial numbers.
const GROUP_RUNS: u64 = 16;
const MOST_GROUP_RECORDS: usize = 256;
/// A group that is there at two looks in a row goes to the tree.
const LOOK_INTERVAL: Micros = SECOND;
const MOST_SPARE_GROUPS: usize = 8;

#[derive(Debug, Default)]
pub struct DedupRecords {
    queues: BTreeMap<ShardId, VecDeque<Group>>,
    entries: KeptEntries,
    /// A record in a queue is newer than one of the same step here.
    lasting: BTreeMap<StepId, Bytes>,
    next_look: Micros,
    /// Kept for their capacity.
    spare: Vec<Vec<Queued>>,
}

#[derive(Debug)]
struct Group {
    first: RunId,
    /// Oldest first, and never empty.
    records: Vec<Queued>,
    was_seen: bool,
}

#[derive(Debug)]
struct Queued {
    /// Of its run, after the group's first.
    serial: u8,
    position: u32,
    at: Offset,
}

impl Queued {
    fn step(&self, first: RunId) -> StepId {
        StepId { run: RunId { serial: first.serial + u64::from(self.serial), ..first }, position: self.position }
    }
}

impl Group {
    /// The first run of this one's group, and how far this one is after it.
    fn of(run: RunId) -> (RunId, u8) {
        let offset = run.serial % GROUP_RUNS;
        (RunId { serial: run.serial - offset, ..run }, offset as u8)
    }

    fn iter(&self) -> impl Iterator<Item = (StepId, Offset)> {
        self.records.iter().map(|record| (record.step(self.first), record.at))
    }

    /// The group must then be dropped.
    fn move_to(&self, lasting: &mut BTreeMap<StepId, Bytes>, entries: &mut KeptEntries) {
        lasting.extend(self.iter().map(|(step, at)| (step, entries.take(at))));
    }
}

/// Most steps are of the newest runs.
fn search(queue: &VecDeque<Group>, first: RunId) -> Result<usize, usize> {
    match queue.back() {
        Some(last) if last.first == first => Ok(queue.len() - 1),
        Some(last) if last.first > first => queue.binary_search_by_key(&first, |group| group.first),
        _ => Err(queue.len()),
    }
}

fn decode(encoded: &[u8]) -> DedupRecord {
    codec::decode(encoded).expect(AS_ENCODED)
}

impl DedupRecords {
    pub fn get(&self, step: &StepId) -> Option<DedupRecord> {
        self.encoded(*step).map(decode)
    }

    fn encoded(&self, step: StepId) -> Option<&[u8]> {
        let (first, serial) = Group::of(step.run);
        let queued = self.queues.get(&first.home).and_then(|queue| {
            let records = &queue[search(queue, first).ok()?].records;
            records.iter().rfind(|record| (record.serial, record.position) == (serial, step.position))
        });
        queued.map(|record| self.entries.get(record.at)).or_else(|| self.lasting.get(&step).map(|encoded| &encoded[..]))
    }

    /// It may count records that newer ones have replaced.
    pub fn count(&self) -> usize {
        self.lasting.len() + self.queues.values().flatten().map(|group| group.records.len()).sum::<usize>()
    }

    /// With those that have been replaced, each before its replacement.
    fn all_versions(&self) -> impl Iterator<Item = (StepId, &[u8])> {
        let lasting = self.lasting.iter().map(|(&step, encoded)| (step, &encoded[..]));
        let queued = self.queues.values().flatten().flat_map(Group::iter);
        lasting.chain(queued.map(|(step, at)| (step, self.entries.get(at))))
    }

    fn sorted(&self) -> BTreeMap<StepId, &[u8]> {
        let mut sorted = BTreeMap::new();
        sorted.extend(self.all_versions());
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

    pub fn oldest_run_of(&self, home: ShardId) -> Option<RunId> {
        let lasting = self.lasting.range(StepId { run: RunId::first(home), position: 0 }..).next();
        let queued = self.queues.get(&home).and_then(VecDeque::front).into_iter().flat_map(Group::iter);
        let steps = queued.map(|(step, _)| step).chain(lasting.map(|(&step, _)| step));
        steps.map(|step| step.run).filter(|run| run.home == home).min()
    }

    /// The `encoded` record is a part of the `entry`.
    #[inline]
    pub(super) fn push(&mut self, step: StepId, entry: &Bytes, encoded: &[u8]) {
        let ((first, serial), queue) = (Group::of(step.run), self.queues.entry(step.run.home).or_default());
        let place = search(queue, first).unwrap_or_else(|place| {
            queue.insert(place, Group { first, records: self.spare.pop().unwrap_or_default(), was_seen: false });
            place
        });
        queue[place].records.push(Queued { serial, position: step.position, at: self.entries.keep(entry, encoded) });
        if queue[place].records.len() == MOST_GROUP_RECORDS {
            queue.remove(place).into_iter().for_each(|group| group.move_to(&mut self.lasting, &mut self.entries));
        }
    }

    pub(super) fn insert(&mut self, step: StepId, record: &DedupRecord) {
        self.remove(step);
        self.lasting.insert(step, codec::encode(record));
    }

    pub(super) fn remove(&mut self, step: StepId) {
        self.lasting.remove(&step);
        if let Some(queue) = self.queues.get_mut(&step.run.home)
            && let Ok(place) = search(queue, Group::of(step.run).0)
        {
            let Group { first, records, .. } = &mut queue[place];
            records
                .extract_if(.., |record| record.step(*first) == step)
                .for_each(|record| self.entries.release(record.at));
            if records.is_empty() {
                queue.remove(place);
            }
        }
    }

    /// Drops the records of the runs that are over.
    pub(super) fn forget(&mut self, watermark: &LowWatermark) {
        let DedupRecords { queues, entries, lasting, spare, .. } = self;
        let first_step = |run| StepId { run, position: 0 };
        let steps = first_step(RunId::first(watermark.below.home))..first_step(watermark.below);
        lasting.extract_if(steps, |step, _| watermark.passes(step.run)).for_each(drop);

        let Some(queue) = queues.get_mut(&watermark.below.home) else { return };
        while let Some(Group { first, records, .. }) = queue.front_mut().filter(|group| group.first < watermark.below) {
            records.retain(|record| {
                let step = record.step(*first);
                if watermark.passes(step.run) {
                    entries.release(record.at);
                } else if step.run < watermark.below {
                    lasting.insert(step, entries.take(record.at));
                }
                step.run >= watermark.below
            });
            if !records.is_empty() {
                break;
            }
            let emptied = queue.pop_front().map(|group| group.records);
            spare.extend(emptied.filter(|_| spare.len() < MOST_SPARE_GROUPS));
        }
    }

    /// Lets go of the entries that records have kept for a second or two. No lookup can tell.
    pub fn release_old_entries(&mut self, now: Micros) {
        if now < self.next_look {
            return;
        }
        self.next_look = now + LOOK_INTERVAL;
        for queue in self.queues.values_mut() {
            queue
                .iter()
                .filter(|group| group.was_seen)
                .for_each(|group| group.move_to(&mut self.lasting, &mut self.entries));
            queue.retain_mut(|group| !std::mem::replace(&mut group.was_seen, true));
        }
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
            // A stalled low watermark lets groups fill.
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
            assert_eq!(codec::encode(&records.get(&step)), codec::encode(&plain.get(&step)));
            if turn % 50 == 0 {
                assert_eq!(records.entries.records(), records.count() - records.lasting.len());
                assert_eq!(codec::encode(&records), codec::encode(&plain));
                let joins = plain.iter().filter(|(_, record)| matches!(record, DedupRecord::Joined { .. }));
                assert!(BTreeMap::from_iter(records.joins()).into_keys().eq(joins.map(|(&step, _)| step)));
                let oldest = plain.keys().map(|step| step.run).find(|run| run.home == ShardId(2));
                assert_eq!(records.oldest_run_of(ShardId(2)), oldest);
            }
        }
    }
}
