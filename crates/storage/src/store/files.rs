//! A shard's tables for a backup, which reads only those that it lacks. They stay open while they are held.

use std::{sync::Arc, task::Poll};

use bytes::Bytes;
use tidewater_protocol::{FileName, FilePieces, ShardId, StoreError, StoredFiles};

use super::{export::pieces_of_file, read_ahead::ReadAhead, reader::Reader, run::Run, snapshot::Snapshot};

/// Enough for a leader's next answer, while the last one travels.
const PIECES_AHEAD: usize = 8;

pub struct HeldFiles {
    shard: ShardId,
    /// Each as its run, and its place there.
    tables: Vec<(Arc<Run>, usize)>,
    reader: Reader,
}

impl HeldFiles {
    pub fn new(shard: ShardId, snapshot: &Snapshot, reader: Reader) -> HeldFiles {
        let tables = snapshot.runs.iter().flat_map(|run| (0..run.tables().len()).map(|place| (run.clone(), place)));
        HeldFiles { shard, tables: tables.collect(), reader }
    }
}

fn name_of((run, place): &(Arc<Run>, usize)) -> FileName {
    let table = &run.tables()[*place];
    FileName { fingerprint: table.name.fingerprint, bytes: table.bytes, ends_run: place + 1 == run.tables().len() }
}

impl StoredFiles for HeldFiles {
    fn names(&self) -> Vec<FileName> {
        self.tables.iter().map(name_of).collect()
    }

    fn open(&self, file: usize) -> Option<Box<dyn FilePieces>> {
        let table = self.tables.get(file)?;
        let (ends_run, (run, place)) = (name_of(table).ends_run, table.clone());
        let pieces = move || pieces_of_file(&run.tables()[place], ends_run).map(|it| it.map(Some)).chain([Ok(None)]);
        let pieces = ReadAhead::start(PIECES_AHEAD, pieces, self.reader.on_ready(self.shard)).ok()?;
        Some(Box::new(OpenFile { shard: self.shard, pieces, reader: self.reader.clone() }))
    }
}

struct OpenFile {
    shard: ShardId,
    pieces: ReadAhead<Option<Vec<u8>>>,
    reader: Reader,
}

impl FilePieces for OpenFile {
    fn next_piece(&mut self) -> Poll<Result<Option<Bytes>, StoreError>> {
        self.pieces.poll().map_ok(|piece| piece.map(Bytes::from)).map_err(|fault| self.reader.report(self.shard, fault))
    }
}
