//! What a value means to the type that reads it, whichever process or build wrote it.
//!
//! JSON does not say whether an array is a list or a set, nor whether an entry could be left out. The type does, by what
//! it reads back from a changed copy: a set drops a repeated member, and a default returns when it is taken away.

mod order;

use std::collections::BTreeSet;

use bytes::Bytes;
use xxhash_rust::xxh3::xxh3_64_with_seed as hash;

use super::{Value, decode, encode, json::Json};
use crate::door::{self, Guarded};

/// Each probe reads a whole copy, so a large value gets fewer. What is not probed is taken for a set, or a default.
const MOST_PROBES: usize = 32;
const PROBED_LEAVES: usize = 20_000;

/// An object with more entries is taken for a map, whose keys count whatever they hold.
const MOST_FIELDS: usize = 32;

/// A type, erased. It gives a value as this build would write it, unless it cannot read it.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Reader(fn(&[u8]) -> Option<Bytes>);

impl Reader {
    pub fn of<T: Value>() -> Reader {
        Reader(|bytes| Guarded::new(door::enter(|| decode::<T>(bytes)).ok()?.ok()?).with(encode).ok()?.ok())
    }

    /// The same for any order of maps and sets, and with or without fields that are at an empty default.
    pub fn digest(self, value: &[u8]) -> u64 {
        match self.read(value).or_else(|| Json::parse(value)) {
            Some(value) => self.digest_of(&value),
            None => hash(value, 0),
        }
    }

    /// Whether `now` says what `earlier` said, apart from fields that the type has gained or lost since.
    pub fn agrees(self, earlier: &[u8], now: &[u8]) -> bool {
        if earlier == now {
            return true;
        }
        let (Some(written), Some(mut earlier), Some(mut now)) =
            (Json::parse(earlier), self.read(earlier), self.read(now))
        else {
            return self.digest(earlier) == self.digest(now);
        };
        let (had, has) = (fields(&written), fields(&earlier));
        // If a field has also gone, the new one may be the same by another name.
        if had.is_subset(&has) {
            let gained = &has - &had;
            remove_fields(&mut earlier, 0, &|path, _| gained.contains(&path));
            remove_fields(&mut now, 0, &|path, _| gained.contains(&path));
        }
        earlier == now
            || (self.digest_of(&earlier) == self.digest_of(&now)
                && order::only_sets_differ(&self.prober(&earlier), &now))
    }

    fn read(self, value: &[u8]) -> Option<Json> {
        Json::parse(&self.0(value)?)
    }

    /// Only the length can be compared, since a set comes back in any order.
    fn length_read_back(self, value: &Json) -> Option<usize> {
        Some(self.0(value.to_string().as_bytes())?.len())
    }

    fn prober(self, whole: &Json) -> Prober<'_> {
        let probes = (PROBED_LEAVES / filled_leaves(whole).max(1)).clamp(2, MOST_PROBES);
        Prober { reader: self, whole, length: self.length_read_back(whole), probes }
    }

    fn digest_of(self, whole: &Json) -> u64 {
        let prober = self.prober(whole);
        Digester { prober: &prober, defaults: prober.defaults() }.digest(whole, &|whole| whole, 0, prober.probes)
    }
}

/// Finds one part in a copy of the whole.
type Place<'a> = &'a dyn Fn(&mut Json) -> &mut Json;

struct Digester<'a> {
    prober: &'a Prober<'a>,
    defaults: Option<BTreeSet<u64>>,
}

impl Digester<'_> {
    /// Parts share the `probes` equally, so that which are probed does not depend on their order.
    fn digest(&self, part: &Json, place: Place, path: u64, probes: usize) -> u64 {
        match part {
            Json::Array(items) => {
                let needs_probe = items.len() > 1 && probes > 0;
                let is_list = needs_probe && !self.prober.is_set(place);
                let share_of = share(probes - usize::from(needs_probe), items.iter());
                let digests = items.iter().enumerate().map(|(index, item)| {
                    let digest = self.digest(item, &|whole| &mut place(whole).items_mut()[index], path, share_of(item));
                    hash(&digest.to_le_bytes(), if is_list { 1 + index as u64 } else { 0 })
                });
                digests.fold(1, u64::wrapping_add)
            }
            Json::Object(entries) => {
                let is_kept = |(key, value): &(&String, &Json)| {
                    let path = hash(key.as_bytes(), path);
                    !is_blank(value)
                        || !self.defaults.as_ref().map_or(entries.len() <= MOST_FIELDS, |it| it.contains(&path))
                };
                let kept = entries.iter().filter(is_kept);
                let share_of = share(probes, kept.clone().map(|(_, value)| value));
                let digests = kept.map(|(key, value)| {
                    let (path, probes) = (hash(key.as_bytes(), path), share_of(value));
                    hash(key.as_bytes(), self.digest(value, &|whole| place(whole).entry_mut(key), path, probes))
                });
                digests.fold(2, u64::wrapping_add)
            }
            // An integer stays the same when its type becomes a float.
            Json::Scalar(text) => hash(text.trim_end_matches(".0").as_bytes(), 3),
        }
    }
}

/// Asks a type about one value.
struct Prober<'a> {
    reader: Reader,
    whole: &'a Json,
    length: Option<usize>,
    probes: usize,
}

impl Prober<'_> {
    fn is_set(&self, array: Place) -> bool {
        let after = |change: fn(&mut Vec<Json>)| self.probe(|whole| change(array(whole).items_mut()));
        match after(|items| items.push(items[0].clone())) {
            Some(length) => Some(length) == self.length,
            // A tuple, or a set that refuses repeats. Only the set can also do with less.
            None => self.length.is_none() || after(|items| drop(items.pop())).is_some(),
        }
    }

    /// The fields that come back if they are left out wherever they are blank. `None` if there are too many to ask about.
    fn defaults(&self) -> Option<BTreeSet<u64>> {
        let blank: BTreeSet<u64> =
            walk(self.whole).filter(|(_, value)| is_blank(value)).map(|(path, _)| path).collect();
        let comes_back = |&field: &u64| {
            self.probe(|whole| remove_fields(whole, 0, &|path, value| path == field && is_blank(value))) == self.length
        };
        (blank.len() <= self.probes).then(|| blank.into_iter().filter(comes_back).collect())
    }

    fn probe(&self, change: impl FnOnce(&mut Json)) -> Option<usize> {
        let mut copy = self.whole.clone();
        change(&mut copy);
        self.reader.length_read_back(&copy)
    }
}

/// Gives each part's probes. Blank parts share as many again, so that a new field at its default takes none from the others.
fn share<'a>(probes: usize, parts: impl Iterator<Item = &'a Json>) -> impl Fn(&Json) -> usize {
    let (blank, filled): (Vec<_>, Vec<_>) = parts.partition(|part| is_blank(part));
    let (blank, filled) = (blank.len(), filled.iter().filter(|part| part.parts().next().is_some()).count());
    move |part| probes / if is_blank(part) { blank } else { filled }.max(1)
}

/// Whether it holds nothing but what `Default` usually gives.
fn is_blank(value: &Json) -> bool {
    match value {
        Json::Scalar(text) => matches!(text.as_str(), "null" | "false" | "0" | "0.0" | "-0.0" | r#""""#),
        _ => value.parts().all(is_blank),
    }
}

fn filled_leaves(value: &Json) -> usize {
    value.parts().map(filled_leaves).reduce(|left, right| left + right).unwrap_or_else(|| usize::from(!is_blank(value)))
}

/// Each entry of each object, with its path: a hash of the keys that lead to it. Places in arrays are left out, since
/// those in a set change.
fn walk(value: &Json) -> impl Iterator<Item = (u64, &Json)> {
    let (mut found, mut unvisited) = (vec![], vec![(0, value)]);
    while let Some((path, value)) = unvisited.pop() {
        let entries = value.entries().iter().map(|(key, it)| (hash(key.as_bytes(), path), it));
        found.extend(entries.clone());
        unvisited.extend(entries.chain(value.items().iter().map(|item| (path, item))));
    }
    found.into_iter()
}

fn fields(value: &Json) -> BTreeSet<u64> {
    walk(value).map(|(path, _)| path).collect()
}

fn remove_fields(value: &mut Json, path: u64, is_unwanted: &dyn Fn(u64, &Json) -> bool) {
    match value {
        Json::Array(items) => items.iter_mut().for_each(|item| remove_fields(item, path, is_unwanted)),
        Json::Object(entries) => entries.retain(|key, value| {
            let path = hash(key.as_bytes(), path);
            remove_fields(value, path, is_unwanted);
            !is_unwanted(path, value)
        }),
        Json::Scalar(_) => {}
    }
}

#[cfg(test)]
mod tests;
