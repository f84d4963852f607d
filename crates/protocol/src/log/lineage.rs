//! Which entries a replica holds, in its log or in what it has made of it, told in a few numbers.

use serde::{Deserialize, Serialize};

use super::EntryId;
use crate::Incarnation;

/// The last entry of each term. A term has one leader, so whoever holds an entry holds all before it of that term.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Lineage(pub Vec<EntryId>);

impl Lineage {
    pub fn holds(&self, id: EntryId) -> bool {
        id.index == 0 || self.0.iter().rev().any(|end| end.term == id.term && id.index <= end.index)
    }

    /// The term of the first entry, which tells one life of a shard from another.
    pub fn founding(&self) -> Incarnation {
        self.0.first().map_or(0, |end| end.term)
    }
}
