//! When a wait for a permit shows as a deadlock, and when it does not.

use std::time::Duration;

use tidewater_protocol::{
    Application, Failure, Flow, LIMIT_QUEUES, Limit, Limiter, RunOrder, RunState, SECOND, Settings, Workflow,
};
use tidewater_simulator::Cluster;

use crate::stage::{self, Role};

/// Each letter of its input is one thing to do. A child gets the letters that follow.
static EXPORT: Workflow<String, ()> = Workflow::new("home", "export");
static RELAY: Workflow<String, ()> = Workflow::new("other", "relay");
static SWAP: Workflow<(String, String), ()> = Workflow::new("other", "swap");
static ACCOUNTS: Limiter = Limiter::new("other", "accounts", Limit::concurrency(1));

async fn export(flow: Flow, plan: String) -> Result<(), Failure> {
    let Some((first, rest)) = plan.split_at_checked(1) else { return Ok(()) };
    let (id, rest) = (format!("{}+", flow.id()), rest.to_owned());
    flow.sleep(Duration::from_secs(1)).await?;
    match first {
        "c" => flow.child(&EXPORT, &id, &rest).await,
        "r" => flow.child(&RELAY, &id, &rest).await,
        "t" => flow.timeout(Duration::from_secs(100), flow.child(&EXPORT, &id, &rest)).await.map(drop),
        "s" => flow.spawn(&EXPORT, &id, &rest).await.and(flow.sleep(Duration::from_secs(100)).await),
        _ => flow.sleep(Duration::from_secs(100)).await,
    }
}

async fn swap(flow: Flow, (one, other): (String, String)) -> Result<(), Failure> {
    let _first = flow.acquire(&ACCOUNTS, &one).await?;
    flow.sleep(Duration::from_secs(1)).await?;
    flow.acquire(&ACCOUNTS, &other).await.map(drop)
}

fn start(places: u32, plans: &[(&'static str, &str)]) -> Cluster {
    let relay = |flow: Flow, plan: String| async move { flow.child(&EXPORT, flow.id(), &plan).await };
    let application = Application::new().workflow(&EXPORT, export).workflow(&RELAY, relay).workflow(&SWAP, swap);
    let application = application.limiter(&ACCOUNTS).limit_workflow(&EXPORT, Limit::concurrency(places));
    let mut cluster = stage::start(application, Settings::default());
    cluster.run_for(3 * SECOND);
    plans.iter().for_each(|&(id, plan)| _ = Role(EXPORT, id).start(&mut cluster, &plan.into()));
    cluster.run_for(60 * SECOND);
    cluster
}

fn paused(cluster: &mut Cluster, ids: &[&'static str]) -> usize {
    ids.iter().filter(|id| matches!(Role(EXPORT, id).describe(cluster).state, RunState::Paused { .. })).count()
}

fn finish(mut cluster: Cluster, ids: &[&'static str]) {
    cluster.run_for(200 * SECOND);
    ids.iter().for_each(|id| assert_eq!(Role(EXPORT, id).result(&mut cluster), Ok(())));
    cluster.come_to_rest().unwrap();
    assert!(cluster.table("home", &LIMIT_QUEUES).unwrap().is_empty());
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn a_deadlock_of_several_holders_shows_through_a_power_cut_until_one_is_cancelled() {
    let mut cluster = start(2, &[("a", "c"), ("b", "c")]);
    assert_eq!(paused(&mut cluster, &["a", "a+", "b", "b+"]), 2);
    stage::cut_power(&mut cluster);
    cluster.run_for(60 * SECOND);
    assert_eq!(paused(&mut cluster, &["a+", "b+"]), 1);
    Role(EXPORT, "a").order(&mut cluster, RunOrder::Cancel);
    finish(cluster, &["b"]);
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn a_deadlock_through_a_workflow_with_no_limit_shows_until_its_holder_is_killed() {
    let mut cluster = start(1, &[("a", "r")]);
    assert_eq!(paused(&mut cluster, &["a", "a+"]), 2);
    Role(EXPORT, "a").order(&mut cluster, RunOrder::Kill);
    finish(cluster, &["a+"]);
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn a_timeout_ends_a_deadlock_that_has_shown() {
    let mut cluster = start(1, &[("a", "t")]);
    assert_eq!(paused(&mut cluster, &["a+"]), 1);
    finish(cluster, &["a"]);
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn nothing_is_paused_while_some_holder_waits_for_no_run_in_the_queue() {
    let mut cluster = start(2, &[("a", "c"), ("b", "w")]);
    assert_eq!(paused(&mut cluster, &["a", "a+", "b"]), 0);
    finish(cluster, &["a", "b"]);
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn a_spawn_under_its_parents_limit_is_not_paused() {
    let mut cluster = start(1, &[("a", "s")]);
    assert_eq!(paused(&mut cluster, &["a", "a+"]), 0);
    finish(cluster, &["a", "a+"]);
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
#[should_panic(expected = "the deadlock is not shown")] // Known issue: journal/bugs/permit-deadlock.md
fn two_runs_that_take_a_limiters_keys_in_opposite_orders_show_as_paused() {
    let mut cluster = start(1, &[]);
    Role(SWAP, "a").start(&mut cluster, &("x".into(), "y".into()));
    Role(SWAP, "b").start(&mut cluster, &("y".into(), "x".into()));
    cluster.run_for(60 * SECOND);
    let states = ["a", "b"].map(|id| Role(SWAP, id).describe(&mut cluster).state);
    assert!(states.iter().any(|it| matches!(it, RunState::Paused { .. })), "the deadlock is not shown: {states:?}");
}
