//! After a restore, the outside's answer to one input does not pass for its answer to another.

use tidewater_protocol::{
    Application, Effect, Failure, Flow, Outside, Restoration, SECOND, Settings, Signal, Unclear, Workflow,
};
use tidewater_simulator::{Blueprint, Cluster, Conditions, narration};

use crate::stage::{self, Role};

static ORDER: Workflow<(), ()> = Workflow::new("orders", "order");
static GIFT: Workflow<(), ()> = Workflow::new("orders", "gift");
static SETTLE: Workflow<u32, ()> = Workflow::new("orders", "settle");
static PRICE: Signal<u32> = Signal::new("price");
static PAY: Effect<u32, (), ()> = Effect::new("bank", "pay", |_, _, ()| Ok(()));

/// Like any that is asked only by an id, it approves whatever the amount.
struct Bank;

impl Outside<u32, ()> for Bank {
    async fn call(&self, _: u32) -> Result<(), Unclear> {
        Ok(())
    }

    async fn resolve(&self, _: u32) -> Result<(), Unclear> {
        Ok(())
    }
}

async fn order(flow: Flow, (): ()) -> Result<(), Failure> {
    flow.call(&PAY, "key", &flow.signal(&PRICE).await?).await
}

async fn gift(flow: Flow, (): ()) -> Result<(), Failure> {
    flow.child(&SETTLE, flow.id(), &flow.signal(&PRICE).await?).await
}

fn shop() -> Application {
    let application = Application::new().workflow(&ORDER, order).workflow(&GIFT, gift).effect(&PAY, Bank);
    application.workflow(&SETTLE, |flow, price| flow.call(&PAY, "key", &price).into_future())
}

/// Each of these ids has paid 100 since the backup.
fn lose_and_restore(mut old: Cluster, workflow: &str, ids: &[&str]) -> Cluster {
    old.run_for(3 * SECOND);
    let backup = old.back_up(|_| ()).unwrap();
    let mut restoration = Restoration::new(old.layout(), backup.iter().map(|(capture, _)| capture.clone()), "new");
    assert!(restoration.check_effect("bank/pay").is_ok() && restoration.check_effect("bank/pya").is_err());
    ids.iter().for_each(|id| restoration.doubt_call((workflow, id), "bank/pay", "100").unwrap());

    let (layout, settings) = (old.layout().clone(), old.settings().clone());
    let (application, conditions) = (shop().into(), Conditions::default());
    let blueprint = Blueprint { seed: 2, layout, application, settings, conditions, narration: narration() };
    Cluster::restore(blueprint, &backup, &restoration)
}

fn assert_only_the_same_price_is_paid(mut cluster: Cluster, workflow: Workflow<(), ()>) {
    let mut pay = |id, price| {
        Role(workflow, id).start(&mut cluster, &());
        cluster.insist(&workflow.signal(cluster.layout(), id, &PRICE, "1", &price)).unwrap();
        Role(workflow, id).result(&mut cluster)
    };
    assert_eq!(pay("same", 100), Ok(()));
    let failure = pay("dearer", 4_500_000).expect_err("it passed for paid");
    assert!(failure.is_in_doubt() && failure.reason().contains("another input"), "{failure}");
}

#[test]
fn a_listed_id_that_comes_with_another_input_is_not_given_the_first_ones_answer() {
    let new = lose_and_restore(stage::start(shop(), Settings::default()), "orders/order", &["same", "dearer"]);
    assert_only_the_same_price_is_paid(new, ORDER);
}

#[test]
fn nor_is_a_run_that_was_in_the_backup_and_takes_another_course() {
    let mut old = stage::start(shop(), Settings::default());
    ["same", "dearer"].into_iter().for_each(|id| drop(Role(ORDER, id).start(&mut old, &())));
    assert_only_the_same_price_is_paid(lose_and_restore(old, "orders/order", &["same", "dearer"]), ORDER);
}

#[test]
fn nor_a_child_that_pays_for_it() {
    let new = lose_and_restore(stage::start(shop(), Settings::default()), "orders/gift", &["same", "dearer"]);
    assert_only_the_same_price_is_paid(new, GIFT);
}

#[test]
fn nor_an_id_after_a_second_restore() {
    let mut first = lose_and_restore(stage::start(shop(), Settings::default()), "orders/order", &["same"]);
    first.run_for(3 * SECOND);
    assert_only_the_same_price_is_paid(lose_and_restore(first, "orders/order", &["same", "dearer"]), ORDER);
}
