//! Whether a start or a step passes for that of an earlier build, where the next build keeps a value in another place.

use serde::{Deserialize, Serialize};

use super::equal_as;
use crate::value::{Value, decode, encode_from_client};

/// `None` is neither a join nor a conflict.
fn joins<Old: Value, New: Value>(first: &str, second: &str) -> Option<bool> {
    fn written<T: Value>(body: &str) -> bytes::Bytes {
        encode_from_client(&decode::<T>(body.as_bytes()).unwrap()).unwrap()
    }
    equal_as::<New>(&written::<Old>(first), &written::<New>(second))
}

#[derive(PartialEq, Serialize, Deserialize)]
struct Order {
    item: u8,
    #[serde(skip_serializing_if = "Option::is_none")]
    coupon: Option<u8>,
}

#[test]
fn a_field_that_was_skipped_and_has_been_renamed_is_not_taken_for_a_new_one() {
    #[derive(PartialEq, Serialize, Deserialize)]
    struct Renamed {
        item: u8,
        #[serde(alias = "coupon")]
        voucher: Option<u8>,
    }
    let again = |body| joins::<Order, Renamed>(r#"{"item":1}"#, body);
    assert_eq!([again(r#"{"item":1}"#), again(r#"{"item":2}"#)], [Some(true), Some(false)]);
    assert_eq!(again(r#"{"item":1,"coupon":50}"#), Some(false));
}

#[test]
fn a_renamed_field_counts_though_it_is_skipped_beside_a_new_one() {
    #[derive(PartialEq, Serialize, Deserialize)]
    struct Renamed {
        item: u8,
        #[serde(alias = "coupon", skip_serializing_if = "Option::is_none")]
        voucher: Option<u8>,
        note: Option<u8>,
    }
    let again = |first, body| joins::<Order, Renamed>(first, body);
    assert_eq!(again(r#"{"item":1}"#, r#"{"item":1}"#), Some(true));
    assert_eq!(again(r#"{"item":1}"#, r#"{"item":1,"coupon":50}"#), Some(false));
    assert_eq!(again(r#"{"item":1,"coupon":50}"#, r#"{"item":1,"coupon":50}"#), Some(true));
    assert_eq!(again(r#"{"item":1,"coupon":50}"#, r#"{"item":1}"#), Some(false));

    #[derive(PartialEq, Serialize, Deserialize)]
    struct NeverSkipped {
        item: u8,
        coupon: Option<u8>,
    }
    assert_eq!(joins::<NeverSkipped, Renamed>(r#"{"item":1}"#, r#"{"item":1,"coupon":50}"#), Some(false));
}

#[derive(PartialEq, Serialize, Deserialize)]
struct Payment<Sum> {
    amount: Sum,
}

/// Reads a bare number too, as the build before wrote it.
#[derive(PartialEq, Serialize, Deserialize)]
#[serde(from = "Either<T>", bound(deserialize = "T: Deserialize<'de> + From<[u32; 1]>"))]
struct Widened<T>(T);

#[derive(Deserialize)]
#[serde(untagged)]
enum Either<T> {
    Bare(u32),
    Full(T),
}

impl<T: From<[u32; 1]>> From<Either<T>> for Widened<T> {
    fn from(either: Either<T>) -> Self {
        match either {
            Either::Bare(number) => Widened([number].into()),
            Either::Full(full) => Widened(full),
        }
    }
}

#[derive(PartialEq, Serialize, Deserialize)]
struct Money {
    cents: u32,
    currency: String,
}

impl From<[u32; 1]> for Money {
    fn from([cents]: [u32; 1]) -> Money {
        Money { cents, currency: "EUR".into() }
    }
}

#[test]
fn a_number_that_has_become_a_struct_does_not_let_any_sum_join() {
    let again = |body| joins::<Payment<u32>, Payment<Widened<Money>>>(r#"{"amount":100}"#, body);
    assert_eq!(again(r#"{"amount":{"cents":100,"currency":"EUR"}}"#), Some(true));
    assert_eq!(again(r#"{"amount":999}"#), Some(false));
}

#[test]
fn a_number_that_has_become_a_list_does_not_let_any_sum_join() {
    let again = |body| joins::<Payment<u32>, Payment<Widened<Vec<u32>>>>(r#"{"amount":100}"#, body);
    assert_eq!([again(r#"{"amount":[100]}"#), again(r#"{"amount":[999]}"#)], [Some(true), Some(false)]);
}

#[test]
fn a_replay_does_not_take_any_sum_for_a_number_that_has_become_a_struct() {
    let agrees = |now: &str| equal_as::<Payment<Widened<Money>>>(br#"{"amount":100}"#, now.as_bytes()).unwrap();
    assert!(agrees(r#"{"amount":{"cents":100,"currency":"EUR"}}"#));
    assert!(!agrees(r#"{"amount":{"cents":999,"currency":"EUR"}}"#));
}

#[test]
fn a_field_that_one_variant_gains_does_not_hide_its_namesake_in_another() {
    #[derive(PartialEq, Serialize, Deserialize)]
    #[serde(tag = "kind")]
    enum Old {
        Seat { count: u8 },
        Meal,
    }
    #[derive(PartialEq, Serialize, Deserialize)]
    #[serde(tag = "kind")]
    enum New {
        Seat { count: u8 },
        Meal { count: Option<u8> },
    }
    let order = |seats| format!(r#"[{{"kind":"Seat","count":{seats}}},{{"kind":"Meal"}}]"#);
    let again = |seats| joins::<Vec<Old>, Vec<New>>(&order(1), &order(seats));
    assert_eq!([again(1), again(9)], [Some(true), Some(false)]);
}

#[test]
fn a_field_that_a_flattened_struct_may_have_skipped_is_not_taken_for_a_new_one() {
    #[derive(PartialEq, Serialize, Deserialize)]
    struct Flattened {
        #[serde(flatten)]
        order: Order,
    }
    #[derive(PartialEq, Serialize, Deserialize)]
    struct Plain {
        item: u8,
        coupon: Option<u8>,
    }
    let again = |body| joins::<Flattened, Plain>(r#"{"item":1}"#, body);
    assert_eq!([again(r#"{"item":1}"#), again(r#"{"item":2}"#)], [Some(true), Some(false)]);
    assert_eq!(again(r#"{"item":1,"coupon":50}"#), Some(false));
}
