//! An action that is in the log and has no verdict yet.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use super::{Origin, Record, Write};
use crate::{
    Micros, Point, Slot,
    codec::{self, DecodeError},
    prefetch,
    speculation::Tag,
};

const AS_ENCODED: &str = "a leader of this format encoded it, and checksums have guarded it since";

/// The record stays as the log has it. Most are looked at only once more, to be settled, and a thousand decoded ones
/// would push everything else out of the processor's cache.
#[derive(Debug, Serialize, Deserialize)]
pub struct Undecided {
    pub point: Point,
    pub(super) encoded: Bytes,
    /// When this replica first held it.
    #[serde(skip)]
    pub since: Micros,
}

/// A record without its tag, read where it lies. Every action is settled on three replicas, so that must copy nothing.
pub struct RecordView<'a> {
    pub origin: Option<Origin>,
    pub after: SmallVec<[u64; 2]>,
    pub slot: Slot,
    writes: &'a [u8],
}

impl Undecided {
    pub fn view(&self) -> RecordView<'_> {
        self.try_view().expect(AS_ENCODED)
    }

    pub(super) fn try_view(&self) -> Result<RecordView<'_>, DecodeError> {
        let mut rest = &self.encoded[..];
        let (_tag, origin, after, slot): (&[u8], _, _, _) = codec::take(&mut rest)?;
        Ok(RecordView { origin, after, slot, writes: rest })
    }

    pub fn prefetch(&self) {
        prefetch(&self.encoded);
    }

    /// A part of its [`view`](Self::view), without a copy.
    pub fn share(&self, part: &[u8]) -> Bytes {
        self.encoded.slice_ref(part)
    }

    pub fn size(&self) -> usize {
        self.encoded.len()
    }

    pub fn record(&self) -> Record {
        let RecordView { origin, after, slot, writes } = self.view();
        Record { tag: self.tag(), origin, after, slot, writes: decode_writes(writes).collect() }
    }

    pub fn replace_record(&mut self, record: &Record) {
        let mut encoded = vec![];
        record.append_to(&mut encoded);
        self.encoded = encoded.into();
    }

    /// Without the action's own point.
    pub fn tag(&self) -> Tag {
        let (_length, tag): (usize, _) = take(&mut &self.encoded[..]);
        tag
    }

    /// What anything that builds on this action depends on.
    pub fn full_tag(&self) -> Tag {
        self.tag().with(self.point)
    }
}

impl<'a> RecordView<'a> {
    /// Each with its encoding.
    pub fn writes(&self) -> impl Iterator<Item = (Write<&'a [u8]>, &'a [u8])> + use<'a> {
        self.try_writes().map(|write| write.expect(AS_ENCODED))
    }

    pub(super) fn try_writes(
        &self,
    ) -> impl Iterator<Item = Result<(Write<&'a [u8]>, &'a [u8]), DecodeError>> + use<'a> {
        let mut rest = self.writes;
        std::iter::from_fn(move || {
            let from = Some(rest).filter(|rest| !rest.is_empty())?;
            Some(codec::take(&mut rest).map(|write| (write, &from[..from.len() - rest.len()])))
        })
    }
}

pub(super) fn decode_writes(mut encoded: &[u8]) -> impl Iterator<Item = Write> {
    std::iter::from_fn(move || (!encoded.is_empty()).then(|| take(&mut encoded)))
}

fn take<'a, T: Deserialize<'a>>(bytes: &mut &'a [u8]) -> T {
    codec::take(bytes).expect(AS_ENCODED)
}
