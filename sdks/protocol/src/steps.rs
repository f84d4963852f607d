//! What a step is told of its key's state, and how it used that.

use std::{collections::BTreeMap, fmt};

use serde::{
    Deserialize, Deserializer, Serialize, Serializer,
    de::{SeqAccess, Visitor},
};

use crate::{
    Text, Value,
    tagged::{item, tagged},
};

tagged! {
    /// A step's use of its state, with the answer that it saw. A `row` of `None` is the one that the key itself names.
    pub enum Use<'a> {
        "get" => Get { table: Text<'a>, row: Option<Text<'a>> },
        "set" => Set { table: Text<'a>, row: Option<Text<'a>>, value: Value<'a> },
        "delete" => Delete { table: Text<'a>, row: Option<Text<'a>> },
        "lifetime" => Lifetime { table: Text<'a>, row: Option<Text<'a>>, seconds: u32 },
        "take" => Take { counter: Text<'a>, row: Option<Text<'a>>, amount: Amount, limit: Amount, fits: bool },
        "give-back" => GiveBack { counter: Text<'a>, row: Option<Text<'a>>, amount: Amount },
        "used" => Used { counter: Text<'a>, row: Option<Text<'a>>, total: i128 },
        "take-any" => TakeAny { pool: Text<'a>, row: Option<Text<'a>>, count: u32, capacity: u32, items: Option<Vec<u32>> },
        "take-these" => TakeThese { pool: Text<'a>, row: Option<Text<'a>>, items: Vec<u32>, were_free: bool },
        "put-back" => PutBack { pool: Text<'a>, row: Option<Text<'a>>, items: Vec<u32> },
        "taken" => Taken { pool: Text<'a>, row: Option<Text<'a>>, count: u64 },
    }
}

tagged! {
    /// A [`Use`] that no hint answers.
    pub enum Question<'a> {
        "get" => Get { table: Text<'a>, row: Option<Text<'a>> },
        "take" => Take { counter: Text<'a>, row: Option<Text<'a>>, amount: Amount, limit: Amount },
        "used" => Used { counter: Text<'a>, row: Option<Text<'a>> },
        "take-any" => TakeAny { pool: Text<'a>, row: Option<Text<'a>>, count: u32, capacity: u32 },
        "take-these" => TakeThese { pool: Text<'a>, row: Option<Text<'a>>, items: Vec<u32> },
        "taken" => Taken { pool: Text<'a>, row: Option<Text<'a>> },
    }
}

/// An amount or a limit of a counter. It is never negative, or a take could give back without a check.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "u64")]
pub struct Amount(i64);

impl Amount {
    pub fn get(self) -> i64 {
        self.0
    }
}

impl TryFrom<u64> for Amount {
    type Error = std::num::TryFromIntError;

    fn try_from(amount: u64) -> Result<Self, Self::Error> {
        amount.try_into().map(Amount)
    }
}

/// What a step is likely to need, by the name of its table, counter or pool.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Hints<'a> {
    #[serde(borrow, skip_serializing_if = "BTreeMap::is_empty")]
    pub rows: BTreeMap<Text<'a>, Found<'a>>,
    #[serde(borrow, skip_serializing_if = "BTreeMap::is_empty")]
    pub counters: BTreeMap<Text<'a>, i64>,
    #[serde(borrow, skip_serializing_if = "BTreeMap::is_empty")]
    pub pools: BTreeMap<Text<'a>, Vec<u32>>,
}

/// A row, if there is one. It is written as a list, since a row may hold null.
#[derive(Clone, Copy, Debug, Deserialize)]
#[serde(try_from = "Vec<Value<'a>>", bound = "'de: 'a")]
pub struct Found<'a>(pub Option<Value<'a>>);

impl<'a> TryFrom<Vec<Value<'a>>> for Found<'a> {
    type Error = &'static str;

    fn try_from(mut values: Vec<Value<'a>>) -> Result<Self, Self::Error> {
        if values.len() > 1 { Err("a row has one value at most") } else { Ok(Found(values.pop())) }
    }
}

impl Serialize for Found<'_> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_seq(self.0)
    }
}

/// One step of a line, which is a request with its own id.
#[derive(Clone, Debug)]
pub struct LineStep<'a> {
    pub id: u32,
    pub name: Text<'a>,
    pub step: Option<Text<'a>>,
    pub input: Value<'a>,
    pub answer: Option<Value<'a>>,
}

impl Serialize for LineStep<'_> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let LineStep { id, name, step, input, answer } = self;
        match answer {
            Some(answer) => (id, name, step, input, answer).serialize(serializer),
            None => (id, name, step, input).serialize(serializer),
        }
    }
}

impl<'de: 'a, 'a> Deserialize<'de> for LineStep<'a> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        struct Items;

        impl<'de> Visitor<'de> for Items {
            type Value = LineStep<'de>;

            fn expecting(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
                formatter.write_str("a step of a line")
            }

            fn visit_seq<A: SeqAccess<'de>>(self, mut items: A) -> Result<Self::Value, A::Error> {
                Ok(LineStep {
                    id: item(&mut items, "id")?,
                    name: item(&mut items, "name")?,
                    step: item(&mut items, "step")?,
                    input: item(&mut items, "input")?,
                    answer: items.next_element()?,
                })
            }
        }

        deserializer.deserialize_seq(Items)
    }
}
