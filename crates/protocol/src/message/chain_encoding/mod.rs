//! How a chain and its result are encoded for a link. A checkout crosses up to ten links, so this is written by hand.
//!
//! ```text
//! a chain    header, keys, input, kin, stamped records       its header: trail, counts, watermark, and eight bytes for each hop that remains
//! a result   header, outcome, kin, stamped records           its header: trail, counts, and the last step
//! ```
//!
//! Serde sees a header as one string of bytes, and only [`Kin`] and a failure go through it field by field. An incarnation takes five
//! bytes, so each that is likely to repeat an earlier one is sent as its difference from that.

mod numbers;

use bytes::Bytes;
use serde::{Deserialize, Deserializer, Serialize, Serializer, de::Error as _};

use self::numbers::{LONGEST, Reader, Writer};
use super::{ActionCount, ChainResult, Handoff, Hop, Hops, Keys, Kin, Return, StampedRecord, Tag, Trail};
use crate::{Failure, HandlerId, Incarnation, Point, RunId, ServiceTag, ShardId};

/// For all of a header but its points and hops.
const FIXED_BYTES: usize = 19 * LONGEST;
const POINT_BYTES: usize = 3 * LONGEST;
const HOP_BYTES: usize = 8;
/// A header that may be longer is built on the heap.
const USUAL_BYTES: usize = 512;

/// Lends the header that `fill` writes after the trail.
#[inline(always)]
fn with_header<R>(trail: &Trail, hops: usize, fill: impl FnOnce(&mut Writer), send: impl FnOnce(&[u8]) -> R) -> R {
    let room = FIXED_BYTES + trail.tag.points().len() * POINT_BYTES + hops * HOP_BYTES;
    let buffer: &mut [u8] = if room <= USUAL_BYTES { &mut [0; USUAL_BYTES] } else { &mut vec![0; room] };
    let mut header = Writer::new(buffer);
    write_trail(trail, &mut header);
    fill(&mut header);
    send(header.finish())
}

#[inline(always)]
fn write_trail(trail: &Trail, header: &mut Writer) {
    let &Trail {
        run,
        position,
        ref tag,
        previous,
        action_count,
        listener,
        announced,
        tier,
        goes_first,
        kin: _,
        stamped: _,
        home_commit,
        attempt,
        discarded,
        sent_at,
        outside,
    } = trail;
    header.number(run.home.0);
    header.number(run.incarnation);
    header.number(run.serial);
    header.number(position);
    header.number(previous.0);
    header.number(listener.0);
    header.number(u32::from_le_bytes([u8::from(announced) | u8::from(goes_first) << 1, tier, attempt, 0]));
    header.number(discarded);
    header.number(outside);
    header.number(home_commit);
    header.number(action_count.incarnation ^ likely_incarnation(previous, [run]));
    header.number(action_count.actions);
    header.number(tag.points().len() as u64);
    let sender = RunId { home: previous, incarnation: action_count.incarnation, serial: 0 };
    for point in tag.points() {
        header.number(point.shard.0);
        header.number(point.incarnation ^ likely_incarnation(point.shard, [run, sender]));
        header.number(point.index);
    }
    header.fixed(sent_at.to_le_bytes());
}

/// Fills all but its kin and its stamped records.
#[inline(always)]
fn read_trail(header: &mut Reader, trail: &mut Trail) -> Option<()> {
    let run = RunId { home: ShardId(header.number()?), incarnation: header.number()?, serial: header.number()? };
    (trail.run, trail.position) = (run, header.number()?);
    (trail.previous, trail.listener) = (ShardId(header.number()?), ShardId(header.number()?));
    let [flags, tier, attempt, _] = u32::to_le_bytes(header.number()?);
    (trail.announced, trail.goes_first, trail.tier, trail.attempt) = (flags & 1 != 0, flags & 2 != 0, tier, attempt);
    (trail.discarded, trail.outside, trail.home_commit) = (header.number()?, header.number()?, header.number()?);
    let incarnation = header.number::<u64>()? ^ likely_incarnation(trail.previous, [run]);
    trail.action_count = ActionCount { incarnation, actions: header.number()? };
    let sender = RunId { home: trail.previous, incarnation, serial: 0 };
    for _ in 0..header.number::<usize>()? {
        let shard = ShardId(header.number()?);
        let incarnation = header.number::<u64>()? ^ likely_incarnation(shard, [run, sender]);
        trail.tag.push_distinct(Point { shard, incarnation, index: header.number()? });
    }
    trail.sent_at = u32::from_le_bytes(header.fixed()?);
    Some(())
}

/// That of the first of the `known` runs whose home this shard is, or else zero.
#[inline(always)]
fn likely_incarnation<const N: usize>(shard: ShardId, known: [RunId; N]) -> Incarnation {
    known.iter().find(|run| run.home == shard).map_or(0, |run| run.incarnation)
}

/// A chain is decoded straight into its allocation, which begins with this.
#[inline(always)]
fn blank_trail(kin: Option<Box<Kin>>, records: &[u8]) -> Trail {
    let (shard, mut stamped) = (ShardId(0), vec![]);
    if !records.is_empty() {
        stamped.reserve(records.len() + StampedRecord::USUAL_ROOM);
        stamped.extend_from_slice(records);
    }
    Trail {
        run: RunId { home: shard, incarnation: 0, serial: 0 },
        position: 0,
        tag: Tag::default(),
        stamped,
        home_commit: 0,
        previous: shard,
        action_count: ActionCount { incarnation: 0, actions: 0 },
        listener: shard,
        announced: false,
        tier: 0,
        goes_first: false,
        kin,
        attempt: 0,
        discarded: 0,
        sent_at: 0,
        outside: 0,
    }
}

impl Serialize for Handoff {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let Handoff { trail, ahead, keys, input, watermark, .. } = self;
        debug_assert_eq!(watermark.home, trail.run.home);
        let fill = |header: &mut Writer| {
            header.number(u64::from(self.resends) << 32 | u64::from(self.done));
            header.number(self.bytes_handed_on);
            header.number(watermark.incarnation ^ trail.run.incarnation);
            header.number(watermark.serial ^ trail.run.serial);
            for &Hop { handler, shard, slot, service } in ahead {
                let place = u32::from(shard.0) | u32::from(slot) << 16 | u32::from(service.0) << 24;
                header.fixed((u64::from(place) << 32 | u64::from(handler.0)).to_le_bytes());
            }
        };
        let stamped = serde_bytes::Bytes::new(&trail.stamped);
        let send =
            |header: &[u8]| (serde_bytes::Bytes::new(header), keys, input, &trail.kin, stamped).serialize(serializer);
        with_header(trail, ahead.len(), fill, send)
    }
}

impl<'de> Deserialize<'de> for Box<Handoff> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Box<Handoff>, D::Error> {
        let (header, keys, input, kin, stamped): (&[u8], Keys, Bytes, _, _) = Deserialize::deserialize(deserializer)?;
        let no_run = RunId { home: ShardId(0), incarnation: 0, serial: 0 };
        let mut chain =
            Box::write(Box::new_uninit(), Handoff::new(blank_trail(kin, stamped), (Hops::new(), keys), input, no_run));
        read_chain(&mut Reader(header), &mut chain).ok_or_else(|| D::Error::custom("a malformed chain"))?;
        Ok(chain)
    }
}

/// A chain has at least one hop, which gives its last number the bytes that the reader needs.
fn read_chain(header: &mut Reader, chain: &mut Handoff) -> Option<()> {
    read_trail(header, &mut chain.trail)?;
    let (counts, run) = (header.number::<u64>()?, chain.trail.run);
    (chain.done, chain.resends, chain.bytes_handed_on) = (counts as u32, (counts >> 32) as u8, header.number()?);
    let (incarnation, serial) = (header.number::<u64>()? ^ run.incarnation, header.number::<u64>()? ^ run.serial);
    chain.watermark = RunId { incarnation, serial, ..run };
    let (hops, []) = header.0.as_chunks::<HOP_BYTES>() else { return None };
    chain.ahead.extend(hops.iter().map(|&hop| {
        let word = u64::from_le_bytes(hop);
        let (handler, shard) = (HandlerId(word as u32), ShardId((word >> 32) as u16));
        Hop { handler, shard, slot: (word >> 48) as u8, service: ServiceTag((word >> 56) as u8) }
    }));
    Some(())
}

impl Serialize for Return {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let Return { trail, result: ChainResult { succeeded, bytes_handed_on, last, outcome } } = self;
        let fill = |header: &mut Writer| {
            header.number(*succeeded);
            header.fixed(bytes_handed_on.to_le_bytes());
            header.fixed(last.0.to_le_bytes());
        };
        with_header(trail, 0, fill, |header| {
            (serde_bytes::Bytes::new(header), outcome, &trail.kin, serde_bytes::Bytes::new(&trail.stamped))
                .serialize(serializer)
        })
    }
}

impl<'de> Deserialize<'de> for Box<Return> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Box<Return>, D::Error> {
        let (header, outcome, kin, stamped): (&[u8], Result<Bytes, Failure>, _, _) =
            Deserialize::deserialize(deserializer)?;
        let result = ChainResult { succeeded: 0, bytes_handed_on: 0, last: HandlerId(0), outcome };
        let mut back = Box::write(Box::new_uninit(), Return { trail: blank_trail(kin, stamped), result });
        read_return(&mut Reader(header), &mut back).ok_or_else(|| D::Error::custom("a malformed result"))?;
        Ok(back)
    }
}

fn read_return(header: &mut Reader, Return { trail, result }: &mut Return) -> Option<()> {
    read_trail(header, trail)?;
    result.succeeded = header.number()?;
    result.bytes_handed_on = u32::from_le_bytes(header.fixed()?);
    result.last = HandlerId(u32::from_le_bytes(header.fixed()?));
    header.0.is_empty().then_some(())
}

#[cfg(test)]
mod tests {
    use fastrand::Rng;

    use super::*;
    use crate::codec;

    /// Half of the time it is the same for all, and otherwise of any width.
    fn number(dice: &mut Rng, usual: u64) -> u64 {
        if dice.bool() { usual } else { dice.u64(..) >> dice.u32(..64) }
    }

    fn any_chain(dice: &mut Rng, usual: u64) -> Handoff {
        let (points, hops, flags) = (dice.usize(..30), dice.usize(1..100), dice.u8(..));
        let mut any = || number(dice, usual);
        let run = RunId { home: ShardId(any() as u16), incarnation: any(), serial: any() };
        let trail = Trail {
            run,
            position: any() as u32,
            tag: (0..points)
                .map(|_| Point { shard: ShardId(any() as u16), incarnation: any(), index: any() })
                .collect(),
            stamped: vec![flags; points],
            home_commit: points as u64,
            previous: ShardId(any() as u16),
            action_count: ActionCount { incarnation: any(), actions: any() },
            listener: ShardId(any() as u16),
            announced: flags & 1 != 0,
            tier: any() as u8,
            goes_first: flags & 2 != 0,
            kin: (flags & 4 != 0).then(|| Kin::of_run(run)),
            attempt: any() as u8,
            discarded: any(),
            sent_at: any() as u32,
            outside: any() as u32,
        };
        let hop = |_| {
            let (handler, shard) = (HandlerId(any() as u32), ShardId(any() as u16));
            Hop { handler, shard, slot: any() as u8, service: ServiceTag(any() as u8) }
        };
        let route = ((0..hops).map(hop).collect(), Keys::single("ada"));
        let chain = Handoff::new(trail, route, "{}".into(), RunId { incarnation: any(), serial: any(), ..run });
        Handoff { done: any() as u32, bytes_handed_on: any() as u32, resends: any() as u8, ..chain }
    }

    #[test]
    fn chain_and_result_with_numbers_of_any_width_decode_as_they_were() {
        for seed in 0..3_000 {
            let chain = any_chain(&mut Rng::with_seed(seed), [0, 5, u64::MAX][seed as usize % 3]);
            let decoded: Box<Handoff> = codec::decode(&codec::encode(&chain)).unwrap();
            assert_eq!(format!("{decoded:?}"), format!("{chain:?}"));

            let outcome = if seed % 2 == 0 { Ok(chain.input) } else { Err(Failure::new("no")) };
            let (succeeded, bytes_handed_on, last) = (chain.done, chain.bytes_handed_on, chain.ahead[0].handler);
            let back = Return { trail: chain.trail, result: ChainResult { succeeded, bytes_handed_on, last, outcome } };
            let decoded: Box<Return> = codec::decode(&codec::encode(&back)).unwrap();
            assert_eq!(format!("{decoded:?}"), format!("{back:?}"));
        }
    }

    #[test]
    fn header_that_is_cut_short_is_malformed_or_lacks_whole_hops() {
        let chain = any_chain(&mut Rng::with_seed(1), 5);
        let encoded = codec::encode(&chain);
        let (header, rest) = postcard::take_from_bytes::<&[u8]>(&encoded).unwrap();
        let decode = |length| codec::decode::<Box<Handoff>>(&[&codec::encode(&header[..length]), rest].concat()).ok();
        assert!((0..=header.len()).filter_map(decode).map(|chain| chain.ahead.len()).eq(1..=chain.ahead.len()));
    }
}
