//! A charge that stands is not reported as a clean failure, when the failing code cannot know of it or never chose to fail.

use std::time::Duration;

use tidewater_protocol::{Application, Failure, Flow, SECOND, Settings, Workflow};

use crate::{
    bank::{Bank, CHARGE},
    stage::{self, Role},
};

static ORDER: Workflow<(), f64> = Workflow::new("home", "order");
static PAYMENT: Workflow<(), bool> = Workflow::new("till", "payment");
const ADA: Role<(), f64> = Role(ORDER, "ada");

/// Says whether it was paid in time.
async fn payment(flow: Flow, (): ()) -> Result<bool, Failure> {
    Ok(flow.timeout(Duration::from_secs(2), flow.call(&CHARGE, "ada", &100)).await?.is_some())
}

/// The bank charges at once, and answers after so many seconds. The power fails ten seconds in.
fn failure_of<F>(seconds: u64, order: fn(Flow, ()) -> F) -> Failure
where
    F: Future<Output = Result<f64, Failure>> + 'static,
{
    let shop = Application::new().workflow(&ORDER, order).workflow(&PAYMENT, payment).effect(&CHARGE, Bank::default());
    let mut cluster = stage::start(shop, Settings::default());
    cluster.run_for(3 * SECOND);
    cluster.delay_outside(seconds * SECOND);
    ADA.start(&mut cluster, &());
    cluster.run_for(10 * SECOND);
    stage::cut_power(&mut cluster);
    ADA.result(&mut cluster).unwrap_err()
}

async fn pay_and_fail(flow: Flow, (): ()) -> Result<f64, Failure> {
    let is_paid = flow.child(&PAYMENT, "ada", &()).await?;
    Err(Failure::new(if is_paid { "sold out" } else { "the payment timed out" }))
}

#[test]
fn a_parent_fails_in_doubt_if_a_child_that_succeeded_has_left_a_charge_unheard() {
    let failure = failure_of(5, pay_and_fail);
    assert!(failure.is_in_doubt(), "{failure}");
    assert_eq!(failure.reason(), "the payment timed out. In doubt (1): step 0 `till/payment`.");
}

#[test]
fn a_replayed_parent_still_knows_that_its_child_has_left_a_charge_unheard() {
    let failure = failure_of(5, |flow, ()| async move {
        let outcome = pay_and_fail(flow.clone(), ()).await;
        flow.sleep(Duration::from_secs(20)).await.and(outcome)
    });
    assert!(failure.is_in_doubt(), "{failure}");
}

#[test]
fn a_parent_that_asks_for_an_ended_child_learns_that_it_has_left_a_charge_unheard() {
    let failure = failure_of(5, |flow, ()| async move {
        flow.spawn(&PAYMENT, "ada", &()).await?;
        flow.sleep(Duration::from_secs(20)).await?;
        pay_and_fail(flow, ()).await
    });
    assert!(failure.is_in_doubt(), "{failure}");
}

#[test]
fn control_a_parent_fails_cleanly_if_its_child_has_heard_its_charge_or_is_accounted_for() {
    assert_eq!(failure_of(0, pay_and_fail), Failure::new("sold out"));
    let failure = failure_of(5, |flow, ()| pay_and_fail(flow.accounted_for(), ()));
    assert_eq!(failure, Failure::new("the payment timed out"));
}

#[test]
fn a_run_that_has_charged_and_returns_an_output_that_is_refused_fails_in_doubt() {
    let failure = failure_of(0, |flow, ()| async move { flow.call(&CHARGE, "ada", &100).await.map(|()| f64::NAN) });
    assert!(failure.is_defect() && failure.is_in_doubt(), "{failure}");
}

#[test]
fn control_a_run_that_has_done_nothing_and_returns_an_output_that_is_refused_fails_cleanly() {
    let failure = failure_of(0, |_, ()| async { Ok(f64::NAN) });
    assert!(failure.is_defect() && !failure.is_in_doubt(), "{failure}");
}
