//! The exceptions to a shard's cuts: exact points beyond them that are durable all the same, since their records were rescued.
//!
//! They are kept for good, and travel with every descriptor. A rescue saves nearly all the records of an entry or two, so they are held as
//! ranges of places, and a failover adds a few whatever the load.

use serde::{Deserialize, Serialize};

use super::Point;
use crate::Incarnation;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Exceptions(Vec<Range>);

/// The places from `first` through `last` in one entry. Ranges are in order.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Range {
    entry: (Incarnation, u64),
    first: u16,
    last: u16,
}

fn position(point: Point) -> ((Incarnation, u64), u16) {
    ((point.incarnation, point.entry().index), point.place())
}

impl Exceptions {
    /// The point's shard is not looked at.
    pub fn contains(&self, point: Point) -> bool {
        let (entry, place) = position(point);
        let next = self.0.partition_point(|range| (range.entry, range.last) < (entry, place));
        self.0.get(next).is_some_and(|range| range.entry == entry && range.first <= place)
    }

    pub fn has_any_of(&self, incarnation: Incarnation) -> bool {
        self.0.iter().any(|range| range.entry.0 == incarnation)
    }

    /// For exceptions of later incarnations than these.
    pub fn append(&mut self, later: Exceptions) {
        self.0.extend(later.0);
    }
}

/// From distinct exact points, in any order.
impl FromIterator<Point> for Exceptions {
    fn from_iter<Points: IntoIterator<Item = Point>>(points: Points) -> Exceptions {
        let mut positions = Vec::from_iter(points.into_iter().map(position));
        positions.sort_unstable();
        let ranges = positions.chunk_by(|one, next| one.0 == next.0 && next.1 - one.1 == 1);
        Exceptions(ranges.map(|it| Range { entry: it[0].0, first: it[0].1, last: it[it.len() - 1].1 }).collect())
    }
}

#[cfg(test)]
mod tests {
    use std::num::NonZeroU16;

    use super::*;
    use crate::ShardId;

    fn points_of(incarnation: Incarnation) -> impl Iterator<Item = Point> {
        let entries = (7..10).map(move |index| Point { shard: ShardId(1), incarnation, index });
        entries.flat_map(|entry| (1..=40).filter_map(NonZeroU16::new).map(move |place| entry.exact(place)))
    }

    #[test]
    fn exceptions_hold_exactly_their_points_and_never_a_whole_entry() {
        let (mut dice, mut exceptions, mut rescued) = (fastrand::Rng::with_seed(1), Exceptions::default(), vec![]);
        for incarnation in [2, 5] {
            let mut some = Vec::from_iter(points_of(incarnation).filter(|_| dice.u8(..4) > 0));
            dice.shuffle(&mut some);
            exceptions.append(some.iter().copied().collect());
            rescued.extend(some);
        }
        for point in (1..7).flat_map(points_of) {
            assert_eq!(exceptions.contains(point), rescued.contains(&point));
            assert!(!exceptions.contains(point.entry()));
        }
    }

    #[test]
    fn an_entry_that_is_rescued_whole_takes_one_range() {
        assert_eq!(Exceptions::from_iter(points_of(2)).0.len(), 3);
    }
}
