//! The undo of a chain that timed out takes back that chain, and not the try that follows it.

use std::time::Duration;

use tidewater_protocol::{Application, Failure, Flow, Handler, Retry, SECOND, Settings, Table, Workflow};

use crate::{
    bank::{Bank, CHARGE},
    stage::{self, Role},
};

static BOOKING: Workflow<(), ()> = Workflow::new("home", "booking");
const ADA: Role<(), ()> = Role(BOOKING, "ada");
const PATIENCE: Duration = Duration::from_secs(2);

static ROOMS: Table<u32> = Table::new("rooms");
static HOLD: Handler<u32, u32> = Handler::new("hotel", "hold", |state, price| {
    state.put(&ROOMS, state.key(), &price);
    Ok(price)
});
static FREE: Handler<u32, ()> = Handler::new("hotel", "free", |state, _| {
    state.delete(&ROOMS, state.key());
    Ok(())
});

fn build<F: Future<Output = Result<(), Failure>> + 'static>(code: fn(Flow, ()) -> F) -> Application {
    Application::new().workflow(&BOOKING, code).handler(&HOLD).handler(&FREE).effect(&CHARGE, Bank::default())
}

async fn hold_patiently(flow: Flow, (): ()) -> Result<(), Failure> {
    flow.sleep(PATIENCE).await?;
    flow.retry(Retry::default(), || async {
        let held = flow.timeout(PATIENCE, flow.call(&HOLD, "ada", &100).undo_with(&FREE)).await?;
        held.map(drop).ok_or_else(|| Failure::retryable("the hotel is slow"))
    })
    .await
}

/// The rooms that a booking which has succeeded holds, if the hotel was away for so many seconds.
fn rooms_after_an_outage(seconds: u64) -> Vec<String> {
    let mut cluster = stage::start(build(hold_patiently), Settings::default());
    cluster.run_for(3 * SECOND);
    ADA.start(&mut cluster, &());
    let hotel = cluster.layout().shard(cluster.layout().shard_of("hotel", "ada").unwrap()).founders.clone();
    hotel.iter().for_each(|&node| cluster.crash(node));
    cluster.run_for(seconds * SECOND);
    hotel.iter().for_each(|&node| cluster.restart(node));
    assert_eq!(ADA.result(&mut cluster), Ok(()));
    cluster.table("hotel", &ROOMS).unwrap().into_keys().collect()
}

#[test]
fn a_hold_that_is_tried_again_after_a_timeout_is_not_freed_by_the_undo_of_the_first_try() {
    for seconds in [4, 5, 9] {
        assert_eq!(rooms_after_an_outage(seconds), ["ada"], "after {seconds} s");
    }
}

#[test]
fn control_a_hold_that_did_not_time_out_stands() {
    assert_eq!(rooms_after_an_outage(0), ["ada"]);
}

/// The first try holds a room at once, and then waits ten seconds for the bank.
async fn fall_back(flow: Flow, key: &str) -> Result<(), Failure> {
    let prepaid = flow.call(&HOLD, "ada", &100).undo_with(&FREE).then(&CHARGE, "ada");
    if flow.timeout(PATIENCE, prepaid).await?.is_none() {
        flow.call(&HOLD, key, &120).await?;
    }
    Ok(())
}

/// The rooms that are held after five seconds and at the end, with a power cut in between.
fn rooms_with_a_slow_bank(first: Application, then: Application) -> [Vec<(String, u32)>; 2] {
    let mut cluster = stage::start(first, Settings::default());
    cluster.run_for(3 * SECOND);
    cluster.delay_outside(10 * SECOND);
    ADA.start(&mut cluster, &());
    cluster.run_for(5 * SECOND);
    let meanwhile = cluster.table("hotel", &ROOMS).unwrap();
    cluster.deploy(then);
    stage::cut_power(&mut cluster);
    assert_eq!(ADA.result(&mut cluster), Ok(()));
    [meanwhile, cluster.table("hotel", &ROOMS).unwrap()].map(|rooms| rooms.into_iter().collect())
}

#[test]
fn a_fallback_for_the_same_key_waits_until_the_loser_is_undone() {
    let shop = || build(|flow, ()| fall_back(flow, "ada"));
    assert_eq!(rooms_with_a_slow_bank(shop(), shop()), [[("ada".into(), 100)], [("ada".into(), 120)]]);
}

#[test]
fn control_a_fallback_for_another_key_does_not_wait_for_the_loser() {
    let shop = || build(|flow, ()| fall_back(flow, "annex"));
    let [meanwhile, at_last] = rooms_with_a_slow_bank(shop(), shop());
    assert_eq!(meanwhile, [("ada".into(), 100), ("annex".into(), 120)]);
    assert_eq!(at_last, [("annex".into(), 120)]);
}

#[test]
fn a_fallback_that_an_earlier_build_has_sent_is_not_undone_with_the_loser() {
    // Asking this first keeps the run off the runtime's patch, as a build that lacked it did.
    let earlier = build(|flow, ()| (flow.was_patched("tidewater: losers are undone"), fall_back(flow, "ada")).1);
    let rooms = rooms_with_a_slow_bank(earlier, build(|flow, ()| fall_back(flow, "ada")));
    assert_eq!(rooms, [[("ada".into(), 120)], [("ada".into(), 120)]]);
}
