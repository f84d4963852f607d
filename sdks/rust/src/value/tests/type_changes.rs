//! Pairs of an old and a new type, in every nesting of two containers. The old type keeps all of a value, or waits.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::value::{Value, decode, decode_stored, encode};

#[derive(Clone, PartialEq, Serialize, Deserialize)]
struct Old {
    amount: f32,
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Strict {
    amount: f32,
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
struct New {
    amount: f64,
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    is_gift: bool,
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
#[serde(tag = "kind")]
enum Tagged<T> {
    Only { is_gift: bool, inner: T },
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
struct Flattened<T> {
    #[serde(flatten)]
    rest: BTreeMap<String, T>,
}

macro_rules! in_each_container {
    ($name:ident, $next:ident) => {
        fn $name<Old: Value, New: Value + Clone>(value: New, waits: bool) {
            let map = BTreeMap::from([("key".to_owned(), value.clone())]);
            $next::<Option<Old>, _>(Some(value.clone()), waits);
            $next::<Vec<Old>, _>(vec![value.clone(); 20], waits);
            $next::<Flattened<Old>, _>(Flattened { rest: map }, waits);
            $next::<Tagged<Old>, _>(Tagged::Only { is_gift: true, inner: value }, waits);
        }
    };
}

in_each_container!(check_everywhere, check_in_one);
in_each_container!(check_in_one, check);

fn check<Old: Value, New: Value>(value: New, waits: bool) {
    let text = encode(&value).unwrap();
    assert_eq!(decode_stored::<Old>(&text).err().map(|error| error.is_loss()), waits.then_some(true), "{text:?}");
}

#[test]
fn an_old_type_waits_only_for_a_filled_field_or_a_float_that_it_would_round() {
    for (amount, is_gift, waits) in [(0.1, false, false), (0.1, true, true), (1_234_567.89, false, true)] {
        check_everywhere::<Old, _>(New { amount, is_gift }, waits);
        check_everywhere::<Strict, _>(New { amount, is_gift }, waits);
    }
}

#[test]
fn an_integer_waits_for_one_that_has_become_a_float() {
    check_in_one::<u32, _>(5u64, false);
    check::<u32, _>(5.0, true);
}

#[test]
fn a_narrow_integer_waits_for_a_widened_one() {
    check_in_one::<u32, _>(u64::MAX, true);
}

#[test]
fn and_for_one_that_has_gained_a_sign_a_fraction_or_128_bits() {
    check_in_one::<u32, _>(-1i64, true);
    check_in_one::<u32, _>(0.5, true);
    check::<u64, _>(u128::MAX, true);
    assert!(!decode_stored::<u32>(b"\"5\"").unwrap_err().is_loss());
}

#[test]
fn an_input_beyond_its_integer_type_is_a_defect_if_a_worker_may_have_sent_it() {
    let waits =
        |text: &str, has_workers| decode_stored::<u32>(text.as_bytes()).unwrap_err().for_input(has_workers).is_loss();
    for text in ["-1", "0.5", "4294967296"] {
        assert!(waits(text, false) && !waits(text, true), "{text}");
    }
    assert!(waits("5.0", true));
}

/// A worker cannot tell this from a mistake in another language, for which its protocol demands a defect.
#[test]
#[should_panic(expected = "it fails as a defect")] // Known issue: journal/bugs/widened-number-is-rounded.md
fn a_workers_narrow_integer_waits_for_a_widened_one() {
    assert!(decode::<u32>(&encode(&u64::MAX).unwrap()).unwrap_err().is_loss(), "it fails as a defect");
}

#[derive(PartialEq, Serialize, Deserialize)]
struct Small {
    amount: u8,
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    is_gift: bool,
}

#[derive(PartialEq, Serialize, Deserialize)]
#[serde(untagged)]
enum Lines {
    Small(Vec<Small>),
    Any(Vec<BareLine>),
}

#[derive(PartialEq, Serialize, Deserialize)]
struct BareLine {
    amount: u32,
}

#[test]
fn no_other_field_of_its_name_vouches_for_one_that_an_untagged_list_drops() {
    let is_loss = |text: String| decode_stored::<Tagged<Vec<Lines>>>(text.as_bytes()).err().map(|it| it.is_loss());
    for is_gift in [true, false] {
        let small = vec![format!(r#"{{"amount":1,"is_gift":{is_gift}}}"#); 100].join(",");
        let order = |lists: String| format!(r#"{{"kind":"Only","is_gift":{is_gift},"inner":[{lists}]}}"#);
        assert_eq!(is_loss(order(format!("[{small}],[{small}]"))), None);
        assert_eq!(is_loss(order(format!(r#"[{small},{{"amount":1000}}]"#))), Some(true));
        assert_eq!(is_loss(order(format!(r#"[{small}],[{small},{{"amount":1000}}],[{small}]"#))), Some(true));
    }
}
