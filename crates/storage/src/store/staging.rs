//! Runs that will replace a shard's own. No manifest lists them until then, so a restart forgets them.

use std::{mem::take, sync::Arc};

use bytes::Bytes;
use tidewater_protocol::Row;

use super::{
    block::{BlockCursor, Entry},
    deletions::Deletions,
    export::Piece,
    run::{Run, RunWriter},
    table::{Purpose, Table, TableFolder, TableReceiver},
};
use crate::{error::Fault, system::sync_folder};

pub struct Staging {
    folder: Arc<TableFolder>,
    /// Oldest first.
    runs: Vec<Run>,
    /// Of a run that comes as files.
    tables: Vec<Table>,
    receiver: Option<TableReceiver>,
    /// For a run that comes as rows, with the last key.
    writer: Option<(RunWriter, Vec<u8>)>,
}

impl Staging {
    pub fn new(folder: Arc<TableFolder>) -> Staging {
        Staging { folder, runs: vec![], tables: vec![], receiver: None, writer: None }
    }

    pub fn add_rows(&mut self, rows: Vec<Row>) -> Result<(), Fault> {
        rows.iter().try_for_each(|(key, value)| self.write(Entry { key, value: Some(value) }))
    }

    fn write(&mut self, entry: Entry) -> Result<(), Fault> {
        let begin = || (RunWriter::new(self.folder.clone(), Purpose::Lasting, Deletions::all_kept()), vec![]);
        let (writer, last_key) = self.writer.get_or_insert_with(begin);
        assert!(entry.key > &last_key[..], "installed keys must ascend");
        entry.key.clone_into(last_key);
        writer.write(entry)
    }

    pub fn add_pieces(&mut self, pieces: Vec<Bytes>) -> Result<(), Fault> {
        let senseless = || Fault::Damage("a piece of a shard's copy makes no sense".into());
        for piece in pieces {
            match Piece::decode(&piece).ok_or_else(senseless)? {
                Piece::OfTable(bytes) => match &mut self.receiver {
                    Some(receiver) => receiver.write(bytes)?,
                    none => none.insert(TableReceiver::create(&self.folder)?).write(bytes)?,
                },
                Piece::EndOfTable { fingerprint } => {
                    self.tables.push(self.receiver.take().ok_or_else(senseless)?.finish(&self.folder, fingerprint)?);
                }
                Piece::Entries(block) => {
                    let mut cursor = BlockCursor::default();
                    cursor.enter(block.into());
                    while cursor.advance()? {
                        self.write(cursor.entry())?;
                    }
                }
                Piece::EndOfRun { is_checkpoint } => self.end_run(is_checkpoint)?,
            }
        }
        Ok(())
    }

    fn end_run(&mut self, is_checkpoint: bool) -> Result<(), Fault> {
        self.runs.extend(self.writer.take().map(|(writer, _)| writer.finish()).transpose()?);
        self.runs.extend((!self.tables.is_empty()).then(|| Run::new(take(&mut self.tables), is_checkpoint)));
        Ok(())
    }

    /// The runs are durable, and oldest first.
    pub fn finish(mut self) -> Result<Vec<Run>, Fault> {
        if !self.runs.is_empty() {
            sync_folder(&self.folder.path)?;
        }
        self.end_run(false)?;
        Ok(self.runs)
    }

    pub fn abandon(mut self) -> Result<(), Fault> {
        self.receiver.take().map(|receiver| receiver.abandon(&self.folder)).transpose()?;
        self.end_run(false)?;
        Ok(self.runs.iter().try_for_each(Run::remove_files)?)
    }
}
