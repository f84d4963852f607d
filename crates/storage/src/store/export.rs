//! Copying a shard to another replica as the bytes of its tables, oldest run first. No row is decoded on either side.
//!
//! A large shard's copy can take longer than its leader can keep the log. So the run of each later checkpoint is sent too.
//! Tables never change and stay open while they are held, so merges need not wait.
//!
//! Each copy has a thread that reads and checks a few pieces ahead, so that no shard's thread waits for the disk.

use std::{
    iter,
    sync::{
        Arc, OnceLock, Weak,
        mpsc::{self, Sender},
    },
};

use bytes::Bytes;

use super::{
    overlay::Blocks,
    read_ahead::ReadAhead,
    run::Run,
    snapshot::Snapshot,
    table::{Table, flatten},
};
use crate::error::Fault;

/// About how large a piece is.
pub const PIECE_BYTES: usize = 128 << 10;
/// With the one in the thread's hands, these fill a chunk.
const PIECES_AHEAD: usize = 3;

/// Part of a copy. It travels as its content, and then a byte for its kind.
pub enum Piece<'a> {
    /// The next bytes of a table's file.
    OfTable(&'a [u8]),
    EndOfTable {
        fingerprint: u64,
    },
    /// A block of the next entries, from a table of format 13. The receiver writes them anew.
    Entries(&'a [u8]),
    EndOfRun {
        is_checkpoint: bool,
    },
}

const OF_TABLE: u8 = 0;
const END_OF_TABLE: u8 = 1;
const ENTRIES: u8 = 2;
const END_OF_RUN: u8 = 3;

impl Piece<'_> {
    pub fn decode(piece: &[u8]) -> Option<Piece<'_>> {
        Some(match piece {
            [bytes @ .., OF_TABLE] => Piece::OfTable(bytes),
            [bytes @ .., END_OF_TABLE] => Piece::EndOfTable { fingerprint: u64::from_le_bytes(bytes.try_into().ok()?) },
            [block @ .., ENTRIES] => Piece::Entries(block),
            [is_checkpoint, END_OF_RUN] => Piece::EndOfRun { is_checkpoint: *is_checkpoint != 0 },
            _ => return None,
        })
    }
}

fn piece(mut content: Vec<u8>, kind: u8) -> Vec<u8> {
    content.push(kind);
    content
}

fn pieces_of_table(table: &Table) -> Blocks {
    if let Some(stretches) = table.checked_bytes(PIECE_BYTES) {
        let end = piece(table.name.fingerprint.to_le_bytes().into(), END_OF_TABLE);
        return Box::new(stretches.map(|bytes| Ok(piece(bytes?, OF_TABLE))).chain([Ok(end)]));
    }
    // Each of these blocks has one entry, so together they make a block too.
    let mut blocks = table.blocks_from(&[]);
    Box::new(iter::from_fn(move || {
        let mut entries = vec![];
        while entries.len() < PIECE_BYTES {
            match blocks.next() {
                Some(Ok(block)) => entries.extend(block),
                Some(Err(fault)) => return Some(Err(fault)),
                None => break,
            }
        }
        (!entries.is_empty()).then(|| Ok(piece(entries, ENTRIES)))
    }))
}

/// The last table of a run also ends it. A file's name does not say whether it is of a checkpoint, so its pieces must not.
pub fn pieces_of_file(table: &Table, ends_run: bool) -> Blocks {
    Box::new(pieces_of_table(table).chain(ends_run.then(|| Ok(end_of_run(false)))))
}

fn end_of_run(is_checkpoint: bool) -> Vec<u8> {
    vec![is_checkpoint.into(), END_OF_RUN]
}

fn pieces_of_run(run: Arc<Run>) -> Blocks {
    let end = end_of_run(run.is_checkpoint);
    let tables = (0..run.tables().len()).map(move |table| Ok(pieces_of_table(&run.tables()[table])));
    Box::new(flatten(tables).chain([Ok(end)]))
}

/// Where a shard's next checkpoint will be told. The checkpoints form a list, which only the copies that lag keep alive.
#[derive(Clone, Default)]
pub struct NextCheckpoint(Arc<OnceLock<(Arc<Run>, Bytes, NextCheckpoint)>>);

impl NextCheckpoint {
    /// Takes the place for the one after.
    pub fn tell(&self, run: Arc<Run>, head: Bytes, next: NextCheckpoint) {
        assert!(self.0.set((run, head, next)).is_ok(), "a snapshot is followed by one checkpoint");
    }
}

pub struct Export {
    /// To the thread that reads them.
    runs: Sender<Arc<Run>>,
    pieces: ReadAhead<Vec<u8>>,
    unfinished_runs: usize,
    next_checkpoint: NextCheckpoint,
    /// That of the last run.
    pub head: Bytes,
    pub unsent_bytes: u64,
}

impl Export {
    /// `None` for a shard that was never saved, or if no thread can be started. `on_ready` is called once there is a piece,
    /// after [`is_ready`](Self::is_ready) has found none.
    pub fn of(snapshot: &Snapshot, on_ready: impl Fn() + Send + 'static) -> Option<Export> {
        Export::of_runs(snapshot, &snapshot.runs, on_ready)
    }

    /// Like [`of`](Self::of), but only what the last checkpoint has added. `None` too if that is not known, or has been merged.
    pub fn of_increment(snapshot: &Snapshot, on_ready: impl Fn() + Send + 'static) -> Option<Export> {
        let runs: Option<Vec<_>> = snapshot.increment.as_ref()?.iter().map(Weak::upgrade).collect();
        Export::of_runs(snapshot, &runs?, on_ready)
    }

    fn of_runs(snapshot: &Snapshot, chosen: &[Arc<Run>], on_ready: impl Fn() + Send + 'static) -> Option<Export> {
        let head = snapshot.head.clone()?;
        let (runs, to_read) = mpsc::channel();
        let pieces = ReadAhead::start(PIECES_AHEAD, || to_read.into_iter().flat_map(pieces_of_run), on_ready).ok()?;
        let next_checkpoint = snapshot.next_checkpoint.clone();
        let mut export = Export { runs, pieces, unfinished_runs: 0, next_checkpoint, head, unsent_bytes: 0 };
        chosen.iter().for_each(|run| export.add(run.clone()));
        Some(export)
    }

    fn add(&mut self, run: Arc<Run>) {
        self.unsent_bytes += run.bytes();
        self.unfinished_runs += 1;
        // If the thread has ended, the next piece says so.
        let _ = self.runs.send(run);
    }

    /// Whether [`next_piece`](Self::next_piece) would not wait.
    pub fn is_ready(&mut self) -> bool {
        self.unfinished_runs == 0 || self.pieces.is_ready()
    }

    pub fn next_piece(&mut self) -> Result<Option<Bytes>, Fault> {
        if self.unfinished_runs == 0 {
            return Ok(None);
        }
        let piece = self.pieces.take()?;
        self.unfinished_runs -= usize::from(piece.last() == Some(&END_OF_RUN));
        self.unsent_bytes = self.unsent_bytes.saturating_sub(piece.len() as u64);
        Ok(Some(piece.into()))
    }

    pub fn move_on(&mut self) {
        while let Some((run, head, next)) = self.next_checkpoint.0.get().cloned() {
            self.add(run);
            (self.head, self.next_checkpoint) = (head, next);
        }
    }
}
