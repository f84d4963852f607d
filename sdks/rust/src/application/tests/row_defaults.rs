//! A row that lacks a field whose default differs at each reading.

use std::{
    cell::Cell,
    sync::atomic::{AtomicU64, Ordering},
    thread,
};

use serde::{Deserialize, Serialize};

use crate::value::{Removed, decode_row};

fn next_ticket() -> u64 {
    static LAST: AtomicU64 = AtomicU64::new(1);
    LAST.fetch_add(1, Ordering::Relaxed)
}

#[derive(PartialEq, Serialize, Deserialize)]
struct Guest {
    #[serde(default = "next_ticket")]
    ticket: u64,
    #[serde(default)]
    visits: u32,
    #[serde(default, skip_serializing)]
    fax: Removed,
}

#[test]
fn a_row_that_lacks_a_field_with_a_changing_default_waits_for_another_build() {
    let error = decode_row::<Vec<Guest>>(br#"[{"visits":2,"note":null,"fax":"7"}]"#).err().unwrap();
    assert!(error.is_loss() && error.to_string().contains("ticket"), "{error}");
}

#[test]
fn a_constant_default_is_filled_in() {
    let guest: Guest = decode_row(br#"{"ticket":7,"fax":"7"}"#).unwrap();
    assert_eq!((guest.ticket, guest.visits), (7, 0));
}

thread_local!(static SECONDS: Cell<u64> = const { Cell::new(0) });

#[derive(PartialEq, Serialize, Deserialize)]
struct Visit {
    #[serde(default = "now")]
    at: u64,
    #[serde(default)]
    guests: u32,
}

fn now() -> u64 {
    SECONDS.get()
}

#[test]
fn a_default_that_changes_only_between_steps_is_noticed() {
    for row in ["{}", r#"{"guests":2}"#, "{}"] {
        assert_eq!(decode_row::<Visit>(row.as_bytes()).unwrap().at, 0);
    }
    SECONDS.set(1);
    for row in ["{}", r#"{"guests":2}"#, "{}"] {
        let error = decode_row::<Visit>(row.as_bytes()).err().expect("the row has changed");
        assert!(error.is_loss() && error.to_string().contains(r#""at""#), "{error}");
    }
    assert_eq!(decode_row::<Visit>(br#"{"guests": 2, "at": 7}"#).unwrap().at, 7);
}

#[test]
#[should_panic(expected = "the row has changed")] // Known issue: journal/bugs/default-is-made-anew.md
fn a_coarse_default_is_the_same_on_a_new_thread() {
    let read_at = |seconds| {
        SECONDS.set(seconds);
        decode_row::<Visit>(b"{}").ok()
    };
    let [first, second] = [0, 1].map(|seconds| thread::spawn(move || read_at(seconds)).join().unwrap());
    assert!(first == second, "the row has changed");
}
