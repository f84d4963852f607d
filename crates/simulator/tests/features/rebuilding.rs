//! A node's replicas are all copied from its two fellows, whose links the customers need too.

use tidewater_protocol::{
    Application, Event, Failure, Flow, Layout, MILLISECOND, Micros, NodeId, Response, SECOND, ServicePlan, Settings,
    Signal, Until, Workflow,
};
use tidewater_simulator::{Blueprint, Cluster, Conditions, DiskCopy, Handicap, narration};

static WAIT: Workflow<String, ()> = Workflow::new("home", "wait");
static NEVER: Signal<()> = Signal::new("never");
const LOST: NodeId = NodeId(2);

/// 200 Mbit/s, at which a whole chunk takes 21 ms.
const KILOBYTE: Micros = 40;
const TOLERABLE_WAIT: Micros = 150 * MILLISECOND;

async fn wait(flow: Flow, _input: String) -> Result<(), Failure> {
    flow.signal(&NEVER).await
}

/// Six nodes of four threads, and 48 shards of about 1.5 MB, which are in checkpoints and no longer in logs.
fn well_stocked_cluster() -> Cluster {
    let machines = ["a", "b", "c", "d", "e", "f"].map(String::from);
    let service = ServicePlan { name: "home".into(), shards: 48, nodes: 0, beside: None };
    let mut cluster = Cluster::start(Blueprint {
        seed: 1,
        layout: Layout::plan(&machines, &[service]).unwrap().into(),
        application: Application::new().workflow(&WAIT, wait).into(),
        settings: Settings { replace_after: 3 * SECOND, ..Settings::default() },
        conditions: Conditions { threads: (4, 4), latency: MILLISECOND, ..Conditions::default() },
        narration: narration(),
    });
    for (batch, bytes) in [60_000, 0, 0].into_iter().enumerate() {
        let input = "d".repeat(bytes);
        let start = |number| WAIT.start(cluster.layout(), &format!("{batch}-{number}"), &input, Until::Accepted);
        let starts: Vec<_> = (0..1_200).map(start).collect();
        assert!(cluster.ask_all(&starts).into_iter().all(|answer| answer == Some(Response::Running)));
        cluster.run_for(6 * SECOND);
    }
    cluster.nodes().into_iter().for_each(|node| cluster.set_handicap(node, Some(Handicap::NarrowUplink(KILOBYTE))));
    cluster
}

/// Serves one customer after another until `is_rebuilt`. None may wait long, and no other node may look unwell.
fn serve_until(cluster: &mut Cluster, is_rebuilt: impl Fn(&Cluster) -> bool) {
    let (began, before, mut longest) = (cluster.now(), cluster.history().len(), 0);
    while !is_rebuilt(cluster) {
        let asked = cluster.now();
        assert!(asked - began < 20 * SECOND, "the rebuilding takes too long");
        let start = WAIT.start(cluster.layout(), &asked.to_string(), &String::new(), Until::Accepted);
        let ticket = cluster.submit(NodeId(5), start);
        cluster.run_until(10 * SECOND, |cluster| cluster.response(ticket).is_some());
        assert_eq!(cluster.response(ticket), Some(&Response::Running));
        longest = longest.max(cluster.now() - asked);
    }
    let count = |is_counted: fn(NodeId, &Event) -> bool| {
        cluster.history().events(before).filter(|&(node, event)| is_counted(node, event)).count()
    };
    let snapshots = count(|_, event| matches!(event, Event::SnapshotInstalled { .. }));
    let suspicions =
        count(|by, event| by != LOST && matches!(event, Event::PeerHealth { node, ailment: Some(_) } if *node != LOST));
    assert!(snapshots >= 20);
    assert!(longest < TOLERABLE_WAIT && suspicions == 0, "a wait of {longest} µs, and {suspicions} suspicions");
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn the_replicas_of_a_lost_node_are_rebuilt_without_holding_up_customers() {
    let mut cluster = well_stocked_cluster();
    cluster.kill(LOST);
    cluster.run_for(2 * SECOND);
    serve_until(&mut cluster, |it| it.layout().shard_ids().all(|shard| !it.members(shard).contains(&LOST)));
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn a_node_that_comes_back_empty_is_filled_without_holding_up_customers() {
    let mut cluster = well_stocked_cluster();
    let held = cluster.layout().shard_ids().filter(|&shard| cluster.members(shard).contains(&LOST)).count();
    cluster.kill(LOST);
    cluster.run_for(2 * SECOND);
    let before = cluster.history().len();
    cluster.replace_disk(LOST, DiskCopy::default());
    cluster.restart(LOST);
    let is_back = |(node, event): &(NodeId, &Event)| *node == LOST && matches!(event, Event::Trusted { .. });
    serve_until(&mut cluster, |it| it.history().events(before).filter(is_back).count() >= held);
}
