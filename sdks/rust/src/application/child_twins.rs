//! Which work may be a child's twin. A parent cannot see its child's steps, so it goes by the child's input.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use serde_json::Value;
use xxhash_rust::xxh3::xxh3_64;

use crate::{HandlerId, value::Reader};

/// An input with more strings and numbers than this is data, and is not searched for keys.
const MOST_KEYS: usize = 256;

/// The hash of a key, or of a workflow and its input. Work that shares one with a child may be that child's twin.
pub(super) type Mark = u64;

/// What a parent knows of one child.
#[derive(Clone)]
pub(super) struct ChildInput {
    pub workflow: HandlerId,
    pub input: Bytes,
}

impl ChildInput {
    /// It is the same in whatever order the input's maps are written.
    pub fn own_mark(&self) -> Mark {
        Reader::of::<Value>().digest(&self.input) ^ u64::from(self.workflow.0)
    }

    /// Its own, and those of all that may be a key in its input.
    pub fn marks(&self) -> BTreeSet<Mark> {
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
        if keys.len() > MOST_KEYS {
            keys.clear();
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
    by_mark: BTreeMap<Mark, Vec<u32>>,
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
            child.marks().into_iter().for_each(|mark| self.by_mark.entry(mark).or_default().push(position));
        }
        let found = self.by_mark.get_mut(&mark)?;
        while found.pop_if(|position| !self.positions.contains(position)).is_some() {}
        found.last().copied()
    }
}
