//! JSON that no type has read, for comparing.
//!
//! `serde_json::Value` will not do: it rounds an integer of 128 bits, so that two ids can become one.

use std::{collections::BTreeMap, fmt};

use serde::{
    Serialize,
    de::{DeserializeSeed, Deserializer, MapAccess, SeqAccess, Visitor},
};
use serde_json::Value;

#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, Serialize)]
pub(super) enum Json {
    /// As `serde_json` would write it.
    Scalar(String),
    Array(Vec<Json>),
    Object(BTreeMap<String, Json>),
}

impl Json {
    pub fn parse(text: &[u8]) -> Option<Json> {
        let text = str::from_utf8(text).ok()?;
        let mut source = serde_json::Deserializer::from_str(text);
        let json = Parser { unscanned: text }.deserialize(&mut source).ok()?;
        source.end().ok().map(|()| json)
    }

    /// The same for any order of its arrays.
    pub fn sorted(mut self) -> Json {
        self.sort();
        self
    }

    fn sort(&mut self) {
        match self {
            Json::Scalar(_) => {}
            Json::Array(items) => {
                items.iter_mut().for_each(Json::sort);
                items.sort_unstable();
            }
            Json::Object(entries) => entries.values_mut().for_each(Json::sort),
        }
    }

    /// Empty unless it is an array.
    pub fn items(&self) -> &[Json] {
        if let Json::Array(items) = self { items } else { &[] }
    }

    /// Empty unless it is an object.
    pub fn entries(&self) -> &BTreeMap<String, Json> {
        static NONE: BTreeMap<String, Json> = BTreeMap::new();
        if let Json::Object(entries) = self { entries } else { &NONE }
    }

    pub fn parts(&self) -> impl Iterator<Item = &Json> {
        self.items().iter().chain(self.entries().values())
    }

    pub fn items_mut(&mut self) -> &mut Vec<Json> {
        if let Json::Array(items) = self { items } else { panic!("it is no array") }
    }

    pub fn entry_mut(&mut self, key: &str) -> &mut Json {
        if let Json::Object(entries) = self { entries.get_mut(key) } else { None }.expect("it has this key")
    }
}

impl fmt::Display for Json {
    fn fmt(&self, to: &mut fmt::Formatter) -> fmt::Result {
        let comma = |index| if index == 0 { "" } else { "," };
        match self {
            Json::Scalar(text) => to.write_str(text),
            Json::Array(items) => {
                to.write_str("[")?;
                items.iter().enumerate().try_for_each(|(index, item)| write!(to, "{}{item}", comma(index)))?;
                to.write_str("]")
            }
            Json::Object(entries) => {
                to.write_str("{")?;
                for (index, (key, value)) in entries.iter().enumerate() {
                    write!(to, "{}{}:{value}", comma(index), Value::from(key.as_str()))?;
                }
                to.write_str("}")
            }
        }
    }
}

/// A visitor is told only a number's value, so this one finds its digits in the text.
struct Parser<'a> {
    unscanned: &'a str,
}

impl<'a> Parser<'a> {
    fn next_number(&mut self) -> &'a str {
        let (mut is_quoted, mut is_escaped) = (false, false);
        let from_number = self.unscanned.trim_start_matches(|letter| {
            is_quoted ^= letter == '"' && !is_escaped;
            is_escaped = letter == '\\' && !is_escaped;
            is_quoted || !matches!(letter, '-' | '0'..='9')
        });
        self.unscanned = from_number.trim_start_matches(|it| matches!(it, '-' | '+' | '.' | 'e' | 'E' | '0'..='9'));
        &from_number[..from_number.len() - self.unscanned.len()]
    }
}

fn scalar<E>(value: impl Into<Value>) -> Result<Json, E> {
    Ok(Json::Scalar(value.into().to_string()))
}

impl<'de> DeserializeSeed<'de> for &mut Parser<'_> {
    type Value = Json;

    fn deserialize<D: Deserializer<'de>>(self, source: D) -> Result<Json, D::Error> {
        source.deserialize_any(self)
    }
}

impl<'de> Visitor<'de> for &mut Parser<'_> {
    type Value = Json;

    fn expecting(&self, to: &mut fmt::Formatter) -> fmt::Result {
        to.write_str("JSON")
    }

    fn visit_unit<E>(self) -> Result<Json, E> {
        scalar(())
    }

    fn visit_bool<E>(self, truth: bool) -> Result<Json, E> {
        scalar(truth)
    }

    fn visit_str<E>(self, text: &str) -> Result<Json, E> {
        scalar(text)
    }

    fn visit_u64<E>(self, _: u64) -> Result<Json, E> {
        Ok(Json::Scalar(self.next_number().into()))
    }

    fn visit_i64<E>(self, _: i64) -> Result<Json, E> {
        Ok(Json::Scalar(self.next_number().into()))
    }

    fn visit_f64<E>(self, number: f64) -> Result<Json, E> {
        let digits = self.next_number();
        if digits.contains(['.', 'e', 'E']) { scalar(number) } else { Ok(Json::Scalar(digits.into())) }
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut array: A) -> Result<Json, A::Error> {
        let mut items = vec![];
        while let Some(item) = array.next_element_seed(&mut *self)? {
            items.push(item);
        }
        Ok(Json::Array(items))
    }

    fn visit_map<A: MapAccess<'de>>(self, mut object: A) -> Result<Json, A::Error> {
        let mut entries = BTreeMap::new();
        while let Some(key) = object.next_key::<String>()? {
            entries.insert(key, object.next_value_seed(&mut *self)?);
        }
        Ok(Json::Object(entries))
    }
}
