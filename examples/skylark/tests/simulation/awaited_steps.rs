//! The same travelers, with a checkout that awaits each step.

use skylark::{application_with, workflows::checkout::Steps};
use tidewater::{Application, Layout};
use tidewater_simulator::{Cluster, Dice, Endings, Request, Violation, Workload, sweep};

use crate::travelers::Travelers;

/// If `MIXED`, nodes also restart into the chained checkout and back.
struct Awaiting<const MIXED: bool>(Travelers);

impl<const MIXED: bool> Workload for Awaiting<MIXED> {
    const RUNS_IN_WORKERS: bool = true;

    fn new(dice: &mut Dice) -> Self {
        Awaiting(Travelers::new(dice))
    }

    fn application(&self) -> Application {
        application_with(Steps::Awaited, self.0.gateway.clone())
    }

    fn next_build(&self) -> Option<Application> {
        MIXED.then(|| self.0.application())
    }

    fn preparations(&mut self, dice: &mut Dice, layout: &Layout) -> Vec<Request> {
        self.0.preparations(dice, layout)
    }

    fn next_request(&mut self, dice: &mut Dice, layout: &Layout) -> Request {
        self.0.next_request(dice, layout)
    }

    fn audit(&self, cluster: &mut Cluster, endings: &Endings) -> Result<(), Violation> {
        self.0.audit(cluster, endings)
    }
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn a_checkout_that_awaits_each_step_keeps_every_promise() {
    let Some(coverage) = sweep::<Awaiting<false>>(0..16) else { return };
    for rare in ["action lost", "action discarded", "checkout confirmed", "checkout failed"] {
        assert!(coverage.count(rare) > 0, "no seed reached `{rare}`");
    }
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn every_promise_holds_while_some_nodes_await_each_step_and_others_chain_them() {
    sweep::<Awaiting<true>>(0..16);
}
