//! The application that runs scripts.

use std::{
    cell::Cell,
    future::poll_fn,
    hash::{BuildHasher, Hash},
    pin::Pin,
    task::Poll,
    time::Duration,
};

use rustc_hash::FxBuildHasher;
use tidewater_protocol::{
    Application, Chain, Counter, Effect, Failure, Flow, Handler, Layout, Pool, Request, State, Table, Workflow,
};

use super::{
    Baton, Ending, Operation, Script, Stage, Task, Witness,
    script::{Key, NEIGHBOURS_ROW, OWN_ROW},
};

/// The first also runs the workflows.
pub const SERVICES: [&str; 4] = ["home", "alpha", "beta", "gamma"];
pub const WORKFLOW: Workflow<Script, u64> = Workflow::new(SERVICES[0], "script");
pub const VALUES: Table<u64> = Table::nested("values");
pub const OWN_VALUES: Table<u64> = Table::new("own-values");

/// A table, counters and pools that are all declared in one way.
struct Rows(Table<u64>, Counter, Pool);

static NESTED: Rows = Rows(VALUES, Counter::nested("counters"), Pool::nested("pools"));
static FLAT: Rows = Rows(OWN_VALUES, Counter::new("own-counters"), Pool::new("own-pools"));

thread_local! {
    /// Each run of a handler puts a number of its own in all that it writes and returns. So a step that is done again
    /// gives other bytes, and the checkers can tell which run a value came from.
    static LAST_STAMP: Cell<u64> = const { Cell::new(0) };
}

/// The first `services` of [`SERVICES`].
pub fn application(services: usize, witness: Witness) -> Application {
    LAST_STAMP.set(0);
    let mut application = Application::new().workflow(&WORKFLOW, run_workflow);
    for (service, name) in SERVICES.into_iter().enumerate().take(services) {
        // Workflows ignore what an undo returns, but it carries a stamp all the same.
        let undo = [run_undo::<0>, run_undo::<1>, run_undo::<2>, run_undo::<3>][service];
        application = application
            .handler(&step(service))
            .handler(&Handler::new(name, "undo", undo))
            .effect(&effect(service), witness.clone());
    }
    application
}

/// The request that runs a task as a read.
pub fn query(layout: &Layout, task: Task) -> Request {
    step(task.service).query(layout, &task.route.to_string(), &Baton { tasks: vec![task], ..Baton::default() })
}

fn step(service: usize) -> Handler<Baton, Baton> {
    Handler::new(SERVICES[service], "step", run_task)
}

fn effect(service: usize) -> Effect<Baton, bool, Baton> {
    Effect::new(SERVICES[service], "effect", |state, baton, _| run_task(state, baton))
}

/// A label that follows each result, so that a rollback must take it back.
pub const REMAINDER: &str = "remainder";

pub fn remainder_of(digest: u64) -> String {
    (digest % 5).to_string()
}

async fn run_workflow(flow: Flow, mut script: Script) -> Result<u64, Failure> {
    let (mut digest, mut chains) = (0, 0);
    flow.label(REMAINDER, &remainder_of(digest));
    let mut begin = |tasks, digest| {
        chains += 1;
        chain(&flow, Baton { chain: format!("{}/{chains}", flow.id()), digest, tasks }).into_future()
    };
    while !script.is_empty() {
        match script.remove(0) {
            Stage::Chain(tasks) => digest = begin(tasks, digest).await?.digest,
            Stage::Attempt(tasks) => digest = mix(digest, summary(begin(tasks, digest).await)),
            Stage::Join(all) => digest = mix(digest, join(all.into_iter().map(|tasks| begin(tasks, digest))).await),
            Stage::Branch(even, odd) => drop(script.splice(..0, if digest.is_multiple_of(2) { even } else { odd })),
            Stage::Compensate => flow.compensate().await?,
            Stage::Sleep(millis) => flow.sleep(Duration::from_millis(millis)).await?,
        }
        flow.label(REMAINDER, &remainder_of(digest));
    }
    Ok(digest)
}

fn chain(flow: &Flow, baton: Baton) -> Chain<Baton, Baton> {
    baton.tasks.iter().fold(flow.chain(&baton), |chain, task| {
        let route = task.route.to_string();
        let chain = if task.calls_outside {
            chain.then(&effect(task.service), &route)
        } else {
            chain.then(&step(task.service), &route)
        };
        match task.undo {
            Some(_) => chain.undo_with(&Handler::new(SERVICES[task.service], "undo", |_, _| Ok(()))),
            None => chain,
        }
    })
}

type RunningChain = Pin<Box<dyn Future<Output = Result<Baton, Failure>>>>;

/// The results in the order in which they came, which a replay must therefore repeat.
async fn join(chains: impl Iterator<Item = RunningChain>) -> Vec<Result<u64, String>> {
    let (mut running, mut results): (Vec<_>, _) = (chains.collect(), vec![]);
    poll_fn(|context| {
        running
            .retain_mut(|chain| chain.as_mut().poll(context).map(|result| results.push(summary(result))).is_pending());
        if running.is_empty() { Poll::Ready(()) } else { Poll::Pending }
    })
    .await;
    results
}

fn summary(result: Result<Baton, Failure>) -> Result<u64, String> {
    result.map(|baton| baton.digest).map_err(|failure| failure.reason().into())
}

fn run_task(state: &mut State, mut baton: Baton) -> Result<Baton, Failure> {
    let (task, stamp) = (baton.tasks.remove(0), next_stamp());
    let found: Vec<_> = task.operations.iter().map(|operation| operate(state, &task, operation, stamp)).collect();
    let reason = || format!("stamp {stamp}");
    match task.ending {
        Ending::FailIfRefused if found.contains(&None) => Err(Failure::new(reason())),
        Ending::Succeed | Ending::FailIfRefused => Ok(Baton { digest: mix(baton.digest, (found, stamp)), ..baton }),
        Ending::Fail => Err(Failure::new(reason())),
        Ending::FailKeepingWrites => Err(Failure::new(reason()).keeping_writes()),
        // Unlike `panic!`, this prints nothing.
        Ending::Panic => std::panic::resume_unwind(Box::new(reason())),
    }
}

fn run_undo<const SERVICE: usize>(state: &mut State, baton: Baton) -> Result<u64, Failure> {
    let stamp = next_stamp();
    for task in baton.tasks.iter().filter(|task| task.service == SERVICE) {
        task.undo.iter().flatten().for_each(|operation| _ = operate(state, task, operation, stamp));
    }
    Ok(stamp)
}

/// What the operation found; `None` is a refusal or an absent key.
fn operate(state: &mut State, task: &Task, operation: &Operation, stamp: u64) -> Option<u64> {
    let (Rows(values, counters, pools), name) = &row_of(task, operation.key());
    match operation {
        Operation::Get(_) => return state.get(values, name),
        Operation::Put(_) => state.put(values, name, &stamp),
        Operation::Delete(_) => state.delete(values, name),
        Operation::Take { amount, limit, .. } => state.take(counters, name, *amount, *limit).then_some(())?,
        Operation::GiveBack { amount, .. } => state.give_back(counters, name, *amount),
        Operation::Used(_) => return Some(state.used(counters, name) as u64),
        Operation::TakeAny { count, capacity, .. } => {
            return state.take_any(pools, name, *count, *capacity).map(|items| mix(0, items));
        }
        Operation::TakeThese { items, .. } => state.take_these(pools, name, items).then_some(())?,
        Operation::PutBack { items, .. } => state.put_back(pools, name, items),
        Operation::Taken(_) => return Some(state.taken(pools, name)),
    }
    Some(0)
}

fn row_of(task: &Task, key: Key) -> (&'static Rows, String) {
    match key {
        OWN_ROW => (&FLAT, task.route.to_string()),
        NEIGHBOURS_ROW => (&FLAT, task.route.wrapping_add(1).to_string()),
        key => (&NESTED, key.to_string()),
    }
}

fn next_stamp() -> u64 {
    LAST_STAMP.replace(LAST_STAMP.get() + 1)
}

fn mix(digest: u64, more: impl Hash) -> u64 {
    FxBuildHasher.hash_one((digest, more))
}
