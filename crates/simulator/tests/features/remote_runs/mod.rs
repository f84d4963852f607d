//! Workflows whose code is in workers. Their steps are linked, so that those go on while no worker is connected.

mod admission;
mod away;
mod changed_timers;
mod deploys;
#[cfg(feature = "slow")]
mod other_stories;
mod renamed_labels;
mod sleepers;

use tidewater_protocol::{
    Application, Effect, Failure, Flow, Handler, Idempotent, Response, RunState, SECOND, Settings, Signal, Table,
    Unclear, Workflow,
};
use tidewater_simulator::{Cluster, WorkerPlan, check};

use crate::stage::{self, Role};

const TRIP: Workflow<(), String> = Workflow::new("home", "trip");
const ADA: Role<(), String> = Role(TRIP, "ada");
static GO: Signal<u32> = Signal::new("go");

static HOLDS: Table<u32> = Table::new("holds");
static HOLD: Handler<u32, ()> = Handler::new("desk", "hold", |state, rooms| {
    let held = state.get(&HOLDS, state.key()).unwrap_or(0);
    state.put(&HOLDS, state.key(), &(held + rooms));
    Ok(())
});
static RELEASE: Handler<u32, ()> = Handler::new("desk", "release", |state, _| {
    state.delete(&HOLDS, state.key());
    Ok(())
});
static FILE: Handler<String, ()> = Handler::new("desk", "file", |_, _| Ok(()));
static CHARGE: Effect<u32, (), u32> = Effect::new("desk", "charge", |_, amount, ()| Ok(amount));

struct Bank;

impl Idempotent<u32, ()> for Bank {
    async fn call(&self, _: String, _: u32) -> Result<(), Unclear> {
        Ok(())
    }
}

fn build<F: Future<Output = Result<String, Failure>> + 'static>(code: fn(Flow, ()) -> F) -> Application {
    let application = Application::new().workflow(&TRIP, code).handler(&HOLD).handler(&RELEASE).handler(&FILE);
    application.idempotent_effect(&CHARGE, Bank)
}

/// With one worker, whose build has an empty label.
fn start(application: Application) -> Cluster {
    let workers = WorkerPlan { count: 1, ..WorkerPlan::of(&["home"]) };
    let mut cluster = Cluster::start_with_workers(stage::blueprint(application, Settings::default()), workers);
    cluster.run_for(5 * SECOND);
    cluster
}

fn kill_workers(cluster: &mut Cluster) {
    cluster.workers().into_iter().for_each(|worker| cluster.kill_worker(worker));
}

fn replace_workers(cluster: &mut Cluster, application: Application, label: &str) {
    kill_workers(cluster);
    cluster.deploy(application);
    cluster.start_worker(label);
    cluster.run_for(SECOND);
}

fn go(cluster: &mut Cluster, number: u32) {
    let signal = TRIP.signal(cluster.layout(), ADA.1, &GO, &number.to_string(), &number);
    assert_eq!(cluster.insist(&signal), Ok(Response::Done));
}

fn holds(cluster: &mut Cluster) -> String {
    format!("{:?}", cluster.table("desk", &HOLDS).unwrap())
}

#[track_caller]
fn why_paused(cluster: &mut Cluster) -> String {
    cluster.run_for(SECOND);
    match ADA.describe(cluster).state {
        RunState::Paused { why } => why,
        other => panic!("it is {other:?}"),
    }
}

#[track_caller]
fn end(cluster: &mut Cluster) -> Result<String, Failure> {
    let result = ADA.result(cluster);
    cluster.come_to_rest().unwrap();
    assert_eq!(check(cluster), []);
    result
}
