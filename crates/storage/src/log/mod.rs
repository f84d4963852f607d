//! The log's format and recovery, with no thread, clock or real file.
//!
//! [`Log::recover`] reads the files; [`Log::append`] decides where a flush goes; [`write_and_sync`] puts it there.
//! Writes may land in any order, or in part. Recovery keeps the longest prefix whose checksums chain. If a flush
//! beyond it is known to have ended, that is no torn write but damage, and the files are set aside first.

mod files;
mod frame;
mod memory;
mod recovery;

use std::{collections::VecDeque, io};

pub use files::{LogFiles, Mark};
use frame::{FRAME_HEADER_BYTES, Header, SegmentHeader, Stamp};
pub use memory::MemoryFiles;

/// The end of the log: where the next flush goes, and the checksum that it must follow.
#[derive(Debug)]
pub struct Log {
    segment_bytes: u64,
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
    header: Header,
    bytes: Vec<u8>,
}

impl Log {
    /// Touches no file. Panics unless numbers are consecutive.
    pub fn append(&mut self, number: u64, bytes: Vec<u8>) -> LogWrite {
        assert_eq!(number, self.next_flush, "flush numbers must be consecutive");
        if self.offset > 0 && self.offset + (FRAME_HEADER_BYTES + bytes.len()) as u64 > self.segment_bytes {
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
        self.chain = frame::encode(self.chain, stamp, &bytes, &mut header);
        let write = LogWrite { number, segment: self.segment, offset: self.offset, header, bytes };
        self.offset += write.size();
        self.next_flush += 1;
        write
    }

    /// This flush and all before it are on disk. If a segment begins among those that had not ended yet, gives its first
    /// flush, which is then to be [noted](LogFiles::note_ended).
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
    pub fn size(&self) -> u64 {
        (self.header.len() + self.bytes.len()) as u64
    }

    /// Writes without syncing.
    pub fn write(&self, files: &impl LogFiles) -> io::Result<()> {
        files.write(self.segment, self.offset, [&self.header, &self.bytes])
    }
}

/// Makes consecutive flushes durable, with one sync for each segment that they touch.
pub fn write_and_sync(files: &impl LogFiles, writes: &[LogWrite]) -> io::Result<()> {
    for in_segment in writes.chunk_by(|left, right| left.segment == right.segment) {
        in_segment.iter().try_for_each(|write| write.write(files))?;
        files.sync(in_segment[0].segment)?;
    }
    Ok(())
}
