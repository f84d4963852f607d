//! Reading many stored rows in order, as packed blocks that the store makes away from the shard's thread.

use std::{sync::Arc, task::Poll};

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{StoreError, StoreView, codec, state_machine::key_after};

/// A block ends after so many times its size has been read, however little of that was wanted.
const MOST_READ_FOR_A_BLOCK: usize = 16;

/// Whether the row with this key and stored value is wanted. It may run on any thread.
pub type RowFilter = Arc<dyn Fn(&[u8], &[u8]) -> bool + Send + Sync>;

/// Which rows to read.
#[derive(Clone)]
pub struct RowQuery {
    pub prefix: Bytes,
    pub first: Bytes,
    pub filter: RowFilter,
    pub block_bytes: usize,
}

/// Keys and values in turn, each after its length.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct PackedRows(Bytes);

pub struct RowBlock {
    pub rows: PackedRows,
    /// The key to go on from. `None` in the last block.
    pub next: Option<Bytes>,
}

/// The answer to a [`RowQuery`], from the rows as they were saved when it was asked.
pub trait RowBlocks {
    /// If the block is not ready, an [`Input::CopyRead`](crate::Input::CopyRead) follows. Nothing follows the last block, or an error.
    fn next_block(&mut self) -> Poll<Result<RowBlock, StoreError>>;
}

impl PackedRows {
    pub fn bytes(&self) -> usize {
        self.0.len()
    }

    pub fn iter(&self) -> impl Iterator<Item = (&[u8], &[u8])> {
        let mut rest = &self.0[..];
        std::iter::from_fn(move || Some((codec::take_bytes(&mut rest)?, codec::take_bytes(&mut rest)?)))
    }
}

impl<Key: AsRef<[u8]>, Value: AsRef<[u8]>> FromIterator<(Key, Value)> for PackedRows {
    fn from_iter<Rows: IntoIterator<Item = (Key, Value)>>(rows: Rows) -> PackedRows {
        let mut packed = vec![];
        rows.into_iter().for_each(|(key, value)| pack(key.as_ref(), value.as_ref(), &mut packed));
        PackedRows(packed.into())
    }
}

fn pack(key: &[u8], value: &[u8], packed: &mut Vec<u8>) {
    codec::append_bytes(key, packed);
    codec::append_bytes(value, packed);
}

/// Makes a query's blocks from a store's entries.
pub struct BlockPacker {
    query: RowQuery,
    packed: Vec<u8>,
    read_bytes: usize,
}

impl RowQuery {
    /// Where the store must begin to read.
    pub fn start(&self) -> &[u8] {
        (&self.first).max(&self.prefix)
    }
}

impl BlockPacker {
    pub fn new(query: RowQuery) -> BlockPacker {
        BlockPacker { query, packed: vec![], read_bytes: 0 }
    }

    /// Takes the next entry, or `None` at the end, and gives the block that it completes.
    #[inline]
    pub fn add(&mut self, entry: Option<(&[u8], Option<&[u8]>)>) -> Option<RowBlock> {
        let Some((key, value)) = entry.filter(|(key, _)| key.starts_with(&self.query.prefix)) else {
            return Some(self.finish(None));
        };
        self.read_bytes += key.len() + value.map_or(0, <[u8]>::len);
        if let Some(value) = value.filter(|value| (self.query.filter)(key, value)) {
            pack(key, value, &mut self.packed);
        }
        let size = self.packed.len().max(self.read_bytes / MOST_READ_FOR_A_BLOCK);
        (size >= self.query.block_bytes).then(|| self.finish(Some(key_after(key).into())))
    }

    fn finish(&mut self, next: Option<Bytes>) -> RowBlock {
        self.read_bytes = 0;
        RowBlock { rows: PackedRows(std::mem::take(&mut self.packed).into()), next }
    }
}

/// Blocks that are made on the caller's thread, for a store that never waits for a disk.
pub struct BlocksOfView(pub StoreView, pub BlockPacker);

impl RowBlocks for BlocksOfView {
    fn next_block(&mut self) -> Poll<Result<RowBlock, StoreError>> {
        loop {
            let entry = self.0.entries.next().transpose()?;
            if let Some(block) = self.1.add(entry.as_ref().map(|(key, value)| (&key[..], value.as_deref()))) {
                return Poll::Ready(Ok(block));
            }
        }
    }
}
