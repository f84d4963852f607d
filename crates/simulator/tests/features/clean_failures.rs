//! A run's failure is clean only if nothing that it did may stand unknown to its code, and a race's loser is undone.

use std::time::Duration;

use tidewater_protocol::{
    Application, Effect, Failure, Flow, Handler, Idempotent, SECOND, Settings, Signal, Table, Unclear, Workflow,
};
use tidewater_simulator::Cluster;

use crate::{
    bank::{Bank, CHARGE},
    stage::{self, Role},
};

static ORDER: Workflow<(), ()> = Workflow::new("home", "order");
const ADA: Role<(), ()> = Role(Workflow::new("home", "order"), "ada");
static NEVER: Signal<()> = Signal::new("never");
static REFUND: Effect<u32, bool, ()> = Effect::new("bank", "refund", |_, _, _| Ok(()));
const PATIENCE: Duration = Duration::from_secs(2);

static ROOMS: Table<u32> = Table::new("rooms");
static HOLD: Handler<String, ()> = Handler::new("hotel", "hold", |state, hotel| {
    state.put(&ROOMS, &hotel, &0);
    Ok(())
});
/// The hotel named `busy` says "not now" three times.
static FREE: Handler<String, ()> = Handler::new("hotel", "free", |state, hotel| {
    let refusals = state.get(&ROOMS, &hotel).unwrap();
    if hotel == "busy" && refusals < 3 {
        state.put(&ROOMS, &hotel, &(refusals + 1));
        return Err(Failure::retryable("not now").keeping_writes());
    }
    state.delete(&ROOMS, &hotel);
    Ok(())
});

/// Charges, and never says so.
struct Mute(Bank);

impl Idempotent<u32, bool> for Mute {
    async fn call(&self, key: String, amount: u32) -> Result<bool, Unclear> {
        Idempotent::call(&self.0, key, amount).await.and(Err(Unclear))
    }

    fn deadline(&self) -> Option<Duration> {
        Some(Duration::from_secs(5))
    }
}

trait Code: Future<Output = Result<(), Failure>> + 'static {}
impl<F: Future<Output = Result<(), Failure>> + 'static> Code for F {}

fn build<F: Code>(code: fn(Flow, ()) -> F) -> Application {
    Application::new().workflow(&ORDER, code).handler(&HOLD).handler(&FREE).effect(&REFUND, Bank::default())
}

fn begin(application: Application, outside_takes: u64) -> Cluster {
    let mut cluster = stage::start(application, Settings::default());
    cluster.run_for(3 * SECOND);
    cluster.delay_outside(outside_takes);
    ADA.start(&mut cluster, &());
    cluster
}

/// The bank charges at once, and answers after so many seconds.
fn failure_with_a_slow_bank<F: Code>(seconds: u64, code: fn(Flow, ()) -> F) -> Failure {
    let bank = Bank::default();
    let failure = ADA.result(&mut begin(build(code).effect(&CHARGE, bank.clone()), seconds * SECOND)).unwrap_err();
    assert_eq!(bank.charges(), [100]);
    failure
}

fn failure_with_a_mute_bank<F: Code>(code: fn(Flow, ()) -> F) -> Failure {
    let bank = Bank::default();
    let failure = ADA.result(&mut begin(build(code).idempotent_effect(&CHARGE, Mute(bank.clone())), 0)).unwrap_err();
    assert_eq!(bank.charges(), [100]);
    failure
}

async fn impatient(flow: Flow, (): ()) -> Result<(), Failure> {
    let charged = flow.timeout(PATIENCE, flow.call(&CHARGE, flow.id(), &100)).await?;
    charged.ok_or_else(|| Failure::new("the payment timed out"))
}

#[test]
fn a_run_whose_charge_succeeded_after_its_timeout_fails_in_doubt() {
    let failure = failure_with_a_slow_bank(5, impatient);
    assert!(failure.is_in_doubt());
    assert_eq!(
        failure.reason(),
        "the payment timed out. Done, though the code gave up waiting (1): step 0 `bank/charge`."
    );
}

#[test]
fn a_run_whose_charge_may_have_succeeded_after_its_timeout_fails_in_doubt() {
    assert!(failure_with_a_mute_bank(impatient).is_in_doubt());
}

#[test]
fn an_undo_for_another_step_does_not_hide_a_charge_that_succeeded_after_its_timeout() {
    let failure = failure_with_a_slow_bank(5, |flow, ()| async move {
        flow.call(&HOLD, "ritz", &"ritz".into()).await?;
        flow.undo_with(&FREE, "ritz", &"ritz".into());
        impatient(flow, ()).await
    });
    assert!(failure.is_in_doubt(), "{failure}");
}

#[test]
fn a_charge_that_only_the_loser_of_a_race_has_heard_of_puts_the_run_in_doubt() {
    let failure = failure_with_a_slow_bank(0, |flow, ()| async move {
        let order = async {
            flow.call(&CHARGE, "ada", &100).await?;
            flow.signal(&NEVER).await
        };
        flow.timeout(PATIENCE, order).await?.ok_or_else(|| Failure::new("too slow"))
    });
    assert!(failure.is_in_doubt(), "{failure}");
}

#[test]
fn a_run_whose_late_charge_is_refunded_by_its_own_undo_fails_cleanly() {
    let failure = failure_with_a_slow_bank(5, |flow, ()| async move {
        flow.timeout(PATIENCE, flow.call(&CHARGE, "ada", &100).undo_with(&REFUND)).await?;
        Err(Failure::new("too slow"))
    });
    assert_eq!(failure, Failure::new("too slow"));
}

#[test]
fn a_run_that_accounts_for_a_late_or_doubtful_charge_fails_cleanly() {
    let code = |flow: Flow, ()| impatient(flow.accounted_for(), ());
    assert_eq!(failure_with_a_slow_bank(5, code), Failure::new("the payment timed out"));
    assert_eq!(failure_with_a_mute_bank(code), Failure::new("the payment timed out"));
}

#[test]
fn a_run_that_adds_words_to_a_doubt_fails_in_doubt() {
    let failure = failure_with_a_mute_bank(|flow, ()| async move {
        flow.call(&CHARGE, "ada", &100).await.map_err(|_| Failure::new("cannot take the payment"))
    });
    assert!(failure.is_in_doubt());
    assert_eq!(failure.reason(), "cannot take the payment. In doubt (1): step 0 `bank/charge`.");
}

#[test]
fn a_run_that_passes_a_doubt_on_fails_in_doubt_and_does_not_name_it_again() {
    let failure = failure_with_a_mute_bank(|flow, ()| async move { flow.call(&CHARGE, "ada", &100).await });
    assert!(failure.is_in_doubt() && !failure.reason().contains("In doubt"), "{failure}");
}

async fn hold(flow: &Flow, hotel: &str) -> Result<(), Failure> {
    flow.call(&HOLD, hotel, &hotel.into()).undo_with(&FREE).await
}

fn rooms_held(cluster: &mut Cluster) -> Vec<String> {
    cluster.table("hotel", &ROOMS).unwrap().into_keys().collect()
}

/// Whether the run has succeeded, and the rooms that it leaves held.
fn book<F: Code>(code: fn(Flow, ()) -> F) -> (bool, Vec<String>) {
    let mut cluster = begin(build(code), 0);
    (ADA.result(&mut cluster).is_ok(), rooms_held(&mut cluster))
}

async fn race_two_hotels(flow: Flow, (): ()) -> Result<(), Failure> {
    flow.race(hold(&flow, "ritz"), hold(&flow, "busy")).await;
    Ok(())
}

#[test]
fn the_loser_of_a_race_is_undone_though_the_run_succeeds_and_its_undo_is_refused_at_first() {
    assert_eq!(book(race_two_hotels), (true, vec!["ritz".into()]));
}

#[test]
fn both_sides_of_a_race_are_undone_if_the_run_fails() {
    let code = |flow, ()| async { race_two_hotels(flow, ()).await.and(Err(Failure::new("not paid"))) };
    assert_eq!(book(code), (false, vec![]));
}

async fn race_and_wait(flow: Flow, (): ()) -> Result<(), Failure> {
    race_two_hotels(flow.clone(), ()).await?;
    flow.sleep(Duration::from_secs(20)).await?;
    hold(&flow, "savoy").await
}

#[test]
fn the_loser_of_a_race_is_undone_while_its_run_goes_on_and_a_replay_does_the_same() {
    let mut cluster = begin(build(race_and_wait), 0);
    cluster.run_for(3 * SECOND);
    assert_eq!(rooms_held(&mut cluster), ["ritz"]);
    stage::cut_power(&mut cluster);
    assert_eq!(ADA.result(&mut cluster), Ok(()));
    assert_eq!(rooms_held(&mut cluster), ["ritz", "savoy"]);
}

#[test]
fn a_run_that_had_passed_its_race_under_an_earlier_build_goes_on_as_it_began() {
    // Asking this first keeps the run off the runtime's patch, as a build that lacked it did.
    let earlier = |flow: Flow, ()| (flow.was_patched("tidewater: losers are undone"), race_and_wait(flow, ())).1;
    let mut cluster = begin(build(earlier), 0);
    cluster.run_for(3 * SECOND);
    cluster.deploy(build(race_and_wait));
    stage::cut_power(&mut cluster);
    assert_eq!(ADA.result(&mut cluster), Ok(()));
    assert_eq!(rooms_held(&mut cluster), ["busy", "ritz", "savoy"]);
}

#[test]
fn the_chains_whose_results_a_losing_join_was_holding_are_undone() {
    let ending = book(|flow, ()| async move {
        let holds = flow.join(flow.call(&HOLD, "ritz", &"ritz".into()).undo_with(&FREE), flow.signal(&NEVER));
        flow.race(holds, flow.sleep(PATIENCE)).await;
        Ok(())
    });
    assert_eq!(ending, (true, vec![]));
}

#[test]
fn a_hold_that_the_losing_code_has_received_and_kept_is_not_undone() {
    let ending = book(|flow, ()| async move {
        let mut basket = vec![];
        let shop = async {
            basket.push(hold(&flow, "ritz").await);
            flow.signal(&NEVER).await
        };
        flow.timeout(PATIENCE, shop).await?;
        basket.remove(0)
    });
    assert_eq!(ending, (true, vec!["ritz".into()]));
}

#[test]
fn a_chain_that_loses_a_race_by_reference_and_is_awaited_later_is_not_undone() {
    let ending = book(|flow, ()| async move {
        let mut held = Box::pin(hold(&flow, "ritz"));
        flow.race(&mut held, async {}).await;
        flow.sleep(PATIENCE).await?;
        held.await
    });
    assert_eq!(ending, (true, vec!["ritz".into()]));
}
