//! Whether a start joins that of an earlier build, where either build skips fields that are empty.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize, Serializer, ser::SerializeStruct};

use super::equal_as;
use crate::value::{Value, encode_from_client};

fn joins<Old: Value, New: Value>(first: Old, second: New) -> bool {
    equal_as::<New>(&encode_from_client(&first).unwrap(), &encode_from_client(&second).unwrap()).unwrap()
}

#[derive(PartialEq, Serialize, Deserialize)]
struct Lacks {}

#[derive(PartialEq, Serialize, Deserialize)]
struct Skips {
    #[serde(skip_serializing_if = "Option::is_none")]
    coupon: Option<u8>,
}

#[derive(PartialEq, Serialize, Deserialize)]
struct Writes {
    coupon: Option<u8>,
}

const SKIPPED: Skips = Skips { coupon: None };
const FILLED: Skips = Skips { coupon: Some(1) };

#[derive(PartialEq, Serialize, Deserialize)]
struct Old<Flight, Hotel> {
    flight: Flight,
    hotel: Hotel,
}

#[derive(PartialEq, Serialize, Deserialize)]
struct New<Flight, Hotel> {
    flight: Flight,
    hotel: Hotel,
    #[serde(default)]
    is_gift: bool,
}

fn new<Flight, Hotel>(flight: Flight, hotel: Hotel) -> New<Flight, Hotel> {
    New { flight, hotel, is_gift: false }
}

#[test]
fn a_filled_field_counts_whether_the_first_build_skipped_it_or_lacked_it() {
    assert!(joins(Old { flight: SKIPPED, hotel: Lacks {} }, new(SKIPPED, SKIPPED)));
    assert!(!joins(Old { flight: SKIPPED, hotel: Lacks {} }, new(SKIPPED, FILLED)));
    assert!(!joins(Old { flight: SKIPPED, hotel: Lacks {} }, new(FILLED, SKIPPED)));
}

#[test]
fn a_field_that_is_skipped_does_not_excuse_one_of_its_name_elsewhere() {
    #[derive(PartialEq, Serialize, Deserialize)]
    #[serde(untagged)]
    enum Fare {
        Reduced { coupon: u8 },
        Full {},
    }
    assert!(joins(Old { flight: Fare::Full {}, hotel: Lacks {} }, new(Fare::Full {}, SKIPPED)));
    assert!(!joins(Old { flight: Fare::Full {}, hotel: Lacks {} }, new(Fare::Reduced { coupon: 1 }, SKIPPED)));
}

#[test]
fn a_field_counts_if_only_the_first_build_skips_it() {
    assert!(joins(SKIPPED, Writes { coupon: None }));
    assert!(!joins(SKIPPED, Writes { coupon: Some(1) }));
    assert!(joins(vec![SKIPPED, FILLED], Vec::from([None, Some(1)].map(|coupon| Writes { coupon }))));
    assert!(!joins(vec![SKIPPED, FILLED], Vec::from([None, Some(2)].map(|coupon| Writes { coupon }))));
}

#[test]
fn a_field_counts_if_only_the_second_build_skips_it() {
    assert!(joins(Writes { coupon: None }, SKIPPED));
    assert!(!joins(Writes { coupon: None }, FILLED));
}

#[test]
fn a_skipped_field_is_found_again_inside_variants_lists_and_maps_of_any_size() {
    #[derive(PartialEq, Serialize, Deserialize)]
    enum Leg {
        One(Skips),
        Pair(u8, Skips),
        Named {
            inner: Skips,
            #[serde(skip_serializing_if = "Option::is_none")]
            own: Option<u8>,
        },
    }
    let legs: [fn(Option<u8>) -> Leg; 4] = [
        |coupon| Leg::One(Skips { coupon }),
        |coupon| Leg::Pair(0, Skips { coupon }),
        |coupon| Leg::Named { inner: Skips { coupon }, own: Some(0) },
        |own| Leg::Named { inner: FILLED, own },
    ];
    for (leg, length) in legs.into_iter().flat_map(|leg| [(leg, 1), (leg, 1_000)]) {
        let trip =
            |first| BTreeMap::from_iter((0..length).map(|day| (day, vec![leg(if day == 0 { first } else { None })])));
        let old = || Old { flight: trip(None), hotel: () };
        assert!(joins(old(), new(trip(None), ())) && !joins(old(), new(trip(Some(1)), ())));
    }
}

/// It leaves its coupon out without a word to serde.
#[derive(PartialEq, Deserialize)]
struct ByHand {
    coupon: Option<u8>,
}

impl Serialize for ByHand {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let mut fields = serializer.serialize_struct("ByHand", self.coupon.iter().count())?;
        self.coupon.iter().try_for_each(|coupon| fields.serialize_field("coupon", coupon))?;
        fields.end()
    }
}

#[test]
fn a_field_that_is_left_out_by_hand_counts() {
    let old = || Old { flight: ByHand { coupon: None }, hotel: Lacks {} };
    assert!(joins(old(), new(ByHand { coupon: None }, SKIPPED)));
    assert!(!joins(old(), new(ByHand { coupon: Some(1) }, SKIPPED)));
}

#[test]
fn a_field_that_was_left_out_by_hand_counts_once_a_later_build_writes_it_otherwise() {
    assert!(!joins(Old { flight: ByHand { coupon: None }, hotel: () }, new(FILLED, ())), "it joined");
}
