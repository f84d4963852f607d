//! A retry without end, whose step is tried again in place once the journal is long.

use std::time::Duration;

use tidewater_protocol::{
    Application, Effect, Failure, Flow, Handler, HandlerId, Idempotent, Layout, Limit, Outside, Request, Retry,
    RunOrder, SECOND, Settings, State, Table, Unclear, Until, Workflow,
};
use tidewater_simulator::{Cluster, Dice, Endings, Observation, Promise, Reshaped, Violation, Workload, sweep};

use crate::stage::{self, Role};

/// Takes how many timers to put in its journal first, and which of [`WAYS`] to try. Its id is its door.
static VISITOR: Workflow<(usize, usize), ()> = Workflow::new("visitors", "visitor");
/// Opens this door after so many milliseconds.
static PORTER: Workflow<(String, u64), ()> = Workflow::new("visitors", "porter");

/// An open door has a row, which counts those who came in.
static DOORS: Table<u32> = Table::new("doors");
static OPEN: Handler<(), ()> = Handler::new("doors", "open", |state, ()| {
    state.put(&DOORS, state.key(), &0);
    Ok(())
});
static KNOCK: Handler<(), ()> = Handler::new("doors", "knock", |state, ()| come_in(state));
static RING: Effect<(), (), ()> = Effect::new("doors", "ring", |state, (), ()| come_in(state));
static PHONE: Effect<(), (), ()> = Effect::new("doors", "phone", |state, (), ()| come_in(state));
static WAYS: [Option<&Effect<(), (), ()>>; 3] = [None, Some(&RING), Some(&PHONE)];
static PEEK: Handler<(), Option<u32>> = Handler::new("doors", "peek", |state, ()| Ok(state.get(&DOORS, state.key())));

/// Tries are in place from a journal's 1,000th line on. A timer is two lines, or one in a worker.
const ENOUGH_TIMERS: usize = 1_000;

fn come_in(state: &mut State) -> Result<(), Failure> {
    let count = state.get(&DOORS, state.key()).ok_or(Failure::retryable("it is shut"))?;
    state.put(&DOORS, state.key(), &(count + 1));
    Ok(())
}

struct Bell;

impl Idempotent<(), ()> for Bell {
    async fn call(&self, _: String, (): ()) -> Result<(), Unclear> {
        Ok(())
    }
}

impl Outside<(), ()> for Bell {
    async fn call(&self, (): ()) -> Result<(), Unclear> {
        Ok(())
    }

    async fn resolve(&self, (): ()) -> Result<(), Unclear> {
        Ok(())
    }
}

async fn visitor(flow: Flow, (timers, way): (usize, usize)) -> Result<(), Failure> {
    flow.join_all((0..timers).map(|_| flow.sleep(Duration::from_millis(1)))).await;
    let retry =
        Retry { first_pause: Duration::from_millis(5), longest_pause: Duration::from_millis(40), ..Retry::forever() };
    let tries = flow.retry(retry, || match WAYS[way] {
        Some(effect) => flow.call(effect, flow.id(), &()),
        None => flow.call(&KNOCK, flow.id(), &()),
    });
    flow.timeout(Duration::from_secs(15), tries).await?.ok_or(Failure::new("gave up"))
}

async fn porter(flow: Flow, (door, delay): (String, u64)) -> Result<(), Failure> {
    flow.sleep(Duration::from_millis(delay)).await?;
    flow.call(&OPEN, &door, &()).await
}

fn house() -> Application {
    let workflows = Application::new().workflow(&VISITOR, visitor).workflow(&PORTER, porter);
    workflows.handler(&OPEN).handler(&KNOCK).handler(&PEEK).idempotent_effect(&RING, Bell).effect(&PHONE, Bell)
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn its_tries_stop_filling_the_journal_and_it_still_succeeds_or_is_stopped() {
    let mut cluster = stage::start(house(), Settings::default());
    let [patient, cancelled, killed] = ["patient", "cancelled", "killed"].map(|id| Role(VISITOR, id));
    [&patient, &cancelled, &killed].into_iter().for_each(|role| drop(role.start(&mut cluster, &(ENOUGH_TIMERS, 0))));
    cluster.run_for(2 * SECOND);
    let knocks = |cluster: &Cluster| stage::points_of(cluster, HandlerId::of("doors", "knock")).len();
    let (lines, before) = (patient.describe(&mut cluster).journal.len(), knocks(&cluster));
    stage::cut_power(&mut cluster);
    cluster.run_for(6 * SECOND);
    let report = patient.describe(&mut cluster);
    assert!(knocks(&cluster) > before + 100 && report.journal.len() == lines);
    assert!(format!("{:?}", report.state).contains("it is shut"), "{:?}", report.state);

    cancelled.order(&mut cluster, RunOrder::Cancel);
    killed.order(&mut cluster, RunOrder::Kill);
    assert!(
        cancelled.result(&mut cluster).unwrap_err().is_cancelled()
            && killed.result(&mut cluster).unwrap_err().is_killed()
    );
    Role(PORTER, "porter").start(&mut cluster, &("patient".into(), 0));
    assert_eq!(patient.result(&mut cluster), Ok(()));
}

#[test]
fn a_kill_between_a_trys_intent_and_its_call_tells_of_the_refusals_before() {
    let (mut cluster, visitor) = (stage::start(house(), Settings::default()), Role(VISITOR, "a"));
    visitor.start(&mut cluster, &(ENOUGH_TIMERS, 1));
    cluster.run_for(2 * SECOND);
    let rings = |cluster: &Cluster| stage::points_of(cluster, HandlerId::of("doors", "ring")).len();
    let (before, doors) = (rings(&cluster), cluster.members(cluster.layout().service("doors").unwrap().shards[0]));
    assert!(cluster.run_until(SECOND, |cluster| rings(cluster) > before));
    doors.iter().for_each(|&node| cluster.hold_flushes(node));
    cluster.run_for(SECOND / 5);
    visitor.order(&mut cluster, RunOrder::Kill);
    cluster.run_for(SECOND / 20);
    doors.iter().for_each(|&node| cluster.release_flushes(node));
    let ending = visitor.result(&mut cluster).unwrap_err();
    assert!(ending.is_killed() && !ending.reason().contains("Did not happen"), "{ending}");
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn tries_in_place_keep_to_a_rate_together_with_another_runs_use() {
    static PEDLAR: Workflow<(), ()> = Workflow::new("visitors", "pedlar");
    async fn pedlar(flow: Flow, (): ()) -> Result<(), Failure> {
        flow.join_all((0..ENOUGH_TIMERS).map(|_| flow.sleep(Duration::from_millis(1)))).await;
        flow.retry(Retry::forever(), || flow.call(&RING, flow.id(), &())).await
    }
    static GUEST: Workflow<(), ()> = Workflow::new("visitors", "guest");
    async fn guest(flow: Flow, (): ()) -> Result<(), Failure> {
        flow.call(&RING, flow.id(), &()).await
    }
    // Tries would be a whole period apart if that were short.
    let limited = house().workflow(&PEDLAR, pedlar).workflow(&GUEST, guest);
    let limited = limited.limit_step(&RING, Limit::rate(2, Duration::from_secs(120)));
    let mut cluster = stage::start(limited, Settings::default());
    let rings = |cluster: &Cluster| -> Vec<_> {
        let calls = cluster.history().iter().filter(|it| matches!(it.observation, Observation::CalledOutside(_)));
        calls.map(|it| it.time).collect()
    };
    let keep_to_the_rate = |times: &[u64]| times.windows(3).all(|it| it[2] - it[0] >= 120 * SECOND);
    Role(PORTER, "porter").start(&mut cluster, &("welcome".into(), 0));
    Role(PEDLAR, "shut out").start(&mut cluster, &());
    cluster.run_for(150 * SECOND);
    let alone = rings(&cluster);
    assert!(alone.len() >= 3 && keep_to_the_rate(&alone), "calls at {alone:?}");

    let welcome = Role(GUEST, "welcome");
    welcome.start(&mut cluster, &());
    cluster.run_for(130 * SECOND);
    assert_eq!(welcome.result(&mut cluster), Ok(()));
    let together = rings(&cluster);
    assert!(keep_to_the_rate(&together), "together they pass the rate, with calls at {together:?}");
}

struct Visits {
    sent: usize,
}

impl Workload for Visits {
    const RUNS_IN_WORKERS: bool = true;

    fn new(_: &mut Dice) -> Visits {
        Visits { sent: 0 }
    }

    fn application(&self) -> Application {
        house()
    }

    fn next_request(&mut self, dice: &mut Dice, layout: &Layout) -> Request {
        let (door, turn) = (format!("v{}", self.sent / 30), self.sent % 30);
        self.sent += 1;
        match turn {
            0 => VISITOR.start(
                layout,
                &door,
                &(dice.pick(&[495, ENOUGH_TIMERS]), dice.below(WAYS.len())),
                Until::Accepted,
            ),
            28 => {
                PORTER.start(layout, &format!("porter of {door}"), &(door, dice.pick(&[0, 30, 2_000])), Until::Accepted)
            }
            29 if dice.chance(0.7) => {
                VISITOR.order(layout, &door, if dice.chance(0.5) { RunOrder::Kill } else { RunOrder::Cancel })
            }
            _ => PEEK.query(layout, &door, &()),
        }
    }

    fn longest_sleep(&self) -> Duration {
        Duration::from_secs(15)
    }

    fn audit(&self, cluster: &mut Cluster, endings: &Endings) -> Result<(), Violation> {
        for (door, count) in cluster.table("doors", &DOORS)? {
            let is_true = match endings.get(&door) {
                Some(Ok(_)) => count == 1,
                Some(Err(failure)) if failure.is_killed() || failure.is_in_doubt() => count <= 1,
                _ => count == 0,
            };
            if !is_true {
                return Err(
                    Promise::ApplicationRule.broken(format!("{door} came in {count} times: {:?}", endings.get(&door)))
                );
            }
        }
        Ok(())
    }
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn under_faults_a_step_that_is_tried_in_place_succeeds_once_and_only_if_its_run_hears_so() {
    let coverage = sweep::<Visits>(0..12);
    assert!(coverage.is_none_or(|it| it.count("step tried in place") > 0));
    sweep::<Reshaped<Visits>>(0..8);
}
