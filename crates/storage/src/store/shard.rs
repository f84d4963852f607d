//! Changing one shard's saved state. Only the store's thread does this.

use std::{fs, io, path::Path, sync::Arc};

use bytes::Bytes;
use tidewater_protocol::{ChangedRows, ShardId};

use super::{
    memory::{Resident, TableMemory},
    merge::{self, Merge},
    run::{Run, RunWriter},
    snapshot::{MANIFEST, Snapshot},
    table::{Entry, TableFolder, entry},
};
use crate::{
    error::Fault,
    sealed_file,
    system::{copy_durably, create_subfolder, numbered_entries, sync_folder, unless_missing},
};

/// With this many runs, checkpoints wait for the merge, so that reads stay quick.
const MOST_RUNS: usize = 96;

/// In a folder that was set aside: the entries that follow its head.
const LOG: &str = "log";

pub struct ShardStore {
    pub snapshot: Arc<Snapshot>,
    pub folder: Arc<TableFolder>,
    /// The log that an operator has put back with these rows. By the next checkpoint the node's own has it.
    pub put_back: Option<Bytes>,
    merge: Option<Merge>,
    /// Replaced runs that a reader still holds. Closing their files takes milliseconds, so we must let go last.
    replaced: Vec<Arc<Run>>,
}

impl ShardStore {
    /// The shard's folder appears together with its manifest, so that a folder without one is known to be damaged.
    pub fn create(store: &Path, shard: ShardId, memory: Arc<TableMemory>) -> Result<ShardStore, Fault> {
        let draft = store.join("draft");
        create_subfolder(&draft)?;
        Snapshot::default().save(&draft)?;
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
        Ok(ShardStore { snapshot, folder, put_back, merge: None, replaced: Vec::new() })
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
        self.snapshot.save(place).map_err(io::Error::other)?;
        sealed_file::replace(place, LOG, log)
    }

    fn forget_put_back(&mut self) -> Result<(), Fault> {
        Ok(self.put_back.take().map_or(Ok(()), |_| unless_missing(fs::remove_file(self.folder.path.join(LOG))))?)
    }

    /// Takes in a merge that has ended, and starts the next if one is due.
    pub fn keep_merging(&mut self, on_end: impl FnOnce() + Send + 'static) -> Result<(), Fault> {
        if self.merge.as_ref().is_some_and(Merge::has_ended) {
            self.finish_merge()?;
        }
        let sizes: Vec<u64> = self.snapshot.runs.iter().map(|run| run.bytes()).collect();
        if let (None, Some(inputs)) = (&self.merge, merge::choose(&sizes)) {
            self.merge = Some(Merge::start(self.folder.clone(), &self.snapshot.runs, inputs, on_end)?);
        }
        Ok(())
    }

    pub fn close_replaced_runs(&mut self) {
        self.replaced.retain(|run| Arc::strong_count(run) > 1);
    }

    pub fn checkpoint(&mut self, rows: &ChangedRows, head: Bytes) -> Result<(), Fault> {
        if self.snapshot.runs.len() >= MOST_RUNS {
            self.finish_merge()?;
        }
        let mut runs = self.snapshot.runs.clone();
        let mut writer = RunWriter::new(self.folder.clone(), Resident::FilterAndIndex, runs.clone());
        sorted(rows).try_for_each(|entry| writer.add(entry))?;
        runs.push(Arc::new(writer.finish()?));
        self.commit(Some(head), runs, Vec::new())?;
        self.forget_put_back()
    }

    pub fn install(&mut self, rows: Run, head: Bytes) -> Result<(), Fault> {
        // Whatever it met is about to be replaced, and the next start removes what it leaves.
        let _ = self.merge.take().map(Merge::cancel);
        self.commit(Some(head), vec![Arc::new(rows)], self.snapshot.runs.clone())?;
        self.forget_put_back()
    }

    fn finish_merge(&mut self) -> Result<(), Fault> {
        let Some(merge) = self.merge.take() else { return Ok(()) };
        let mut runs = self.snapshot.runs.clone();
        let replaced = runs.splice(merge.inputs.clone(), [Arc::new(merge.finish()?)]).collect();
        self.commit(self.snapshot.head.clone(), runs, replaced)
    }

    fn commit(&mut self, head: Option<Bytes>, mut runs: Vec<Arc<Run>>, replaced: Vec<Arc<Run>>) -> Result<(), Fault> {
        runs.retain(|run| !run.is_empty());
        let snapshot = Snapshot { head, runs };
        snapshot.save(&self.folder.path)?;
        self.snapshot = Arc::new(snapshot);
        replaced.iter().try_for_each(|run| run.remove_files())?;
        self.replaced.extend(replaced);
        Ok(())
    }
}

impl Drop for ShardStore {
    fn drop(&mut self) {
        // Whatever it leaves behind is unlisted, and the next start removes it.
        let _ = self.merge.take().map(Merge::cancel);
    }
}

/// The rows in key order. Each carries its key's first bytes, so that few comparisons follow a pointer.
fn sorted(rows: &ChangedRows) -> impl Iterator<Item = Entry> {
    let prefix = |key: &[u8]| {
        let mut padded = [0; 16];
        let length = key.len().min(padded.len());
        padded[..length].copy_from_slice(&key[..length]);
        u128::from_be_bytes(padded)
    };
    let mut sorted: Vec<_> = rows.iter().map(|(key, value)| (prefix(key), key, value)).collect();
    sorted.sort_unstable_by_key(|&(prefix, key, _)| (prefix, key));
    sorted.into_iter().map(|(_, key, value)| entry(key, value))
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::Ordering;

    use super::*;

    const CHECKPOINT_ROWS: u32 = 5_000;

    fn key(row: u32) -> [u8; 8] {
        xxhash_rust::xxh3::xxh3_64(&row.to_le_bytes()).to_be_bytes()
    }

    /// Adds new rows and waits out any merge. Returns the memory that the shard's tables then hold.
    fn add_rows(store: &mut ShardStore, checkpoint: u32) -> u64 {
        let rows = (checkpoint * CHECKPOINT_ROWS..).take(CHECKPOINT_ROWS as usize);
        store.checkpoint(&rows.map(|row| (key(row), Some([7; 60]))).collect(), "head".into()).unwrap();
        store.keep_merging(|| ()).unwrap();
        store.finish_merge().unwrap();
        store.close_replaced_runs();
        let resident = |memory: &TableMemory| memory.resident_bytes.load(Ordering::Relaxed);
        resident(&store.folder.memory) - resident(&TableMemory::spent())
    }

    #[test]
    fn once_the_budget_is_spent_five_times_the_history_takes_no_more_memory_and_is_all_still_there() {
        let folder = tempfile::tempdir().unwrap();
        let mut store = ShardStore::create(folder.path(), ShardId(1), Arc::new(TableMemory::spent())).unwrap();
        let resident: Vec<u64> = (0..80).map(|checkpoint| add_rows(&mut store, checkpoint)).collect();

        let (early, late) = (resident[..16].iter().max().unwrap(), resident[64..].iter().max().unwrap());
        assert!(*late < early + early / 20, "it grew from {early} to {late} bytes");
        for row in (0..160 * CHECKPOINT_ROWS).step_by(7) {
            assert_eq!(store.snapshot.get(&key(row)).unwrap().is_some(), row < 80 * CHECKPOINT_ROWS);
        }
    }
}
