//! A digest that equal values share, whichever process or build wrote them.
//!
//! It stands for an input in an idempotency key, and in a journal that has no room for the input itself. It is the digest
//! of a canonical JSON: sets are sorted, and empty fields that are at their default are left out. JSON does not say which
//! those are, so the type's `==` does: an array is a set if the value stays equal when the array is rotated, and a field
//! is at its default if the value stays equal without it.
//!
//! The canonical JSON must itself read as an equal value. So unequal values never share a digest, though equal ones may
//! fail to. Stored journals and intents hold these digests, so their values must not change.

use std::collections::BTreeMap;

use xxhash_rust::xxh3::xxh3_64_with_seed as hash;

use super::{
    DEEPEST, Value,
    json::{Json, Parts, mix},
    reads_as, write,
};

/// Each trial reads the whole value again. Places past this many are left as they are.
const MOST_TRIALS: usize = 64;
/// A longer array is taken for a list, whose items are all of one type.
const LONGEST_TUPLE: usize = 4;
/// A larger object is taken for a map. The lower limit is for a value that would otherwise have too many places.
const MOST_FIELDS: [usize; 2] = [24, 6];

pub(super) fn digest<T: Value>(value: &T) -> Option<u64> {
    let json = Json::parse(&write(value, DEEPEST).ok()?)?;
    Some(canonical(json, &|other| reads_as(other.to_string().as_bytes(), value).unwrap_or(false)).digest())
}

/// For a value that no type reads here. The order of an object's fields does not count, and nor does a field that is null.
pub fn untyped_digest(text: &[u8]) -> u64 {
    let drop_nulls = |_: &Json, mut copy: Json| {
        if let Json::Object(fields) = &mut copy {
            fields.retain(|_, field| field.scalar() != Some("null"));
        }
        Some(copy)
    };
    Json::parse(text).map_or_else(|| hash(text, 0), |json| json.edited(&drop_nulls).digest())
}

fn canonical(json: Json, reads_the_same: &dyn Fn(&Json) -> bool) -> Json {
    let mut candidates = Candidates::in_value(&json, MOST_FIELDS[0]);
    if candidates.arrays.len().max(candidates.empty_fields.len()) > MOST_TRIALS {
        candidates = Candidates::in_value(&json, MOST_FIELDS[1]);
    }
    let Candidates { mut arrays, empty_fields, .. } = candidates;
    if arrays.values().map(Vec::len).sum::<usize>() <= MOST_TRIALS {
        // Two variants of an enum may have a set and a list in one place, so a few arrays are tried one by one.
        arrays = (0..).zip(arrays.into_values().flatten().map(|array| vec![array])).collect();
    }
    let sets = idle_among(arrays, |group| {
        reads_the_same(&json.edited(&|part, copy| Some(if group.contains(part) { rotated(copy) } else { copy })))
    });
    let defaults = idle_among(empty_fields, |group| {
        reads_the_same(&json.edited(&|part, copy| (!group.contains(part)).then_some(copy)))
    });
    if sets.is_empty() && defaults.is_empty() {
        return json;
    }
    let canonical = json.edited(&|part, copy| {
        (!defaults.contains(part)).then(|| if sets.contains(part) { sorted(copy) } else { copy })
    });
    if reads_the_same(&canonical) { canonical } else { json }
}

/// Parts of a value, by a guess at their place in the type: the nearest field's name, the depth, and the index in a tuple.
type Places<'a> = BTreeMap<u64, Vec<&'a Json>>;

/// The parts that may be sets, and those that may be defaults.
struct Candidates<'a> {
    arrays: Places<'a>,
    empty_fields: Places<'a>,
    most_fields: usize,
}

impl<'a> Candidates<'a> {
    fn in_value(json: &'a Json, most_fields: usize) -> Candidates<'a> {
        let mut candidates = Candidates { arrays: Places::new(), empty_fields: Places::new(), most_fields };
        candidates.collect(json, 0, 0, 0);
        candidates
    }

    fn collect(&mut self, part: &'a Json, name: u64, depth: u64, index: u64) {
        let (items, is_map) = (part.items(), part.fields().count() > self.most_fields);
        if items.iter().any(|item| *item != items[0]) {
            self.arrays.entry(mix(mix(name, depth), index)).or_default().push(part);
        }
        for (index, item) in (1..).zip(items) {
            self.collect(item, name, depth + 1, if items.len() > LONGEST_TUPLE { 0 } else { index });
        }
        for (key, field) in part.fields() {
            let name = if is_map { name } else { hash(key.as_bytes(), 0) };
            if is_empty(field) {
                // A list or a map of zeros looks like a tuple or a struct of them, and must not keep the empty ones in.
                let has_items = field.descendants().any(|part| !part.items().is_empty());
                let shape = u64::from(has_items) + 2 * u64::from(field.fields().next().is_some());
                self.empty_fields.entry(mix(mix(name, depth), shape)).or_default().push(field);
            }
            self.collect(field, name, depth + 1, 0);
        }
    }
}

/// Whether it holds nothing but what `Default` usually gives.
fn is_empty(part: &Json) -> bool {
    part.descendants().filter_map(Json::scalar).all(|it| matches!(it, "null" | "false" | "0" | "0.0" | "-0.0" | "\"\""))
}

/// The candidates that can be changed without changing the value. Those of one place are tried together.
fn idle_among<'a>(places: Places<'a>, is_idle: impl Fn(&Parts) -> bool) -> Parts<'a> {
    let tried = places.into_values().take(MOST_TRIALS);
    tried.filter(|parts| is_idle(&parts.iter().copied().collect())).flatten().collect()
}

fn rotated(mut array: Json) -> Json {
    if let Json::Array(items) = &mut array {
        items.rotate_left(1);
    }
    array
}

fn sorted(mut array: Json) -> Json {
    if let Json::Array(items) = &mut array {
        items.sort_by_cached_key(Json::digest);
    }
    array
}
