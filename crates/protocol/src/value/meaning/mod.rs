//! What a value means to the type that reads it, whichever process or build wrote it.
//!
//! JSON does not say whether an array is a list or a set, nor whether an entry could be left out. The type does, by what
//! it reads back from a changed copy: see [`sets`] and [`defaults`]. Whatever it does not show to be idle, counts.

mod defaults;
mod sets;

use std::collections::BTreeSet;

use xxhash_rust::xxh3::xxh3_64_with_seed as hash;

use self::{defaults::without_defaults, sets::Sets};
use super::{
    Value, decode,
    json::Json,
    outline::outline,
    skips::Skips,
    survey::{DEEPEST, doubts_about},
};
use crate::door::{self, Guarded};

/// A type, erased. It gives a value as this build would write it, unless it cannot read it.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Reader(&'static Readings);

#[derive(Debug)]
struct Readings {
    outline: fn(&[u8]) -> Option<Json>,
    skips: fn(&[u8]) -> Option<Skips>,
}

fn look_at<T: Value, R>(bytes: &[u8], look: impl FnOnce(&T) -> serde_json::Result<R>) -> Option<R> {
    Guarded::new(door::enter(|| decode::<T>(bytes)).ok()?.ok()?).with(look).ok()?.ok()
}

impl Reader {
    pub fn of<T: Value>() -> Reader {
        Reader(&Readings {
            outline: |bytes| look_at::<T, _>(bytes, outline),
            skips: |bytes| look_at::<T, _>(bytes, |value| Ok(doubts_about(value, DEEPEST)?.skips)),
        })
    }

    /// The same for any order of maps and sets, and with or without fields that are at an empty default.
    pub fn digest(self, value: &[u8]) -> u64 {
        match self.read(value) {
            Some(value) => Sets::of(&value, self).digest(&without_defaults(value, self)),
            None => Json::parse(value).map_or_else(|| hash(value, 0), |value| value.digest(&|_| false)),
        }
    }

    /// Whether `now` says what `earlier` said, apart from fields that the type has gained or lost since.
    pub fn agrees(self, earlier: &[u8], now: &[u8]) -> bool {
        if earlier == now {
            return true;
        }
        let (Some(written), Some(earlier), Some(mut now)) = (Json::parse(earlier), self.read(earlier), self.read(now))
        else {
            return self.digest(earlier) == self.digest(now);
        };
        let (had, has, mut kept) = (fields(&written), fields(&earlier), earlier.clone());
        // If a field has also gone, the new one may be the same by another name.
        if had.is_subset(&has) {
            let gained = &has - &had;
            [&mut kept, &mut now].into_iter().for_each(|value| remove_fields(value, 0, &gained));
        }
        self.only_sets_differ(&earlier, [&kept, &now])
    }

    /// Whether they are the same to this type, if it reads both.
    pub fn reads_alike(self, left: &[u8], right: &[u8]) -> Option<bool> {
        let (left, right) = (self.read(left)?, self.read(right)?);
        Some(self.only_sets_differ(&left, [&left, &right]))
    }

    /// The first of the `values` is `whole`, or what is left of it without some fields.
    pub(super) fn only_sets_differ(self, whole: &Json, values: [&Json; 2]) -> bool {
        let are_equal = |digest: &dyn Fn(&Json) -> u64| digest(values[0]) == digest(values[1]);
        are_equal(&|value| value.digest(&|_| false))
            || (are_equal(&|value| value.digest(&|place| place.is_some())) && {
                let sets = Sets::of(whole, self);
                are_equal(&|value| sets.digest(value))
            })
    }

    pub(super) fn read(self, value: &[u8]) -> Option<Json> {
        (self.0.outline)(value)
    }

    /// The fields that this build would skip in the value.
    pub(super) fn skips(self, value: &[u8]) -> Skips {
        (self.0.skips)(value).unwrap_or_default()
    }

    fn read_again(self, value: &Json) -> Option<Json> {
        self.read(value.to_string().as_bytes())
    }
}

/// The path of each entry of each object: a hash of the keys that lead to it. Places in arrays are left out, since those
/// in a set change. Each scalar has one too, so one that has become a struct has gone.
fn fields(value: &Json) -> BTreeSet<u64> {
    let (mut found, mut unvisited) = (BTreeSet::new(), vec![(0, value)]);
    while let Some((path, value)) = unvisited.pop() {
        if let Json::Object(entries, _) = value {
            let entries = entries.iter().map(|(key, it)| (hash(key.as_bytes(), path), it));
            found.extend(entries.clone().map(|(path, _)| path));
            unvisited.extend(entries);
        } else {
            found.extend(matches!(value, Json::Scalar(_)).then_some(!path));
            unvisited.extend(value.parts().map(|item| (path, item)));
        }
    }
    found
}

fn remove_fields(value: &mut Json, path: u64, unwanted: &BTreeSet<u64>) {
    match value {
        Json::Array(items, _) => items.iter_mut().for_each(|item| remove_fields(item, path, unwanted)),
        Json::Object(entries, _) => entries.retain(|key, value| {
            let path = hash(key.as_bytes(), path);
            remove_fields(value, path, unwanted);
            !unwanted.contains(&path)
        }),
        Json::Scalar(_) => {}
    }
}

#[cfg(test)]
mod moved_tests;
#[cfg(test)]
mod skip_tests;
#[cfg(test)]
mod tests;
