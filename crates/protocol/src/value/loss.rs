//! What a type loses of the JSON that it reads: a filled field that it ignores, or digits of an integer.
//!
//! The value is written again, and the two texts are compared. They are nearly always the same bytes. A field that is
//! missing from the second may still have been read, under an alias or as a default that is skipped. So it counts as
//! dropped only if the value stays equal when the field is given something else.
//!
//! Watching what the `Deserialize` ignores would be simpler, but serde hides that inside tagged enums and flattened fields.

use std::collections::BTreeMap;

use rustc_hash::{FxHashMap, FxHashSet};
use serde::{Deserialize, Deserializer, Serialize, Serializer, de::Error as _};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use super::{
    DEEPEST, Value,
    json::{Json, Parts, digits_and_exponent, is_float},
    read, reads_as,
    writing::with_json,
};
use crate::door::{self, Guarded};

/// The type of a field that has been removed on purpose. It reads anything, and keeps nothing.
///
/// Without it, a build waits when it meets a value in which the field is filled, since a newer build may need that field.
///
/// ```
/// # use serde::{Deserialize, Serialize};
/// # use tidewater_protocol::Removed;
/// #[derive(PartialEq, Serialize, Deserialize)]
/// struct Order {
///     amount: u32,
///     #[serde(default, skip_serializing)]
///     coupon: Removed,
/// }
/// ```
///
/// With `#[serde(flatten)]`, it stands for every field that its struct does not name.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Removed;

/// Put in a field's place, to see whether the type notices.
const SUBSTITUTE: &str = "tidewater: is this field read?";
/// How [`Removed`] shows that it has noticed.
const DECLARED: &str = "tidewater: this field is removed";

/// Each name costs one more reading of the whole value. Any name past these counts as dropped.
const MOST_NAMES: usize = 256;

impl Serialize for Removed {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_unit()
    }
}

impl<'de> Deserialize<'de> for Removed {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Removed, D::Error> {
        let content = serde_json::Value::deserialize(deserializer)?.to_string();
        if content.contains(SUBSTITUTE) { Err(D::Error::custom(DECLARED)) } else { Ok(Removed) }
    }
}

/// Says what was lost when `text` was read as `value`.
pub(super) fn find<T: Value>(value: &T, text: &[u8]) -> Option<String> {
    let compare =
        |kept: &[u8]| if kept == text { None } else { compare(text, kept, &|changed| overlooks(changed, text, value)) };
    with_json(value, DEEPEST, compare).unwrap_or_else(|_| compare(b"null"))
}

/// Whether the type takes no notice of the [`SUBSTITUTE`] that `changed` has, and `text` has not.
fn overlooks<T: Value>(changed: &Json, text: &[u8], value: &T) -> serde_json::Result<bool> {
    let is_written = |written: &[u8]| String::from_utf8_lossy(written).contains(SUBSTITUTE);
    // A default such as the time makes every reading another value. Only what is written can tell then.
    let judge = |copy: &T| Ok(copy == value || !(reads_as(text, value)? || with_json(copy, DEEPEST, is_written)?));
    Guarded::new(read::<T>(changed.to_string().as_bytes())?).with(judge).unwrap_or_else(door::pass_on)
}

type Overlooks<'a> = &'a dyn Fn(&Json) -> serde_json::Result<bool>;

#[cold]
fn compare(given: &[u8], kept: &[u8], overlooks: Overlooks) -> Option<String> {
    if sum_of_pieces(given) == sum_of_pieces(kept) {
        return None;
    }
    let Some((given, kept)) = Json::parse(given).zip(Json::parse(kept)) else {
        return Some("it is nested too deeply".into());
    };
    let dropped = dropped_field(&given, &kept, overlooks).map(|name| {
        format!("the field `{name}` is filled, and this build's type has no such field, nor declares it `Removed`")
    });
    dropped.or_else(|| rounded_integer(&given, &kept).map(|integer| format!("the integer {integer} would be rounded")))
}

/// The same for any order of a text's entries and items. It spares a value that holds a hash map from being parsed.
fn sum_of_pieces(text: &[u8]) -> u64 {
    let pieces = text.split(|byte| b",[]{}".contains(byte)).map(<[u8]>::trim_ascii);
    pieces.filter(|piece| !piece.is_empty()).map(xxh3_64).fold(0, u64::wrapping_add)
}

fn dropped_field<'a>(given: &'a Json, kept: &Json, overlooks: Overlooks) -> Option<&'a str> {
    let mut declared = Parts::default();
    let mut readings = 0..MOST_NAMES;
    for (name, fields) in missing_fields(given, kept) {
        if fields.iter().all(|field| declared.contains(field)) {
            continue;
        }
        let suspects: Parts = fields.iter().copied().filter(|field| !declared.contains(field)).collect();
        let substitute = || Json::Scalar(format!("\"{SUBSTITUTE}\""));
        let changed = || given.edited(&|part, copy| Some(if suspects.contains(part) { substitute() } else { copy }));
        match readings.next().map(|_| overlooks(&changed())) {
            None | Some(Ok(true)) => return Some(name),
            Some(Err(why)) if why.to_string().contains(DECLARED) => {
                declared.extend(fields.iter().flat_map(|field| field.descendants()));
            }
            Some(_) => {}
        }
    }
    None
}

/// Whether it looks like a default. Types add and skip those, and one struct's must not hide what another drops under that name.
fn is_blank(field: &Json) -> bool {
    match field.scalar() {
        Some(scalar) => matches!(scalar, "\"\"" | "0" | "0.0" | "false"),
        None => field.items().is_empty() && field.fields().next().is_none(),
    }
}

/// The filled fields that `given` has and `kept` lacks, grouped by name and by being blank, outermost first.
fn missing_fields<'a>(given: &'a Json, kept: &Json) -> Vec<(&'a str, Vec<&'a Json>)> {
    // What has only moved, with an item of a set or under a renamed field, is not missing.
    let fingerprint = |name: &str, field: &Json| {
        let content = field.scalar().unwrap_or(if is_blank(field) { "" } else { "…" });
        xxh3_64_with_seed(content.as_bytes(), xxh3_64(name.as_bytes()))
    };
    let mut surplus = FxHashMap::<u64, isize>::default();
    for (whole, count) in [(given, 1), (kept, -1)] {
        for (name, field) in whole.descendants().flat_map(Json::fields) {
            *surplus.entry(fingerprint(name, field)).or_default() += count;
        }
    }

    let (mut groups, mut group_of) = (Vec::<(&str, Vec<&Json>)>::new(), BTreeMap::new());
    let mut pairs = vec![(given, Some(kept))];
    while let Some((given, kept)) = pairs.pop() {
        let kept_items = kept.map_or(&[][..], Json::items);
        pairs.extend(given.items().iter().enumerate().map(|(index, item)| (item, kept_items.get(index))));
        for (name, field) in given.fields() {
            let counterpart = kept.and_then(|kept| kept.field(name));
            pairs.push((field, counterpart));
            if counterpart.is_none() && field.scalar() != Some("null") && surplus[&fingerprint(name, field)] > 0 {
                let group = *group_of.entry((name, is_blank(field))).or_insert_with(|| {
                    groups.push((name, vec![]));
                    groups.len() - 1
                });
                groups[group].1.push(field);
            }
        }
    }
    groups
}

/// An integer that has gone, while a float that it rounds to has appeared. One that the type has turned into anything
/// else, such as text or another unit, is not rounded.
fn rounded_integer<'a>(given: &'a Json, kept: &Json) -> Option<&'a str> {
    let numbers = |whole| Json::descendants(whole).filter_map(Json::number);
    let mut surplus = FxHashMap::<Option<String>, isize>::default();
    for (whole, count) in [(given, 1), (kept, -1)] {
        numbers(whole).for_each(|number| *surplus.entry(digits_and_exponent(number)).or_default() += count);
    }
    let surplus_of = |number: &str| surplus[&digits_and_exponent(number)];
    let roundings = |number: &str| {
        [number.parse::<f64>().ok(), number.parse::<f32>().ok().map(f64::from)].into_iter().flatten().map(f64::to_bits)
    };
    let appeared: FxHashSet<u64> =
        numbers(kept).filter(|number| is_float(number) && surplus_of(number) < 0).flat_map(roundings).collect();
    let mut gone = given.descendants().filter_map(Json::number).filter(|it| !is_float(it) && surplus_of(it) > 0);
    gone.find(|integer| roundings(integer).any(|float| appeared.contains(&float)))
}
