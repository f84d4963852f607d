//! Finds a filled field that a type ignores.
//!
//! A field that is not written back may still have been read, under an alias or as a default that is skipped. So it counts
//! as dropped only if the value stays equal when that one field is given something else. No field vouches for another.
//!
//! Watching what the `Deserialize` ignores would be simpler, but serde hides that inside tagged enums and flattened fields.

use std::cell::Cell;

use rustc_hash::{FxHashMap, FxHashSet};
use serde::{Deserialize, Deserializer, Serialize, Serializer, de::Error as _};

use super::{DEEPEST, Value, excerpts::Excerpts, json::Json, read, reads_as, rewrite, writing::with_json};
use crate::door;

/// The type of a field that has been removed on purpose. It reads anything, and keeps nothing.
///
/// Without it, a build waits when it meets a value in which the field is filled, since a newer build may need that field.
///
/// ```
/// # use serde::{Deserialize, Serialize};
/// # use tidewater_sdk::Removed;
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

/// The search reads this many times a value's length at most, so that its time is bounded.
const MOST_READINGS: usize = 256;
/// A shorter value has the allowance of one of this length.
const LEAST_LENGTH: usize = 4096;
/// In a longer array, it costs less to try an item's fields than to look for what was written for it.
const MOST_ITEMS_MATCHED: usize = 64;

/// What the search needs of a type, so that it is compiled only once.
#[derive(Clone, Copy)]
pub(super) struct Reading {
    rewrite: fn(&[u8]) -> Option<Json>,
    ignores: fn(&[u8], &[u8]) -> serde_json::Result<bool>,
}

impl Reading {
    pub fn of<T: Value>() -> Reading {
        Reading { rewrite: |text| Json::parse(&rewrite::<T>(text)?), ignores: ignores::<T> }
    }
}

/// Whether the type takes no notice of the [`SUBSTITUTE`] that `changed` has, and `text` has not.
fn ignores<T: Value>(text: &[u8], changed: &[u8]) -> serde_json::Result<bool> {
    let is_written = |written: &[u8]| String::from_utf8_lossy(written).contains(SUBSTITUTE);
    // A default such as the time makes every reading another value. Only what is written can tell then.
    let judge =
        |copy: &T| Ok(reads_as(text, copy)? || !(reads_as(changed, copy)? || with_json(copy, DEEPEST, is_written)?));
    read::<T>(changed)?.with(judge).unwrap_or_else(door::pass_on)
}

/// Names a field of `given`, which is `length` bytes long, that was dropped when the type read it and wrote `kept`.
pub(super) fn find(given: &Json, kept: &Json, length: usize, reading: Reading) -> Option<String> {
    if is_within(given, kept) {
        return None;
    }
    let search = || Search { reading, bytes_left: Cell::new(MOST_READINGS * length.max(LEAST_LENGTH)) };
    search().check_value(given, kept, &search()).err()
}

struct Search {
    reading: Reading,
    bytes_left: Cell<usize>,
}

impl Search {
    /// Trying each field in the whole of a long list would take the square of its length, so they are tried in excerpts.
    /// An untagged enum may read an excerpt as another variant, so `uncut` also tries each name in each long part as it is.
    fn check_value(&self, given: &Json, kept: &Json, uncut: &Search) -> Result<(), String> {
        uncut.check_names(given, kept)?;
        let written: FxHashSet<_> = scalar_fields(kept).collect();
        let is_alike = |kept: &Json| scalar_fields(kept).all(|field| field.1 == "\"\"" || written.contains(&field));
        let rewrite = |text: String| (self.reading.rewrite)(text.as_bytes()).filter(is_alike);
        let check = |excerpt: &Json, kept: &Json| self.check_fields(excerpt, kept, &mut |_, _| true);
        let excerpts = Excerpts {
            rewrite: &|excerpt| Ok(rewrite(self.text_of(excerpt)?)),
            check: &check,
            check_uncut: &|part| rewrite(part.to_string()).map_or(Ok(()), |kept| uncut.check_names(part, &kept)),
        };
        if excerpts.cover(given)? { Ok(()) } else { check(given, kept) }
    }

    /// Tries one field of each name that is written less often than it was given, as far as the allowance goes.
    fn check_names(&self, given: &Json, kept: &Json) -> Result<(), String> {
        let mut missing = FxHashMap::<_, isize>::default();
        for (whole, count) in [(given, 1), (kept, -1)] {
            for (name, field) in whole.descendants().flat_map(Json::fields) {
                *missing.entry((name, field.scalar())).or_default() += count;
            }
        }
        let (mut names, affordable) = (FxHashSet::default(), self.bytes_left.get() / given.to_string().len());
        self.check_fields(given, kept, &mut |name, field| {
            missing[&(name, field.scalar())] > 0 && names.len() < affordable && names.insert(name)
        })
    }

    /// Tries each chosen field that may be missing from `kept`.
    fn check_fields<'a>(
        &self,
        given: &'a Json,
        kept: &Json,
        is_chosen: &mut dyn FnMut(&'a str, &'a Json) -> bool,
    ) -> Result<(), String> {
        let text = given.to_string();
        // Each part comes with everything that may have been written for it.
        let mut unvisited = vec![(given, vec![kept])];
        while let Some((part, candidates)) = unvisited.pop() {
            if !candidates.is_empty() && candidates.iter().all(|candidate| is_within(part, candidate)) {
                continue;
            }
            let items = candidates.iter().flat_map(|candidate| candidate.items());
            let are_few = items.clone().count() <= MOST_ITEMS_MATCHED;
            for item in part.items() {
                unvisited.push((item, if are_few { likeliest(item, items.clone()) } else { vec![] }));
            }
            for (name, field) in part.fields().filter(|(_, field)| !field.is_null()) {
                let namesakes: Vec<_> = candidates.iter().filter_map(|candidate| candidate.field(name)).collect();
                if !namesakes.is_empty() && namesakes.len() == candidates.len() {
                    unvisited.push((field, namesakes));
                } else if !is_chosen(name, field) || self.is_read(given, &text, name, field)? {
                    let fields = candidates.iter().flat_map(|candidate| candidate.fields());
                    let renamed = fields.filter(|(other, _)| *other == name || part.field(other).is_none());
                    let renamed: Vec<_> = renamed.map(|(_, field)| field).take(MOST_ITEMS_MATCHED + 1).collect();
                    let are_few = renamed.len() <= MOST_ITEMS_MATCHED;
                    unvisited.push((field, if are_few { likeliest(field, renamed.into_iter()) } else { vec![] }));
                }
            }
        }
        Ok(())
    }

    /// False if the field is declared [`Removed`], and an error if it is dropped.
    fn is_read(&self, whole: &Json, text: &str, name: &str, field: &Json) -> Result<bool, String> {
        let substitute = || Json::Scalar(format!("\"{SUBSTITUTE}\""));
        let changed = whole.edited(&|part, copy| Some(if std::ptr::eq(part, field) { substitute() } else { copy }));
        self.spend(text.len())?;
        match (self.reading.ignores)(text.as_bytes(), changed.to_string().as_bytes()) {
            Ok(true) => Err(format!(
                "the field `{name}` is filled, and this build's type has no such field, nor declares it `Removed`"
            )),
            Ok(false) => Ok(true),
            Err(why) => Ok(!why.to_string().contains(DECLARED)),
        }
    }

    fn text_of(&self, excerpt: &Json) -> Result<String, String> {
        let text = excerpt.to_string();
        self.spend(text.len()).map(|()| text)
    }

    fn spend(&self, bytes: usize) -> Result<(), String> {
        const WHY: &str = "so many of its fields are not written back that this build cannot tell whether it drops one";
        self.bytes_left.set(self.bytes_left.get().checked_sub(bytes).ok_or(WHY)?);
        Ok(())
    }
}

/// Whether `kept` has all that `given` has, in the same places.
fn is_within(given: &Json, kept: &Json) -> bool {
    match given {
        Json::Scalar(_) => given.is_null() || (kept.scalar().is_some() && given.digest() == kept.digest()),
        Json::Array(items) => {
            items.len() <= kept.items().len()
                && items.iter().zip(kept.items()).all(|(item, kept)| is_within(item, kept))
        }
        Json::Object(_) => given
            .fields()
            .all(|(name, field)| field.is_null() || kept.field(name).is_some_and(|kept| is_within(field, kept))),
    }
}

/// Those of `written` that no scalar field of `part` rules out, as an enum's tag does. If the type has changed such a scalar,
/// none may be left, and then it may be any of them.
fn likeliest<'a>(part: &Json, written: impl Iterator<Item = &'a Json>) -> Vec<&'a Json> {
    let agrees = |other: &&Json| {
        let mut scalars = part.fields().filter(|(_, field)| field.scalar().is_some());
        scalars.all(|(name, field)| other.field(name).is_none_or(|kept| is_within(field, kept)))
    };
    let (agreeing, others): (Vec<_>, Vec<_>) = written.filter(|other| other.scalar().is_none()).partition(agrees);
    if agreeing.is_empty() { others } else { agreeing }
}

fn scalar_fields(whole: &Json) -> impl Iterator<Item = (&str, &str)> {
    whole.descendants().flat_map(Json::fields).filter_map(|(name, field)| Some((name, field.scalar()?)))
}
