//! Whether two inputs may have come from one request, though two builds may have written them.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed as hash;

use super::{
    Reader,
    json::{Json, mix},
    skips::{Field, Marks, Trail},
};

/// Names the JSON that a client sent, before any type has read it. So it is the same under every build, whatever that
/// build's type drops, rounds or fills in.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BodyDigest {
    in_order: u64,
    in_any_order: u64,
}

impl BodyDigest {
    /// `None` if it is not JSON.
    pub fn of(body: &[u8]) -> Option<BodyDigest> {
        let json = Json::parse(body)?;
        Some(BodyDigest { in_order: in_order(&json), in_any_order: json.digest(&|_| true) })
    }

    /// For a body that a type has read as `value`. If that has turned the items of an array into something else, their
    /// order may be hidden in it. The body then has parts in common with no other.
    pub fn of_read(body: &[u8], value: &[u8]) -> Option<BodyDigest> {
        let (json, mut kept) = (Json::parse(body)?, BTreeSet::new());
        Json::parse(value)?.each(&mut |part| kept.extend(matches!(part, Json::Scalar(_)).then(|| in_order(part))));
        let in_any_order = if are_items_among(&kept, &json, false) { json.digest(&|_| true) } else { !in_order(&json) };
        Some(BodyDigest { in_order: in_order(&json), in_any_order })
    }

    /// Whether the two bodies are the same JSON.
    pub(crate) fn is_same_as(self, other: BodyDigest) -> bool {
        self.in_order == other.in_order
    }

    /// Whether the two bodies differ at most in the order of their arrays.
    pub(crate) fn has_parts_of(self, other: BodyDigest) -> bool {
        self.in_any_order == other.in_any_order
    }
}

fn in_order(value: &Json) -> u64 {
    value.digest(&|_| false)
}

/// Whether each scalar that is inside an array has one of these digests.
fn are_items_among(digests: &BTreeSet<u64>, value: &Json, is_inside: bool) -> bool {
    let is_inside = is_inside || matches!(value, Json::Array(..));
    match value {
        Json::Scalar(_) => !is_inside || digests.contains(&in_order(value)),
        _ => value.parts().all(|part| are_items_among(digests, part, is_inside)),
    }
}

/// Whether two encoded values differ at most in the order of their objects and arrays. Only their type can tell more.
pub fn same(left: &[u8], right: &[u8]) -> bool {
    left == right || BodyDigest::of(left).zip(BodyDigest::of(right)).is_some_and(|(one, other)| one.has_parts_of(other))
}

/// The JSON in one spelling, with no spaces. `None` if it is not JSON.
pub(crate) fn compact(text: &str) -> Option<String> {
    Json::parse(text.as_bytes()).map(|json| json.to_string())
}

/// Whether `whole` has every field of `part`, in nested objects too. A field that it lacks counts as null.
pub(crate) fn is_part(part: &[u8], whole: &[u8]) -> bool {
    fn is_in(part: &Json, whole: &Json) -> bool {
        let (Json::Object(fields, _), Json::Object(all, _)) = (part, whole) else {
            return part.to_string() == whole.to_string();
        };
        fields.iter().all(|(name, field)| is_in(field, all.get(name).unwrap_or(&Json::Scalar("null".into()))))
    }
    // Many tools write the float 100.0 as 100.
    let drop_point = |value: &mut Json| match value {
        Json::Scalar(text) if text.ends_with(".0") => text.truncate(text.len() - 2),
        _ => {}
    };
    let read = |text| Json::parse(text).map(|json| json.changed(&drop_point));
    read(part).zip(read(whole)).is_some_and(|(part, whole)| is_in(&part, &whole))
}

/// What is known of the requests that two inputs were made from.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Bodies {
    /// They differ only in the order of arrays.
    Reordered,
    /// They differ in more, so the second is no plain retry.
    Different,
    Unknown,
}

impl Reader {
    /// A part counts if this build would write it again as it is, in both inputs. If not, another build wrote it, and
    /// what that one dropped or changed is not known. `None` if this build cannot read one of them at all, or if
    /// they differ only in parts that were written, and that it reads otherwise or may be reading by another name.
    pub fn is_one_request(self, left: &[u8], right: &[u8], bodies: Bodies) -> Option<bool> {
        if left == right {
            return Some(true);
        }
        let (left_text, right_text) = (left, right);
        let readings = |text| Json::parse(text).zip(self.read(text));
        let ((left_written, left), (right_written, right)) = (readings(left)?, readings(right)?);
        let paths = Paths::of([&left, &right]);

        let (mut unknown, mut unsure) = (BTreeSet::new(), BTreeSet::<u64>::new());
        let sides = [(left_text, &left_written, &left, &right), (right_text, &right_written, &right, &left)];
        for (text, as_written, value, other) in sides {
            let (written, read) = (paths.contents(as_written), paths.contents(value));
            if written != read {
                let (then, now) = (Marks::written_after(text), self.skips(text));
                let known = paths.skipped_by_one([as_written, value], |field| then.have(field) || now.has(field));
                let changed = written.keys().chain(read.keys()).filter(|path| written.get(path) != read.get(path));
                let changed = changed.filter(|path| !known.contains(path));
                // What is read otherwise each time, such as the time, came from no client.
                let again = paths.contents(&self.read(value.to_string().as_bytes())?);
                let (steady, fickle): (Vec<u64>, Vec<u64>) =
                    changed.partition(|path| again.get(path) == read.get(path));
                unknown.extend(fickle);
                // If something that the writer had is gone or changed, a part that looks new may be the same in another place.
                let may_have_moved = steady.iter().any(|path| written.contains_key(path))
                    || !then.are_all_among(paths.fields.values().copied().chain(now.fields()));
                let left_out = if may_have_moved { &mut unsure } else { &mut unknown };
                left_out.extend(steady);
                // That build may have lacked a field which this one skips while it is empty. If it had it, it has said so.
                if bodies != Bodies::Different {
                    let new = paths.fields.iter().filter(|(_, field)| now.has(**field) && !then.may_have(**field));
                    let new = new.map(|(path, _)| path);
                    left_out.extend(new.filter(|path| !read.contains_key(path) && !written.contains_key(path)));
                }
            }
            if bodies == Bodies::Reordered {
                unknown.extend(paths.with_scalars_of_its_own(value, other));
            }
        }
        let agree_without = |left_out: &BTreeSet<u64>| {
            let [known_left, known_right] = [&left, &right].map(|value| paths.without(value, 0, left_out));
            self.only_sets_differ(&left, [&known_left, &known_right])
        };
        if agree_without(&unknown) {
            Some(true)
        } else if unsure.is_empty() || !agree_without(&(&unknown | &unsure)) {
            Some(false)
        } else {
            None
        }
    }
}

/// Names a part by the keys and the places in tuples that lead to it. All the items of a list or a set have one path.
#[derive(Default)]
struct Paths {
    tuples: BTreeSet<u64>,
    fields: BTreeMap<u64, Field>,
}

impl Paths {
    /// One variant may have a tuple where another has a set. Places mean nothing there, since a set's change.
    fn of(values: [&Json; 2]) -> Paths {
        let (mut paths, mut level) = (Paths::default(), Vec::from(values.map(|value| (0, Trail::default(), value))));
        while !level.is_empty() {
            let arrays = |are_tuples| -> BTreeSet<u64> {
                let is_wanted = |value: &Json| matches!(value, Json::Array(_, place) if place.is_none() == are_tuples);
                level.iter().filter(|(.., value)| is_wanted(value)).map(|(path, ..)| *path).collect()
            };
            paths.tuples.extend(arrays(true).difference(&arrays(false)));
            for (path, trail, value) in std::mem::take(&mut level) {
                let parts = paths.parts(value, path).into_iter();
                let Json::Object(entries, place) = value else {
                    level.extend(parts.map(|(path, part)| (path, trail, part)));
                    continue;
                };
                for ((path, part), key) in parts.zip(entries.keys()) {
                    paths.fields.extend(place.map(|_| (path, Field::new(trail, key))));
                    level.push((path, trail.to(key), part));
                }
            }
        }
        paths
    }

    fn parts<'a>(&self, value: &'a Json, path: u64) -> Vec<(u64, &'a Json)> {
        let is_tuple = self.tuples.contains(&path);
        match value {
            Json::Object(entries, _) => entries.iter().map(|(key, it)| (hash(key.as_bytes(), path), it)).collect(),
            _ => {
                (0..).zip(value.parts()).map(|(index, it)| (mix(path, if is_tuple { index } else { 0 }), it)).collect()
            }
        }
    }

    fn each<'a>(&self, value: &'a Json) -> Vec<(u64, &'a Json)> {
        let mut found = vec![(0, value)];
        for next in 0.. {
            let Some(&(path, value)) = found.get(next) else { break };
            found.extend(self.parts(value, path));
        }
        found
    }

    /// A sum of what each path holds itself, leaving out what that has inside it.
    fn contents(&self, value: &Json) -> BTreeMap<u64, u64> {
        let mut sums = BTreeMap::<u64, u64>::new();
        for (path, part) in self.each(value) {
            let sum = sums.entry(path).or_default();
            *sum = sum.wrapping_add(match part {
                Json::Scalar(_) => part.digest(&|_| false),
                Json::Array(..) => mix(1, 0),
                Json::Object(..) => mix(2, 0),
            });
        }
        sums
    }

    /// The paths of the fields that one build skips where the other writes them, and of all that is in those. Both builds
    /// have such a field, so it counts.
    fn skipped_by_one(&self, versions: [&Json; 2], is_skipped: impl Fn(Field) -> bool) -> BTreeSet<u64> {
        let (parts, mut surplus) = (versions.map(|value| self.each(value)), BTreeMap::<u64, isize>::new());
        for (parts, count) in parts.iter().zip([1, -1]) {
            parts.iter().for_each(|(path, _)| *surplus.entry(*path).or_default() += count);
        }
        let is_sought = |path: &u64| surplus[path] != 0 && self.fields.get(path).is_some_and(|it| is_skipped(*it));
        let (mut found, mut inside) = (BTreeSet::new(), parts.concat());
        inside.retain(|(path, _)| is_sought(path));
        while let Some((path, part)) = inside.pop() {
            found.insert(path);
            inside.extend(self.parts(part, path).into_iter().filter(|(path, _)| !is_sought(path)));
        }
        found
    }

    /// The paths that hold something which `other` has nowhere. If both bodies had the same parts, no client sent that:
    /// it is a default such as the time.
    fn with_scalars_of_its_own(&self, value: &Json, other: &Json) -> Vec<u64> {
        let scalars = |value| {
            let scalars = self.each(value).into_iter().filter(|(_, part)| matches!(part, Json::Scalar(_)));
            scalars.map(|(path, part)| (path, part.digest(&|_| false)))
        };
        let others: BTreeSet<u64> = scalars(other).map(|(_, scalar)| scalar).collect();
        scalars(value).filter(|(_, scalar)| !others.contains(scalar)).map(|(path, _)| path).collect()
    }

    fn without(&self, value: &Json, path: u64, unknown: &BTreeSet<u64>) -> Json {
        let (parts, gap) = (self.parts(value, path).into_iter(), || Json::Scalar(String::new()));
        let parts = parts.map(|(path, part)| (!unknown.contains(&path)).then(|| self.without(part, path, unknown)));
        match value {
            _ if unknown.contains(&path) => gap(),
            Json::Scalar(_) => value.clone(),
            // An item that does not count leaves a gap, since the length still does.
            Json::Array(_, place) => Json::Array(parts.map(|it| it.unwrap_or_else(gap)).collect(), *place),
            Json::Object(entries, place) => Json::Object(
                entries.keys().zip(parts).filter_map(|(key, it)| Some((key.clone(), it?))).collect(),
                *place,
            ),
        }
    }
}
