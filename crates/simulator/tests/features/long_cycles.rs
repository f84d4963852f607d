//! Cycles of more runs than a step can name.

use std::time::Duration;

use tidewater_protocol::{
    Application, Failure, Flow, RunOrder, SECOND, Settings, Until, Workflow,
    history::{Search, Standing},
};
use tidewater_simulator::Cluster;

use crate::stage::{self, Role};

/// Takes the ring's length. A run whose id is no number waits for the ring's first run.
static LINK: Workflow<usize, ()> = Workflow::new("home", "link");

async fn link(flow: Flow, length: usize) -> Result<(), Failure> {
    flow.sleep(Duration::from_millis(100)).await?;
    let next = flow.id().parse().map_or(0, |own: usize| (own + 1) % length);
    flow.joining().child(&LINK, &next.to_string(), &length).await
}

/// Clients start the ring's runs with these numbers, and then the `outsiders`.
fn ring(length: usize, started: impl Iterator<Item = usize>, outsiders: usize) -> Cluster {
    let mut cluster = stage::start(Application::new().workflow(&LINK, link), Settings::default());
    cluster.run_for(3 * SECOND);
    let outsiders = (0..outsiders).map(|it| format!("outsider {it}")).collect();
    for ids in [Vec::from_iter(started.map(|it| it.to_string())), outsiders] {
        let starts: Vec<_> = ids.iter().map(|id| LINK.start(cluster.layout(), id, &length, Until::Accepted)).collect();
        cluster.ask_all(&starts);
    }
    cluster.run_for(120 * SECOND);
    cluster
}

fn shows_as_paused(cluster: &mut Cluster) -> bool {
    !cluster.search(&Search { standing: Some(Standing::Paused), ..Search::default() }).unwrap().is_empty()
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn a_long_line_of_children_that_joins_its_founder_shows_as_paused_and_can_be_cancelled() {
    let mut cluster = ring(100, 0..1, 0);
    assert!(shows_as_paused(&mut cluster));
    Role(LINK, "0").order(&mut cluster, RunOrder::Cancel);
    cluster.run_for(120 * SECOND);
    assert_eq!(cluster.search(&Search::unfinished()).unwrap(), []);
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn so_does_a_long_ring_of_strangers_for_which_a_few_others_wait() {
    assert!(shows_as_paused(&mut ring(60, 0..60, 3)));
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
#[should_panic(expected = "no run shows as paused")] // Known issue: journal/bugs/long-cycle.md
fn so_does_a_long_ring_for_which_many_others_wait() {
    assert!(shows_as_paused(&mut ring(60, 0..60, 20)), "no run shows as paused");
}
