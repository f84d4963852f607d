//! Finding the valid prefix of the log, and making it the whole log.

use std::{collections::VecDeque, io};

use bytes::Bytes;
use tidewater_protocol::Recovered;

use super::{
    Log, LogFiles,
    frame::{self, SegmentHeader},
};

impl Log {
    /// Keeps the valid prefix, syncs it, and removes the rest. The result has no heads: those are the store's.
    ///
    /// `life` must differ at each start. A segment takes flushes while they fit in `segment_bytes`, and always one.
    pub fn recover(files: &impl LogFiles, life: u64, segment_bytes: u64) -> io::Result<(Log, Recovered)> {
        let mut log =
            Log { segment_bytes, life, begun: VecDeque::new(), segment: 0, offset: 0, chain: 0, next_flush: 0 };
        let mut flushes = Vec::new();
        let segments = files.list()?;
        for &segment in &segments {
            let Some(valid_length) = log.follow(segment, files.read(segment)?, &mut flushes) else { break };
            // A killed process leaves bytes that can be read and yet are not on the disk.
            files.truncate(segment, valid_length)?;
            files.sync(segment)?;
        }
        segments[log.begun.len()..].iter().rev().try_for_each(|&segment| files.remove(segment))?;
        let recovered = Recovered { flushes, next_flush: log.next_flush, heads: Vec::new() };
        Ok((log, recovered))
    }

    /// Extends the log with a segment's valid frames, and returns their extent. `None` if it does not follow on.
    fn follow(&mut self, segment: u64, mut content: Bytes, flushes: &mut Vec<(u64, Bytes)>) -> Option<u64> {
        let length = content.len();
        let (header, checksum) = SegmentHeader::decode(segment, &mut content)?;
        let is_oldest = self.begun.is_empty();
        if !is_oldest && (header.previous, header.first_flush) != (self.chain, self.next_flush) {
            return None;
        }
        self.begun.push_back((segment, header.first_flush));
        // A life never appends to an earlier life's segment.
        self.segment = segment + 1;
        self.chain = checksum;
        self.next_flush = header.first_flush;
        while let Some((bytes, checksum)) = frame::decode(self.chain, &mut content) {
            flushes.push((self.next_flush, bytes));
            self.chain = checksum;
            self.next_flush += 1;
        }
        Some((length - content.len()) as u64)
    }
}
