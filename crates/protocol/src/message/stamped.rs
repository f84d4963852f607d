//! The records of steps that ride with their chain, and the messages by which a shard's new leader gets them back.
//!
//! ```text
//! a record   its shard, its carrier, how far its shard's commits lag, its action's length (two bytes each);
//!            its exact point's incarnation and index (eight bytes each); its action
//! ```
//!
//! Every shard on a chain's way reads all the headers, so they have a fixed size.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{Incarnation, Layout, NodeId, Point, ShardId, log::EntryId};

const HEADER_BYTES: usize = 24;

/// A step's action, which its shard has stamped for one carrier. It is read where it lies.
#[derive(Clone, Copy)]
pub struct StampedRecord<'a> {
    /// An exact one.
    pub point: Point,
    pub carrier: ShardId,
    /// How far its shard had committed. All that the action built on is in that part of the log.
    pub committed: Point,
    pub action: &'a [u8],
    /// With its header.
    pub encoded: &'a [u8],
}

impl<'a> StampedRecord<'a> {
    /// For the records that one shard is likely to add to a chain.
    pub(super) const USUAL_ROOM: usize = 768;

    /// Appends the record whose action `write` appends. That must take less than 64 KiB.
    pub fn append(
        records: &mut Vec<u8>,
        (point, carrier, lag): (Point, ShardId, u16),
        write: impl FnOnce(&mut Vec<u8>),
    ) {
        let start = records.len();
        if start == 0 {
            records.reserve(Self::USUAL_ROOM);
        }
        records.extend_from_slice(&[0; HEADER_BYTES]);
        write(records);
        let length = u16::try_from(records.len() - start - HEADER_BYTES).expect("only small steps are stamped");
        let first = [length, lag, carrier.0, point.shard.0].into_iter().fold(0, |word, it| word << 16 | u64::from(it));
        let header = [first, point.incarnation, point.index].map(u64::to_le_bytes);
        records[start..][..HEADER_BYTES].copy_from_slice(header.as_flattened());
    }

    /// It ends early if the bytes are malformed.
    #[inline]
    pub fn all_in(mut records: &'a [u8]) -> impl Iterator<Item = StampedRecord<'a>> {
        std::iter::from_fn(move || {
            let (words, _) = records.first_chunk::<HEADER_BYTES>()?.as_chunks();
            let [first, incarnation, index] = [0, 1, 2].map(|word| u64::from_le_bytes(words[word]));
            let [shard, carrier, lag, length] = [0, 16, 32, 48].map(|shift| (first >> shift) as u16);
            let encoded = records.split_off(..HEADER_BYTES + usize::from(length))?;
            let point = Point { shard: ShardId(shard), incarnation, index };
            let committed = Point { index: point.entry().index.checked_sub(lag.into())?, ..point };
            Some(StampedRecord {
                point,
                carrier: ShardId(carrier),
                committed,
                action: &encoded[HEADER_BYTES..],
                encoded,
            })
        })
    }

    /// Whether these bytes are whole records, of shards that exist.
    pub(super) fn all_fit(records: &[u8], layout: &Layout) -> bool {
        let fits = |it: &StampedRecord| {
            layout.has_shard(it.point.shard) && it.point.is_exact() && it.point.incarnation < EntryId::LIMIT
        };
        StampedRecord::all_in(records).take_while(fits).map(|it| it.encoded.len()).sum::<usize>() == records.len()
    }
}

/// From the winner of a shard's election, to a carrier's replicas: carry no more records of earlier incarnations, and return those
/// that are held.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Fence {
    pub shard: ShardId,
    pub incarnation: Incarnation,
    pub asker: NodeId,
    /// Whether a follower should pass it on, since the asker may not know the leader.
    pub may_forward: bool,
}

/// The fence of this incarnation has committed at the carrier.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FenceAnswer {
    pub carrier: ShardId,
    pub incarnation: Incarnation,
    pub records: Bytes,
}

#[cfg(test)]
mod tests {
    use std::num::NonZeroU16;

    use super::*;

    #[test]
    fn records_read_back_as_written_and_fit_only_when_whole() {
        let layout = Layout::plan(&["a", "b", "c"].map(String::from), &[]).unwrap();
        let entry = Point { shard: ShardId::COORDINATOR, incarnation: 1 << 40, index: 70_000 };
        let written = [(NonZeroU16::MIN, 1, &b"first"[..]), (NonZeroU16::MAX, u16::MAX, &b"second"[..])];
        let mut records = vec![];
        for (place, lag, action) in written {
            StampedRecord::append(&mut records, (entry.exact(place), ShardId(300), lag), |it| it.extend(action));
        }
        let read = StampedRecord::all_in(&records).map(|it| (it.point, it.carrier.0, it.committed.index, it.action));
        assert!(read.eq(written.map(|(place, lag, action)| (
            entry.exact(place),
            300,
            70_000 - u64::from(lag),
            action
        ))));
        let whole = (0..=records.len()).filter(|&length| StampedRecord::all_fit(&records[..length], &layout));
        assert!(whole.eq([0, HEADER_BYTES + 5, records.len()]));
    }
}
