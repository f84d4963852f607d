//! Finding the valid prefix of the log, and making it the whole log.

use std::io;

use bytes::Bytes;
use tidewater_protocol::Recovered;

use super::{
    Geometry, Log, LogFiles, Mark,
    frame::{self, SEGMENT_HEADER_BYTES, SegmentHeader, Stamp},
};

impl Log {
    /// Keeps the valid prefix, syncs it, and removes the rest. The result has no heads: those are the store's.
    ///
    /// `life` must differ at each start.
    pub fn recover(files: &impl LogFiles, life: u64, geometry: Geometry) -> io::Result<(Log, Recovered)> {
        let (begun, [segment, offset, chain, next_flush, ended_below]) = Default::default();
        let mut log = Log { geometry, life, begun, segment, offset, chain, next_flush, ended_below };
        let (mut flushes, mut valid_lengths, mut last) = (Vec::new(), Vec::new(), None);
        let segments = files.list()?;
        for &segment in &segments {
            let content = files.read(segment)?;
            let Some(valid_length) = log.follow(segment, &content, &mut flushes) else { break };
            valid_lengths.push(valid_length);
            last = Some((segment, content));
        }
        log.ended_below = log.next_flush;
        let beyond = &segments[valid_lengths.len()..];
        // No crash shortens a prepared segment, and an earlier recovery has left only what is valid.
        let is_cut_short = last.as_ref().zip(valid_lengths.last()).is_some_and(|((segment, content), &valid)| {
            let prepared = Log::life_of(*segment, &content[..]).and_then(|life| files.prepared_length(life));
            prepared.is_some_and(|prepared| (valid + 1..prepared).contains(&(content.len() as u64)))
        });
        let is_whole = || io::Result::Ok(!is_cut_short && !log.has_lost_flushes(files, last.clone(), beyond)?);
        let damaged_at = match files.mark()? {
            Mark::Sound if is_whole()? => None,
            Mark::DamagedAt(flush) if flush <= log.next_flush && is_whole()? => {
                // Once the log has been trimmed past it, every replica has written down how it stands.
                Some(flush).filter(|&flush| log.begun.front().is_none_or(|&(_, first)| first <= flush))
            }
            _ => files.set_aside(log.next_flush).map(|()| Some(log.next_flush))?,
        };
        for (&segment, valid_length) in segments.iter().zip(valid_lengths) {
            // A killed process leaves bytes that can be read and yet are not on the disk.
            files.truncate(segment, valid_length)?;
            if !tidewater_protocol::mutant("recovery-does-not-sync") {
                files.sync(segment)?;
            }
        }
        beyond.iter().rev().try_for_each(|&segment| files.remove(segment))?;
        let recovered = Recovered { flushes, next_flush: log.next_flush, damaged_at, ..Recovered::default() };
        Ok((log, recovered))
    }

    /// Whether the first flush after the valid prefix had ended. If it had not, a crash explains all that follows it.
    fn has_lost_flushes(&self, files: &impl LogFiles, last: Option<(u64, Bytes)>, beyond: &[u64]) -> io::Result<bool> {
        // Trimming stops at a segment whose first flush has ended.
        if last.is_none() && beyond.first().is_some_and(|&oldest| oldest > 0) {
            return Ok(true);
        }
        if files.noted_as_ended()? >= Some(self.next_flush) {
            return Ok(true);
        }
        let (mut lives, mut unbegun) = (Vec::new(), 0);
        for found in last.map(Ok).into_iter().chain(beyond.iter().map(|&it| files.read(it).map(|bytes| (it, bytes)))) {
            let (segment, content) = found?;
            // If this segment's header is the damage, the one before may well be of the same life.
            lives.drain(..lives.len().saturating_sub(1));
            lives.extend(SegmentHeader::unchecked_life(&content));
            lives.dedup();
            if lives.iter().any(|&life| Stamp::vouches_for(self.next_flush, segment, life, &content)) {
                return Ok(true);
            }
            // The rest are files that were kept for reuse, and reading them all would slow every start.
            unbegun = if SegmentHeader::decode(segment, &content).is_some() { 0 } else { unbegun + 1 };
            if unbegun == 2 {
                break;
            }
        }
        Ok(false)
    }

    /// Extends the log with a segment's valid frames, and returns their extent. `None` if it does not follow on.
    fn follow(&mut self, segment: u64, content: &Bytes, flushes: &mut Vec<(u64, Bytes)>) -> Option<u64> {
        let (header, checksum) = SegmentHeader::decode(segment, content)?;
        let is_oldest = self.begun.is_empty();
        if !is_oldest && (header.previous, header.first_flush) != (self.chain, self.next_flush) {
            return None;
        }
        self.begun.push_back((segment, header.first_flush));
        // A life never appends to an earlier life's segment.
        self.segment = segment + 1;
        self.chain = checksum;
        self.next_flush = header.first_flush;
        let mut end = SEGMENT_HEADER_BYTES;
        while let Some((bytes, checksum)) = frame::find_next(self.chain, content, &mut end) {
            flushes.push((self.next_flush, bytes));
            self.chain = checksum;
            self.next_flush += 1;
        }
        // Cutting a file within a block would write that block again, so padding stays. Frames that were written in
        // smaller blocks must go, or the next start would take their stamps for new damage.
        let padded = end.next_multiple_of(self.geometry.block_bytes).min(content.len());
        Some(if content[end..padded].iter().all(|&byte| byte == 0) { padded } else { end } as u64)
    }
}
