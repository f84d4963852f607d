//! Where a chain goes, and a digest of that for replay to compare.

use smallvec::SmallVec;
use xxhash_rust::xxh3::xxh3_64;

use crate::{
    HandlerId, Hop, Hops, Keys, ServiceTag, ShardId,
    step_keys::{KeysBuilder, carried_part},
    value::Reader,
};

/// How to read what a step is sent.
#[derive(Clone, Copy, Debug)]
pub(crate) enum InputType {
    Step(Reader),
    /// The value is inside a [`ChildStep`](super::ChildStep).
    Child(Reader),
}

/// A step's service, as a hop names it for one key: the key's root shard, and the service's tag there.
pub(super) type Service = (ShardId, ServiceTag);

/// Whose rows a step can reach: its service, and a hash of its key.
pub(super) type Owner = (Service, u64);

/// Those of a chain's steps.
pub(super) fn owners(hops: &[Hop], keys: &Keys) -> impl Iterator<Item = Owner> {
    hops.iter().zip(keys.iter()).map(|(hop, key)| ((hop.shard, hop.service), xxh3_64(key.as_bytes())))
}

/// One step, with its key. A hop alone cannot tell apart two keys that share a slot.
#[derive(Clone)]
pub(super) struct Target {
    pub hop: Hop,
    pub input_type: InputType,
    /// With room for a UUID.
    key: SmallVec<[u8; 40]>,
    key_hash: u64,
}

impl Target {
    pub fn new(hop: Hop, key: &str, input_type: InputType) -> Target {
        Target {
            hop,
            input_type,
            key: SmallVec::from_slice(carried_part(key).as_bytes()),
            key_hash: xxh3_64(key.as_bytes()),
        }
    }

    pub fn key(&self) -> &[u8] {
        &self.key
    }

    /// It keeps its shard, and what a replay compares.
    pub fn set_key(&mut self, key: &[u8]) {
        self.key = SmallVec::from_slice(key);
    }

    pub fn owner(&self) -> Owner {
        ((self.hop.shard, self.hop.service), xxh3_64(&self.key))
    }
}

#[derive(Clone, Default)]
pub(super) struct Route {
    pub hops: Hops,
    pub keys: KeysBuilder,
    /// Of each step's handler and key, in order.
    pub digest: u64,
    /// That of the first step.
    pub input_type: Option<InputType>,
}

impl Route {
    pub fn push(&mut self, &Target { hop, input_type, ref key, key_hash }: &Target) {
        self.push_step((hop, key_hash), key, input_type);
    }

    /// The key must be a [`carried_part`], and its hash that of the whole.
    #[inline]
    pub fn push_step(&mut self, (hop, key_hash): (Hop, u64), key: &[u8], input_type: InputType) {
        self.input_type.get_or_insert(input_type);
        let key_hash = if crate::mutant("replay-ignores-keys") { 0 } else { key_hash };
        self.digest =
            (self.digest ^ key_hash ^ u64::from(hop.handler.0)).wrapping_mul(0x9e37_79b9_7f4a_7c15).rotate_left(29);
        self.hops.push(hop);
        self.keys.push(key);
    }

    /// Another step for the service and key of the last, whose key has this length and hash.
    pub fn beside_last(&self, (length, key_hash): (usize, u64), handler: HandlerId, input_type: InputType) -> Target {
        let hop = Hop { handler, ..*self.hops.last().expect("the route has a step") };
        Target { hop, input_type, key: SmallVec::from_slice(self.keys.last(length)), key_hash }
    }

    pub fn owners(&self) -> Vec<Owner> {
        owners(&self.hops, &self.keys.build()).collect()
    }

    /// Leaves out the first steps. The input of the rest then comes from the journal, so no type need read it.
    pub fn skip(&mut self, steps: usize) {
        if steps > 0 {
            self.hops.drain(..steps);
            self.keys.skip(steps);
            self.digest = self.digest.wrapping_add(steps as u64);
            self.input_type = Some(InputType::Step(Reader::of::<serde_json::Value>()));
        }
    }
}

impl From<&Target> for Route {
    fn from(target: &Target) -> Route {
        let mut route = Route::default();
        route.push(target);
        route
    }
}
