//! The quick reader against `serde_json`: whatever it reads, the library reads as the same value.

use std::{collections::BTreeMap, fmt::Debug};

use proptest::{prelude::*, sample::Index, test_runner::RngSeed};
use serde::{Deserialize, Deserializer, Serialize};

use super::properties::{Any, values};
use crate::{
    door::Guarded,
    value::{Value, quick_reader, read_by_library},
};

#[derive(Debug, PartialEq, Serialize, Deserialize)]
struct Sample {
    #[serde(alias = "n")]
    number: i32,
    text: Option<String>,
    list: Vec<(u8, bool, ())>,
    kinds: BTreeMap<String, Kind>,
    #[serde(default, deserialize_with = "or_nothing")]
    lenient: Option<Vec<u8>>,
}

#[derive(Debug, PartialEq, Serialize, Deserialize)]
enum Kind {
    Unit,
    Newtype(Option<char>),
    Tuple(f64, u128),
    Struct { any: serde_json::Value },
}

fn or_nothing<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Option<Vec<u8>>, D::Error> {
    Ok(Vec::deserialize(deserializer).ok())
}

const SAMPLE: &str = r#"{"number":-10,"text":"a\"é\u00e9","list":[[0,true,null],[255,false,null]],"kinds":{"a":"Unit","b":{"Newtype":"x"},"c":{"Tuple":[1.5e3,18446744073709551616]},"d":{"Struct":{"any":[1,{"k":null},"s"]}},"e":{"Unit":null},"f":{"Newtype":null}},"lenient":[1,2]}"#;
const PIECES: [&str; 22] = [
    "", " ", "\n", "\0", ",", ":", "[", "]", "{", "}", "\"", "\\", "0", "9", "-", ".", "e", "n", "é", "null", "[]",
    "\"n\"",
];

fn read<T: Value>(text: &[u8]) -> Option<T> {
    let mut place = Guarded::empty();
    quick_reader::read(text, &mut place).then(|| place.take())
}

#[track_caller]
fn check<T: Value + Debug>(text: &str) {
    if let Some(quick) = read::<T>(text.as_bytes()) {
        assert_eq!(read_by_library::<T>(text.as_bytes()).ok(), Some(quick), "{text}");
    }
}

/// Puts a piece before a character, or in its place.
fn edits(text: &str, at: usize) -> impl Iterator<Item = String> {
    let at = text.floor_char_boundary(at);
    let rests = [&text[at..], &text[text.ceil_char_boundary(at + 1)..]];
    rests.into_iter().flat_map(move |rest| PIECES.map(|piece| [&text[..at], piece, rest].concat()))
}

#[test]
fn quick_reader_takes_compact_json_of_every_shape() {
    assert_eq!(read::<Sample>(SAMPLE.as_bytes()), Some(read_by_library(SAMPLE.as_bytes()).unwrap()));
}

#[test]
fn quick_reader_agrees_with_the_library_after_any_one_edit() {
    for text in (0..=SAMPLE.len()).flat_map(|at| edits(SAMPLE, at)) {
        check::<Sample>(&text);
        check::<serde_json::Value>(&text);
    }
}

#[test]
fn quick_reader_takes_no_text_that_is_not_utf_8() {
    for at in 0..SAMPLE.len() {
        let mut text = SAMPLE.as_bytes().to_vec();
        text[at] = 0xff;
        assert_eq!((read::<Sample>(&text), read::<serde_json::Value>(&text)), (None, None));
    }
}

#[test]
fn quick_reader_agrees_with_the_library_on_integers_of_every_length() {
    for text in (1..42).flat_map(|digits| ["9".repeat(digits), format!("-{}", "1".repeat(digits)), "0".repeat(digits)])
    {
        check::<u8>(&text);
        check::<u64>(&text);
        check::<i64>(&text);
        check::<i128>(&text);
        check::<f64>(&text);
    }
}

proptest! {
    #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), failure_persistence: None, ..ProptestConfig::default() })]

    #[test]
    fn quick_reader_agrees_with_the_library_on_random_values_and_their_edits(value in values(), at: Index) {
        let Ok(text) = serde_json::to_string(&value) else { return Ok(()) };
        for text in edits(&text, at.index(text.len())) {
            check::<Any>(&text);
            check::<serde_json::Value>(&text);
        }
    }
}
