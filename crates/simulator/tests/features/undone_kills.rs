//! The permits of a run whose kill waits for an unsaved result.

use std::time::Duration;

use futures_util::future::try_join;
use tidewater_protocol::{
    Application, Failure, Flow, Handler, HandlerId, Limit, Limiter, MILLISECOND, NodeId, RunOrder, SECOND, Settings,
    Workflow,
};
use tidewater_simulator::Cluster;

use crate::stage::{self, Role};

/// Holds the permit for so many seconds.
static JOB: Workflow<u64, ()> = Workflow::new("home", "job");
static LOCK: Limiter = Limiter::new("lock", "home", Limit::concurrency(1));
static ENTER: Handler<(), ()> = Handler::new("home", "enter", |_, ()| Ok(()));
static MARK: Handler<(), ()> = Handler::new("marks", "mark", |_, ()| Ok(()));

const VICTIM: Role<u64, ()> = Role(JOB, "victim");
const OTHER: Role<u64, ()> = Role(JOB, "other");
const AN_HOUR: u64 = 3600;

async fn job(flow: Flow, stay: u64) -> Result<(), Failure> {
    let hold = async {
        let _permit = flow.acquire(&LOCK, "all").await?;
        flow.call(&ENTER, flow.id(), &()).await?;
        flow.sleep(Duration::from_secs(stay)).await
    };
    let mark = async {
        flow.sleep(Duration::from_secs(2)).await?;
        if flow.id() == VICTIM.1 { flow.call(&MARK, "any", &()).await } else { Ok(()) }
    };
    try_join(hold, mark).await.map(drop)
}

fn start() -> Cluster {
    let application = Application::new().workflow(&JOB, job).limiter(&LOCK).handler(&ENTER).handler(&MARK);
    let mut cluster = stage::start(application, Settings::default());
    cluster.run_for(3 * SECOND);
    cluster
}

fn entries(cluster: &Cluster) -> usize {
    stage::points_of(cluster, HandlerId::of("home", "enter")).len()
}

/// Gives the nodes that hold the victim's mark unsaved. The kill's client gives up.
fn kill_behind_unsaved_mark(cluster: &mut Cluster) -> Vec<NodeId> {
    let [home, marks] = ["home", "marks"].map(|name| cluster.layout().service(name).unwrap().shards[0]);
    let nodes = cluster.members(marks);
    cluster.run_for(SECOND);
    nodes.iter().for_each(|&node| cluster.hold_flushes(node));
    assert!(cluster.run_until(5 * SECOND, |it| !stage::points_of(it, HandlerId::of("marks", "mark")).is_empty()));
    cluster.run_for(20 * MILLISECOND);
    let kill = cluster.submit(cluster.leader(home).unwrap(), JOB.order(cluster.layout(), VICTIM.1, RunOrder::Kill));
    cluster.run_for(100 * MILLISECOND);
    assert_eq!(cluster.response(kill), None);
    cluster.hang_up(kill);
    nodes
}

fn kill_and_roll_back(cluster: &mut Cluster) {
    let nodes = kill_behind_unsaved_mark(cluster);
    nodes.iter().for_each(|&node| cluster.crash(node));
    nodes.iter().for_each(|&node| cluster.restart(node));
    cluster.mend_everything();
    cluster.run_for(5 * SECOND);
    assert_eq!(VICTIM.describe(cluster).rollbacks, 1);
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn a_holder_whose_kill_is_rolled_back_keeps_its_permit() {
    let mut cluster = start();
    VICTIM.start(&mut cluster, &AN_HOUR);
    kill_and_roll_back(&mut cluster);
    OTHER.start(&mut cluster, &0);
    cluster.run_for(30 * SECOND);
    assert_eq!(entries(&cluster), 1, "a second run has got in beside the holder");
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn a_waiter_whose_kill_is_rolled_back_gets_its_turn() {
    let mut cluster = start();
    OTHER.start(&mut cluster, &20);
    cluster.run_for(SECOND);
    VICTIM.start(&mut cluster, &AN_HOUR);
    kill_and_roll_back(&mut cluster);
    cluster.run_for(60 * SECOND);
    assert_eq!(entries(&cluster), 2, "the waiter has not got the free permit");
}

#[test]
fn a_kill_that_is_saved_late_still_gives_the_permit_back() {
    let mut cluster = start();
    VICTIM.start(&mut cluster, &AN_HOUR);
    let nodes = kill_behind_unsaved_mark(&mut cluster);
    cluster.run_for(SECOND);
    nodes.into_iter().for_each(|node| cluster.release_flushes(node));
    cluster.run_for(5 * SECOND);
    assert!(cluster.table("home", &tidewater_protocol::LIMIT_QUEUES).unwrap().is_empty());
}
