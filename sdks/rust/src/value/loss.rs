//! What a type loses of the JSON that it reads: a filled field that it ignores, or digits of a number.
//!
//! The value is written again, and the two texts are compared. They are nearly always the same bytes.

use rustc_hash::{FxHashMap, FxHashSet};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::{
    DEEPEST, Value,
    dropped::{self, Reading},
    json::{Json, digits_and_exponent, is_float, mix},
    writing::Text,
};

/// The numbers that must keep every digit.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Exact {
    Integers,
    AllNumbers,
}

/// Whether a type has refused an unknown field, or a number that only a wider type can have written. Only serde's text tells.
pub(super) fn is_refusal_to_lose(error: &serde_json::Error, exact: Exact) -> bool {
    let why = error.to_string();
    let number =
        ["invalid type: floating point `", "invalid value: integer `"].iter().find_map(|it| why.strip_prefix(it));
    let expected = number.and_then(|it| it.split_once("`, expected ")).and_then(|(_, rest)| rest.split(' ').next());
    let bits = expected.and_then(|it| it.strip_prefix(['u', 'i']));
    let is_widened = matches!(bits, Some("8" | "16" | "32" | "64" | "128" | "size"));
    why.starts_with("unknown field `") || (is_widened && exact == Exact::AllNumbers)
}

/// Whether such a refusal is of a number that is out of range or has a fraction.
pub(super) fn is_beyond_integer(error: &serde_json::Error) -> bool {
    let why = error.to_string();
    !why.starts_with("unknown field `") && !why.contains(".0`, expected ")
}

/// Fails with what was lost when `text` was read as `value`. Otherwise says whether the type writes just what it has read.
pub(super) fn check<T: Value>(value: &T, text: &[u8], exact: Exact) -> Result<bool, String> {
    let mut kept = Text::new();
    let kept: &[u8] = if kept.write(value, DEEPEST).is_ok() { &kept } else { b"null" };
    if kept == text { Ok(true) } else { check_other_text(text, kept, Reading::of::<T>(), exact) }
}

#[inline(never)]
fn check_other_text(text: &[u8], kept: &[u8], reading: Reading, exact: Exact) -> Result<bool, String> {
    if unordered_hash(text) == unordered_hash(kept) {
        return Ok(true);
    }
    compare(text, kept, reading, exact).filter(|_| !crate::mutant("drop-unknown-fields")).map_or(Ok(false), Err)
}

#[cold]
fn compare(given_text: &[u8], kept: &[u8], reading: Reading, exact: Exact) -> Option<String> {
    let Some((given, kept)) = Json::parse(given_text).zip(Json::parse(kept)) else {
        return Some("it is nested too deeply".into());
    };
    let dropped = dropped::find(&given, &kept, given_text.len(), reading);
    let kind = |number| if is_float(number) { "number" } else { "integer" };
    dropped.or_else(|| rounded(&given, &kept, exact).map(|it| format!("the {} {it} would be rounded", kind(it))))
}

/// The same for any order within each array and object. It spares a value that holds a hash map from being parsed.
pub(super) fn unordered_hash(text: &[u8]) -> u64 {
    let (mut enclosing, mut sum, mut entry) = (Vec::new(), 0u64, 0);
    let (mut start, mut bytes) = (0, text.iter().enumerate());
    while let Some((index, &byte)) = bytes.next() {
        match byte {
            b'"' => drop(bytes.nth(length_of_string(&text[index + 1..]))),
            b',' | b'[' | b']' | b'{' | b'}' => {
                entry = xxh3_64_with_seed(text[start..index].trim_ascii(), entry);
                start = index + 1;
                (sum, entry) = match byte {
                    b',' => (sum.wrapping_add(entry), 0),
                    b'[' | b'{' => {
                        enclosing.push((sum, entry));
                        (u64::from(byte), 0)
                    }
                    _ => {
                        let (outer_sum, name) = enclosing.pop().unwrap_or_default();
                        (outer_sum, mix(name, sum.wrapping_add(entry)))
                    }
                };
            }
            _ => {}
        }
    }
    xxh3_64_with_seed(text[start..].trim_ascii(), entry)
}

/// The bytes before the quote that closes a string, given all that follows the opening one.
fn length_of_string(rest: &[u8]) -> usize {
    let mut length = 0;
    while let Some(found) = rest.get(length..).and_then(|rest| memchr::memchr2(b'"', b'\\', rest)) {
        if rest[length + found] == b'"' {
            return length + found;
        }
        length += found + 2;
    }
    rest.len()
}

/// A number that has gone, while a float that it rounds to has appeared. One that the type has turned into anything
/// else, such as text or another unit, is not rounded.
fn rounded<'a>(given: &'a Json, kept: &Json, exact: Exact) -> Option<&'a str> {
    let numbers = |whole| Json::descendants(whole).filter_map(Json::number);
    let mut surplus = FxHashMap::<Option<String>, isize>::default();
    for (whole, count) in [(given, 1), (kept, -1)] {
        numbers(whole).for_each(|number| *surplus.entry(digits_and_exponent(number)).or_default() += count);
    }
    let surplus_of = |number: &str| surplus[&digits_and_exponent(number)];
    let roundings = |number: &str| {
        [number.parse::<f64>().ok(), number.parse::<f32>().ok().map(f64::from)].into_iter().flatten().map(f64::to_bits)
    };
    let appeared: FxHashSet<u64> =
        numbers(kept).filter(|number| is_float(number) && surplus_of(number) < 0).flat_map(roundings).collect();
    let must_stay = |number: &&str| exact == Exact::AllNumbers || !is_float(number);
    let mut gone = given.descendants().filter_map(Json::number).filter(must_stay).filter(|it| surplus_of(it) > 0);
    gone.find(|number| roundings(number).any(|float| appeared.contains(&float)))
}
