//! The application that runs plans. Its service writes down what really happened, and each run what its code was told.

use std::{
    cell::RefCell,
    collections::BTreeSet,
    pin::Pin,
    rc::Rc,
    sync::{Arc, Mutex},
    time::Duration,
};

use serde::{Deserialize, Serialize};
use tidewater_protocol::{
    Application, Chain, Effect, Either, Failure, Flow, Handler, Idempotent, Retry, State, Table, Unclear, Workflow,
};

use super::{
    plain::DEAD,
    plan::{Ending, MOST_STEPS, Plan, Step},
};

/// Its output, or else its failure's reason, begins with the names of the chains and children whose results its code
/// has received. Each is followed by a comma.
pub static SAGA: Workflow<Plan, String> = Workflow::new("sagas", "saga");
/// Among those names if the code has called `compensate`.
pub const COMPENSATED: &str = "compensated";

pub const SERVICE: &str = "desk";
/// By the name of the chain, which is its run's id and its place in the plan.
pub static CHAINS: Table<Facts> = Table::new("chains");

static STEP: Handler<Baton, Baton> = Handler::new(SERVICE, "step", run_step);
static EFFECT: Effect<Baton, (), Baton> = Effect::new(SERVICE, "effect", |state, baton, ()| run_step(state, baton));
static UNDOS: [Handler<Baton, ()>; MOST_STEPS] = [
    Handler::new(SERVICE, "undo-0", |state, baton| undo(state, &baton, 0)),
    Handler::new(SERVICE, "undo-1", |state, baton| undo(state, &baton, 1)),
    Handler::new(SERVICE, "undo-2", |state, baton| undo(state, &baton, 2)),
];
static UNDO_ALL: Handler<String, ()> = Handler::new(SERVICE, "undo-all", |state, name| {
    let mut facts = state.get(&CHAINS, &name).unwrap_or_default();
    facts.steps.iter_mut().for_each(|step| step.stands = false);
    state.put(&CHAINS, &name, &facts);
    Ok(())
});

/// By the name of the plan that has taken one: whether it is held, and how often its undo has been tried.
pub static SEATS: Table<(bool, u32)> = Table::new("seats");
static TAKE_SEAT: Handler<u32, ()> = Handler::new(SERVICE, "take-seat", |state, _| {
    let (_, undo_tries) = state.get(&SEATS, state.key()).unwrap_or_default();
    state.put(&SEATS, state.key(), &(true, undo_tries));
    Ok(())
});
static FREE_SEAT: Handler<u32, ()> = Handler::new(SERVICE, "free-seat", |state, refusals| {
    let (is_held, undo_tries) = state.get(&SEATS, state.key()).unwrap_or_default();
    let is_refused = undo_tries < refusals;
    state.put(&SEATS, state.key(), &(is_held && is_refused, undo_tries + 1));
    if is_refused { Err(Failure::retryable("not now").keeping_writes()) } else { Ok(()) }
});

pub const RETRY: Retry =
    Retry { attempts: 4, first_pause: Duration::from_millis(10), longest_pause: Duration::from_millis(40) };

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct Baton {
    name: String,
    steps: Vec<Step>,
    has_named_undo: bool,
    done: usize,
}

#[derive(Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Facts {
    pub has_named_undo: bool,
    pub steps: [StepFacts; MOST_STEPS],
}

#[derive(Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct StepFacts {
    pub has_undo: bool,
    pub tries: u32,
    undo_tries: u32,
    pub successes: u32,
    /// It has succeeded, and has not been undone since.
    pub stands: bool,
}

/// The names of the chains for which it has acted, with an answer that then cannot be recorded.
#[derive(Clone, Default)]
pub struct Doubts(pub Arc<Mutex<BTreeSet<String>>>);

impl Idempotent<Baton, ()> for Doubts {
    async fn call(&self, _: String, baton: Baton) -> Result<(), Unclear> {
        if baton.steps[baton.done].ending == Ending::Doubt {
            self.0.lock().expect("nothing panics while holding the lock").insert(baton.name);
        }
        Ok(())
    }
}

pub fn application(doubts: Doubts) -> Application {
    let application = Application::new().workflow(&SAGA, saga).handler(&STEP).handler(&UNDO_ALL);
    let application = application.handler(&TAKE_SEAT).handler(&FREE_SEAT);
    UNDOS.iter().fold(application, Application::handler).idempotent_effect(&EFFECT, doubts)
}

/// Every failure is reworded, as by `map_err`, so the runtime can rely on none.
async fn saga(flow: Flow, plan: Plan) -> Result<String, Failure> {
    let saga = Saga { flow, heard: Rc::default() };
    let result = saga.run(format!("{} ", saga.flow.id()), &plan).await;
    let heard = saga.heard.take();
    result.map(|()| heard.clone()).map_err(|failure| Failure::new(format!("{heard} {failure:.20}")))
}

struct Saga {
    flow: Flow,
    heard: Rc<RefCell<String>>,
}

type Running<'a> = Pin<Box<dyn Future<Output = Result<(), Failure>> + 'a>>;

impl Saga {
    fn run<'a>(&'a self, name: String, plan: &'a Plan) -> Running<'a> {
        Box::pin(async move {
            let (flow, part) = (&self.flow, |side: usize, plan| self.run(format!("{name}{side}"), plan));
            match plan {
                Plan::Chain(steps) => self.hear(&name, self.chain(&name, steps, false).await),
                Plan::ChainAfter(steps, first) => {
                    flow.undo_with(&UNDO_ALL, &name, &name);
                    let chain = self.chain(&name, steps, true);
                    part(0, first).await?;
                    self.hear(&name, chain.await)
                }
                Plan::RetryAfter(steps, first) => {
                    flow.undo_with(&UNDO_ALL, &name, &name);
                    let retry = flow.retry(RETRY, || self.chain(&name, steps, true));
                    part(0, first).await?;
                    self.hear(&name, retry.await)
                }
                Plan::JoinChains(chains) => {
                    let names: Vec<_> = (0..chains.len()).map(|side| format!("{name}{side}")).collect();
                    let chains = names.iter().zip(chains).map(|(name, steps)| self.chain(name, steps, false));
                    let results = names.iter().zip(flow.join_all(chains).await);
                    results.map(|(name, result)| self.hear(name, result)).fold(Ok(()), Result::and)
                }
                Plan::SecondTry { millis, undo_refusals } => {
                    let take = || flow.call(&TAKE_SEAT, &name, undo_refusals).undo_with(&FREE_SEAT);
                    if flow.timeout(Duration::from_millis(*millis), take()).await?.is_none() {
                        take().await?;
                    }
                    self.hear(&name, Ok(()))
                }
                Plan::Child(plan) => {
                    let id = name.replace(' ', "/");
                    self.hear(&id, flow.child(&SAGA, &id, plan).await)
                }
                Plan::Sleep { millis } => flow.sleep(Duration::from_millis(*millis)).await,
                Plan::Fail => Err(Failure::new("as planned")),
                Plan::Compensate => {
                    self.hear(COMPENSATED, Ok(()))?;
                    flow.compensate().await
                }
                Plan::InTurn(both) => {
                    part(0, &both[0]).await?;
                    part(1, &both[1]).await
                }
                Plan::Join(both) => {
                    let (left, right) = flow.join(part(0, &both[0]), part(1, &both[1])).await;
                    left.and(right)
                }
                Plan::Race(both) => {
                    let (Either::Left(result) | Either::Right(result)) =
                        flow.race(part(0, &both[0]), part(1, &both[1])).await;
                    result
                }
                Plan::Timeout { millis, plan } => {
                    flow.timeout(Duration::from_millis(*millis), part(0, plan)).await.map(drop)
                }
                Plan::Retry(plan) => flow.retry(RETRY, || part(0, plan)).await,
                Plan::Ignore(plan) => part(0, plan).await.or(Ok(())),
                Plan::Plain(errand) => match errand.run(flow, &name).await {
                    (true, result) => self.hear(&name, result),
                    (false, result) => result,
                },
                Plan::Dead { millis } => {
                    flow.timeout(Duration::from_millis(*millis), flow.call(&DEAD, &name, &name)).await.map(drop)
                }
            }
        })
    }

    /// A retry may send a chain again that was refused with nothing done, so such a result is not written down.
    fn hear<T>(&self, name: &str, result: Result<T, Failure>) -> Result<(), Failure> {
        if !result.as_ref().is_err_and(Failure::is_retryable) {
            self.heard.borrow_mut().extend([name, ","]);
        }
        result.map(drop)
    }

    fn chain(&self, name: &str, steps: &[Step], has_named_undo: bool) -> Chain<Baton, Baton> {
        let baton = Baton { name: name.into(), steps: steps.into(), has_named_undo, done: 0 };
        steps.iter().zip(&UNDOS).fold(self.flow.chain(&baton), |chain, (step, undo)| {
            let chain = if step.calls_outside { chain.then(&EFFECT, name) } else { chain.then(&STEP, name) };
            if step.has_undo && !has_named_undo { chain.undo_with(undo) } else { chain }
        })
    }
}

fn run_step(state: &mut State, baton: Baton) -> Result<Baton, Failure> {
    let (step, mut facts) = (&baton.steps[baton.done], state.get(&CHAINS, &baton.name).unwrap_or_default());
    facts.has_named_undo = baton.has_named_undo;
    let own = &mut facts.steps[baton.done];
    (own.has_undo, own.tries) = (step.has_undo && !baton.has_named_undo, own.tries + 1);
    let result = match step.ending {
        // Unlike `panic!`, this prints nothing.
        Ending::Doubt => std::panic::resume_unwind(Box::new("as planned")),
        _ if own.tries <= step.refusals => Err(Failure::retryable("not now").keeping_writes()),
        Ending::Fail => Err(Failure::new("as planned")),
        Ending::Succeed => {
            (own.successes, own.stands) = (own.successes + 1, true);
            Ok(())
        }
    };
    state.put(&CHAINS, &baton.name, &facts);
    result.map(|()| Baton { done: baton.done + 1, ..baton })
}

fn undo(state: &mut State, baton: &Baton, step: usize) -> Result<(), Failure> {
    let mut facts = state.get(&CHAINS, &baton.name).unwrap_or_default();
    let own = &mut facts.steps[step];
    own.undo_tries += 1;
    let is_refused = own.undo_tries <= baton.steps[step].undo_refusals;
    own.stands &= is_refused;
    state.put(&CHAINS, &baton.name, &facts);
    if is_refused { Err(Failure::retryable("not now").keeping_writes()) } else { Ok(()) }
}
