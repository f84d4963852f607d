//! One immutable sorted file, in `lsm-tree`'s format: checksummed blocks, an index and a Bloom filter.

use std::{
    fs::File,
    io,
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering},
    },
    time::Instant,
};

use lsm_tree::{
    Checksum, InternalValue, SeqNo, Slice, ValueType,
    config::BloomConstructionPolicy,
    table::{Writer, filter::standard_bloom},
};
use serde::{Deserialize, Serialize};
use tidewater_protocol::ShardId;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::memory::{FILTER_BITS_FOR_EACH_KEY, Resident, TableMemory};
use crate::error::Fault;

/// A table goes to the disk in steps, because a flush waits behind whatever the disk was given before it.
const SYNC_EVERY_BYTES: usize = 256 << 10;
const BLOCK_BYTES: u32 = 4096;
/// Covers the file's table of contents, which the library parses before it checks it.
const TAIL_BYTES: u64 = 4096;

/// A row, or the mark that one was deleted. Sequence numbers are all zero: the order of runs says which is newer.
pub type Entry = InternalValue;

pub fn entry(key: &[u8], value: Option<&[u8]>) -> Entry {
    let kind = if value.is_some() { ValueType::Value } else { ValueType::Tombstone };
    InternalValue::from_components(key, value.unwrap_or_default(), 0, kind)
}

/// A key with its hash, which all filters share.
#[derive(Clone, Copy)]
pub struct Probe<'a> {
    pub key: &'a [u8],
    hash: u64,
}

impl Probe<'_> {
    pub fn new(key: &[u8]) -> Probe<'_> {
        Probe { key, hash: standard_bloom::Builder::get_hash(key) }
    }
}

/// Where one shard's tables live.
pub struct TableFolder {
    pub path: PathBuf,
    pub shard: ShardId,
    next_id: AtomicU64,
    pub memory: Arc<TableMemory>,
}

impl TableFolder {
    pub fn new(path: PathBuf, shard: ShardId, next_id: u64, memory: Arc<TableMemory>) -> TableFolder {
        TableFolder { path, shard, next_id: next_id.into(), memory }
    }

    pub fn path_of(&self, table: u64) -> PathBuf {
        self.path.join(table.to_string())
    }
}

/// How a manifest refers to a table.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct TableName {
    pub id: u64,
    fingerprint: u64,
}

pub struct Table {
    pub name: TableName,
    file: lsm_tree::Table,
    memory: Arc<TableMemory>,
}

impl Table {
    pub fn open(folder: &TableFolder, name: TableName) -> Result<Table, Fault> {
        let path = folder.path_of(name.id);
        if fingerprint(&path).map_err(Fault::of_read)? != name.fingerprint {
            return Err(Fault::Damage(format!("{} is not the table that was written", path.display())));
        }
        let memory = folder.memory.clone();
        let (unused_checksum, tree) = (Checksum::from_raw(0), folder.shard.0.into());
        let file = lsm_tree::Table::recover(path, unused_checksum, 0, tree, memory.cache.clone(), None, true, true)
            .map_err(Fault::of_read)?;
        let table = Table { name, file, memory };
        table.memory.resident_bytes.fetch_add(table.resident_bytes(), Ordering::Relaxed);
        Ok(table)
    }

    pub fn bytes(&self) -> u64 {
        self.file.metadata.file_size
    }

    pub fn entries(&self) -> u64 {
        self.file.metadata.item_count
    }

    pub fn deletions(&self) -> u64 {
        self.file.metadata.tombstone_count
    }

    pub fn first_key(&self) -> &[u8] {
        self.file.metadata.key_range.min()
    }

    pub fn last_key(&self) -> &[u8] {
        self.file.metadata.key_range.max()
    }

    pub fn get(&self, probe: Probe) -> Result<Option<Entry>, Fault> {
        self.file.get(probe.key, SeqNo::MAX, probe.hash).map_err(Fault::of_read)
    }

    pub fn entries_from(&self, first: Slice) -> impl Iterator<Item = lsm_tree::Result<Entry>> + use<> {
        self.file.range(first..)
    }

    /// All entries, read around the cache.
    pub fn scan(&self) -> impl Iterator<Item = lsm_tree::Result<Entry>> + use<> {
        match self.file.scan() {
            Ok(entries) => itertools::Either::Left(entries),
            Err(error) => itertools::Either::Right(std::iter::once(Err(error))),
        }
    }

    pub fn path(&self) -> &Path {
        &self.file.path
    }

    fn resident_bytes(&self) -> u64 {
        (self.file.pinned_filter_size() + self.file.pinned_block_index_size()) as u64
    }
}

impl Drop for Table {
    fn drop(&mut self) {
        self.memory.resident_bytes.fetch_sub(self.resident_bytes(), Ordering::Relaxed);
    }
}

pub struct TableWriter {
    id: u64,
    writer: Writer,
    /// The same file, which the library would sync only at its end.
    file: File,
    unsynced_bytes: usize,
    /// For a checkpoint, which the log waits for: the time before which it goes on without a sync. Its steps then take
    /// at most half of its time, however slow a sync is. Merges are better left slow.
    next_step: Option<Instant>,
}

impl TableWriter {
    pub fn create(folder: &TableFolder, resident: Resident) -> Result<TableWriter, Fault> {
        let id = folder.next_id.fetch_add(1, Ordering::Relaxed);
        let writer = Writer::new(folder.path_of(id), id, 0)?
            .use_data_block_size(BLOCK_BYTES)
            .use_bloom_policy(BloomConstructionPolicy::BitsPerKey(FILTER_BITS_FOR_EACH_KEY.into()));
        let writer = match resident {
            Resident::FilterAndIndex => writer,
            Resident::Filter => writer.use_partitioned_index(),
            Resident::Nothing => writer.use_partitioned_index().use_partitioned_filter(),
        };
        let file = File::options().write(true).open(folder.path_of(id))?;
        let next_step = (resident == Resident::FilterAndIndex).then(Instant::now);
        Ok(TableWriter { id, writer, file, unsynced_bytes: 0, next_step })
    }

    pub fn add(&mut self, entry: Entry) -> Result<(), Fault> {
        self.unsynced_bytes += entry.key.user_key.len() + entry.value.len();
        self.writer.write(entry)?;
        if self.unsynced_bytes >= SYNC_EVERY_BYTES {
            self.unsynced_bytes = 0;
            let began = Instant::now();
            if self.next_step.is_none_or(|next| began >= next) {
                crate::slow_syncs::before_sync();
                self.file.sync_data()?;
                self.next_step = self.next_step.map(|_| Instant::now() + began.elapsed());
            }
        }
        Ok(())
    }

    /// Syncs the file and its folder. The table must have an entry.
    pub fn finish(self, folder: &TableFolder) -> Result<Table, Fault> {
        self.writer.finish()?;
        Table::open(folder, TableName { id: self.id, fingerprint: fingerprint(&folder.path_of(self.id))? })
    }
}

/// A checksum of the file's length and tail, which tells a truncated or foreign table without reading it all.
fn fingerprint(path: &Path) -> io::Result<u64> {
    let file = File::open(path)?;
    let length = file.metadata()?.len();
    let mut tail = vec![0; length.min(TAIL_BYTES) as usize];
    file.read_exact_at(&mut tail, length.saturating_sub(TAIL_BYTES))?;
    Ok(xxh3_64_with_seed(&tail, length))
}
