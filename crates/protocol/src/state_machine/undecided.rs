//! An action that is in the log and has no verdict yet.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::{Origin, Record};
use crate::{Micros, Point, codec, speculation::Tag};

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

impl Undecided {
    pub fn record(&self) -> Record {
        self.front()
    }

    pub fn replace_record(&mut self, record: &Record) {
        self.encoded = codec::encode(record);
    }

    /// Without the action's own point.
    pub fn tag(&self) -> Tag {
        self.front()
    }

    pub fn tag_and_origin(&self) -> (Tag, Option<Origin>) {
        self.front()
    }

    /// What anything that builds on this action depends on.
    pub fn full_tag(&self) -> Tag {
        self.tag().with(self.point)
    }

    /// Decodes the record's first fields.
    fn front<Fields: serde::de::DeserializeOwned>(&self) -> Fields {
        codec::decode(&self.encoded).expect("a leader of this format encoded it, and checksums have guarded it since")
    }
}
