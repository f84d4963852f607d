mod equality;
mod losses;
mod many_sets;
mod moved_fields;
mod near_misses;
mod properties;
mod quick_reader;
mod short_tuples;
mod skipped_fields;
mod stored_digests;
mod type_changes;

use std::{
    collections::{BTreeMap, HashMap, HashSet},
    fmt::Debug,
    net::IpAddr,
};

use serde::{Deserialize, Deserializer, Serialize, Serializer, ser::SerializeSeq};
use serde_json::{json, value::RawValue};

use super::*;

const CHANGED: &str = "reads back as another value";
const UNREADABLE: &str = "does not read back";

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
struct Raw(Box<RawValue>);

impl PartialEq for Raw {
    fn eq(&self, other: &Raw) -> bool {
        self.0.get() == other.0.get()
    }
}

/// `None` is neither a join nor a conflict.
#[track_caller]
fn equal_as<T: Value>(left: &[u8], right: &[u8]) -> Option<bool> {
    let reader = Reader::of::<T>();
    assert_eq!(reader.equal(left, right), reader.equal(right, left));
    reader.equal(left, right)
}

fn are_same<T: Value>(left: &T, right: &T) -> bool {
    equal_as::<T>(&encode(left).unwrap(), &encode(right).unwrap()).unwrap()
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
    is_refused(Some(f64::INFINITY), CHANGED);
    is_refused([f32::NEG_INFINITY], UNREADABLE);
    is_refused(HashMap::from([(1, f64::NAN)]), UNREADABLE);
}

#[test]
fn a_key_is_a_string_a_number_or_a_boolean_and_comes_once() {
    comes_back(HashMap::from([(1u64, 'a'), (u64::MAX, 'b')]));
    comes_back(HashMap::from([(true, HashMap::from([("\"true\"".to_string(), 1), ("true".into(), 2)]))]));
    is_refused(BTreeMap::from([((1, 2), 3)]), "key must be a string");
    is_refused(BTreeMap::from([(None, 0), (Some(1), 1)]), "key must be a string");
    is_refused(Flattened { line: Line::default(), rest: [("gift".into(), None)].into() }, UNREADABLE);

    #[derive(PartialEq, Serialize, Deserialize)]
    #[serde(tag = "quantity")]
    enum Clash {
        Line(Line),
    }
    is_refused(Clash::Line(Line::default()), UNREADABLE);
}

#[test]
fn some_of_a_null_is_refused_if_it_would_come_back_as_none() {
    is_refused([None, Some(())], CHANGED);
    is_refused(Some(Some(None::<u8>)), CHANGED);
    is_refused(Some(json!(null)), CHANGED);
    is_refused(Some(Raw(RawValue::NULL.to_owned())), CHANGED);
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
    is_refused(Tagged::Only { inner: BTreeMap::from([(7, 2)]) }, UNREADABLE);
    is_refused(Tagged::Only { inner: u128::MAX }, UNREADABLE);
    is_refused(Tagged::Only { inner: Raw(RawValue::TRUE.to_owned()) }, UNREADABLE);

    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    #[serde(untagged)]
    enum Either<Left, Right> {
        Left(Left),
        Right(Right),
    }
    let bytes = || serde_bytes::ByteBuf::from(*b"hi");
    comes_back(Either::<String, _>::Right(bytes()));
    is_refused(Either::<Vec<u8>, _>::Right(bytes()), CHANGED);
    is_refused(Either::<f64, _>::Right(u128::MAX), CHANGED);
    is_refused(Either::<HashMap<String, u8>, _>::Right(HashMap::from([(7, 2)])), CHANGED);
}

#[test]
fn a_skipped_field_that_has_no_default_is_refused() {
    #[derive(PartialEq, Serialize, Deserialize)]
    struct Careless {
        #[serde(skip_serializing_if = "Vec::is_empty")]
        tags: Vec<u8>,
    }
    is_refused(Careless { tags: vec![] }, "does not read back (missing field `tags`");

    #[derive(PartialEq, Serialize, Deserialize)]
    struct Around {
        #[serde(flatten)]
        careless: Careless,
    }
    is_refused(Around { careless: Careless { tags: vec![] } }, "does not read back (missing field `tags`");
}

#[test]
fn a_skipped_field_that_would_come_back_with_a_value_is_refused() {
    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    struct Pair(#[serde(default, skip_serializing_if = "Option::is_none")] Option<u8>, #[serde(default)] u8);
    is_refused(Pair(None, 7), CHANGED);
    comes_back(Pair(Some(1), 7));

    let rest = [("coupon".into(), 2)].into();
    #[derive(PartialEq, Serialize, Deserialize)]
    struct Shadowed {
        #[serde(skip_serializing_if = "Option::is_none")]
        coupon: Option<u8>,
        #[serde(flatten)]
        rest: BTreeMap<String, u8>,
    }
    is_refused(Shadowed { coupon: None, rest }, CHANGED);

    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    struct Note {
        text: Option<String>,
    }
    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    struct Parcel {
        #[serde(flatten)]
        note: Option<Note>,
    }
    is_refused(Parcel { note: None }, CHANGED);
    comes_back(Parcel { note: Some(Note { text: None }) });
}

#[test]
fn a_tuple_struct_that_can_skip_either_field_keeps_them_apart() {
    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    struct Range(
        #[serde(default, skip_serializing_if = "Option::is_none")] Option<u8>,
        #[serde(default, skip_serializing_if = "Option::is_none")] Option<u8>,
    );
    is_refused(Range(None, Some(7)), CHANGED);
    comes_back(Range(Some(7), None));
}

#[test]
fn a_flattened_none_that_would_come_back_as_some_is_refused() {
    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    struct Fragile {}
    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    struct Parcel {
        #[serde(flatten)]
        care: Option<Fragile>,
    }
    is_refused(Parcel { care: None }, CHANGED);
    comes_back(Parcel { care: Some(Fragile {}) });
}

#[test]
fn a_filled_field_that_is_never_written_or_is_written_under_another_name_is_refused() {
    #[derive(Debug, Default, PartialEq, Serialize, Deserialize)]
    #[serde(rename_all(serialize = "camelCase"))]
    struct Order {
        #[serde(skip_serializing)]
        code: Option<u32>,
        #[serde(skip)]
        sum: u32,
        gift_card: Option<u32>,
    }
    is_refused(Order { code: Some(1), ..Order::default() }, CHANGED);
    is_refused(Order { sum: 1, ..Order::default() }, CHANGED);
    is_refused(Order { gift_card: Some(1), ..Order::default() }, CHANGED);
    comes_back(Order::default());
}

#[test]
fn an_untagged_variant_that_an_earlier_one_hides_is_refused() {
    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    #[serde(untagged)]
    enum Payment {
        Plain { amount: u32 },
        Tipped { amount: u32, tip: u32 },
    }
    is_refused(Payment::Tipped { amount: 1, tip: 2 }, CHANGED);
    comes_back(Payment::Plain { amount: 1 });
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
    is_refused((Patch { name: Some(None) }, Some(())), CHANGED);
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
    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    struct After {
        quantity: u8,
        added: Option<u8>,
        #[serde(default, skip_serializing)]
        dropped: Removed,
    }
    let before = encode(&Before { dropped: (u128::MAX, [1].into()), quantity: 3 }).unwrap();
    assert_eq!(decode(&before), Ok(After { quantity: 3, added: None, dropped: Removed }));
}

#[test]
fn two_inputs_are_the_same_if_this_build_reads_all_of_both_as_equal_values() {
    let joins = |other: &str| equal_as::<Line>(br#"{"quantity":3,"gift":1}"#, other.as_ref());
    assert_eq!(joins(r#"{"gift":1,"quantity":3,"coupon":null,"tags":[],"unknown":null}"#), Some(true));
    for other in [r#"{"quantity":3,"gift":0}"#, r#"{"quantity":3,"gift":1,"coupon":1}"#, r#"{"quantity":3}"#] {
        assert_eq!(joins(other), Some(false), "{other}");
    }
    assert_eq!(joins(r#"{"quantity":3,"gift":1,"unknown":1}"#), None);
    assert_eq!(joins(r#"{"quantity":"three"}"#), None);
    assert_eq!(equal_as::<f64>(&encode(&0.1f32).unwrap(), &encode(&0.1f64).unwrap()), Some(true));
    assert_eq!(equal_as::<f64>(&encode(&1).unwrap(), &encode(&1.0).unwrap()), Some(true));
}

#[test]
fn the_order_of_maps_and_sets_means_nothing() {
    let sets = || (0..20).map(|key| (key, vec![(key..40).collect::<HashSet<u8>>()])).collect::<HashMap<_, _>>();
    assert_ne!(encode(&sets()), encode(&sets()));
    assert!(are_same(&sets(), &sets()));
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
    assert_eq!(equal_as::<Tree>(&deepest, &encode(&tree(DEEPEST / 2 - 1)).unwrap()), Some(false));
    is_refused(tree(DEEPEST / 2 + 1), "Tree cannot be encoded: it is nested more than 100 levels deep");

    #[derive(PartialEq, Serialize, Deserialize)]
    struct Endless(Option<Box<Endless>>);
    is_refused((0..1_000).fold(Endless(None), |inner, _| Endless(Some(inner.into()))), CHANGED);
}

#[test]
fn hostile_bytes_are_only_an_error() {
    for bytes in [b"[".repeat(1 << 20), b"{\"\":".repeat(1 << 20), b"1 1".into(), b"\"\xff\"".into(), vec![]] {
        assert!(decode::<serde_json::Value>(&bytes).is_err() && equal_as::<u8>(&bytes, b"1").is_none());
    }
    let valid = encode(&json!({"a": [1, -1, 0.1, null, "text", {"b": [true]}]})).unwrap();
    let mut random = fastrand::Rng::with_seed(1);
    for _ in 0..20_000 {
        let mut bytes = valid.to_vec();
        bytes[random.usize(..valid.len())] = random.u8(..);
        bytes.truncate(random.usize(..2 * valid.len()));
        equal_as::<serde_json::Value>(&bytes, &valid);
        _ = decode::<Line>(&bytes);
        Reader::of::<serde_json::Value>().digest(&bytes);
    }
}

/// `docs/coding/values.md` promises this to other languages.
#[test]
fn a_value_is_plain_json() {
    let value = (External::Tuple(1, "é".into()), HashSet::from([1]), BTreeMap::from([(7, 0.1f32)]), 1u128 << 64);
    assert_eq!(encode(&value).unwrap(), r#"[{"Tuple":[1,"é"]},[1],{"7":0.1},18446744073709551616]"#);
}

#[test]
fn the_key_that_would_come_back_as_what_its_string_holds_is_refused() {
    is_refused(json!({"$serde_json::private::RawValue": "1"}), CHANGED);
}

#[test]
fn numbers_are_told_from_the_digits_and_quotes_in_strings() {
    let text = r#"{"-1\"2\\":["3\\",true,-4,"\"5",0.5,340282366920938463463374607431768211455,false,6]}"#;
    assert_eq!(super::json::Json::parse(text.as_bytes()).unwrap().to_string(), text);
}
