//! Reading the tables of folder format 13, which the `lsm-tree` library wrote. They go as their runs are merged.

use std::{
    path::PathBuf,
    sync::{Arc, LazyLock},
};

use lsm_tree::{Cache, Checksum, InternalValue, SeqNo, Slice, table::filter::standard_bloom};

use super::format::Summary;
use crate::{
    error::Fault,
    store::{
        block::{Entry, Found},
        overlay::Blocks,
    },
};

/// For rows, and the pieces of filters and indexes. It is small because the page cache lies beneath it.
static CACHE: LazyLock<Arc<Cache>> = LazyLock::new(|| Arc::new(Cache::with_capacity_bytes(16 << 20)));

/// A scan passes by the blocks of the index and the filter. Each of those covers more than this, so looking up one key
/// in every such stretch reads them all.
const STRETCH_ENTRIES: usize = 1_024;
const STRETCH_BYTES: usize = 64 << 10;

pub struct OldTable(lsm_tree::Table);

impl OldTable {
    /// The `fingerprint` has been checked. That covers the table of contents, which the library parses before it checks it.
    pub fn open(path: PathBuf, fingerprint: u64) -> Result<(OldTable, Summary), Fault> {
        let (unused_checksum, name_in_cache) = (Checksum::from_raw(0), fingerprint);
        let table = lsm_tree::Table::recover(path, unused_checksum, 0, name_in_cache, CACHE.clone(), None, true, true)
            .map_err(Fault::of_read)?;
        let summary = Summary {
            entries: table.metadata.item_count,
            deletions: table.metadata.tombstone_count,
            entry_bytes: table.metadata.file_size,
            first_key: table.metadata.key_range.min().to_vec(),
            last_key: table.metadata.key_range.max().to_vec(),
        };
        Ok((OldTable(table), summary))
    }

    pub fn get(&self, key: &[u8]) -> Result<Option<Found>, Fault> {
        let found = self.0.get(key, SeqNo::MAX, standard_bloom::Builder::get_hash(key));
        found.transpose().map_or(Ok(None), |found| Found::in_block(block_of(found)?, key))
    }

    pub fn blocks_from(&self, first: &[u8]) -> Blocks {
        Box::new(self.0.range(Slice::from(first)..).map(block_of))
    }

    /// Reads around the cache.
    pub fn all_blocks(&self) -> Result<Blocks, Fault> {
        Ok(Box::new(self.0.scan().map_err(Fault::of_read)?.map(block_of)))
    }

    pub fn verify(&self, summary: &Summary, is_wanted: impl Fn() -> bool) -> Result<(), Fault> {
        let (mut entries, mut bytes) = (0, 0);
        for entry in self.0.scan().map_err(Fault::of_read)?.take_while(|_| is_wanted()) {
            let entry = entry.map_err(Fault::of_read)?;
            (entries, bytes) = (entries + 1, bytes + entry.key.user_key.len() + entry.value.len());
            if entries >= STRETCH_ENTRIES || bytes >= STRETCH_BYTES {
                self.get(&entry.key.user_key)?;
                (entries, bytes) = (0, 0);
            }
        }
        [&summary.first_key, &summary.last_key].into_iter().try_for_each(|key| self.get(key).map(drop))
    }
}

/// A block with this one entry.
fn block_of(read: lsm_tree::Result<InternalValue>) -> Result<Vec<u8>, Fault> {
    let (InternalValue { key, value }, mut block) = (read.map_err(Fault::of_read)?, Vec::with_capacity(256));
    Entry { key: &key.user_key, value: (!key.is_tombstone()).then_some(&value) }.append_to(&mut block, 0);
    Ok(block)
}

#[cfg(test)]
mod tests {
    use std::fs;

    use lsm_tree::{ValueType, table::Writer};

    use super::*;
    use crate::store::{
        export::{Export, NextCheckpoint},
        memory::TableMemory,
        overlay::Overlay,
        run::Run,
        snapshot::Snapshot,
        staging::Staging,
        table::{TableFolder, TableName, format::Tail},
    };

    #[test]
    fn a_copy_of_tables_that_the_library_wrote_has_their_rows_and_deletions() {
        let place = tempfile::tempdir().unwrap();
        let memory = Arc::new(TableMemory::new(0));
        let folder = Arc::new(TableFolder::new(place.path().into(), tidewater_protocol::ShardId(1), 3, memory));
        let table = |id: u64, rows: std::ops::Range<u32>, kind| {
            let mut writer = Writer::new(folder.path_of(id), id, 0).unwrap();
            let value = vec![7; if kind == ValueType::Value { 100 } else { 0 }];
            for row in rows {
                writer.write(InternalValue::from_components(row.to_be_bytes(), &value[..], 0, kind)).unwrap();
            }
            writer.finish().unwrap();
            let file = fs::File::open(folder.path_of(id)).unwrap();
            TableName { id, fingerprint: Tail::read(&file).unwrap().fingerprint() }
        };
        let older = [table(0, 0..2_000, ValueType::Value), table(1, 2_000..3_000, ValueType::Value)];
        let runs = [&older[..], &[table(2, 5..10, ValueType::Tombstone)]].map(|it| Run::open(&folder, it).unwrap());
        let snapshot = |runs: Vec<Run>| {
            Snapshot::new(Some("head".into()), runs.into_iter().map(Arc::new).collect(), NextCheckpoint::default())
        };

        let (mut export, mut staging) =
            (Export::of(&snapshot(runs.into()), || ()).unwrap(), Staging::new(folder.clone()));
        staging.add_pieces(std::iter::from_fn(|| export.next_piece().unwrap()).collect()).unwrap();
        let copy = snapshot(staging.finish().unwrap());
        for row in 0..3_001u32 {
            let expected = (row < 3_000 && !(5..10).contains(&row)).then(|| vec![7; 100].into());
            assert_eq!(copy.get(&row.to_be_bytes()).unwrap(), expected);
        }
    }

    #[test]
    fn a_table_that_the_library_wrote_gives_its_rows_and_deletions_and_shows_its_damage() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("0");
        let mut writer = Writer::new(path.clone(), 0, 0).unwrap().use_partitioned_index().use_partitioned_filter();
        let entries = [("a", "first", ValueType::Value), ("b", "", ValueType::Tombstone), ("c", "", ValueType::Value)];
        for (key, value, kind) in entries {
            writer.write(InternalValue::from_components(key, value, 0, kind)).unwrap();
        }
        writer.finish().unwrap();

        let (table, summary) = OldTable::open(path.clone(), 1).unwrap();
        let length = |key: &str| table.get(key.as_bytes()).unwrap().map(|found| found.value().map(<[u8]>::len));
        assert_eq!(["a", "b", "c", "d"].map(length), [Some(Some(5)), Some(None), Some(Some(0)), None]);
        for (blocks, first) in [(table.all_blocks().unwrap(), 0), (table.blocks_from(b"b"), 1)] {
            let mut overlay = Overlay::new([blocks].into_iter(), &[]).unwrap();
            let keys = std::iter::from_fn(|| Some(overlay.next().unwrap()?.key[0]));
            assert_eq!(Vec::from_iter(keys), b"abc"[first..]);
        }

        table.verify(&summary, || true).unwrap();
        let mut damaged = fs::read(&path).unwrap();
        damaged[40] ^= 1;
        fs::write(&path, damaged).unwrap();
        assert!(matches!(table.verify(&summary, || true), Err(Fault::Damage(_))));
    }
}
