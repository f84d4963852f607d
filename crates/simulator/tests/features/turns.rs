//! However much its workflows have to do, a shard does little in one turn, so the others on its thread go on.

use std::cell::Cell;

use tidewater_protocol::{
    Application, Failure, Flow, Handler, MILLISECOND, Micros, Response, SECOND, Settings, ShardId, Signal, Unavailable,
    Until, Workflow,
};
use tidewater_simulator::{Cluster, check};

use crate::stage::{self, Role};

const HOME: ShardId = ShardId(1);
const DESK: ShardId = ShardId(2);
const RUNS: usize = 100;
const WAITS: usize = 5_000;

/// A slice, and the run that was begun just before it ran out. A node's turn can have two.
const MOST_IN_A_TURN: usize = 2 * (20_000 + 2 * WAITS);

static BUSY: Workflow<(), ()> = Workflow::new("home", "busy");
static HOARDER: Workflow<usize, ()> = Workflow::new("home", "hoarder");
static PAGE: Handler<usize, String> = Handler::new("desk", "page", |_, bytes| Ok("x".repeat(bytes)));
static GO: Signal<()> = Signal::new("go");

thread_local! {
    /// Counted by the workflows themselves, so that the tests do not rely on the runtime's own count.
    static WAITS_DONE: Cell<usize> = const { Cell::new(0) };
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

fn start(settings: Settings) -> Cluster {
    let application = Application::new().workflow(&BUSY, busy).workflow(&HOARDER, hoarder).handler(&PAGE);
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
fn a_new_leader_replays_its_runs_a_few_at_a_time() {
    let mut cluster = start(Settings::default());
    start_all(&mut cluster);
    cluster.kill(cluster.leader(HOME).unwrap());
    assert_eq!(run_in_short_turns(&mut cluster, 2 * SECOND), RUNS * WAITS);
    all_end(cluster);
}

#[test]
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
    let mut cluster = start(Settings { live_runs: 100, ..Settings::default() });
    for id in ["a", "b", "c", "d"] {
        Role(HOARDER, id).start(&mut cluster, &1_000_000);
        cluster.run_for(SECOND);
    }
    let request = HOARDER.start(cluster.layout(), "e", &1, Until::Accepted);
    let ticket = cluster.submit(cluster.leader(HOME).unwrap(), request.clone());
    cluster.run_for(SECOND);
    assert_eq!(cluster.response(ticket), Some(&Response::Unavailable(Unavailable::Overloaded)));

    cluster.insist(&HOARDER.signal(cluster.layout(), "a", &GO, "1", &())).unwrap();
    assert_eq!(cluster.insist(&request).unwrap(), Response::Running);
}
