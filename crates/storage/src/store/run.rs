//! A run: entries with distinct keys, in order, spread over one table or several.

use std::{fs, io, path::Path, sync::Arc};

use itertools::Itertools;
use lsm_tree::Slice;

use super::{
    memory::Resident,
    table::{Entry, Probe, Table, TableFolder, TableName, TableWriter},
};
use crate::{error::Fault, system::unless_missing};

/// Keeps a table's filter within the processor's cache while it is being built.
const MOST_TABLE_ENTRIES: usize = 500_000;
/// Freeing a larger file could hold up the disk.
const MOST_TABLE_BYTES: usize = 64 << 20;

pub struct Run {
    tables: Vec<Table>,
}

impl Run {
    pub fn open(folder: &TableFolder, names: &[TableName]) -> Result<Run, Fault> {
        Ok(Run { tables: names.iter().map(|name| Table::open(folder, *name)).try_collect()? })
    }

    pub fn tables(&self) -> &[Table] {
        &self.tables
    }

    pub fn names(&self) -> Vec<TableName> {
        self.tables.iter().map(|table| table.name).collect()
    }

    pub fn is_empty(&self) -> bool {
        self.tables.is_empty()
    }

    pub fn bytes(&self) -> u64 {
        self.tables.iter().map(Table::bytes).sum()
    }

    pub fn entries(&self) -> u64 {
        self.tables.iter().map(Table::entries).sum()
    }

    pub fn deletions(&self) -> u64 {
        self.tables.iter().map(Table::deletions).sum()
    }

    /// The only table that could hold this key.
    fn table_for(&self, key: &[u8]) -> Option<&Table> {
        self.tables.get(self.first_table_reaching(key)).filter(|table| table.first_key() <= key)
    }

    pub fn entries_from(self: Arc<Run>, first: Slice) -> impl Iterator<Item = lsm_tree::Result<Entry>> {
        let tables = self.first_table_reaching(&first)..self.tables.len();
        tables.flat_map(move |index| self.tables[index].entries_from(first.clone()))
    }

    pub fn scan(&self) -> impl Iterator<Item = lsm_tree::Result<Entry>> {
        self.tables.iter().flat_map(Table::scan)
    }

    /// Readers that still hold the run can go on, since its files stay open.
    pub fn remove_files(&self) -> io::Result<()> {
        self.tables.iter().try_for_each(|table| unless_missing(fs::remove_file(table.path())))
    }

    pub fn paths(&self) -> impl Iterator<Item = &Path> {
        self.tables.iter().map(Table::path)
    }

    fn first_table_reaching(&self, key: &[u8]) -> usize {
        self.tables.partition_point(|table| table.last_key() < key)
    }
}

/// The newest entry for a key, given the runs oldest first.
pub fn newest_entry(runs: &[Arc<Run>], key: &[u8]) -> Result<Option<Entry>, Fault> {
    let probe = Probe::new(key);
    let tables = runs.iter().rev().filter_map(|run| run.table_for(key));
    tables.filter_map(|table| table.get(probe).transpose()).next().transpose()
}

/// Writes a run that will lie on top of some older ones.
pub struct RunWriter {
    folder: Arc<TableFolder>,
    resident: Resident,
    /// `None` if they are not all written yet.
    older: Option<Vec<Arc<Run>>>,
    tables: Vec<Table>,
    open: Option<OpenTable>,
}

struct OpenTable {
    writer: TableWriter,
    entries: usize,
    bytes: usize,
}

impl RunWriter {
    pub fn new(folder: Arc<TableFolder>, resident: Resident, older: Vec<Arc<Run>>) -> RunWriter {
        RunWriter { folder, resident, older: Some(older), tables: Vec::new(), open: None }
    }

    pub fn keeping_deletions(folder: Arc<TableFolder>) -> RunWriter {
        RunWriter { older: None, ..RunWriter::new(folder, Resident::Nothing, Vec::new()) }
    }

    /// Keys must ascend. A deletion with nothing beneath it to hide is left out.
    pub fn add(&mut self, entry: Entry) -> Result<(), Fault> {
        if entry.key.is_tombstone() && !self.has_row_beneath(&entry.key.user_key)? {
            return Ok(());
        }
        let table = match &mut self.open {
            Some(table) => table,
            none => none.insert(OpenTable {
                writer: TableWriter::create(&self.folder, self.resident)?,
                entries: 0,
                bytes: 0,
            }),
        };
        table.entries += 1;
        table.bytes += entry.key.user_key.len() + entry.value.len();
        table.writer.add(entry)?;
        if table.entries >= MOST_TABLE_ENTRIES || table.bytes >= MOST_TABLE_BYTES {
            self.close_table()?;
        }
        Ok(())
    }

    pub fn finish(mut self) -> Result<Run, Fault> {
        self.close_table()?;
        Ok(Run { tables: self.tables })
    }

    fn close_table(&mut self) -> Result<(), Fault> {
        if let Some(table) = self.open.take() {
            self.tables.push(table.writer.finish(&self.folder)?);
        }
        Ok(())
    }

    fn has_row_beneath(&self, key: &[u8]) -> Result<bool, Fault> {
        let Some(older) = &self.older else { return Ok(true) };
        Ok(newest_entry(older, key)?.is_some_and(|entry| !entry.key.is_tombstone()))
    }
}
