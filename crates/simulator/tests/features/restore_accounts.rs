//! After a restore, each listed call is met, shown to be older than the backup, or named in its run's ending.

use std::{
    sync::{Arc, Mutex},
    time::Duration,
};

use serde::{Deserialize, Serialize};
use tidewater_protocol::{
    Application, Effect, Failure, Flow, Handler, Limit, ListedCall, Outside, Response, Restoration, SECOND, Settings,
    Signal, Unclear, Until, Workflow,
};
use tidewater_simulator::{Blueprint, Cluster};

use crate::stage::{self, Role};

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
struct Payment {
    month: u32,
    amount: u32,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
enum Order {
    Pay(Payment),
    PayInAChain(Payment),
    PayByAChild(Payment),
    Continue,
    End,
}

use Order::{Continue, End, Pay, PayByAChild, PayInAChain};

static ACCOUNT: Workflow<(), ()> = Workflow::new("home", "account");
static CLERK: Workflow<Payment, ()> = Workflow::new("home", "clerk");
static ORDER: Signal<Order> = Signal::new("order");
static CHECK: Handler<Payment, Payment> = Handler::new("audit", "check", |_, payment| Ok(payment));
static CHARGE: Effect<Payment, bool, ()> =
    Effect::new("bank", "charge", |_, _, is_paid| is_paid.then_some(()).ok_or_else(|| Failure::new("closed")));
const MAY: Payment = Payment { month: 5, amount: 100 };
const JUNE: Payment = Payment { month: 6, amount: 100 };

async fn account(flow: Flow, (): ()) -> Result<(), Failure> {
    loop {
        match flow.signal(&ORDER).await? {
            Pay(payment) => flow.call(&CHARGE, "ada", &payment).await?,
            PayInAChain(payment) => flow.chain(&payment).then(&CHECK, "ada").then(&CHARGE, "ada").await?,
            PayByAChild(payment) => flow.child(&CLERK, &payment.month.to_string(), &payment).await?,
            Continue => return flow.continue_as(&ACCOUNT, &()).await,
            End => return Ok(()),
        }
    }
}

/// It knows a charge by its month, and compares nothing else.
#[derive(Clone, Default)]
struct Bank(Arc<Mutex<Vec<Payment>>>);

impl Outside<Payment, bool> for Bank {
    async fn call(&self, payment: Payment) -> Result<bool, Unclear> {
        self.0.lock().unwrap().push(payment);
        Ok(true)
    }

    async fn resolve(&self, payment: Payment) -> Result<bool, Unclear> {
        Ok(self.0.lock().unwrap().iter().any(|taken| taken.month == payment.month))
    }
}

impl Bank {
    fn shop(&self) -> Application {
        let clerk = |flow: Flow, payment| async move { flow.call(&CHARGE, "ada", &payment).await };
        Application::new()
            .workflow(&ACCOUNT, account)
            .workflow(&CLERK, clerk)
            .handler(&CHECK)
            .effect(&CHARGE, self.clone())
    }
}

#[derive(Clone, Copy, PartialEq)]
enum List {
    SinceTheBackup,
    WholeLog,
    WholeLogWithoutIdentities,
    BareId,
}

#[derive(Debug, PartialEq)]
enum Ending {
    Succeeded,
    SucceededAndNamesTheCall,
    InDoubt,
    Failed,
}

fn give(cluster: &mut Cluster, stage: &str, orders: &[Order]) {
    for (number, order) in orders.iter().enumerate() {
        cluster.insist(&ACCOUNT.signal(cluster.layout(), "ada", &ORDER, &format!("{stage} {number}"), order)).unwrap();
        cluster.run_for(SECOND);
    }
}

/// The run takes orders before the backup, in the cluster that is lost, and after the restore.
fn ending([before, lost, after]: [&[Order]; 3], list: List) -> Ending {
    let bank = Bank::default();
    let mut old = stage::start(bank.shop(), Settings::default());
    Role(ACCOUNT, "ada").start(&mut old, &());
    give(&mut old, "before", before);
    let (backup, older) = (old.back_up(|_| ()).unwrap(), bank.0.lock().unwrap().len());
    give(&mut old, "lost", lost);

    let mut restoration = Restoration::new(old.layout(), backup.iter().map(|(capture, _)| capture.clone()), "new");
    for payment in bank.0.lock().unwrap().iter().skip(if list == List::SinceTheBackup { older } else { 0 }) {
        let identity =
            Some(format!(r#"{{"month": {}}}"#, payment.month)).filter(|_| list != List::WholeLogWithoutIdentities);
        let call =
            ListedCall { effect: "bank/charge", input: r#"{"amount": 100}"#, identity: identity.as_deref(), key: None };
        match list {
            List::BareId => restoration.doubt("home/account", ["ada"].into_iter()).unwrap(),
            _ => restoration.list_call(("home/account", "ada"), call).unwrap(),
        }
    }
    let blueprint = Blueprint { layout: old.layout().clone(), ..stage::blueprint(bank.shop(), Settings::default()) };
    let mut new = Cluster::restore(blueprint, &backup, &restoration);
    give(&mut new, "after", &[after, &[End]].concat());
    match new.insist(&ACCOUNT.look(new.layout(), "ada", Until::Ended)).unwrap() {
        Response::Ended { outcome: Ok(_), leftovers: Some(it), .. } if it.notes.contains("`bank/charge`") => {
            Ending::SucceededAndNamesTheCall
        }
        Response::Ended { outcome: Ok(_), .. } => Ending::Succeeded,
        Response::Ended { outcome: Err(failure), .. } if failure.is_in_doubt() => Ending::InDoubt,
        _ => Ending::Failed,
    }
}

#[test]
fn a_call_from_before_the_backup_does_not_account_for_another_listed_call() {
    assert_eq!(ending([&[Pay(MAY)], &[Pay(JUNE)], &[]], List::SinceTheBackup), Ending::InDoubt);
    assert_eq!(ending([&[Pay(MAY)], &[Pay(JUNE)], &[Continue]], List::WholeLog), Ending::InDoubt);
}

#[test]
fn a_listed_call_that_may_be_older_or_a_childs_is_named_beside_a_success() {
    for before in [&[PayInAChain(MAY)][..], &[PayByAChild(MAY)], &[Pay(MAY), Continue]] {
        for after in [&[][..], &[Continue]] {
            let ending = ending([before, &[Pay(JUNE)], after], List::SinceTheBackup);
            assert_eq!(ending, Ending::SucceededAndNamesTheCall, "{before:?} {after:?}");
        }
    }
}

#[test]
fn a_whole_log_leaves_nothing_to_name_once_each_call_is_met_or_known_to_be_older() {
    for since in [&[Pay(JUNE)][..], &[Continue, Pay(JUNE)], &[PayByAChild(JUNE)]] {
        assert_eq!(ending([&[Pay(MAY)], since, since], List::WholeLog), Ending::Succeeded, "{since:?}");
    }
}

#[test]
#[should_panic(expected = "confirmed on another charge")] // Known issue: journal/bugs/lists-that-say-too-little.md
fn a_bare_id_tells_the_same_order_from_a_dearer_one() {
    let dearer = Pay(Payment { amount: 4_500_000, ..MAY });
    assert_eq!(ending([&[], &[dearer], &[dearer]], List::BareId), Ending::Succeeded);
    assert_ne!(ending([&[], &[Pay(MAY)], &[dearer]], List::BareId), Ending::Succeeded, "confirmed on another charge");
}

#[test]
#[should_panic(expected = "a new call was closed")] // Known issue: journal/bugs/lists-that-say-too-little.md
fn a_line_without_an_identity_tells_a_lost_call_from_an_older_one() {
    let list = List::WholeLogWithoutIdentities;
    assert_eq!(ending([&[Continue], &[Pay(JUNE)], &[Pay(JUNE)]], list), Ending::Succeeded);
    assert_eq!(ending([&[Pay(MAY), Continue], &[], &[Pay(JUNE)]], list), Ending::Succeeded, "a new call was closed");
}

#[test]
#[should_panic(expected = "the rate was passed")] // Known issue: journal/bugs/limits-miss-unseen-uses.md
fn a_rate_counts_the_uses_that_a_restore_has_lost() {
    for lost in [&[][..], &[Pay(MAY)]] {
        let bank = Bank::default();
        let shop = || bank.shop().limit_step(&CHARGE, Limit::rate(1, Duration::from_secs(3_600)));
        let mut old = stage::start(shop(), Settings::default());
        Role(ACCOUNT, "ada").start(&mut old, &());
        let backup = old.back_up(|_| ()).unwrap();
        give(&mut old, "lost", lost);

        let restoration = Restoration::new(old.layout(), backup.iter().map(|(capture, _)| capture.clone()), "new");
        let blueprint = Blueprint { layout: old.layout().clone(), ..stage::blueprint(shop(), Settings::default()) };
        give(&mut Cluster::restore(blueprint, &backup, &restoration), "after", &[Pay(JUNE)]);
        let calls = bank.0.lock().unwrap().len();
        assert!(calls >= 1, "an unused limit held a call up");
        assert!(calls <= 1, "the rate was passed");
    }
}
