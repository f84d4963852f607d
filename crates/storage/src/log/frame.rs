//! The bytes of a segment. Numbers are little-endian.
//!
//! ```text
//! segment = first flush: u64, previous: u64, life: u64, checksum: u64, frame...
//! frame   = length: u32, checksum: u64, stamp, bytes
//! stamp   = ended below: u64, checksum: u64
//! ```
//!
//! Each checksum is seeded with the one before, so a frame is valid only after the very bytes that it first followed.
//! A stamp's is not, so it can be found beyond a break in that chain. It says which flushes had ended before its own began.

use bytes::{Buf, Bytes};
use smallvec::SmallVec;
use xxhash_rust::xxh3::xxh3_64_with_seed;

const SEGMENT_FIELD_BYTES: usize = 24;
const STAMP_BYTES: usize = 16;
pub const FRAME_HEADER_BYTES: usize = 12 + STAMP_BYTES;
/// No log holds this many flushes, so few other bytes need to be hashed in the search for a stamp.
const MOST_FLUSHES: u64 = 1 << 32;

/// What precedes a flush's bytes: its frame's header, and before that the segment's if it is the first.
pub type Header = SmallVec<[u8; SEGMENT_FIELD_BYTES + 8 + FRAME_HEADER_BYTES]>;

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

    /// Takes a valid header, with its checksum, off the front of `content`.
    pub fn decode(segment: u64, content: &mut Bytes) -> Option<(SegmentHeader, u64)> {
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

/// Adds the header of a frame that follows `chain`, and returns its checksum.
pub fn encode(chain: u64, stamp: Stamp, bytes: &[u8], header: &mut Header) -> u64 {
    let length = u32::try_from(bytes.len()).expect("a flush is far smaller than 4 GiB");
    let checksum = xxh3_64_with_seed(bytes, chain);
    header.extend_from_slice(&length.to_le_bytes());
    header.extend_from_slice(&checksum.to_le_bytes());
    header.extend_from_slice(stamp.encode().as_flattened());
    checksum
}

/// Takes a frame that follows `chain`, with its checksum, off the front of `content`. If none does, takes nothing.
pub fn decode(chain: u64, content: &mut Bytes) -> Option<(Bytes, u64)> {
    let mut rest = &content[..];
    let length = rest.try_get_u32_le().ok()? as usize;
    let checksum = rest.try_get_u64_le().ok()?;
    if xxh3_64_with_seed(rest.get(STAMP_BYTES..)?.get(..length)?, chain) != checksum {
        return None;
    }
    content.advance(FRAME_HEADER_BYTES);
    Some((content.split_to(length), checksum))
}
