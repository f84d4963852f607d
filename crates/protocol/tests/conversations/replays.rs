//! A replay is done an activation at a time, and other work goes in between.

use crate::{player::Player, shop::shop, workflows};

/// `SHORT` is a `start` with two activations, and `LONG` one with four.
fn play(script: &str) {
    let start = |more: usize| {
        let activations =
            format!("[1000, false, []], [2507, false, [[1, true, null]]]{}", ", [2507, false, []]".repeat(more));
        format!(r#"["start", "shop/nap", "w", "0123456789abcdef0123456789abcdef", null, [], [{activations}]]"#)
    };
    let script = script.replace("SHORT", &start(0)).replace("LONG", &start(2));
    Player::play(&workflows::add_to(shop(false).application), &script);
}

#[test]
fn a_ping_a_step_and_a_short_replay_are_answered_during_a_long_replay() {
    play(
        r#"
! hold
> 1 LONG
> 0 ["ping", 5]
< 0 ["pong", 5]
> 2 ["step", "shop/echo", "k", "1.1.1/0", {}, 7]
< 2 ["done", [], 7]
> 3 SHORT
! slice
! slice
< 3 ["decision", ["*", "*"]]
! slice
! silent
! slice
< 1 ["decision", ["*", "*", [], []]]"#,
    );
}

#[test]
fn a_request_that_must_run_alone_waits_for_a_replay() {
    play(
        r#"
! hold
> 1 LONG
> 2 ["alone", SHORT]
! silent
! release
< 1 ["decision", "*"]
< 2 ["begun"]
< 2 ["decision", "*"]"#,
    );
}

#[test]
fn a_replay_ends_with_its_connection() {
    play(
        r#"
! hold
> 1 LONG
! reconnected
! release
! silent"#,
    );
}

#[test]
fn no_other_code_runs_until_the_reply_to_a_lone_replay_is_written() {
    play(
        r#"
! hold
> 1 ["alone", SHORT]
< 1 ["begun"]
! clog
! release
> 2 ["step", "shop/echo", "k", "1.1.1/0", {}, 7]
! unclog
< 1 ["decision", "*"]
< 2 ["busy"]
> 2 ["step", "shop/echo", "k", "1.1.1/0", {}, 7]
< 2 ["done", [], 7]"#,
    );
}

#[test]
fn other_work_goes_on_only_between_the_turns_of_a_lone_replay() {
    play(
        r#"
! hold
> 1 ["alone", LONG]
< 1 ["begun"]
! slice
! clog
> 1 ["pause"]
> 2 ["step", "shop/echo", "k", "1.1.1/0", {}, 7]
! unclog
< 1 ["paused"]
< 2 ["busy"]
! release
> 2 ["step", "shop/echo", "k", "1.1.1/0", {}, 7]
< 2 ["done", [], 7]
> 3 ["alone", SHORT]
< 3 ["busy"]
! silent
! hold
> 1 ["resume"]
< 1 ["begun"]
> 2 ["step", "shop/echo", "k", "1.1.1/0", {}, 7]
< 2 ["busy"]
! release
< 1 ["decision", ["*", "*", [], []]]
> 1 ["pause"]"#,
    );
}

#[test]
fn a_lone_replay_goes_on_beside_other_replays() {
    play(
        r#"
! hold
> 1 ["alone", LONG]
< 1 ["begun"]
> 1 ["pause"]
< 1 ["paused"]
> 2 SHORT
> 1 ["resume"]
< 1 ["paused"]
> 1 ["pause"]
> 3 ["step", "shop/echo", "k", "1.1.1/0", {}, 7]
< 3 ["done", [], 7]
! release
< 2 ["decision", "*"]
< 1 ["decision", "*"]"#,
    );
}

#[test]
fn a_lone_replay_does_not_wait_for_what_began_between_its_turns() {
    play(
        r#"
! hold
> 1 ["alone", LONG]
< 1 ["begun"]
> 1 ["pause"]
< 1 ["paused"]
> 2 ["step", "shop/deposit", "k", "1.1.1/0", {}, 5]
< 2 ["read", [], "*"]
> 1 ["resume"]
> 3 ["step", "shop/echo", "k", "1.1.2/0", {}, 7]
< 3 ["busy"]
> 1 ["pause"]
< 1 ["paused"]
> 3 ["step", "shop/echo", "k", "1.1.2/0", {}, 7]
< 3 ["done", [], 7]
> 1 ["resume"]
! release
< 1 ["decision", "*"]
! silent"#,
    );
}

#[test]
fn a_paused_replay_ends_with_its_connection() {
    play(
        r#"
! hold
> 1 ["alone", LONG]
< 1 ["begun"]
> 1 ["pause"]
< 1 ["paused"]
! reconnected
! release
> 1 ["alone", SHORT]
< 1 ["begun"]
< 1 ["decision", "*"]"#,
    );
}
