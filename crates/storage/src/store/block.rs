//! A block: entries in key order, each key written as its difference from the key before.
//!
//! ```text
//! entry   bytes shared with the previous key, length of the rest, length of the value plus one, the rest, the value
//! ```
//!
//! The three numbers are varints, and a deletion has zero for the third.

use std::ops::Range;

use crate::error::Fault;

/// A row, or with no value the mark that one was deleted. The order of runs says which of a key's entries is newer.
#[derive(Clone, Copy)]
pub struct Entry<'a> {
    pub key: &'a [u8],
    pub value: Option<&'a [u8]>,
}

impl Entry<'_> {
    pub fn bytes(&self) -> usize {
        self.key.len() + self.value.map_or(0, <[u8]>::len)
    }

    /// The `previous` key is empty at the start of a block.
    pub fn append_to(&self, block: &mut Vec<u8>, previous: &[u8]) {
        let shared = shared_bytes(previous, self.key);
        let lengths = (shared, self.key.len() - shared, self.value.map_or(0, |value| value.len() + 1));
        block.extend_from_slice(postcard::to_slice(&lengths, &mut [0; 30]).expect("three varints fit"));
        block.extend_from_slice(&self.key[shared..]);
        block.extend_from_slice(self.value.unwrap_or_default());
    }
}

pub fn shared_bytes(first: &[u8], second: &[u8]) -> usize {
    first.iter().zip(second).take_while(|(first, second)| first == second).count()
}

/// A position in a block. It starts before the first entry.
#[derive(Default)]
pub struct BlockCursor {
    block: Vec<u8>,
    key: Vec<u8>,
    /// The next entry begins where this ends.
    value: Range<usize>,
    is_deletion: bool,
}

impl BlockCursor {
    pub fn new(block: Vec<u8>) -> BlockCursor {
        BlockCursor { block, key: Vec::with_capacity(128), ..BlockCursor::default() }
    }

    pub fn key(&self) -> &[u8] {
        &self.key
    }

    pub fn entry(&self) -> Entry<'_> {
        Entry { key: &self.key, value: (!self.is_deletion).then(|| &self.block[self.value.clone()]) }
    }

    /// Says whether there was another entry to move to.
    pub fn advance(&mut self) -> Result<bool, Fault> {
        if self.value.end == self.block.len() {
            return Ok(false);
        }
        let (lengths, rest) = postcard::take_from_bytes::<[u32; 3]>(&self.block[self.value.end..])?;
        let [shared, unshared, value] = lengths.map(|length| length as usize);
        let start = self.block.len() - rest.len() + unshared;
        let end = start + value.saturating_sub(1);
        if shared > self.key.len() || end > self.block.len() {
            return Err(Fault::Damage("an entry does not fit in its block".into()));
        }
        self.key.truncate(shared);
        self.key.extend_from_slice(&rest[..unshared]);
        (self.value, self.is_deletion) = (start..end, value == 0);
        Ok(true)
    }

    /// Moves to the entry with this key.
    pub fn find(mut self, key: &[u8]) -> Result<Option<BlockCursor>, Fault> {
        while self.advance()? {
            if self.key() >= key {
                return Ok(Some(self).filter(|found| found.key() == key));
            }
        }
        Ok(None)
    }

    /// Moves to a random entry. A large one is as much likelier as it is larger.
    pub fn pick(mut self, random: &mut fastrand::Rng) -> Result<BlockCursor, Fault> {
        let byte = random.usize(..self.block.len());
        while self.value.end <= byte && self.advance()? {}
        Ok(self)
    }
}
