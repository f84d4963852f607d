//! The steps of a chain.

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::{HandlerId, ShardId, Slot};

/// Tells apart the services that share a shard. It is zero for a service that has its shards to itself, and never changes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ServiceTag(pub u8);

/// One step of a chain, and where it runs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "EncodedHop", into = "EncodedHop")]
pub struct Hop {
    pub handler: HandlerId,
    /// The key's root, until the chain is sent.
    pub shard: ShardId,
    pub slot: Slot,
    pub service: ServiceTag,
}

pub type Hops = SmallVec<[Hop; 10]>;

/// The service's tag shares a varint with the shard, so that a hop with a tag of zero has the bytes of folder format 14.
#[derive(Serialize, Deserialize)]
struct EncodedHop(HandlerId, u32, Slot);

impl From<Hop> for EncodedHop {
    fn from(Hop { handler, shard, slot, service }: Hop) -> EncodedHop {
        EncodedHop(handler, u32::from(service.0) << u16::BITS | u32::from(shard.0), slot)
    }
}

impl From<EncodedHop> for Hop {
    fn from(EncodedHop(handler, place, slot): EncodedHop) -> Hop {
        Hop { handler, shard: ShardId(place as u16), slot, service: ServiceTag((place >> u16::BITS) as u8) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::codec;

    #[test]
    fn a_hop_that_was_stored_without_a_service_tag_has_tag_zero() {
        let hop = Hop { handler: HandlerId(7), shard: ShardId(u16::MAX), slot: 3, service: ServiceTag(0) };
        assert_eq!(codec::encode(&hop), codec::encode(&(hop.handler, hop.shard, hop.slot)));
        for hop in [hop, Hop { service: ServiceTag(u8::MAX), ..hop }] {
            assert_eq!(codec::decode::<Hop>(&codec::encode(&hop)).unwrap(), hop);
        }
    }
}
