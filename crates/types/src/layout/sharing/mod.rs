//! Shards that several services share, so that a node leads one Raft group for each busy thread.
//!
//! A service's keys are divided into *instances*, such as `cart/7`. An instance is either a shard by itself, or lies whole in
//! one of the *shared shards*, where its rows have its service's [`Prefix`]. The shared shards are one family in linear hashing,
//! so a split halves every instance in its shard. See `journal/shared-shards.md`.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet},
    num::NonZeroUsize,
};

use serde::{Deserialize, Serialize};

use super::{Layout, LayoutError, ServiceLayout, ShardLayout, Slot};
use crate::{NodeId, ShardId, row_key::Prefix};

/// Shared shards are named as if they were this service's. So a cluster with a service of that name has none.
pub const SHARED: &str = "shared";

/// The shards that services share. Empty in a cluster where each service has its own.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SharedShards {
    /// In the order of their numbers.
    pub shards: Vec<ShardId>,
    /// How many there were at first. The others were split from those.
    pub roots: usize,
}

/// One part of a service's keys.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Instance {
    /// Such as `seat-hold/4`.
    pub name: String,
    /// The shard that has all its keys.
    pub shard: ShardId,
}

impl ServiceLayout {
    /// Whether its instances lie in the shared shards.
    pub fn shares_shards(&self) -> bool {
        !self.instances.is_empty()
    }

    /// How many instances it began with.
    pub fn first_instance_count(&self) -> usize {
        if self.shares_shards() { self.instances.len() } else { self.roots }
    }
}

impl Layout {
    /// This new plan, with the instances that each node leads merged into `per_node` shards at most.
    ///
    /// No instance changes its nodes. A service keeps shards of its own if it `wants_own`, has nodes of its own, or is the
    /// only one that would share.
    pub fn with_shared_shards(self, per_node: NonZeroUsize, wants_own: impl Fn(&str) -> bool) -> Layout {
        assert!(self.version == 0 && self.shared_shards.shards.is_empty(), "only a new plan's shards can be merged");
        if self.service(SHARED).is_some() {
            return self;
        }
        let may_share = |(index, service): (usize, &ServiceLayout)| {
            index > 0 && Prefix::of_service(index).is_some() && service.is_shared && !wants_own(&service.name)
        };
        let shares = Vec::from_iter(self.services.iter().enumerate().map(may_share));
        let (Some(first), 2..) = (shares.iter().position(|&it| it), shares.iter().filter(|&&it| it).count()) else {
            return self;
        };
        let (merged, kept): (Vec<_>, Vec<_>) = self.shard_ids().partition(|&it| shares[self.shard(it).service]);

        let mut layout = Layout { shards: vec![], ..self.clone() };
        let mut new_ids = self.shard_ids().collect::<Vec<_>>();
        for old in kept {
            new_ids[usize::from(old.0)] = ShardId(layout.shards.len() as u16);
            layout.shards.push(self.shard(old).clone());
        }
        for (number, instances) in self.deal_to_threads(&merged, per_node.get()).into_iter().enumerate() {
            let shard = ShardId(layout.shards.len() as u16);
            instances.iter().for_each(|old| new_ids[usize::from(old.0)] = shard);
            let name = shared_shard_name(number);
            layout.shards.push(ShardLayout { name, service: first, number, ..self.shard(instances[0]).clone() });
            layout.shared_shards.shards.push(shard);
        }
        layout.shared_shards.roots = layout.shared_shards.shards.len();
        for (service, shares) in layout.services.iter_mut().zip(shares) {
            service.shards.iter_mut().for_each(|shard| *shard = new_ids[usize::from(shard.0)]);
            if shares {
                service.instances = service.shards.clone();
                service.shards.sort();
                service.shards.dedup();
                service.roots = service.shards.len();
            }
        }
        layout
    }

    /// Divides each node's instances among its threads, with partners together. Neighbours in the result are on different nodes.
    fn deal_to_threads(&self, instances: &[ShardId], threads: usize) -> Vec<Vec<ShardId>> {
        let mut led: BTreeMap<NodeId, Vec<ShardId>> = BTreeMap::new();
        instances.iter().for_each(|&it| led.entry(self.shard(it).founders[0]).or_default().push(it));
        let mut dealt = vec![];
        for instances in led.values() {
            let mut bundles = self.bundles(instances.iter().copied());
            bundles.sort_by_key(|bundle| Reverse(bundle.len()));
            let mut hands = vec![vec![]; threads.min(bundles.len())];
            for bundle in bundles {
                hands.iter_mut().min_by_key(|hand| hand.len()).expect("there is a thread").extend(bundle);
            }
            dealt.extend(hands.into_iter().enumerate());
        }
        dealt.sort_by_key(|&(thread, _)| thread);
        dealt.into_iter().map(|(_, hand)| hand).collect()
    }

    /// Splits shared shards, in the order of their numbers, until there are enough. The new shards have no nodes yet.
    pub(super) fn split_shared_shards(&mut self, are_enough: impl Fn(&Layout) -> bool) -> Result<(), LayoutError> {
        let SharedShards { shards, roots } = self.shared_shards.clone();
        for number in shards.len()..roots << Slot::BITS {
            if are_enough(self) {
                break;
            }
            let (shard, root) = (ShardId(super::growth::id_after(self.shards.len())?), shards[number % roots]);
            let (name, first) = (shared_shard_name(number), self.shard(root).service);
            self.shards.push(ShardLayout { name, service: first, number, founders: vec![], preferred: vec![] });
            self.shared_shards.shards.push(shard);
            self.services.iter_mut().filter(|it| it.instances.contains(&root)).for_each(|it| it.shards.push(shard));
        }
        Ok(())
    }

    /// Whether this is one of the shards that services share.
    pub fn is_shared_shard(&self, shard: ShardId) -> bool {
        self.services[self.shard(shard).service].shares_shards()
    }

    /// The services that have an instance in this shard.
    pub fn services_in(&self, shard: ShardId) -> impl Iterator<Item = &ServiceLayout> + Clone {
        let (first, root) = (self.shard(shard).service, self.root(shard));
        let is_shared = self.is_shared_shard(shard);
        let candidates = if is_shared { &self.services[first..] } else { &self.services[first..=first] };
        candidates.iter().filter(move |service| !is_shared || service.instances.contains(&root))
    }

    /// Whether any service in the shard passes the test.
    pub fn holds_any(&self, shard: ShardId, is_wanted: impl Fn(&str) -> bool) -> bool {
        self.services_in(shard).any(|service| is_wanted(&service.name))
    }

    /// The shards that have keys of the wanted services, each once and in order.
    pub fn shards_of(&self, is_wanted: impl Fn(&str) -> bool) -> Vec<ShardId> {
        let services = self.services[1..].iter().filter(|service| is_wanted(&service.name));
        BTreeSet::from_iter(services.flat_map(|service| &service.shards)).into_iter().copied().collect()
    }

    /// The roots among [those](Self::shards_of).
    pub fn roots_of(&self, is_wanted: impl Fn(&str) -> bool) -> Vec<ShardId> {
        self.shards_of(is_wanted).into_iter().filter(|&shard| self.parent(shard).is_none()).collect()
    }

    /// What the keys of the service's rows begin with. It is empty for a service with shards of its own, and for the built-in one.
    pub fn row_prefix(&self, service: &str) -> Prefix {
        self.place_if_sharing(service).and_then(Prefix::of_service).unwrap_or_default()
    }

    /// What tells the service's steps from those of others in the same shard.
    pub fn service_tag(&self, service: &str) -> crate::ServiceTag {
        crate::ServiceTag(self.place_if_sharing(service).map_or(0, |place| place as u8))
    }

    /// The service whose steps in this shard have this tag.
    pub fn service_tagged(&self, shard: ShardId, tag: crate::ServiceTag) -> &ServiceLayout {
        self.services.get(usize::from(tag.0)).filter(|it| it.shares_shards()).unwrap_or(self.service_of(shard))
    }

    fn place_if_sharing(&self, service: &str) -> Option<usize> {
        self.services.iter().position(|it| it.name == service && it.shares_shards())
    }

    /// The service's instances, in the order of their numbers. Those can have gaps until all shared shards have split alike.
    pub fn instances(&self, service: &ServiceLayout) -> Vec<Instance> {
        let numbered = |&shard: &ShardId| self.instance_numbers(service, shard).map(move |number| (number, shard));
        let mut all = Vec::from_iter(service.shards.iter().flat_map(numbered));
        all.sort_unstable();
        all.into_iter().map(|(number, shard)| Instance { name: format!("{}/{number}", service.name), shard }).collect()
    }

    /// The instances of all services, the coordinator's first.
    pub fn all_instances(&self) -> impl Iterator<Item = Instance> {
        self.services.iter().flat_map(|service| self.instances(service))
    }

    /// How many instances the service has.
    pub fn instance_count(&self, service: &ServiceLayout) -> usize {
        service.shards.iter().map(|&shard| self.instance_numbers(service, shard).count()).sum()
    }

    /// How many instances lie in the shard. Placement takes that for its load.
    pub fn weight_of(&self, shard: ShardId) -> usize {
        self.services_in(shard).map(|service| self.instance_numbers(service, shard).count()).sum()
    }

    /// The shard with this name, or the one in which the instance with this name lies.
    pub fn shard_named(&self, name: &str) -> Option<ShardId> {
        let of_instance = || {
            let instances = self.instances(self.service(name.split_once('/')?.0)?);
            instances.into_iter().find(|instance| instance.name == name).map(|instance| instance.shard)
        };
        self.shard_ids().find(|&shard| self.shard(shard).name == name).or_else(of_instance)
    }

    /// The instances that lie in this shard.
    pub fn instances_in(&self, shard: ShardId) -> impl Iterator<Item = Instance> {
        self.services_in(shard).flat_map(move |service| {
            let name = move |number| format!("{}/{number}", service.name);
            self.instance_numbers(service, shard).map(move |number| Instance { name: name(number), shard })
        })
    }

    /// How many instances the service had before the last split of a shared shard.
    pub fn instance_count_before_last_split(&self, service: &ServiceLayout) -> usize {
        let newest = self.shared_shards.shards.last().filter(|&shard| service.shards.contains(shard));
        self.instance_count(service) - newest.map_or(0, |&shard| self.instance_numbers(service, shard).count())
    }

    /// Those of the service's instances that lie in one of its shards.
    fn instance_numbers<'a>(
        &self,
        service: &'a ServiceLayout,
        shard: ShardId,
    ) -> impl Iterator<Item = usize> + use<'a> {
        let (root, number) = (self.root(shard), self.shard(shard).number);
        let own = (!service.shares_shards()).then_some(number);
        let offset = service.instances.len() * (number / self.family(shard).1);
        let in_root = service.instances.iter().enumerate().filter(move |(_, it)| **it == root);
        own.into_iter().chain(in_root.map(move |(first, _)| first + offset))
    }

    /// Whether the shared shards, and the services that share them, name one another rightly.
    pub(super) fn has_sound_sharing(&self) -> bool {
        let SharedShards { shards, roots } = &self.shared_shards;
        let Some(first) = self.services.iter().position(ServiceLayout::shares_shards) else {
            return shards.is_empty() && *roots == 0;
        };
        let is_numbered = |(number, &shard): (usize, &ShardId)| {
            self.has_shard(shard) && (self.shard(shard).service, self.shard(shard).number) == (first, number)
        };
        let is_sound_member = |(index, service): (usize, &ServiceLayout)| {
            let has_instance = |&(number, _): &(usize, &ShardId)| service.instances.contains(&shards[number % roots]);
            let own = shards.iter().enumerate().filter(has_instance);
            service.is_shared
                && Prefix::of_service(index).is_some()
                && service.instances.iter().all(|root| shards[..*roots].contains(root))
                && own.clone().map(|(_, shard)| shard).eq(&service.shards)
                && own.filter(|(number, _)| number < roots).count() == service.roots
        };
        first > 0
            && (1..=shards.len()).contains(roots)
            && shards.iter().enumerate().all(is_numbered)
            && self.services.iter().enumerate().filter(|(_, it)| it.shares_shards()).all(is_sound_member)
    }
}

fn shared_shard_name(number: usize) -> String {
    format!("{SHARED}/{number}")
}

#[cfg(test)]
mod tests;
