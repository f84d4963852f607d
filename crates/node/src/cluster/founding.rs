//! Telling a cluster from a second one that was begun with the same file.
//!
//! `init` begins a cluster on founders that are empty and hear nobody else. If there was one already, the two must never
//! meet: they use the same ids and terms for different things. So a cluster is known by the folders that its coordinator's
//! first three founders had when it began. That spreads with the [tenancies](crate::cluster::generation), ahead of any message.

use serde::{Deserialize, Serialize};

/// A mark of each founder's folder. All are zero for a node that has not been in any cluster yet.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Founding(pub [u32; 3]);

impl Founding {
    pub fn is_known(self) -> bool {
        self != Founding::default()
    }

    /// One folder in common is enough. A first leader may die before it has told anyone, and a founder be wiped just then.
    pub fn is_other_than(self, other: Founding) -> bool {
        self.is_known() && other.is_known() && self.0.into_iter().zip(other.0).all(|(own, theirs)| own != theirs)
    }
}
