//! What an operator can learn of runs: their [`histories`], [`searches`] among them, and their [`trouble`].

mod histories;
mod inherited_cancellations;
mod searches;
mod trouble;

use std::{
    sync::{
        Arc,
        atomic::{AtomicU32, Ordering::Relaxed},
    },
    time::Duration,
};

use serde::{Deserialize, Serialize};
use tidewater_protocol::{
    Application, Effect, Failure, Flow, Handler, Outside, Request, Response, RunReport, SECOND, Settings, ShardId,
    ShardRequest, Signal, Unclear, Until, Workflow,
    history::{Activity, RunEvent, Search, StepRecord},
};
use tidewater_simulator::Cluster;

use self::Task::*;
use crate::stage::{self, Role};

const HOME: ShardId = ShardId(1);
const DESK: ShardId = ShardId(2);
const BANK: ShardId = ShardId(3);

static PLAN: Workflow<Vec<Task>, usize> = Workflow::new("home", "plan");
static OTHER: Workflow<Vec<Task>, usize> = Workflow::new("home", "other");
static WORD: Signal<String> = Signal::new("word");
static NOTE: Handler<bool, bool> = Handler::new("desk", "note", |_, is_covered| Ok(is_covered));
static PAY: Effect<bool, bool, bool> =
    Effect::new("bank", "pay", |_, _, is_approved| if is_approved { Ok(true) } else { Err(Failure::new("declined")) });

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
enum Task {
    Label(String, String),
    /// A chain of a note, a payment that is approved or not, and another note. The run goes on either way.
    Buy(bool),
    Note,
    Sleep(u64),
    Listen,
    Await(String),
    Continue,
    Fail,
}

fn label(name: &str, value: impl ToString) -> Task {
    Label(name.into(), value.to_string())
}

/// How many more attempts it leaves unclear.
#[derive(Clone, Default)]
struct Bank(Arc<AtomicU32>);

impl Outside<bool, bool> for Bank {
    async fn call(&self, is_covered: bool) -> Result<bool, Unclear> {
        match self.0.fetch_update(Relaxed, Relaxed, |left| left.checked_sub(1)) {
            Ok(_) => Err(Unclear::because("401 Unauthorized")),
            Err(_) => Ok(is_covered),
        }
    }

    async fn resolve(&self, is_covered: bool) -> Result<bool, Unclear> {
        self.call(is_covered).await
    }
}

async fn follow(flow: Flow, tasks: Vec<Task>) -> Result<usize, Failure> {
    for (number, task) in tasks.iter().enumerate() {
        match task {
            Label(name, value) => flow.label(name, value),
            Buy(is_covered) => _ = flow.chain(is_covered).then(&NOTE, "k").then(&PAY, "k").then(&NOTE, "k").await,
            Note => _ = flow.call(&NOTE, "k", &true).await?,
            Sleep(seconds) => flow.sleep(Duration::from_secs(*seconds)).await?,
            Listen => _ = flow.signal(&WORD).await?,
            Await(id) => _ = flow.child(&OTHER, id, &vec![]).await?,
            Continue => return flow.continue_as(&PLAN, &tasks[number + 1..].to_vec()).await,
            Fail => return Err(Failure::new("no")),
        }
    }
    Ok(tasks.len())
}

fn application(bank: &Bank) -> Application {
    with_services(Application::new().workflow(&PLAN, follow), bank)
}

fn with_services(application: Application, bank: &Bank) -> Application {
    application.workflow(&OTHER, follow).handler(&NOTE).effect(&PAY, bank.clone())
}

fn start(settings: Settings) -> (Cluster, Bank) {
    let bank = Bank::default();
    let mut cluster = stage::start(application(&bank), settings);
    cluster.run_for(2 * SECOND);
    (cluster, bank)
}

fn begin(cluster: &mut Cluster, id: &str, tasks: Vec<Task>) {
    cluster.insist(&PLAN.start(cluster.layout(), id, &tasks, Until::Accepted)).unwrap();
}

fn read(cluster: &mut Cluster, id: &'static str) -> (RunReport, Vec<StepRecord>, Vec<RunEvent>) {
    let report = Role(PLAN, id).describe(cluster);
    let (steps, events) = report.history.as_ref().unwrap().read().unwrap();
    (report, steps, events.into_iter().map(|(_, event)| event).collect())
}

fn found(cluster: &mut Cluster, search: Search) -> Vec<String> {
    cluster.search(&search).unwrap().into_iter().map(|run| run.id).collect()
}

fn labelled(name: &str, value: &str) -> Search {
    Search { labels: vec![(name.into(), value.into())], ..Search::default() }
}

fn activity(cluster: &mut Cluster, shard: ShardId) -> Activity {
    let answer = cluster.insist(&Request::Shard(shard, ShardRequest::Activity));
    let Ok(Response::Activity(activity)) = answer else { panic!("{answer:?}") };
    *activity
}
