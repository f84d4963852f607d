//! Pairs of inputs that differ a little or not at all, of types whose variants put different shapes under one name.

use std::{
    collections::{BTreeSet, HashMap, HashSet},
    fmt::Debug,
};

use serde::{Deserialize, Serialize};

use crate::value::{Reader, Value, encode};

#[derive(Debug, PartialEq, Serialize, Deserialize)]
#[serde(tag = "type", content = "with")]
enum Adjacent {
    Pay(u8, u8),
    Notify(HashSet<u8>),
    Route(Vec<u8>),
    Nested(Vec<Adjacent>),
}

#[derive(Debug, PartialEq, Serialize, Deserialize)]
#[serde(tag = "type")]
enum Internal {
    Pay { who: (u8, u8) },
    Notify { who: HashSet<u8> },
    Route { who: Vec<u8> },
    Teams { who: HashSet<(u8, u8)> },
    Trips { who: HashSet<Vec<u8>> },
}

#[derive(Debug, PartialEq, Serialize, Deserialize)]
#[serde(untagged)]
enum Untagged {
    Pay(u8, String),
    Route(Vec<String>),
    Notify(HashSet<u8>),
    Sorted { who: BTreeSet<u8> },
}

#[derive(Debug, PartialEq, Serialize, Deserialize)]
struct Flattened {
    #[serde(flatten)]
    kind: Adjacent,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    stops: Vec<u8>,
    by_name: HashMap<String, (Vec<u8>, HashSet<u8>)>,
}

/// The choices that make a value. Two tapes that are nearly the same mostly make values that are.
struct Tape(std::vec::IntoIter<u8>);

impl Tape {
    fn next(&mut self) -> u8 {
        self.0.next().unwrap_or(0)
    }

    fn many<T, All: FromIterator<T>>(&mut self, one: impl Fn(&mut Tape) -> T) -> All {
        (0..self.next() % 4).map(|_| one(self)).collect()
    }

    fn adjacent(&mut self) -> Adjacent {
        match self.next() {
            0 | 1 => Adjacent::Pay(self.next(), self.next()),
            2 | 3 => Adjacent::Notify(self.many(Tape::next)),
            4 => Adjacent::Route(self.many(Tape::next)),
            _ => Adjacent::Nested(self.many(Tape::adjacent)),
        }
    }

    fn internal(&mut self) -> Internal {
        match self.next() {
            0 | 1 => Internal::Pay { who: (self.next(), self.next()) },
            2 => Internal::Notify { who: self.many(Tape::next) },
            3 => Internal::Route { who: self.many(Tape::next) },
            4 => Internal::Teams { who: self.many(|tape| (tape.next(), tape.next())) },
            _ => Internal::Trips { who: self.many(|tape| tape.many(Tape::next)) },
        }
    }

    fn untagged(&mut self) -> Untagged {
        match self.next() {
            0 | 1 => Untagged::Pay(self.next(), self.next().to_string()),
            2 => Untagged::Route(self.many(|tape| tape.next().to_string())),
            3 | 4 => Untagged::Notify([self.next(), self.next(), self.next()].into()),
            _ => Untagged::Sorted { who: self.many(Tape::next) },
        }
    }

    fn flattened(&mut self) -> Flattened {
        let entry = |tape: &mut Tape| (tape.next().to_string(), (tape.many(Tape::next), tape.many(Tape::next)));
        Flattened { kind: self.adjacent(), stops: self.many(Tape::next), by_name: self.many(entry) }
    }
}

/// A start, a replay and an idempotency key must each take two values for the same just when they are equal.
fn only_equals_are_the_same<T: Value + Debug>(draw: fn(&mut Tape) -> T) {
    let (mut dice, reader) = (fastrand::Rng::with_seed(1), Reader::of::<Vec<T>>());
    for _ in 0..2_000 {
        let first: Vec<u8> = (0..40).map(|_| dice.u8(..6)).collect();
        let (mut second, at) = (first.clone(), dice.usize(..16));
        if dice.bool() {
            second.swap(at, at + 1);
        } else {
            second[at] = dice.u8(..6);
        }
        let [one, other]: [Vec<T>; 2] = [first, second].map(|tape| Tape(tape.into_iter()).many(draw));
        let [left, right] = [&one, &other].map(|value| encode(value).unwrap());
        let verdicts = [reader.equal(&left, &right).unwrap(), reader.digest(&left) == reader.digest(&right)];
        assert_eq!(verdicts, [one == other; 2], "{one:?} and {other:?}");
    }
}

#[test]
fn only_equals_are_the_same_with_an_adjacent_tag() {
    only_equals_are_the_same(Tape::adjacent);
}

#[test]
fn only_equals_are_the_same_with_an_internal_tag() {
    only_equals_are_the_same(Tape::internal);
}

#[test]
fn only_equals_are_the_same_with_no_tag() {
    only_equals_are_the_same(Tape::untagged);
}

#[test]
fn only_equals_are_the_same_when_flattened() {
    only_equals_are_the_same(Tape::flattened);
}
