//! The bytes of a segment. Numbers are little-endian.
//!
//! ```text
//! segment = first flush: u64, previous: u64, life: u64, checksum: u64, frame...
//! frame   = length: u32, checksum: u64, stamp, bytes, padding
//! stamp   = ended below: u64, checksum: u64
//! ```
//!
//! Each checksum is seeded with the one before, so a frame is valid only after the very bytes that it first followed.
//! A stamp's is not, so it can be found beyond a break in that chain. It says which flushes had ended before its own began.
//!
//! If the length's top bit is set, the bytes are the flush's own length (u32) and an LZ4 block, and the seed is inverted.
//! Padding is zeros up to the end of a block. The size of a block is a power of two that is not stored, and in format 13 it is one.

use std::borrow::Cow;

use bytes::{Buf, Bytes};
use itertools::Itertools;
use smallvec::SmallVec;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::LARGEST_BLOCK_BYTES;

const SEGMENT_FIELD_BYTES: usize = 24;
pub const SEGMENT_HEADER_BYTES: usize = SEGMENT_FIELD_BYTES + 8;
const STAMP_BYTES: usize = 16;
pub const FRAME_HEADER_BYTES: usize = 12 + STAMP_BYTES;
const COMPRESSED: u32 = 1 << 31;
/// Compressing more would keep the node's main thread for over ten milliseconds.
const MOST_BYTES_TO_COMPRESS: usize = 8 << 20;
/// No log holds this many flushes, so few other bytes need to be hashed in the search for a stamp.
const MOST_FLUSHES: u64 = 1 << 32;

/// What precedes a flush's bytes: its frame's header, and before that the segment's if it is the first.
pub type Header = SmallVec<[u8; SEGMENT_HEADER_BYTES + FRAME_HEADER_BYTES]>;

pub struct SegmentHeader {
    pub first_flush: u64,
    /// The last checksum of the segment before.
    pub previous: u64,
    /// Differs at each start, so that writing the same flushes again does not give the same chain.
    pub life: u64,
}

impl SegmentHeader {
    /// Returns the checksum. It is seeded with the segment's number, so renaming a file for reuse voids its content.
    pub fn encode(&self, segment: u64, header: &mut Header) -> u64 {
        let fields = [self.first_flush, self.previous, self.life].map(u64::to_le_bytes);
        let checksum = xxh3_64_with_seed(fields.as_flattened(), segment);
        header.extend_from_slice(fields.as_flattened());
        header.extend_from_slice(&checksum.to_le_bytes());
        checksum
    }

    /// What a header that may be damaged gives as its life.
    pub fn unchecked_life(content: &[u8]) -> Option<u64> {
        content.get(SEGMENT_FIELD_BYTES - 8..)?.try_get_u64_le().ok()
    }

    /// The header at the front of `content`, with its checksum, if it is valid.
    pub fn decode(segment: u64, mut content: &[u8]) -> Option<(SegmentHeader, u64)> {
        let checksum = xxh3_64_with_seed(content.get(..SEGMENT_FIELD_BYTES)?, segment);
        let mut field = || content.try_get_u64_le().ok();
        let header = SegmentHeader { first_flush: field()?, previous: field()?, life: field()? };
        (field()? == checksum).then_some((header, checksum))
    }
}

pub struct Stamp {
    pub ended_below: u64,
    pub segment: u64,
    /// No client knows it, so none can have a stamp written as part of a record.
    pub life: u64,
}

impl Stamp {
    fn encode(&self) -> [[u8; 8]; 2] {
        let fields = [self.ended_below, self.segment].map(u64::to_le_bytes);
        [self.ended_below, xxh3_64_with_seed(fields.as_flattened(), self.life)].map(u64::to_le_bytes)
    }

    /// Whether a stamp anywhere in these bytes of a segment says that this flush had ended.
    pub fn vouches_for(flush: u64, segment: u64, life: u64, content: &[u8]) -> bool {
        content.windows(STAMP_BYTES).any(|found| {
            let ended_below = u64::from_le_bytes(*found.first_chunk().expect("a stamp is longer than a number"));
            ended_below > flush
                && ended_below - flush < MOST_FLUSHES
                && Stamp { ended_below, segment, life }.encode().as_flattened() == found
        })
    }
}

/// A flush's bytes as its frame holds them.
pub struct Body<'a> {
    pub(super) bytes: Cow<'a, [u8]>,
    is_compressed: bool,
}

impl Body<'_> {
    /// A flush that fits in one block is left as it is, since a device writes no less.
    pub fn of(flush: &[u8]) -> Body<'_> {
        let is_worth_trying = (LARGEST_BLOCK_BYTES - FRAME_HEADER_BYTES..MOST_BYTES_TO_COMPRESS).contains(&flush.len());
        let compressed = is_worth_trying.then(|| lz4_flex::block::compress_prepend_size(flush));
        match compressed.filter(|compressed| compressed.len() < flush.len()) {
            Some(compressed) => Body { bytes: compressed.into(), is_compressed: true },
            None => Body::plain(flush),
        }
    }

    pub fn plain(flush: &[u8]) -> Body<'_> {
        Body { bytes: flush.into(), is_compressed: false }
    }
}

fn checksum_of(bytes: &[u8], is_compressed: bool, chain: u64) -> u64 {
    xxh3_64_with_seed(bytes, if is_compressed { !chain } else { chain })
}

/// Adds the header of a frame that follows `chain`, and returns its checksum.
pub fn encode(chain: u64, stamp: Stamp, body: &Body, header: &mut Header) -> u64 {
    let length = i32::try_from(body.bytes.len()).expect("a flush is far smaller than 2 GiB") as u32;
    let length = if body.is_compressed { length | COMPRESSED } else { length };
    let checksum = checksum_of(&body.bytes, body.is_compressed, chain);
    header.extend_from_slice(&length.to_le_bytes());
    header.extend_from_slice(&checksum.to_le_bytes());
    header.extend_from_slice(stamp.encode().as_flattened());
    checksum
}

/// Finds the frame that follows `chain`, whose last frame or header ends at `end` in the segment. Gives its flush and its
/// checksum, and moves `end` past it.
pub fn find_next(chain: u64, segment: &Bytes, end: &mut usize) -> Option<(Bytes, u64)> {
    let after = *end;
    (0..=LARGEST_BLOCK_BYTES.ilog2()).map(|power| after.next_multiple_of(1 << power)).dedup().find_map(|start| {
        let mut rest = segment.get(start..)?;
        let (length, checksum) = (rest.try_get_u32_le().ok()?, rest.try_get_u64_le().ok()?);
        let (is_compressed, length) = (length & COMPRESSED != 0, (length & !COMPRESSED) as usize);
        let bytes = rest.get(STAMP_BYTES..)?.get(..length)?;
        if checksum_of(bytes, is_compressed, chain) != checksum {
            return None;
        }
        let flush = match is_compressed {
            true => lz4_flex::block::decompress_size_prepended(bytes).ok()?.into(),
            false => segment.slice_ref(bytes),
        };
        *end = start + FRAME_HEADER_BYTES + length;
        Some((flush, checksum))
    })
}
