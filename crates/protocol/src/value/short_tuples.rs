//! Finding tuple structs and variants that have skipped a field.
//!
//! JSON knows their fields only by their places, and serde does not tell a serializer which one was skipped. So such a
//! value cannot be shown to come back, and is refused. A reader gives it away, by having room for one more item.

use std::io;

use serde_json::{
    Result, Serializer,
    ser::{CompactFormatter, Formatter},
};

use super::{Value, read};
use crate::door;

/// One for each shape that a value holds, so the work does not grow with the square of its size.
pub(super) struct Tuple {
    pub shape: u64,
    /// How many arrays end before it does.
    pub place: usize,
    /// How many begin before it does.
    pub opening: usize,
    /// It is written as any tuple is, so its reader may be one that takes a list of any length.
    pub is_untagged: bool,
}

/// No type takes both, and its error quotes the one that it was offered.
const STRANGERS: [&str; 2] = ["\"no-such-field\"", "7046029254386353131"];
/// An untagged enum hides its variants' errors. There a skipped field shows by taking one of these, and skipping it again.
const EMPTIES: [&str; 6] = ["null", "[]", "{}", "\"\"", "0", "false"];

/// `again` is what the value's JSON reads as.
pub(super) fn refuse_any<T: Value>(value: &T, again: &T, tuples: &[Tuple]) -> Result<()> {
    // A reader that panics at an item too many has no room for it.
    if tuples.iter().any(|tuple| door::enter(|| has_room(value, again, tuple)).unwrap_or(false)) {
        let why = "a tuple struct or variant skips a field, and JSON cannot say which; name its fields, or skip none";
        return Err(serde::ser::Error::custom(why));
    }
    Ok(())
}

fn has_room<T: Value>(value: &T, again: &T, tuple: &Tuple) -> bool {
    let read_with = |items: &str| {
        let mut text = vec![];
        value.serialize(&mut Serializer::with_formatter(&mut text, Longer { items, place: Some(tuple.place) }))?;
        read::<T>(&text)
    };
    let length = |value: &T| serde_json::to_vec(value).map(|text| text.len()).ok();
    for item in STRANGERS.into_iter().chain(EMPTIES) {
        match read_with(item).map_err(|why| why.to_string()) {
            // A reader that drops any number of items has skipped none.
            Ok(longer) if length(&longer) == length(again) => return read_with(&[item; 64].join(",")).is_err(),
            Err(why) if why.contains("trailing characters") || why.contains("invalid length") => return false,
            Err(why) if !tuple.is_untagged && STRANGERS.contains(&item) && why.contains(item.trim_matches('"')) => {
                return !is_read_as_a_list(value, tuple);
            }
            _ => {}
        }
    }
    false
}

/// As with `try_from = "Vec<_>"`. Such a reader always has room, and names itself when it is offered an object.
fn is_read_as_a_list<T: Value>(value: &T, tuple: &Tuple) -> bool {
    let (mut text, boxed) = (vec![], Boxed { opening: Some(tuple.opening), place: Some(tuple.place) });
    let reading = value.serialize(&mut Serializer::with_formatter(&mut text, boxed)).and_then(|()| read::<T>(&text));
    reading.is_err_and(|why| why.to_string().contains("invalid type: map, expected a sequence"))
}

/// Counts an array off, and says whether it is the one that is sought.
fn is_next(countdown: &mut Option<usize>) -> bool {
    std::mem::replace(countdown, countdown.and_then(|left| left.checked_sub(1))) == Some(0)
}

/// Puts one array in an object.
struct Boxed {
    opening: Option<usize>,
    place: Option<usize>,
}

impl Formatter for Boxed {
    fn begin_array<W: ?Sized + io::Write>(&mut self, writer: &mut W) -> io::Result<()> {
        writer.write_all(if is_next(&mut self.opening) { b"{\"\":[" } else { b"[" })
    }

    fn end_array<W: ?Sized + io::Write>(&mut self, writer: &mut W) -> io::Result<()> {
        writer.write_all(if is_next(&mut self.place) { b"]}" } else { b"]" })
    }
}

/// Adds items to one array, which is not empty.
struct Longer<'a> {
    items: &'a str,
    place: Option<usize>,
}

impl Formatter for Longer<'_> {
    fn end_array<W: ?Sized + io::Write>(&mut self, writer: &mut W) -> io::Result<()> {
        if is_next(&mut self.place) {
            write!(writer, ",{}", self.items)?;
        }
        CompactFormatter.end_array(writer)
    }
}
