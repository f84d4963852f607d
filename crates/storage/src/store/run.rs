//! A run: entries with distinct keys, in order, spread over one table or several.

use std::{fs, io, path::Path, sync::Arc};

use itertools::Itertools;
use smallvec::SmallVec;
use tidewater_protocol::prefetch;

use super::{
    block::{BlockCursor, Entry},
    memory::Claim,
    overlay::Blocks,
    table::{Probe, Purpose, Table, TableFolder, TableName, TableWriter, flatten},
};
use crate::{
    error::Fault,
    system::{sync_folder, unless_missing},
};

/// Freeing a larger file could hold up the disk.
const MOST_TABLE_ENTRIES: usize = 500_000;
const MOST_TABLE_BYTES: usize = 64 << 20;
/// Fewer deletions than this in one run are not worth keeping the filters of the runs beneath in memory for.
const FEW_DELETIONS: usize = 2_000;

pub struct Run {
    tables: Vec<Table>,
    entries: u64,
}

impl Run {
    fn new(tables: Vec<Table>) -> Run {
        Run { entries: tables.iter().map(|table| table.summary.entries).sum(), tables }
    }

    pub fn open(folder: &TableFolder, names: &[TableName]) -> Result<Run, Fault> {
        Ok(Run::new(names.iter().map(|name| Table::open(folder, *name)).try_collect()?))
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
        self.tables.iter().map(|table| table.bytes).sum()
    }

    /// Tiers go by this. By their files, a merged run that has been compressed would pass for a large checkpoint.
    pub fn entry_bytes(&self) -> u64 {
        self.tables.iter().map(|table| table.summary.entry_bytes).sum()
    }

    pub fn entries(&self) -> u64 {
        self.entries
    }

    pub fn deletions(&self) -> u64 {
        self.tables.iter().map(|table| table.summary.deletions).sum()
    }

    fn table_for(&self, key: &[u8]) -> Option<&Table> {
        self.tables.get(self.first_table_reaching(key)).filter(|table| *table.summary.first_key <= *key)
    }

    /// The first block may also have entries below the key `first`.
    pub fn blocks_from(self: Arc<Run>, first: &[u8]) -> Blocks {
        let (tables, first) = (self.first_table_reaching(first)..self.tables.len(), first.to_vec());
        Box::new(tables.flat_map(move |table| self.tables[table].blocks_from(&first)))
    }

    pub fn all_blocks(self: Arc<Run>) -> Blocks {
        flatten((0..self.tables.len()).map(move |table| self.tables[table].all_blocks()))
    }

    /// Readers that still hold the run can go on, since its files stay open.
    pub fn remove_files(&self) -> io::Result<()> {
        self.paths().try_for_each(|path| unless_missing(fs::remove_file(path)))
    }

    pub fn paths(&self) -> impl Iterator<Item = &Path> {
        self.tables.iter().map(|table| &*table.path)
    }

    fn first_table_reaching(&self, key: &[u8]) -> usize {
        self.tables.partition_point(|table| *table.summary.last_key < *key)
    }
}

/// The newest entry for a key, given the runs oldest first.
pub fn newest_entry(runs: &[Arc<Run>], probe: Probe) -> Result<Option<BlockCursor>, Fault> {
    // Each run's filter costs a cache miss, so all their lines are asked for before the first is tested.
    let mut candidates = SmallVec::<[_; 48]>::new();
    for run in runs.iter().rev() {
        let Some(table) = run.table_for(probe.key) else { continue };
        let line = table.resident_filter_line(probe).inspect(|line| prefetch(&line.0));
        candidates.push((table, line, Claim::of_run(run.entries)));
    }
    let mut passed = candidates.iter().filter(|(_, line, _)| line.is_none_or(|line| probe.may_be_in(line)));
    passed.find_map(|&(table, _, claim)| table.get(probe.claiming_at_most(claim)).transpose()).transpose()
}

/// Writes a run that will lie on top of some older ones.
pub struct RunWriter {
    folder: Arc<TableFolder>,
    purpose: Purpose,
    /// `None` if they are not all written yet.
    older: Option<Vec<Arc<Run>>>,
    tables: Vec<Table>,
    open: Option<OpenTable>,
    deletions: usize,
    /// What the last deletion hid. Rows often expire in key order, so the next may be in the same block.
    last_hidden: Option<BlockCursor>,
    /// Of the older rows that its deletions hide.
    pub deleted_bytes: u64,
}

struct OpenTable {
    writer: TableWriter,
    entries: usize,
    bytes: usize,
}

impl RunWriter {
    pub fn new(folder: Arc<TableFolder>, purpose: Purpose, older: Vec<Arc<Run>>) -> RunWriter {
        let older = Some(older);
        RunWriter {
            folder,
            purpose,
            older,
            tables: Vec::new(),
            open: None,
            deletions: 0,
            last_hidden: None,
            deleted_bytes: 0,
        }
    }

    pub fn keeping_deletions(folder: Arc<TableFolder>) -> RunWriter {
        RunWriter { older: None, ..RunWriter::new(folder, Purpose::Lasting, Vec::new()) }
    }

    pub fn write(&mut self, entry: Entry) -> Result<(), Fault> {
        self.add(entry)?;
        self.write_if_due()
    }

    /// Keys must ascend. A deletion with nothing beneath it to hide is left out.
    pub fn add(&mut self, entry: Entry) -> Result<(), Fault> {
        if entry.value.is_none() && !self.hides_a_row(entry.key)? {
            return Ok(());
        }
        let table = match &mut self.open {
            Some(table) => table,
            none => none.insert(OpenTable {
                writer: TableWriter::create(&self.folder, self.purpose)?,
                entries: 0,
                bytes: 0,
            }),
        };
        table.entries += 1;
        table.bytes += entry.bytes();
        table.writer.add(entry)
    }

    /// Sends what has been added to the disk, once there is enough of it.
    pub fn write_if_due(&mut self) -> Result<(), Fault> {
        match &mut self.open {
            Some(table) if table.entries >= MOST_TABLE_ENTRIES || table.bytes >= MOST_TABLE_BYTES => self.close_table(),
            Some(table) => table.writer.write_if_due(),
            None => Ok(()),
        }
    }

    /// The run is durable, so a manifest may list it.
    pub fn finish(mut self) -> Result<Run, Fault> {
        self.close_table()?;
        if !self.tables.is_empty() {
            sync_folder(&self.folder.path)?;
        }
        Ok(Run::new(self.tables))
    }

    fn close_table(&mut self) -> Result<(), Fault> {
        if let Some(table) = self.open.take() {
            self.tables.push(table.writer.finish(&self.folder)?);
        }
        Ok(())
    }

    fn hides_a_row(&mut self, key: &[u8]) -> Result<bool, Fault> {
        let Some(older) = &self.older else { return Ok(true) };
        self.deletions += 1;
        let claim = if self.deletions < FEW_DELETIONS { Claim::None } else { Claim::Always };
        // A run in between may have deleted the nearby row already. A second deletion is harmless.
        let nearby = self.last_hidden.take().map_or(Ok(None), |last| last.find(key))?;
        self.last_hidden = match nearby.filter(|nearby| nearby.entry().value.is_some()) {
            None => newest_entry(older, Probe::new(key).claiming_at_most(claim))?,
            nearby => nearby,
        };
        let row = self.last_hidden.as_ref().map(BlockCursor::entry).filter(|entry| entry.value.is_some());
        self.deleted_bytes += row.map_or(0, |row| row.bytes() as u64);
        Ok(row.is_some())
    }
}
