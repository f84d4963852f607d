//! The encoding of an application's values: inputs, outputs, signals and rows.
//!
//! A value is JSON text, which `serde_json` writes and reads. What JSON would lose is refused when it is written.
//! `docs/values.md` has the rules, and `journal/values.md` the reasons.

mod compare;
mod json;
mod meaning;
mod outline;
mod short_tuples;
mod skips;
mod survey;
#[cfg(test)]
mod tests;

use std::{any::type_name, cell::Cell};

use bytes::Bytes;
pub(crate) use compare::{Bodies, compact, is_part};
pub use compare::{BodyDigest, same};
pub(crate) use meaning::Reader;
use serde::ser::Error as _;

/// Anything that can be an input, an output or a stored value.
///
/// It is kept as JSON, with any of serde's attributes. A value that JSON would lose, such as NaN, `Some(None)` or a
/// map whose keys are pairs, is refused when it is written.
pub trait Value: serde::Serialize + serde::de::DeserializeOwned + PartialEq + 'static {}

impl<T: serde::Serialize + serde::de::DeserializeOwned + PartialEq + 'static> Value for T {}

/// Why a value cannot be encoded, or why some bytes are not a value of the expected type.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{0}")]
pub struct Error(Box<str>);

const SPARE_BYTES: usize = 16 << 10;

thread_local! {
    /// The buffer that the last value was written to, emptied.
    static SPARE: Cell<Vec<u8>> = const { Cell::new(vec![]) };
}

/// A workflow must be able to put what it was sent inside values of its own, such as the input of an undo.
const DEEPEST_FROM_A_CLIENT: usize = 64;

pub fn encode<T: Value>(value: &T) -> Result<Bytes, Error> {
    encode_within(value, survey::DEEPEST, false)
}

pub(crate) fn encode_for_child<T: Value>(input: &T) -> Result<Bytes, Error> {
    encode_within(input, survey::DEEPEST, true)
}

/// For a workflow's input or a signal.
pub fn encode_from_client<T: Value>(value: &T) -> Result<Bytes, Error> {
    encode_within(value, DEEPEST_FROM_A_CLIENT, true)
}

fn encode_within<T: Value>(value: &T, deepest: usize, notes_skips: bool) -> Result<Bytes, Error> {
    write(value, deepest, notes_skips)
        .map_err(|why| Error(format!("a value of type {} cannot be encoded: {why}", type_name::<T>()).into()))
}

pub fn decode<T: Value>(bytes: &[u8]) -> Result<T, Error> {
    read(bytes).map_err(|why| Error(format!("not a value of type {}: {why}", type_name::<T>()).into()))
}

fn write<T: Value>(value: &T, deepest: usize, notes_skips: bool) -> serde_json::Result<Bytes> {
    let doubts = survey::doubts_about(value, deepest)?;
    let mut buffer = SPARE.take();
    serde_json::to_writer(&mut buffer, value)?;
    if notes_skips {
        doubts.skips.write_after(&mut buffer);
    }
    // One allocation of the exact size is the cheapest kind of `Bytes` to keep.
    let text = Bytes::copy_from_slice(&buffer);
    buffer.clear();
    buffer.shrink_to(SPARE_BYTES);
    SPARE.set(buffer);
    if !doubts.is_empty() {
        let again = read::<T>(&text)
            .map_err(|why| serde_json::Error::custom(format_args!("its JSON could not be read again: {why}")))?;
        doubts.demand_same(&survey::doubts_about(&again, deepest)?)?;
        short_tuples::refuse_any(value, &again, &doubts.tuples)?;
    }
    Ok(text)
}

fn read<T: Value>(bytes: &[u8]) -> serde_json::Result<T> {
    // Checking all the text at once is quicker than checking each string in it.
    serde_json::from_str(str::from_utf8(bytes).map_err(serde_json::Error::custom)?)
}
