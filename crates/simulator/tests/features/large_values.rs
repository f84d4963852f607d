//! Workers whose small requests bring large values, in either direction.

use std::time::Duration;

use tidewater_protocol::{
    Application, Handler, MILLISECOND, Response, SECOND, Settings, Signal, Table, Until, Workflow,
};
use tidewater_simulator::{Blueprint, Cluster, Conditions, WorkerPlan, value};

use crate::stage::{self, Role, points_of};

static TEXTS: Table<String> = Table::new("texts");
static PUT: Handler<usize, ()> = Handler::new("desk", "put", |state, bytes| {
    state.put(&TEXTS, "catalog", &"x".repeat(bytes));
    Ok(())
});
static SIZE: Handler<(), usize> =
    Handler::new("desk", "size", |state, ()| Ok(state.get(&TEXTS, "catalog").map_or(0, |text| text.len())));
static FILE: Handler<String, ()> = Handler::new("desk", "file", |_, _| Ok(()));
const STOCK: Workflow<usize, ()> = Workflow::new("home", "stock");
const SEND: Workflow<usize, ()> = Workflow::new("home", "send");
static GO_ON: Signal<()> = Signal::new("go-on");

fn application() -> Application {
    let application = Application::new().handler(&PUT).handler(&SIZE).handler(&FILE);
    let application =
        application.workflow(&STOCK, |flow, bytes| async move { flow.call(&PUT, "catalog", &bytes).await });
    application.workflow(&SEND, |flow, bytes| async move {
        flow.sleep(Duration::from_secs(10)).await?;
        flow.call(&FILE, flow.id(), &"x".repeat(bytes)).await?;
        flow.signal(&GO_ON).await
    })
}

fn start(blueprint: Blueprint, service: &'static str) -> Cluster {
    let mut cluster = Cluster::start_with_workers(blueprint, WorkerPlan { count: 1, ..WorkerPlan::of(&[service]) });
    cluster.run_for(5 * SECOND);
    cluster
}

/// The simulator fails a test in which a node closes a sound worker's connection.
#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn queries_that_read_a_large_row_at_once_are_all_answered_on_one_connection() {
    const ROW: usize = 900_000;
    let mut cluster = start(stage::blueprint(application(), Settings::default()), "desk");
    Role(STOCK, "first").start(&mut cluster, &ROW);
    assert_eq!(Role(STOCK, "first").result(&mut cluster), Ok(()));

    let (worker, ingress) = (cluster.workers()[0], cluster.nodes()[0]);
    cluster.hold_replies(worker);
    let query = SIZE.query(cluster.layout(), "catalog", &());
    let tickets = Vec::from_iter((0..200).map(|_| cluster.submit(ingress, query.clone())));
    cluster.run_for(50 * MILLISECOND);
    cluster.resume_worker(worker);
    assert!(cluster.run_until(60 * SECOND, |it| tickets.iter().all(|&ticket| it.response(ticket).is_some())));
    for ticket in tickets {
        let Some(Response::Answer(Ok(size))) = cluster.response(ticket) else {
            panic!("{:?}", cluster.response(ticket))
        };
        assert_eq!(value::decode::<usize>(size).unwrap(), ROW);
    }
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn a_home_that_is_short_of_memory_keeps_no_large_decision_and_asks_again_later() {
    const MEMORY: usize = 32 << 20;
    const INPUT: usize = 30_000;
    let blueprint = stage::blueprint(application(), stage::without_eviction());
    let conditions = Conditions { memory: MEMORY, ..Conditions::default() };
    let mut cluster = start(Blueprint { conditions, ..blueprint }, "home");
    let (layout, ids) = (cluster.layout().clone(), Vec::from_iter((0..300).map(|id| id.to_string())));
    cluster.ask_all(&Vec::from_iter(ids.iter().map(|id| SEND.start(&layout, id, &INPUT, Until::Accepted))));
    cluster.run_for(15 * SECOND);
    let sent = points_of(&cluster, FILE.id()).len();
    assert!((1..MEMORY / 8 / INPUT).contains(&sent), "{sent}");

    // A decision that had been kept would be journaled when its run became exempt.
    cluster.workers().into_iter().for_each(|worker| cluster.kill_worker(worker));
    cluster.run_for(30 * SECOND);
    assert_eq!(points_of(&cluster, FILE.id()).len(), sent, "the home has kept decisions that it had no room for");

    cluster.start_worker("");
    for id in &ids {
        assert_eq!(cluster.insist(&SEND.signal(&layout, id, &GO_ON, "once", &())), Ok(Response::Done));
    }
    cluster.run_for(60 * SECOND);
    let ends = cluster.ask_all(&Vec::from_iter(ids.iter().map(|id| SEND.look(&layout, id, Until::Accepted))));
    assert!(ends.iter().all(|end| matches!(end, Some(Response::Ended { outcome: Ok(_), .. }))), "{ends:?}");
    assert_eq!(points_of(&cluster, FILE.id()).len(), ids.len());
}
