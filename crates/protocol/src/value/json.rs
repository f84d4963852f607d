//! JSON as a tree, for comparing.
//!
//! `serde_json::Value` will not do: it rounds an integer of 128 bits, so that two ids can become one. Nor will a visitor,
//! since what that is told of a number depends on which of `serde_json`'s features any crate in the build has turned on.

use std::{collections::BTreeMap, fmt};

use serde::de::IgnoredAny;
use xxhash_rust::xxh3::xxh3_64_with_seed as hash;

/// As deep as `serde_json` reads.
const DEEPEST: usize = 128;

/// One place in a type. All the parts of a value that have the same place are written and read by the same code.
pub(super) type Place = u64;

/// Only a tree that was [made from a typed value](super::outline) has places.
#[derive(Clone)]
pub(super) enum Json {
    Scalar(String),
    /// A list or a set has a place, and a tuple has none.
    Array(Vec<Json>, Option<Place>),
    /// A struct has a place, and a map has none.
    Object(BTreeMap<String, Json>, Option<Place>),
}

impl Json {
    pub fn parse(text: &[u8]) -> Option<Json> {
        let mut text = str::from_utf8(text).ok()?;
        serde_json::from_str::<IgnoredAny>(text).ok()?;
        take_value(&mut text, DEEPEST)
    }

    /// The same for any order of the arrays that `is_unordered` picks.
    pub fn digest(&self, is_unordered: &impl Fn(Option<Place>) -> bool) -> u64 {
        self.digest_each(is_unordered, &mut |_, _| {})
    }

    /// Also shows each array and object to `visit`, with the digests of its parts.
    pub fn digest_each(
        &self,
        is_unordered: &impl Fn(Option<Place>) -> bool,
        visit: &mut impl FnMut(&Json, &[u64]),
    ) -> u64 {
        let mut parts: Vec<u64> = self.parts().map(|part| part.digest_each(is_unordered, visit)).collect();
        match self {
            // An integer stays the same when its type becomes a float.
            Json::Scalar(text) => hash(text.strip_suffix(".0").unwrap_or(text).as_bytes(), 0),
            Json::Array(_, place) => {
                visit(self, &parts);
                if is_unordered(*place) {
                    parts.sort_unstable();
                }
                digest_in_order(&parts)
            }
            Json::Object(entries, _) => {
                visit(self, &parts);
                entries.keys().zip(parts).fold(2, |digest, (key, value)| mix(hash(key.as_bytes(), digest), value))
            }
        }
    }

    pub fn parts(&self) -> impl Iterator<Item = &Json> {
        let (items, entries) = match self {
            Json::Scalar(_) => (None, None),
            Json::Array(items, _) => (Some(items), None),
            Json::Object(entries, _) => (None, Some(entries)),
        };
        items.into_iter().flatten().chain(entries.into_iter().flat_map(BTreeMap::values))
    }

    /// Shows every part to `visit`, and then the whole.
    pub fn each<'a>(&'a self, visit: &mut impl FnMut(&'a Json)) {
        self.parts().for_each(|part| part.each(visit));
        visit(self);
    }

    /// A copy in which `change` has been at every part, and then at the whole.
    pub fn changed(&self, change: &impl Fn(&mut Json)) -> Json {
        let mut copy = match self {
            Json::Scalar(_) => self.clone(),
            Json::Array(items, place) => Json::Array(items.iter().map(|it| it.changed(change)).collect(), *place),
            Json::Object(entries, place) => {
                Json::Object(entries.iter().map(|(key, it)| (key.clone(), it.changed(change))).collect(), *place)
            }
        };
        change(&mut copy);
        copy
    }
}

pub(super) fn mix(digest: u64, more: u64) -> u64 {
    hash(&more.to_le_bytes(), digest)
}

pub(super) fn digest_in_order(items: &[u64]) -> u64 {
    items.iter().copied().fold(1, mix)
}

impl fmt::Display for Json {
    fn fmt(&self, to: &mut fmt::Formatter) -> fmt::Result {
        let comma = |index| if index == 0 { "" } else { "," };
        match self {
            Json::Scalar(text) => to.write_str(text),
            Json::Array(items, _) => {
                to.write_str("[")?;
                items.iter().enumerate().try_for_each(|(index, item)| write!(to, "{}{item}", comma(index)))?;
                to.write_str("]")
            }
            Json::Object(entries, _) => {
                to.write_str("{")?;
                for (index, (key, value)) in entries.iter().enumerate() {
                    write!(to, "{}{}:{value}", comma(index), quoted(key))?;
                }
                to.write_str("}")
            }
        }
    }
}

fn quoted(text: &str) -> String {
    serde_json::to_string(text).expect("any string can be written")
}

/// The text is known to be JSON, so its commas and colons tell nothing more.
fn skip_to_a_token(text: &mut &str) -> Option<u8> {
    *text = text.trim_start_matches([' ', '\t', '\r', '\n', ',', ':']);
    text.bytes().next()
}

fn take_value(text: &mut &str, levels: usize) -> Option<Json> {
    let first = skip_to_a_token(text)?;
    if first == b'"' {
        return Some(Json::Scalar(quoted(&take_string(text)?)));
    } else if !matches!(first, b'[' | b'{') {
        let word;
        (word, *text) = text.split_at(text.find([' ', '\t', '\r', '\n', ',', ']', '}']).unwrap_or(text.len()));
        let is_float = !first.is_ascii_lowercase() && word.contains(['.', 'e', 'E']);
        return Some(Json::Scalar(is_float.then(|| one_spelling(word)).flatten().unwrap_or_else(|| word.into())));
    }
    let (levels, mut items, mut entries) = (levels.checked_sub(1)?, vec![], BTreeMap::new());
    *text = &text[1..];
    while !matches!(skip_to_a_token(text)?, b']' | b'}') {
        if first == b'[' {
            items.push(take_value(text, levels)?);
        } else {
            entries.insert(take_string(text)?, take_value(text, levels)?);
        }
    }
    *text = &text[1..];
    Some(if first == b'[' { Json::Array(items, None) } else { Json::Object(entries, None) })
}

/// That of a float, if it is written as one would be. Any other number keeps all its digits, since its type may.
fn one_spelling(number: &str) -> Option<String> {
    let exact = digits_and_exponent(number)?;
    let float = number.parse::<f64>().ok().filter(|float| float.is_finite()).map(|float| format!("{float:?}"));
    Some(float.filter(|float| digits_and_exponent(float).as_ref() == Some(&exact)).unwrap_or(exact))
}

fn digits_and_exponent(number: &str) -> Option<String> {
    let (sign, number) = number.split_at(usize::from(number.starts_with('-')));
    let (mantissa, exponent) = number.split_once(['e', 'E']).unwrap_or((number, "0"));
    let (whole, fraction) = mantissa.split_once('.').unwrap_or((mantissa, ""));
    let all = format!("{whole}{fraction}");
    let kept = all.trim_end_matches('0');
    let exponent =
        exponent.parse::<i64>().ok()?.checked_add((all.len() - kept.len()) as i64 - fraction.len() as i64)?;
    Some(match kept.trim_start_matches('0') {
        "" => format!("{sign}0e0"),
        digits => format!("{sign}{digits}e{exponent}"),
    })
}

fn take_string(text: &mut &str) -> Option<String> {
    let mut strings = serde_json::Deserializer::from_str(text).into_iter();
    let string = strings.next()?.ok()?;
    *text = &text[strings.byte_offset()..];
    Some(string)
}
