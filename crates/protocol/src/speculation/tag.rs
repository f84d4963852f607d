//! Points, and the tags that collect them.

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::{Incarnation, ShardId};

/// Where an action stands in its shard's log.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Point {
    pub shard: ShardId,
    pub incarnation: Incarnation,
    pub index: u64,
}

impl Point {
    /// An exact point has its record's place in the entry above this many bits of its index. No log gets that long.
    const INDEX_BITS: u32 = 48;

    /// The point of one stamped record in this entry, which is durable if the entry is, or if that record has been rescued.
    pub fn exact(self, place: std::num::NonZeroU16) -> Point {
        Point { index: u64::from(place.get()) << Self::INDEX_BITS | self.index, ..self }
    }

    /// Zero unless it is exact.
    #[inline]
    pub(super) fn place(self) -> u16 {
        (self.index >> Self::INDEX_BITS) as u16
    }

    #[inline]
    pub fn is_exact(self) -> bool {
        self.place() != 0
    }

    /// The ordinary point of its entry.
    #[inline]
    pub fn entry(self) -> Point {
        Point { index: self.index & ((1 << Self::INDEX_BITS) - 1), ..self }
    }

    #[inline]
    pub(crate) fn shares_incarnation_with(&self, other: &Point) -> bool {
        self.shard == other.shard && self.incarnation == other.incarnation
    }
}

/// The points, not yet known durable, that something depends on, directly or not.
///
/// An incarnation's entries turn durable in order and are lost from the end, so its highest index speaks for the rest. But an
/// [exact](Point::exact) point may be rescued alone, so it speaks for no other.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Tag(SmallVec<[Point; 8]>);

impl Tag {
    #[inline]
    pub fn add(&mut self, point: Point) {
        let are_ordinary = |held: &Point| !(held.is_exact() || point.is_exact()) || crate::mutant("once-4-one-maximum");
        let merges = |held: &Point| held.shares_incarnation_with(&point) && (are_ordinary(held) || *held == point);
        match self.0.iter_mut().find(|held| merges(held)) {
            Some(held) if crate::mutant("keep-the-lowest-index") => held.index = held.index.min(point.index),
            Some(held) => held.index = held.index.max(point.index),
            None => self.0.push(point),
        }
    }

    #[inline]
    pub fn merge(&mut self, other: &Tag) {
        other.0.iter().for_each(|&point| self.add(point));
    }

    /// For a point that merges with none in the tag, as when a tag is decoded.
    #[inline]
    pub(crate) fn push_distinct(&mut self, point: Point) {
        self.0.push(point);
    }

    pub fn with(mut self, point: Point) -> Tag {
        self.add(point);
        self
    }

    #[inline]
    pub fn has_exact_points(&self) -> bool {
        self.0.iter().any(|point| point.is_exact())
    }

    /// Replaces each exact point by its entry's, which keeps a tag short. Prune it first: a rescued point would turn lost.
    #[inline]
    pub fn make_ordinary(&mut self) {
        if self.has_exact_points() {
            *self = self.0.iter().map(|point| point.entry()).collect();
        }
    }

    #[inline]
    pub fn retain(&mut self, mut keep: impl FnMut(&Point) -> bool) {
        let (points, mut kept) = (&mut self.0[..], 0);
        for place in 0..points.len() {
            if keep(&points[place]) {
                points[kept] = points[place];
                kept += 1;
            }
        }
        self.0.truncate(kept);
    }

    /// Roughly in the order in which the work was done.
    #[inline]
    pub fn points(&self) -> &[Point] {
        &self.0
    }
}

impl From<Point> for Tag {
    fn from(point: Point) -> Tag {
        Tag::default().with(point)
    }
}

impl FromIterator<Point> for Tag {
    fn from_iter<Points: IntoIterator<Item = Point>>(points: Points) -> Tag {
        let mut tag = Tag::default();
        points.into_iter().for_each(|point| tag.add(point));
        tag
    }
}
