//! Which shard owns a key, in a service that may have grown.
//!
//! This is linear hashing. A key's hash picks one of the service's first shards, its *root*, and a *slot* within it.
//! Among shared shards the hash picks one of the service's first instances, and the root is the shard of that.
//! A shard splits by giving away the slots that have the next bit set, so a key only ever moves down a family tree.

use super::{Layout, ServiceLayout};
use crate::{HandlerId, Hop, ServiceTag, ShardId};

/// The byte of a key's hash that says where the key goes when its shard splits.
pub type Slot = u8;

/// How many bits of a slot a shard has been told apart by. It goes up by one with each split.
pub type Depth = u8;

/// The slots that end in certain bits.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Slots {
    mask: u8,
    bits: u8,
}

impl Slots {
    /// Whether it ends in these bits.
    pub fn contains(self, slot: Slot) -> bool {
        slot & self.mask == self.bits
    }

    /// Those that a shard with these gives away in its next split.
    pub fn second_half(self) -> Slots {
        let next_bit = self.mask.wrapping_add(1);
        Slots { mask: self.mask | next_bit, bits: self.bits | next_bit }
    }

    /// The one slot that a shard never gives away.
    pub fn anchor(self) -> Slot {
        self.bits
    }
}

/// The number of the key's root among the `roots` that its service began with, and its slot.
fn root_and_slot(hash: u64, roots: usize) -> (usize, Slot) {
    ((hash % roots as u64) as usize, (hash / roots as u64) as Slot)
}

fn hash_of(key: &str) -> u64 {
    xxhash_rust::xxh3::xxh3_64(key.as_bytes())
}

/// In a shared shard a key has one slot for all services, whatever their numbers of instances.
fn shared_slot(hash: u64) -> Slot {
    (hash >> (u64::BITS - Slot::BITS)) as Slot
}

/// The number of the shard that has a root's slot, in a family that began with `roots` and has grown to `shards`.
fn owner_number(root: usize, slot: Slot, roots: usize, shards: usize) -> usize {
    let owner_at = |depth: u32| root + roots * (usize::from(slot) % (1 << depth));
    (0..=Slot::BITS).map(owner_at).take_while(|&number| number < shards).last().unwrap_or(root)
}

/// Which of a service's `shards` owns `key`, if it never grew. A client can use it to go straight to the owner.
pub fn shard_number(key: &str, shards: usize) -> usize {
    root_and_slot(hash_of(key), shards).0
}

/// Which shard owns `key` once a service that began with `roots` has grown to `shards`.
pub fn grown_shard_number(key: &str, roots: usize, shards: usize) -> usize {
    let (root, slot) = root_and_slot(hash_of(key), roots);
    owner_number(root, slot, roots, shards)
}

/// Like [`grown_shard_number`], for a service that shares shards.
pub fn shared_instance_number(key: &str, first: usize, instances: usize) -> usize {
    owner_number(shard_number(key, first), shared_slot(hash_of(key)), first, instances)
}

impl ServiceLayout {
    /// The number of the key's instance among those that the service began with, that instance's root, and the key's slot.
    fn locate(&self, key: &str) -> (usize, ShardId, Slot) {
        self.locate_hash(hash_of(key))
    }

    #[inline]
    fn locate_hash(&self, hash: u64) -> (usize, ShardId, Slot) {
        if self.shares_shards() {
            let instance = (hash % self.instances.len() as u64) as usize;
            (instance, self.instances[instance], shared_slot(hash))
        } else {
            let (root, slot) = root_and_slot(hash, self.roots);
            (root, self.shards[root], slot)
        }
    }
}

impl Layout {
    /// The shard of `service` that owns `key` once every split in this layout is done, if there is such a service.
    pub fn shard_of(&self, service: &str, key: &str) -> Option<ShardId> {
        let (_, root, slot) = self.service(service)?.locate(key);
        Some(self.owner_of(root, slot))
    }

    /// The number of the service's instance that has `key` once every split in this layout is done.
    pub fn instance_of(&self, service: &str, key: &str) -> Option<usize> {
        let service = self.service(service)?;
        let (first, root, slot) = service.locate(key);
        let splits = self.shard(self.owner_of(root, slot)).number / self.family(root).1;
        Some(first + service.first_instance_count() * splits)
    }

    /// The shard that has a root's slot once every split in this layout is done.
    pub fn owner_of(&self, root: ShardId, slot: Slot) -> ShardId {
        let (shards, roots) = self.family(root);
        if shards.len() == roots {
            root
        } else {
            shards[owner_number(self.shard(root).number, slot, roots, shards.len())]
        }
    }

    /// The shards that are numbered with this one, which are its service's or the shared ones, and how many of them are roots.
    pub(super) fn family(&self, shard: ShardId) -> (&[ShardId], usize) {
        match self.service_of(shard) {
            service if service.shares_shards() => (&self.shared_shards.shards, self.shared_shards.roots),
            service => (&service.shards, service.roots),
        }
    }

    /// The key's root and slot. They never change, so a workflow's code sees nothing of a split.
    pub fn address_of(&self, service: &str, key: &str) -> Option<(ShardId, Slot)> {
        let host = || self.service(crate::host_of(key)).filter(|_| service == crate::BUILT_IN_SERVICE);
        let (_, root, slot) = self.service(service).or_else(host)?.locate(key);
        Some((root, slot))
    }

    /// The step's hop, with the key's [address](Self::address_of), and the key's hash.
    #[doc(hidden)]
    pub fn hop_of(&self, (service, handler): (&str, HandlerId), key: &str) -> Option<(Hop, u64)> {
        let hash = hash_of(key);
        // Few names have both the length and the first letter of another.
        let is_named = |it: &ServiceLayout| it.name.bytes().next() == service.bytes().next() && it.name == service;
        let (shard, slot, tag) = match self.services.iter().position(is_named) {
            Some(place) => {
                let (_, root, slot) = self.services[place].locate_hash(hash);
                (root, slot, if self.services[place].shares_shards() { place as u8 } else { 0 })
            }
            None => self.address_of(service, key).map(|(root, slot)| (root, slot, 0))?,
        };
        Some((Hop { handler, shard, slot, service: ServiceTag(tag) }, hash))
    }

    /// The key's slot in this shard.
    pub fn slot_of(&self, shard: ShardId, key: &str) -> Slot {
        self.service_of(shard).locate(key).2
    }

    /// What a shard owns at this depth. At depth zero a root owns all, and any other shard nothing yet.
    pub fn slots(&self, shard: ShardId, depth: Depth) -> Slots {
        let bits = (self.shard(shard).number / self.family(shard).1) as u8;
        Slots { mask: ((1u16 << depth.min(8)) - 1) as u8, bits }
    }

    /// The shard that this one is split from, and the depth that the parent has until then.
    pub fn parent(&self, shard: ShardId) -> Option<(ShardId, Depth)> {
        let ((shards, roots), number) = (self.family(shard), self.shard(shard).number);
        let depth = (number / roots).checked_ilog2()?;
        Some((shards[number - (roots << depth)], depth as Depth))
    }

    /// The shard that this one was itself, or through its ancestors, split from.
    pub fn root(&self, shard: ShardId) -> ShardId {
        let (shards, roots) = self.family(shard);
        shards[self.shard(shard).number % roots]
    }

    /// The shards that this one has split off by the time that it has this depth, oldest first.
    pub fn children(&self, shard: ShardId, depth: Depth) -> impl Iterator<Item = ShardId> {
        let born_at = self.parent(shard).map_or(0, |(_, depth)| depth + 1);
        (born_at..depth).filter_map(move |depth| self.child(shard, depth))
    }

    /// The child that took this slot from a shard that now has this depth, if one did.
    pub fn heir(&self, shard: ShardId, depth: Depth, slot: Slot) -> Option<ShardId> {
        let Slots { mask, bits } = self.slots(shard, depth);
        let parted_at = ((slot ^ bits) & mask).trailing_zeros() as Depth;
        // A slot that parts from the shard's own bits was never its to give.
        (parted_at < depth && bits >> parted_at == 0).then(|| self.child(shard, parted_at))?
    }

    fn child(&self, shard: ShardId, depth: Depth) -> Option<ShardId> {
        let (shards, roots) = self.family(shard);
        shards.get(self.shard(shard).number + (roots << depth.min(8))).copied()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn keys() -> impl Iterator<Item = String> {
        (0..2_000).map(|number| format!("key{number}"))
    }

    #[test]
    fn one_more_shard_takes_keys_from_its_parent_alone() {
        for shards in 3..30 {
            let parent = shards - (3 << (shards / 3usize).ilog2());
            let moves =
                keys().map(|key| (grown_shard_number(&key, 3, shards), grown_shard_number(&key, 3, shards + 1)));
            let moved: Vec<_> = moves.filter(|(before, after)| before != after).collect();
            assert!(!moved.is_empty() && moved.iter().all(|&moved| moved == (parent, shards)), "{shards}");
        }
    }

    #[test]
    fn a_service_that_has_doubled_is_as_one_that_began_at_that_size() {
        for shards in [3, 6, 12, 768] {
            assert!(keys().all(|key| grown_shard_number(&key, 3, shards) == shard_number(&key, shards)), "{shards}");
        }
    }
}
