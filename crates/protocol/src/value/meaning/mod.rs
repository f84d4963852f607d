//! What a value means to the type that reads it, whichever process or build wrote it.
//!
//! JSON does not say whether an array is a list or a set, nor whether an entry could be left out. The type does, by what
//! it reads back from a changed copy: a set drops a repeated member, and a default returns when it is taken away.

use std::collections::BTreeSet;

use bytes::Bytes;
use serde_json::Value as Json;
use xxhash_rust::xxh3::xxh3_64_with_seed as hash;

use super::{Value, decode, encode};
use crate::door::{self, Guarded};

/// Each probe reads a whole copy, so a large value gets fewer. What is not probed is taken for a set, or a default.
const MOST_PROBES: usize = 32;
const PROBED_LEAVES: usize = 20_000;

/// A type, erased. It gives a value as this build would write it, unless it cannot read it.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Reader(fn(&[u8]) -> Option<Bytes>);

impl Reader {
    pub fn of<T: Value>() -> Reader {
        Reader(|bytes| Guarded::new(door::enter(|| decode::<T>(bytes)).ok()?.ok()?).with(encode).ok()?.ok())
    }

    /// The same for any order of maps and sets, and with or without fields that are at an empty default.
    pub fn digest(self, value: &[u8]) -> u64 {
        match self.read(value).or_else(|| parse(value)) {
            Some(value) => self.digest_of(&value),
            None => hash(value, 0),
        }
    }

    /// Whether `now` says what `earlier` said, apart from fields that the type has gained or lost since.
    pub fn agrees(self, earlier: &[u8], now: &[u8]) -> bool {
        if earlier == now {
            return true;
        }
        let (Some(written), Some(mut earlier), Some(mut now)) = (parse(earlier), self.read(earlier), self.read(now))
        else {
            return self.digest(earlier) == self.digest(now);
        };
        let (had, has) = (fields(&written), fields(&earlier));
        // If a field has also gone, the new one may be the same by another name.
        if had.is_subset(&has) {
            let gained = &has - &had;
            remove_fields(&mut earlier, 0, &gained);
            remove_fields(&mut now, 0, &gained);
        }
        earlier == now || self.digest_of(&earlier) == self.digest_of(&now)
    }

    fn read(self, value: &[u8]) -> Option<Json> {
        parse(&self.0(value)?)
    }

    /// Only the length can be compared, since a set comes back in any order.
    fn length_read_back(self, value: &Json) -> Option<usize> {
        Some(self.0(value.to_string().as_bytes())?.len())
    }

    fn digest_of(self, whole: &Json) -> u64 {
        let probes = (PROBED_LEAVES / filled_leaves(whole).max(1)).clamp(2, MOST_PROBES);
        let (length, probes_blanks) = (self.length_read_back(whole), blank_entries(whole) <= probes);
        Digester { reader: self, whole, length, probes_blanks }.digest(whole, &|whole| whole, probes)
    }
}

/// Finds one part in a copy of the whole.
type Place<'a> = &'a dyn Fn(&mut Json) -> &mut Json;

struct Digester<'a> {
    reader: Reader,
    whole: &'a Json,
    length: Option<usize>,
    probes_blanks: bool,
}

impl Digester<'_> {
    /// Parts share the `probes` equally, so that which are probed does not depend on their order.
    fn digest(&self, part: &Json, place: Place, probes: usize) -> u64 {
        match part {
            Json::Array(items) => {
                let needs_probe = items.len() > 1 && probes > 0;
                let is_list = needs_probe && !self.is_set(place);
                let each = share(probes - usize::from(needs_probe), items.iter());
                let digests = items.iter().enumerate().map(|(index, item)| {
                    let digest = self.digest(item, &|whole| &mut place(whole)[index], each);
                    hash(&digest.to_le_bytes(), if is_list { 1 + index as u64 } else { 0 })
                });
                digests.fold(1, u64::wrapping_add)
            }
            Json::Object(entries) => {
                let each = share(probes, entries.values());
                let kept = entries.iter().filter(|(key, value)| !is_blank(value) || !self.is_default(place, key));
                let digests = kept.map(|(key, value)| {
                    hash(key.as_bytes(), self.digest(value, &|whole| &mut place(whole)[key], each))
                });
                digests.fold(2, u64::wrapping_add)
            }
            // An integer stays the same when its type becomes a float.
            Json::Number(number) => hash(number.to_string().trim_end_matches(".0").as_bytes(), 3),
            Json::String(text) => hash(text.as_bytes(), 4),
            Json::Bool(truth) => 5 + u64::from(*truth),
            Json::Null => 7,
        }
    }

    fn is_set(&self, array: Place) -> bool {
        let after = |change: fn(&mut Vec<Json>)| self.probe(|whole| array(whole).as_array_mut().map(change));
        match after(|items| items.push(items[0].clone())) {
            Some(length) => Some(length) == self.length,
            // A tuple, or a set that refuses repeats. Only the set can also do with less.
            None => self.length.is_none() || after(|items| drop(items.pop())).is_some(),
        }
    }

    fn is_default(&self, object: Place, key: &str) -> bool {
        !self.probes_blanks || self.probe(|whole| object(whole).as_object_mut()?.remove(key).map(drop)) == self.length
    }

    fn probe(&self, change: impl FnOnce(&mut Json) -> Option<()>) -> Option<usize> {
        let mut copy = self.whole.clone();
        change(&mut copy)?;
        self.reader.length_read_back(&copy)
    }
}

fn parse(value: &[u8]) -> Option<Json> {
    serde_json::from_slice(value).ok()
}

fn parts(value: &Json) -> impl Iterator<Item = &Json> {
    value.as_array().into_iter().flatten().chain(value.as_object().into_iter().flat_map(|entries| entries.values()))
}

fn share<'a>(probes: usize, parts: impl Iterator<Item = &'a Json>) -> usize {
    probes / parts.filter(|part| self::parts(part).next().is_some() && !is_blank(part)).count().max(1)
}

/// Whether it holds nothing but what `Default` usually gives.
fn is_blank(value: &Json) -> bool {
    match value {
        Json::Bool(truth) => !truth,
        Json::Number(number) => number.as_f64() == Some(0.0),
        Json::String(text) => text.is_empty(),
        _ => parts(value).all(is_blank),
    }
}

fn filled_leaves(value: &Json) -> usize {
    parts(value).map(filled_leaves).reduce(|left, right| left + right).unwrap_or_else(|| usize::from(!is_blank(value)))
}

fn blank_entries(value: &Json) -> usize {
    parts(value).map(|part| usize::from(value.is_object() && is_blank(part)) + blank_entries(part)).sum()
}

/// A hash of the keys that lead to each entry. Places in arrays are left out, since those in a set change.
fn fields(value: &Json) -> BTreeSet<u64> {
    let (mut found, mut unvisited) = (BTreeSet::new(), vec![(value, 0)]);
    while let Some((value, path)) = unvisited.pop() {
        found.insert(path);
        unvisited.extend(value.as_array().into_iter().flatten().map(|item| (item, path)));
        unvisited.extend(value.as_object().into_iter().flatten().map(|(key, it)| (it, hash(key.as_bytes(), path))));
    }
    found
}

fn remove_fields(value: &mut Json, path: u64, unwanted: &BTreeSet<u64>) {
    match value {
        Json::Array(items) => items.iter_mut().for_each(|item| remove_fields(item, path, unwanted)),
        Json::Object(entries) => entries.retain(|key, value| {
            let path = hash(key.as_bytes(), path);
            remove_fields(value, path, unwanted);
            !unwanted.contains(&path)
        }),
        _ => {}
    }
}

#[cfg(test)]
mod tests;
