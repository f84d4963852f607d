//! A thread with many replicas leaves out most ticks of the idle ones, and nobody can tell.

use std::time::Duration;

use tidewater_protocol::{
    Application, Failure, Flow, Layout, MILLISECOND, Micros, NodeId, Response, SECOND, ServicePlan, Settings, Workflow,
};
use tidewater_simulator::{Blueprint, Cluster};

use crate::stage::{self, Role};

static NAP: Workflow<u64, Duration> = Workflow::new("bed", "nap");
const IDS: [&str; 8] = ["a", "b", "c", "d", "e", "f", "g", "h"];

async fn nap(flow: Flow, milliseconds: u64) -> Result<Duration, Failure> {
    let before = flow.now().await;
    flow.sleep(Duration::from_millis(milliseconds)).await?;
    flow.now().await.duration_since(before).map_err(|_| Failure::new("time went back"))
}

fn idle_cluster(settings: Settings) -> Cluster {
    idle_cluster_of(160, settings)
}

fn idle_cluster_of(shards: usize, settings: Settings) -> Cluster {
    let beds = ServicePlan { name: "bed".into(), shards, nodes: 3, beside: None };
    let layout = Layout::plan(&["a", "b", "c"].map(String::from), &[beds]).unwrap().into();
    let blueprint = stage::blueprint(Application::new().workflow(&NAP, nap), settings);
    let mut cluster = Cluster::start(Blueprint { layout, ..blueprint });
    cluster.run_for(8 * SECOND);
    cluster
}

fn leads_nothing(cluster: &Cluster, node: NodeId) -> bool {
    cluster.layout().shard_ids().all(|shard| cluster.leader(shard).is_some_and(|leader| leader != node))
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn timers_of_idle_shards_ring_within_a_tick() {
    let mut cluster = idle_cluster(Settings::default());
    let sleepers: Vec<_> = IDS.into_iter().zip((6_000..).step_by(30)).map(|(id, ms)| (Role(NAP, id), ms)).collect();
    sleepers.iter().for_each(|(sleeper, milliseconds)| _ = sleeper.start(&mut cluster, milliseconds));
    cluster.run_for(8 * SECOND);
    for (sleeper, milliseconds) in sleepers {
        let late = sleeper.result(&mut cluster).unwrap() - Duration::from_millis(milliseconds);
        assert!(late < Duration::from_millis(70), "{late:?}");
    }
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn endings_on_idle_shards_age_at_the_full_pace() {
    const RETENTION: Micros = 30 * SECOND;
    // The replicas of a single shard are never without a tick.
    let [always_ticked, idle] = [1, 160].map(|shards| {
        let settings = Settings { retention: RETENTION, ..Settings::default() };
        let (mut cluster, run) = (idle_cluster_of(shards, settings), Role(NAP, "a"));
        run.start(&mut cluster, &0);
        run.result(&mut cluster).unwrap();
        let ended = cluster.now();
        while run.poll(&mut cluster) != Response::NotFound && cluster.now() < ended + 3 * RETENTION {
            cluster.run_for(SECOND);
        }
        cluster.now() - ended
    });
    assert!(always_ticked < 2 * RETENTION, "{always_ticked}");
    assert!((RETENTION..always_ticked + 3 * SECOND / 2).contains(&idle), "{idle}, against {always_ticked}");
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn idle_shards_replace_a_silent_leader_within_half_a_second() {
    let mut cluster = idle_cluster(Settings::default());
    cluster.crash(NodeId(1));
    assert!(cluster.run_until(500 * MILLISECOND, |cluster| leads_nothing(cluster, NodeId(1))));
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn idle_leaders_hand_over_without_waiting_for_a_tick() {
    let mut cluster = idle_cluster(Settings::default());
    cluster.leave(NodeId(1));
    assert!(cluster.run_until(50 * MILLISECOND, |cluster| leads_nothing(cluster, NodeId(1))));
}
