//! The Rust worker's core, against the conversations that every SDK plays, and on what is particular to it.

mod player;
mod replays;
mod shop;
mod workflows;

use std::{
    panic::{AssertUnwindSafe, catch_unwind},
    sync::atomic::{AtomicU64, Ordering::Relaxed},
};

use player::Player;
use serde_json::json;
use shop::{NOTES, ROOMS, shop};
use tidewater_protocol::{Signal, Workflow};

/// Each with the reason.
const NOT_FOR_RUST: [(&str, &str); 6] = [
    ("time and randomness come from the node", "a Rust flow makes no UUID"),
    ("an input of another type is a defect", "serde names the column and not the field"),
    ("the manifest names all the code", "a Rust effect always records"),
    ("reads overlap, and a read drops the hints", "a Rust handler makes one read at a time"),
    ("a failure is the outside's definite refusal", "a Rust outside gives its refusal as an answer"),
    ("integers keep every digit", "no Rust type holds every integer, so `echo` is unfit for these"),
];

fn play_all(file: &str) {
    let path = format!("{}/../../sdks/protocol/conversations/{file}.txt", env!("CARGO_MANIFEST_DIR"));
    let (text, mut failed, mut played) = (std::fs::read_to_string(path).unwrap(), vec![], 0);
    for (title, script) in text.split("== ").skip(1).map(|it| it.split_once('\n').unwrap()) {
        if NOT_FOR_RUST.iter().any(|&(other, _)| other == title) {
            continue;
        }
        for is_slow in [false, true] {
            played += 1;
            if catch_unwind(|| Player::play(&workflows::add_to(shop(is_slow).application), script)).is_err() {
                failed.push((title, is_slow));
            }
        }
    }
    assert!(failed.is_empty() && played > 10, "of {played} conversations, these failed: {failed:#?}");
}

#[test]
fn the_core_plays_the_conversations_about_a_connection() {
    play_all("connection");
}

#[test]
fn the_core_plays_the_conversations_about_steps() {
    play_all("steps");
}

#[test]
fn the_core_plays_the_conversations_about_lines() {
    play_all("lines");
}

#[test]
fn the_core_plays_the_conversations_about_effects() {
    play_all("effects");
}

#[test]
fn the_core_plays_the_conversations_about_values() {
    play_all("values");
}

#[test]
fn the_core_plays_the_conversations_about_workflows() {
    play_all("workflows");
}

#[test]
fn a_workflow_gets_the_same_time_and_random_number_as_in_the_other_sdks() {
    let script = r#"
> 1 ["start", "shop/nap", "w", "0123456789abcdef0123456789abcdef", null, [], [[1000, false, []], [2507, false, [[1, true, null]]]]]
< 1 ["decision", [[["sleep", 1, 0, 2500]], [["return", [2507, 0.7907578067541842]]]]]"#;
    Player::play(&workflows::add_to(shop(false).application), script);
}

#[test]
fn the_manifest_says_which_handlers_are_slow_or_read_outside() {
    let manifest = shop(false).application.manifest("test", &["shop"]);
    let handlers = ["echo", "hang", "look-up"].map(|name| &manifest.services["shop"].handlers[name]);
    let declared = handlers.map(|handler| (handler.time_limit_ms, handler.reads_outside));
    assert_eq!(declared, [(None, false), (Some(5_000), false), (None, true)]);
}

#[test]
fn a_handler_that_runs_again_after_a_read_takes_once_and_sends_only_its_last_writes() {
    static PASSES: AtomicU64 = AtomicU64::new(0);
    let shop = shop(false).with("pass", |state, ()| {
        state.put(&NOTES, "pass", &json!(PASSES.fetch_add(1, Relaxed)));
        Ok((state.take(&ROOMS, "k", 1, 10), state.get(&NOTES, "a")))
    });
    let script = r#"
> 1 ["step", "shop/pass", "k", "1.1.1/0", {"counters": {"rooms": 9}}, null]
< 1 ["read", [["take", "rooms", null, 1, 10, true]], ["get", "notes", "a"]]
> 1 ["value", [7]]
< 1 ["done", [["set", "notes", "pass", 1]], [true, 7]]"#;
    Player::play(&shop.application, script);
}

#[test]
fn a_handler_that_does_not_repeat_a_take_which_the_node_has_starts_over() {
    static PASSES: AtomicU64 = AtomicU64::new(0);
    let shop = shop(false).with("waver", |state, amounts: [Option<u64>; 2]| {
        let amount = amounts[PASSES.fetch_add(1, Relaxed) as usize % 2];
        Ok((amount.map(|amount| state.take(&ROOMS, "k", amount, 10)), state.get(&NOTES, "a")))
    });
    for second in ["2", "null"] {
        let script = r#"
> 1 ["step", "shop/waver", "k", "1.1.1/0", {"counters": {"rooms": 0}}, [1, SECOND]]
< 1 ["read", [["take", "rooms", null, 1, 10, true]], ["get", "notes", "a"]]
> 1 ["value", []]
< 1 ["again", "~declare it `slow`"]"#;
        Player::play(&shop.application, &script.replace("SECOND", second));
    }
}

#[test]
fn a_slow_handler_runs_once_however_many_reads_it_makes() {
    static PASSES: AtomicU64 = AtomicU64::new(0);
    let shop = shop(true)
        .with("both", |state, ()| Ok((PASSES.fetch_add(1, Relaxed), state.get(&NOTES, "a"), state.get(&NOTES, "b"))));
    let script = r#"
> 1 ["step", "shop/both", "k", "1.1.1/0", {}, null]
< 1 ["read", [], ["get", "notes", "a"]]
> 1 ["value", [1]]
< 1 ["read", [], ["get", "notes", "b"]]
> 1 ["value", [2]]
< 1 ["done", [], [0, 1, 2]]"#;
    Player::play(&shop.application, script);
}

#[test]
fn a_handler_that_catches_its_own_unwinding_still_gets_its_row() {
    let shop = shop(false).with("catch", |state, ()| {
        let first = catch_unwind(AssertUnwindSafe(|| state.get(&NOTES, "a"))).unwrap_or_default();
        Ok((first, state.get(&NOTES, "b")))
    });
    let script = r#"
> 1 ["step", "shop/catch", "k", "1.1.1/0", {}, null]
< 1 ["read", [], ["get", "notes", "a"]]
> 1 ["value", [1]]
< 1 ["read", [], ["get", "notes", "b"]]
> 1 ["value", [2]]
< 1 ["done", [], [1, 2]]"#;
    Player::play(&shop.application, script);
}

#[test]
fn an_input_of_another_type_is_a_defect_that_quotes_the_wrong_part() {
    let script = r#"
> 1 ["step", "shop/enrol", "k", "1.1.1/0", {}, {"name": "ada", "credit": "much"}]
< 1 ["failed", [], {"kind": "defect", "reason": "~much"}]"#;
    Player::play(&shop(false).application, script);
}

#[test]
fn a_replay_reads_the_defaults_that_its_run_filled_in_though_the_clock_has_moved_on() {
    static YEAR: AtomicU64 = AtomicU64::new(2030);
    #[derive(PartialEq, serde::Serialize, serde::Deserialize)]
    struct Order {
        #[serde(default = "this_year")]
        year: u64,
    }
    fn this_year() -> u64 {
        YEAR.load(Relaxed)
    }
    static AMEND: Signal<Order> = Signal::new("amend");
    let application =
        shop(false).application.workflow(&Workflow::new("shop", "date"), |flow, order: Order| async move {
            let years = [order.year, flow.signal(&AMEND).await?.year];
            Ok(years)
        });
    let digest = xxhash_rust::xxh3::xxh3_64(b"{}");
    let [input, signal] = [1, 2].map(|it| json!(format!(r#"tidewater.filled {it} {digest:x} {{"year":2030}}"#)));
    let start = r#""start", "shop/date", "w", "0123456789abcdef0123456789abcdef", {}"#;
    let live = format!(
        r#"
> 1 [{start}, [], [[1000, false, []]]]
< 1 ["decision", [[["patch", {input}, false], ["signal", 1, 0, "amend"]]]]
> 1 ["activate", [1000, false, [[1, true, {{}}]]]]
< 1 ["decision", [[["patch", {signal}, false], ["return", [2030, 2030]]]]]"#
    );
    Player::play(&application, &live);

    YEAR.store(2031, Relaxed);
    let replay = format!(
        r#"
> 1 [{start}, [{input}, {signal}], [[1000, false, []], [1000, false, [[1, true, {{}}]]], [1000, false, []]]]
< 1 ["decision", [[["signal", 1, 0, "amend"]], [["return", [2030, 2030]]], []]]"#
    );
    Player::play(&application, &replay);
}
