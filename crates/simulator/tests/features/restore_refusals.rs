//! After a restore, a rate limiter turns away the repeat of a listed payment, and the run retries.

use std::sync::{Arc, Mutex};

use tidewater_protocol::{
    Application, Effect, Failure, Flow, Idempotent, ListedCall, Retry, Settings, Unclear, Workflow,
};
use tidewater_simulator::{Blueprint, Cluster};

use crate::stage::{self, Role};

static INSIST: Workflow<(), ()> = Workflow::new("home", "insist");
static PAY: Effect<u32, bool, ()> = Effect::new("bank", "pay", |_, _, is_paid| {
    is_paid.then_some(()).ok_or_else(|| Failure::retryable("not now").with_new_key())
});
const ADA: Role<(), ()> = Role(INSIST, "ada");

#[derive(Default)]
struct Books {
    keys: Vec<String>,
    /// How many of the first keys are declined.
    declined: usize,
    /// The next request is turned away before its key is looked at.
    is_throttled: bool,
}

#[derive(Clone)]
struct Bank(Arc<Mutex<Books>>);

impl Idempotent<u32, bool> for Bank {
    async fn call(&self, key: String, _: u32) -> Result<bool, Unclear> {
        let mut books = self.0.lock().unwrap();
        if std::mem::take(&mut books.is_throttled) {
            return Ok(false);
        } else if !books.keys.contains(&key) {
            books.keys.push(key.clone());
        }
        Ok(books.keys.iter().skip(books.declined).any(|paid| *paid == key))
    }
}

fn shop(bank: &Bank) -> Application {
    let insist = |flow: Flow, ()| async move { flow.retry(Retry::forever(), || flow.call(&PAY, "ada", &7)).await };
    Application::new().workflow(&INSIST, insist).idempotent_effect(&PAY, bank.clone())
}

/// Gives the run's outcome after the restore, and how often the bank has paid.
fn throttle_the_first_repeat(declined: usize) -> (Result<(), Failure>, usize) {
    let bank = Bank(Arc::new(Mutex::new(Books { declined, ..Books::default() })));
    let mut old = stage::start(shop(&bank), Settings::default());
    let backup = old.back_up(|_| ()).unwrap();
    ADA.start(&mut old, &());
    ADA.result(&mut old).unwrap();

    let keys = bank.0.lock().unwrap().keys.clone();
    let mut restoration = old.restoration(&backup, keys.iter().map(String::as_str));
    for key in &keys {
        let call = ListedCall { effect: "bank/pay", input: "7", identity: Some("7"), key: Some(key) };
        restoration.list_call(("home/insist", "ada"), call).unwrap();
    }
    bank.0.lock().unwrap().is_throttled = true;
    let blueprint = Blueprint { layout: old.layout().clone(), ..stage::blueprint(shop(&bank), Settings::default()) };
    let mut new = Cluster::restore(blueprint, &backup, &restoration);
    ADA.start(&mut new, &());
    (ADA.result(&mut new), bank.0.lock().unwrap().keys.len() - declined)
}

#[test]
fn a_refused_repeat_of_a_calls_last_listed_try_ends_in_doubt() {
    let (outcome, payments) = throttle_the_first_repeat(0);
    assert_eq!(payments, 1);
    assert!(outcome.is_err_and(|failure| failure.is_in_doubt()));
}

#[test]
fn a_refused_repeat_of_an_earlier_listed_try_is_followed_by_the_next() {
    assert_eq!(throttle_the_first_repeat(2), (Ok(()), 1));
}
