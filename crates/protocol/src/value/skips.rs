//! Which fields the writer of a workflow's input had, and skipped.
//!
//! The JSON of a field that was skipped is that of one which its build lacked, but only the first counts when the id is
//! started again. So hashes of them follow the input, spelled in white space, which every reader of JSON passes over.

use std::collections::BTreeSet;

use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

/// A hash of the keys that lead to a part of the JSON. Arrays add nothing, so it is the same whatever types wrote them.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Trail(u64);

impl Trail {
    #[inline]
    pub fn to(self, key: &str) -> Trail {
        Trail(xxh3_64_with_seed(key.as_bytes(), !self.0))
    }
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Field {
    trail: Trail,
    name: Mark,
}

impl Field {
    pub fn new(within: Trail, name: &str) -> Field {
        Field { trail: within.to(name), name: mark(xxh3_64(name.as_bytes())) }
    }
}

/// A short hash of a field's trail or name. Two that collide only have more compared.
type Mark = u16;

/// Serde does not say what a struct with a flattened field skips.
const ANY: Mark = 0;

/// Each key of a map begins trails of its own. Past this many, only the fields' names are written.
const MOST_TRAILS: usize = 32;

fn mark(hash: u64) -> Mark {
    (hash as Mark).max(ANY + 1)
}

/// What this build skips in a value.
#[derive(Default)]
pub(super) struct Skips {
    fields: BTreeSet<Field>,
    has_unnamed: bool,
}

impl Skips {
    pub fn add(&mut self, field: Field) {
        self.fields.insert(field);
    }

    pub fn add_unnamed(&mut self) {
        self.has_unnamed = true;
    }

    pub fn has(&self, field: Field) -> bool {
        self.fields.contains(&field)
    }

    pub fn fields(&self) -> impl Iterator<Item = Field> {
        self.fields.iter().copied()
    }

    /// A tab or a space for each bit.
    pub fn write_after(&self, json: &mut Vec<u8>) {
        let has_few = self.fields.len() <= MOST_TRAILS;
        let marks = self.fields.iter().map(|field| if has_few { mark(field.trail.0) } else { field.name });
        let marks: BTreeSet<Mark> = marks.chain(self.has_unnamed.then_some(ANY)).collect();
        let bits = marks.iter().flat_map(|mark| (0..Mark::BITS).rev().map(move |bit| mark >> bit & 1));
        json.extend(bits.map(|bit| if bit == 1 { b'\t' } else { b' ' }));
    }
}

/// What the writer of some JSON says that it skipped.
pub(super) struct Marks(Vec<Mark>);

impl Marks {
    pub fn written_after(json: &[u8]) -> Marks {
        let read = |bits: &[u8]| bits.iter().fold(0, |mark, &bit| mark << 1 | Mark::from(bit == b'\t'));
        Marks(json[json.trim_ascii_end().len()..].chunks(Mark::BITS as usize).map(read).collect())
    }

    pub fn have(&self, field: Field) -> bool {
        self.0.contains(&mark(field.trail.0)) || self.0.contains(&field.name)
    }

    /// Never so if it may have skipped some that it could not name.
    pub fn are_all_among(&self, fields: impl Iterator<Item = Field>) -> bool {
        let known: BTreeSet<Mark> = fields.flat_map(|field| [mark(field.trail.0), field.name]).collect();
        self.0.iter().all(|mark| known.contains(mark))
    }

    pub fn may_have(&self, field: Field) -> bool {
        self.have(field) || self.0.contains(&ANY)
    }
}
