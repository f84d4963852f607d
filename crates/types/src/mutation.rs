//! Deliberate bugs behind named switches, which show that the tests can fail (mutation testing).
//!
//! `crates/simulator/mutations/list.tsv` says what each breaks, and `run` beside it checks that a test catches each.
//! The switches exist only with the feature `mutations` and debug assertions, so no release build has them.

/// Whether the environment variable `TIDEWATER_MUTATION` names this deliberate bug.
#[cfg(all(feature = "mutations", debug_assertions))]
#[doc(hidden)]
#[inline]
pub fn mutant(name: &str) -> bool {
    use std::sync::LazyLock;

    static CHOSEN: LazyLock<Option<String>> = LazyLock::new(|| std::env::var("TIDEWATER_MUTATION").ok());
    CHOSEN.as_deref() == Some(name)
}

/// Always false, so the compiler removes the deliberate bug.
#[cfg(not(all(feature = "mutations", debug_assertions)))]
#[doc(hidden)]
#[inline(always)]
pub const fn mutant(_name: &str) -> bool {
    false
}
