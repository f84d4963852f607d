//! A retry tries the refused step again, and never the steps that succeeded.

use std::time::Duration;

use tidewater_protocol::{
    Application, Counter, Failure, Flow, Handler, MILLISECOND, Retry, SECOND, Settings, Workflow,
};
use tidewater_simulator::Cluster;

use crate::{
    bank::{Bank, CHARGE},
    stage::{self, Role},
};

static ORDER: Workflow<(), u32> = Workflow::new("home", "order");
const ADA: Role<(), u32> = Role(Workflow::new("home", "order"), "ada");

static TRIES: Counter = Counter::new("tries");
static PACK: Handler<(), u32> = Handler::new("depot", "pack", |_, ()| Ok(7));
/// The depot is busy twice.
static SHIP: Handler<u32, u32> = Handler::new("depot", "ship", |state, parcel| {
    if state.take(&TRIES, "ada", 1, 2) { Err(Failure::retryable("busy").keeping_writes()) } else { Ok(parcel) }
});
static POLL: Handler<(), bool> = Handler::new("depot", "poll", |state, ()| Ok(!state.take(&TRIES, "ada", 1, 2)));

trait Code: Future<Output = Result<u32, Failure>> + 'static {}
impl<F: Future<Output = Result<u32, Failure>> + 'static> Code for F {}

fn build<F: Code>(code: fn(Flow, ()) -> F, bank: &Bank) -> Application {
    let application = Application::new().workflow(&ORDER, code).effect(&CHARGE, bank.clone());
    application.handler(&PACK).handler(&SHIP).handler(&POLL)
}

fn begin<F: Code>(code: fn(Flow, ()) -> F, bank: &Bank) -> Cluster {
    let mut cluster = stage::start(build(code, bank), Settings::default());
    cluster.run_for(3 * SECOND);
    ADA.start(&mut cluster, &());
    cluster
}

/// The run's result, and how many charges it has made.
fn order<F: Code>(code: fn(Flow, ()) -> F) -> (Result<u32, Failure>, usize) {
    let bank = Bank::default();
    (ADA.result(&mut begin(code, &bank)), bank.charges().len())
}

async fn chained(flow: &Flow) -> Result<u32, Failure> {
    flow.call(&CHARGE, "ada", &100).then(&PACK, "ada").then(&SHIP, "ada").await
}

async fn one_by_one(flow: &Flow) -> Result<u32, Failure> {
    flow.call(&CHARGE, "ada", &100).await?;
    flow.call(&SHIP, "ada", &7).await
}

/// Checks that the code is given a final refusal.
fn for_good<T>(result: Result<T, Failure>) -> Result<T, Failure> {
    result.inspect_err(|failure| assert_eq!(*failure, Failure::new("busy").keeping_writes()))
}

fn busy_after_a_charge() -> Failure {
    Failure::in_doubt("busy. Done, with no undo (1): step 0 `bank/charge`.")
}

const TWICE: Retry = Retry { attempts: 2, first_pause: Duration::ZERO, longest_pause: Duration::ZERO };

#[test]
fn a_retry_of_a_chain_goes_on_from_the_refused_step_whenever_the_power_is_cut() {
    for millis in [None, Some(30), Some(90), Some(200)] {
        let bank = Bank::default();
        let mut cluster = begin(|flow, ()| async move { flow.retry(Retry::default(), || chained(&flow)).await }, &bank);
        if let Some(millis) = millis {
            cluster.run_for(millis * MILLISECOND);
            stage::cut_power(&mut cluster);
        }
        assert_eq!((ADA.result(&mut cluster), bank.charges().len()), (Ok(7), 1));
    }
}

#[test]
fn retries_of_single_calls_charge_once() {
    let ending = order(|flow, ()| async move {
        flow.retry(Retry::default(), || flow.call(&CHARGE, "ada", &100)).await?;
        flow.retry(Retry::default(), || flow.call(&SHIP, "ada", &7)).await
    });
    assert_eq!(ending, (Ok(7), 1));
}

#[test]
fn a_retry_of_several_calls_does_not_repeat_those_that_succeeded() {
    assert_eq!(order(|flow, ()| async move { flow.retry(Retry::default(), || one_by_one(&flow)).await }), (Ok(7), 1));
}

#[test]
fn a_retry_of_a_join_does_not_repeat_the_side_that_succeeds_last() {
    let ending = order(|flow, ()| async move {
        let both = || async { flow.join(flow.call(&SHIP, "ada", &7), flow.call(&CHARGE, "ada", &100)).await.0 };
        flow.retry(Retry::default(), both).await
    });
    assert_eq!(ending, (Ok(7), 1));
}

#[test]
fn a_chain_that_is_refused_part_of_the_way_is_not_retryable() {
    assert_eq!(order(|flow, ()| async move { for_good(chained(&flow).await) }), (Err(busy_after_a_charge()), 1));
}

#[test]
fn an_outer_retry_does_not_begin_again_what_an_inner_one_has_given_up_half_done() {
    let around_a_chain =
        |flow: Flow, ()| async move { for_good(flow.retry(TWICE, || flow.retry(TWICE, || chained(&flow))).await) };
    assert_eq!(order(around_a_chain), (Err(busy_after_a_charge()), 1));
    let after_a_charge = |flow: Flow, ()| async move {
        let attempt = || async {
            flow.call(&CHARGE, "ada", &100).await?;
            flow.retry(TWICE, || flow.call(&SHIP, "ada", &7)).await
        };
        for_good(flow.retry(TWICE, attempt).await)
    };
    assert_eq!(order(after_a_charge), (Err(busy_after_a_charge()), 1));
}

#[test]
fn a_retryable_failure_that_the_code_makes_begins_a_new_attempt() {
    let ending = order(|flow, ()| async move {
        let poll = || async { flow.call(&POLL, "ada", &()).await?.then_some(1).ok_or(Failure::retryable("not yet")) };
        flow.retry(Retry::default(), poll).await
    });
    assert_eq!(ending, (Ok(1), 0));
}

#[test]
fn a_run_that_had_begun_its_attempts_again_under_an_earlier_build_still_replays() {
    async fn code(flow: Flow, (): ()) -> Result<u32, Failure> {
        let parcel = flow.retry(Retry::default(), || one_by_one(&flow)).await?;
        flow.sleep(Duration::from_secs(10)).await.map(|()| parcel)
    }
    let bank = Bank::default();
    // Asking this first keeps the run off the runtime's patch, as a build that lacked it did.
    let mut cluster = begin(|flow, ()| (flow.was_patched("tidewater: retries go on"), code(flow, ())).1, &bank);
    cluster.run_for(3 * SECOND);
    assert_eq!(bank.charges().len(), 3);
    cluster.deploy(build(code, &bank));
    stage::cut_power(&mut cluster);
    assert_eq!((ADA.result(&mut cluster), bank.charges().len()), (Ok(7), 3));
}
