//! The open call of an abandoned run, under a limit on concurrency.

use std::time::Duration;

use tidewater_protocol::{
    Application, Effect, Flow, Idempotent, Layout, Limit, MILLISECOND, Micros, Response, RunOrder, SECOND, ServicePlan,
    Settings, Unclear, Workflow,
};
use tidewater_simulator::{Blueprint, Cluster, Observation};

use crate::stage::{self, Role};

/// Its input is the key of its call.
static JOB: Workflow<String, ()> = Workflow::new("home", "job");
static MIGRATE: Effect<(), (), ()> = Effect::new("database", "migrate", |_, (), ()| Ok(()));

const FIRST: Role<String, ()> = Role(JOB, "first");
const NEXT: Role<String, ()> = Role(JOB, "next");

struct Database;

impl Idempotent<(), ()> for Database {
    async fn call(&self, _: String, (): ()) -> Result<(), Unclear> {
        Ok(())
    }

    fn time_limit(&self) -> Option<Duration> {
        Some(Duration::from_secs(600))
    }
}

/// The first run's call is held open, and the next run waits for its permit.
fn queue_up(shards: usize) -> Cluster {
    let job = |flow: Flow, key: String| async move { flow.call(&MIGRATE, &key, &()).await };
    let application = Application::new().workflow(&JOB, job).idempotent_effect(&MIGRATE, Database);
    let blueprint = stage::blueprint(application.limit_step(&MIGRATE, Limit::concurrency(1)), Settings::default());
    let plan = |(name, shards): (&str, _)| ServicePlan { name: name.into(), shards, nodes: 3, beside: None };
    let layout = Layout::plan(&["a", "b", "c"].map(String::from), &[("database", shards), ("home", 1)].map(plan));
    let mut cluster = Cluster::start(Blueprint { layout: layout.unwrap().into(), ..blueprint });
    cluster.run_for(3 * SECOND);
    cluster.nodes().into_iter().for_each(|node| cluster.hold_outside_calls(node));
    let keys = Vec::from_iter((0..100).map(|number| number.to_string()));
    let root = |key: &&String| cluster.layout().address_of("database", key).unwrap().0;
    let (first, next) = (keys.iter().min_by_key(root).unwrap(), keys.iter().max_by_key(root).unwrap());
    FIRST.start(&mut cluster, first);
    cluster.run_for(SECOND);
    NEXT.start(&mut cluster, next);
    cluster.run_for(SECOND);
    cluster
}

fn calls(cluster: &Cluster) -> usize {
    cluster.history().iter().filter(|it| matches!(it.observation, Observation::CalledOutside(_))).count()
}

fn abandon_and_wait(mut cluster: Cluster, after: Micros) {
    cluster.run_for(after);
    assert!(matches!(FIRST.order(&mut cluster, RunOrder::Abandon), Response::Ended { .. }));
    cluster.run_for(35 * SECOND);
    assert_eq!(calls(&cluster), 1, "the next call has begun beside the abandoned one");
    cluster.nodes().into_iter().for_each(|node| cluster.release_outside_calls(node));
    assert_eq!(NEXT.result(&mut cluster), Ok(()));
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn an_abandoned_runs_open_call_counts_against_its_limit_wherever_the_probe_falls() {
    (0..50).for_each(|step| abandon_and_wait(queue_up(1), step * 11 * MILLISECOND));
}

#[test]
fn an_abandoned_run_keeps_its_permit_from_another_shard_for_a_call_that_ends_soon() {
    let mut cluster = queue_up(2);
    FIRST.order(&mut cluster, RunOrder::Abandon);
    cluster.run_for(20 * SECOND);
    assert_eq!(calls(&cluster), 1, "the next call has begun beside the abandoned one");
    cluster.nodes().into_iter().for_each(|node| cluster.release_outside_calls(node));
    assert_eq!(NEXT.result(&mut cluster), Ok(()));
}

#[test]
#[should_panic(expected = "the next call has begun beside")] // Known issue: journal/bugs/abandon-beats-limit.md
fn an_abandoned_runs_open_call_holds_back_a_call_on_another_shard() {
    abandon_and_wait(queue_up(2), 0);
}
