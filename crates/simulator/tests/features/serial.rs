//! Workflows whose runs for one key go one at a time, in the order of their starts.

use serde::{Deserialize, Serialize};
use tidewater_protocol::{
    Application, Failure, Flow, Handler, MILLISECOND, Response, RunOrder, RunState, SECOND, Settings, Signal, Table,
    Until, Workflow,
};
use tidewater_simulator::{Cluster, Reshaped, generated::GeneratedOrders, sweep};

use crate::stage::{self, Role};

#[derive(PartialEq, Serialize, Deserialize)]
struct Event {
    account: serde_json::Value,
    task: Task,
}

#[derive(PartialEq, Serialize, Deserialize)]
enum Task {
    None,
    AwaitSignal,
    AwaitOwnKey,
}

static APPLY: Workflow<Event, ()> = Workflow::new("events", "apply");
/// Spawns so many runs for one account.
static FEED: Role<usize, ()> = Role(Workflow::new("feeds", "feed"), "feed");
static GO: Signal<()> = Signal::new("go");
static LOG: Table<Vec<String>> = Table::new("log");
static WRITE: Handler<String, ()> = Handler::new("ledger", "write", |state, run| {
    let log = state.get(&LOG, state.key()).unwrap_or_default();
    state.put(&LOG, state.key(), &[log, vec![run]].concat());
    Ok(())
});

fn event(account: impl Into<serde_json::Value>, task: Task) -> Event {
    Event { account: account.into(), task }
}

async fn apply(flow: Flow, Event { account, task }: Event) -> Result<(), Failure> {
    match task {
        Task::None => {}
        Task::AwaitSignal => flow.signal(&GO).await?,
        Task::AwaitOwnKey => flow.child(&APPLY, "inner", &event(account, Task::None)).await?,
    }
    flow.call(&WRITE, "all", &flow.id().into()).await
}

async fn feed(flow: Flow, count: usize) -> Result<(), Failure> {
    for number in 0..count {
        flow.spawn(&APPLY, &number.to_string(), &event("a", Task::None)).await?;
    }
    Ok(())
}

fn unordered() -> Application {
    Application::new().workflow(&APPLY, apply).workflow(&FEED.0, feed).handler(&WRITE)
}

fn start() -> Cluster {
    stage::start(unordered().serial_by(&APPLY, "account"), Settings::default())
}

fn log(cluster: &mut Cluster) -> Vec<String> {
    cluster.table("ledger", &LOG).unwrap().remove("all").unwrap_or_default()
}

fn go(cluster: &mut Cluster, id: &str) {
    cluster.insist(&APPLY.signal(cluster.layout(), id, &GO, "1", &())).unwrap();
}

#[test]
fn the_next_run_of_a_key_begins_before_the_last_is_saved() {
    let mut cluster = start();
    // Its shards have yet to elect their leaders.
    cluster.run_for(SECOND);
    let (began, flush) = (cluster.now(), cluster.settings().flush);
    FEED.start(&mut cluster, &50);
    FEED.result(&mut cluster).unwrap();
    Role(APPLY, "49").result(&mut cluster).unwrap();
    assert!(cluster.now() - began < 25 * flush, "fifty runs have taken {} µs", cluster.now() - began);
    assert_eq!(log(&mut cluster), Vec::from_iter((0..50).map(|number| number.to_string())));
}

#[test]
fn a_run_that_waits_holds_up_its_own_key_alone_until_it_is_killed() {
    let mut cluster = start();
    Role(APPLY, "first").start(&mut cluster, &event(7, Task::AwaitSignal));
    for (id, account) in [("second", 7), ("cancelled", 7), ("third", 7), ("other", 8)] {
        Role(APPLY, id).start(&mut cluster, &event(account, Task::None));
    }
    Role(APPLY, "cancelled").order(&mut cluster, RunOrder::Cancel);
    stage::cut_power(&mut cluster);
    cluster.run_for(5 * SECOND);
    assert_eq!(log(&mut cluster), ["other"]);
    Role(APPLY, "first").order(&mut cluster, RunOrder::Kill);
    Role(APPLY, "third").result(&mut cluster).unwrap();
    assert_eq!(log(&mut cluster), ["other", "second", "third"]);
}

#[test]
fn a_start_is_not_acknowledged_until_its_place_in_the_queue_is_saved() {
    let mut blueprint = stage::blueprint(unordered().serial_by(&APPLY, "account"), Settings::default());
    let plan = |name: &str, shards| tidewater_protocol::ServicePlan {
        name: name.into(),
        shards,
        nodes: 3 * shards,
        beside: None,
    };
    let services = [plan("events", 2), plan("feeds", 1), plan("ledger", 1)];
    let layout = tidewater_protocol::Layout::plan(&["a", "b", "c"].map(String::from), &services).unwrap();
    let shard_of = |key: &str| layout.address_of("events", key).unwrap().0;
    let queue = shard_of("events/apply#account/a");
    let id = (0..).map(|number: u32| number.to_string()).find(|id| shard_of(id) != queue).unwrap();
    let (home, away) = (layout.shard(shard_of(&id)).founders[0], layout.shard(queue).founders.clone());
    blueprint.layout = layout.into();
    let mut cluster = Cluster::start(blueprint);
    // Without a leader at its home, no start would be acknowledged anyway.
    cluster.run_for(SECOND);

    away.iter().for_each(|&node| cluster.crash(node));
    let request = APPLY.start(cluster.layout(), &id, &event("a", Task::AwaitSignal), Until::Accepted);
    let ticket = cluster.submit(home, request.clone());
    cluster.run_for(500 * MILLISECOND);
    assert_ne!(cluster.response(ticket), Some(&Response::Running));
    away.iter().for_each(|&node| cluster.restart(node));
    assert_eq!(cluster.insist(&request), Ok(Response::Running));
}

#[test]
fn the_runs_that_have_queued_keep_their_order_under_a_build_that_drops_it() {
    let mut cluster = start();
    Role(APPLY, "first").start(&mut cluster, &event("a", Task::AwaitSignal));
    Role(APPLY, "second").start(&mut cluster, &event("a", Task::None));
    cluster.deploy(unordered());
    stage::cut_power(&mut cluster);
    Role(APPLY, "free").start(&mut cluster, &event("a", Task::None));
    cluster.run_for(5 * SECOND);
    go(&mut cluster, "first");
    Role(APPLY, "second").result(&mut cluster).unwrap();
    assert_eq!(log(&mut cluster), ["free", "first", "second"]);
}

#[test]
fn a_run_that_awaits_a_child_with_its_own_key_shows_as_a_deadlock() {
    let mut cluster = start();
    Role(APPLY, "outer").start(&mut cluster, &event("a", Task::AwaitOwnKey));
    cluster.run_for(5 * SECOND);
    assert!(matches!(Role(APPLY, "inner").describe(&mut cluster).state, RunState::Paused { .. }));
}

#[test]
fn a_run_whose_input_has_no_key_fails_and_says_so() {
    let mut cluster = start();
    Role(APPLY, "odd").start(&mut cluster, &event(1.5, Task::None));
    let failure = Role(APPLY, "odd").result(&mut cluster).unwrap_err();
    assert!(failure.reason().contains("is serial by `account`, so its input needs a string"), "{failure}");
}

#[test]
#[should_panic(
    expected = "`events/apply` cannot be serial by `acount`: its input has no `acount`; choose among `account`, `task`"
)]
fn a_field_that_the_input_lacks_is_refused_when_it_is_registered() {
    unordered().serial_by(&APPLY, "acount");
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn random_serial_runs_keep_their_order_and_never_overlap() {
    let Some(coverage) = sweep::<GeneratedOrders>(0..40) else { return };
    for rare in ["runs in the order of their starts", "serial run killed", "action discarded for another run's loss"] {
        assert!(coverage.count(rare) > 0, "no seed reached `{rare}`");
    }
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn random_serial_runs_keep_their_order_while_shards_split() {
    sweep::<Reshaped<GeneratedOrders>>(0..10);
}
