//! Rows that will replace a shard's own. No manifest lists them until then, so a restart forgets them.

use std::sync::Arc;

use bytes::Bytes;
use tidewater_protocol::{ChangedRows, Row};

use super::{
    block::Entry,
    deletions::Deletions,
    run::{Run, RunWriter},
    sort::sorted,
    table::{Purpose, TableFolder},
};
use crate::error::Fault;

/// Amendments are gathered into runs of this size, so that a long copy leaves few.
const AMENDMENT_BYTES: usize = 32 << 20;

pub struct Staging {
    folder: Arc<TableFolder>,
    writer: RunWriter,
    last_key: Bytes,
    /// They lie on top of the writer's run, oldest first.
    amended: Vec<Run>,
    amendments: ChangedRows,
}

impl Staging {
    pub fn new(folder: Arc<TableFolder>) -> Staging {
        let writer = RunWriter::new(folder.clone(), Purpose::Lasting, Deletions::all_kept());
        Staging { folder, writer, last_key: Bytes::new(), amended: Vec::new(), amendments: ChangedRows::default() }
    }

    pub fn add(&mut self, rows: Vec<Row>) -> Result<(), Fault> {
        for (key, value) in rows {
            assert!(key > self.last_key, "installed keys must ascend");
            self.writer.write(Entry { key: &key, value: Some(&value) })?;
            self.last_key = key;
        }
        Ok(())
    }

    pub fn amend(&mut self, changed: &ChangedRows) -> Result<(), Fault> {
        changed.iter().for_each(|(key, value)| self.amendments.insert(key, value));
        if self.amendments.bytes() < AMENDMENT_BYTES { Ok(()) } else { self.write_amendments() }
    }

    fn write_amendments(&mut self) -> Result<(), Fault> {
        let mut writer = RunWriter::new(self.folder.clone(), Purpose::Lasting, Deletions::all_kept());
        sorted(&std::mem::take(&mut self.amendments)).try_for_each(|entry| writer.write(entry))?;
        self.amended.push(writer.finish()?);
        Ok(())
    }

    /// Oldest first.
    pub fn finish(mut self) -> Result<Vec<Run>, Fault> {
        self.write_amendments()?;
        self.amended.insert(0, self.writer.finish()?);
        Ok(self.amended)
    }

    pub fn abandon(mut self) -> Result<(), Fault> {
        self.amendments = ChangedRows::default();
        Ok(self.finish()?.iter().try_for_each(Run::remove_files)?)
    }
}
