//! A split of many batches, in which the flush must not set the pace.

use tidewater_protocol::{
    Application, Event, Growth, Handler, MILLISECOND, Micros, NodeId, Request, Response, SECOND, Settings, SplitStage,
    Table, Until, Workflow,
};
use tidewater_simulator::{Blueprint, Cluster};

use crate::stage;

const PAGE_COUNT: usize = 4_000;
const PAGE_BYTES: usize = 16_000;

static PAGES: Table<String> = Table::new("pages");
static SUBMIT: Workflow<(), ()> = Workflow::new("home", "submit");
static FILE: Handler<String, ()> = Handler::new("archive", "file", |state, id| {
    state.put(&PAGES, &id, &page(&id));
    Ok(())
});

fn page(id: &str) -> String {
    id.repeat(PAGE_BYTES / id.len())
}

/// Gives how long that took.
fn run_until(cluster: &mut Cluster, wanted: SplitStage) -> Micros {
    let began = cluster.now();
    while !cluster.history().events(0).any(|(_, event)| matches!(event, Event::Split { stage, .. } if *stage == wanted))
    {
        assert!(cluster.now() < began + 30 * SECOND, "the split never comes to {wanted:?}");
        cluster.run_for(10 * MILLISECOND);
    }
    cluster.now() - began
}

fn application() -> Application {
    Application::new()
        .handler(&FILE)
        .workflow(&SUBMIT, |flow, ()| async move { flow.call(&FILE, flow.id(), &flow.id().into()).await })
}

fn begin_split() -> Cluster {
    let mut cluster = stage::start(application(), Settings::default());
    let starts = (0..PAGE_COUNT).map(|id| SUBMIT.start(cluster.layout(), &format!("{id:05}"), &(), Until::Ended));
    Vec::from_iter(starts).chunks(100).for_each(|starts| _ = cluster.ask_all(starts));
    cluster.grow(&Growth { shards: [("archive".into(), 2)].into(), ..Growth::default() }, NodeId(0)).unwrap();
    run_until(&mut cluster, SplitStage::Copying);
    cluster
}

fn assert_ends_within(cluster: &mut Cluster, flushes: u64) {
    let took = run_until(cluster, SplitStage::Serving) / Settings::default().flush;
    assert!(took < flushes, "it took as long as {took} flushes");
    let pages = cluster.table("archive", &PAGES).unwrap();
    assert!(pages.len() == PAGE_COUNT && pages.iter().all(|(id, text)| *text == page(id)));
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn a_split_moves_many_turns_rows_in_each_flush() {
    assert_ends_within(&mut begin_split(), 100);
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn a_split_that_starts_over_purges_its_first_copy_without_waiting_for_ticks() {
    let mut cluster = begin_split();
    cluster.run_for(150 * MILLISECOND);
    let backup = cluster.back_up(|_| {}).unwrap();
    let blueprint =
        Blueprint { layout: cluster.layout().clone(), ..stage::blueprint(application(), Settings::default()) };
    let mut cluster = Cluster::restore(blueprint, &backup, &cluster.restoration(&backup, []));
    run_until(&mut cluster, SplitStage::StartedOver);
    assert_ends_within(&mut cluster, 200);
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn a_split_keeps_what_it_has_copied_when_its_parent_changes_leader() {
    let mut cluster = begin_split();
    cluster.run_for(150 * MILLISECOND);
    let [parent, child] = cluster.layout().service("archive").unwrap().shards[..] else { panic!("it has two") };
    cluster.crash(cluster.leader(parent).unwrap());
    run_until(&mut cluster, SplitStage::Resumed);
    let Ok(Response::Cluster(shards)) = cluster.insist(&Request::Inspect) else { panic!("there is no report") };
    assert!(shards.iter().any(|it| it.shard == child && it.filling.is_some_and(|rows| rows > 0)));
    assert_ends_within(&mut cluster, 100);
}
