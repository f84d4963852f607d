mod near_misses;
mod properties;
mod short_tuples;

use std::{
    collections::{BTreeMap, BTreeSet, HashMap, HashSet},
    fmt::Debug,
    net::IpAddr,
};

use serde::{Deserialize, Deserializer, Serialize, Serializer, ser::SerializeSeq};
use serde_json::{json, value::RawValue};

use super::{survey::DEEPEST, *};

#[track_caller]
fn comes_back<T: Value + Debug + PartialEq>(value: T) {
    assert_eq!(decode::<T>(&encode(&value).unwrap()), Ok(value));
}

#[track_caller]
fn is_refused<T: Value>(value: T, words: &str) {
    let refusal = encode(&value).unwrap_err().to_string();
    assert!(refusal.contains(words), "{refusal}");
}

/// `RawValue` has no `PartialEq`.
#[derive(Debug, Serialize, Deserialize)]
#[serde(transparent)]
pub(super) struct Raw(Box<RawValue>);

impl PartialEq for Raw {
    fn eq(&self, other: &Raw) -> bool {
        self.0.get() == other.0.get()
    }
}

impl Reader {
    /// Whether a start is spared a conflict.
    pub(super) fn may_be_one_request(self, left: &[u8], right: &[u8], bodies: Bodies) -> bool {
        self.is_one_request(left, right, bodies) != Some(false)
    }
}

pub(super) fn same_as<T: Value>(left: &[u8], right: &[u8]) -> bool {
    Reader::of::<T>().may_be_one_request(left, right, Bodies::Unknown)
}

fn are_same<T: Value>(left: &T, right: &T) -> bool {
    same(&encode(left).unwrap(), &encode(right).unwrap())
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
struct Line {
    #[serde(default, skip_serializing_if = "Option::is_none")]
    coupon: Option<u8>,
    quantity: u8,
    #[serde(default)]
    gift: u8,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    tags: Vec<u8>,
}

#[derive(Debug, PartialEq, Serialize, Deserialize)]
enum External {
    Unit,
    Newtype(Option<u8>),
    Tuple(u8, String),
    Fields { line: Line },
}

#[derive(Debug, PartialEq, Serialize, Deserialize)]
#[serde(tag = "kind")]
enum Internal {
    Unit,
    Fields { address: IpAddr, inner: External, nothing: () },
}

#[derive(Debug, PartialEq, Serialize, Deserialize)]
#[serde(tag = "kind", content = "content")]
enum Adjacent {
    Unit,
    Newtype(i64),
}

#[derive(Debug, PartialEq, Serialize, Deserialize)]
#[serde(untagged)]
enum Untagged {
    Unit,
    Number(u64),
    Address(IpAddr),
    Set(HashSet<u8>),
}

#[derive(Debug, PartialEq, Serialize, Deserialize)]
struct Flattened {
    #[serde(flatten)]
    line: Line,
    #[serde(flatten)]
    rest: HashMap<String, Option<bool>>,
}

#[test]
fn skipped_fields_and_every_kind_of_enum_come_back() {
    let line = Line { quantity: 1, gift: 7, tags: vec![3, 0], ..Line::default() };
    let address: IpAddr = "10.0.0.1".parse().unwrap();
    comes_back(line.clone());
    comes_back([External::Unit, External::Newtype(None), External::Tuple(1, "é".into())]);
    comes_back([Internal::Unit, Internal::Fields { address, inner: External::Fields { line }, nothing: () }]);
    comes_back([Adjacent::Unit, Adjacent::Newtype(-1)]);
    comes_back([Untagged::Unit, Untagged::Number(u64::MAX), Untagged::Address(address), Untagged::Set([1, 2].into())]);
    comes_back([Ok('x'), Err(())]);
}

#[test]
fn flattened_fields_and_json_itself_come_back() {
    let rest = (0..300).map(|number| (format!("extra{number}"), (number % 2 == 0).then_some(true))).collect();
    comes_back(Flattened { line: Line { quantity: 2, ..Line::default() }, rest });
    comes_back(json!({"a": [1, -1, 1.0, 0.1, u64::MAX, i64::MIN, null, true, "", {}], "b": {"c": []}}));
    let raw = Raw(RawValue::from_string("{ \"spaced\": 1e2 }".into()).unwrap());
    comes_back(raw);
}

#[test]
fn numbers_keep_every_bit() {
    for bits in 0..64 {
        comes_back([(1u64 << bits) - 1, 1 << bits]);
    }
    comes_back((u64::MAX, i64::MIN, (1u64 << 53) + 1));
    comes_back([0, u128::from(u64::MAX), u128::from(u64::MAX) + 1, u128::MAX]);
    comes_back([0, -1, i128::from(i64::MIN) - 1, -(1 << 64), -(1 << 64) - 1, i128::MIN, i128::MAX]);
    comes_back([0.1, f32::MAX, f32::MIN_POSITIVE / 2.0]);
    for number in [0.1, -0.0, 1.0, 5e-324, f64::MAX] {
        assert_eq!(
            decode::<Option<f64>>(&encode(&Some(number)).unwrap()).unwrap().unwrap().to_bits(),
            number.to_bits()
        );
    }
}

#[test]
fn numbers_that_json_lacks_are_refused() {
    is_refused(Some(f64::INFINITY), "JSON has no number inf");
    is_refused([f32::NEG_INFINITY], "JSON has no number -inf");
    is_refused(HashMap::from([(1, f64::NAN)]), "JSON has no number NaN");
}

#[test]
fn a_key_is_a_string_a_number_or_a_boolean_and_comes_once() {
    comes_back(HashMap::from([(1u64, 'a'), (u64::MAX, 'b')]));
    comes_back(HashMap::from([(true, HashMap::from([("\"true\"".to_string(), 1), ("true".into(), 2)]))]));
    is_refused(BTreeMap::from([((1, 2), 3)]), "JSON has no key like [1,2]");
    is_refused(BTreeMap::from([(None, 0), (Some(1), 1)]), "JSON has no key like null");
    is_refused(Flattened { line: Line::default(), rest: [("gift".into(), None)].into() }, "the key \"gift\" twice");

    #[derive(PartialEq, Serialize, Deserialize)]
    #[serde(tag = "quantity")]
    enum Clash {
        Line(Line),
    }
    is_refused(Clash::Line(Line::default()), "the key \"quantity\" twice");
}

#[test]
fn some_of_a_null_is_refused_if_it_would_come_back_as_none() {
    is_refused([None, Some(())], "would not give back `Some` of a null");
    is_refused(Some(Some(None::<u8>)), "would not give back `Some` of a null");
    is_refused(Some(json!(null)), "would not give back `Some` of a null");
    is_refused(Some(Raw(RawValue::NULL.to_owned())), "would not give back raw JSON");
    comes_back([None, Some(Some(1))]);
}

/// Serde buffers the content of these before it knows the type, and so cannot ask JSON for what it expects.
#[test]
fn what_a_tagged_or_untagged_enum_could_not_read_again_is_refused() {
    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    #[serde(tag = "kind")]
    enum Tagged<T> {
        Only { inner: T },
    }
    is_refused(Tagged::Only { inner: BTreeMap::from([(7, 2)]) }, "could not be read again");
    is_refused(Tagged::Only { inner: u128::MAX }, "could not be read again");
    is_refused(Tagged::Only { inner: Raw(RawValue::TRUE.to_owned()) }, "could not be read again");

    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    #[serde(untagged)]
    enum Either<Left, Right> {
        Left(Left),
        Right(Right),
    }
    let bytes = || serde_bytes::ByteBuf::from(*b"hi");
    comes_back(Either::<String, _>::Right(bytes()));
    is_refused(Either::<Vec<u8>, _>::Right(bytes()), "would not give back a string of bytes");
    is_refused(Either::<f64, _>::Right(u128::MAX), "would not give back an integer of 128 bits");
    is_refused(Either::<HashMap<String, u8>, _>::Right(HashMap::from([(7, 2)])), "key that is not a string");
}

#[test]
fn a_skipped_field_that_has_no_default_is_refused() {
    #[derive(PartialEq, Serialize, Deserialize)]
    struct Careless {
        #[serde(skip_serializing_if = "Vec::is_empty")]
        tags: Vec<u8>,
    }
    is_refused(Careless { tags: vec![] }, "could not be read again: missing field `tags`");

    #[derive(PartialEq, Serialize, Deserialize)]
    struct Around {
        #[serde(flatten)]
        careless: Careless,
    }
    is_refused(Around { careless: Careless { tags: vec![] } }, "could not be read again: missing field `tags`");
}

#[test]
fn a_skipped_field_that_would_come_back_with_a_value_is_refused() {
    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    struct Pair(#[serde(default, skip_serializing_if = "Option::is_none")] Option<u8>, #[serde(default)] u8);
    is_refused(Pair(None, 7), "a field that it lacks");
    comes_back(Pair(Some(1), 7));

    let rest = [("coupon".into(), 2)].into();
    #[derive(PartialEq, Serialize, Deserialize)]
    struct Shadowed {
        #[serde(skip_serializing_if = "Option::is_none")]
        coupon: Option<u8>,
        #[serde(flatten)]
        rest: BTreeMap<String, u8>,
    }
    is_refused(Shadowed { coupon: None, rest }, "a field that it lacks");

    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    struct Note {
        text: Option<String>,
    }
    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    struct Parcel {
        #[serde(flatten)]
        note: Option<Note>,
    }
    is_refused(Parcel { note: None }, "a field that it lacks");
    comes_back(Parcel { note: Some(Note { text: None }) });
}

#[test]
fn a_tuple_struct_that_can_skip_either_field_keeps_them_apart() {
    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    struct Range(
        #[serde(default, skip_serializing_if = "Option::is_none")] Option<u8>,
        #[serde(default, skip_serializing_if = "Option::is_none")] Option<u8>,
    );
    let Ok(text) = encode(&Range(None, Some(7))) else { return };
    let back: Range = decode(&text).unwrap();
    assert!(back == Range(None, Some(7)), "it came back as {back:?}");
}

#[test]
#[should_panic(expected = "it came back as")] // Known issue: journal/bugs/skipped-field-comes-back.md
fn a_flattened_none_of_a_struct_with_no_fields_stays_none() {
    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    struct Fragile {}
    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    struct Parcel {
        #[serde(flatten)]
        care: Option<Fragile>,
    }
    let Ok(text) = encode(&Parcel { care: None }) else { return };
    let back: Parcel = decode(&text).unwrap();
    assert!(back == Parcel { care: None }, "it came back as {back:?}");
}

#[test]
fn a_field_that_tells_absent_from_null_as_in_json_comes_back() {
    fn present<'de, T: Deserialize<'de>, D: Deserializer<'de>>(field: D) -> Result<Option<T>, D::Error> {
        T::deserialize(field).map(Some)
    }

    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    struct Patch {
        #[serde(default, skip_serializing_if = "Option::is_none", deserialize_with = "present")]
        name: Option<Option<serde_json::Value>>,
    }
    comes_back([None, Some(None), Some(Some(json!("ada")))].map(|name| Patch { name }));
    is_refused((Patch { name: Some(None) }, Some(())), "would not give back `Some` of a null");
}

#[test]
fn what_json_forgives_a_handwritten_serializer_is_forgiven() {
    fn miscounted<S: Serializer>(items: &[u8], serializer: S) -> Result<S::Ok, S::Error> {
        let mut array = serializer.serialize_seq(Some(1_000))?;
        items.iter().try_for_each(|item| array.serialize_element(item))?;
        array.end()
    }

    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    struct Careless(
        #[serde(serialize_with = "miscounted")] Vec<u8>,
        #[serde(serialize_with = "serde_bytes::serialize")] Vec<u8>,
    );
    comes_back(Careless(vec![1, 2], vec![3, 4]));
}

#[test]
fn fields_can_be_added_removed_and_reordered() {
    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    struct Before {
        dropped: (u128, HashSet<u8>),
        quantity: u8,
    }
    let before = encode(&Before { dropped: (u128::MAX, [1].into()), quantity: 3 }).unwrap();
    assert_eq!(decode(&before), Ok(Line { quantity: 3, ..Line::default() }));
}

#[test]
fn inputs_differ_only_in_a_part_that_this_build_would_write_as_it_is() {
    let joins = |left: &str, right: &str| {
        let [one_way, other_way] = [[left, right], [right, left]].map(|[a, b]| same_as::<Line>(a.as_ref(), b.as_ref()));
        assert_eq!(one_way, other_way);
        one_way
    };
    let now = r#"{"quantity":3,"gift":1}"#;
    assert!(!joins(now, r#"{"quantity":3,"gift":0}"#));
    assert!(!joins(now, r#"{"quantity":3,"gift":1,"coupon":1}"#));
    assert!(joins(now, r#"{"quantity":3}"#), "a build without gifts would have dropped this one");
    assert!(!joins(now, r#"{"quantity":4}"#));
    assert!(joins(now, r#"{"quantity":3,"gift":1,"removed":1}"#));
    assert!(joins(now, r#"{"quantity":"three"}"#), "this build cannot tell what that meant");
    assert!(same_as::<f64>(&encode(&0.1f32).unwrap(), &encode(&0.1f64).unwrap()));
    assert!(same_as::<f64>(&encode(&1).unwrap(), &encode(&1.0).unwrap()));
}

#[test]
fn the_order_of_objects_and_arrays_means_nothing() {
    let sets = || (0..20).map(|key| (key, vec![(key..40).collect::<HashSet<u8>>()])).collect::<HashMap<_, _>>();
    assert_ne!(encode(&sets()), encode(&sets()));
    assert!(are_same(&sets(), &sets()));
    assert!(same(&encode(&BTreeSet::from([1, 2, 3])).unwrap(), &encode(&HashSet::from([3, 2, 1])).unwrap()));
}

#[test]
fn everything_else_tells_values_apart() {
    assert!(!are_same(&vec![1, 1, 2], &vec![1, 2, 2]));
    assert!(!are_same(&vec![vec![1, 2], vec![3]], &vec![vec![1], vec![2, 3]]));
    assert!(!are_same(&json!(1), &json!("1")));
    assert!(!are_same(&u64::MAX, &(u64::MAX - 1)));
    assert!(!are_same(&HashMap::from([(1, 2), (3, 4)]), &HashMap::from([(1, 4), (3, 2)])));
    assert!(!are_same(&HashMap::from([(1, 2)]), &HashMap::from([(2, 1)])));
}

#[derive(Debug, PartialEq, Serialize, Deserialize)]
enum Tree {
    Leaf,
    Branch { only: Box<Tree> },
}

#[test]
fn whatever_is_shallow_enough_to_encode_can_be_read_and_compared() {
    let tree = |depth| (0..depth).fold(Tree::Leaf, |tree, _| Tree::Branch { only: Box::new(tree) });
    let deepest = encode(&tree(DEEPEST / 2)).unwrap();
    assert!(decode::<Tree>(&deepest).is_ok() && decode::<serde_json::Value>(&deepest).is_ok());
    assert!(!same_as::<Tree>(&deepest, &encode(&tree(DEEPEST / 2 - 1)).unwrap()));
    is_refused(tree(DEEPEST / 2 + 1), "Tree cannot be encoded: it is nested more than 100 levels deep");

    #[derive(PartialEq, Serialize, Deserialize)]
    struct Endless(Option<Box<Endless>>);
    is_refused((0..1_000).fold(Endless(None), |inner, _| Endless(Some(inner.into()))), "more than 400 options");
}

#[test]
fn hostile_bytes_are_only_an_error() {
    for bytes in [b"[".repeat(1 << 20), b"{\"\":".repeat(1 << 20), b"1 1".into(), b"\"\xff\"".into(), vec![]] {
        assert!(decode::<serde_json::Value>(&bytes).is_err() && !same(&bytes, b"1"));
    }
    let valid = encode(&json!({"a": [1, -1, 0.1, null, "text", {"b": [true]}]})).unwrap();
    let mut random = fastrand::Rng::with_seed(1);
    for _ in 0..20_000 {
        let mut bytes = valid.to_vec();
        bytes[random.usize(..valid.len())] = random.u8(..);
        bytes.truncate(random.usize(..2 * valid.len()));
        same_as::<serde_json::Value>(&bytes, &valid);
    }
}

/// `docs/values.md` promises this to other languages.
#[test]
fn a_value_is_plain_json() {
    let value = (External::Tuple(1, "é".into()), HashSet::from([1]), BTreeMap::from([(7, 0.1f32)]), 1u128 << 64);
    assert_eq!(encode(&value).unwrap(), r#"[{"Tuple":[1,"é"]},[1],{"7":0.1},18446744073709551616]"#);
}

#[test]
fn the_key_that_would_come_back_as_what_its_string_holds_is_refused() {
    is_refused(json!({"$serde_json::private::RawValue": "1"}), "reserves the key");
}

#[test]
fn numbers_are_told_from_the_digits_and_quotes_in_strings() {
    let text = r#"{"-1\"2\\":["3\\",true,-4,"\"5",0.5,340282366920938463463374607431768211455,false,6]}"#;
    assert_eq!(super::json::Json::parse(text.as_bytes()).unwrap().to_string(), text);
}
