//! A plain value must be written, read and refused just like its twin, which has the same declaration and serde's derives.

use std::collections::{BTreeMap, HashSet};

use proptest::prelude::*;

use crate::value::{self, Value};

/// Declares each type in both modules, with the values that the tests try.
macro_rules! twins {
    ({$($declaration:item)*} $($function:item)*) => {
        mod plain {
            use super::*;
            $(#[derive(Debug, PartialEq, crate::PlainValue)] $declaration)*
            $($function)*
        }
        mod twin {
            use super::*;
            $(#[derive(Debug, PartialEq, serde::Serialize, serde::Deserialize)] $declaration)*
            $($function)*
        }
    };
}

twins! {
    {
        #[serde(rename_all = "camelCase")]
        pub struct Order {
            pub card_holder: String,
            #[serde(rename = "é")]
            pub code: compact_str::CompactString,
            #[serde(default)]
            pub amounts: smallvec::SmallVec<[i64; 2]>,
            pub r#type: Result<Shape, Option<u8>>,
            pub shapes: Vec<Shape>,
        }

        #[serde(rename_all = "snake_case")]
        pub enum Shape {
            NoContent,
            No(Option<Box<Shape>>),
            Pair(bool, u64),
            Bare(),
            #[serde(rename_all = "SCREAMING-KEBAB-CASE")]
            Named { one_unit: Unit, wrapped: Wrapper },
            Empty {},
            Checked(f64, HashSet<u8>, BTreeMap<String, Shape>),
            Nullable(Option<Option<u8>>, Option<Unit>),
        }

        pub struct Unit;
        pub struct Wrapper(pub u8);
        pub struct Endless(pub Option<Box<Endless>>);
    }

    pub fn order(text: &str, number: i64, float: f64) -> Order {
        use Shape::*;
        let shapes = vec![
            No(Some(Box::new(No(None)))),
            Pair(number > 0, number as u64),
            Bare(),
            Named { one_unit: Unit, wrapped: Wrapper(number as u8) },
            Empty {},
            Checked(float, [3, 1, 2].into(), [(text.into(), NoContent)].into()),
            Nullable(Some(Some(0)), None),
        ];
        let kind = if number % 2 == 0 { Ok(NoContent) } else { Err(Some(7)) };
        Order { card_holder: text.into(), code: text.into(), amounts: [number, 0][..].into(), r#type: kind, shapes }
    }

    pub fn unusual_shapes() -> Vec<Shape> {
        use Shape::*;
        let nested = |levels| (0..levels).fold(NoContent, |inner, _| No(Some(Box::new(inner))));
        let refused = [Nullable(Some(None), None), Nullable(None, Some(Unit)), Checked(f64::NAN, [].into(), [].into())];
        refused.into_iter().chain((0..110).map(nested)).collect()
    }
}

/// A hash set shows its items in any order, so a value is shown by its JSON.
fn reading<T: Value>(text: &[u8]) -> Result<bytes::Bytes, String> {
    without_module(value::decode_stored::<T>(text).and_then(|value| value::encode(&value)))
}

fn without_module<T>(result: Result<T, value::Error>) -> Result<T, String> {
    result.map_err(|error| format!("{} {error}", error.is_loss()).replace("::twin::", "::plain::"))
}

#[test]
fn first_value_registers_its_type_and_later_ones_need_no_serde() {
    let order = plain::order("ada \"é\"\n", -5, 0.1);
    let text = value::encode(&order).unwrap();
    assert_eq!(super::write(&order).as_deref(), Some(&text[..]));
    assert_eq!(super::read(&text), Some(order));
    let twin = twin::order("", 0, 0.0);
    assert!(value::encode(&twin).is_ok() && super::write(&twin).is_none());
}

#[test]
fn value_that_is_too_deep_or_would_change_is_refused_as_its_twin_is() {
    super::register::<plain::Shape>();
    let mut refusals = 0;
    for (shape, twin) in plain::unusual_shapes().iter().zip(&twin::unusual_shapes()) {
        assert_eq!(without_module(value::encode(shape)), without_module(value::encode(twin)));
        assert_eq!(without_module(value::encode_from_client(shape)), without_module(value::encode_from_client(twin)));
        let text = serde_json::to_vec(twin).unwrap();
        assert_eq!(reading::<plain::Shape>(&text), reading::<twin::Shape>(&text));
        refusals += usize::from(value::encode(shape).is_err());
    }
    assert!(refusals > 3);
}

#[test]
fn type_that_wraps_itself_without_brackets_overflows_no_stack() {
    super::register::<plain::Endless>();
    for text in ["null", "1"] {
        assert_eq!(reading::<plain::Endless>(text.as_bytes()), reading::<twin::Endless>(text.as_bytes()));
    }
}

#[test]
fn every_text_with_one_character_changed_is_read_or_refused_as_by_the_twin() {
    let text = value::encode(&plain::order("a\"", 10, 0.5)).unwrap().to_vec();
    for place in 0..=text.len() {
        for inserted in ["", " ", "0", "9", "-", ".", "e", ",", "\"", "\\", "n", "]", "}", "é", ",\"new\":1", "null"] {
            for removed in 0..=1.min(text.len() - place) {
                let edited = [&text[..place], inserted.as_bytes(), &text[place + removed..]].concat();
                let shown = String::from_utf8_lossy(&edited);
                assert_eq!(reading::<plain::Order>(&edited), reading::<twin::Order>(&edited), "{shown}");
                let rewritten =
                    super::read::<plain::Order>(&edited).map(|order| super::write(&order).unwrap().to_vec());
                assert!(rewritten.is_none_or(|rewritten| rewritten == edited), "{shown}");
            }
        }
    }
}

proptest! {
    #[test]
    fn any_strings_and_numbers_are_written_as_by_the_twin(text in "(?s).{0,40}", number: i64, shift in 0..64, float: f64) {
        super::register::<plain::Order>();
        let order = plain::order(&text, number >> shift, float);
        let written = without_module(value::encode(&order));
        prop_assert_eq!(&written, &without_module(value::encode(&twin::order(&text, number >> shift, float))));
        if let Ok(written) = written {
            prop_assert_eq!(super::read(&written), Some(order));
        }
    }
}
