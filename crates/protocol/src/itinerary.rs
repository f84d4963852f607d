//! The shards that a scan has yet to read. A shard may split between two pages, and its child then has the rest of
//! the rows that it took.

use crate::{RowName, ShardId};

/// A shard, and the row to go on after.
pub type Stop = (ShardId, Option<RowName>);

/// Where a scan goes next.
pub struct Itinerary {
    /// The current one is last.
    stops: Vec<Stop>,
    /// How many of the current shard's children are among the stops.
    children: usize,
}

impl Itinerary {
    pub fn from_roots(roots: &[ShardId]) -> Itinerary {
        Itinerary { stops: roots.iter().rev().map(|&root| (root, None)).collect(), children: 0 }
    }

    pub fn current(&self) -> Option<&Stop> {
        self.stops.last()
    }

    /// Takes note of a page of the current shard: the row to go on after if more may follow, and the children that it names.
    pub fn pass(&mut self, next: Option<RowName>, children: &[ShardId]) {
        let Some((shard, after)) = self.stops.pop() else { return };
        self.stops.extend(children.iter().skip(self.children).map(|&child| (child, after.clone())));
        self.children = if next.is_some() { children.len() } else { 0 };
        self.stops.extend(next.map(|next| (shard, Some(next))));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_child_is_read_from_where_the_scan_stood_when_it_split_off() {
        let [root, other, old, new, grandchild] = [1, 2, 3, 4, 5].map(ShardId);
        let mut itinerary = Itinerary::from_roots(&[root, other]);
        let mut asked = vec![];
        for (last, more, children) in [
            ("f", true, vec![old]),
            ("m", true, vec![old, new]),
            ("z", false, vec![old, new]),
            ("y", false, vec![grandchild]),
            ("x", false, vec![]),
            ("w", false, vec![]),
            ("v", false, vec![]),
        ] {
            asked.extend(itinerary.current().cloned());
            itinerary.pass(more.then(|| RowName(last.into())), &children);
        }

        let after = |name: &'static str| Some(RowName(name.into()));
        let root_pages = [(root, None), (root, after("f")), (root, after("m"))];
        let the_rest = [(new, after("f")), (grandchild, after("f")), (old, None), (other, None)];
        assert_eq!((asked, itinerary.current()), ([&root_pages[..], &the_rest].concat(), None));
    }
}
