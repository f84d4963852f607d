//! A run: entries with distinct keys, in order, spread over one table or several.

use std::{fs, io, path::Path, sync::Arc};

use itertools::Itertools;

use super::{
    block::{Entry, Found},
    deletions::Deletions,
    memory::Claim,
    overlay::Blocks,
    table::{FilterSlot, Probe, Purpose, Table, TableFolder, TableName, TableWriter, flatten},
};
use crate::{
    error::Fault,
    system::{sync_folder, unless_missing},
};

/// Freeing a larger file could hold up the disk.
const MOST_TABLE_ENTRIES: u64 = 500_000;
const MOST_TABLE_BYTES: u64 = 64 << 20;

pub struct Run {
    tables: Vec<Table>,
    entries: u64,
    /// Not known of a run from before the start.
    pub is_checkpoint: bool,
}

impl Run {
    pub fn new(tables: Vec<Table>, is_checkpoint: bool) -> Run {
        Run { entries: tables.iter().map(|table| table.summary.entries).sum(), tables, is_checkpoint }
    }

    pub fn open(folder: &TableFolder, names: &[TableName]) -> Result<Run, Fault> {
        Ok(Run::new(names.iter().map(|name| Table::open(folder, *name)).try_collect()?, false))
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

    fn get(&self, probe: Probe) -> Result<Option<Found>, Fault> {
        match self.tables.get(self.first_table_reaching(probe.key)) {
            Some(table) if *table.summary.first_key <= *probe.key => {
                table.get(probe.claiming_at_most(Claim::of_run(self.entries)))
            }
            _ => Ok(None),
        }
    }

    /// The filter of each section that could have keys with this prefix, and the key at which the section begins. There are
    /// none if a table is of format 13.
    pub fn sections_with(&self, prefix: &[u8]) -> Vec<(&[u8], &Arc<FilterSlot>)> {
        let is_reached = |start: &[u8]| start <= prefix || start.starts_with(prefix);
        let first = self.first_table_reaching(prefix).min(self.tables.len().saturating_sub(1));
        let later = self.tables.iter().skip(first + 1).take_while(|table| is_reached(&table.summary.first_key));
        let mut found = vec![];
        for table in self.tables.get(first).into_iter().chain(later) {
            let Some(mut sections) = table.sections_from(prefix) else { return vec![] };
            found.extend(sections.next());
            found.extend(sections.take_while(|(start, _)| is_reached(start)));
        }
        found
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

/// The first entry for a key in these runs.
pub fn newest_entry<'a>(
    mut newest_first: impl Iterator<Item = &'a Arc<Run>>,
    probe: Probe,
) -> Result<Option<Found>, Fault> {
    newest_first.find_map(|run| run.get(probe).transpose()).transpose()
}

/// Writes a run, in as many tables as it takes.
pub struct RunWriter {
    folder: Arc<TableFolder>,
    purpose: Purpose,
    pub deletions: Deletions,
    tables: Vec<Table>,
    open: Option<TableWriter>,
}

impl RunWriter {
    pub fn new(folder: Arc<TableFolder>, purpose: Purpose, deletions: Deletions) -> RunWriter {
        RunWriter { folder, purpose, deletions, tables: Vec::new(), open: None }
    }

    #[inline]
    pub fn write(&mut self, entry: Entry) -> Result<(), Fault> {
        self.add(entry)?;
        self.write_if_due()
    }

    /// Keys must ascend.
    #[inline]
    pub fn add(&mut self, entry: Entry) -> Result<(), Fault> {
        if entry.value.is_none() && !self.deletions.is_kept(entry.key)? {
            return Ok(());
        }
        match &mut self.open {
            Some(table) => table,
            none => none.insert(TableWriter::create(&self.folder, self.purpose)?),
        }
        .add(entry)
    }

    /// Sends what has been added to the disk, once there is enough of it.
    #[inline]
    pub fn write_if_due(&mut self) -> Result<(), Fault> {
        match &mut self.open {
            Some(it) if it.entries() >= MOST_TABLE_ENTRIES || it.entry_bytes() >= MOST_TABLE_BYTES => {
                self.close_table()
            }
            Some(table) => table.write_if_due(),
            None => Ok(()),
        }
    }

    /// The run is durable, so a manifest may list it.
    pub fn finish(mut self) -> Result<Run, Fault> {
        self.close_table()?;
        if !self.tables.is_empty() {
            sync_folder(&self.folder.path)?;
        }
        Ok(Run::new(self.tables, self.purpose == Purpose::Checkpoint))
    }

    fn close_table(&mut self) -> Result<(), Fault> {
        if let Some(table) = self.open.take() {
            self.tables.push(table.finish(&self.folder)?);
        }
        Ok(())
    }
}
