//! The places at which a type does not keep the order of an array.
//!
//! Only a type that has been *seen* to lose an order is taken for a set. Each experiment asks about every place at once,
//! so the usual value is read once or twice, however many arrays it has.

use std::collections::{BTreeMap, BTreeSet};

use super::Reader;
use crate::value::json::{Json, Place, digest_in_order};

/// A hash set keeps one more member in its given order with a chance of under two in three. So it passes for a list less
/// than once in 10^11 times.
const PROOF_OF_ORDER: usize = 64;

const MOST_REPEATS: usize = 4;
const MOST_SHUFFLES: usize = 2 * PROOF_OF_ORDER;

pub(in crate::value) struct Sets(BTreeSet<Place>);

impl Sets {
    pub fn of(value: &Json, reader: Reader) -> Sets {
        let mut unknown: BTreeSet<Place> = long_arrays(value).into_keys().collect();
        for _ in 0..MOST_REPEATS {
            let lists = keep_repeats(value, &unknown, reader);
            if lists.is_empty() {
                break;
            }
            unknown = &unknown - &lists;
        }
        Sets(lose_order(value, unknown, reader))
    }

    /// The same for any order of these sets, and for no other order.
    pub fn digest(&self, value: &Json) -> u64 {
        value.digest(&|place| place.is_some_and(|place| self.0.contains(&place)))
    }
}

/// How many items each place has, in arrays that are long enough to have an order.
fn long_arrays(value: &Json) -> BTreeMap<Place, usize> {
    let mut counts = BTreeMap::new();
    value.each(&mut |part| match part {
        Json::Array(items, Some(place)) if items.len() > 1 => *counts.entry(*place).or_default() += items.len(),
        _ => {}
    });
    counts
}

/// The short way to know a list: it gives back an item that it is given twice.
fn keep_repeats(value: &Json, places: &BTreeSet<Place>, reader: Reader) -> BTreeSet<Place> {
    if places.is_empty() {
        return BTreeSet::new();
    }
    let given = value.changed(&|part| match part {
        Json::Array(items, Some(place)) if items.len() > 1 && places.contains(place) => {
            // The smaller replaces the larger, or nested lists would double at each level.
            let from = usize::from(size(&items[0]) > size(&items[1]));
            items[1 - from] = items[from].clone();
        }
        _ => {}
    });
    let Some(back) = reader.read_again(&given) else { return BTreeSet::new() };
    let (given, back) = (long_arrays(&given), long_arrays(&back));
    places.iter().copied().filter(|place| given.contains_key(place) && given.get(place) == back.get(place)).collect()
}

fn size(value: &Json) -> usize {
    match value {
        Json::Scalar(text) => text.len(),
        Json::Array(items, _) => 2 + items.iter().map(size).sum::<usize>(),
        Json::Object(entries, _) => 2 + entries.iter().map(|(key, it)| key.len() + size(it)).sum::<usize>(),
    }
}

/// The long way, for what drops or refuses a repeat and may yet keep an order. A set soon gives itself away.
fn lose_order(value: &Json, unknown: BTreeSet<Place>, reader: Reader) -> BTreeSet<Place> {
    let mut proofs: BTreeMap<Place, usize> = unknown.into_iter().map(|place| (place, 0)).collect();
    let mut sets = BTreeSet::new();
    for round in 0..MOST_SHUFFLES {
        if proofs.is_empty() {
            break;
        }
        // A sorted set gives back the order that it wrote, so it is given another once.
        let reversed = (round == 0).then(|| {
            value.changed(&|part| match part {
                Json::Array(items, Some(place)) if proofs.contains_key(place) => items.reverse(),
                _ => {}
            })
        });
        let given = reversed.as_ref().unwrap_or(value);
        let back = reader.read_again(given);
        let may_be_set = |place: Option<Place>| place.is_some_and(|it| sets.contains(&it) || proofs.contains_key(&it));
        let (given, back) = (orders(given, &may_be_set), back.map(|back| orders(&back, &may_be_set)));
        let mut has_learnt = false;
        proofs.retain(|place, proof| {
            let (given, Some(back)) = (&given[place], &back) else { return true };
            has_learnt |= given.most_members > 1;
            *proof += given.most_members.saturating_sub(1);
            if back.get(place).is_some_and(|back| back.members == given.members && back.order != given.order) {
                sets.insert(*place);
                return false;
            }
            round == 0 || *proof < PROOF_OF_ORDER
        });
        if !has_learnt && round > 0 {
            break;
        }
    }
    sets
}

/// All the arrays of one place, summed up so that their own order among each other does not matter.
#[derive(Default)]
struct Orders {
    members: u64,
    order: u64,
    /// In one array, and unlike each other.
    most_members: usize,
}

fn orders(value: &Json, may_be_set: &impl Fn(Option<Place>) -> bool) -> BTreeMap<Place, Orders> {
    let mut places = BTreeMap::<Place, Orders>::new();
    value.digest_each(may_be_set, &mut |part, items| match part {
        Json::Array(_, Some(place)) if may_be_set(Some(*place)) => {
            let (orders, mut members) = (places.entry(*place).or_default(), items.to_vec());
            members.sort_unstable();
            orders.order = orders.order.wrapping_add(digest_in_order(items));
            orders.members = orders.members.wrapping_add(digest_in_order(&members));
            members.dedup();
            orders.most_members = orders.most_members.max(members.len());
        }
        _ => {}
    });
    places
}
