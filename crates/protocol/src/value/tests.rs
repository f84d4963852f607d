use std::{
    collections::{BTreeMap, BTreeSet, BinaryHeap, HashMap, HashSet},
    fmt::Debug,
    net::IpAddr,
};

use serde::{Deserialize, Deserializer, Serialize, Serializer, ser::SerializeSeq};
use serde_json::{json, value::RawValue};

use super::*;

/// Another implementation must read it too.
#[track_caller]
fn comes_back<T: Value + Debug + PartialEq>(value: T) {
    let bytes = encode(&value).unwrap();
    assert_eq!(decode::<T>(&bytes), Ok(value));
    let mut rest = &bytes[..];
    ciborium::from_reader::<ciborium::Value, _>(&mut rest).unwrap();
    assert!(rest.is_empty());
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
    rest: HashMap<String, Option<()>>,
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
    let rest = (0..300).map(|number| (format!("extra{number}"), (number % 2 == 0).then_some(()))).collect();
    comes_back(Flattened { line: Line { quantity: 2, ..Line::default() }, rest });
    comes_back(json!({"a": [1, -1, 1.0, 0.1, u64::MAX, i64::MIN, null, true, "", {}], "b": {"c": []}}));
    let raw = RawValue::from_string("{ \"spaced\": 1e2 }".into()).unwrap();
    assert_eq!(decode::<Box<RawValue>>(&encode(&raw).unwrap()).unwrap().get(), raw.get());
}

#[test]
fn numbers_keep_every_bit() {
    for bits in 0..64 {
        let edges = [23, 24, (1u64 << bits) - 1, 1 << bits];
        let mut theirs = vec![];
        ciborium::into_writer(&edges, &mut theirs).unwrap();
        assert_eq!(encode(&edges).unwrap(), theirs);
        comes_back(edges);
    }
    comes_back((u64::MAX, i64::MIN, (1u64 << 53) + 1));
    comes_back([0, u128::from(u64::MAX), u128::from(u64::MAX) + 1, u128::MAX]);
    comes_back([0, -1, i128::from(i64::MIN) - 1, -(1 << 64), -(1 << 64) - 1, i128::MIN, i128::MAX]);
    comes_back([0.1, f32::MAX, f32::MIN_POSITIVE / 2.0, f32::INFINITY]);
    for number in [0.1, -0.0, 1.0, 5e-324, f64::MAX, f64::NEG_INFINITY, f64::NAN] {
        assert_eq!(
            decode::<Option<f64>>(&encode(&Some(number)).unwrap()).unwrap().unwrap().to_bits(),
            number.to_bits()
        );
    }
}

#[test]
fn a_map_may_have_any_keys() {
    comes_back(HashMap::from([(1u64, 'a'), (u64::MAX, 'b')]));
    comes_back(BTreeMap::from([((1, "a".to_string()), true), ((-1, "b".to_string()), false)]));
    comes_back(BTreeMap::from([(None, 0), (Some(()), 1)]));
}

#[test]
fn some_of_a_null_is_not_none() {
    comes_back([None, Some(())]);
    comes_back([None, Some(None), Some(Some(1))]);
    comes_back([None, Some(None), Some(Some(None)), Some(Some(Some(())))]);
    comes_back([None, Some(json!(null))]);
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

    // No one form suits both, and JSON would silently lose the second.
    let refusal = encode(&(Patch { name: Some(None) }, Some(()))).unwrap_err();
    assert!(refusal.to_string().contains("would not come back the same"), "{refusal}");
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
        dropped: (u128, HashSet<u8>, Option<()>),
        quantity: u8,
    }
    let before = encode(&Before { dropped: (u128::MAX, [1].into(), Some(())), quantity: 3 }).unwrap();
    assert_eq!(decode(&before), Ok(Line { quantity: 3, ..Line::default() }));
    assert!(same_as::<Line>(&before, &encode(&Line { quantity: 3, ..Line::default() }).unwrap()));
    assert!(!same_as::<Line>(&before, &encode(&Line { quantity: 3, gift: 1, ..Line::default() }).unwrap()));
}

#[test]
fn the_order_of_maps_and_sets_means_nothing() {
    let sets = || (0..20).map(|key| (key, vec![(key..40).collect::<HashSet<u8>>()])).collect::<HashMap<_, _>>();
    assert_ne!(encode(&sets()), encode(&sets()));
    assert!(are_same(&sets(), &sets()));
    assert!(are_same(&BinaryHeap::from([1, 2, 3]), &BinaryHeap::from([3, 1, 2])));
    assert!(same(&encode(&BTreeSet::from([1, 2, 3])).unwrap(), &encode(&HashSet::from([3, 2, 1])).unwrap()));
}

#[test]
fn everything_else_tells_values_apart() {
    assert!(!are_same(&vec![1, 2], &vec![2, 1]));
    assert!(!are_same(&vec![HashSet::from([1]), [2].into()], &vec![HashSet::from([2]), [1].into()]));
    assert!(!are_same(&HashSet::from([vec![1, 2]]), &HashSet::from([vec![2, 1]])));
    assert!(!are_same(&HashMap::from([(1, 2), (3, 4)]), &HashMap::from([(1, 4), (3, 2)])));
    assert!(!are_same(&HashMap::from([(1, 2)]), &HashMap::from([(2, 1)])));
    assert!(!are_same(&Some(()), &None));
}

#[derive(Debug, Serialize, Deserialize)]
enum Tree {
    Leaf,
    Branch { only: Box<Tree> },
}

#[test]
fn whatever_is_shallow_enough_to_encode_can_be_read_and_compared() {
    let tree = |depth| (0..depth).fold(Tree::Leaf, |tree, _| Tree::Branch { only: Box::new(tree) });
    let deepest = encode(&tree(DEEPEST)).unwrap();
    assert!(decode::<Tree>(&deepest).is_ok() && decode::<serde_json::Value>(&deepest).is_ok());
    assert!(!same_as::<Tree>(&deepest, &encode(&tree(DEEPEST - 1)).unwrap()));
    let refusal = encode(&tree(DEEPEST + 1)).unwrap_err().to_string();
    assert!(refusal.ends_with("Tree cannot be encoded: it is nested more than 400 levels deep"), "{refusal}");
}

#[test]
fn hostile_bytes_are_only_an_error() {
    #[derive(Serialize, Deserialize)]
    struct Endless(Option<Box<Endless>>);
    assert!(decode::<Endless>(&[1]).is_err());

    let endless_array = [0x9b, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff];
    for bytes in [[0x81].repeat(1 << 20), [0xd9, 1, 2].repeat(1 << 20), endless_array.into(), vec![1, 1], vec![]] {
        assert!(decode::<serde_json::Value>(&bytes).is_err() && !same(&bytes, &[1]));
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

/// `docs/values.md` gives these to other languages.
#[test]
fn the_bytes_are_as_specified() {
    assert_eq!(encode(&External::Tuple(1, "a".into())).unwrap(), &b"\xa1\x65Tuple\x82\x01\x61a"[..]);
    assert_eq!(encode(&HashSet::from([1])).unwrap(), &b"\xd9\x01\x02\x81\x01"[..]);
    assert_eq!(encode(&Some(())).unwrap(), &b"\xd8\x7a\xf6"[..]);
    assert_eq!(encode(&(1u128 << 64)).unwrap(), &b"\xc2\x49\x01\0\0\0\0\0\0\0\0"[..]);
}
