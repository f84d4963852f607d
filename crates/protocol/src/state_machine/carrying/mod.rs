//! What a shard's log says about chains that are logged once: whom it may ask to carry its records, and what it carries for others.
//!
//! `docs/internals/log-once.md` has the rules. A new leader's [`close`] ends its lease.

mod close;

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use bytes::Bytes;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::{Incarnation, Micros, ShardId, codec, message::StampedRecord, speculation::Exceptions};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum CarryingChange {
    /// Records may be stamped for this carrier, once the entry has committed.
    Lease(ShardId),
    Retire(Vec<ShardId>),
    /// Other shards' encoded records, for which this entry stands. They take the next number of a line.
    Carry(Bytes),
    /// The lines before this number are dropped, but for those that are `kept`, which are in order.
    Release {
        below: u64,
        kept: Vec<u64>,
    },
    /// No later line carries a record of this shard from before this incarnation.
    Fence {
        shard: ShardId,
        below: Incarnation,
    },
    /// Every incarnation before this entry's has ended. The actions before this item were `rescued` from them.
    Close {
        rescued: Exceptions,
    },
}

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Carrying {
    /// The carriers that may hold records which this log lacks.
    pub lease: BTreeSet<ShardId>,
    /// No record from before this incarnation can be rescued any more.
    closed: Incarnation,
    pub rescued: Exceptions,
    fences: BTreeMap<ShardId, Incarnation>,
    pub lines: VecDeque<CarriedLine>,
    next_line: u64,
}

/// The records that came with one chain.
#[derive(Debug, Serialize, Deserialize)]
pub struct CarriedLine {
    pub number: u64,
    records: Bytes,
    /// When this replica first held it.
    #[serde(skip)]
    pub since: Micros,
}

impl CarriedLine {
    pub fn records(&self) -> impl Iterator<Item = StampedRecord<'_>> {
        StampedRecord::all_in(&self.records)
    }
}

impl Carrying {
    pub(super) fn apply(&mut self, change: CarryingChange, incarnation: Incarnation, now: Micros) {
        match change {
            CarryingChange::Lease(carrier) => _ = self.lease.insert(carrier),
            CarryingChange::Retire(carriers) => carriers.iter().for_each(|carrier| _ = self.lease.remove(carrier)),
            CarryingChange::Carry(records) => {
                self.lines.push_back(CarriedLine { number: self.next_line, records, since: now });
                self.next_line += 1;
            }
            CarryingChange::Release { below, kept } if kept.is_empty() => {
                while self.lines.pop_front_if(|line| line.number < below).is_some() {}
            }
            CarryingChange::Release { below, kept } => {
                self.lines.retain(|line| line.number >= below || kept.binary_search(&line.number).is_ok());
            }
            CarryingChange::Fence { shard, below } => _ = self.fences.insert(shard, below.max(self.fence_of(shard))),
            CarryingChange::Close { rescued } => {
                if !crate::mutant("once-9-announce-no-exceptions") {
                    self.rescued.append(rescued);
                }
                (self.lease, self.closed) = (BTreeSet::new(), incarnation);
            }
        }
    }

    /// The first incarnation of this shard whose records may still be carried.
    pub fn fence_of(&self, shard: ShardId) -> Incarnation {
        self.fences.get(&shard).copied().unwrap_or(0)
    }

    /// The encoded records of this shard that are held.
    pub fn records_of(&self, shard: ShardId) -> Bytes {
        let records = self.lines.iter().flat_map(CarriedLine::records).filter(|record| record.point.shard == shard);
        Vec::from_iter(records.map(|record| record.encoded)).concat().into()
    }

    /// For a restore. Every capture is durable in its own log, so nothing needs a rescue.
    pub fn keep_only_exceptions(&mut self) {
        let Carrying { rescued, .. } = std::mem::take(self);
        if !crate::mutant("once-9-restore-no-exceptions") {
            self.rescued = rescued;
        }
    }

    /// As a string of bytes, so that [`read`](Self::read) can tell a missing part from a malformed one.
    pub(super) fn write<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_bytes(&codec::encode(self))
    }

    /// A head of an earlier release ends before this part.
    pub(super) fn read<'a, D: Deserializer<'a>>(deserializer: D) -> Result<Carrying, D::Error> {
        let Ok(encoded) = <&[u8]>::deserialize(deserializer) else { return Ok(Carrying::default()) };
        codec::decode(encoded).map_err(serde::de::Error::custom)
    }
}
