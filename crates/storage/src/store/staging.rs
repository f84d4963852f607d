//! Rows that will replace a shard's own. No manifest lists them until then, so a restart forgets them.

use std::sync::Arc;

use bytes::Bytes;
use tidewater_protocol::Row;

use super::{
    memory::Resident,
    run::{Run, RunWriter},
    table::{TableFolder, entry},
};
use crate::error::Fault;

pub struct Staging {
    writer: RunWriter,
    last_key: Bytes,
}

impl Staging {
    pub fn new(folder: Arc<TableFolder>) -> Staging {
        Staging { writer: RunWriter::new(folder, Resident::Nothing, Vec::new()), last_key: Bytes::new() }
    }

    pub fn add(&mut self, rows: Vec<Row>) -> Result<(), Fault> {
        for (key, value) in rows {
            assert!(key > self.last_key, "installed keys must ascend");
            self.writer.add(entry(&key, Some(&value)))?;
            self.last_key = key;
        }
        Ok(())
    }

    pub fn finish(self) -> Result<Run, Fault> {
        self.writer.finish()
    }

    pub fn abandon(self) -> Result<(), Fault> {
        Ok(self.finish()?.remove_files()?)
    }
}
