//! Runs the target that `FUZZ_TARGET` names. See `run`.
#![no_main]

use std::sync::LazyLock;

use tidewater_fuzzing::{TARGETS, Target};

static TARGET: LazyLock<Target> = LazyLock::new(|| {
    let name = std::env::var("FUZZ_TARGET").unwrap_or_default();
    TARGETS.into_iter().find(|target| target.name == name).expect("set FUZZ_TARGET to wire, log, http or cluster")
});

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    TARGET.feed(input);
});
