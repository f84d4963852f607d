//! Writing a table that another replica sends as it is.

use std::{
    fs::{self, File},
    io::{self, Write},
};

use super::{STEP_BYTES, Table, TableFolder, TableName};
use crate::{error::Fault, slow_syncs::before_sync};

/// The copy waits for each sync, so its steps are larger than a merge's.
const SYNC_BYTES: usize = 4 * STEP_BYTES;

pub struct TableReceiver {
    id: u64,
    file: File,
    unsynced: usize,
}

impl TableReceiver {
    pub fn create(folder: &TableFolder) -> Result<TableReceiver, Fault> {
        let id = folder.new_id();
        Ok(TableReceiver { id, file: File::create_new(folder.path_of(id))?, unsynced: 0 })
    }

    pub fn write(&mut self, bytes: &[u8]) -> Result<(), Fault> {
        self.file.write_all(bytes).map_err(Fault::Disk)?;
        self.unsynced += bytes.len();
        if self.unsynced >= SYNC_BYTES { self.sync() } else { Ok(()) }
    }

    fn sync(&mut self) -> Result<(), Fault> {
        self.unsynced = 0;
        before_sync();
        self.file.sync_data().map_err(Fault::Disk)
    }

    /// Syncs the file, but not its folder, and reads it back against the checksums that its first writer gave it.
    pub fn finish(mut self, folder: &TableFolder, fingerprint: u64) -> Result<Table, Fault> {
        self.sync()?;
        let table = Table::open(folder, TableName { id: self.id, fingerprint })?;
        table.verify(|| true).map(|()| table)
    }

    pub fn abandon(self, folder: &TableFolder) -> io::Result<()> {
        fs::remove_file(folder.path_of(self.id))
    }
}
