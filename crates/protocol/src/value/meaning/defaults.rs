//! The empty fields that a type fills in again if they are left out, as it does those that an earlier build lacked.

use std::collections::{BTreeMap, BTreeSet};

use xxhash_rust::xxh3::xxh3_64_with_seed as hash;

use super::Reader;
use crate::value::json::{Json, Place};

/// A field that is not reached within so many counts like any other.
const MOST_READS: usize = 32;

pub(super) fn without_defaults(value: Json, reader: Reader) -> Json {
    let given = blank_fields(&value);
    let (mut groups, mut defaults) = (vec![Vec::from_iter(given.keys().copied())], BTreeSet::new());
    for _ in 0..MOST_READS {
        let Some(mut group) = groups.pop().filter(|group| !group.is_empty()) else { break };
        match reader.read_again(&without(&value, &|field| group.binary_search(&field).is_ok())) {
            Some(back) => {
                let back = blank_fields(&back);
                defaults.extend(group.into_iter().filter(|field| given.get(field) == back.get(field)));
            }
            // One of them must be there.
            None if group.len() > 1 => groups.extend([group.split_off(group.len() / 2), group]),
            None => {}
        }
    }
    if defaults.is_empty() { value } else { without(&value, &|field| defaults.contains(&field)) }
}

/// The sum of the digests of each field's blank values.
fn blank_fields(value: &Json) -> BTreeMap<Place, u64> {
    let mut fields = BTreeMap::<Place, u64>::new();
    value.digest_each(&|place| place.is_some(), &mut |part, digests| {
        let Json::Object(entries, Some(place)) = part else { return };
        for ((name, _), digest) in entries.iter().zip(digests).filter(|((_, value), _)| is_blank(value)) {
            let sum = fields.entry(hash(name.as_bytes(), *place)).or_default();
            *sum = sum.wrapping_add(*digest);
        }
    });
    fields
}

fn without(value: &Json, is_unwanted: &impl Fn(Place) -> bool) -> Json {
    value.changed(&|part| {
        if let Json::Object(entries, Some(place)) = part {
            entries.retain(|name, value| !(is_unwanted(hash(name.as_bytes(), *place)) && is_blank(value)));
        }
    })
}

/// Whether it holds nothing but what `Default` usually gives.
fn is_blank(value: &Json) -> bool {
    match value {
        Json::Scalar(text) => matches!(text.as_str(), "null" | "false" | "0" | "0.0" | "-0.0" | r#""""#),
        Json::Array(items, Some(_)) => items.is_empty(),
        Json::Object(entries, None) => entries.is_empty(),
        _ => value.parts().all(is_blank),
    }
}
