//! A run that wants too much fails alone, with a reason, and undoes its steps.

use std::{future::poll_fn, task::Poll, time::Duration};

use tidewater_protocol::{
    Application, Effect, Failure, Flow, Handler, Idempotent, MILLISECOND, Request, Response, Retry, RunOrder, SECOND,
    Settings, ShardId, ShardRequest, Signal, Unclear, Until, Workflow, codec, history::Search,
};
use tidewater_simulator::{Cluster, check};

use crate::{
    errands::{HOLD, HOLDS, RELEASE},
    stage::{self, Role},
};

const MEGABYTE: usize = 1_000_000;
const HOME: ShardId = ShardId(1);
const DESK: ShardId = ShardId(2);

static GREEDY: Workflow<String, String> = Workflow::new("home", "greedy");
static STUBBORN: Workflow<String, String> = Workflow::new("home", "stubborn");
static BOOKER: Workflow<(), String> = Workflow::new("home", "booker");
static READER: Workflow<String, String> = Workflow::new("home", "reader");

static GO: Signal<()> = Signal::new("go");

static PAGE: Handler<usize, String> = Handler::new("desk", "page", |_, bytes| Ok(text(bytes)));
static EDIT: Handler<String, String> = Handler::new("desk", "edit", |_, page| Ok(page));
static FILE: Handler<String, ()> = Handler::new("desk", "file", |_, _| Ok(()));
static ECHO: Handler<u8, u8> = Handler::new("desk", "echo", |_, number| Ok(number));
static COMPLAIN: Handler<(), ()> = Handler::new("desk", "complain", |_, ()| Err(Failure::new("é".repeat(MEGABYTE))));
static FETCH: Effect<String, (), String> = Effect::new("desk", "fetch", |_, _, ()| Ok(text(MEGABYTE)));

struct Library;

impl Idempotent<String, ()> for Library {
    async fn call(&self, _: String, _: String) -> Result<(), Unclear> {
        Ok(())
    }
}

fn text(bytes: usize) -> String {
    "x".repeat(bytes)
}

/// Holds something, and then asks for too much. It ignores failures wherever it could be given one.
async fn greedy(flow: Flow, wish: String) -> Result<String, Failure> {
    flow.call(&HOLD, "key", &flow.id().into()).undo_with(&RELEASE).await?;
    match wish.as_str() {
        "output" => return Ok(text(2 * MEGABYTE)),
        "failure" => flow.call(&COMPLAIN, "key", &()).await?,
        "result" => _ = flow.call(&PAGE, "key", &(2 * MEGABYTE)).await?,
        "step" => _ = flow.call(&FILE, "key", &text(2 * MEGABYTE)).await,
        "effect" => _ = flow.call(&FETCH, "key", &text(2 * MEGABYTE)).await,
        "child" => _ = flow.child(&READER, "child", &text(2 * MEGABYTE)).await,
        "spawn" => _ = flow.spawn(&READER, &text(2 * MEGABYTE), &text(1)).await,
        "undo" => flow.undo_with(&FILE, "key", &text(2 * MEGABYTE)),
        "chain" => _ = (0..101).fold(flow.chain(&0), |chain, _| chain.then(&ECHO, "key")).await,
        "pages" => loop {
            _ = flow.call(&PAGE, "key", &MEGABYTE).await;
        },
        "files" => loop {
            _ = flow.call(&FILE, "key", &text(MEGABYTE)).await;
        },
        "timers" => loop {
            _ = flow.sleep(Duration::ZERO).await;
        },
        "pages at once" => _ = flow.join_all((0..5_000).map(|_| flow.call(&PAGE, "key", &(MEGABYTE / 4)))).await,
        "holds at once" => _ = flow.join_all((0..6_000).map(|number| hold_and_say_so(&flow, number))).await,
        "bookings at once" => {
            let bookings = flow.join_all((0..20).map(|number| book_and_say_so(&flow, number)));
            _ = flow.join(bookings, flow.child(&STUBBORN, "waits until it is cancelled", &"join".into())).await;
        }
        "echoes at once" => _ = flow.join_all((0..1_000).map(|_| flow.call(&ECHO, "key", &0))).await,
        "fetch" => _ = flow.call(&FETCH, "key", &text(1)).await,
        "edits" => loop {
            _ = edit_ten_times(&flow).await;
        },
        "edits at once" => _ = flow.join_all((0..200).map(|_| edit_ten_times(&flow))).await,
        "timers beside a call" => {
            let ticking = async { while flow.sleep(Duration::ZERO).await.is_ok() {} };
            _ = flow.race(flow.call(&FETCH, "key", &text(1)), ticking).await;
        }
        "nest" => {
            let (flow, habit) = (&flow, &"signal".to_owned());
            let child = |number: u32| async move { flow.child(&STUBBORN, &number.to_string(), habit).await };
            let row = |row: u32| flow.join_all((0..40).map(move |column| child(40 * row + column)));
            _ = flow.join_all((0..40).map(row)).await;
        }
        other => panic!("no such wish: {other}"),
    }
    Ok("granted".into())
}

async fn edit_ten_times(flow: &Flow) -> Result<(), Failure> {
    let edited = (0..10).fold(flow.call(&PAGE, "key", &(MEGABYTE / 2)), |chain, _| chain.then(&EDIT, "key"));
    edited.then(&FILE, "key").await
}

/// Once it is cancelled, tries for ever something that is over at once.
async fn stubborn(flow: Flow, habit: String) -> Result<String, Failure> {
    flow.call(&HOLD, "key", &flow.id().into()).undo_with(&RELEASE).await?;
    _ = flow.signal(&GO).await;
    for _ in 0..1_000_000 {
        match habit.as_str() {
            "signal" => _ = flow.signal(&GO).await,
            "sleep" => _ = flow.sleep(Duration::ZERO).await,
            "step" => _ = flow.call(&ECHO, "key", &0).await,
            "empty chain" => _ = flow.chain(&0).await,
            "child" => _ = flow.child(&READER, "child", &text(1)).await,
            "spawn" => _ = flow.spawn(&READER, "child", &text(1)).await,
            "compensate" => _ = flow.compensate().await,
            "join" => _ = flow.join(async {}, async {}).await,
            "join all" => _ = flow.join_all([async {}]).await,
            "race" => _ = flow.race(async {}, async {}).await,
            "retry" => _ = flow.retry(Retry::default(), || async { flow.check_cancelled() }).await,
            "yield" => yield_once().await,
            other => panic!("no such habit: {other}"),
        }
    }
    Ok("never stopped".into())
}

async fn yield_once() {
    let mut has_yielded = false;
    poll_fn(|context| {
        context.waker().wake_by_ref();
        if std::mem::replace(&mut has_yielded, true) { Poll::Ready(()) } else { Poll::Pending }
    })
    .await
}

async fn hold_and_say_so(flow: &Flow, number: u32) -> Result<(), Failure> {
    flow.call(&HOLD, "key", &number.to_string()).await?;
    flow.undo_with(&RELEASE, "key", &number.to_string());
    Ok(())
}

async fn booker(flow: Flow, (): ()) -> Result<String, Failure> {
    flow.call(&HOLD, "key", &flow.id().into()).undo_with(&RELEASE).await?;
    Ok(text(MEGABYTE))
}

async fn book_and_say_so(flow: &Flow, number: u32) -> Result<(), Failure> {
    flow.child(&BOOKER, &number.to_string(), &()).await?;
    flow.undo_with(&RELEASE, "key", &number.to_string());
    Ok(())
}

fn start() -> Cluster {
    let workflows = Application::new().workflow(&GREEDY, greedy).workflow(&READER, |_, it| async { Ok(it) });
    let workflows = workflows.workflow(&STUBBORN, stubborn).workflow(&BOOKER, booker).handler(&EDIT);
    let handlers = workflows.handler(&HOLD).handler(&RELEASE).handler(&PAGE).handler(&FILE).handler(&ECHO);
    stage::start(handlers.handler(&COMPLAIN).idempotent_effect(&FETCH, Library), Settings::default())
}

#[track_caller]
fn fails_alone(wish: &'static str, reason: &str) -> Cluster {
    let (mut cluster, run) = (start(), Role(GREEDY, wish));
    run.start(&mut cluster, &wish.into());
    let failure = run.result(&mut cluster).unwrap_err();
    assert!(failure.reason().contains(reason), "{wish}: {failure:.200}");
    assert_eq!(failure.is_over_limit(), wish != "failure");
    assert_eq!(cluster.table("desk", &HOLDS).unwrap().len(), 0, "{wish}: its steps are undone");
    cluster.come_to_rest().unwrap();
    assert_eq!(check(&mut cluster), []);
    cluster
}

#[test]
fn a_value_that_is_too_large_fails_its_run_wherever_it_turns_up() {
    fails_alone("output", "the workflow's output has 200");
    fails_alone("result", "what the step writes and returns has 200");
    fails_alone("step", "the input of a step has 200");
    fails_alone("effect", "the input of a step has 200");
    fails_alone("child", "the input of a child has 200");
    fails_alone("spawn", "the input of a child has 200");
    fails_alone("undo", "the input of an undo, which cannot be run, has 200");
    fails_alone("chain", "a chain may have 100 steps");
    fails_alone("failure", "éé…");
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn a_loop_that_ignores_every_failure_is_stopped_all_the_same() {
    fails_alone("pages", "a journal may have 10000 lines and 16 MiB");
    fails_alone("files", "with 64 MiB of input");
    fails_alone("timers", "a journal may have 10000 lines");
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn so_is_a_loop_over_any_wait_that_is_over_at_once() {
    let mut cluster = start();
    let waits = ["signal", "sleep", "step", "empty chain", "child", "spawn", "compensate"];
    for habit in waits.into_iter().chain(["join", "join all", "race", "retry", "yield"]) {
        let run = Role(STUBBORN, habit);
        run.start(&mut cluster, &habit.into());
        cluster.run_for(SECOND);
        run.order(&mut cluster, RunOrder::Cancel);
        assert!(run.result(&mut cluster).is_err_and(|failure| failure.is_over_limit()), "{habit}");
    }
    assert_eq!(cluster.table("desk", &HOLDS).unwrap().len(), 0, "their steps are undone");
}

#[test]
fn a_journal_stops_growing_at_its_limit_though_a_chain_is_still_under_way() {
    let (mut cluster, run) = (start(), Role(GREEDY, "ticking"));
    cluster.nodes().into_iter().for_each(|node| cluster.hold_outside_calls(node));
    run.start(&mut cluster, &"timers beside a call".into());
    cluster.run_for(5 * SECOND);
    assert_eq!(run.describe(&mut cluster).journal.len(), 10_001);

    cluster.nodes().into_iter().for_each(|node| cluster.release_outside_calls(node));
    assert!(run.result(&mut cluster).unwrap_err().is_over_limit());
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn what_steps_hand_one_another_counts_as_input() {
    for wish in ["edits", "edits at once"] {
        let cluster = fails_alone(wish, "with 64 MiB of input");
        assert!(stage::points_of(&cluster, EDIT.id()).len() < 250, "{wish}");
    }
}

#[test]
fn a_nest_of_wide_joins_starts_all_its_members_at_once() {
    let (mut cluster, run) = (start(), Role(GREEDY, "nest"));
    run.start(&mut cluster, &"nest".into());
    cluster.run_for(SECOND);
    assert_eq!(cluster.table("desk", &HOLDS).unwrap().len(), 1 + 40 * 40, "the parent and each child hold something");
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn a_wide_fan_out_is_stopped_part_of_the_way() {
    let cluster = fails_alone("pages at once", "a journal may have");
    assert!(stage::points_of(&cluster, PAGE.id()).len() < 250);
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn a_step_that_was_under_way_at_the_breach_still_gets_its_undo() {
    fails_alone("holds at once", "10000 chains, children and undos");
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn and_so_does_a_child_that_had_succeeded_by_then() {
    fails_alone("bookings at once", "a journal may have");
}

#[test]
fn a_wide_fan_out_within_the_limits_goes_through_a_power_cut() {
    let (mut cluster, run) = (start(), Role(GREEDY, "wide"));
    run.start(&mut cluster, &"echoes at once".into());
    stage::cut_power(&mut cluster);
    assert_eq!(run.result(&mut cluster).unwrap(), "granted");
}

#[test]
fn a_request_that_is_too_large_is_refused_where_it_comes_in() {
    let (mut cluster, large) = (start(), text(2 * MEGABYTE));
    let layout = cluster.layout();
    let start = |id: &str, input| READER.start(layout, id, input, Until::Ended);
    for request in [start("id", &large), start(&text(2_000), &text(1)), FILE.query(layout, "key", &large)] {
        let answer = cluster.insist(&request).unwrap();
        assert!(matches!(answer, Response::Answer(Err(failure)) if failure.is_over_limit()));
    }
}

#[test]
fn answers_that_come_all_at_once_are_not_logged_in_one_entry() {
    let mut cluster = start();
    cluster.run_for(2 * SECOND);
    let leader = cluster.leader(DESK).unwrap();
    cluster.hold_outside_calls(leader);
    for number in 0..20 {
        cluster.submit(leader, GREEDY.start(cluster.layout(), &number.to_string(), &"fetch".into(), Until::Ended));
    }
    cluster.run_for(200 * MILLISECOND);
    cluster.conditions.outside_time = 1;
    cluster.release_outside_calls(leader);
    assert_eq!(cluster.come_to_rest().unwrap().len(), 20);

    let mut entries = stage::points_of(&cluster, FETCH.id());
    entries.dedup();
    assert_eq!(entries.len(), 20);
}

#[test]
fn a_page_of_a_listing_is_short_however_long_its_lines_are() {
    let mut cluster = start();
    cluster.run_for(2 * SECOND);
    cluster.members(DESK).into_iter().for_each(|node| cluster.crash(node));
    for number in 0..200 {
        let start = GREEDY.start(cluster.layout(), &format!("{number:01000}"), &"fetch".into(), Until::Accepted);
        cluster.insist(&start).unwrap();
    }
    let page = cluster.insist(&Request::Shard(HOME, ShardRequest::List(Search::unfinished().into()))).unwrap();
    assert!(matches!(page, Response::Runs { next: Some(_), .. }) && codec::size(&page) < 70_000);
}
