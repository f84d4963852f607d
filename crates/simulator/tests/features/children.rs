//! A child runs ahead of its parent's disk, and waits its turn on a shard that is full.

use std::time::Duration;

use tidewater_protocol::{
    Action, Application, Cause, Event, Failure, Flow, MILLISECOND, NodeId, Response, RunOrder, SECOND, Settings,
    ShardId, Signal, Trace, Unavailable, Until, Workflow, history::Search,
};
use tidewater_simulator::{Cluster, check};

use crate::stage::{self, Role};

static PARENT: Workflow<(), ()> = Workflow::new("parents", "parent");
static CHILD: Workflow<(), ()> = Workflow::new("children", "child");
static GO: Signal<()> = Signal::new("go");
const PARENTS: ShardId = ShardId(1);
const CHILDREN: ShardId = ShardId(2);

async fn parent(flow: Flow, (): ()) -> Result<(), Failure> {
    flow.child(&CHILD, "child", &()).await
}

async fn child(flow: Flow, (): ()) -> Result<(), Failure> {
    flow.signal(&GO).await
}

#[test]
fn nobody_hears_of_a_child_whose_parent_is_never_saved() {
    let mut cluster =
        stage::start(Application::new().workflow(&PARENT, parent).workflow(&CHILD, child), Settings::default());
    cluster.run_for(3 * SECOND);
    let (doomed, onlooker) = (cluster.members(PARENTS), cluster.leader(CHILDREN).unwrap());
    doomed.iter().for_each(|&node| cluster.hold_flushes(node));
    cluster.submit(doomed[0], PARENT.start(cluster.layout(), "parent", &(), Until::Accepted));
    let is_adoption = |(_, event): (_, &Event)| {
        let Event::Trace(Trace::Acted { action, .. }) = event else { return false };
        matches!(**action, Action::Advance { cause: Cause::Adoption { .. }, .. })
    };
    assert!(cluster.run_until(SECOND, |cluster| cluster.history().events(0).any(is_adoption)));

    let poll = cluster.submit(onlooker, CHILD.look(cluster.layout(), "child", Until::Accepted));
    let signal = cluster.submit(onlooker, CHILD.signal(cluster.layout(), "child", &GO, "1", &()));
    cluster.run_for(100 * MILLISECOND);
    assert_eq!([poll, signal].map(|ticket| cluster.response(ticket)), [None, None]);

    doomed.iter().for_each(|&node| cluster.crash(node));
    cluster.mend_everything();
    cluster.run_for(4 * SECOND);
    assert_eq!([poll, signal].map(|ticket| cluster.response(ticket)), [Some(&Response::NotFound); 2]);
    assert_eq!(Role(CHILD, "child").start(&mut cluster, &()), Response::Running, "its id is free again");
}

/// Takes the number of children that each generation has.
static FAMILY: Workflow<Vec<u32>, ()> = Workflow::new("parents", "family");
const LIVE_RUNS: usize = 12;

/// Each rests first, so that one generation fills the shard before the next asks for room.
async fn family(flow: Flow, broods: Vec<u32>) -> Result<(), Failure> {
    flow.sleep(Duration::from_secs(2)).await?;
    let Some((&children, later)) = broods.split_first() else { return Ok(()) };
    let (ids, later): (Vec<_>, _) = ((0..children).map(|it| format!("{}.{it}", flow.id())).collect(), later.to_vec());
    flow.join_all(ids.iter().map(|id| flow.child(&FAMILY, id, &later))).await.into_iter().collect()
}

fn crowded_by(broods: &[u32]) -> Cluster {
    let settings = Settings { live_runs: LIVE_RUNS, ..Settings::default() };
    let mut cluster = stage::start(Application::new().workflow(&FAMILY, family), settings);
    cluster.run_for(3 * SECOND);
    Role(FAMILY, "first").start(&mut cluster, &broods.to_vec());
    cluster.run_for(5 * SECOND);
    let is_warning = |(_, event): (_, &Event)| matches!(event, Event::ChildrenPutOff { .. });
    assert!(cluster.history().events(0).any(is_warning), "the shard is full, and says so");
    cluster
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn children_that_fill_a_shard_leave_room_for_their_own_children_and_all_end() {
    let mut cluster = crowded_by(&[2 * LIVE_RUNS as u32 + 3, 1, 1]);
    stage::cut_power(&mut cluster);
    cluster.run_for(300 * SECOND);
    assert_eq!(Role(FAMILY, "first").result(&mut cluster), Ok(()));
    assert_eq!(check(&mut cluster), []);
}

/// Takes the number of heirs to come. The last has a large family.
static DYNASTY: Workflow<u32, ()> = Workflow::new("parents", "dynasty");

async fn dynasty(flow: Flow, heirs: u32) -> Result<(), Failure> {
    match heirs.checked_sub(1) {
        Some(left) => flow.spawn(&DYNASTY, &left.to_string(), &left).await,
        None => flow.child(&FAMILY, "last", &vec![3 * LIVE_RUNS as u32, 1]).await,
    }
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn the_last_of_a_long_line_of_successors_has_as_much_room_as_the_first() {
    let application = Application::new().workflow(&FAMILY, family).workflow(&DYNASTY, dynasty);
    let mut cluster = stage::start(application, Settings { live_runs: LIVE_RUNS, ..Settings::default() });
    Role(DYNASTY, "founder").start(&mut cluster, &300);
    cluster.run_for(300 * SECOND);
    assert_eq!(Role(FAMILY, "last").result(&mut cluster), Ok(()));
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn a_family_that_multiplies_without_end_fills_only_so_much_and_can_be_cancelled() {
    let mut cluster = crowded_by(&[30; 50]);
    cluster.run_for(60 * SECOND);
    let is_adoption = |(_, event): &(_, &Event)| {
        let Event::Trace(Trace::Acted { action, .. }) = event else { return false };
        matches!(**action, Action::Advance { cause: Cause::Adoption { .. }, .. })
    };
    assert!(cluster.history().events(0).filter(is_adoption).count() < 3 * LIVE_RUNS);

    Role(FAMILY, "first").order(&mut cluster, RunOrder::Cancel);
    cluster.run_for(600 * SECOND);
    assert!(Role(FAMILY, "first").result(&mut cluster).unwrap_err().is_cancelled());
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn and_its_cancellations_do_not_wait_as_long_for_another_try_as_a_slow_child_does() {
    let mut cluster = crowded_by(&[30; 50]);
    cluster.run_for(60 * SECOND);
    Role(FAMILY, "first").order(&mut cluster, RunOrder::Cancel);
    cluster.run_for(120 * SECOND);
    assert_ne!(Role(FAMILY, "first").poll(&mut cluster), Response::Running);
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
#[should_panic(expected = "a stranger is kept out")] // Known issue: journal/bugs/stuck-runs-hold-the-room.md
fn a_family_that_multiplies_without_end_keeps_no_other_run_out() {
    let mut cluster = crowded_by(&[30; 50]);
    cluster.run_for(120 * SECOND);
    let ticket = cluster.submit(NodeId(0), FAMILY.start(cluster.layout(), "stranger", &vec![], Until::Accepted));
    cluster.run_until(60 * SECOND, |cluster| cluster.response(ticket).is_some());
    assert!(cluster.response(ticket) != Some(&Response::Unavailable(Unavailable::Full)), "a stranger is kept out");
}

#[test]
fn a_child_that_had_no_room_starts_soon_after_there_is_some() {
    /// Takes how long each child sleeps, or how long it does itself.
    async fn brood(flow: Flow, ages: Vec<u32>) -> Result<(), Failure> {
        if let [seconds] = ages[..] {
            return flow.sleep(Duration::from_secs(seconds.into())).await;
        }
        let children = Vec::from_iter(ages.iter().enumerate().map(|(id, &age)| (id.to_string(), vec![age])));
        flow.join_all(children.iter().map(|(id, age)| flow.child(&FAMILY, id, age))).await.into_iter().collect()
    }
    let settings = Settings { live_runs: LIVE_RUNS, ..stage::without_eviction() };
    let mut cluster = stage::start(Application::new().workflow(&FAMILY, brood), settings);
    let search = |cluster: &mut Cluster| cluster.search(&Search::unfinished()).unwrap().len();
    Role(FAMILY, "first").start(&mut cluster, &vec![100; 4 * LIVE_RUNS]);
    cluster.run_for(50 * SECOND);
    assert!((2..4 * LIVE_RUNS).contains(&search(&mut cluster)), "some children have no room");
    cluster.run_for(53 * SECOND);
    assert!(search(&mut cluster) > 1, "it still waits, though its shard is empty");
}
