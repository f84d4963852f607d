//! How an action is laid out in a log entry. A leader writes it there once, and every replica reads it where it lies.
//!
//! ```text
//! slot
//! run            whether it has one; then its home, incarnation and serial number
//! dependencies   their length; the rest of the origin; how many actions it built on, and their numbers; the points of its tag
//! parts          all the rest
//! ```
//!
//! Settling steps over the dependencies by their length. A point begins with twice its shard, plus one if it has the run's
//! incarnation, which is then left out. Greater numbers are free for another kind of point. An action refers to nothing else in its
//! entry, so its bytes can be moved as they are.

mod parts;
mod varint;

pub use parts::{Change, Part, PartBuffer, PartWriter, Parts, RowWrite};
pub(super) use varint::{put_with_length, take, take_bytes};

use super::{Origin, Record};
use crate::{Incarnation, Point, RunId, ShardId, Slot, speculation::Tag};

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
        let run = self.origin.map(|origin| origin.run);
        bytes.extend_from_slice(&[self.slot, run.is_some().into()]);
        if let Some(run) = run {
            varint::put(bytes, run.home.0);
            varint::put_wide(bytes, run.incarnation);
            varint::put(bytes, run.serial);
        }
        varint::put_with_length::<1>(bytes, |bytes| {
            if let Some(Origin { attempt, previous, listener, .. }) = self.origin {
                bytes.push(attempt);
                varint::put(bytes, previous.0);
                varint::put(bytes, listener.0);
            }
            varint::put(bytes, self.after.len() as u64);
            self.after.iter().for_each(|&number| varint::put(bytes, number));
            for point in self.tag.points().iter().filter(|point| !point.shares_incarnation_with(&own)) {
                let is_of_run = run.is_some_and(|run| run.incarnation == point.incarnation);
                varint::put(bytes, u64::from(point.shard.0) << 1 | u64::from(is_of_run));
                if !is_of_run {
                    varint::put_wide(bytes, point.incarnation);
                }
                varint::put(bytes, point.index);
            }
        });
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
    pub fn of(action: &'a [u8]) -> Result<ActionView<'a>, Malformed> {
        let (Outline { run, slot, parts }, mut dependencies) = Outline::split(action).ok_or(Malformed)?;
        let origin = run.map(|run| take_origin(run, &mut dependencies).ok_or(Malformed)).transpose()?;
        Ok(ActionView { origin, slot, parts })
    }
}

/// As much of an action as settling needs.
pub(super) struct Outline<'a> {
    pub run: Option<RunId>,
    pub slot: Slot,
    pub parts: Parts<'a>,
}

impl<'a> Outline<'a> {
    #[inline(always)]
    pub fn of(action: &'a [u8]) -> Result<Outline<'a>, Malformed> {
        Outline::split(action).map(|(outline, _)| outline).ok_or(Malformed)
    }

    /// Also gives the encoded dependencies.
    #[inline(always)]
    fn split(action: &'a [u8]) -> Option<(Outline<'a>, &'a [u8])> {
        let (&[slot, has_run], mut rest) = action.split_first_chunk()?;
        let bytes = &mut rest;
        let run = match has_run {
            0 => None,
            _ => Some(RunId {
                home: ShardId(varint::take(bytes)?),
                incarnation: varint::take_wide(bytes)?,
                serial: varint::take(bytes)?,
            }),
        };
        let dependencies = varint::take_bytes(bytes)?;
        Some((Outline { run, slot, parts: Parts(rest) }, dependencies))
    }
}

#[inline(always)]
fn take_origin(run: RunId, bytes: &mut &[u8]) -> Option<Origin> {
    let attempt = varint::take_byte(bytes)?;
    Some(Origin { run, attempt, previous: ShardId(varint::take(bytes)?), listener: ShardId(varint::take(bytes)?) })
}

/// What only a leader reads of an action.
pub(super) struct Dependencies<'a> {
    /// Of the run, or zero.
    incarnation: Incarnation,
    /// How many numbers of actions the `rest` begins with.
    count: usize,
    rest: &'a [u8],
}

impl<'a> Dependencies<'a> {
    #[inline(always)]
    pub fn of(action: &'a [u8]) -> Dependencies<'a> {
        let (Outline { run, .. }, mut rest) = Outline::split(action).expect(AS_ENCODED);
        let incarnation = run.map_or(0, |run| take_origin(run, &mut rest).expect(AS_ENCODED).run.incarnation);
        Dependencies { incarnation, count: varint::take(&mut rest).expect(AS_ENCODED), rest }
    }

    /// The numbers of the actions that it built on.
    #[inline]
    pub fn after(mut self) -> impl Iterator<Item = u64> {
        (0..self.count).map(move |_| varint::take(&mut self.rest).expect(AS_ENCODED))
    }

    /// The points of its tag.
    #[inline]
    pub fn points(mut self) -> impl Iterator<Item = Point> {
        (0..self.count).for_each(|_| _ = varint::take::<u64>(&mut self.rest).expect(AS_ENCODED));
        std::iter::from_fn(move || (!self.rest.is_empty()).then(|| self.take_point().expect(AS_ENCODED)))
    }

    #[inline(always)]
    fn take_point(&mut self) -> Option<Point> {
        let first: u32 = varint::take(&mut self.rest)?;
        let incarnation = if first & 1 == 1 { self.incarnation } else { varint::take_wide(&mut self.rest)? };
        Some(Point { shard: ShardId((first >> 1).try_into().ok()?), incarnation, index: varint::take(&mut self.rest)? })
    }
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
            tag: Tag::from(Point { shard: ShardId(1), ..POINT }).with(Point { incarnation: 1, ..POINT }).with(Point {
                shard: run.home,
                incarnation: run.incarnation,
                index: 7,
            }),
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
    fn an_outcome_is_written_as_its_dedup_record_is() {
        for outcome in [Ok(Bytes::new()), Ok(vec![1; 20_000].into()), Err(crate::Failure::new("no"))] {
            let (handler, mut direct, mut serialised) = (HandlerId(0x0102_0304), vec![], vec![]);
            PartWriter(&mut direct).outcome(300, handler, &outcome);
            PartWriter(&mut serialised).dedup_record(300, &DedupRecord::Done { handler, outcome });
            assert_eq!(direct, serialised);
        }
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
