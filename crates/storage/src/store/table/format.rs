//! The layout of a table's file.
//!
//! ```text
//! table     sections, contents, the length of the contents in four bytes, MAGIC
//! section   blocks, index, pages of the filter
//! block     its entries, plain or compressed, and a byte that says how
//! ```
//!
//! The contents and the indexes are in postcard. Each block, index and page ends in a checksum, as do the contents.

use std::{fs::File, io, ops::Range, os::unix::fs::FileExt};

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

const MAGIC: [u8; 8] = *b"tidetab1";
pub const CHECKSUM_BYTES: usize = 8;

const TAIL_BYTES: u64 = 4096;

/// All of a table that is always in memory.
#[derive(Default, Serialize, Deserialize)]
pub struct Contents {
    pub summary: Summary,
    pub fences: Fences,
    pub sections: Vec<Section>,
    /// Of all the pieces before, so that tables with different rows have different fingerprints.
    pub checksum: u64,
}

#[derive(Default, Serialize, Deserialize)]
pub struct Summary {
    pub entries: u64,
    pub deletions: u64,
    /// Of its keys and values, before any compression.
    pub entry_bytes: u64,
    pub first_key: Vec<u8>,
    pub last_key: Vec<u8>,
}

/// A range of keys with an index and a filter of its own, so that rows which nobody looks up take no memory.
#[derive(Serialize, Deserialize)]
pub struct Section {
    /// The filter follows it.
    pub index: Range<u64>,
    pub filter_lines: usize,
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Index {
    pub fences: Fences,
    /// Where each block starts, and then where the last one ends.
    pub offsets: Vec<u64>,
}

impl Index {
    pub fn blocks(&self) -> usize {
        self.fences.len()
    }

    pub fn extent(&self, block: usize) -> Range<u64> {
        self.offsets[block]..self.offsets[block + 1]
    }

    pub fn bytes(&self) -> usize {
        self.fences.keys.len() + size_of_val(&*self.fences.ends) + size_of_val(&*self.offsets)
    }
}

/// For each of several parts, a key that is above those of the parts before, and not above its own.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Fences {
    #[serde(with = "serde_bytes")]
    keys: Vec<u8>,
    ends: Vec<u32>,
}

impl Fences {
    pub fn len(&self) -> usize {
        self.ends.len()
    }

    pub fn push(&mut self, key: &[u8]) {
        self.keys.extend_from_slice(key);
        self.ends.push(self.keys.len() as u32);
    }

    pub fn get(&self, part: usize) -> &[u8] {
        &self.keys[part.checked_sub(1).map_or(0, |before| self.ends[before] as usize)..self.ends[part] as usize]
    }

    /// The only part that could hold this key.
    pub fn part_for(&self, key: &[u8]) -> usize {
        let (mut low, mut high) = (0, self.len());
        while high - low > 1 {
            let middle = low.midpoint(high);
            if self.get(middle) <= key { low = middle } else { high = middle }
        }
        low
    }
}

/// The offset counts too, so that a sound piece in the wrong place is damage.
pub fn checksum(content: &[u8], offset: u64) -> u64 {
    xxh3_64_with_seed(content, offset)
}

/// What follows contents of this length.
pub fn trailer(contents: u64) -> [u8; 12] {
    let mut trailer = [0; 12];
    trailer[..4].copy_from_slice(&(contents as u32).to_le_bytes());
    trailer[4..].copy_from_slice(&MAGIC);
    trailer
}

/// A file's length and last bytes.
pub struct Tail {
    pub length: u64,
    bytes: Vec<u8>,
}

impl Tail {
    pub fn read(file: &File) -> io::Result<Tail> {
        let length = file.metadata()?.len();
        let mut bytes = vec![0; length.min(TAIL_BYTES) as usize];
        file.read_exact_at(&mut bytes, length.saturating_sub(TAIL_BYTES))?;
        Ok(Tail { length, bytes })
    }

    /// Tells a truncated or foreign table without reading it all.
    pub fn fingerprint(&self) -> u64 {
        checksum(&self.bytes, self.length)
    }

    /// Where the contents are. `None` for a table of folder format 13.
    pub fn contents(&self) -> Option<Range<u64>> {
        let length: [u8; 4] = *self.bytes.strip_suffix(&MAGIC)?.last_chunk()?;
        let end = self.length - (length.len() + MAGIC.len()) as u64;
        Some(end.saturating_sub(u32::from_le_bytes(length).into())..end)
    }
}
