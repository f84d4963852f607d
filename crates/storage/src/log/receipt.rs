//! Proof that a log is the one that the node last wrote.
//!
//! From inside, an old disk looks like a good one. So the node keeps a receipt for its flushes outside the disk, in
//! memory that outlasts the process and not the machine, where no backup takes it along. It is brought up to date
//! before the node acts on a flush. If the next process finds a log that matches it, nothing that the node has promised
//! is missing, and the replicas that had a vote keep it. In every other case they rejoin.

use std::collections::BTreeSet;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tidewater_protocol::{Recovered, ShardId, codec};

use super::{Log, frame};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Receipt {
    /// The boot that keeps it and, until that has flushed anything, the one that wrote the end of the log. Flush numbers
    /// alone would not do, since they start again on an emptied disk.
    writer: u64,
    earlier_writer: Option<u64>,
    /// The flushes that the log must hold.
    first_flush: u64,
    next_flush: u64,
    trusted: BTreeSet<ShardId>,
}

impl Receipt {
    /// The receipt for a log that has just been recovered. If the `last` one matches it, this fills in
    /// [`Recovered::trusted`].
    pub fn renew(last: Option<Receipt>, log: &Log, recovered: &mut Recovered) -> Receipt {
        let next_flush = recovered.next_flush;
        let first_flush = recovered.flushes.first().map_or(next_flush, |(number, _)| *number);
        let matches = |last: &Receipt| {
            let is_same_log = log.found_writer.is_some_and(|it| it == last.writer || Some(it) == last.earlier_writer);
            is_same_log && first_flush <= last.first_flush && next_flush >= last.next_flush
        };
        let trusted = last.filter(matches).map(|last| last.trusted).unwrap_or_default();
        recovered.trusted.clone_from(&trusted);
        Receipt { writer: log.life, earlier_writer: log.found_writer, first_flush, next_flush, trusted }
    }

    /// Call it before the node hears of the flush.
    pub fn flushed(&mut self, number: u64) {
        (self.earlier_writer, self.next_flush) = (None, number + 1);
    }

    /// Call it before the flushes below this one are removed.
    pub fn trimmed(&mut self, before: u64) {
        self.first_flush = self.first_flush.max(before);
    }

    pub fn set_trusted(&mut self, shard: ShardId, is_trusted: bool) {
        _ = if is_trusted { self.trusted.insert(shard) } else { self.trusted.remove(&shard) };
    }

    pub fn encode(&self) -> Vec<u8> {
        let (body, mut header) = (codec::encode(self), frame::Header::new());
        frame::encode(0, &body, &mut header);
        [&header[..], &body].concat()
    }

    /// `None` if it is damaged. Bytes after it are ignored.
    pub fn decode(mut bytes: Bytes) -> Option<Receipt> {
        codec::decode(&frame::decode(0, &mut bytes)?.0).ok()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::log::{LogFiles, MemoryFiles, write_and_sync};

    const SHARD: ShardId = ShardId(7);

    /// One boot, in which the replica earns its vote and each flush has a segment to itself.
    fn run(files: &MemoryFiles, boot: u64, flushes: u64) -> Receipt {
        let (mut log, mut recovered) = Log::recover(files, boot, 1).unwrap();
        let mut receipt = Receipt::renew(None, &log, &mut recovered);
        for number in (recovered.next_flush..).take(flushes as usize) {
            write_and_sync(files, &[log.append(number, vec![1])]).unwrap();
            receipt.flushed(number);
        }
        receipt.set_trusted(SHARD, true);
        receipt
    }

    fn keeps_its_vote(files: &MemoryFiles, receipt: &Receipt) -> bool {
        let (log, mut recovered) = Log::recover(&files.clone(), 99, 1).unwrap();
        Receipt::renew(Receipt::decode(receipt.encode().into()), &log, &mut recovered);
        recovered.trusted.contains(&SHARD)
    }

    #[test]
    fn only_the_log_that_was_last_written_matches() {
        let files = MemoryFiles::default();
        run(&files, 1, 3);
        let older = files.clone();
        let receipt = run(&files, 2, 3);
        assert!(keeps_its_vote(&files, &receipt));
        assert!(!keeps_its_vote(&older, &receipt) && !keeps_its_vote(&MemoryFiles::default(), &receipt));

        let segments = files.list().unwrap();
        for missing in [segments[0], segments[2], segments[5]] {
            let damaged = files.clone();
            damaged.remove(missing).unwrap();
            assert!(!keeps_its_vote(&damaged, &receipt), "without segment {missing}");
        }
    }

    #[test]
    fn a_longer_log_from_before_the_disk_was_emptied_does_not_match() {
        let (before, emptied) = (MemoryFiles::default(), MemoryFiles::default());
        run(&before, 1, 9);
        assert!(!keeps_its_vote(&before, &run(&emptied, 2, 3)));
    }
}
