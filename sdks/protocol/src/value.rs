//! Text and applications' values, borrowed from a frame.

use std::{borrow::Cow, fmt, ops::Deref};

use serde::{
    Deserialize, Deserializer, Serialize,
    de::{self, DeserializeSeed, MapAccess, SeqAccess, Visitor},
};
use serde_json::value::RawValue;

use crate::{
    Error,
    screen::is_plainly_allowed,
    undefined::{UNDEFINED, is_undefined},
};

const DEEPEST: usize = 100;

/// A string, which is copied only if it has an escape.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(transparent)]
pub struct Text<'a>(#[serde(borrow)] pub Cow<'a, str>);

impl Deref for Text<'_> {
    type Target = str;

    fn deref(&self) -> &str {
        &self.0
    }
}

impl<'a> From<&'a str> for Text<'a> {
    fn from(text: &'a str) -> Self {
        Text(text.into())
    }
}

/// An application's value, as the bytes that it was written in. Every SDK can parse it, so passing it on cannot make
/// another worker close its connection.
#[derive(Clone, Copy, Debug, Serialize)]
#[serde(transparent)]
pub struct Value<'a>(&'a RawValue);

impl<'a> Value<'a> {
    /// Checks that the bytes are a value which the protocol allows.
    pub fn new(bytes: &'a [u8]) -> Result<Self, Error> {
        match str::from_utf8(bytes) {
            // SAFETY: `RawValue` is a transparent wrapper of a `str`, which must be one JSON value.
            Ok(json) if is_plainly_allowed(json) || json == UNDEFINED => {
                Ok(Value(unsafe { std::mem::transmute::<&str, &RawValue>(json) }))
            }
            _ => Ok(serde_json::from_slice(bytes)?),
        }
    }

    /// JavaScript's `undefined`, which is null to every other reader.
    pub fn undefined() -> Self {
        Value::new(UNDEFINED.as_bytes()).expect("it is JSON")
    }

    /// Its JSON.
    pub fn as_str(self) -> &'a str {
        self.0.get()
    }
}

impl<'de: 'a, 'a> Deserialize<'de> for Value<'a> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let raw = <&RawValue>::deserialize(deserializer)?;
        if is_undefined(raw.get()) {
            return Ok(Value::undefined());
        } else if !is_plainly_allowed(raw.get()) {
            Check { depth: 0 }.deserialize(raw).map_err(de::Error::custom)?;
        }
        Ok(Value(raw))
    }
}

/// Refuses deep nesting and repeated keys. The parser refuses lone surrogates and numbers beyond a double as it goes.
#[derive(Clone, Copy)]
struct Check {
    depth: usize,
}

impl Check {
    fn inner<E: de::Error>(self) -> Result<Check, E> {
        if self.depth == DEEPEST {
            return Err(E::custom(format!("a value nests more than {DEEPEST} deep")));
        }
        Ok(Check { depth: self.depth + 1 })
    }
}

impl<'de> DeserializeSeed<'de> for Check {
    type Value = ();

    fn deserialize<D: Deserializer<'de>>(self, deserializer: D) -> Result<(), D::Error> {
        deserializer.deserialize_any(self)
    }
}

impl<'de> Visitor<'de> for Check {
    type Value = ();

    fn expecting(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str("a value")
    }

    fn visit_unit<E>(self) -> Result<(), E> {
        Ok(())
    }

    fn visit_bool<E>(self, _: bool) -> Result<(), E> {
        Ok(())
    }

    fn visit_i64<E>(self, _: i64) -> Result<(), E> {
        Ok(())
    }

    fn visit_u64<E>(self, _: u64) -> Result<(), E> {
        Ok(())
    }

    fn visit_f64<E>(self, _: f64) -> Result<(), E> {
        Ok(())
    }

    fn visit_str<E>(self, _: &str) -> Result<(), E> {
        Ok(())
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut items: A) -> Result<(), A::Error> {
        let inner = self.inner()?;
        while items.next_element_seed(inner)?.is_some() {}
        Ok(())
    }

    fn visit_map<A: MapAccess<'de>>(self, mut fields: A) -> Result<(), A::Error> {
        let (inner, mut keys) = (self.inner()?, vec![]);
        while let Some(key) = fields.next_key::<Text>()? {
            fields.next_value_seed(inner)?;
            keys.push(key);
        }
        keys.sort_unstable();
        match keys.windows(2).find(|pair| pair[0] == pair[1]) {
            Some(pair) => Err(de::Error::custom(format!("a value has the key {:?} twice", &*pair[0]))),
            None => Ok(()),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_screen_passes_only_what_the_parser_allows() {
        const PIECES: [&str; 13] = ["{", "}", "[", "]", ",", r#""a":"#, "\"", "\\", "\n", "0", "1", "-", "null"];
        let mut texts = vec![String::new()];
        for _ in 0..4 {
            texts =
                texts.iter().flat_map(|text| PIECES.iter().chain(&[""]).map(move |it| format!("{text}{it}"))).collect();
        }
        let within = |text: String| [format!(r#"{{"a":1,{text}}}"#), format!(r#"{{"b":{text}}}"#), text];
        let passed: Vec<_> = texts.into_iter().flat_map(within).filter(|text| is_plainly_allowed(text)).collect();
        for text in &passed {
            let raw: &RawValue = serde_json::from_str(text).expect(text);
            assert!(raw.get() == text && Check { depth: 0 }.deserialize(raw).is_ok(), "{text}");
        }
        assert!(passed.contains(&r#"{"b":{"a":1}}"#.into()));
    }
}
