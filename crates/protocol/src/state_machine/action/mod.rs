//! How an action is laid out in a log entry. A leader writes it there once, and every replica reads it where it lies.
//!
//! ```text
//! dependencies   their length; how many actions it built on, and their numbers; the points of its tag
//! slot
//! origin         whether it has one; then its run, attempt, previous shard and listener
//! parts          all the rest
//! ```
//!
//! Only a leader reads the dependencies. A point begins with its shard, and numbers above every shard's are free for another
//! kind of point. An action refers to nothing else in its entry, so its bytes can be moved as they are.

mod parts;
mod varint;

pub use parts::{Change, Part, PartBuffer, PartWriter, Parts, RowWrite};
pub(super) use varint::put_with_length;

use super::{Origin, Record};
use crate::{Point, RunId, ShardId, Slot, speculation::Tag};

pub(super) const AS_ENCODED: &str = "a leader of this format encoded it, and checksums have guarded it since";

#[derive(Debug, thiserror::Error)]
#[error("has a malformed action")]
pub struct Malformed;

/// All of a new action but its parts.
#[derive(Clone, Copy)]
pub struct Header<'a> {
    pub tag: &'a Tag,
    /// The undecided actions of this shard that it built on.
    pub after: &'a [u64],
    pub origin: Option<Origin>,
    pub slot: Slot,
}

impl Header<'_> {
    /// Leaves out the points for which `own`, the action's point, speaks.
    #[inline]
    pub fn append_to<'b>(&self, own: Point, bytes: &'b mut Vec<u8>) -> PartWriter<'b> {
        varint::put_with_length(bytes, |bytes| {
            varint::put(bytes, self.after.len() as u64);
            self.after.iter().for_each(|&number| varint::put(bytes, number));
            for point in self.tag.points().iter().filter(|point| !point.shares_incarnation_with(&own)) {
                varint::put(bytes, point.shard.0);
                varint::put(bytes, point.incarnation);
                varint::put(bytes, point.index);
            }
        });
        bytes.extend_from_slice(&[self.slot, self.origin.is_some().into()]);
        if let Some(Origin { run, attempt, previous, listener }) = self.origin {
            varint::put(bytes, run.home.0);
            varint::put(bytes, run.incarnation);
            varint::put(bytes, run.serial);
            bytes.push(attempt);
            varint::put(bytes, previous.0);
            varint::put(bytes, listener.0);
        }
        PartWriter(bytes)
    }
}

impl Record {
    pub fn header(&self) -> Header<'_> {
        Header { tag: &self.tag, after: &self.after, origin: self.origin, slot: self.slot }
    }

    /// As the action at `point`.
    pub fn encode(&self, point: Point) -> Vec<u8> {
        let mut bytes = vec![];
        let mut parts = self.header().append_to(point, &mut bytes);
        self.writes.iter().for_each(|write| parts.write(write));
        bytes
    }
}

/// What an action does, read where it lies.
#[derive(Clone, Copy)]
pub struct ActionView<'a> {
    pub origin: Option<Origin>,
    pub slot: Slot,
    pub parts: Parts<'a>,
}

impl<'a> ActionView<'a> {
    #[inline]
    pub fn of(mut action: &'a [u8]) -> Result<ActionView<'a>, Malformed> {
        let mut read = || {
            let bytes = &mut action;
            varint::take_bytes(bytes)?;
            let (slot, has_origin) = (varint::take_byte(bytes)?, varint::take_byte(bytes)? != 0);
            let origin = if has_origin { Some(take_origin(bytes)?) } else { None };
            Some(ActionView { origin, slot, parts: Parts(action) })
        };
        read().ok_or(Malformed)
    }
}

#[inline]
fn take_origin(bytes: &mut &[u8]) -> Option<Origin> {
    let run =
        RunId { home: ShardId(varint::take(bytes)?), incarnation: varint::take(bytes)?, serial: varint::take(bytes)? };
    let attempt = varint::take_byte(bytes)?;
    Some(Origin { run, attempt, previous: ShardId(varint::take(bytes)?), listener: ShardId(varint::take(bytes)?) })
}

/// The numbers of the actions that this one built on.
#[inline]
pub(super) fn after_in(mut action: &[u8]) -> impl Iterator<Item = u64> {
    let mut dependencies = varint::take_bytes(&mut action).expect(AS_ENCODED);
    let count: usize = varint::take(&mut dependencies).expect(AS_ENCODED);
    (0..count).map(move |_| varint::take(&mut dependencies).expect(AS_ENCODED))
}

/// The points of its tag.
#[inline]
pub(super) fn points_in(mut action: &[u8]) -> impl Iterator<Item = Point> {
    let mut rest = varint::take_bytes(&mut action).expect(AS_ENCODED);
    let count: usize = varint::take(&mut rest).expect(AS_ENCODED);
    (0..count).for_each(|_| _ = varint::take::<u64>(&mut rest).expect(AS_ENCODED));
    let take_point = |rest: &mut &[u8]| {
        Some(Point {
            shard: ShardId(varint::take(rest)?),
            incarnation: varint::take(rest)?,
            index: varint::take(rest)?,
        })
    };
    std::iter::from_fn(move || (!rest.is_empty()).then(|| take_point(&mut rest).expect(AS_ENCODED)))
}

#[cfg(test)]
pub(super) mod tests {
    use bytes::Bytes;
    use smallvec::smallvec;

    use super::*;
    use crate::{
        HandlerId,
        state_machine::{DedupRecord, Undecided, Write},
    };

    pub const POINT: Point = Point { shard: ShardId(3), incarnation: 2, index: 900 };

    pub fn record_of_every_part() -> Record {
        let key = || Bytes::from_static(b"key");
        let run = RunId { home: ShardId(300), incarnation: 1 << 40, serial: u64::MAX };
        let dedup = DedupRecord::Done { handler: HandlerId(7), outcome: Ok(vec![1; 20_000].into()) };
        Record {
            tag: Tag::from(Point { shard: ShardId(1), ..POINT }).with(Point { incarnation: 1, ..POINT }),
            origin: Some(Origin { run, attempt: 255, previous: ShardId(1), listener: ShardId(u16::MAX) }),
            after: smallvec![5, 1 << 50],
            writes: smallvec![
                Write::Set { key: key(), value: None },
                Write::SetOwn { key: key(), value: Some(Bytes::new()) },
                Write::Add { key: key(), amount: i64::MIN },
                Write::AddOwn { key: key(), amount: 1 },
                Write::Mark { key: key(), items: smallvec![u32::MAX, 1], taken: true },
                Write::MarkOwn { key: key(), items: smallvec![2], taken: false },
                Write::Remember { position: u32::MAX, dedup },
                Write::History(key()),
                Write::End(key()),
            ],
            slot: 255,
        }
    }

    #[test]
    fn an_action_reads_back_as_it_was_written_without_its_own_incarnation() {
        let (record, mut logged) = (record_of_every_part(), record_of_every_part());
        logged.tag.add(Point { index: 899, ..POINT });
        let read = Undecided { point: POINT, since: 0, bytes: &logged.encode(POINT) }.record();
        assert_eq!(format!("{read:?}"), format!("{record:?}"));
    }

    #[test]
    fn a_truncated_action_is_malformed_or_lacks_its_last_parts() {
        let bytes = record_of_every_part().encode(POINT);
        let count_parts = |bytes| {
            let mut parts = ActionView::of(bytes)?.parts;
            std::iter::from_fn(|| parts.try_next().transpose()).try_fold(0, |count, part| part.map(|_| count + 1))
        };
        assert_eq!(count_parts(&bytes).ok(), Some(9));
        let counts = (0..bytes.len()).filter_map(|length| count_parts(&bytes[..length]).ok());
        assert!(counts.eq(0..9));
    }
}
