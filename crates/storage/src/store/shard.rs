//! Changing one shard's saved state. Only that shard's worker does this.

use std::{
    fs, io,
    path::Path,
    sync::Arc,
    time::{Duration, Instant},
};

use bytes::Bytes;
use tidewater_protocol::{ChangedRows, ShardId};

use super::{
    deletions::Deletions,
    export::NextCheckpoint,
    memory::TableMemory,
    merge::{self, Merge},
    run::{Run, RunWriter},
    snapshot::{MANIFEST, Snapshot},
    sort::sorted,
    table::{Purpose, TableFolder},
    waste::{Waste, live_bytes},
};
use crate::{
    error::Fault,
    sealed_file,
    space::{Room, Space},
    system::{copy_durably, create_subfolder, numbered_entries, sync_folder, unless_missing},
};

/// With this many runs beside those of its oldest merge, a shard's checkpoints wait, so that reads stay quick.
const MOST_RUNS: usize = 96;
/// A merge can last for minutes, and the runs that are added meanwhile must not pile up.
const MOST_MERGES: usize = 3;
/// A tier of merged runs that is still filling is left alone while the shard has fewer runs than this.
const MOST_RUNS_IN_A_PEAK: usize = 56;
/// A tier is still filling if a merge has ended so lately.
const PEAK_LINGERS: Duration = Duration::from_secs(60);
const LEAST_REST: Duration = Duration::from_secs(2);

/// In a folder that was set aside: the entries that follow its head.
const LOG: &str = "log";

pub struct ShardStore {
    pub snapshot: Arc<Snapshot>,
    pub folder: Arc<TableFolder>,
    /// The log that an operator has put back with these rows. By the next checkpoint the node's own has it.
    pub put_back: Option<Bytes>,
    /// In the order of their inputs.
    merges: Vec<Merge>,
    /// Runs that have been replaced, and that a reader may still hold.
    replaced: Vec<Arc<Run>>,
    waste: Waste,
    /// A merge is due, and waits for room on the disk or for the end of a peak.
    pub has_waiting_merge: bool,
    last_merged: Option<Instant>,
    /// The size of the last merge that was given up, and until when none that large is begun.
    rest: Option<(u64, Instant)>,
}

impl ShardStore {
    /// The shard's folder appears together with its manifest, so that a folder without one is known to be damaged.
    pub fn create(store: &Path, shard: ShardId, memory: Arc<TableMemory>) -> Result<ShardStore, Fault> {
        let draft = store.join(format!("draft-{}", shard.0));
        create_subfolder(&draft)?;
        Snapshot::default().save(shard, &draft)?;
        fs::rename(draft, store.join(shard.0.to_string()))?;
        sync_folder(store)?;
        ShardStore::open(store, shard, memory)
    }

    pub fn open(store: &Path, shard: ShardId, memory: Arc<TableMemory>) -> Result<ShardStore, Fault> {
        let path = store.join(shard.0.to_string());
        let next_id = numbered_entries(&path)?.last().map_or(0, |last| last + 1);
        let folder = Arc::new(TableFolder::new(path, shard, next_id, memory));
        let snapshot = Arc::new(Snapshot::load(&folder)?);
        let put_back = sealed_file::read(&folder.path, LOG)?.map(Bytes::from);
        Ok(ShardStore {
            snapshot,
            folder,
            put_back,
            merges: Vec::new(),
            replaced: Vec::new(),
            waste: Waste::unknown(),
            has_waiting_merge: false,
            last_merged: None,
            rest: None,
        })
    }

    pub fn lacks_a_file(&self) -> bool {
        let manifest = self.folder.path.join(MANIFEST);
        let mut paths = self.snapshot.runs.iter().flat_map(|run| run.paths()).chain([&*manifest]);
        paths.any(|path| matches!(path.try_exists(), Ok(false)))
    }

    /// Makes `place` a shard's folder like this one, as far as its files are there. Tables never change, so links do.
    pub fn copy_to(&self, place: &Path, log: &[u8]) -> io::Result<()> {
        for table in self.snapshot.runs.iter().flat_map(|run| run.paths()) {
            let link = fs::hard_link(table, place.join(table.file_name().unwrap_or_default()));
            unless_missing(link.or_else(|_| copy_durably(table, place)))?;
        }
        self.snapshot.save(self.folder.shard, place).map_err(io::Error::other)?;
        sealed_file::replace(place, LOG, log)
    }

    /// Whether [`copy_to`](Self::copy_to) has made `place` from these very rows and this log.
    pub fn is_copied_to(&self, place: &Path, log: &[u8]) -> bool {
        let read = |folder, name| sealed_file::read(folder, name).ok().flatten();
        read(place, LOG).as_deref() == Some(log)
            && read(place, MANIFEST).is_some_and(|copy| Some(copy) == read(&self.folder.path, MANIFEST))
    }

    fn forget_put_back(&mut self) -> Result<(), Fault> {
        Ok(self.put_back.take().map_or(Ok(()), |_| unless_missing(fs::remove_file(self.folder.path.join(LOG))))?)
    }

    /// Takes in the merges that have ended, and starts the next if one is due and the disk has room for it.
    pub fn keep_merging(&mut self, on_end: impl FnOnce() + Send + 'static) -> Result<(), Fault> {
        while let Some(ended) = self.merges.iter().position(Merge::has_ended) {
            self.finish_merge(ended)?;
        }
        self.merges.iter().for_each(|merge| merge.hurry_if_behind(self.snapshot.runs.len()));
        let first = self.merges.last().map_or(0, |merge| merge.inputs.end);
        let sizes: Vec<u64> = self.snapshot.runs[first..].iter().map(|run| run.entry_bytes()).collect();
        let whole =
            (self.merges.is_empty() && self.waste.calls_for_a_merge(&self.snapshot.runs)?).then_some(0..sizes.len());
        let mut tier = merge::choose(&sizes);
        self.has_waiting_merge =
            tier.take_if(|it| self.waits_out_a_peak(&self.snapshot.runs[first..][it.clone()])).is_some();
        for chosen in whole.into_iter().chain(tier) {
            let inputs = first + chosen.start..first + chosen.end;
            if self.merges.len() < MOST_MERGES
                && let Some(room) = self.claim_room(&self.snapshot.runs[inputs.clone()])?
            {
                let on_end = move || {
                    drop(room);
                    on_end();
                };
                self.merges.push(Merge::start(self.folder.clone(), &self.snapshot.runs, inputs, on_end)?);
                break;
            } else if self.merges.is_empty() {
                // The next try looks at the waste again, however little has changed.
                (self.waste, self.has_waiting_merge) = (Waste::unknown(), true);
            }
        }
        Ok(())
    }

    /// A large merge of merged runs costs more than all that its rows have cost so far, and a peak needs those cores. Leaving
    /// the runs as they are only adds filters to each lookup, and takes more disk. See `journal/store-under-load.md`.
    fn waits_out_a_peak(&self, tier: &[Arc<Run>]) -> bool {
        let total = |measure: fn(&Run) -> u64| tier.iter().map(|run| measure(run)).sum::<u64>();
        self.last_merged.is_some_and(|last| last.elapsed() < PEAK_LINGERS)
            && self.snapshot.runs.len() < MOST_RUNS_IN_A_PEAK
            && total(Run::entry_bytes) >= merge::LARGE_MERGE_BYTES
            && tier.iter().all(|run| !run.is_checkpoint)
            && Space::of(&self.folder.path).unwrap_or_default().usable_bytes() / 16 > total(Run::bytes)
    }

    fn claim_room(&self, inputs: &[Arc<Run>]) -> Result<Option<Room>, Fault> {
        let bytes = inputs.iter().map(|run| run.bytes()).sum();
        if self.rest.is_some_and(|(given_up, until)| bytes >= given_up / 2 && Instant::now() < until) {
            return Ok(None);
        }
        let space = Space::of(&self.folder.path).unwrap_or_default();
        match Room::claim(space, bytes) {
            None => Ok(Room::claim(space, live_bytes(inputs)?.max(1))),
            room => Ok(room),
        }
    }

    /// Whether the next checkpoint should wait until a merge has ended.
    pub fn is_crowded(&self) -> bool {
        self.merges.first().is_some_and(|oldest| self.snapshot.runs.len() - oldest.inputs.len() >= MOST_RUNS)
    }

    /// Gives back those that a reader still holds.
    pub fn close_replaced_runs(&mut self) -> Vec<Arc<Run>> {
        self.replaced.drain(..).filter(|run| Arc::strong_count(run) > 1).collect()
    }

    pub fn checkpoint(&mut self, rows: &ChangedRows, head: Bytes) -> Result<(), Fault> {
        let deletions = Deletions::over(self.snapshot.runs.clone(), rows.deletions() as u64, rows.len() as u64);
        let mut writer = RunWriter::new(self.folder.clone(), Purpose::Checkpoint, deletions);
        sorted(rows).try_for_each(|entry| writer.write(entry))?;
        self.waste.note_change(rows.bytes() as u64 + writer.deletions.hidden_bytes);
        self.add_run(writer.finish()?, head)
    }

    /// For a checkpoint that another replica has written. It has one run, or none if it changed no row.
    pub fn add_increment(&mut self, mut runs: Vec<Run>, head: Bytes) -> Result<(), Fault> {
        let run = runs.pop().unwrap_or_else(|| Run::new(vec![], true));
        if !runs.is_empty() {
            return Err(Fault::Damage("an increment has several runs".into()));
        }
        self.waste.note_change(run.entry_bytes());
        self.add_run(run, head)
    }

    fn add_run(&mut self, run: Run, head: Bytes) -> Result<(), Fault> {
        let (run, told, next) = (Arc::new(run), self.snapshot.next_checkpoint.clone(), NextCheckpoint::default());
        let runs = self.snapshot.runs.iter().chain([&run]).cloned().collect();
        let mut snapshot = Snapshot::new(Some(head.clone()), runs, next.clone());
        snapshot.increment = Some(Vec::from_iter((!run.is_empty()).then(|| Arc::downgrade(&run))));
        self.commit(snapshot, Vec::new())?;
        told.tell(run, head, next);
        self.forget_put_back()
    }

    pub fn install(&mut self, runs: Vec<Run>, head: Bytes) -> Result<(), Fault> {
        self.cancel_merges();
        let runs = runs.into_iter().map(Arc::new).collect();
        self.commit(Snapshot::new(Some(head), runs, NextCheckpoint::default()), self.snapshot.runs.clone())?;
        self.forget_put_back()
    }

    fn finish_merge(&mut self, place: usize) -> Result<(), Fault> {
        let (merge, mut runs) = (self.merges.remove(place), self.snapshot.runs.clone());
        let (count, inputs, began) = (runs.len(), merge.inputs.clone(), merge.began);
        let Some(merged) = merge.finish()? else {
            // At random, so that nodes which share the disk come to take turns.
            let rest = began.elapsed().max(LEAST_REST).mul_f64(1.0 + 4.0 * fastrand::f64());
            self.rest = Some((runs[inputs].iter().map(|run| run.bytes()).sum(), Instant::now() + rest));
            self.waste = Waste::unknown();
            return Ok(());
        };
        self.last_merged = Some(Instant::now());
        let replaced = runs.splice(inputs, [Arc::new(merged)]).collect();
        let (head, next) = (self.snapshot.head.clone(), self.snapshot.next_checkpoint.clone());
        let mut snapshot = Snapshot::new(head, runs, next);
        snapshot.increment = self.snapshot.increment.clone();
        let committed = self.commit(snapshot, replaced);
        let fewer = count - self.snapshot.runs.len();
        self.merges[place..].iter_mut().for_each(|it| it.inputs = it.inputs.start - fewer..it.inputs.end - fewer);
        committed
    }

    /// Whatever they leave behind is unlisted, and the next start removes it.
    fn cancel_merges(&mut self) {
        self.merges.drain(..).for_each(|merge| _ = merge.cancel());
    }

    fn commit(&mut self, mut snapshot: Snapshot, replaced: Vec<Arc<Run>>) -> Result<(), Fault> {
        snapshot.runs.retain(|run| !run.is_empty());
        snapshot.save(self.folder.shard, &self.folder.path)?;
        self.snapshot = Arc::new(snapshot);
        replaced.iter().try_for_each(|run| run.remove_files())?;
        self.replaced.extend(replaced);
        Ok(())
    }
}

impl Drop for ShardStore {
    fn drop(&mut self) {
        self.cancel_merges();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const CHECKPOINT_ROWS: u32 = 5_000;

    fn key(row: u32) -> [u8; 8] {
        xxhash_rust::xxh3::xxh3_64(&row.to_le_bytes()).to_be_bytes()
    }

    /// Adds new rows, waits out any merge, and asks every filter. Returns the memory that the tables then hold.
    fn add_rows(store: &mut ShardStore, checkpoint: u32) -> usize {
        let rows = (checkpoint * CHECKPOINT_ROWS..).take(CHECKPOINT_ROWS as usize);
        store.checkpoint(&rows.map(|row| (key(row), Some([7; 60]))).collect(), "head".into()).unwrap();
        store.keep_merging(|| ()).unwrap();
        (0..store.merges.len()).for_each(|_| store.finish_merge(0).unwrap());
        store.close_replaced_runs();
        (0..200).for_each(|row| assert!(store.snapshot.get(&key(u32::MAX - row)).unwrap().is_none()));
        store.folder.memory.resident_bytes() - TableMemory::spent().resident_bytes()
    }

    #[test]
    #[cfg_attr(not(feature = "slow"), ignore = "slow")]
    fn merges_that_overlap_may_end_in_any_order() {
        for order in [[0, 0, 0], [2, 1, 0], [1, 0, 0]] {
            let folder = tempfile::tempdir().unwrap();
            let mut store = ShardStore::create(folder.path(), ShardId(1), Arc::new(TableMemory::new(0))).unwrap();
            for row in 0..50 {
                let rows = [(key(row), Some([7])), (key(row / 2), None), (key(99), Some([row as u8]))];
                store.checkpoint(&rows.into_iter().collect(), "head".into()).unwrap();
            }
            let start = |inputs| Merge::start(store.folder.clone(), &store.snapshot.runs, inputs, || ()).unwrap();
            store.merges = [0..16, 16..32, 32..48].map(start).into();
            order.into_iter().for_each(|place| store.finish_merge(place).unwrap());

            assert!((0..50).all(|row| store.snapshot.get(&key(row)).unwrap().is_some() == (row >= 25)));
            assert_eq!((store.snapshot.get(&key(99)).unwrap().unwrap()[0], store.snapshot.runs.len()), (49, 5));
        }
    }

    #[test]
    #[cfg_attr(not(feature = "slow"), ignore = "slow")]
    fn rows_that_expire_in_order_take_at_most_twice_the_entries_of_the_live_ones() {
        const ROWS: u32 = 1_000;
        const LIVE: u32 = 20 * ROWS;
        let folder = tempfile::tempdir().unwrap();
        let mut store = ShardStore::create(folder.path(), ShardId(1), Arc::new(TableMemory::new(0))).unwrap();
        for first in (0..3 * LIVE).step_by(ROWS as usize) {
            let added = (first..first + ROWS).map(|row| (key(row), Some(key(!row))));
            let expired = (first..first + ROWS).filter_map(|row| Some((key(row.checked_sub(LIVE)?), None)));
            store.checkpoint(&added.chain(expired).collect(), "head".into()).unwrap();
            store.keep_merging(|| ()).unwrap();
            (0..store.merges.len()).for_each(|_| store.finish_merge(0).unwrap());
            let entries: u64 = store.snapshot.runs.iter().map(|run| run.entries()).sum();
            assert!(entries <= 2 * u64::from(LIVE), "{entries} entries after row {first}");
        }
        assert!((0..3 * LIVE).all(|row| store.snapshot.get(&key(row)).unwrap().is_some() == (row >= 2 * LIVE)));
    }

    #[test]
    #[cfg_attr(not(feature = "slow"), ignore = "slow")]
    fn a_merged_run_that_compressed_well_is_not_merged_again_with_the_next_checkpoints() {
        let folder = tempfile::tempdir().unwrap();
        let mut store = ShardStore::create(folder.path(), ShardId(1), Arc::new(TableMemory::new(0))).unwrap();
        for row in 0..31 {
            store.checkpoint(&[(key(row), Some(vec![7; 100_000]))].into_iter().collect(), "head".into()).unwrap();
            store.keep_merging(|| ()).unwrap();
            (0..store.merges.len()).for_each(|_| store.finish_merge(0).unwrap());
        }
        assert_eq!(store.snapshot.runs.len(), 16);
    }

    #[test]
    #[cfg_attr(not(feature = "slow"), ignore = "slow")]
    fn a_large_merge_of_merged_runs_waits_until_the_peak_has_passed_or_the_runs_are_many() {
        for (runs, is_over) in [(16, true), (MOST_RUNS_IN_A_PEAK, false)] {
            let folder = tempfile::tempdir().unwrap();
            let mut store = ShardStore::create(folder.path(), ShardId(1), Arc::new(TableMemory::new(0))).unwrap();
            let value = vec![7; merge::LARGE_MERGE_BYTES as usize / 16];
            for run in 0..runs {
                store.keep_merging(|| ()).unwrap();
                assert_eq!((store.merges.len(), store.has_waiting_merge), (0, run >= 16));
                store.checkpoint(&[(key(run as u32), Some(&value))].into_iter().collect(), "head".into()).unwrap();
                store
                    .merges
                    .push(Merge::start(store.folder.clone(), &store.snapshot.runs, run..run + 1, || ()).unwrap());
                store.finish_merge(0).unwrap();
            }
            if is_over {
                store.keep_merging(|| ()).unwrap();
                assert!(store.merges.is_empty() && store.has_waiting_merge);
                store.last_merged = Instant::now().checked_sub(PEAK_LINGERS);
            }
            store.keep_merging(|| ()).unwrap();
            store.finish_merge(0).unwrap();
            assert_eq!((store.snapshot.runs.len(), store.has_waiting_merge), (1, false));
        }
    }

    /// Saves rows that do not compress, and waits out any merge. Returns the bytes of each run.
    fn save(store: &mut ShardStore, rows: std::ops::Range<u32>, length: Option<usize>) -> Vec<u64> {
        let value = |row: u32, length: usize| (0..length as u32 / 8).flat_map(move |word| key(row << 16 | word));
        let rows = rows.map(|row| (key(row), length.map(|length| Vec::from_iter(value(row, length)))));
        store.checkpoint(&rows.collect(), "head".into()).unwrap();
        store.keep_merging(|| ()).unwrap();
        (0..store.merges.len()).for_each(|_| store.finish_merge(0).unwrap());
        store.snapshot.runs.iter().map(|run| run.bytes()).collect()
    }

    #[test]
    #[cfg_attr(not(feature = "slow"), ignore = "slow")]
    fn overwritten_rows_give_their_space_back_before_their_tier_is_full_and_new_rows_cause_no_merge() {
        let folder = tempfile::tempdir().unwrap();
        let mut store = ShardStore::create(folder.path(), ShardId(1), Arc::new(TableMemory::new(0))).unwrap();
        let live = save(&mut store, 0..300, Some(1_000))[0];
        for _ in 0..8 {
            assert!(save(&mut store, 0..300, Some(1_000)).iter().sum::<u64>() <= 3 * live);
        }
        let mut store = ShardStore::create(folder.path(), ShardId(2), Arc::new(TableMemory::new(0))).unwrap();
        for run in 1..8 {
            assert_eq!(save(&mut store, run * 300..(run + 1) * 300, Some(1_000)).len(), run as usize);
        }
    }

    #[test]
    fn a_few_large_deleted_rows_among_many_small_ones_give_their_space_back() {
        let folder = tempfile::tempdir().unwrap();
        let mut store = ShardStore::create(folder.path(), ShardId(1), Arc::new(TableMemory::new(0))).unwrap();
        let small = save(&mut store, 0..1_000, Some(16))[0];
        save(&mut store, 1_000..1_005, Some(100_000));
        assert!(save(&mut store, 1_000..1_005, None).iter().sum::<u64>() <= small);
    }

    #[test]
    #[cfg_attr(not(feature = "slow"), ignore = "slow")]
    fn once_the_budget_is_spent_five_times_the_history_takes_no_more_memory_and_is_all_still_there() {
        let folder = tempfile::tempdir().unwrap();
        let mut store = ShardStore::create(folder.path(), ShardId(1), Arc::new(TableMemory::spent())).unwrap();
        let resident: Vec<usize> = (0..80).map(|checkpoint| add_rows(&mut store, checkpoint)).collect();

        let (early, late) = (resident[..16].iter().max().unwrap(), resident[64..].iter().max().unwrap());
        assert!(*late < early + early / 20, "it grew from {early} to {late} bytes");
        for row in (0..160 * CHECKPOINT_ROWS).step_by(7) {
            assert_eq!(store.snapshot.get(&key(row)).unwrap().is_some(), row < 80 * CHECKPOINT_ROWS);
        }
    }
}
