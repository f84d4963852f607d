//! Which work may be a child's twin.
//!
//! While a cancelled child runs, its parent has only its input to go by, which decides what waits. The child's failure then
//! tells which undos it has sent, and that decides what else is named.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use serde_json::Value;
use xxhash_rust::xxh3::xxh3_64;

use super::{flow::Exchange, ledger::SentStep};
use crate::{HandlerId, value::Reader};

/// The hash of a key, of a step and its key, or of a workflow and its input. Work that shares one with a child may be that
/// child's twin.
pub(super) type Mark = u64;

/// Stands for all keys, in the ending of a run that has more than [`MOST_REPORTED`] marks, and for an input that is
/// too large to search.
pub(super) const ANY_KEY: Mark = 0;

/// A parent's journal keeps them, for each of its children.
pub(super) const MOST_REPORTED: usize = 64;

/// Inputs are searched on the shard's thread.
const MOST_SEARCHED_BYTES: usize = 16 << 10;

impl SentStep<'_> {
    /// Another try of this step has it too, even one that has no undo.
    pub fn mark(&self) -> Mark {
        self.owner.1 ^ u64::from(self.handler.0)
    }
}

/// What a cancelled run and its cancelled children have undone.
#[derive(Clone, Debug, Default, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub(super) struct Undone {
    pub keys: BTreeSet<Mark>,
    pub steps: BTreeSet<Mark>,
}

impl Exchange {
    /// For a run that has ended.
    pub(super) fn undone(&self) -> Undone {
        let named = self.debts.rare.named.iter().filter(|undo| undo.sent_at.is_some());
        let named: BTreeSet<Mark> = named.map(|undo| undo.owner.1).collect();
        let mut undone = Undone { keys: named.clone(), steps: BTreeSet::new() };
        for step in self.ledger.steps() {
            if named.contains(&step.owner.1) || self.debts.undone_at(step.place()).is_some() {
                undone.keys.insert(step.owner.1);
                undone.steps.insert(step.mark());
            }
        }
        for Undone { keys, steps } in self.ledger.rare.undone_by_children.values() {
            undone.keys.extend(keys);
            undone.steps.extend(steps);
        }
        let fits = undone.keys.len() + undone.steps.len() <= MOST_REPORTED;
        if fits { undone } else { Undone { keys: [ANY_KEY].into(), steps: BTreeSet::new() } }
    }
}

/// What a parent knows of one child.
#[derive(Clone)]
pub(super) struct ChildInput {
    pub workflow: HandlerId,
    pub input: Bytes,
}

impl ChildInput {
    pub fn may_have_any_key(&self) -> bool {
        self.input.len() > MOST_SEARCHED_BYTES
    }

    /// It is the same in whatever order the input's maps are written, and for all inputs that are too large to search.
    pub fn own_mark(&self) -> Mark {
        let digest = if self.may_have_any_key() { u64::MAX } else { Reader::of::<Value>().digest(&self.input) };
        digest ^ u64::from(self.workflow.0)
    }

    /// Its own, and those of all that may be a key in its input.
    pub fn marks(&self) -> BTreeSet<Mark> {
        if self.may_have_any_key() {
            return [self.own_mark(), ANY_KEY].into();
        }
        let (mut keys, mut values) = (BTreeSet::new(), vec![serde_json::from_slice(&self.input).unwrap_or_default()]);
        while let Some(value) = values.pop() {
            match value {
                Value::String(text) => _ = keys.insert(xxh3_64(text.as_bytes())),
                Value::Number(number) => values.push(number.to_string().into()),
                Value::Array(items) => values.extend(items),
                Value::Object(fields) => values.extend(fields.into_iter().flat_map(|(name, it)| [name.into(), it])),
                Value::Null | Value::Bool(_) => {}
            }
        }
        keys.insert(self.own_mark());
        keys
    }
}

/// The children that a run has cancelled, and that have yet to end.
#[derive(Default)]
pub(super) struct CancelledChildren {
    /// By their positions. An input is taken out when it is indexed, which only later work needs.
    inputs: BTreeMap<u32, ChildInput>,
    positions: BTreeSet<u32>,
    /// A child that has ended may linger.
    by_mark: BTreeSet<(Mark, u32)>,
}

impl CancelledChildren {
    pub fn insert(&mut self, position: u32, child: ChildInput) {
        self.positions.insert(position);
        self.inputs.insert(position, child);
    }

    pub fn remove(&mut self, position: u32) {
        if self.positions.remove(&position) && self.positions.is_empty() {
            *self = CancelledChildren::default();
        }
    }

    pub fn is_empty(&self) -> bool {
        self.positions.is_empty()
    }

    /// The position of one that has this mark.
    pub fn find(&mut self, mark: Mark) -> Option<u32> {
        for (position, child) in std::mem::take(&mut self.inputs) {
            self.by_mark.extend(child.marks().into_iter().map(|mark| (mark, position)));
        }
        loop {
            let &(_, position) = self.by_mark.range((mark, 0)..=(mark, u32::MAX)).next_back()?;
            if self.positions.contains(&position) {
                return Some(position);
            }
            self.by_mark.remove(&(mark, position));
        }
    }
}
