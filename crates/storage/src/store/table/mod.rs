//! One immutable sorted file: checksummed blocks of entries, with indexes and Bloom filters. [`format`] has its layout,
//! and `journal/tables.md` says why it is our own.

mod compression;
mod file;
mod filter;
mod format;
mod format_13;
mod reader;
mod receiver;
mod syncs;
mod writer;

use std::{
    path::PathBuf,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering},
    },
};

use serde::{Deserialize, Serialize};
use tidewater_protocol::ShardId;

use self::{
    file::{Source, TableFile},
    filter::KeyHash,
    format::{Contents, Summary},
    format_13::OldTable,
    reader::TableReader,
};
pub use self::{
    filter::Line,
    reader::{FilterSlot, flatten},
    receiver::TableReceiver,
    writer::{Purpose, STEP_BYTES, TableWriter},
};
use super::{
    block::Found,
    memory::{Claim, TableMemory},
    overlay::Blocks,
};
use crate::error::Fault;

/// A lookup of one key.
#[derive(Clone, Copy)]
pub struct Probe<'a> {
    pub key: &'a [u8],
    hash: KeyHash,
    /// On memory for the filters and indexes that it reads.
    claim: Claim,
    source: Source,
}

impl<'a> Probe<'a> {
    pub fn new(key: &'a [u8]) -> Probe<'a> {
        Probe { key, hash: KeyHash::of(key), claim: Claim::Always, source: Source::Disk }
    }

    /// It fails with `WouldBlock` if it needs what the page cache lacks.
    pub fn without_waiting(self) -> Probe<'a> {
        Probe { source: Source::PageCache, ..self }
    }

    #[inline]
    pub fn line_in(self, filter: &[Line]) -> &Line {
        &filter[self.hash.line_among(filter.len())]
    }

    #[inline]
    pub fn may_be_in(self, line: &Line) -> bool {
        self.hash.may_be_in(&line.0)
    }

    pub fn claiming_at_most(self, claim: Claim) -> Probe<'a> {
        Probe { claim: self.claim.min(claim), ..self }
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

    fn new_id(&self) -> u64 {
        self.next_id.fetch_add(1, Ordering::Relaxed)
    }
}

/// How a manifest refers to a table.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct TableName {
    pub id: u64,
    pub fingerprint: u64,
}

pub struct Table {
    pub name: TableName,
    pub path: PathBuf,
    pub bytes: u64,
    pub summary: Summary,
    format: Format,
}

enum Format {
    Current(Arc<TableReader>),
    Old(OldTable),
}

impl Table {
    pub fn open(folder: &TableFolder, name: TableName) -> Result<Table, Fault> {
        let path = folder.path_of(name.id);
        let file = TableFile::open(&path)?;
        let tail = file.tail()?;
        if tail.fingerprint() != name.fingerprint {
            return Err(Fault::Damage(format!("{} is not the table that was written", path.display())));
        }
        let (format, summary) = if let Some(extent) = tail.contents() {
            let Contents { summary, fences, sections, .. } =
                postcard::from_bytes(&file.read_piece(extent, Source::Disk)?)?;
            (Format::Current(Arc::new(TableReader::new(file, fences, sections, folder.memory.clone()))), summary)
        } else {
            let (table, summary) = OldTable::open(path.clone(), name.fingerprint)?;
            (Format::Old(table), summary)
        };
        Ok(Table { name, path, bytes: tail.length, summary, format })
    }

    /// The sections from the one that could hold this key, each as the key at which it begins and its filter. `None` for
    /// a table of format 13.
    pub fn sections_from<'a>(
        &'a self,
        first: &[u8],
    ) -> Option<impl Iterator<Item = (&'a [u8], &'a Arc<FilterSlot>)> + use<'a>> {
        let Format::Current(reader) = &self.format else { return None };
        Some(reader.sections_from(first).map(|(fence, filter)| (fence.max(&self.summary.first_key[..]), filter)))
    }

    pub fn get(&self, probe: Probe) -> Result<Option<Found>, Fault> {
        match &self.format {
            Format::Current(reader) => reader.get(probe),
            Format::Old(table) => table.get(probe.key),
        }
    }

    /// The first block may also have entries below the key `first`.
    pub fn blocks_from(&self, first: &[u8]) -> Blocks {
        match &self.format {
            Format::Current(reader) => reader.clone().blocks_from(first),
            Format::Old(table) => table.blocks_from(first),
        }
    }

    /// For a merge. It fails once the file has been removed.
    pub fn all_blocks(&self) -> Result<Blocks, Fault> {
        match &self.format {
            Format::Current(reader) => reader.clone().all_blocks(),
            Format::Old(table) => table.all_blocks(),
        }
    }

    /// The whole file in stretches of about so many bytes, which have passed their checksums. `None` for format 13.
    pub fn checked_bytes(&self, stretch: usize) -> Option<Blocks> {
        let Format::Current(reader) = &self.format else { return None };
        Some(reader.clone().checked_bytes(self.bytes, stretch as u64))
    }

    /// Looks for damage in all of the file, for as long as that `is_wanted`.
    pub fn verify(&self, is_wanted: impl Fn() -> bool) -> Result<(), Fault> {
        match &self.format {
            Format::Current(reader) => reader.verify(is_wanted),
            Format::Old(table) => table.verify(&self.summary, is_wanted),
        }
    }

    /// The key of a random entry, weighted by the bytes that each takes. A table of format 13 cannot give one.
    pub fn pick(&self, random: &mut fastrand::Rng) -> Result<Option<Vec<u8>>, Fault> {
        match &self.format {
            Format::Current(reader) => reader.pick(random.u64(..self.bytes), random).map(Some),
            Format::Old(_) => Ok(None),
        }
    }
}

#[cfg(test)]
mod tests {
    use std::{collections::BTreeMap, fs};

    use super::*;
    use crate::store::{block::Entry, overlay::Overlay};

    type Rows = BTreeMap<Vec<u8>, Option<Vec<u8>>>;

    /// Keys over two letters, so that many begin with others. Some rows are deletions, and a few fill several blocks.
    fn random_rows(count: usize, random: &mut fastrand::Rng) -> Rows {
        let row = |number| {
            let length = if number % 500 == 499 { 20_000 } else { random.usize(..30) };
            (random_key(random), (random.u8(..5) > 0).then(|| vec![random.u8(..); length]))
        };
        (0..count).map(row).collect()
    }

    fn random_key(random: &mut fastrand::Rng) -> Vec<u8> {
        (0..random.usize(1..40)).map(|_| [0, 0xff][random.usize(..2)]).collect()
    }

    fn write(rows: &Rows, purpose: Purpose, place: &tempfile::TempDir) -> (TableFolder, Table) {
        let folder = TableFolder::new(place.path().into(), ShardId(1), 0, Arc::new(TableMemory::new(0)));
        let mut writer = TableWriter::create(&folder, purpose).unwrap();
        for (key, value) in rows {
            writer.add(Entry { key, value: value.as_deref() }).and_then(|()| writer.write_if_due()).unwrap();
        }
        let table = writer.finish(&folder).unwrap();
        (folder, table)
    }

    #[test]
    #[cfg_attr(not(feature = "slow"), ignore = "slow")]
    fn a_table_of_several_sections_agrees_with_a_map_whether_or_not_it_is_compressed_or_resident() {
        for (purpose, claim) in
            [(Purpose::Checkpoint, Claim::None), (Purpose::Interim, Claim::None), (Purpose::Lasting, Claim::Always)]
        {
            let (place, mut random) = (tempfile::tempdir().unwrap(), fastrand::Rng::with_seed(1));
            let rows = random_rows(100_000, &mut random);
            let (_, table) = write(&rows, purpose, &place);
            for key in rows.keys().step_by(137).cloned().chain((0..500).map(|_| random_key(&mut random))) {
                let found = table.get(Probe::new(&key).claiming_at_most(claim)).unwrap();
                assert_eq!(found.as_ref().map(Found::value), rows.get(&key).map(Option::as_deref));
                let mut scan = Overlay::new([table.blocks_from(&key)].into_iter(), &key).unwrap();
                assert_eq!(scan.next().unwrap().map(|it| it.key), rows.range(key..).next().map(|(key, _)| &key[..]));
            }
            let mut all = Overlay::new([table.all_blocks().unwrap()].into_iter(), &[]).unwrap();
            for (key, value) in &rows {
                assert!(all.next().unwrap().is_some_and(|it| it.key == key && it.value == value.as_deref()));
            }
            assert!(all.next().unwrap().is_none());
        }
    }

    #[test]
    #[cfg_attr(not(feature = "slow"), ignore = "slow")]
    fn a_flipped_byte_anywhere_in_a_table_is_found_by_opening_or_verifying_it() {
        let place = tempfile::tempdir().unwrap();
        let (folder, table) = write(&random_rows(5_000, &mut fastrand::Rng::with_seed(1)), Purpose::Lasting, &place);
        let sound = fs::read(&table.path).unwrap();
        for offset in (0..sound.len()).rev().step_by(199) {
            let mut damaged = sound.clone();
            damaged[offset] ^= 1;
            fs::write(&table.path, damaged).unwrap();
            let checked = Table::open(&folder, table.name).and_then(|table| table.verify(|| true));
            assert!(matches!(checked, Err(Fault::Damage(_))), "at byte {offset}");
        }
    }

    #[test]
    fn only_the_sections_that_are_looked_up_take_memory_and_it_comes_back_with_the_table() {
        let place = tempfile::tempdir().unwrap();
        let rows = (0..30_000u32).map(|row| (row.to_be_bytes().to_vec(), None)).collect();
        let (folder, table) = write(&rows, Purpose::Checkpoint, &place);
        assert_eq!(folder.memory.resident_bytes(), 0);
        assert!(table.get(Probe::new(&[0; 4])).unwrap().is_some());
        assert!((16_000..20_000).contains(&folder.memory.resident_bytes()));
        drop(table);
        assert_eq!(folder.memory.resident_bytes(), 0);
    }
}
