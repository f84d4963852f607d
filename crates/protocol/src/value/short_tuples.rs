//! Finding tuple structs and variants that have skipped a field.
//!
//! JSON knows their fields only by their places, and serde does not tell a serializer which one was skipped. So such a
//! value cannot be shown to come back, and is refused. A reader gives it away, by having room for one more item.

use std::io;

use serde_json::{
    Result, Serializer,
    ser::{CompactFormatter, Formatter},
};

use super::{
    Value, read,
    survey::{DEEPEST, doubts_about},
};
use crate::door;

/// One for each shape that a value holds, so the work does not grow with the square of its size.
pub(super) struct Tuple {
    pub shape: u64,
    /// How many it has written.
    pub fields: usize,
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
    let is_short = |tuple| has_room(value, again, tuple) || may_skip_its_only_field(value, again, tuple);
    if tuples.iter().any(|tuple| door::enter(|| is_short(tuple)).unwrap_or(false)) {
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

/// A variant of one field is no tuple, so one that writes a single item has more. If it can do without the first too,
/// that item may be any of them. This needs no guess at what it skips.
fn may_skip_its_only_field<T: Value>(value: &T, again: &T, tuple: &Tuple) -> bool {
    let empty_tuples = |value: &T| doubts_about(value, DEEPEST).map(|doubts| doubts.empty_tuples);
    let is_skipped = || -> Result<bool> {
        // No JSON has a zero byte.
        let marked = with_array_between(value, tuple, [b"[\0", b"\0]"])?;
        let emptied = marked.split(|&byte| byte == 0).step_by(2).collect::<Vec<_>>().concat();
        Ok(empty_tuples(&read::<T>(&emptied)?)? > empty_tuples(again)?)
    };
    tuple.is_untagged && tuple.fields == 1 && is_skipped().unwrap_or(false)
}

/// As with `try_from = "Vec<_>"`. Such a reader always has room, and names itself when it is offered an object.
fn is_read_as_a_list<T: Value>(value: &T, tuple: &Tuple) -> bool {
    let reading = with_array_between(value, tuple, [b"{\"\":[", b"]}"]).and_then(|text| read::<T>(&text));
    reading.is_err_and(|why| why.to_string().contains("invalid type: map, expected a sequence"))
}

fn with_array_between<T: Value>(value: &T, tuple: &Tuple, brackets: [&'static [u8]; 2]) -> Result<Vec<u8>> {
    let (mut text, boxed) = (vec![], Boxed { brackets, opening: Some(tuple.opening), place: Some(tuple.place) });
    value.serialize(&mut Serializer::with_formatter(&mut text, boxed)).map(|()| text)
}

/// Counts an array off, and says whether it is the one that is sought.
fn is_next(countdown: &mut Option<usize>) -> bool {
    std::mem::replace(countdown, countdown.and_then(|left| left.checked_sub(1))) == Some(0)
}

/// Gives one array other brackets.
struct Boxed {
    brackets: [&'static [u8]; 2],
    opening: Option<usize>,
    place: Option<usize>,
}

impl Formatter for Boxed {
    fn begin_array<W: ?Sized + io::Write>(&mut self, writer: &mut W) -> io::Result<()> {
        writer.write_all(if is_next(&mut self.opening) { self.brackets[0] } else { b"[" })
    }

    fn end_array<W: ?Sized + io::Write>(&mut self, writer: &mut W) -> io::Result<()> {
        writer.write_all(if is_next(&mut self.place) { self.brackets[1] } else { b"]" })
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
