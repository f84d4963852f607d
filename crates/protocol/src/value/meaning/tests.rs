use std::collections::{BTreeMap, HashMap, HashSet};

use serde::{Deserialize, Serialize};

use super::{Reader, Value};

/// Whether a replay would let it through, and whether its idempotency key would stay.
fn compare<T: Value>(earlier: &str, now: &str) -> (bool, bool) {
    let (reader, earlier, now) = (Reader::of::<T>(), earlier.as_bytes(), now.as_bytes());
    (reader.agrees(earlier, now), reader.digest(earlier) == reader.digest(now))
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
fn a_set_that_refuses_repeats_is_still_a_set() {
    #[derive(Serialize, Deserialize)]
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

#[derive(Serialize, Deserialize)]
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
fn a_field_that_the_type_has_gained_or_lost_makes_no_other_call() {
    assert_eq!(compare::<Payment>(r#"{"cents":5}"#, r#"{"tip":0,"note":null,"cents":5.0}"#), SAME);
    assert_eq!(compare::<Payment>(r#"{"cents":5,"gone":1}"#, r#"{"cents":5}"#), SAME);
    assert!(compare::<Vec<Payment>>(r#"[{"cents":5}]"#, r#"[{"cents":5,"note":"May","tip":1}]"#).0);

    #[derive(Serialize, Deserialize)]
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
fn a_value_too_large_to_probe_throughout_still_has_one_digest_in_any_order() {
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
