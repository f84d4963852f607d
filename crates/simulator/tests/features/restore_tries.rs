//! One invoice is tried several times, by a run, its children and its successors, and a restore is given the bank's whole
//! log. A try from before the backup lends its key to no other, and each lost try is repeated under its own.

use std::sync::{Arc, Mutex};

use serde::{Deserialize, Serialize};
use tidewater_protocol::{
    Application, Effect, Failure, Flow, Growth, Idempotent, ListedCall, MILLISECOND, Micros, NodeId, Response, SECOND,
    Settings, Signal, Unclear, Until, Workflow,
};
use tidewater_simulator::{Blueprint, Cluster};

use crate::stage::{self, Role};

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
enum Order {
    Try,
    TryByAChild,
    /// The child sleeps for good after its try.
    TryByASleeper,
    Continue,
    Split,
}

use Order::{Continue, Split, Try, TryByAChild, TryByASleeper};

static DUN: Workflow<(), ()> = Workflow::new("home", "dun");
static CLERK: Workflow<bool, ()> = Workflow::new("home", "clerk");
static ORDER: Signal<(String, Order)> = Signal::new("order");
static PAY: Effect<u32, bool, ()> =
    Effect::new("bank", "pay", |_, _, is_paid| is_paid.then_some(()).ok_or_else(|| Failure::new("declined")));
const INVOICE: u32 = 7;
const IDS: [&str; 4] = ["ada", "bob", "cy", "di"];

async fn dun(flow: Flow, (): ()) -> Result<(), Failure> {
    loop {
        let (name, order) = flow.signal(&ORDER).await?;
        let child = format!("{} {name}", flow.id());
        match order {
            Try if flow.call(&PAY, flow.id(), &INVOICE).await.is_ok() => return Ok(()),
            TryByAChild if flow.child(&CLERK, &child, &false).await.is_ok() => return Ok(()),
            TryByASleeper => flow.spawn(&CLERK, &child, &true).await?,
            Continue => return flow.continue_as(&DUN, &()).await,
            _ => {}
        }
    }
}

async fn clerk(flow: Flow, sleeps: bool) -> Result<(), Failure> {
    let paid = flow.call(&PAY, flow.id(), &INVOICE).await;
    if sleeps {
        flow.signal(&ORDER).await?;
    }
    paid
}

/// It declines every key but the one that comes after so many others.
#[derive(Clone)]
struct Bank {
    keys: Arc<Mutex<Vec<String>>>,
    declines: usize,
}

impl Idempotent<u32, bool> for Bank {
    async fn call(&self, key: String, _: u32) -> Result<bool, Unclear> {
        let mut keys = self.keys.lock().unwrap();
        if !keys.contains(&key) {
            keys.push(key.clone());
        }
        Ok(keys.get(self.declines) == Some(&key))
    }
}

struct Story {
    id: &'static str,
    pause: Micros,
    bank: Bank,
    cluster: Cluster,
    orders: usize,
}

impl Story {
    fn application(bank: &Bank) -> Application {
        Application::new().workflow(&DUN, dun).workflow(&CLERK, clerk).idempotent_effect(&PAY, bank.clone())
    }

    fn new(id: &'static str, pause: Micros, declines: usize) -> Story {
        let bank = Bank { keys: Arc::default(), declines };
        let mut cluster = stage::start(Story::application(&bank), Settings::default());
        Role(DUN, id).start(&mut cluster, &());
        Story { id, pause, bank, cluster, orders: 0 }
    }

    fn give(&mut self, orders: &[Order]) {
        for &order in orders {
            let (cluster, name) = (&mut self.cluster, self.orders.to_string());
            if order == Split {
                cluster.grow(&Growth { shards: [("home".into(), 2)].into(), ..Growth::default() }, NodeId(0)).unwrap();
                cluster.run_for(5 * SECOND);
            }
            cluster.insist(&DUN.signal(cluster.layout(), self.id, &ORDER, &name, &(name.clone(), order))).unwrap();
            cluster.run_for(self.pause);
            self.orders += 1;
        }
    }

    fn restore_after_losing(&mut self, lost: &[Order]) {
        let (backup, orders) = (self.cluster.back_up(|_| ()).unwrap(), self.orders);
        self.give(lost);
        let keys = self.bank.keys.lock().unwrap().clone();
        let mut restoration = self.cluster.restoration(&backup, keys.iter().map(String::as_str));
        for key in &keys {
            let call = ListedCall { effect: "bank/pay", input: "7", identity: Some("7"), key: Some(key) };
            restoration.list_call(("home/dun", self.id), call).unwrap();
        }
        let blueprint = stage::blueprint(Story::application(&self.bank), Settings::default());
        let blueprint = Blueprint { layout: self.cluster.layout().clone(), ..blueprint };
        (self.cluster, self.orders) = (Cluster::restore(blueprint, &backup, &restoration), orders);
    }

    fn assert_is_paid(mut self) {
        let ending = self.cluster.insist(&DUN.look(self.cluster.layout(), self.id, Until::Accepted)).unwrap();
        assert!(matches!(ending, Response::Ended { outcome: Ok(_), .. }), "{} is not paid: {ending:?}", self.id);
        assert_eq!(self.bank.keys.lock().unwrap().len(), self.bank.declines + 1);
    }
}

/// Only the last try is approved. With the longer pause, runs are evicted and services forget their steps.
fn last_try_is_approved([before, lost, after]: [&[Order]; 3]) {
    let tries = before.iter().chain(after).filter(|order| !matches!(order, Continue | Split)).count();
    for (id, pause) in IDS.into_iter().flat_map(|id| [(id, 200 * MILLISECOND), (id, 6 * SECOND)]) {
        println!("{before:?}, {lost:?} is lost, {after:?}, with pauses of {pause}");
        let mut story = Story::new(id, pause, tries - 1);
        story.give(before);
        story.restore_after_losing(lost);
        story.give(after);
        story.assert_is_paid();
    }
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn a_childs_refusal_from_before_the_backup_is_not_given_to_a_new_try() {
    for earlier in [TryByAChild, TryByASleeper] {
        last_try_is_approved([&[earlier], &[], &[TryByAChild]]);
        last_try_is_approved([&[earlier], &[Try], &[Try]]);
    }
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn a_refusal_from_before_a_split_is_not_given_to_a_new_try() {
    last_try_is_approved([&[Try, Continue, Split, Try, Continue], &[], &[Try]]);
    last_try_is_approved([&[Continue, Split, Try, Continue, Continue], &[], &[Try]]);
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn lost_tries_of_children_are_repeated_each_under_its_own_key() {
    last_try_is_approved([&[], &[TryByAChild; 2], &[TryByAChild; 2]]);
    last_try_is_approved([&[TryByAChild], &[TryByAChild], &[TryByAChild; 2]]);
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn a_second_restore_tells_the_first_ones_lost_tries_from_older_ones() {
    let mut story = Story::new("ada", 6 * SECOND, 1);
    story.give(&[TryByAChild]);
    story.restore_after_losing(&[TryByAChild]);
    story.cluster.run_for(3 * SECOND);
    story.restore_after_losing(&[]);
    story.give(&[TryByAChild]);
    story.assert_is_paid();
}
