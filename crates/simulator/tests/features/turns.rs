//! However much its workflows have to do, a shard does little in one turn, so the others on its thread go on.

use std::{cell::Cell, future::poll_fn, pin::pin, time::Duration};

use tidewater_protocol::{
    Application, Failure, Flow, Handler, MILLISECOND, Micros, Response, RunOrder, SECOND, Settings, ShardId, Signal,
    Unavailable, Until, Workflow,
};
use tidewater_simulator::{Cluster, check};

use crate::stage::{self, Role};

const HOME: ShardId = ShardId(1);
const DESK: ShardId = ShardId(2);
const RUNS: usize = 100;
const SLEEPERS: usize = 20;
const WAITS: usize = 5_000;

/// A slice, and the run that was begun just before it ran out. A node's turn can have two.
const MOST_IN_A_TURN: usize = 2 * (20_000 + 2 * WAITS);

static BUSY: Workflow<(), ()> = Workflow::new("home", "busy");
static HOARDER: Workflow<usize, ()> = Workflow::new("home", "hoarder");
static RESTLESS: Workflow<u32, ()> = Workflow::new("home", "restless");
static SLEEPER: Workflow<(), ()> = Workflow::new("home", "sleeper");
static READER: Workflow<String, ()> = Workflow::new("home", "reader");
static BALLOT: Workflow<usize, Vec<usize>> = Workflow::new("home", "ballot");
static VOTE: Signal<usize> = Signal::new("vote");
static PAGE: Handler<usize, String> = Handler::new("desk", "page", |_, bytes| Ok("x".repeat(bytes)));
static GO: Signal<()> = Signal::new("go");

thread_local! {
    /// Counted by the workflows themselves, so that the tests do not rely on the runtime's own count.
    static WAITS_DONE: Cell<usize> = const { Cell::new(0) };
    static SLEEPERS_ENDED: Cell<usize> = const { Cell::new(0) };
}

async fn fidget(flow: &Flow) {
    for _ in 0..WAITS {
        flow.join(async {}, async {}).await;
        WAITS_DONE.set(WAITS_DONE.get() + 1);
    }
}

async fn busy(flow: Flow, (): ()) -> Result<(), Failure> {
    fidget(&flow).await;
    flow.signal(&GO).await?;
    flow.call(&PAGE, "key", &1).await?;
    fidget(&flow).await;
    flow.signal(&GO).await
}

async fn hoarder(flow: Flow, bytes: usize) -> Result<(), Failure> {
    flow.call(&PAGE, "key", &bytes).await?;
    flow.signal(&GO).await
}

/// After a second it always has something to do, and hands on to a successor before its journal is full.
async fn restless(flow: Flow, generation: u32) -> Result<(), Failure> {
    if generation == 0 {
        flow.sleep(Duration::from_secs(1)).await?;
    }
    for _ in 0..50 {
        flow.random().await;
        WAITS_DONE.set(WAITS_DONE.get() + 1);
    }
    let family = flow.id().split('/').next().unwrap();
    flow.spawn(&RESTLESS, &format!("{family}/{generation}"), &(generation + 1)).await
}

async fn sleeper(flow: Flow, (): ()) -> Result<(), Failure> {
    flow.sleep(Duration::from_millis(1_001)).await?;
    flow.call(&PAGE, "key", &1).await.map(|_| SLEEPERS_ENDED.set(SLEEPERS_ENDED.get() + 1))
}

/// Counts each look at a wait for a vote. One more wait is begun first and then set aside.
async fn ballot(flow: Flow, voters: usize) -> Result<Vec<usize>, Failure> {
    let mut set_aside = pin!(flow.signal(&VOTE));
    flow.race(&mut set_aside, async {}).await;
    let vote = |_| async {
        let mut vote = pin!(flow.signal(&VOTE));
        poll_fn(|context| {
            WAITS_DONE.set(WAITS_DONE.get() + 1);
            vote.as_mut().poll(context)
        })
        .await
    };
    flow.join_all((0..voters).map(vote)).await.into_iter().collect()
}

fn start(settings: Settings) -> Cluster {
    let application = Application::new().workflow(&BUSY, busy).workflow(&HOARDER, hoarder).handler(&PAGE);
    let application = application.workflow(&RESTLESS, restless).workflow(&SLEEPER, sleeper).workflow(&BALLOT, ballot);
    let application = application.workflow(&READER, |flow, _| async move { flow.signal(&GO).await });
    let mut cluster = stage::start(application, settings);
    cluster.run_for(3 * SECOND);
    cluster
}

/// Gives the number of waits that were done in that time.
#[track_caller]
fn run_in_short_turns(cluster: &mut Cluster, span: Micros) -> usize {
    let before = WAITS_DONE.get();
    for _ in 0..span {
        let done = WAITS_DONE.get();
        cluster.run_for(1);
        assert!(WAITS_DONE.get() - done <= MOST_IN_A_TURN, "{} waits at one instant", WAITS_DONE.get() - done);
    }
    WAITS_DONE.get() - before
}

fn start_all(cluster: &mut Cluster) {
    let leader = cluster.leader(HOME).unwrap();
    (0..RUNS)
        .for_each(|id| _ = cluster.submit(leader, BUSY.start(cluster.layout(), &id.to_string(), &(), Until::Accepted)));
    assert!(run_in_short_turns(cluster, SECOND) >= RUNS * WAITS);
}

fn signal_all(cluster: &mut Cluster, signal_id: &str) {
    let leader = cluster.leader(HOME).unwrap();
    for id in 0..RUNS {
        cluster.submit(leader, BUSY.signal(cluster.layout(), &id.to_string(), &GO, signal_id, &()));
    }
}

fn all_end(mut cluster: Cluster) {
    cluster.mend_everything();
    ["first", "second"].into_iter().for_each(|signal_id| signal_all(&mut cluster, signal_id));
    for id in 0..RUNS {
        let ending = cluster.insist(&BUSY.look(cluster.layout(), &id.to_string(), Until::Ended)).unwrap();
        assert!(matches!(ending, Response::Ended { outcome: Ok(_), .. }));
    }
    cluster.come_to_rest().unwrap();
    assert_eq!(check(&mut cluster), []);
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn a_new_leader_replays_its_runs_a_few_at_a_time() {
    let mut cluster = start(Settings::default());
    start_all(&mut cluster);
    cluster.kill(cluster.leader(HOME).unwrap());
    assert_eq!(run_in_short_turns(&mut cluster, 2 * SECOND), RUNS * WAITS);
    all_end(cluster);
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn so_does_a_leader_whose_runs_are_all_rolled_back() {
    let mut cluster = start(Settings::default());
    start_all(&mut cluster);
    let doomed = cluster.members(DESK);
    doomed.iter().for_each(|&node| cluster.hold_flushes(node));
    signal_all(&mut cluster, "first");
    assert_eq!(run_in_short_turns(&mut cluster, 20 * MILLISECOND), RUNS * WAITS);

    doomed.iter().for_each(|&node| cluster.crash(node));
    cluster.mend_everything();
    assert!(run_in_short_turns(&mut cluster, 4 * SECOND) >= 2 * RUNS * WAITS);
    all_end(cluster);
}

#[test]
fn a_shard_lets_in_fewer_runs_if_they_hold_much() {
    let mut cluster = start(Settings { live_runs: 100, ..stage::without_eviction() });
    for id in ["a", "b", "c", "d"] {
        Role(HOARDER, id).start(&mut cluster, &1_000_000);
        cluster.run_for(SECOND);
    }
    let request = HOARDER.start(cluster.layout(), "e", &1, Until::Accepted);
    let ticket = cluster.submit(cluster.leader(HOME).unwrap(), request.clone());
    cluster.run_for(SECOND);
    assert_eq!(cluster.response(ticket), Some(&Response::Unavailable(Unavailable::Full)));

    cluster.insist(&HOARDER.signal(cluster.layout(), "a", &GO, "1", &())).unwrap();
    assert_eq!(cluster.insist(&request).unwrap(), Response::Running);
}

#[test]
fn what_a_run_was_started_with_counts_towards_what_it_holds() {
    let mut cluster = start(Settings { live_runs: 100, ..Settings::default() });
    for id in ["a", "b", "c", "d"] {
        Role(READER, id).start(&mut cluster, &"x".repeat(1_000_000));
    }
    let request = READER.start(cluster.layout(), "e", &String::new(), Until::Accepted);
    let ticket = cluster.submit(cluster.leader(HOME).unwrap(), request);
    cluster.run_for(SECOND);
    assert_eq!(cluster.response(ticket), Some(&Response::Unavailable(Unavailable::Full)));
}

/// Stops just as some sleepers fall due behind runs that fill every turn.
fn sleep_among_the_restless() -> Cluster {
    let mut cluster = start(Settings { slice_units: 10, ..Settings::default() });
    let leader = cluster.leader(HOME).unwrap();
    for id in 0..SLEEPERS {
        cluster.submit(leader, SLEEPER.start(cluster.layout(), &id.to_string(), &(), Until::Accepted));
    }
    for family in ["a", "b", "c", "d"] {
        cluster.submit(leader, RESTLESS.start(cluster.layout(), family, &0, Until::Accepted));
    }
    assert!(cluster.run_until(2 * SECOND, |_| WAITS_DONE.get() > 100));
    assert_eq!(SLEEPERS_ENDED.get(), 0);
    cluster
}

/// Nobody asks after them, since that would put them first.
fn the_sleepers_go_on(mut cluster: Cluster) {
    assert!(cluster.run_until(5 * SECOND, |_| WAITS_DONE.get() > 50_000));
    assert_eq!(SLEEPERS_ENDED.get(), SLEEPERS);
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn a_timer_rings_however_busy_other_runs_keep_its_shard() {
    the_sleepers_go_on(sleep_among_the_restless());
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn and_a_new_leader_gets_round_to_replaying_the_sleepers() {
    let mut cluster = sleep_among_the_restless();
    cluster.kill(cluster.leader(HOME).unwrap());
    the_sleepers_go_on(cluster);
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn a_signal_wakes_only_the_wait_that_takes_it_so_a_ballot_is_quick_to_replay() {
    const VOTERS: usize = 1_000;
    let (mut cluster, run) = (start(Settings::default()), Role(BALLOT, "ballot"));
    let vote = |cluster: &mut Cluster, voter: usize| {
        cluster.insist(&BALLOT.signal(cluster.layout(), run.1, &VOTE, &voter.to_string(), &voter)).unwrap();
    };
    run.start(&mut cluster, &VOTERS);
    (0..VOTERS - 1).for_each(|voter| vote(&mut cluster, voter));

    WAITS_DONE.set(0);
    cluster.kill(cluster.leader(HOME).unwrap());
    vote(&mut cluster, VOTERS - 1);
    assert_eq!(run.result(&mut cluster), Ok((0..VOTERS).collect()));
    assert_eq!(WAITS_DONE.get(), 2 * VOTERS);
}

static IMPORT: Workflow<(), usize> = Workflow::new("home", "import");
static OVERSEER: Workflow<(), usize> = Workflow::new("home", "overseer");
const PAGES: usize = 100;

/// Its whole replay is many slices long.
async fn import<const IS_BROKEN: bool>(flow: Flow, (): ()) -> Result<usize, Failure> {
    for _ in 0..PAGES {
        flow.call(&PAGE, "key", &1).await?;
        for _ in 0..1_500 {
            flow.join(async {}, async {}).await;
            WAITS_DONE.set(WAITS_DONE.get() + 1);
        }
    }
    assert!(!IS_BROKEN, "this build has a bug");
    flow.signal(&GO).await.map(|()| PAGES)
}

fn importers<const IS_BROKEN: bool>() -> Application {
    let application = Application::new().workflow(&IMPORT, import::<IS_BROKEN>).handler(&PAGE);
    application.workflow(&OVERSEER, |flow, ()| async move { flow.child(&IMPORT, "books", &()).await })
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn one_long_journal_is_replayed_a_slice_at_a_time_and_its_clients_and_parents_wait_for_that() {
    let mut cluster = stage::start(importers::<false>(), Settings::default());
    Role(OVERSEER, "ada").start(&mut cluster, &());
    cluster.run_for(3 * SECOND);

    cluster.crash(cluster.leader(HOME).unwrap());
    let signal = IMPORT.signal(cluster.layout(), "books", &GO, "1", &());
    cluster.nodes().into_iter().for_each(|node| _ = cluster.submit(node, signal.clone()));
    assert!(run_in_short_turns(&mut cluster, SECOND) >= PAGES * 1_500);
    assert_eq!(cluster.insist(&signal).map(drop), Ok(()));
    assert_eq!(Role(OVERSEER, "ada").result(&mut cluster), Ok(PAGES));
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn resuming_a_run_with_a_long_journal_replays_it_once_and_says_how_that_went() {
    let (mut cluster, run) = (stage::start(importers::<true>(), Settings::default()), Role(IMPORT, "books"));
    run.start(&mut cluster, &());
    cluster.run_for(3 * SECOND);

    let ticket =
        cluster.submit(cluster.leader(HOME).unwrap(), IMPORT.order(cluster.layout(), "books", RunOrder::Resume));
    assert_eq!(run_in_short_turns(&mut cluster, SECOND), PAGES * 1_500);
    let answer = cluster.response(ticket);
    assert!(matches!(answer, Some(Response::Answer(Err(it))) if it.reason().contains("paused again")), "{answer:?}");
}
