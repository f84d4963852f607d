//! The ids that a run derives for its children.
//!
//! Such an id depends only on the parent's workflow and id, on how often the parent has continued, and on how many derived ids
//! came before. So a replay finds the same child, and so does a parent that runs anew after a restore.

use xxhash_rust::xxh3::xxh3_64;

use super::Flow;
use crate::{HandlerId, codec};

/// A derived id begins with so much of its parent's, which keeps the ids of a long line of descendants short.
const BYTES_OF_PARENT: usize = 200;

/// A child's id: a reference to a string, or `None` to have one derived from the parent's run.
pub trait ChildId<'a> {
    #[doc(hidden)]
    fn given(self) -> Option<&'a str>;
}

impl<'a, Text: AsRef<str> + ?Sized> ChildId<'a> for &'a Text {
    fn given(self) -> Option<&'a str> {
        Some(self.as_ref())
    }
}

impl<'a> ChildId<'a> for Option<&'a str> {
    fn given(self) -> Option<&'a str> {
        self
    }
}

/// What all of one run's derived ids begin with, and that run's workflow.
#[derive(Clone, Default)]
pub(super) struct ChildIds(String, Option<HandlerId>);

impl ChildIds {
    /// The id that follows so many others.
    pub fn after(&self, count: u32) -> String {
        format!("{}{}", self.0, count + 1)
    }

    /// What the ids of a map's parts and children have before the index of an item.
    pub fn of_map(&self, number: u32) -> String {
        format!("{}map{number}.", self.0)
    }

    pub fn workflow(&self) -> Option<HandlerId> {
        self.1
    }

    pub fn contains(&self, id: &str) -> bool {
        id.starts_with(&self.0)
    }
}

impl Flow {
    pub(super) fn child_ids(&self) -> ChildIds {
        let (id, generation) = (self.id(), self.exchange().generation);
        let run = xxh3_64(&codec::encode(&(self.shared.workflow.0, id, generation)));
        ChildIds(format!("{}.{run:016x}.", &id[..id.floor_char_boundary(BYTES_OF_PARENT)]), Some(self.shared.workflow))
    }

    /// For linked code. A worker leaves this to the node.
    pub(super) fn next_child_id(&self) -> String {
        let count = self.exchange().derived_children;
        self.exchange().derived_children += 1;
        self.child_ids().after(count)
    }
}
