//! Writing a table that another replica sends as it is.

use std::{
    fs::{self, File},
    io::{self, Write},
};

use super::{
    STEP_BYTES, Table, TableFolder, TableName,
    syncs::{Syncs, sync},
};
use crate::error::Fault;

/// The copy waits for each sync, so its steps are larger than a merge's.
const SYNC_BYTES: usize = 4 * STEP_BYTES;

pub struct TableReceiver {
    id: u64,
    file: File,
    syncs: Syncs,
}

impl TableReceiver {
    pub fn create(folder: &TableFolder) -> Result<TableReceiver, Fault> {
        let id = folder.new_id();
        Ok(TableReceiver { id, file: File::create_new(folder.path_of(id))?, syncs: Syncs::new(SYNC_BYTES) })
    }

    pub fn write(&mut self, bytes: &[u8]) -> Result<(), Fault> {
        self.file.write_all(bytes).map_err(Fault::Disk)?;
        self.syncs.sync_if_due(&self.file, bytes.len())
    }

    /// Syncs the file, but not its folder, and reads it back against the checksums that its first writer gave it.
    pub fn finish(self, folder: &TableFolder, fingerprint: u64) -> Result<Table, Fault> {
        sync(&self.file)?;
        let table = Table::open(folder, TableName { id: self.id, fingerprint })?;
        table.verify(|| true).map(|()| table)
    }

    pub fn abandon(self, folder: &TableFolder) -> io::Result<()> {
        fs::remove_file(folder.path_of(self.id))
    }
}
