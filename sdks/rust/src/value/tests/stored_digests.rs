//! Digests as version 0.1 stored them, in starts, journals and idempotency keys. Those records must go on matching.

use std::collections::{BTreeSet, HashMap, HashSet};

use serde::{Deserialize, Serialize};

use crate::{
    codec,
    value::{BodyDigest, Reader, Value},
};

#[derive(PartialEq, Serialize, Deserialize)]
struct Line {
    cents: u32,
    #[serde(default)]
    tip: u32,
    note: Option<String>,
    #[serde(default)]
    tags: HashSet<String>,
    #[serde(default)]
    stops: Vec<u8>,
}

#[derive(PartialEq, Serialize, Deserialize)]
#[serde(tag = "kind")]
enum Message {
    Pay { who: (u8, u8) },
    Notify { who: BTreeSet<u8> },
}

fn digest<T: Value>(text: &str) -> u64 {
    Reader::of::<T>().digest(text.as_bytes())
}

#[test]
fn an_input_has_the_digest_that_is_stored_for_it() {
    assert_eq!(digest::<u128>(r"340282366920938463463374607431768211455"), 0xe8fbcc31fc540c4b);
    assert_eq!(digest::<(String, f64, Vec<u8>)>(r#"["é",100.0,[2,1]]"#), 0x25149ecf42f4ad35);
    assert_eq!(digest::<Line>(r#"{"cents":0,"tip":0,"note":null,"tags":[],"stops":[]}"#), 0x2e942eada1b24a3a);
    assert_eq!(digest::<Line>(r#"{"cents":5,"tip":1,"note":"","tags":["b","a","c"],"stops":[0]}"#), 0xa4305c339711472c);
    assert_eq!(
        digest::<Vec<Line>>(r#"[{"cents":1,"note":""},{"cents":0,"tags":["b","a"],"stops":[3,1]}]"#),
        0x1b307f969ebde4b0
    );
    assert_eq!(
        digest::<Vec<Line>>(&format!(
            "[{}]",
            [r#"{"cents":1,"tags":["b","a"],"stops":[3,1]},{"cents":0}"#; 100].join(",")
        )),
        0xb7b7bb9999e91197
    );
    assert_eq!(digest::<HashMap<u8, (Vec<u8>, HashSet<u8>)>>(r#"{"1":[[2,1],[4,3]],"0":[[],[]]}"#), 0x4806666b74d8e84e);
    assert_eq!(
        digest::<Vec<Message>>(r#"[{"kind":"Pay","who":[2,1]},{"kind":"Notify","who":[1,2,3]}]"#),
        0xb0661b1d1c098ca1
    );
    assert_eq!(digest::<u8>(r#"{"unreadable":[2,1]}"#), 0x47749baf9cc9e0b8);
}

#[test]
fn a_body_has_the_digest_that_is_stored_for_it() {
    let stored: BodyDigest = codec::decode(&codec::encode(&(7556810551259719588u64, 4700125234836785620u64))).unwrap();
    assert_eq!(BodyDigest::of(br#"{"a":100,"b":[2,1]}"#), Some(stored));
    assert_ne!(BodyDigest::of(br#"{"a":100,"b":[1,2]}"#), Some(stored));
}
