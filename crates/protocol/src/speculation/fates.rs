//! What one node knows of the fates of all shards' points.
//!
//! Only a shard's own log decides a fate, and a fate never changes. So it does not matter who passes one on, how
//! late, or in what order.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use super::{Point, Tag};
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
pub struct Standing {
    pub shard: ShardId,
    /// Zero if no leader has been heard of.
    pub incarnation: Incarnation,
    pub leader: NodeId,
    pub members: Members,
    /// The last durable index of each earlier incarnation. One that is not listed left nothing durable.
    pub cuts: Vec<(Incarnation, u64)>,
    /// Says which splits of this shard are durable.
    pub depth: Depth,
}

impl Standing {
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
    standing: Standing,
    /// How far each incarnation from the standing's onward is known durable.
    durable: SmallVec<[(Incarnation, u64); 1]>,
    /// The value of [`Fates::edition`] when the standing last changed.
    edition: u64,
}

#[derive(Default)]
pub struct Fates {
    shards: Vec<Known>,
    edition: u64,
    /// The shards whose standing has changed, by the edition of the last change.
    changes: BTreeMap<u64, ShardId>,
    /// Those changes that peers may not have heard of yet.
    news: BTreeMap<u64, ShardId>,
    /// Shards with more known durable, since this was last emptied.
    pub advanced: Vec<ShardId>,
    /// Shards with a new incarnation, and so with new cuts, since this was last emptied.
    pub succeeded: Vec<ShardId>,
}

impl Fates {
    pub fn new(layout: &Layout) -> Fates {
        let mut fates = Fates::default();
        fates.grow(layout);
        fates
    }

    pub fn grow(&mut self, layout: &Layout) {
        let known = |shard| {
            let members = Members::founding(layout, shard);
            let standing =
                Standing { shard, incarnation: 0, leader: members.voters[0], members, cuts: vec![], depth: 0 };
            Known { standing, durable: SmallVec::new(), edition: 0 }
        };
        self.shards.extend(layout.shard_ids().skip(self.shards.len()).map(known));
    }

    pub fn of_point(&self, point: Point) -> Fate {
        let known = &self.shards[usize::from(point.shard.0)];
        let has_ended = point.incarnation < known.standing.incarnation;
        let reaches = if has_ended { &known.standing.cuts[..] } else { &known.durable[..] };
        match reaches.iter().rfind(|(incarnation, _)| *incarnation == point.incarnation) {
            Some(&(_, durable)) if point.index <= durable => Fate::Durable,
            _ if has_ended => Fate::Lost(point),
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
    pub fn prune(&self, tag: &mut Tag) -> Fate {
        tag.retain(|&point| self.of_point(point) != Fate::Durable);
        self.of(tag)
    }

    /// A notice vouches for its own incarnation alone: it says nothing of where an earlier one was cut.
    pub fn learn_durable(&mut self, point: Point) {
        if self.of_point(point) != Fate::Undecided {
            return;
        }
        let durable = &mut self.shards[usize::from(point.shard.0)].durable;
        durable.retain(|(incarnation, _)| *incarnation != point.incarnation);
        durable.push((point.incarnation, point.index));
        if self.advanced.last() != Some(&point.shard) {
            self.advanced.push(point.shard);
        }
    }

    pub fn learn_standing(&mut self, mut standing: Standing) {
        self.learn_depth(standing.shard, standing.depth);
        standing.depth = self.standing(standing.shard).depth;
        let known = &mut self.shards[usize::from(standing.shard.0)];
        let age = |standing: &Standing| (standing.incarnation, standing.members.version);
        if age(&standing) <= age(&known.standing) {
            return;
        }
        if standing.incarnation > known.standing.incarnation {
            known.durable.retain(|(incarnation, _)| *incarnation >= standing.incarnation);
            self.succeeded.push(standing.shard);
        }
        let shard = standing.shard;
        known.standing = standing;
        self.note_change(shard);
    }

    /// For a standing that the coordinator is telling everyone anyway, so that this node need not.
    pub fn learn_common_standing(&mut self, standing: Standing) {
        let before = self.edition;
        self.learn_standing(standing);
        self.news.split_off(&(before + 1));
    }

    pub fn learn_depth(&mut self, shard: ShardId, depth: Depth) {
        let known = &mut self.shards[usize::from(shard.0)];
        if depth > known.standing.depth {
            known.standing.depth = depth;
            self.note_change(shard);
        }
    }

    fn note_change(&mut self, shard: ShardId) {
        self.edition += 1;
        let known = &mut self.shards[usize::from(shard.0)];
        let earlier = std::mem::replace(&mut known.edition, self.edition);
        self.changes.remove(&earlier);
        self.news.remove(&earlier);
        self.changes.insert(self.edition, shard);
        if !known.standing.is_expected() {
            self.news.insert(self.edition, shard);
        }
    }

    pub fn standing(&self, shard: ShardId) -> &Standing {
        &self.shards[usize::from(shard.0)].standing
    }

    /// The furthest point of this shard that is known durable, in an incarnation not known to have ended.
    pub fn frontier(&self, shard: ShardId) -> Option<Point> {
        let &(incarnation, index) = self.shards[usize::from(shard.0)].durable.iter().max()?;
        Some(Point { shard, incarnation, index })
    }

    /// Grows whenever a standing changes.
    pub fn edition(&self) -> u64 {
        self.edition
    }

    pub fn changes_since(&self, edition: u64) -> impl Iterator<Item = &Standing> {
        self.changes.range(edition.saturating_add(1)..).map(|(_, &shard)| self.standing(shard))
    }

    /// The changes that are worth passing on.
    pub fn news_since(&self, edition: u64) -> impl Iterator<Item = &Standing> {
        self.news.range(edition + 1..).map(|(_, &shard)| self.standing(shard))
    }

    /// Everyone has had the chance to hear of the changes up to this edition.
    pub fn retire_news(&mut self, edition: u64) {
        self.news = self.news.split_off(&(edition + 1));
    }
}
