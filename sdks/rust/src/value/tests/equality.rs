//! Which inputs are the same to a start, to a replay and to an idempotency key.

use std::{
    cell::Cell,
    collections::{BTreeMap, BTreeSet, HashMap, HashSet},
};

use serde::{Deserialize, Serialize};

use super::{Raw, equal_as};
use crate::value::{Reader, Value, encode};

/// Whether a start or a replay would let it through, and whether its idempotency key would stay.
fn compare<T: Value>(earlier: &str, now: &str) -> (bool, bool) {
    let (reader, earlier, now) = (Reader::of::<T>(), earlier.as_bytes(), now.as_bytes());
    (equal_as::<T>(earlier, now) == Some(true), reader.digest(earlier) == reader.digest(now))
}

const SAME: (bool, bool) = (true, true);
const OTHER: (bool, bool) = (false, false);

#[test]
fn order_counts_in_lists_and_tuples_but_not_in_sets_and_maps() {
    assert_eq!(compare::<Vec<u8>>("[1,2]", "[2,1]"), OTHER);
    assert_eq!(compare::<(u8, u8)>("[1,2]", "[2,1]"), OTHER);
    assert_eq!(compare::<HashSet<u8>>("[1,2]", "[2,1]"), SAME);
    assert_eq!(compare::<HashSet<u8>>("[1,2]", "[1,3]"), OTHER);
    assert_eq!(compare::<HashMap<u8, u8>>(r#"{"1":3,"2":4}"#, r#"{"2":4,"1":3}"#), SAME);
    assert_eq!(compare::<HashMap<u8, u8>>(r#"{"1":3,"2":4}"#, r#"{"1":4,"2":3}"#), OTHER);

    assert_eq!(compare::<(Vec<u8>, HashSet<u8>)>("[[1,2],[3,4]]", "[[1,2],[4,3]]"), SAME);
    assert_eq!(compare::<(Vec<u8>, HashSet<u8>)>("[[1,2],[3,4]]", "[[2,1],[3,4]]"), OTHER);
    assert_eq!(compare::<HashSet<(u8, u8)>>("[[1,2],[2,1],[3,4]]", "[[3,4],[2,1],[1,2]]"), SAME);
    assert_eq!(compare::<HashSet<(u8, u8)>>("[[1,2],[3,4]]", "[[1,2],[4,3]]"), OTHER);
}

#[test]
fn every_digit_counts_in_a_type_that_keeps_it() {
    for (one, other) in [("1.000000000000000001", "1.0"), ("1e-400", "0.0"), ("9007199254740993.0", "9007199254740992")]
    {
        assert_eq!(compare::<Raw>(one, other), OTHER, "{one} passed for {other}");
        assert!(!is_same::<Raw>(one, other));
    }
    assert_eq!(compare::<Raw>("1.000000000000000001", "0.10000000000000000010e1"), SAME);
    assert_eq!(compare::<Raw>("1e2", "100.00"), SAME);
    assert!(is_same::<f64>("0.1", "0.10000000000000001"));
}

#[test]
fn a_set_that_refuses_repeats_is_still_a_set() {
    #[derive(PartialEq, Serialize, Deserialize)]
    #[serde(try_from = "Vec<u8>")]
    struct Strict(HashSet<u8>);
    impl TryFrom<Vec<u8>> for Strict {
        type Error = &'static str;
        fn try_from(list: Vec<u8>) -> Result<Strict, &'static str> {
            Some(Strict(list.iter().copied().collect())).filter(|set| set.0.len() == list.len()).ok_or("a repeat")
        }
    }
    assert_eq!(compare::<Strict>("[1,2,3,4,5,6,7,8]", "[8,7,6,5,4,3,2,1]"), SAME);
}

#[derive(PartialEq, Serialize, Deserialize)]
struct Payment {
    #[serde(skip_serializing_if = "Option::is_none")]
    iban: Option<String>,
    #[serde(alias = "sum")]
    cents: f64,
    note: Option<String>,
    #[serde(default)]
    tip: u32,
}

#[test]
fn a_field_that_the_type_has_gained_or_lost_makes_another_call_only_if_it_is_filled() {
    assert_eq!(compare::<Payment>(r#"{"cents":5}"#, r#"{"tip":0,"note":null,"cents":5.0}"#), SAME);
    assert_eq!(compare::<Payment>(r#"{"cents":5,"gone":null}"#, r#"{"cents":5}"#), SAME);
    assert_eq!(compare::<Payment>(r#"{"cents":5,"gone":1}"#, r#"{"cents":5}"#), OTHER);
    assert_eq!(compare::<Vec<Payment>>(r#"[{"cents":5}]"#, r#"[{"cents":5,"note":"May","tip":1}]"#), OTHER);

    #[derive(PartialEq, Serialize, Deserialize)]
    struct Before {
        cents: u32,
    }
    let value = br#"{"cents":5}"#;
    assert_eq!(Reader::of::<Before>().digest(value), Reader::of::<Payment>().digest(value));
}

#[test]
fn an_entry_that_could_have_been_written_before_makes_another_call() {
    assert_eq!(compare::<Payment>(r#"{"cents":5,"note":null}"#, r#"{"cents":5,"note":"May"}"#), OTHER);
    assert_eq!(compare::<Payment>(r#"{"cents":5}"#, r#"{"cents":5,"iban":"NO1"}"#), OTHER);
    assert_eq!(compare::<Payment>(r#"{"sum":5}"#, r#"{"cents":6}"#), OTHER);
    assert_eq!(compare::<BTreeMap<String, u8>>(r#"{"fig":1}"#, r#"{"fig":1,"pear":1}"#), OTHER);
    assert_eq!(compare::<BTreeMap<String, bool>>(r#"{"zoe":false}"#, r#"{"ada":false}"#), OTHER);
    assert_eq!(compare::<Result<u8, u8>>(r#"{"Ok":0}"#, r#"{"Err":0}"#), OTHER);
}

#[test]
fn a_value_with_many_sets_and_lists_has_one_digest_in_any_order() {
    type Rosters = HashMap<u32, (Vec<u32>, HashSet<(u32, u32)>, Option<u8>)>;
    let mut dice = fastrand::Rng::with_seed(1);
    for _ in 0..100 {
        let (rosters, members) = (dice.u32(1..40), dice.u32(0..12));
        let write = |first| {
            let roster = |key| (key, (vec![first, key], (0..members).map(|it| (it, members - it)).collect(), None));
            serde_json::to_string(&(0..rosters).map(roster).collect::<Rosters>()).unwrap()
        };
        assert_eq!(compare::<Rosters>(&write(1), &write(1)), SAME);
        assert_eq!(compare::<Rosters>(&write(1), &write(2)), OTHER);
    }
}

#[test]
fn integers_of_128_bits_differ_in_their_last_digit_and_hide_no_order() {
    let (reader, id) = (Reader::of::<(u128, Vec<u8>)>(), 1u128 << 100);
    let [first, next, reversed] = [(id, [1, 2]), (id + 1, [1, 2]), (id, [2, 1])].map(|value| encode(&value).unwrap());
    assert!(reader.equal(&first, &next) == Some(false) && reader.digest(&first) != reader.digest(&next));
    assert!(reader.equal(&first, &reversed) == Some(false) && reader.digest(&first) != reader.digest(&reversed));
}

#[test]
fn one_reversed_pair_is_noticed_among_thousands_of_pairs_and_sets() {
    #[derive(PartialEq, Serialize, Deserialize)]
    struct Transfer {
        labels: HashSet<u32>,
        parties: (u32, u32),
    }
    let batch = |reversed| {
        let parties = |at| if at == reversed { (at + 1, at) } else { (at, at + 1) };
        encode(&Vec::from_iter((0..3_000).map(|at| Transfer { labels: (0..5).collect(), parties: parties(at) })))
            .unwrap()
    };
    let reader = Reader::of::<Vec<Transfer>>();
    assert_eq!(reader.equal(&batch(2_000), &batch(2_000)), Some(true));
    assert_eq!(reader.equal(&batch(2_000), &batch(2_001)), Some(false));
}

#[test]
fn the_keys_of_a_large_map_count_though_its_values_are_zero() {
    let freeze =
        |accounts: std::ops::Range<u32>| encode(&HashMap::<_, _>::from_iter(accounts.map(|it| (it, 0)))).unwrap();
    let reader = Reader::of::<HashMap<u32, u32>>();
    assert_eq!(reader.equal(&freeze(0..40), &freeze(0..40)), Some(true));
    assert_eq!(reader.equal(&freeze(0..40), &freeze(40..80)), Some(false));
    assert_ne!(reader.digest(&freeze(0..40)), reader.digest(&freeze(40..80)));
}

#[test]
fn a_new_empty_field_in_every_line_of_a_long_order_changes_no_key() {
    #[derive(PartialEq, Serialize, Deserialize)]
    struct Line {
        cents: u32,
        discount: u32,
    }
    #[derive(PartialEq, Serialize, Deserialize)]
    struct NewLine {
        cents: u32,
        discount: u32,
        note: Option<String>,
    }
    let order = encode(&Vec::from_iter((1..=20).map(|cents| Line { cents, discount: 0 }))).unwrap();
    assert_eq!(Reader::of::<Vec<Line>>().digest(&order), Reader::of::<Vec<NewLine>>().digest(&order));
}

#[test]
fn a_grid_of_zeros_is_read_only_a_few_times() {
    thread_local!(static READS: Cell<usize> = const { Cell::new(0) });
    #[derive(PartialEq, Serialize, Deserialize)]
    #[serde(from = "Vec<Vec<u8>>")]
    struct Grid(Vec<Vec<u8>>);
    impl From<Vec<Vec<u8>>> for Grid {
        fn from(rows: Vec<Vec<u8>>) -> Grid {
            READS.set(READS.get() + 1);
            Grid(rows)
        }
    }
    Reader::of::<Grid>().digest(&encode(&vec![[0, 0]; 2_000]).unwrap());
    assert!(READS.get() <= 4, "it was read {} times", READS.get());

    assert_eq!(compare::<Grid>("[[0],[0,0]]", "[[0,0],[0]]"), OTHER);
    assert_eq!(compare::<(u8, Vec<Option<u8>>)>("[1,[0,null]]", "[1,[null,0]]"), OTHER);
}

/// Whether a start, a replay and a key all take the two for the same. It is asked often, as hash sets are left to chance.
#[track_caller]
fn is_same<T: Value>(earlier: &str, now: &str) -> bool {
    let is_same = compare::<T>(earlier, now).0;
    (0..100).for_each(|_| assert_eq!(compare::<T>(earlier, now), (is_same, is_same)));
    is_same
}

#[test]
fn an_order_counts_wherever_the_type_keeps_it_whatever_it_does_with_repeats() {
    /// It drops a repeat, or refuses it.
    #[derive(PartialEq, Serialize, Deserialize)]
    #[serde(try_from = "Vec<u8>")]
    struct Route<const IS_STRICT: bool>(Vec<u8>);
    impl<const IS_STRICT: bool> TryFrom<Vec<u8>> for Route<IS_STRICT> {
        type Error = &'static str;
        fn try_from(mut stops: Vec<u8>) -> Result<Self, &'static str> {
            let length = stops.len();
            stops.dedup();
            if IS_STRICT && stops.len() < length { Err("a repeat") } else { Ok(Route(stops)) }
        }
    }
    assert!(!is_same::<Route<false>>("[1,2]", "[2,1]") && !is_same::<Route<true>>("[1,2]", "[2,1]"));
    assert!(is_same::<(Route<true>, HashSet<u8>)>("[[1,2],[3,4]]", "[[1,2],[4,3]]"));
    assert!(!is_same::<(Route<true>, Vec<u8>)>("[[1,2],[3,4]]", "[[1,2],[4,3]]"));
    assert!(!is_same::<serde_json::Value>(r#"{"a":[[1,2],3]}"#, r#"{"a":[[2,1],3]}"#));
    assert!(is_same::<BTreeSet<u8>>("[1,2]", "[2,1]"));
    assert!(is_same::<HashSet<Vec<u8>>>("[[1,2],[2,1]]", "[[2,1],[1,2]]"));
    assert!(!is_same::<HashSet<Vec<u8>>>("[[1,2],[3,4]]", "[[1,2],[4,3]]"));
    assert!(is_same::<Vec<HashSet<u8>>>("[[1,2],[2,1],[3]]", "[[2,1],[1,2],[3]]"));
    assert!(!is_same::<Vec<HashSet<u8>>>("[[1,2],[3,4]]", "[[3,4],[1,2]]"));
}

#[test]
fn a_set_is_known_by_what_it_does_and_not_by_how_it_is_written() {
    #[derive(Clone, PartialEq, Serialize, Deserialize)]
    #[serde(from = "Vec<(u8, u8)>", into = "Vec<(u8, u8)>")]
    struct Pairs(HashMap<u8, u8>);
    impl From<Vec<(u8, u8)>> for Pairs {
        fn from(pairs: Vec<(u8, u8)>) -> Pairs {
            Pairs(pairs.into_iter().collect())
        }
    }
    impl From<Pairs> for Vec<(u8, u8)> {
        fn from(pairs: Pairs) -> Self {
            pairs.0.into_iter().collect()
        }
    }
    assert!(is_same::<Pairs>("[[1,2],[3,4]]", "[[3,4],[1,2]]"));
    assert!(!is_same::<Pairs>("[[1,2],[3,4]]", "[[2,1],[3,4]]"));

    #[derive(PartialEq, Serialize, Deserialize)]
    #[serde(untagged)]
    enum Either {
        Names(HashSet<String>),
        Numbers(Vec<u8>),
    }
    #[derive(PartialEq, Serialize, Deserialize)]
    enum Variant {
        Of { set: HashSet<u8>, list: Vec<u8>, either: Vec<Either> },
    }
    #[derive(PartialEq, Serialize, Deserialize)]
    struct Buffered {
        #[serde(flatten)]
        variant: Variant,
    }
    let of = |set, list| format!(r#"{{"Of":{{"set":{set},"list":{list},"either":[]}}}}"#);
    assert!(is_same::<Buffered>(&of("[1,2]", "[1,2]"), &of("[2,1]", "[1,2]")));
    assert!(!is_same::<Buffered>(&of("[1,2]", "[1,2]"), &of("[1,2]", "[2,1]")));
    assert!(is_same::<Vec<Either>>(r#"[["a","b"],[1,2]]"#, r#"[["b","a"],[1,2]]"#));
    assert!(!is_same::<Vec<Either>>(r#"[["a","b"],[1,2]]"#, r#"[["a","b"],[2,1]]"#));
}

#[test]
fn one_reversed_list_among_thousands_of_sets_changes_the_key() {
    let batch = |reversed| {
        let list = |at| if at == reversed { vec![at + 1, at] } else { vec![at, at + 1] };
        encode(&HashMap::<_, _>::from_iter((0..3_000).map(|at| (at, (HashSet::from([1, 2]), list(at)))))).unwrap()
    };
    let reader = Reader::of::<HashMap<u32, (HashSet<u8>, Vec<u32>)>>();
    assert_eq!(reader.digest(&batch(2_000)), reader.digest(&batch(2_000)));
    assert_ne!(reader.digest(&batch(2_000)), reader.digest(&batch(2_001)));
}

#[test]
fn a_field_that_items_have_gained_hides_nothing_else_in_them() {
    let (old, new) = (r#"{"cents":5.0}"#, |cents| format!(r#"{{"cents":{cents}.0,"note":null,"tip":0}}"#));
    assert!(is_same::<Vec<Payment>>(&format!("[{old}]"), &format!("[{}]", new(5))));
    assert!(!is_same::<Vec<Payment>>(&format!("[{old}]"), &format!("[{}]", new(6))));
    assert!(!is_same::<Vec<Payment>>(&format!("[{old}]"), &format!("[{0},{0}]", new(5))));

    let by_number = |number, payment: &str| format!(r#"{{"{number}":{payment}}}"#);
    assert!(is_same::<HashMap<u8, Payment>>(&by_number(1, old), &by_number(1, &new(5))));
    assert!(!is_same::<HashMap<u8, Payment>>(&by_number(1, old), &by_number(2, &new(5))));
}
