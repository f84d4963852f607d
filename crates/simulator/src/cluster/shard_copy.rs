//! A copy of a shard in the simulated store. Each piece is one row, where the real store's is part of a file.

use std::{
    cell::RefCell,
    collections::{BTreeMap, VecDeque},
    hash::{BuildHasher, BuildHasherDefault, DefaultHasher},
    rc::{Rc, Weak},
    task::Poll,
};

use bytes::Bytes;
use tidewater_protocol::{
    BlocksOfView, ChangedRows, FileName, FilePieces, RowBlock, RowBlocks, ShardCopy, StoreError, StoredFiles, codec,
};

const LOOKS_FOR_A_WAIT: usize = 23;
const ROWS_IN_A_FILE: usize = 100;

/// The checkpoints that a copy has yet to move on to, each as its pieces and its head.
type Feed = RefCell<Vec<(Vec<Bytes>, Bytes)>>;

/// Those of one shard's copies.
#[derive(Clone, Default)]
pub(super) struct Feeds(Vec<Weak<Feed>>);

impl Feeds {
    pub fn tell(&mut self, changed: &ChangedRows, head: &Bytes) {
        self.0.retain(|feed| feed.strong_count() > 0);
        for feed in self.0.iter().filter_map(Weak::upgrade) {
            let mut newest = BTreeMap::new();
            newest.extend(changed.iter());
            let copy = Bytes::copy_from_slice;
            let pieces = newest.into_iter().map(|(key, value)| codec::encode(&(true, copy(key), value.map(copy))));
            feed.borrow_mut().push((pieces.collect(), head.clone()));
        }
    }

    pub fn begin_copy(
        &mut self,
        rows: &BTreeMap<Bytes, Option<Bytes>>,
        head: Bytes,
        is_cold: bool,
        check_health: Box<dyn Fn() -> Result<(), StoreError>>,
    ) -> Box<dyn ShardCopy> {
        let feed = Rc::default();
        self.0.push(Rc::downgrade(&feed));
        let pieces = pieces_of(rows);
        Box::new(MemoryCopy { pieces: pieces.collect(), head, feed, looks: is_cold.then_some(0), check_health })
    }
}

fn pieces_of(rows: &BTreeMap<Bytes, Option<Bytes>>) -> impl Iterator<Item = Bytes> {
    rows.iter().filter(|(_, value)| value.is_some()).map(|row| codec::encode(&(false, row)))
}

/// It never moves on.
pub(super) fn copy_of_increment(
    changes: &BTreeMap<Bytes, Option<Bytes>>,
    head: Bytes,
    is_cold: bool,
) -> Box<dyn ShardCopy> {
    let pieces = changes.iter().map(|change| codec::encode(&(false, change))).collect();
    Box::new(MemoryCopy {
        pieces,
        head,
        feed: Rc::default(),
        looks: is_cold.then_some(0),
        check_health: Box::new(|| Ok(())),
    })
}

pub(super) fn row_in(piece: &[u8]) -> (Bytes, Option<Bytes>) {
    codec::decode(&piece[1..]).expect("a piece arrives as it was sent")
}

/// Whether the piece is of a checkpoint that was saved after its copy began.
pub(super) fn is_amendment(piece: &[u8]) -> bool {
    piece[0] != 0
}

pub(super) struct MemoryFiles {
    files: Vec<Vec<Bytes>>,
    is_cold: bool,
}

impl MemoryFiles {
    pub fn of(rows: &BTreeMap<Bytes, Option<Bytes>>, is_cold: bool) -> MemoryFiles {
        let pieces = Vec::from_iter(pieces_of(rows));
        MemoryFiles { files: pieces.chunks(ROWS_IN_A_FILE).map(<[Bytes]>::to_vec).collect(), is_cold }
    }
}

impl StoredFiles for MemoryFiles {
    fn names(&self) -> Vec<FileName> {
        let name = |pieces: &Vec<Bytes>| FileName {
            fingerprint: BuildHasherDefault::<DefaultHasher>::new().hash_one(pieces),
            bytes: codec::size(pieces) as u64,
            ends_run: true,
        };
        self.files.iter().map(name).collect()
    }

    fn open(&self, file: usize) -> Option<Box<dyn FilePieces>> {
        Some(Box::new(MemoryFile { pieces: self.files.get(file)?.clone().into(), must_wait: self.is_cold }))
    }
}

struct MemoryFile {
    pieces: VecDeque<Bytes>,
    must_wait: bool,
}

impl FilePieces for MemoryFile {
    fn next_piece(&mut self) -> Poll<Result<Option<Bytes>, StoreError>> {
        if std::mem::take(&mut self.must_wait) { Poll::Pending } else { Poll::Ready(Ok(self.pieces.pop_front())) }
    }
}

/// Blocks of rows that are sometimes not ready. As with a copy, no input follows.
pub(super) struct ColdBlocks {
    pub blocks: BlocksOfView,
    pub looks: usize,
}

impl RowBlocks for ColdBlocks {
    fn next_block(&mut self) -> Poll<Result<RowBlock, StoreError>> {
        self.looks += 1;
        if self.looks % LOOKS_FOR_A_WAIT == 2 { Poll::Pending } else { self.blocks.next_block() }
    }
}

struct MemoryCopy {
    pieces: VecDeque<Bytes>,
    head: Bytes,
    feed: Rc<Feed>,
    /// How often it was asked whether it is ready, if its rows are cold.
    looks: Option<usize>,
    check_health: Box<dyn Fn() -> Result<(), StoreError>>,
}

impl ShardCopy for MemoryCopy {
    /// No input follows, so the sender finds the piece at its next turn or tick.
    fn is_ready(&mut self) -> bool {
        self.looks.as_mut().is_none_or(|looks| std::mem::replace(looks, *looks + 1) % LOOKS_FOR_A_WAIT != 0)
    }

    fn next_piece(&mut self) -> Result<Option<Bytes>, StoreError> {
        Ok(self.pieces.pop_front())
    }

    fn move_on(&mut self) -> Result<(), StoreError> {
        (self.check_health)()?;
        for (pieces, head) in self.feed.take() {
            self.pieces.extend(pieces);
            self.head = head;
        }
        Ok(())
    }

    fn head(&self) -> Bytes {
        self.head.clone()
    }

    fn unsent_bytes(&self) -> u64 {
        self.pieces.iter().map(|piece| piece.len() as u64).sum()
    }
}
