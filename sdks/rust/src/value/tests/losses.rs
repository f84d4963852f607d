//! Reading refuses to drop a filled field or to round an integer, and refuses nothing else that the type can read.

use std::{
    collections::{BTreeMap, BTreeSet, HashMap, HashSet},
    sync::atomic::{AtomicU32, Ordering::Relaxed},
};

use serde::{Deserialize, Deserializer, Serialize};

use crate::value::{Removed, Value, decode, encode};

#[track_caller]
fn is_kept<T: Value>(text: &str) {
    assert_eq!(decode::<T>(text.as_bytes()).err(), None, "{text}");
}

#[track_caller]
fn loses<T: Value>(text: &str, words: &str) {
    let error = decode::<T>(text.as_bytes()).err().unwrap_or_else(|| panic!("{text} was read"));
    assert!(error.is_loss() && error.to_string().contains(words), "{text}: {error}");
}

#[derive(PartialEq, Eq, Hash, Serialize, Deserialize)]
struct Debit {
    amount: u32,
}

/// A zero may be `Some(0)`, or stand where the default is another number. The build that lacks the field cannot know.
#[test]
fn any_unknown_field_but_a_null_is_filled() {
    for filled in ["30", "0", "false", "\"\"", "[]", "{}", "[null]", "{\"a\":null}"] {
        loses::<Debit>(&format!(r#"{{"amount":100,"discount":{filled}}}"#), "`discount` is filled");
    }
    is_kept::<Debit>(r#"{"amount":100,"discount":null}"#);
    assert!(!decode::<Debit>(br#"{"discount":30}"#).err().unwrap().is_loss());
}

#[test]
fn a_dropped_field_is_found_in_lists_maps_and_sets() {
    let (plain, more) = (r#"{"amount":1}"#, r#"{"amount":2,"discount":30}"#);
    loses::<Vec<Debit>>(&format!("[{plain},{more}]"), "`discount`");
    loses::<HashSet<Debit>>(&format!("[{plain},{more}]"), "`discount`");
    loses::<(u8, Option<Debit>)>(&format!("[1,{more}]"), "`discount`");
    loses::<HashMap<u8, Debit>>(&format!(r#"{{"1":{plain},"2":{more}}}"#), "`discount`");
    loses::<Result<u8, Debit>>(&format!(r#"{{"Err":{more}}}"#), "`discount`");
}

#[test]
fn a_dropped_field_is_found_inside_what_serde_buffers() {
    #[derive(PartialEq, Serialize, Deserialize)]
    #[serde(tag = "kind")]
    enum Tagged {
        Seat { count: u8 },
        Meal,
    }
    #[derive(PartialEq, Serialize, Deserialize)]
    #[serde(untagged)]
    enum Untagged {
        Debit(Debit),
    }
    #[derive(PartialEq, Serialize, Deserialize)]
    struct Flattened {
        #[serde(flatten)]
        debit: Debit,
    }
    loses::<Vec<Tagged>>(r#"[{"kind":"Seat","count":2},{"kind":"Meal","count":2}]"#, "`count`");
    loses::<Untagged>(r#"{"amount":1,"tip":2}"#, "`tip`");
    loses::<Flattened>(r#"{"amount":1,"tip":2}"#, "`tip`");
}

#[test]
fn a_field_that_is_read_under_an_alias_or_skipped_at_its_default_is_not_dropped() {
    #[derive(PartialEq, Serialize, Deserialize)]
    struct Order {
        #[serde(alias = "sum", default)]
        cents: u32,
        #[serde(default, skip_serializing_if = "Vec::is_empty")]
        tags: Vec<u8>,
        #[serde(alias = "by_day", default)]
        debits: BTreeMap<u32, Debit>,
    }
    is_kept::<Order>(r#"{"sum":5,"tags":[]}"#);
    is_kept::<Order>(r#"{"sum":0}"#);
    let days: Vec<_> = (0..1_000).map(|day| format!(r#""{day}":{{"amount":{day}}}"#)).collect();
    is_kept::<Order>(&format!(r#"{{"by_day":{{{}}}}}"#, days.join(",")));
    loses::<Order>(r#"{"sum":5,"by_day":{"1":{"amount":1,"tip":1}}}"#, "`tip`");
}

#[test]
fn a_dropped_field_is_found_beside_a_default_that_differs_at_each_reading() {
    static READINGS: AtomicU32 = AtomicU32::new(0);
    fn next_reading() -> u32 {
        READINGS.fetch_add(1, Relaxed)
    }
    #[derive(PartialEq, Serialize, Deserialize)]
    struct Wish {
        #[serde(alias = "thing")]
        item: String,
        #[serde(default = "next_reading")]
        stamp: u32,
    }
    loses::<Wish>(r#"{"item":"kite","colour":"red"}"#, "`colour`");
    is_kept::<Wish>(r#"{"thing":"kite"}"#);
}

#[test]
fn a_field_that_has_moved_is_dropped_though_its_name_is_still_there() {
    #[derive(Default, PartialEq, Serialize, Deserialize)]
    #[serde(default)]
    struct Terms {
        discount: u32,
    }
    #[derive(PartialEq, Serialize, Deserialize)]
    struct Order {
        #[serde(default)]
        terms: Terms,
    }
    loses::<Order>(r#"{"discount":30}"#, "`discount`");
    loses::<Order>(r#"{"discount":30,"terms":{"discount":30}}"#, "`discount`");
}

#[test]
fn a_field_that_is_declared_removed_is_dropped_with_all_that_it_holds_and_excuses_no_other() {
    #[derive(PartialEq, Serialize, Deserialize)]
    #[serde(tag = "kind")]
    enum Order {
        Plain {
            debit: Debit,
            #[serde(default, skip_serializing)]
            coupon: Removed,
        },
    }
    let order = |debit: &str, more: &str| format!(r#"{{"kind":"Plain","debit":{{"amount":1{debit}}}{more}}}"#);
    let large: Vec<_> = (0..1_000).map(|code| format!(r#""{code}":{code}"#)).collect();
    for coupon in ["", r#","coupon":"half""#, r#","coupon":0"#, &format!(r#","coupon":{{{}}}"#, large.join(","))] {
        is_kept::<Order>(&order("", coupon));
        loses::<Order>(&order(r#","tip":1"#, coupon), "`tip`");
    }
    loses::<Order>(&order(r#","coupon":"half""#, ""), "`coupon`");
}

#[test]
fn a_flattened_removed_stands_for_every_field_that_its_struct_does_not_name() {
    #[derive(PartialEq, Serialize, Deserialize)]
    struct Event {
        debit: Debit,
        #[serde(flatten)]
        rest: Removed,
    }
    is_kept::<Event>(r#"{"debit":{"amount":1},"sent":17,"by":{"name":"ada"}}"#);
    loses::<Event>(r#"{"debit":{"amount":1,"tip":1},"sent":17}"#, "`tip`");
    assert_eq!(encode(&Event { debit: Debit { amount: 1 }, rest: Removed }).unwrap(), r#"{"debit":{"amount":1}}"#);
}

#[test]
fn an_integer_that_a_float_would_round_is_refused() {
    let long = "123456789012345678901234567891";
    loses::<serde_json::Value>(&format!(r#"{{"units":{long}}}"#), &format!("the integer {long} would be rounded"));
    loses::<(u128, serde_json::Value)>(&format!("[{long},{long}]"), long);
    loses::<serde_json::Value>("-9223372036854775809", "rounded");
    loses::<Vec<f64>>("[9007199254740992,9007199254740993]", "9007199254740993");
    loses::<f32>("16777217", "rounded");

    is_kept::<u128>(&format!(" {long}"));
    is_kept::<serde_json::Value>("[ 18446744073709551615, 100000000000000000000 ]");
    is_kept::<(f64, f32, f32)>("[9007199254740992,16777216,0.123456789]");
}

#[test]
fn an_integer_that_the_type_turns_into_something_else_is_not_rounded() {
    fn whole_seconds<'de, D: Deserializer<'de>>(from: D) -> Result<u64, D::Error> {
        u64::deserialize(from).map(|millis| millis / 1_000 * 1_000)
    }
    #[derive(PartialEq, Serialize, Deserialize)]
    struct Stamp(#[serde(deserialize_with = "whole_seconds")] u64);
    is_kept::<Stamp>("1700000000123");
}

/// Earlier builds wrote white space after a workflow's input.
#[test]
fn white_space_and_the_order_of_fields_lose_nothing() {
    is_kept::<Debit>("{\"amount\":1} \t\t \t");
    is_kept::<BTreeMap<String, Debit>>("{\r\n \"b\" : {\"amount\": 1},\r\n \"a\": {\"amount\": 2}\r\n}\r\n");
}

#[derive(PartialEq, Serialize, Deserialize)]
struct Basket {
    debit: Debit,
    #[serde(default)]
    coupons: Vec<String>,
    #[serde(default, skip_serializing_if = "String::is_empty")]
    note: String,
}

#[test]
fn a_dropped_field_is_found_though_another_struct_has_a_default_of_that_name() {
    loses::<Basket>(r#"{"debit":{"amount":100,"coupons":["spring"]}}"#, "`coupons`");
    is_kept::<Basket>(r#"{"debit":{"amount":100},"coupons":["spring"]}"#);
}

#[test]
fn a_dropped_field_is_found_though_another_struct_reads_and_skips_one_of_that_name() {
    loses::<Basket>(r#"{"debit":{"amount":100,"note":"gift"},"note":""}"#, "`note`");
    is_kept::<Basket>(r#"{"debit":{"amount":100},"note":""}"#);
}

#[derive(PartialEq, Serialize, Deserialize)]
struct Receipt {
    debit: Debit,
    #[serde(default, alias = "gratuity")]
    tip: u32,
}

#[test]
fn a_dropped_field_is_found_though_another_struct_fills_in_the_same_name_and_value() {
    loses::<Receipt>(r#"{"debit":{"amount":100,"tip":0}}"#, "`tip`");
    is_kept::<Receipt>(r#"{"debit":{"amount":100}}"#);
}

#[test]
fn a_dropped_field_is_found_though_another_struct_has_that_name_as_an_alias() {
    loses::<Receipt>(r#"{"debit":{"amount":100,"gratuity":5},"gratuity":5}"#, "`gratuity`");
    is_kept::<Receipt>(r#"{"debit":{"amount":100},"gratuity":5}"#);
}

#[derive(PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(tag = "kind")]
enum Extra {
    Seat {
        #[serde(default, alias = "number")]
        count: u32,
    },
    Meal,
}

#[test]
fn a_dropped_field_is_found_though_a_set_moves_an_item_that_has_it_into_its_place() {
    loses::<BTreeSet<Extra>>(r#"[{"kind":"Meal","count":0},{"kind":"Seat"}]"#, "`count`");
    loses::<BTreeSet<Extra>>(r#"[{"kind":"Meal","count":2},{"kind":"Seat","count":2}]"#, "`count`");
    is_kept::<BTreeSet<Extra>>(r#"[{"kind":"Meal"},{"kind":"Seat"}]"#);
}

#[test]
fn one_dropped_field_is_found_among_thousands_of_its_name_that_are_read() {
    #[derive(PartialEq, Serialize, Deserialize)]
    #[serde(tag = "kind")]
    enum Trip {
        Return { terms: String, out: Vec<Extra>, back: Vec<Extra> },
    }
    let seats: Vec<_> = (0..2_000).map(|count| format!(r#"{{"kind":"Seat","number":{count}}}"#)).collect();
    let (seats, terms) = (seats.join(","), "x".repeat(100_000));
    let trip =
        |odd: &str| format!(r#"{{"kind":"Return","terms":"{terms}","out":[{seats}],"back":[{seats},{odd},{seats}]}}"#);
    is_kept::<Trip>(&trip(r#"{"kind":"Meal"}"#));
    loses::<Trip>(&trip(r#"{"kind":"Meal","number":7}"#), "`number`");
}

#[test]
fn a_long_list_is_judged_as_the_untagged_variant_that_reads_all_of_it() {
    #[derive(PartialEq, Serialize, Deserialize)]
    struct Small {
        amount: u8,
        #[serde(default, skip_serializing_if = "String::is_empty")]
        note: String,
    }
    #[derive(PartialEq, Serialize, Deserialize)]
    #[serde(untagged)]
    enum Debits {
        Small(Vec<Small>),
        Any(Vec<Debit>),
    }
    for note in ["gift", ""] {
        let items = vec![format!(r#"{{"amount":1,"note":"{note}"}}"#); 100].join(",");
        is_kept::<Debits>(&format!("[{items}]"));
        loses::<Debits>(&format!(r#"[{items},{{"amount":1000}}]"#), "`note`");
    }
}

#[test]
fn a_tag_that_is_written_but_never_read_is_not_dropped() {
    #[derive(PartialEq, Serialize, Deserialize)]
    #[serde(tag = "type")]
    struct Fee {
        #[serde(alias = "sum")]
        cents: u32,
    }
    #[derive(PartialEq, Serialize, Deserialize)]
    struct Bill {
        #[serde(alias = "lines")]
        fees: Vec<Fee>,
    }
    for count in [1, 3, 500] {
        is_kept::<Bill>(&format!(r#"{{"lines":[{}]}}"#, vec![r#"{"type":"Fee","sum":1}"#; count].join(",")));
    }
}

#[test]
fn a_value_that_would_take_too_long_to_check_is_refused_and_says_so() {
    fn all_of_them<'de, D: Deserializer<'de>>(from: D) -> Result<Vec<Extra>, D::Error> {
        let extras = Vec::deserialize(from)?;
        if extras.len() == 400 { Ok(extras) } else { Err(serde::de::Error::custom("some are missing")) }
    }
    #[derive(PartialEq, Serialize, Deserialize)]
    struct Cabin(#[serde(deserialize_with = "all_of_them")] Vec<Extra>);
    loses::<Cabin>(&format!("[{}]", vec![r#"{"kind":"Seat","number":1}"#; 400].join(",")), "cannot tell");
}
