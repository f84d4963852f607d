//! JSON as a tree, for comparing.
//!
//! `serde_json::Value` will not do: it rounds an integer of 128 bits, so that two ids can become one. Nor will a visitor,
//! since what that is told of a number depends on which of `serde_json`'s features any crate in the build has turned on.

use std::{collections::BTreeMap, fmt, marker::PhantomData};

use rustc_hash::FxHashSet;
use serde::de::IgnoredAny;
use xxhash_rust::xxh3::xxh3_64_with_seed as hash;

/// As deep as `serde_json` reads.
const DEEPEST: usize = 128;

#[derive(Clone, PartialEq)]
pub(super) enum Json {
    /// As it is written, in one spelling.
    Scalar(String),
    Array(Vec<Json>),
    Object(BTreeMap<String, Json>),
}

impl Json {
    pub fn parse(text: &[u8]) -> Option<Json> {
        let mut text = str::from_utf8(text).ok()?;
        serde_json::from_str::<IgnoredAny>(text).ok()?;
        take_value(&mut text, DEEPEST)
    }

    /// Stored starts, journals and intents hold these digests, so their values must not change.
    pub fn digest(&self) -> u64 {
        match self {
            // An integer stays the same when its type becomes a float.
            Json::Scalar(text) => hash(text.strip_suffix(".0").unwrap_or(text).as_bytes(), 0),
            Json::Array(items) => items.iter().map(Json::digest).fold(1, mix),
            Json::Object(entries) => {
                entries.iter().fold(2, |digest, (key, value)| mix(hash(key.as_bytes(), digest), value.digest()))
            }
        }
    }

    pub fn scalar(&self) -> Option<&str> {
        if let Json::Scalar(text) = self { Some(text) } else { None }
    }

    pub fn is_null(&self) -> bool {
        self.scalar() == Some("null")
    }

    pub fn number(&self) -> Option<&str> {
        self.scalar().filter(|text| text.starts_with(|first: char| first == '-' || first.is_ascii_digit()))
    }

    /// Empty unless it is an array.
    pub fn items(&self) -> &[Json] {
        if let Json::Array(items) = self { items } else { &[] }
    }

    /// Empty unless it is an object.
    pub fn fields(&self) -> impl Iterator<Item = (&str, &Json)> {
        self.entries().into_iter().flatten().map(|(name, field)| (name.as_str(), field))
    }

    pub fn field(&self, name: &str) -> Option<&Json> {
        self.entries()?.get(name)
    }

    fn entries(&self) -> Option<&BTreeMap<String, Json>> {
        if let Json::Object(entries) = self { Some(entries) } else { None }
    }

    /// The whole, and every part of it at any depth.
    pub fn descendants(&self) -> impl Iterator<Item = &Json> {
        let (mut first, mut unvisited) = (Some(self), vec![]);
        std::iter::from_fn(move || {
            let part = first.take().or_else(|| unvisited.pop())?;
            unvisited.extend(part.items().iter().chain(part.fields().map(|(_, field)| field)));
            Some(part)
        })
    }

    /// A copy that is made from the leaves up. `edit` is given each part with its copy, and leaves it out by giving `None`.
    pub fn edited(&self, edit: &impl Fn(&Json, Json) -> Option<Json>) -> Json {
        self.edited_part(edit).unwrap_or_else(|| Json::Scalar("null".into()))
    }

    fn edited_part(&self, edit: &impl Fn(&Json, Json) -> Option<Json>) -> Option<Json> {
        let copy = match self {
            Json::Scalar(_) => self.clone(),
            Json::Array(items) => Json::Array(items.iter().filter_map(|item| item.edited_part(edit)).collect()),
            Json::Object(entries) => Json::Object(
                entries.iter().filter_map(|(key, value)| Some((key.clone(), value.edited_part(edit)?))).collect(),
            ),
        };
        edit(self, copy)
    }
}

/// Some parts of one tree, known by where they are and not by what they hold.
#[derive(Default)]
pub(super) struct Parts<'a>(FxHashSet<*const Json>, PhantomData<&'a Json>);

impl<'a> Parts<'a> {
    pub fn contains(&self, part: &Json) -> bool {
        self.0.contains(&std::ptr::from_ref(part))
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }
}

impl<'a> Extend<&'a Json> for Parts<'a> {
    fn extend<I: IntoIterator<Item = &'a Json>>(&mut self, parts: I) {
        self.0.extend(parts.into_iter().map(std::ptr::from_ref));
    }
}

impl<'a> FromIterator<&'a Json> for Parts<'a> {
    fn from_iter<I: IntoIterator<Item = &'a Json>>(parts: I) -> Parts<'a> {
        Parts(parts.into_iter().map(std::ptr::from_ref).collect(), PhantomData)
    }
}

pub(super) fn mix(digest: u64, more: u64) -> u64 {
    hash(&more.to_le_bytes(), digest)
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
        let is_float = !first.is_ascii_lowercase() && is_float(word);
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
    Some(if first == b'[' { Json::Array(items) } else { Json::Object(entries) })
}

/// That of a float, if it is written as one would be. Any other number keeps all its digits, since its type may.
fn one_spelling(number: &str) -> Option<String> {
    let exact = digits_and_exponent(number)?;
    let float = number.parse::<f64>().ok().filter(|float| float.is_finite()).map(|float| format!("{float:?}"));
    Some(float.filter(|float| digits_and_exponent(float).as_ref() == Some(&exact)).unwrap_or(exact))
}

pub(super) fn is_float(number: &str) -> bool {
    number.contains(['.', 'e', 'E'])
}

/// The same for every way to write one number, with no digit lost.
pub(super) fn digits_and_exponent(number: &str) -> Option<String> {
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
