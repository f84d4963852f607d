//! Permits take none of the room that a run has for its own work.

use std::time::Duration;

use tidewater_protocol::{
    Application, Failure, Flow, Handler, Limit, Limiter, Retry, RunState, SECOND, Settings, Table, Workflow,
};
use tidewater_simulator::Cluster;

use crate::stage::{self, Role};

/// Makes so many hundreds of limited steps, and then sleeps for a minute.
static NEWSLETTER: Workflow<usize, ()> = Workflow::new("home", "newsletter");
/// Fills all but 50 lines of its journal, and then knocks until the door is open.
static VISITOR: Workflow<(), ()> = Workflow::new("home", "visitor");
static PORTER: Workflow<(), ()> = Workflow::new("home", "porter");
/// Takes one permit after another, without end.
static HOARDER: Workflow<(), ()> = Workflow::new("home", "hoarder");
/// Offers a large parcel, without end.
static COURIER: Workflow<(), ()> = Workflow::new("home", "courier");
static TENANTS: Limiter = Limiter::new("post", "tenants", Limit::concurrency(1));

static DOORS: Table<()> = Table::new("doors");
static MAIL: Handler<(), ()> = Handler::new("post", "mail", |_, ()| Ok(()));
static WALK: Handler<(), ()> = Handler::new("post", "walk", |_, ()| Ok(()));
static KNOCK: Handler<(), ()> =
    Handler::new("post", "knock", |state, ()| state.get(&DOORS, state.key()).ok_or(Failure::retryable("it is shut")));
static DELIVER: Handler<String, ()> = Handler::new("post", "deliver", |_, _| Err(Failure::retryable("nobody is in")));
static OPEN: Handler<(), ()> = Handler::new("post", "open", |state, ()| {
    state.put(&DOORS, state.key(), &());
    Ok(())
});

async fn repeat(flow: &Flow, step: &'static Handler<(), ()>, pages: usize, readers: usize) {
    for _ in 0..pages {
        flow.join_all((0..readers).map(|reader| flow.call(step, &reader.to_string(), &()))).await;
    }
}

async fn newsletter(flow: Flow, pages: usize) -> Result<(), Failure> {
    repeat(&flow, &MAIL, pages, 100).await;
    flow.sleep(Duration::from_secs(60)).await
}

async fn visitor(flow: Flow, (): ()) -> Result<(), Failure> {
    repeat(&flow, &WALK, 199, 50).await;
    let pause = Duration::from_millis(100);
    let retry = Retry { first_pause: pause, longest_pause: pause, ..Retry::forever() };
    flow.retry(retry, || flow.call(&KNOCK, "door", &())).await
}

async fn courier(flow: Flow, (): ()) -> Result<(), Failure> {
    let parcel = "x".repeat(900_000);
    flow.retry(Retry::forever(), || flow.call(&DELIVER, "door", &parcel)).await
}

async fn hoarder(flow: Flow, (): ()) -> Result<(), Failure> {
    loop {
        drop(flow.acquire(&TENANTS, "").await?);
    }
}

fn start() -> Cluster {
    start_with(Limit::concurrency(1))
}

fn start_with(on_knocks: Limit) -> Cluster {
    let workflows = Application::new().workflow(&NEWSLETTER, newsletter).workflow(&VISITOR, visitor);
    let workflows = workflows.workflow(&HOARDER, hoarder);
    let workflows = workflows.workflow(&PORTER, |flow, ()| async move { flow.call(&OPEN, "door", &()).await });
    let steps = workflows.handler(&MAIL).handler(&WALK).handler(&KNOCK).handler(&OPEN).limiter(&TENANTS);
    let limited = steps.limit_step(&MAIL, Limit::concurrency(50)).limit_step(&KNOCK, on_knocks);
    stage::start(limited, Settings::default())
}

#[test]
fn a_run_of_limited_steps_has_a_whole_journal_also_after_a_replay() {
    let (mut cluster, fits) = (start(), Role(NEWSLETTER, "fits"));
    fits.start(&mut cluster, &99);
    cluster.run_for(40 * SECOND);
    assert!(fits.describe(&mut cluster).journal.len() > 10_000);
    stage::cut_power(&mut cluster);
    cluster.run_for(60 * SECOND);
    assert_eq!(fits.result(&mut cluster), Ok(()));
}

#[test]
fn a_run_of_too_many_limited_steps_or_permits_still_fails() {
    let (mut cluster, too_long, hoarder) = (start(), Role(NEWSLETTER, "too long"), Role(HOARDER, "hoarder"));
    too_long.start(&mut cluster, &101);
    hoarder.start(&mut cluster, &());
    cluster.run_for(100 * SECOND);
    assert!(too_long.result(&mut cluster).unwrap_err().is_over_limit());
    assert!(hoarder.result(&mut cluster).unwrap_err().is_over_limit());
}

#[test]
fn retries_that_compete_for_a_permit_do_not_fill_their_journals() {
    let (mut cluster, visitors) = (start(), ["ada", "bob"].map(|id| Role(VISITOR, id)));
    visitors.iter().for_each(|visitor| drop(visitor.start(&mut cluster, &())));
    cluster.run_for(60 * SECOND);
    stage::cut_power(&mut cluster);
    cluster.run_for(10 * SECOND);
    for visitor in &visitors {
        assert!(!matches!(visitor.describe(&mut cluster).state, RunState::Paused { .. }));
    }
    Role(PORTER, "porter").start(&mut cluster, &());
    assert_eq!(visitors.map(|visitor| visitor.result(&mut cluster)), [Ok(()), Ok(())]);
}

#[test]
fn tries_take_a_permit_each_from_a_long_period_and_after_a_thousand_are_a_minute_apart() {
    let (mut cluster, visitor) = (start_with(Limit::rate(5_000, Duration::from_secs(120))), Role(VISITOR, "ada"));
    let knocks = |cluster: &Cluster| stage::points_of(cluster, KNOCK.id()).len();
    visitor.start(&mut cluster, &());
    cluster.run_for(150 * SECOND);
    let before = knocks(&cluster);
    cluster.run_for(120 * SECOND);
    assert!(before > 1_000);
    assert_eq!(knocks(&cluster), before + 2);
    Role(PORTER, "porter").start(&mut cluster, &());
    cluster.run_for(120 * SECOND);
    assert_eq!(visitor.result(&mut cluster), Ok(()));
}

#[test]
#[should_panic(expected = "the tries pass the rate")] // Known issue: journal/bugs/tries-in-place-share-a-permit.md
fn tries_in_place_keep_to_a_rate_once_the_journal_can_spare_no_more() {
    let application = Application::new().workflow(&COURIER, courier).handler(&DELIVER);
    let limited = application.limit_step(&DELIVER, Limit::rate(4, Duration::from_secs(240)));
    let mut cluster = stage::start(limited, Settings::default());
    Role(COURIER, "ada").start(&mut cluster, &());
    cluster.run_for(230 * SECOND);
    assert!(stage::points_of(&cluster, DELIVER.id()).len() <= 4, "the tries pass the rate");
}
