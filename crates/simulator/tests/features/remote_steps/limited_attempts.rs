//! An effect keeps to its attempts while builds that cannot record its answer come and go.

use super::{Verb::*, *};

struct Limited(Gateway, u32);

impl Idempotent<Order, i64> for Limited {
    async fn call(&self, key: String, order: Order) -> Result<i64, Unclear> {
        Idempotent::call(&self.0, key, order).await
    }

    fn attempts(&self) -> Option<u32> {
        Some(self.1)
    }
}

/// It would round the balance.
static OLD_MAIL: Effect<Order, i64, i64> = Effect::new("shop", "mail", |state, order, amount| {
    state.get(&Table::<f64>::new("balances"), &order.key);
    Ok(amount)
});

fn start_worker(shop: &mut Shop, build: &'static str, attempts: u32) {
    let mail = if build == "old" { &OLD_MAIL } else { &MAIL };
    let code = Application::new().handler(&SERVE).idempotent_effect(mail, Limited(shop.gateway.clone(), attempts));
    let code = code.workflow(&RUN, run).workflow(&DESK_RUN, run).handler(&NUMBER);
    shop.deploy(code);
    shop.start_worker(build);
    shop.run_for(20 * SECOND);
}

fn calls(shop: &Shop) -> usize {
    shop.gateway.0.lock().unwrap().mail_keys.len()
}

fn answered_in_the_old_build(attempts: u32) -> (Shop, Run) {
    let mut shop = Shop::with_workers(0);
    start_worker(&mut shop, "old", attempts);
    // Simulated nodes take an effect's limits from the build that they start with.
    [Cluster::crash, Cluster::restart].into_iter().for_each(|act| shop.for_replicas_of("shop", act));
    shop.run_for(5 * SECOND);
    shop.serve(order(Overwrite, i64::MAX / 2)).unwrap();
    let run = shop.start(order(Mail, 7));
    shop.run_for(30 * SECOND);
    assert!(shop.why_paused(&run).contains("fits no worker"));
    assert_eq!(calls(&shop), 1);
    (shop, run)
}

#[test]
fn an_answer_that_cannot_be_recorded_is_asked_for_again_only_by_another_build() {
    let (mut shop, run) = answered_in_the_old_build(2);
    start_worker(&mut shop, "new", 2);
    assert_eq!((shop.end(&run), calls(&shop)), (Ok(7), 2));
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn a_last_attempt_whose_answer_cannot_be_recorded_pauses_its_run_and_a_kill_gives_the_answer() {
    let (mut shop, run) = answered_in_the_old_build(1);
    let old = shop.workers()[0];
    start_worker(&mut shop, "new", 1);
    shop.drain_worker(old);
    shop.run_for(30 * SECOND);
    assert!(shop.why_paused(&run).contains("Deploy more `attempts`"));
    assert!(shop.kill_run(&run).reason().contains("the outside answered 7"));
    assert_eq!(calls(&shop), 1);
}

/// The leader sees just the same if the new build would take this answer for another amount.
#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
#[should_panic(expected = "the deploy has left the run paused")] // Known issue: journal/bugs/unfit-record-repeats-call.md
fn a_last_attempts_answer_is_recorded_by_a_new_build_that_reads_it_alike() {
    let (mut shop, run) = answered_in_the_old_build(1);
    let old = shop.workers()[0];
    start_worker(&mut shop, "new", 1);
    shop.drain_worker(old);
    shop.run_for(30 * SECOND);
    let look = RUN.look(shop.layout(), &run.0, Until::Accepted);
    assert_ne!(shop.insist(&look), Ok(Response::Running), "the deploy has left the run paused");
    assert_eq!((shop.end(&run), calls(&shop)), (Ok(7), 1));
}
