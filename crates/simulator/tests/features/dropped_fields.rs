//! A build waits rather than drop a filled field that it lacks, as in the middle of a rolling restart.

use std::sync::{Arc, Mutex};

use serde::{Deserialize, Serialize};
use tidewater_protocol::{
    Application, Effect, Failure, Flow, Handler, Idempotent, Removed, Response, RunOrder, RunState, SECOND, Settings,
    Table, Unavailable, Unclear, Value, Workflow, value,
};
use tidewater_simulator::Cluster;

use crate::stage::{self, Role};

#[derive(Default, PartialEq, Serialize, Deserialize)]
struct OldAccount {
    debited: u32,
}

#[derive(Default, PartialEq, Serialize, Deserialize)]
struct NewAccount {
    debited: u32,
    credit: Option<u32>,
}

#[derive(PartialEq, Serialize, Deserialize)]
struct OldDebit {
    amount: u32,
}

#[derive(PartialEq, Serialize, Deserialize)]
struct NewDebit {
    amount: u32,
    discount: Option<u32>,
}

static OLD_ROWS: Table<OldAccount> = Table::new("accounts");
static NEW_ROWS: Table<NewAccount> = Table::new("accounts");
static OLD_DEBIT: Handler<OldDebit, ()> = Handler::new("books", "debit", |state, debit| {
    let mut account = state.get(&OLD_ROWS, "ada").unwrap_or_default();
    account.debited += debit.amount;
    state.put(&OLD_ROWS, "ada", &account);
    Ok(())
});
static NEW_DEBIT: Handler<NewDebit, ()> = Handler::new("books", "debit", |state, debit| {
    let mut account = state.get(&NEW_ROWS, "ada").unwrap_or_default();
    account.debited += debit.amount - debit.discount.unwrap_or(0);
    state.put(&NEW_ROWS, "ada", &account);
    Ok(())
});
static CREDIT: Handler<u32, ()> = Handler::new("books", "credit", |state, credit| {
    let account = state.get(&NEW_ROWS, "ada").unwrap_or_default();
    state.put(&NEW_ROWS, "ada", &NewAccount { credit: Some(credit), ..account });
    Ok(())
});
static GIFT: Workflow<u32, ()> = Workflow::new("home", "gift");
/// It takes the discount of its coupon, if it has one.
const ORDER: Role<Option<u32>, ()> = Role(Workflow::new("home", "order"), "ada");

fn old() -> Application {
    let order = |flow: Flow, _| flow.call(&OLD_DEBIT, "ada", &OldDebit { amount: 100 }).into_future();
    Application::new().workflow(&ORDER.0, order).handler(&OLD_DEBIT)
}

fn new() -> Application {
    async fn order(flow: Flow, coupon: Option<u32>) -> Result<(), Failure> {
        let discount = coupon.filter(|_| flow.patched("coupons"));
        flow.call(&NEW_DEBIT, "ada", &NewDebit { amount: 100, discount }).await
    }
    let gift = |flow: Flow, credit| flow.call(&CREDIT, "ada", &credit).into_future();
    Application::new().workflow(&ORDER.0, order).workflow(&GIFT, gift).handler(&NEW_DEBIT).handler(&CREDIT)
}

fn start(application: Application) -> Cluster {
    let mut cluster = stage::start(application, Settings::default());
    cluster.run_for(3 * SECOND);
    cluster
}

/// As `restart --rolling` does, for the nodes of one service.
fn roll(cluster: &mut Cluster, service: &str, build: Application) {
    cluster.deploy(build);
    for node in cluster.members(cluster.layout().service(service).unwrap().shards[0]) {
        cluster.leave(node);
        cluster.run_for(2 * SECOND);
        cluster.kill(node);
        cluster.restart(node);
        cluster.run_for(5 * SECOND);
    }
}

#[track_caller]
fn assert_waits_for<Input: Value, Output: Value>(field: &str, run: &Role<Input, Output>, cluster: &mut Cluster) {
    cluster.run_for(5 * SECOND);
    let (state, words) = (run.describe(cluster).state, format!("the field `{field}` is filled"));
    assert!(matches!(&state, RunState::Paused { why } if why.contains(&words)), "{state:?}");
}

fn account(cluster: &mut Cluster) -> (u32, Option<u32>) {
    let NewAccount { debited, credit } = cluster.table("books", &NEW_ROWS).unwrap()["ada"];
    (debited, credit)
}

/// The home has the new build, and the books have not.
fn in_the_middle_of_a_roll() -> Cluster {
    let mut cluster = start(old());
    roll(&mut cluster, "home", new());
    cluster
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn a_step_in_the_middle_of_a_rolling_restart_does_not_lose_a_new_field_of_its_input() {
    for discount in [30, 0] {
        let mut cluster = in_the_middle_of_a_roll();
        ORDER.start(&mut cluster, &Some(discount));
        assert_waits_for("discount", &ORDER, &mut cluster);
        roll(&mut cluster, "books", new());
        assert_eq!(ORDER.result(&mut cluster), Ok(()));
        assert_eq!(account(&mut cluster), (100 - discount, None));
    }
}

#[test]
fn control_a_step_after_a_rolling_restart_has_the_new_field_of_its_input() {
    let mut cluster = in_the_middle_of_a_roll();
    roll(&mut cluster, "books", new());
    ORDER.start(&mut cluster, &Some(30));
    assert_eq!(ORDER.result(&mut cluster), Ok(()));
    assert_eq!(account(&mut cluster), (70, None));
}

#[test]
fn a_step_whose_new_field_is_none_does_not_wait_for_the_new_build() {
    let mut cluster = in_the_middle_of_a_roll();
    ORDER.start(&mut cluster, &None);
    assert_eq!(ORDER.result(&mut cluster), Ok(()));
    assert_eq!(account(&mut cluster), (100, None));
}

/// The new build has confirmed a credit of 500, and then this one leads the books.
fn credited_and_led_by(build: Application) -> Cluster {
    let mut cluster = start(new());
    Role(GIFT, "gift").start(&mut cluster, &500);
    assert_eq!(Role(GIFT, "gift").result(&mut cluster), Ok(()));
    roll(&mut cluster, "books", build);
    cluster
}

#[test]
fn the_build_before_does_not_erase_a_confirmed_field_of_a_row() {
    let mut cluster = credited_and_led_by(old());
    ORDER.start(&mut cluster, &None);
    assert_waits_for("credit", &ORDER, &mut cluster);
    roll(&mut cluster, "books", new());
    assert_eq!(ORDER.result(&mut cluster), Ok(()));
    assert_eq!(account(&mut cluster), (100, Some(500)));
}

#[test]
fn control_the_build_that_wrote_a_field_of_a_row_does_not_erase_it() {
    let mut cluster = credited_and_led_by(new());
    ORDER.start(&mut cluster, &None);
    assert_eq!(ORDER.result(&mut cluster), Ok(()));
    assert_eq!(account(&mut cluster), (100, Some(500)));
}

#[test]
fn a_query_that_would_overlook_a_field_of_a_row_may_be_tried_again() {
    let mut cluster = credited_and_led_by(old());
    let ticket = cluster.submit(cluster.nodes()[0], OLD_DEBIT.query(cluster.layout(), "ada", &OldDebit { amount: 0 }));
    cluster.run_for(SECOND);
    assert_eq!(cluster.response(ticket), Some(&Response::Unavailable(Unavailable::UnknownField)));
}

#[test]
fn a_build_that_declares_a_field_removed_drops_it() {
    #[derive(PartialEq, Serialize, Deserialize)]
    struct Account {
        debited: u32,
        #[serde(default, skip_serializing)]
        credit: Removed,
    }
    static ROWS: Table<Account> = Table::new("accounts");
    static DEBIT: Handler<OldDebit, ()> = Handler::new("books", "debit", |state, debit| {
        let account = state.get(&ROWS, "ada").unwrap();
        state.put(&ROWS, "ada", &Account { debited: account.debited + debit.amount, ..account });
        Ok(())
    });
    let mut cluster = credited_and_led_by(Application::new().handler(&DEBIT));
    ORDER.start(&mut cluster, &None);
    assert_eq!(ORDER.result(&mut cluster), Ok(()));
    assert_eq!(account(&mut cluster), (100, None));
}

/// The key and the input of each.
type Calls = Arc<Mutex<Vec<(String, String)>>>;

struct Mailer {
    calls: Calls,
    answer: Result<(), Unclear>,
    attempts: Option<u32>,
}

impl<Input: Value + Send> Idempotent<Input, ()> for Mailer {
    async fn call(&self, key: String, input: Input) -> Result<(), Unclear> {
        self.calls.lock().unwrap().push((key, String::from_utf8(value::encode(&input).unwrap().into()).unwrap()));
        self.answer.clone()
    }

    fn attempts(&self) -> Option<u32> {
        self.attempts
    }
}

static OLD_MAIL: Effect<OldDebit, (), ()> = Effect::new("books", "mail", |_, _, ()| Ok(()));
static NEW_MAIL: Effect<NewDebit, (), ()> = Effect::new("books", "mail", |_, _, ()| Ok(()));

fn mailing(calls: &Calls, answer: Result<(), Unclear>) -> Application {
    let order = |flow: Flow, discount| flow.call(&NEW_MAIL, "ada", &NewDebit { amount: 100, discount }).into_future();
    let mailer = Mailer { calls: calls.clone(), answer, attempts: None };
    Application::new().workflow(&ORDER.0, order).idempotent_effect(&NEW_MAIL, mailer)
}

/// The new build got no answer to a call with a discount, and the old one now leads the books.
fn with_an_inherited_call(calls: &Calls) -> Cluster {
    let mut cluster = start(mailing(calls, Err(Unclear)));
    ORDER.start(&mut cluster, &Some(30));
    cluster.run_for(SECOND);
    let mailer = Mailer { calls: calls.clone(), answer: Ok(()), attempts: Some(2) };
    roll(&mut cluster, "books", Application::new().idempotent_effect(&OLD_MAIL, mailer));
    assert_waits_for("discount", &ORDER, &mut cluster);
    cluster
}

#[test]
fn the_build_before_neither_repeats_an_open_call_without_its_new_field_nor_gives_up_on_it() {
    let calls = Calls::default();
    let mut cluster = with_an_inherited_call(&calls);
    roll(&mut cluster, "books", mailing(&calls, Ok(())));
    assert_eq!(ORDER.result(&mut cluster), Ok(()));
    let mut calls = calls.lock().unwrap().clone();
    calls.dedup();
    assert!(matches!(&calls[..], [(_, input)] if input == r#"{"amount":100,"discount":30}"#), "{calls:?}");
}

#[test]
fn a_run_whose_open_idempotent_call_waits_for_the_new_build_can_be_killed() {
    let mut cluster = with_an_inherited_call(&Calls::default());
    ORDER.order(&mut cluster, RunOrder::Kill);
    let failure = ORDER.result(&mut cluster).unwrap_err();
    assert!(failure.is_killed() && failure.reason().contains("`books/mail`"), "{failure}");
}
