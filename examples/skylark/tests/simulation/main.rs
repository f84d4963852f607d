//! Skylark in the simulator: every promise, and its own books, through seeded faults.

mod audit;
mod awaited_steps;
#[cfg(feature = "slow")]
mod faults;
mod gateway;
mod late_prices;
#[cfg(feature = "slow")]
mod latency;
mod restore;
#[cfg(feature = "slow")]
mod scale;
mod travelers;

use tidewater_simulator::{LoggedOnce, Reshaped, sweep};

#[test]
fn skylark_keeps_every_promise() {
    let Some(coverage) = sweep::<travelers::Travelers>(0..24) else { return };
    for rare in ["action lost", "action discarded", "outside resolve", "checkout confirmed", "checkout failed"] {
        assert!(coverage.count(rare) > 0, "no seed reached `{rare}`");
    }
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn skylark_keeps_every_promise_while_its_cluster_grows() {
    let Some(coverage) = sweep::<Reshaped<travelers::Travelers>>(0..16) else { return };
    assert!(coverage.count("split") > 0 && coverage.count("checkout confirmed") > 0);
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn skylark_keeps_every_promise_when_its_chains_are_logged_once() {
    let Some(coverage) = sweep::<LoggedOnce<travelers::Travelers>>(0..24) else { return };
    for rare in ["record rescued after its call", "stamped record lost", "checkout confirmed", "checkout failed"] {
        assert!(coverage.count(rare) > 0, "no seed reached `{rare}`");
    }
}
