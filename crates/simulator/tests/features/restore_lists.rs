//! A restore repeats no listed call, and holds up no other for long.

use std::{
    collections::BTreeMap,
    sync::{Arc, Mutex},
    time::Duration,
};

use serde::{Deserialize, Serialize};
use tidewater_protocol::{
    Application, Effect, Failure, Flow, Handler, Idempotent, ListedCall, Outside, Restoration, RestoreError, SECOND,
    Settings, Signal, Unclear, Workflow,
};
use tidewater_simulator::{Backup, Blueprint, Cluster, Conditions, narration};

use crate::stage::{self, Role};

#[derive(Clone, PartialEq, Serialize, Deserialize)]
struct Payment {
    month: u32,
    amount: u32,
    reference: u64,
}

/// Its input says whether the payment has a random reference.
static ORDER: Workflow<bool, ()> = Workflow::new("home", "order");
/// Its input is the last month, and whether to pay by transfer.
static SUBSCRIPTION: Workflow<(u32, bool), ()> = Workflow::new("home", "subscription");
/// A subscription with a run for each month.
static MONTH: Workflow<u32, ()> = Workflow::new("home", "month");
/// The same, with one id.
static RENEWAL: Workflow<u32, ()> = Workflow::new("home", "renewal");
static BOOKING: Workflow<u32, String> = Workflow::new("home", "booking");
static GO: Signal<()> = Signal::new("go");
static SEAT: Handler<Payment, Payment> =
    Handler::new(
        "airline",
        "seat",
        |_, payment| {
            if payment.amount == 0 { Err(Failure::new("sold out")) } else { Ok(payment) }
        },
    );
static CHARGE: Effect<Payment, bool, ()> = Effect::new("bank", "charge", |_, _, is_paid| paid(is_paid));
static TRANSFER: Effect<Payment, bool, ()> = Effect::new("bank", "transfer", |_, _, is_paid| paid(is_paid));
const ADA: Role<bool, ()> = Role(ORDER, "ada");
const AMOUNT: &str = r#"{"amount": 100}"#;

fn paid(is_paid: bool) -> Result<(), Failure> {
    is_paid.then_some(()).ok_or_else(|| Failure::new("closed"))
}

fn payment(month: u32) -> Payment {
    Payment { month, amount: 100, reference: 7 }
}

async fn order(flow: Flow, is_random: bool) -> Result<(), Failure> {
    flow.signal(&GO).await?;
    let reference = if is_random { flow.random().await } else { 7 };
    flow.call(&TRANSFER, flow.id(), &Payment { reference, ..payment(1) }).await
}

async fn subscription(flow: Flow, (last, is_transfer): (u32, bool)) -> Result<(), Failure> {
    for month in 1..=last {
        flow.sleep(Duration::from_secs(20)).await?;
        let seated = flow.chain(&payment(month)).then(&SEAT, "ada");
        _ = seated.then(if is_transfer { &TRANSFER } else { &CHARGE }, "ada").await;
    }
    Ok(())
}

async fn month(flow: Flow, month: u32) -> Result<(), Failure> {
    flow.sleep(Duration::from_secs(20)).await?;
    _ = flow.call(&CHARGE, "ada", &payment(month)).await;
    if month < 6 { flow.spawn(&MONTH, &format!("ada-{}", month + 1), &(month + 1)).await } else { Ok(()) }
}

async fn renewal(flow: Flow, month: u32) -> Result<(), Failure> {
    flow.sleep(Duration::from_secs(20)).await?;
    _ = flow.call(&CHARGE, "ada", &payment(month)).await;
    if month < 6 { flow.continue_as(&RENEWAL, &(month + 1)).await } else { Ok(()) }
}

/// It takes a refusal for an answer, and tries a closed charge again.
async fn booking(flow: Flow, amount: u32) -> Result<String, Failure> {
    let book = || flow.chain(&Payment { amount, ..payment(1) }).then(&SEAT, "ada").then(&CHARGE, "ada");
    let booked = match book().await {
        Err(failure) if failure.reason() == "closed" => book().await,
        first => first,
    };
    Ok(booked.map_or_else(|failure| failure.reason().into(), |()| "booked".into()))
}

/// The months that it has taken money for, each with the key of a transfer.
#[derive(Clone, Default)]
struct Bank(Arc<Mutex<Vec<(u32, String)>>>);

impl Outside<Payment, bool> for Bank {
    async fn call(&self, payment: Payment) -> Result<bool, Unclear> {
        self.0.lock().unwrap().push((payment.month, String::new()));
        Ok(true)
    }

    async fn resolve(&self, payment: Payment) -> Result<bool, Unclear> {
        Ok(self.months().contains(&payment.month))
    }

    fn answer_to_other_terms(&self) -> Option<bool> {
        Some(false)
    }
}

impl Idempotent<Payment, bool> for Bank {
    async fn call(&self, key: String, payment: Payment) -> Result<bool, Unclear> {
        let mut taken = self.0.lock().unwrap();
        if taken.iter().all(|(_, earlier)| *earlier != key) {
            taken.push((payment.month, key));
        }
        Ok(true)
    }
}

impl Bank {
    fn months(&self) -> Vec<u32> {
        self.0.lock().unwrap().iter().map(|&(month, _)| month).collect()
    }

    fn keys(&self) -> BTreeMap<u32, String> {
        self.0.lock().unwrap().iter().cloned().collect()
    }

    fn shop(&self) -> Application {
        let shop = Application::new().workflow(&ORDER, order).workflow(&SUBSCRIPTION, subscription);
        let shop = shop.workflow(&MONTH, month).workflow(&RENEWAL, renewal).workflow(&BOOKING, booking).handler(&SEAT);
        shop.effect(&CHARGE, self.clone()).idempotent_effect(&TRANSFER, self.clone())
    }

    fn open() -> (Bank, Cluster) {
        let bank = Bank::default();
        let cluster = stage::start(bank.shop(), Settings::default());
        (bank, cluster)
    }

    fn restore(&self, old: &Cluster, backup: &Backup, list: impl FnOnce(&mut Restoration)) -> Cluster {
        let mut restoration = Restoration::new(old.layout(), backup.iter().map(|(capture, _)| capture.clone()), "new");
        list(&mut restoration);
        let (layout, settings) = (old.layout().clone(), old.settings().clone());
        let (application, conditions) = (self.shop().into(), Conditions::default());
        let blueprint = Blueprint { seed: 2, layout, application, settings, conditions, narration: narration() };
        Cluster::restore(blueprint, backup, &restoration)
    }
}

/// An order waits for approval during the backup, and is paid afterwards. Gives its outcome after the restore.
fn approve_again(has_random_reference: bool, list: fn(&mut Restoration, &str)) -> Result<(), Failure> {
    let (bank, mut old) = Bank::open();
    let approve = |cluster: &mut Cluster| {
        cluster.insist(&ORDER.signal(cluster.layout(), "ada", &GO, "1", &())).unwrap();
        ADA.result(cluster)
    };
    ADA.start(&mut old, &has_random_reference);
    let backup = old.back_up(|_| ()).unwrap();
    approve(&mut old).unwrap();
    let outcome = approve(&mut bank.restore(&old, &backup, |it| list(it, &bank.keys()[&1])));
    assert_eq!(bank.months(), [1], "a listed order was charged twice");
    outcome
}

#[test]
fn a_listed_run_that_was_in_the_backup_is_not_charged_again_under_a_new_key() {
    let with_terms =
        |it: &mut Restoration, _: &str| it.doubt_call(("home/order", "ada"), "bank/transfer", AMOUNT).unwrap();
    let bare = |it: &mut Restoration, _: &str| it.doubt("home/order", ["ada"].into_iter()).unwrap();
    for list in [with_terms, bare] {
        let failure = approve_again(true, list).unwrap_err();
        assert!(failure.is_in_doubt() && failure.reason().contains("its key was not listed"), "{failure}");
    }
}

#[test]
fn control_a_listed_run_whose_input_comes_out_the_same_is_charged_once() {
    _ = approve_again(false, |it, _| it.doubt_call(("home/order", "ada"), "bank/transfer", AMOUNT).unwrap());
}

#[test]
fn a_call_that_is_listed_with_its_key_is_repeated_under_that_key_and_succeeds() {
    let list = |it: &mut Restoration, key: &str| {
        let call = ListedCall { effect: "bank/transfer", input: AMOUNT, identity: None, key: Some(key) };
        it.list_call(("home/order", "ada"), call).unwrap();
    };
    assert_eq!(approve_again(true, list), Ok(()));
}

/// The lost cluster had got through `ahead` more months, and each is listed under its own run's id.
fn months_of_successors(ahead: Option<u32>) -> Vec<u32> {
    let (bank, mut cluster) = Bank::open();
    Role(MONTH, "ada-1").start(&mut cluster, &1);
    let backup = cluster.back_up(|_| ()).unwrap();
    if let Some(ahead) = ahead {
        cluster.run_for(u64::from(ahead) * 21 * SECOND);
        let list = |it: &mut Restoration| {
            let line = |month| (format!("ada-{month}"), format!(r#"{{"month": {month}, "amount": 100}}"#));
            (1..=ahead)
                .map(line)
                .for_each(|(id, input)| it.doubt_call(("home/month", &id), "bank/charge", &input).unwrap());
        };
        cluster = bank.restore(&cluster, &backup, list);
    }
    cluster.run_for(200 * SECOND);
    assert_eq!(Role(MONTH, "ada-6").result(&mut cluster), Ok(()));
    bank.months()
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn a_subscription_that_slept_through_a_restore_is_charged_every_month() {
    assert_eq!(months_of_successors(Some(0)), [1, 2, 3, 4, 5, 6]);
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn control_a_subscription_without_a_restore_is_charged_every_month() {
    assert_eq!(months_of_successors(None), [1, 2, 3, 4, 5, 6]);
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn successors_are_charged_once_a_month_though_the_lost_cluster_was_several_ahead() {
    assert_eq!(months_of_successors(Some(3)), [1, 2, 3, 4, 5, 6]);
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn a_run_that_continues_hands_on_only_the_listed_calls_that_are_still_to_come() {
    let ((bank, mut old), ada) = (Bank::open(), Role(RENEWAL, "ada"));
    ada.start(&mut old, &1);
    old.run_for(30 * SECOND);
    let backup = old.back_up(|_| ()).unwrap();
    old.run_for(40 * SECOND);
    let list = |it: &mut Restoration| {
        (2..=3).for_each(|_| it.doubt_call(("home/renewal", "ada"), "bank/charge", AMOUNT).unwrap())
    };
    let mut new = bank.restore(&old, &backup, list);
    new.run_for(200 * SECOND);
    assert_eq!((bank.months(), ada.result(&mut new)), (vec![1, 2, 3, 4, 5, 6], Ok(())));
}

/// The first month is in the backup, and the lost cluster paid the next two. The power fails after each month since.
fn resume_subscription(is_transfer: bool, listed: &[u32], has_identities: bool) -> (Vec<u32>, Result<(), Failure>) {
    let ((bank, mut old), ada) = (Bank::open(), Role(SUBSCRIPTION, "ada"));
    ada.start(&mut old, &(6, is_transfer));
    old.run_for(30 * SECOND);
    let backup = old.back_up(|_| ()).unwrap();
    old.run_for(40 * SECOND);
    assert_eq!(bank.months(), [1, 2, 3]);
    let mut new = bank.restore(&old, &backup, |restoration| {
        for (month, key) in bank.keys().iter().filter(|(month, _)| listed.contains(month)) {
            let (identity, effect) =
                (format!(r#"{{"month": {month}}}"#), ["bank/charge", "bank/transfer"][usize::from(is_transfer)]);
            let (identity, key) = (has_identities.then_some(&*identity), is_transfer.then_some(&**key));
            restoration
                .list_call(("home/subscription", "ada"), ListedCall { effect, input: AMOUNT, identity, key })
                .unwrap();
        }
    });
    for _ in 0..10 {
        new.run_for(20 * SECOND);
        stage::cut_power(&mut new);
    }
    (bank.months(), ada.result(&mut new))
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn doubt_ends_once_a_run_has_met_its_listed_calls() {
    for is_transfer in [false, true] {
        assert_eq!(resume_subscription(is_transfer, &[2, 3], false), (vec![1, 2, 3, 4, 5, 6], Ok(())));
    }
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn a_whole_log_with_identities_holds_up_no_later_call() {
    for is_transfer in [false, true] {
        assert_eq!(resume_subscription(is_transfer, &[1, 2, 3], true), (vec![1, 2, 3, 4, 5, 6], Ok(())));
    }
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn a_line_too_many_without_an_identity_costs_one_call_and_repeats_none() {
    assert_eq!(resume_subscription(false, &[1, 2, 3], false).0, [1, 2, 3, 5, 6]);
    // A transfer's key shows that the first line is from before the backup.
    assert_eq!(resume_subscription(true, &[1, 2, 3], false).0, [1, 2, 3, 4, 5, 6]);
}

#[test]
fn different_calls_of_one_effect_are_refused_without_identities() {
    let (bank, mut old) = Bank::open();
    let backup = old.back_up(|_| ()).unwrap();
    bank.restore(&old, &backup, |it| {
        it.doubt_call(("home/subscription", "ada"), "bank/charge", AMOUNT).unwrap();
        let second = it.doubt_call(("home/subscription", "ada"), "bank/charge", r#"{"amount": 150}"#);
        assert!(matches!(second, Err(RestoreError::AmbiguousTerms(_))));
    });
}

/// Ada paid 100 after the backup. Her booking is sent again, and now comes to this amount.
fn book_again(amount: u32) -> Result<String, Failure> {
    let ((bank, mut old), ada) = (Bank::open(), Role(BOOKING, "ada"));
    let backup = old.back_up(|_| ()).unwrap();
    ada.start(&mut old, &100);
    assert_eq!(ada.result(&mut old).unwrap(), "booked");
    let mut new =
        bank.restore(&old, &backup, |it| it.doubt_call(("home/booking", "ada"), "bank/charge", AMOUNT).unwrap());
    ada.start(&mut new, &amount);
    let outcome = ada.result(&mut new);
    assert_eq!(bank.months(), [1], "a listed booking was charged twice");
    outcome
}

#[test]
fn a_run_that_never_asks_about_its_listed_call_ends_in_doubt() {
    let failure = book_again(0).unwrap_err();
    let reason = r#"it returned "sold out". Called before the restore, and not asked about since (1): `bank/charge` with {"amount":100}."#;
    assert_eq!((failure.is_in_doubt(), failure.reason()), (true, reason));
}

#[test]
fn control_a_run_that_asks_about_its_listed_call_succeeds() {
    assert_eq!(book_again(100).unwrap(), "booked");
}

#[test]
fn a_step_with_other_terms_leaves_the_listed_call_in_the_way_of_its_retry() {
    assert_eq!(book_again(900).unwrap(), "closed");
}
