//! The clients of a chaos run. They arrive at a steady rate whatever the cluster does, and have various habits.

use std::{
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};

use futures_util::{StreamExt, stream};
use rand::RngExt;
use rand_distr::Exp1;
use tokio::{
    sync::watch,
    task::JoinSet,
    time::{Instant, MissedTickBehavior},
};

use super::witness::{WAIT, Witness};
use crate::{
    check::record::{Ask, Got},
    contract::Status,
};

/// Past this many clients at once, new ones stay away.
const MOST_CLIENTS: usize = 50_000;
const INSPECT_EVERY: Duration = Duration::from_millis(200);

pub struct Crowd {
    witness: Arc<Witness>,
    arrived: Arc<AtomicUsize>,
    closing: watch::Sender<bool>,
    arrivals: JoinSet<()>,
    _inspector: JoinSet<()>,
}

impl Crowd {
    pub fn gather(witness: Arc<Witness>, rate: f64) -> Crowd {
        let (arrived, closing) = (Arc::<AtomicUsize>::default(), watch::Sender::new(false));
        let (mut arrivals, mut inspector) = (JoinSet::new(), JoinSet::new());
        arrivals.spawn(arrive(witness.clone(), rate, arrived.clone(), closing.subscribe()));
        inspector.spawn(inspect(witness.clone()));
        Crowd { witness, arrived, closing, arrivals, _inspector: inspector }
    }

    /// The number of the next checkout.
    pub fn arrived(&self) -> usize {
        self.arrived.load(Relaxed)
    }

    /// Lets no more in, and returns once each client has its outcome.
    pub async fn disperse(&mut self) {
        self.closing.send_replace(true);
        while self.arrivals.join_next().await.is_some() {}
    }

    /// Asks after every checkout once more, to catch an outcome that a later fault undid.
    pub async fn call_the_roll(&self) {
        let look = |number| self.witness.ask_until(Ask::Get(number), is_answer);
        stream::iter(0..self.arrived()).for_each_concurrent(64, look).await;
    }
}

async fn arrive(witness: Arc<Witness>, rate: f64, arrived: Arc<AtomicUsize>, closing: watch::Receiver<bool>) {
    let (mut clients, mut due) = (JoinSet::new(), Instant::now());
    while !*closing.borrow() {
        due += Duration::from_secs_f64(rand::rng().sample::<f64, _>(Exp1) / rate);
        tokio::time::sleep_until(due).await;
        while clients.try_join_next().is_some() {}
        if clients.len() < MOST_CLIENTS {
            let number = arrived.fetch_add(1, Relaxed);
            clients.spawn(check_out(witness.clone(), number, closing.clone()));
            clients.spawn(browse(witness.clone(), number));
        }
    }
    clients.join_all().await;
}

/// Each retry goes to another ingress.
async fn check_out(witness: Arc<Witness>, number: usize, mut closing: watch::Receiver<bool>) {
    let put = || witness.ask_until(Ask::Put(number), is_outcome);
    match number % 10 {
        // These two never send again once acknowledged, so the cluster must finish the checkout by itself.
        0 | 1 => {
            witness.ask_until(Ask::Detach(number), is_answer).await;
            if number % 10 == 1 {
                closing.wait_for(|&closing| closing).await.ok();
            }
            witness.ask_until(Ask::Get(number), is_outcome).await;
        }
        2 => _ = tokio::join!(put(), put()),
        3 => {
            witness.ask(Ask::Put(number), Duration::from_millis(rand::random_range(1..20))).await;
            witness.ask(Ask::Get(number), WAIT).await;
            put().await;
        }
        4 => {
            witness.ask_until(Ask::Detach(number), is_answer).await;
            tokio::join!(witness.ask(Ask::PutAnother(number), WAIT), put());
        }
        5 => {
            put().await;
            tokio::join!(witness.ask(Ask::Get(number), WAIT), witness.ask(Ask::Put(number), WAIT));
        }
        _ => put().await,
    }
}

/// Now and then, reads something that this checkout is about to change.
async fn browse(witness: Arc<Witness>, number: usize) {
    let order = witness.order(number);
    let mut stocked =
        order.holds().map(|(_, item, _)| item).filter(|&item| witness.workload.inventory[item].is_stocked());
    let ask =
        if order.points > 0 { Some(Ask::Traveler(order.traveler)) } else { stocked.nth(number % 9).map(Ask::Item) };
    if let Some(ask) = ask {
        tokio::time::sleep(Duration::from_millis(rand::random_range(0..10))).await;
        witness.ask(ask, WAIT).await;
    }
}

async fn inspect(witness: Arc<Witness>) {
    let mut ticks = tokio::time::interval(INSPECT_EVERY);
    ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
    loop {
        ticks.tick().await;
        witness.ask(Ask::Cluster, Duration::from_secs(1)).await;
    }
}

pub fn is_answer(got: &Got) -> bool {
    !matches!(got, Got::Retryable | Got::Nothing(_))
}

/// A wrong answer is final too: the record has it, and the client need not go on.
fn is_outcome(got: &Got) -> bool {
    is_answer(got) && !matches!(got, Got::Checkout(reply) if reply.status == Status::Running)
}
