//! Random values in every shape that serde has, each nested in the others.

use std::collections::{BTreeMap, HashMap, HashSet};

use proptest::{
    collection::{btree_map, hash_map, hash_set, vec},
    option,
    prelude::*,
    test_runner::RngSeed,
};
use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;

use super::equal_as;
use crate::value::{Reader, decode, encode};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(super) enum Any {
    Unit,
    Float(f32, f64),
    Integer(i64, u64),
    Wide(i128),
    Body(Body),
    Set { members: HashSet<u8> },
    Optional(Option<Option<Box<Any>>>),
    List(Vec<Any>),
    ByName(HashMap<String, Any>),
    ByNumber(HashMap<i8, Any>),
    ByPair(BTreeMap<(u8, u8), Any>),
    Tagged(Box<Tagged>),
    Flattened(Box<Flattened>),
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(untagged)]
pub(super) enum Body {
    Text(String),
    Binary(ByteBuf),
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(tag = "kind")]
pub(super) enum Tagged {
    Only { inner: Any },
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct Flattened {
    a: u8,
    #[serde(flatten)]
    variant: Any,
    #[serde(flatten)]
    rest: BTreeMap<String, u8>,
}

fn name() -> impl Strategy<Value = String> {
    vec(prop::sample::select(&['a', '1', '"', '\\', '\0', 'é', '😀']), 0..3).prop_map(String::from_iter)
}

pub(super) fn values() -> impl Strategy<Value = Any> {
    let leaf = prop_oneof![
        Just(Any::Unit),
        (prop::num::f32::ANY, prop::num::f64::ANY).prop_map(|(narrow, wide)| Any::Float(narrow, wide)),
        any::<(i64, u64)>().prop_map(|(signed, unsigned)| Any::Integer(signed, unsigned)),
        any::<i128>().prop_map(Any::Wide),
        name().prop_map(|text| Any::Body(Body::Text(text))),
        name().prop_map(|text| Any::Body(Body::Binary(text.into_bytes().into()))),
        hash_set(any::<u8>(), 0..8).prop_map(|members| Any::Set { members }),
    ];
    leaf.prop_recursive(4, 24, 3, |inner| {
        prop_oneof![
            option::of(option::of(inner.clone().prop_map(Box::new))).prop_map(Any::Optional),
            vec(inner.clone(), 0..3).prop_map(Any::List),
            hash_map(name(), inner.clone(), 0..3).prop_map(Any::ByName),
            hash_map(any::<i8>(), inner.clone(), 0..3).prop_map(Any::ByNumber),
            btree_map(any::<(u8, u8)>(), inner.clone(), 0..2).prop_map(Any::ByPair),
            inner.clone().prop_map(|inner| Any::Tagged(Tagged::Only { inner }.into())),
            (inner, btree_map(name(), any::<u8>(), 0..3))
                .prop_map(|(variant, rest)| Any::Flattened(Flattened { a: 1, variant, rest }.into())),
        ]
    })
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 5_000, rng_seed: RngSeed::Fixed(1), failure_persistence: None, ..Default::default() })]

    #[test]
    fn a_value_comes_back_the_same_or_is_refused_since_json_would_lose_it(value in values()) {
        let through_json = serde_json::to_string(&value).and_then(|text| serde_json::from_str::<Any>(&text));
        match encode(&value) {
            Ok(text) => prop_assert_eq!(decode::<Any>(&text), Ok(value)),
            Err(why) => prop_assert!(through_json.ok() != Some(value), "{why}"),
        }
    }

    /// Reading a value makes its maps and sets anew, in another order.
    #[test]
    fn a_request_that_is_sent_again_joins_under_any_build(value in values()) {
        let Ok(first) = encode(&value) else { return Ok(()) };
        let again = encode(&decode::<Any>(&first).unwrap()).unwrap();
        prop_assert!(equal_as::<Any>(&first, &again) == Some(true));
        prop_assert_eq!(Reader::of::<Any>().digest(&first), Reader::of::<Any>().digest(&again));
        // To this type every array is a list. So it is given the request again, and not another type's writing of it.
        match decode::<serde_json::Value>(&first) {
            Ok(untyped) => prop_assert_eq!(equal_as::<serde_json::Value>(&first, &encode(&untyped).unwrap()), Some(true)),
            Err(why) => prop_assert!(why.is_loss() && why.to_string().ends_with("would be rounded"), "{why}"),
        }
        prop_assert_ne!(equal_as::<u8>(&first, &again), Some(false));
        let [one, other] = [1, 2].map(|last| encode(&(value.clone(), last)).unwrap());
        prop_assert_eq!(equal_as::<(Any, u8)>(&one, &other), Some(false));
    }
}
