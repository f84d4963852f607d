//! What a node's homes hold between them fits its memory, whoever leads them.

use std::time::Duration;

use tidewater_protocol::{
    Application, Event, Failure, Flow, Handler, Layout, NodeId, Request, Response, RunOrder, SECOND, ServicePlan,
    Signal, Trace, Unavailable, Until, Workflow, history::Search,
};
use tidewater_simulator::{Blueprint, Cluster, Conditions, narration};

use crate::stage::{Role, cut_power, most_held_at_once, without_eviction};

const MEMORY: usize = 96 << 20;
/// For starts. Signals may take twice that, and small ones and children three times.
const ROOM: usize = MEMORY / 32;
const LARGE: usize = 30_000;

static COLLECT: Workflow<String, ()> = Workflow::new("hooks", "collect");
static LEAVE_BEHIND: Workflow<(), ()> = Workflow::new("front", "leave-behind");
static GATHER: Workflow<(), ()> = Workflow::new("hooks", "gather");
static DELEGATE: Workflow<(u8, String), ()> = Workflow::new("front", "delegate");
static FETCH: Handler<(), String> = Handler::new("front", "fetch", |_, ()| Ok("z".repeat(LARGE)));
static NOTE: Signal<String> = Signal::new("note");

async fn collect(flow: Flow, _: String) -> Result<(), Failure> {
    while !flow.signal(&NOTE).await?.is_empty() {}
    Ok(())
}

async fn leave_behind(flow: Flow, (): ()) -> Result<(), Failure> {
    flow.spawn(&COLLECT, flow.id(), &"z".repeat(LARGE)).await
}

async fn gather(flow: Flow, (): ()) -> Result<(), Failure> {
    flow.sleep(Duration::from_secs(60)).await?;
    flow.call(&FETCH, "key", &()).await?;
    flow.signal(&NOTE).await.map(drop)
}

/// Hands its input down a line of so many children.
async fn delegate(flow: Flow, (depth, papers): (u8, String)) -> Result<(), Failure> {
    if depth == 0 { Ok(()) } else { flow.child(&DELEGATE, &format!("{}-", flow.id()), &(depth - 1, papers)).await }
}

/// Three nodes, each with a replica of four homes.
fn start(memory: usize) -> Cluster {
    let application = Application::new().workflow(&COLLECT, collect).workflow(&LEAVE_BEHIND, leave_behind);
    let application = application.workflow(&GATHER, gather).workflow(&DELEGATE, delegate).handler(&FETCH).into();
    let plan = |(name, shards): (&str, _)| ServicePlan { name: name.into(), shards, nodes: 0, beside: None };
    let layout = Layout::plan(&["a", "b", "c"].map(String::from), &[("hooks", 3), ("front", 1)].map(plan)).unwrap();
    let (settings, conditions) = (without_eviction(), Conditions { memory, ..Conditions::default() });
    let layout = layout.into();
    let mut cluster =
        Cluster::start(Blueprint { seed: 1, layout, application, settings, conditions, narration: narration() });
    cluster.run_for(3 * SECOND);
    cluster
}

/// How many of so many requests get in. The others must be told that there is no room.
fn taken(cluster: &mut Cluster, count: usize, request: impl Fn(&Layout, usize) -> Request) -> usize {
    let gets_in = |&number: &usize| {
        let ticket = cluster.submit(NodeId(0), request(cluster.layout(), number));
        cluster.run_until(10 * SECOND, |cluster| cluster.response(ticket).is_some());
        match cluster.response(ticket) {
            Some(Response::Unavailable(Unavailable::Full)) => false,
            Some(Response::Done | Response::Running | Response::Ended { .. }) => true,
            other => panic!("{other:?}"),
        }
    };
    (0..count).filter(gets_in).count()
}

fn large_starts(cluster: &mut Cluster, prefix: &str) -> usize {
    let input = "z".repeat(LARGE);
    LARGE * taken(cluster, 200, |layout, it| COLLECT.start(layout, &format!("{prefix}{it}"), &input, Until::Accepted))
}

fn signals(cluster: &mut Cluster, count: usize, bytes: usize, prefix: &str) -> usize {
    let note = "z".repeat(bytes);
    let signal =
        |layout: &_, it: usize| COLLECT.signal(layout, &(it % 12).to_string(), &NOTE, &format!("{prefix}{it}"), &note);
    bytes * taken(cluster, count, signal)
}

#[test]
fn starts_stop_at_a_part_of_the_memory_and_a_restart_makes_no_room() {
    let mut cluster = start(MEMORY);
    let held = large_starts(&mut cluster, "before-");
    assert!((ROOM / 2..ROOM).contains(&held), "{held}");
    cut_power(&mut cluster);
    cluster.run_for(5 * SECOND);
    assert_eq!(large_starts(&mut cluster, "after-"), 0);
}

/// Its sleepers stand for runs that cannot be evicted. What a run holds is in memory about five times.
#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
#[should_panic(expected = "bytes of runs")] // Known issue: journal/bugs/less-memory-at-restart.md
fn nodes_that_restart_with_less_memory_load_no_more_runs_than_fit() {
    const LESS: usize = MEMORY / 6;
    let mut cluster = start(100 * MEMORY);
    large_starts(&mut cluster, "");
    cluster.conditions.memory = LESS;
    cut_power(&mut cluster);
    cluster.run_for(60 * SECOND);
    let is_eviction = |(_, event): &(_, &Event)| matches!(event, Event::Trace(Trace::Evicted(_)));
    let evicted = cluster.history().events(0).filter(is_eviction).count();
    let held = LARGE * (cluster.search(&Search::unfinished()).unwrap().len() - evicted);
    assert!(5 * held <= LESS, "each node holds {held} bytes of runs");
}

#[test]
fn a_follower_with_less_memory_is_not_given_more_than_it_can_hold() {
    let mut cluster = start(100 * MEMORY);
    cluster.conditions.memory = MEMORY;
    cluster.crash(NodeId(2));
    cluster.restart(NodeId(2));
    cluster.run_for(10 * SECOND);
    let held = large_starts(&mut cluster, "");
    assert!((ROOM / 2..ROOM).contains(&held), "{held}");
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn signals_stop_too_but_what_ends_a_run_gets_in_and_makes_room() {
    let mut cluster = start(MEMORY);
    assert_eq!(
        taken(&mut cluster, 12, |layout, it| COLLECT.start(layout, &it.to_string(), &String::new(), Until::Accepted)),
        12
    );
    let large = signals(&mut cluster, 300, LARGE, "large-");
    assert!((ROOM..2 * ROOM).contains(&large), "{large}");
    let small = signals(&mut cluster, 5_000, 1_000, "small-");
    assert!((ROOM / 2..ROOM).contains(&small), "{small}");
    cut_power(&mut cluster);
    cluster.run_for(5 * SECOND);
    assert_eq!(signals(&mut cluster, 12, LARGE, "again-"), 0);

    assert_eq!(Role(COLLECT, "0").order(&mut cluster, RunOrder::Cancel), Response::Done);
    assert_eq!(
        taken(&mut cluster, 11, |layout, it| COLLECT.signal(
            layout,
            &(it + 1).to_string(),
            &NOTE,
            "last",
            &String::new()
        )),
        11
    );
    cluster.run_for(SECOND);
    assert!(large_starts(&mut cluster, "next-") >= ROOM / 2);
}

#[test]
fn children_that_outlive_their_parents_stop_too() {
    let mut cluster = start(MEMORY);
    let held = LARGE
        * taken(&mut cluster, 600, |layout, it| LEAVE_BEHIND.start(layout, &it.to_string(), &(), Until::Accepted));
    assert!((ROOM..3 * ROOM).contains(&held), "{held}");
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn parents_that_fill_the_room_can_end_though_a_child_is_larger_than_a_tier() {
    let (mut cluster, input) = (start(MEMORY), (8, "z".repeat(2 * LARGE)));
    let begin = |cluster: &mut Cluster, id: usize| {
        cluster.submit(NodeId(0), DELEGATE.start(cluster.layout(), &id.to_string(), &input, Until::Accepted))
    };
    let tickets: Vec<_> = (0..15).map(|id| (id, begin(&mut cluster, id))).collect();
    cluster.run_for(300 * SECOND);
    let is_acknowledged = |(_, ticket): &(usize, _)| cluster.response(*ticket) == Some(&Response::Running);
    let acknowledged: Vec<_> = tickets.into_iter().filter(is_acknowledged).collect();
    assert!(acknowledged.len() > 1);
    for (id, _) in acknowledged {
        let again = begin(&mut cluster, id);
        cluster.run_for(SECOND);
        assert!(matches!(cluster.response(again), Some(Response::Ended { .. })), "{id}: {:?}", cluster.response(again));
    }
}

#[test]
fn a_line_of_children_that_is_larger_than_the_room_ends() {
    let (mut cluster, input) = (start(MEMORY), (150, "z".repeat(2 * LARGE)));
    let request = [DELEGATE.start(cluster.layout(), "deep", &input, Until::Accepted)];
    assert_eq!(cluster.ask_all(&request), [Some(Response::Running)]);
    cluster.run_for(120 * SECOND);
    assert!(matches!(cluster.ask_all(&request)[0], Some(Response::Ended { .. })), "it still waits");
    assert!(Role(DELEGATE, "deep").result(&mut cluster).unwrap_err().is_over_limit());
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn runs_that_were_let_in_while_small_do_not_outgrow_the_memory() {
    let mut cluster = start(MEMORY);
    taken(&mut cluster, 1_000, |layout, it| GATHER.start(layout, &it.to_string(), &(), Until::Accepted));
    cluster.run_for(70 * SECOND);
    let held = LARGE * most_held_at_once(&cluster, FETCH.id(), LARGE);
    assert!(held <= 4 * ROOM, "live runs hold {held} bytes of results");
}
