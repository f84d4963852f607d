//! The encoding of an application's values: inputs, outputs, signals and rows.
//!
//! A value is JSON text, just as `serde_json` writes and reads it. Both directions are checked by a round trip: [`encode`]
//! refuses a value that does not read back equal, and [`decode`] refuses text that the type would not keep whole.
//! A [`PlainValue`](trait@PlainValue) is spared both checks. `docs/coding/values.md` has the rules, and `journal/values.md` the reasons.

mod bounded;
mod buffered_sets;
mod canonical;
mod changing_defaults;
mod compare;
mod dropped;
mod error;
mod excerpts;
mod gaps;
mod json;
mod last_output;
mod loss;
mod plain_text;
#[doc(hidden)]
pub mod plain_value;
mod quick_reader;
mod serializer;
mod sorted_sets;
#[cfg(test)]
mod tests;
mod writing;

use std::any::type_name;

use bytes::Bytes;
pub use canonical::untyped_digest;
pub use compare::{BodyDigest, is_same_value};
pub use compare::{Reader, compact, is_part, is_same_json};
pub use dropped::Removed;
pub use plain_value::PlainValue;
use serde::de::Error as _;
pub use tidewater_derive::PlainValue;

pub use self::error::Error;
pub(crate) use self::loss::Exact;
use self::writing::Text;
use crate::door::{self, Guarded};

/// Anything that can be an input, an output or a stored value.
///
/// It is kept as JSON, with any of serde's attributes. A value that would not read back equal, such as NaN, `Some(None)`
/// or a map whose keys are pairs, is refused when it is written. Two inputs are the same if they are equal.
pub trait Value: serde::Serialize + serde::de::DeserializeOwned + PartialEq + 'static {}

impl<T: serde::Serialize + serde::de::DeserializeOwned + PartialEq + 'static> Value for T {}

/// In arrays and objects. `serde_json` reads 127, and a reply puts a few around the value.
const DEEPEST: usize = 100;

/// A workflow must be able to put what it was sent inside values of its own, such as the input of an undo.
pub const DEEPEST_FROM_A_CLIENT: usize = 64;

/// The JSON of a value, if that reads back as an equal value.
pub fn encode<T: Value>(value: &T) -> Result<Bytes, Error> {
    with_encoded(value, Bytes::copy_from_slice)
}

/// [`encode`] for a workflow's input or a signal.
pub fn encode_from_client<T: Value>(value: &T) -> Result<Bytes, Error> {
    write_proved_or_checked(value, DEEPEST_FROM_A_CLIENT).map(|text| Bytes::copy_from_slice(&text))
}

/// Lends what [`encode`] would give to `borrower`, and allocates nothing for it.
#[inline]
pub fn with_encoded<T: Value, R>(value: &T, borrower: impl FnOnce(&[u8]) -> R) -> Result<R, Error> {
    write_proved_or_checked(value, DEEPEST).map(|text| borrower(&text))
}

#[inline]
fn write_proved_or_checked<T: Value>(value: &T, deepest: usize) -> Result<Text, Error> {
    plain_value::write(value).map_or_else(|| write_checked(value, deepest, &mut Guarded::empty()), Ok)
}

/// [`encode`] for a step's output, which the next step may be [spared reading](last_output).
pub(crate) fn encode_output<T: Value>(value: &T) -> Result<Bytes, Error> {
    if let Some(text) = plain_value::write(value) {
        return Ok(Bytes::copy_from_slice(&text));
    }
    let mut copy = Box::new(Guarded::empty());
    let text = write_checked(value, DEEPEST, &mut copy)?;
    if text.len() <= last_output::MOST_BYTES {
        last_output::keep(&text, copy);
    }
    Ok(Bytes::copy_from_slice(&text))
}

/// Fills the empty `copy` with what the JSON reads back as.
#[inline(never)]
fn write_checked<T: Value>(value: &T, deepest: usize, copy: &mut Guarded<T>) -> Result<Text, Error> {
    let text = write(value, deepest).map_err(|why| Error::of_writing(type_name::<T>(), &why))?;
    match read_and_compare(copy, &text, value) {
        Ok(true) => Ok(text),
        read_back => Err(Error::of_reading_back(type_name::<T>(), read_back.err())),
    }
}

/// The value's JSON, with all of its hash sets sorted.
fn write<T: Value>(value: &T, deepest: usize) -> serde_json::Result<Text> {
    let mut text = Text::new();
    if text.write(value, deepest)?.has_met_buffer {
        let is_equal = |other: &[u8]| reads_as(other, value).unwrap_or(false);
        let sorted = buffered_sets::sort(&text, &|| rewrite::<T>(&text), &is_equal);
        text.replace(sorted);
    }
    Ok(text)
}

/// The value that some JSON holds, if the type keeps all of it. A fraction is read as the nearest float.
#[inline]
pub fn decode<T: Value>(bytes: &[u8]) -> Result<T, Error> {
    decode_exact(bytes, Exact::Integers)
}

/// [`decode`] for a value that a build has written, and whose every digit that build may rely on.
#[inline]
pub fn decode_stored<T: Value>(bytes: &[u8]) -> Result<T, Error> {
    decode_exact(bytes, Exact::AllNumbers)
}

#[inline]
pub(crate) fn decode_exact<T: Value>(bytes: &[u8], exact: Exact) -> Result<T, Error> {
    match plain_value::read(bytes) {
        Some(value) => Ok(value),
        None => decode_keeping(bytes, exact).map(|(value, _)| value),
    }
}

/// [`decode_stored`], which also refuses a row that lacks a field whose default is not constant.
#[inline]
pub(crate) fn decode_row<T: Value>(bytes: &[u8]) -> Result<T, Error> {
    plain_value::read(bytes).map_or_else(|| decode_checked_row(bytes), Ok)
}

#[inline(never)]
fn decode_checked_row<T: Value>(bytes: &[u8]) -> Result<T, Error> {
    let (value, is_verbatim) = decode_keeping::<T>(bytes, Exact::AllNumbers)?;
    if is_verbatim {
        return Ok(value);
    }
    let value = Guarded::new(value);
    if let Some(filled) = value.with(|value| changing_defaults::in_row(bytes, value)).unwrap_or_else(door::pass_on) {
        let why = format!("a field of {filled:.200} is missing, and its default would differ at each reading");
        return Err(Error::of_loss(std::any::type_name::<T>(), &why));
    }
    Ok(value.consume(|value| value).unwrap_or_else(door::pass_on))
}

/// [`decode`], which also gives a text for [`decode_filled`] if the type has filled in a default other than zero or empty.
pub(crate) fn decode_filling<T: Value>(bytes: &[u8]) -> Result<(T, Option<String>), Error> {
    fn filled_in(part: &json::Json) -> usize {
        let is_filled = part.scalar().is_some_and(|it| !matches!(it, "null" | "false" | "0" | "0.0" | "\"\""));
        let inner = part.items().iter().chain(part.fields().map(|(_, field)| field));
        usize::from(is_filled) + inner.map(filled_in).sum::<usize>()
    }
    let count = |text: &[u8]| json::Json::parse(text).map(|json| filled_in(&json));
    let has_gained = |value: &T| serde_json::to_vec(value).is_ok_and(|it| it != bytes && count(&it) > count(bytes));
    let value = Guarded::new(decode::<T>(bytes)?);
    let shortest = |value: &T| {
        let whole = String::from_utf8(encode(value).ok()?.into()).ok()?;
        let added = format!("{ADDED}{}", gaps::between(str::from_utf8(bytes).ok()?, &whole));
        let is_enough = added.len() < whole.len() && decode_filled::<T>(bytes, &added).is_ok_and(|it| it == *value);
        Some(if is_enough { added } else { whole })
    };
    let filled = value.with(|value| has_gained(value).then(|| shortest(value))?).unwrap_or_else(door::pass_on);
    Ok((value.consume(|value| value).unwrap_or_else(door::pass_on), filled))
}

/// Begins a text that has only the parts which were filled in. Any other is the whole value.
const ADDED: char = '+';

/// Repeats a reading of [`decode_filling`].
pub(crate) fn decode_filled<T: Value>(bytes: &[u8], filled: &str) -> Result<T, Error> {
    match filled.strip_prefix(ADDED) {
        Some(added) => decode(gaps::fill(String::from_utf8_lossy(bytes).trim(), added).as_bytes()),
        None => decode(filled.as_bytes()),
    }
}

/// Also says whether the type writes just what it has read.
#[inline]
fn decode_keeping<T: Value>(bytes: &[u8], exact: Exact) -> Result<(T, bool), Error> {
    let mut value = Guarded::empty();
    let is_verbatim = read_checked(&mut value, bytes, exact)?;
    Ok((value.take(), is_verbatim))
}

/// A value may be large, so it is read into its caller's frame and checked there.
#[inline(never)]
fn read_checked<T: Value>(place: &mut Guarded<T>, bytes: &[u8], exact: Exact) -> Result<bool, Error> {
    if last_output::take(bytes, place) {
        return Ok(true);
    }
    read_into(place, bytes).map_err(|why| Error::of_reading(type_name::<T>(), &why, exact))?;
    let checked = place.with(|value| loss::check(value, bytes, exact)).unwrap_or_else(door::pass_on);
    checked.map_err(|loss| Error::of_loss(type_name::<T>(), &loss))
}

#[inline(never)]
fn read_into<T: Value>(place: &mut Guarded<T>, bytes: &[u8]) -> serde_json::Result<()> {
    if !quick_reader::read(bytes, place) {
        place.fill(read_by_library(bytes)?);
    }
    Ok(())
}

#[cold]
fn read_by_library<T: Value>(bytes: &[u8]) -> serde_json::Result<T> {
    // Checking all the text at once is quicker than checking each string in it.
    let mut text = serde_json::Deserializer::from_str(str::from_utf8(bytes).map_err(serde_json::Error::custom)?);
    let value = T::deserialize(bounded::Bounded::new(&mut text))?;
    text.end().map(|()| value)
}

fn read<T: Value>(bytes: &[u8]) -> serde_json::Result<Guarded<T>> {
    let mut value = Guarded::empty();
    read_into(&mut value, bytes).map(|()| value)
}

/// What the type writes for a text that it has read.
fn rewrite<T: Value>(text: &[u8]) -> Option<Vec<u8>> {
    let value = read::<T>(text).ok()?;
    value.with(|value| writing::with_json(value, DEEPEST, <[u8]>::to_vec).ok()).unwrap_or_else(door::pass_on)
}

/// The copy is guarded because the application never sees it, so a panic in dropping it must decide nothing.
fn reads_as<T: Value>(text: &[u8], value: &T) -> serde_json::Result<bool> {
    read_and_compare(&mut Guarded::empty(), text, value)
}

fn read_and_compare<T: Value>(copy: &mut Guarded<T>, text: &[u8], value: &T) -> serde_json::Result<bool> {
    read_into(copy, text)?;
    Ok(copy.with(|copy| copy == value).unwrap_or_else(door::pass_on))
}
