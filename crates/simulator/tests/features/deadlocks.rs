//! Runs that wait for one another say so, and runs that only look as if they did are left alone.

use std::time::Duration;

use tidewater_protocol::{Application, Event, Failure, Flow, RunOrder, RunState, SECOND, Settings, Workflow};
use tidewater_simulator::Cluster;

use crate::stage::{self, Role};

/// The ids of a ring of runs, each of which awaits the next.
type Ring = Vec<String>;
static LINK: Workflow<Ring, ()> = Workflow::new("home", "link");

async fn link(flow: Flow, ring: Ring) -> Result<(), Failure> {
    let own = ring.iter().position(|id| id == flow.id()).unwrap();
    flow.sleep(Duration::from_millis(500)).await?;
    flow.joining().child(&LINK, &ring[(own + 1) % ring.len()], &ring).await
}

fn begin<F>(code: fn(Flow, Ring) -> F, ring: &[&'static str], started_by_clients: usize) -> Cluster
where
    F: Future<Output = Result<(), Failure>> + 'static,
{
    let mut cluster = stage::start(Application::new().workflow(&LINK, code), Settings::default());
    let input = ring.iter().map(|&id| id.into()).collect();
    ring[..started_by_clients].iter().for_each(|id| drop(Role(LINK, id).start(&mut cluster, &input)));
    cluster.run_for(10 * SECOND);
    cluster
}

#[track_caller]
fn assert_is_paused(cluster: &mut Cluster, id: &'static str, words: &str) {
    let state = Role(LINK, id).describe(cluster).state;
    assert!(matches!(&state, RunState::Paused { why } if why.contains(words)), "{state:?}");
}

#[test]
fn a_run_that_awaits_its_own_id_is_paused_with_the_reason_and_can_be_cancelled() {
    let mut cluster = begin(link, &["a"], 1);
    assert_is_paused(&mut cluster, "a", "`home/link` with id `a` is this very run");
    Role(LINK, "a").order(&mut cluster, RunOrder::Cancel);
    assert!(Role(LINK, "a").result(&mut cluster).is_err_and(|failure| failure.is_cancelled()));
}

#[test]
fn a_child_that_joins_its_grandparent_is_paused_with_the_reason_after_a_power_cut_too() {
    let mut cluster = begin(link, &["a", "b", "c"], 1);
    assert_is_paused(&mut cluster, "c", "with id `a` waits for this run in turn");
    stage::cut_power(&mut cluster);
    cluster.run_for(15 * SECOND);
    assert_is_paused(&mut cluster, "c", "with id `a` waits for this run in turn");
    Role(LINK, "a").order(&mut cluster, RunOrder::Cancel);
    assert!(Role(LINK, "a").result(&mut cluster).is_err_and(|failure| failure.is_cancelled()));
}

#[test]
fn two_strangers_that_join_each_other_are_paused_with_the_reason() {
    let mut cluster = begin(link, &["a", "b"], 2);
    assert_is_paused(&mut cluster, "a", "with id `b` waits for this run in turn");
}

#[test]
fn a_spawned_child_may_await_the_run_that_spawned_it() {
    async fn spawner(flow: Flow, ring: Ring) -> Result<(), Failure> {
        if flow.id() == "b" {
            return flow.joining().child(&LINK, "a", &ring).await;
        }
        flow.joining().spawn(&LINK, "b", &ring).await?;
        flow.sleep(Duration::from_secs(8)).await
    }
    let mut cluster = begin(spawner, &["a", "b"], 1);
    assert_eq!(Role(LINK, "b").result(&mut cluster), Ok(()));
    assert!(!cluster.history().events(0).any(|(_, event)| matches!(event, Event::Paused { .. })));
}
