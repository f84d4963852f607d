//! Whom a run descends from, and what a restore's lists say about those.
//!
//! A run hands its terms to the children that it starts. Those that it had started before the backup are on any shard,
//! and the runs between may have ended and been forgotten. So each child carries its own line of ancestors.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use super::Terms;
use crate::{HandlerId, state_machine::Start};

/// A workflow may spawn its successor for ever, so a line names only the first of its runs and the latest.
const MOST_NAMED: usize = 32;

/// A workflow and the hash of an id. Two ids that collide only have more compared.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
struct Ancestor(HandlerId, u64);

impl Ancestor {
    /// Stands for every id of its workflow.
    const ANY: u64 = 0;

    fn new(workflow: HandlerId, id: &str) -> Ancestor {
        Ancestor(workflow, xxh3_64(id.as_bytes()))
    }

    fn without_id(self) -> Ancestor {
        Ancestor(self.0, Self::ANY)
    }
}

/// A run's ancestors, oldest first. Of those that it has no room to name, it keeps the workflows.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Ancestors(Box<[Ancestor]>);

impl Ancestors {
    pub(crate) fn of_children_of(parent: &Start) -> Ancestors {
        let mut line = [&parent.ancestors.0[..], &[Ancestor::new(parent.workflow(), parent.id())]].concat();
        let mut named = (0..line.len()).filter(|&place| line[place].1 != Ancestor::ANY);
        if named.clone().count() > MOST_NAMED
            && let Some(second) = named.nth(1)
        {
            let unnamed = line.remove(second).without_id();
            if !line.contains(&unnamed) {
                line.insert(second, unnamed);
            }
        }
        Ancestors(line.into())
    }
}

/// The listed terms, as a descendant looks them up.
#[derive(Default)]
pub(super) struct Legacies {
    terms: BTreeMap<Ancestor, Terms>,
    /// The listed runs that are not running in the backup, and so will never name a call that nobody came to.
    ended: BTreeSet<Ancestor>,
}

impl Legacies {
    pub fn add(&mut self, workflow: HandlerId, id: &str, terms: &Terms) {
        let listed = Ancestor::new(workflow, id);
        for ancestor in [listed, listed.without_id()] {
            let legacy = self.terms.entry(ancestor).or_default();
            legacy.add(terms);
            legacy.bound();
        }
    }

    pub fn note_ended(&mut self, workflow: HandlerId, id: &str) {
        self.ended.insert(Ancestor::new(workflow, id));
    }

    /// Adds the terms of all that are among these ancestors, or may be.
    pub fn hand_down(&self, ancestors: &Ancestors, heir: &mut Terms) {
        for (ancestor, terms) in ancestors.0.iter().filter_map(|it| self.terms.get_key_value(it)) {
            let had = heir.calls().count();
            heir.inherit(terms);
            if self.ended.contains(ancestor) {
                let inherited = Vec::from_iter(heir.calls().skip(had).map(|(number, ..)| number));
                inherited.into_iter().for_each(|number| heir.call_mut(number).expect("it is a call").is_unsure = true);
            }
        }
    }
}
