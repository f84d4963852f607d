//! What one node knows of the fates of all shards' points.
//!
//! Only a shard's own log decides a fate, and a fate never changes. So it does not matter who passes one on, how
//! late, or in what order.

use std::{collections::BTreeMap, num::NonZeroU64};

use serde::{Deserialize, Deserializer, Serialize};
use smallvec::SmallVec;

use super::{Exceptions, Point, Tag};
use crate::{
    Depth, Incarnation, Layout, NodeId, ShardId,
    log::{EntryId, Members},
};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fate {
    Durable,
    Undecided,
    /// Names a point that was lost.
    Lost(Point),
}

impl Fate {
    pub fn is_lost(self) -> bool {
        matches!(self, Fate::Lost(_))
    }
}

/// A shard's whole history, as told by a leader that has committed an entry of its own.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShardDescriptor {
    pub shard: ShardId,
    /// Zero if no leader has been heard of.
    pub incarnation: Incarnation,
    pub leader: NodeId,
    pub members: Members,
    /// The last durable index of each earlier incarnation. One that is not listed left nothing durable.
    pub cuts: Vec<(Incarnation, u64)>,
    /// Says which splits of this shard are durable.
    pub depth: Depth,
    #[serde(deserialize_with = "none_if_missing")]
    pub rescued: Exceptions,
}

/// A coordinator's note of an earlier release ends before this field.
fn none_if_missing<'a, D: Deserializer<'a>>(deserializer: D) -> Result<Exceptions, D::Error> {
    Ok(Exceptions::deserialize(deserializer).unwrap_or_default())
}

impl ShardDescriptor {
    /// Whether it says only what every node assumes: that the shard is where it was founded, and has lost nothing.
    pub(crate) fn is_expected(&self) -> bool {
        let is_in_place = self.members.version == EntryId::default() && self.leader == self.members.voters[0];
        is_in_place && self.cuts.is_empty() && self.depth == 0
    }

    pub(crate) fn fits(&self, layout: &Layout) -> bool {
        layout.has_shard(self.shard)
            && layout.has_node(self.leader)
            && self.members.fits(layout)
            && self.incarnation < EntryId::LIMIT
    }
}

struct Known {
    descriptor: ShardDescriptor,
    /// How far each incarnation from the descriptor's onward is known durable.
    durable: SmallVec<[(Incarnation, u64); 1]>,
    /// The value of [`Fates::version`] when the descriptor last changed.
    version: u64,
}

#[derive(Default)]
pub struct Fates {
    shards: Vec<Known>,
    /// For each shard, the point last learnt durable, as long as its incarnation is not known to have ended. Nearly every question
    /// is about that incarnation, and these lie close together.
    latest: Vec<Option<(NonZeroU64, u64)>>,
    version: u64,
    /// The shards whose descriptor has changed, by the version of the last change.
    changes: BTreeMap<u64, ShardId>,
    /// Those changes that peers may not have heard of yet.
    gossip: BTreeMap<u64, ShardId>,
    /// Shards with more known durable, since this was last emptied.
    pub advanced: Vec<ShardId>,
    /// Shards with a new incarnation, and so with new cuts, since this was last emptied.
    pub succeeded: Vec<ShardId>,
}

impl Fates {
    pub fn grow(&mut self, layout: &Layout) {
        let known = |shard| {
            let members = Members::founding(layout, shard);
            let (leader, cuts, rescued) = (members.voters[0], vec![], Exceptions::default());
            let descriptor = ShardDescriptor { shard, incarnation: 0, leader, members, cuts, depth: 0, rescued };
            Known { descriptor, durable: SmallVec::new(), version: 0 }
        };
        self.shards.extend(layout.shard_ids().skip(self.shards.len()).map(known));
        self.latest.resize(self.shards.len(), None);
    }

    #[inline]
    pub fn of_point(&self, point: Point) -> Fate {
        match self.latest[usize::from(point.shard.0)] {
            Some((incarnation, durable)) if incarnation.get() == point.incarnation => {
                if point.entry().index <= durable { Fate::Durable } else { Fate::Undecided }
            }
            _ => self.of_any_point(point),
        }
    }

    fn of_any_point(&self, point: Point) -> Fate {
        let known = &self.shards[usize::from(point.shard.0)];
        let has_ended = point.incarnation < known.descriptor.incarnation;
        let reaches = if has_ended { &known.descriptor.cuts[..] } else { &known.durable[..] };
        let later_counts = crate::mutant("notice-vouches-for-any-incarnation") && !has_ended;
        match reaches.iter().rfind(|(it, _)| *it == point.incarnation || (later_counts && *it > point.incarnation)) {
            Some(&(_, durable)) if point.entry().index <= durable => Fate::Durable,
            _ if has_ended && known.descriptor.rescued.contains(point) => Fate::Durable,
            _ if has_ended => Fate::Lost(point.entry()),
            _ => Fate::Undecided,
        }
    }

    /// Lost if any point is, and durable if all are.
    pub fn of(&self, tag: &Tag) -> Fate {
        let mut all = Fate::Durable;
        for &point in tag.points() {
            match self.of_point(point) {
                Fate::Durable => {}
                Fate::Undecided => all = Fate::Undecided,
                lost => return lost,
            }
        }
        all
    }

    /// Drops the points known durable, and gives the fate of the rest.
    #[inline]
    pub fn prune(&self, tag: &mut Tag) -> Fate {
        let mut rest = Fate::Durable;
        tag.retain(|&point| {
            let fate = self.of_point(point);
            if fate != Fate::Durable && !rest.is_lost() {
                rest = fate;
            }
            fate != Fate::Durable
        });
        rest
    }

    /// What depending on this tag comes to, in one ordinary point for each incarnation.
    pub fn summary(&self, mut tag: Tag) -> Tag {
        if tag.has_exact_points() {
            self.prune(&mut tag);
            tag.make_ordinary();
        }
        tag
    }

    /// A notice vouches for its own incarnation alone: it says nothing of where an earlier one was cut.
    pub fn learn_durable(&mut self, point: Point) {
        if self.of_point(point) != Fate::Undecided {
            return;
        }
        let durable = &mut self.shards[usize::from(point.shard.0)].durable;
        durable.retain(|(incarnation, _)| *incarnation != point.incarnation);
        durable.push((point.incarnation, point.index));
        self.latest[usize::from(point.shard.0)] = NonZeroU64::new(point.incarnation).map(|it| (it, point.index));
        if self.advanced.last() != Some(&point.shard) {
            self.advanced.push(point.shard);
        }
    }

    pub fn learn_descriptor(&mut self, mut descriptor: ShardDescriptor) {
        self.learn_depth(descriptor.shard, descriptor.depth);
        descriptor.depth = self.descriptor(descriptor.shard).depth;
        let known = &mut self.shards[usize::from(descriptor.shard.0)];
        // Within one life of a shard the first makes no difference. But founders that have lost their disks may begin a
        // second, with any term, and it must not pass for news of a shard that has left them.
        let age = |it: &ShardDescriptor| (it.members.have_changed(), it.incarnation, it.members.version);
        if age(&descriptor) <= age(&known.descriptor) {
            return;
        }
        if descriptor.incarnation != known.descriptor.incarnation {
            known.durable.retain(|(incarnation, _)| *incarnation >= descriptor.incarnation);
            self.latest[usize::from(descriptor.shard.0)] = None;
            self.succeeded.push(descriptor.shard);
        }
        let shard = descriptor.shard;
        known.descriptor = descriptor;
        self.note_change(shard);
    }

    /// For a descriptor that the coordinator is telling everyone anyway, so that this node need not.
    pub fn learn_common_descriptor(&mut self, descriptor: ShardDescriptor) {
        let before = self.version;
        self.learn_descriptor(descriptor);
        self.gossip.split_off(&(before + 1));
    }

    pub fn learn_depth(&mut self, shard: ShardId, depth: Depth) {
        let known = &mut self.shards[usize::from(shard.0)];
        if depth > known.descriptor.depth {
            known.descriptor.depth = depth;
            self.note_change(shard);
        }
    }

    fn note_change(&mut self, shard: ShardId) {
        self.version += 1;
        let known = &mut self.shards[usize::from(shard.0)];
        let earlier = std::mem::replace(&mut known.version, self.version);
        self.changes.remove(&earlier);
        self.gossip.remove(&earlier);
        self.changes.insert(self.version, shard);
        if !known.descriptor.is_expected() {
            self.gossip.insert(self.version, shard);
        }
    }

    pub fn descriptor(&self, shard: ShardId) -> &ShardDescriptor {
        &self.shards[usize::from(shard.0)].descriptor
    }

    /// The furthest point of this shard that is known durable, in an incarnation not known to have ended.
    pub fn frontier(&self, shard: ShardId) -> Option<Point> {
        let &(incarnation, index) = self.shards[usize::from(shard.0)].durable.iter().max()?;
        Some(Point { shard, incarnation, index })
    }

    /// Grows whenever a descriptor changes.
    pub fn version(&self) -> u64 {
        self.version
    }

    pub fn changes_since(&self, version: u64) -> impl Iterator<Item = &ShardDescriptor> {
        self.changes.range(version.saturating_add(1)..).map(|(_, &shard)| self.descriptor(shard))
    }

    /// The changes that are worth passing on.
    pub fn gossip_since(&self, version: u64) -> impl Iterator<Item = &ShardDescriptor> {
        self.gossip.range(version + 1..).map(|(_, &shard)| self.descriptor(shard))
    }

    /// Everyone has had the chance to hear of the changes up to this version.
    pub fn retire_gossip(&mut self, version: u64) {
        self.gossip = self.gossip.split_off(&(version + 1));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_second_life_on_the_founders_never_replaces_a_shard_that_has_left_them() {
        let layout = Layout::plan(&["a", "b", "c"].map(String::from), &[]).unwrap();
        let mut fates = Fates::default();
        fates.grow(&layout);
        let founded = |incarnation| ShardDescriptor { incarnation, ..fates.descriptor(ShardId::COORDINATOR).clone() };
        let (mut first, second) = (founded(100), founded(900));
        first.members.version = EntryId { term: 100, index: 7 };
        for news in [&second, &first, &second] {
            fates.learn_descriptor(news.clone());
        }
        assert_eq!(*fates.descriptor(ShardId::COORDINATOR), first);
    }
}
