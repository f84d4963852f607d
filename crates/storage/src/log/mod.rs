//! The log's format and recovery, with no thread, clock or real file.
//!
//! [`Log::recover`] reads the files; [`Log::append`] gives a flush whole blocks of its own, so no block is written twice.
//! Writes may land in any order, or in part. Recovery keeps the longest prefix whose checksums chain. If a flush
//! beyond it is known to have ended, that is no torn write but damage, and the files are set aside first.

mod files;
mod frame;
mod memory;
mod recovery;

use std::{collections::VecDeque, io::Read};

pub use files::{LogFiles, Mark};
pub use frame::Body;
use frame::{FRAME_HEADER_BYTES, Header, SegmentHeader, Stamp};
pub use memory::{MemoryFiles, write_and_sync};

/// What direct writes must be aligned to, and what a power cut can tear, on any common device.
pub const LARGEST_BLOCK_BYTES: usize = 4096;

/// How new flushes are laid out. It may differ from one start to the next.
#[derive(Clone, Copy, Debug)]
pub struct Geometry {
    /// A segment takes flushes while they fit in this, and always one.
    pub segment_bytes: u64,
    /// A power of two, up to [`LARGEST_BLOCK_BYTES`].
    pub block_bytes: usize,
}

/// The end of the log: where the next flush goes, and the checksum that it must follow.
#[derive(Debug)]
pub struct Log {
    geometry: Geometry,
    life: u64,
    /// The segments that have been begun and not trimmed, oldest first, each with its first flush's number.
    begun: VecDeque<(u64, u64)>,
    segment: u64,
    offset: u64,
    chain: u64,
    next_flush: u64,
    ended_below: u64,
}

/// One flush, framed and given its place.
#[derive(Debug)]
pub struct LogWrite {
    pub number: u64,
    pub segment: u64,
    pub offset: u64,
    /// The blocks begin at `start`, which aligns them in memory for a direct write.
    memory: Vec<u8>,
    start: usize,
}

impl Log {
    /// The life that began this segment, if its file has a valid header.
    pub fn life_of(segment: u64, mut file: impl Read) -> Option<u64> {
        let mut header = [0; frame::SEGMENT_HEADER_BYTES];
        file.read_exact(&mut header).ok()?;
        SegmentHeader::decode(segment, &header).map(|(header, _)| header.life)
    }

    /// The segment that the log has reached. After recovery, no file has this number or a higher one.
    pub fn segment(&self) -> u64 {
        self.segment
    }

    pub fn next_flush(&self) -> u64 {
        self.next_flush
    }

    /// Touches no file. Panics unless numbers are consecutive.
    pub fn append(&mut self, number: u64, bytes: &[u8]) -> LogWrite {
        self.append_body(number, &Body::of(bytes))
    }

    /// The same, for a flush that was compressed beforehand.
    pub fn append_body(&mut self, number: u64, body: &Body) -> LogWrite {
        assert_eq!(number, self.next_flush, "flush numbers must be consecutive");
        let Geometry { segment_bytes, block_bytes } = self.geometry;
        if self.offset > 0 && self.offset + (FRAME_HEADER_BYTES + body.bytes.len()) as u64 > segment_bytes {
            self.segment += 1;
            self.offset = 0;
        }
        let mut header = Header::new();
        if self.offset == 0 {
            let opening = SegmentHeader { first_flush: number, previous: self.chain, life: self.life };
            self.chain = opening.encode(self.segment, &mut header);
            self.begun.push_back((self.segment, number));
        }
        let stamp = Stamp { ended_below: self.ended_below, segment: self.segment, life: self.life };
        self.chain = frame::encode(self.chain, stamp, body, &mut header);
        let size = (header.len() + body.bytes.len()).next_multiple_of(block_bytes);
        let mut memory = Vec::<u8>::with_capacity(size + block_bytes);
        let start = memory.as_ptr().addr().wrapping_neg() % block_bytes;
        memory.resize(start, 0);
        memory.extend_from_slice(&header);
        memory.extend_from_slice(&body.bytes);
        memory.resize(start + size, 0);
        let write = LogWrite { number, segment: self.segment, offset: self.offset, memory, start };
        self.offset += write.size();
        self.next_flush += 1;
        write
    }

    /// This flush and all before it are on disk. If a segment begins among those that had not ended yet, gives its first
    /// flush, which is then to be [noted](LogFiles::noted_as_ended).
    pub fn note_ended(&mut self, number: u64) -> Option<u64> {
        let before = std::mem::replace(&mut self.ended_below, number + 1);
        self.begun.iter().rev().map(|&(_, first)| first).find(|&first| first <= number).filter(|&first| first >= before)
    }

    /// The segments that hold only flushes below `before`. Remove them in this order: recovery stops at a gap.
    ///
    /// Flush `before` itself must have ended, so that a segment that remembers the numbering always remains.
    pub fn trim(&mut self, before: u64) -> Vec<u64> {
        let unneeded = self.begun.iter().skip(1).take_while(|(_, first_flush)| *first_flush <= before).count();
        self.begun.drain(..unneeded).map(|(segment, _)| segment).collect()
    }
}

impl LogWrite {
    pub fn blocks(&self) -> &[u8] {
        &self.memory[self.start..]
    }

    pub fn size(&self) -> u64 {
        self.blocks().len() as u64
    }
}
