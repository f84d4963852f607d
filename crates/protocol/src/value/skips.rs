//! Which fields the writer of a workflow's input had, and skipped.
//!
//! The JSON of a field that was skipped is that of one which its build lacked, but only the first counts when the id is
//! started again. So the names follow the input, spelled in white space, which every reader of JSON passes over.

use xxhash_rust::xxh3::xxh3_64;

/// A hash of a field's name. Two that collide only have more compared.
pub(super) type Name = u16;

/// Serde does not say what a struct with a flattened field skips.
const ANY: Name = 0;

pub(super) fn name_of(field: &str) -> Name {
    (xxh3_64(field.as_bytes()) as Name).max(ANY + 1)
}

#[derive(Default)]
pub(super) struct Skips(Vec<Name>);

impl Skips {
    pub fn add(&mut self, field: Option<&str>) {
        let name = field.map_or(ANY, name_of);
        if let Err(place) = self.0.binary_search(&name) {
            self.0.insert(place, name);
        }
    }

    pub fn has(&self, name: Name) -> bool {
        self.0.contains(&name)
    }

    pub fn may_have(&self, name: Name) -> bool {
        self.has(name) || self.has(ANY)
    }

    /// A tab or a space for each bit.
    pub fn write_after(&self, json: &mut Vec<u8>) {
        let bits = self.0.iter().flat_map(|name| (0..Name::BITS).rev().map(move |bit| name >> bit & 1));
        json.extend(bits.map(|bit| if bit == 1 { b'\t' } else { b' ' }));
    }

    pub fn written_after(json: &[u8]) -> Skips {
        let read = |bits: &[u8]| bits.iter().fold(0, |name, &bit| name << 1 | Name::from(bit == b'\t'));
        Skips(json[json.trim_ascii_end().len()..].chunks(Name::BITS as usize).map(read).collect())
    }
}
