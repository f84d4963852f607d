//! The rows of a run's streams: one for each event, and one index.
//!
//! They lie among the [past signals](super::succession), so they outlast the run's journal, follow a split, and expire.

use std::{collections::BTreeMap, ops::Range};

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::{Lifetime, succession::key_of_kept};
use crate::message::TryId;

/// Every action that writes an event also writes this, so a rollback takes both.
#[derive(Default, Serialize, Deserialize)]
pub struct StreamIndex {
    /// The ids of each stream's events.
    pub streams: BTreeMap<String, Range<u64>>,
    /// The latest try of each step under way that has emitted, by the step's position.
    pub tries: BTreeMap<u32, EmittingTry>,
}

#[derive(Serialize, Deserialize)]
pub struct EmittingTry {
    pub id: TryId,
    /// How many of its pieces have been taken, and whether the last was its end.
    pub pieces: u64,
    pub is_whole: bool,
    /// The id of its first item in each stream.
    pub firsts: BTreeMap<String, u64>,
}

impl StreamIndex {
    pub fn key(run: Lifetime) -> Bytes {
        key_of_kept(&("streams", run))
    }
}

/// Makes the keys of one stream's events, which lie side by side in their order.
pub struct EventKeys(Bytes);

impl EventKeys {
    pub fn new(run: Lifetime, stream: &str) -> EventKeys {
        EventKeys(key_of_kept(&("stream", run, stream)))
    }

    /// Every key among the endings' is text.
    pub fn of(&self, id: u64) -> Vec<u8> {
        [&self.0, format!("{id:016x}").as_bytes()].concat()
    }
}
