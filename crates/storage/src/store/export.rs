//! Copying a shard to another replica as the bytes of its tables, oldest run first. No row is decoded on either side.
//!
//! A large shard's copy can take longer than its leader can keep the log. So the run of each later checkpoint is sent too.
//! Tables never change and stay open while they are held, so merges need not wait.

use std::{
    collections::VecDeque,
    iter,
    sync::{Arc, OnceLock},
};

use bytes::Bytes;

use super::{
    overlay::Blocks,
    run::Run,
    snapshot::Snapshot,
    table::{Table, flatten},
};
use crate::error::Fault;

/// About how large a piece is.
pub const PIECE_BYTES: usize = 128 << 10;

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

fn pieces_of_run(run: Arc<Run>) -> Blocks {
    let end = vec![run.is_checkpoint.into(), END_OF_RUN];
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
    pieces: Blocks,
    later_runs: VecDeque<Arc<Run>>,
    next_checkpoint: NextCheckpoint,
    /// That of the last run.
    pub head: Bytes,
    pub unsent_bytes: u64,
}

impl Export {
    /// `None` for a shard that was never saved.
    pub fn of(snapshot: &Snapshot) -> Option<Export> {
        Some(Export {
            pieces: Box::new(iter::empty()),
            later_runs: snapshot.runs.clone().into(),
            next_checkpoint: snapshot.next_checkpoint.clone(),
            head: snapshot.head.clone()?,
            unsent_bytes: snapshot.bytes(),
        })
    }

    pub fn next_piece(&mut self) -> Result<Option<Bytes>, Fault> {
        loop {
            match self.pieces.next() {
                Some(Ok(piece)) => {
                    self.unsent_bytes = self.unsent_bytes.saturating_sub(piece.len() as u64);
                    return Ok(Some(piece.into()));
                }
                Some(Err(fault)) => {
                    // Going on would leave rows out.
                    let reason = format!("a copy has lost its place: {fault}");
                    self.pieces = Box::new(iter::repeat_with(move || Err(Fault::Damage(reason.clone()))));
                    return Err(fault);
                }
                None => {}
            }
            let Some(run) = self.later_runs.pop_front() else { return Ok(None) };
            self.pieces = pieces_of_run(run);
        }
    }

    pub fn move_on(&mut self) {
        while let Some((run, head, next)) = self.next_checkpoint.0.get().cloned() {
            self.unsent_bytes += run.bytes();
            self.later_runs.push_back(run);
            (self.head, self.next_checkpoint) = (head, next);
        }
    }
}
