//! The encoding of an application's values: inputs, outputs, signals and rows.
//!
//! It is CBOR (RFC 8949), shaped as `serde_json` shapes JSON: fields and variants go by name. Two registered tags carry
//! what JSON loses. `docs/values.md` specifies it, and `journal/values.md` says why no library's mapping would do.

mod compare;
mod decoder;
mod encoder;
mod header;
#[cfg(test)]
mod tests;

use std::{any::type_name, fmt::Display};

use bytes::Bytes;
pub use compare::same;
use decoder::Decoder;
use encoder::Encoder;

/// Anything that can be an input, an output or a stored value.
///
/// Whatever comes back the same from JSON comes back the same from Tidewater, with any of serde's attributes. So do
/// maps with any keys, floats that are not finite, and `Some(None)`.
pub trait Value: serde::Serialize + serde::de::DeserializeOwned + 'static {}

impl<T: serde::Serialize + serde::de::DeserializeOwned + 'static> Value for T {}

/// Serde recurses, and a stack overflow would end the process. An option or a newtype counts as a level too.
const DEEPEST: usize = 400;

/// Why a value cannot be encoded, or why some bytes are not a value of the expected type.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{0}")]
pub struct Error(Box<str>);

impl Error {
    #[cold]
    fn new(why: impl Display) -> Error {
        Error(why.to_string().into())
    }

    fn too_deep() -> Error {
        Error::new(format_args!("it is nested more than {DEEPEST} levels deep"))
    }
}

impl serde::ser::Error for Error {
    fn custom<T: Display>(why: T) -> Error {
        Error::new(why)
    }
}

impl serde::de::Error for Error {
    fn custom<T: Display>(why: T) -> Error {
        Error::new(why)
    }
}

pub fn encode<T: Value>(value: &T) -> Result<Bytes, Error> {
    let encoded = Encoder::tagging_somes()
        .run(value)
        .and_then(|(tagged, has_some_tag)| if has_some_tag { choose_form(value, tagged) } else { Ok(tagged) });
    encoded.map_err(|why| Error::new(format_args!("a value of type {} cannot be encoded: {why}", type_name::<T>())))
}

/// `Option<Option<T>>` needs the tag to tell `Some(None)` from `None`. But a field that does so in JSON, by being
/// absent or null, expects a bare null. Only decoding shows which kind a type is.
#[cold]
fn choose_form<T: Value>(value: &T, tagged: Bytes) -> Result<Bytes, Error> {
    let comes_back = |form: &Bytes| {
        let again = Decoder::run::<T>(form).and_then(|decoded| Encoder::tagging_somes().run(&decoded));
        again.is_ok_and(|(again, _)| same(&again, &tagged))
    };
    let (bare, _) = Encoder::default().run(value)?;
    let form = [bare, tagged.clone()].into_iter().find(comes_back);
    form.ok_or_else(|| Error::new("it holds `Some` of a null, and would not come back the same"))
}

pub fn decode<T: Value>(bytes: &[u8]) -> Result<T, Error> {
    Decoder::run(bytes).map_err(|why| Error::new(format_args!("not a value of type {}: {why}", type_name::<T>())))
}

/// Whether code that takes a `T` would be given the same by both. One of them may come from a build in which `T` had
/// other fields.
pub(crate) fn same_as<T: Value>(left: &[u8], right: &[u8]) -> bool {
    let as_seen = |bytes| Decoder::run::<T>(bytes).and_then(|value| Encoder::tagging_somes().run(&value));
    same(left, right) || matches!((as_seen(left), as_seen(right)), (Ok(left), Ok(right)) if same(&left.0, &right.0))
}
