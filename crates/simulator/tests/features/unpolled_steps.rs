//! An undo is not overtaken by a step, a child or a retry that the code had built and not yet polled.

use std::{pin::Pin, time::Duration};

use futures_util::{StreamExt, stream};
use tidewater_protocol::{Application, Failure, Flow, Handler, Retry, SECOND, Settings, Table, Workflow};
use tidewater_simulator::Cluster;

use crate::stage::{self, Role};

/// How the items are held, and whether the run compensates as soon as it meets a bad one.
type Order = (String, bool);
static ORDER: Workflow<Order, ()> = Workflow::new("home", "order");
const ADA: Role<Order, ()> = Role(Workflow::new("home", "order"), "ada");
static CLERK: Workflow<String, bool> = Workflow::new("home", "clerk");

static HELD: Table<()> = Table::new("held");
static HOLD: Handler<String, bool> = Handler::new("depot", "hold", |state, item| {
    state.put(&HELD, &item, &());
    Ok(item != "2")
});
static FREE: Handler<String, ()> = Handler::new("depot", "free", |state, item| {
    state.delete(&HELD, &item);
    Ok(())
});

type Hold<'a> = Pin<Box<dyn Future<Output = Result<bool, Failure>> + 'a>>;

fn hold<'a>(flow: &'a Flow, how: &str, item: &'a String) -> Hold<'a> {
    flow.undo_with(&FREE, item, item);
    match how {
        "call" => flow.call(&HOLD, item, item).into_future(),
        "child" => Box::pin(flow.child(&CLERK, item, item)),
        _ => Box::pin(flow.retry(Retry::default(), || flow.call(&HOLD, item, item))),
    }
}

/// Six items, four at a time, each with its undo named first. It lets the stream end, whatever it meets.
async fn order(flow: Flow, (how, compensates_at_once): Order) -> Result<(), Failure> {
    let items: Vec<_> = (0..6).map(|item| item.to_string()).collect();
    let (mut holds, mut is_good) = (stream::iter(&items).map(|item| hold(&flow, &how, item)).buffer_unordered(4), true);
    while let Some(held) = holds.next().await {
        flow.sleep(Duration::from_secs(1)).await?;
        if held == Ok(false) && compensates_at_once {
            flow.compensate().await?;
        }
        is_good &= held == Ok(true);
    }
    if is_good { Ok(()) } else { Err(Failure::new("a bad item")) }
}

fn build<F: Future<Output = Result<(), Failure>> + 'static>(code: fn(Flow, Order) -> F) -> Application {
    let clerk = |flow: Flow, item: String| async move { flow.call(&HOLD, &item, &item).await };
    Application::new().workflow(&ORDER, code).workflow(&CLERK, clerk).handler(&HOLD).handler(&FREE)
}

fn left_held(cluster: &mut Cluster, failure: Failure) -> Vec<String> {
    assert_eq!(ADA.result(cluster), Err(failure));
    cluster.table("depot", &HELD).unwrap().into_keys().collect()
}

#[track_caller]
fn assert_nothing_stays_held(how: &str, compensates_at_once: bool) {
    let mut cluster = stage::start(build(order), Settings::default());
    ADA.start(&mut cluster, &(how.into(), compensates_at_once));
    assert_eq!(left_held(&mut cluster, Failure::new("a bad item")), [""; 0], "they ran after their undos");
}

#[test]
fn an_undo_does_not_overtake_a_step_that_a_stream_has_taken_in_and_not_yet_polled() {
    assert_nothing_stays_held("call", true);
}

#[test]
fn an_undo_does_not_overtake_a_child_that_a_stream_has_taken_in_and_not_yet_polled() {
    assert_nothing_stays_held("child", true);
}

#[test]
fn an_undo_does_not_overtake_a_retry_that_a_stream_has_taken_in_and_not_yet_polled() {
    assert_nothing_stays_held("retry", true);
}

#[test]
fn undos_that_run_once_a_stream_has_ended_leave_nothing_held() {
    assert_nothing_stays_held("call", false);
}

#[test]
fn a_run_that_sent_a_step_after_its_undo_under_an_earlier_build_still_replays() {
    // Asking this first keeps the run off the runtime's patch, as a build that lacked it did.
    let earlier = |flow: Flow, input| (flow.was_patched("tidewater: no step after its undo"), order(flow, input)).1;
    let mut cluster = stage::start(build(earlier), Settings::default());
    ADA.start(&mut cluster, &("call".into(), true));
    cluster.run_for(5 * SECOND);
    cluster.deploy(build(order));
    stage::cut_power(&mut cluster);
    let reason = "a bad item. May have acted after their undos (2): step 10 `depot/hold`, step 11 `depot/hold`.";
    assert_eq!(left_held(&mut cluster, Failure::in_doubt(reason)), ["4", "5"]);
}
