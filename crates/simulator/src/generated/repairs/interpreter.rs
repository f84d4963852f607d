//! The application that runs plans. Its service and its external system write down what really happened.

use std::{
    collections::{BTreeMap, BTreeSet},
    pin::Pin,
    sync::{Arc, Mutex, MutexGuard},
    time::{Duration, UNIX_EPOCH},
};

use serde::{Deserialize, Serialize};
use tidewater_protocol::{
    Application, Chain, Effect, Failure, Flow, Handler, Idempotent, Outside, Retry, Signal, State, Table, Unclear,
    Workflow,
};

use super::plan::{Kind, Plan, Task, Trouble};

/// Its output has the names of the tasks that the code relies on, but for those in chains that an operator has settled.
pub static JOB: Workflow<Plan, Vec<String>> = Workflow::new("jobs", "job");
pub static GO: Signal<()> = Signal::new("go");
pub const SERVICE: &str = "bench";
/// By the task's name, which is its run's id, a space, and its place in the plan.
pub static TASKS: Table<Facts> = Table::nested("tasks");

static RELEASE: Handler<Baton, ()> = Handler::new(SERVICE, "release", |state, baton| {
    let at = baton.tasks.iter().position(|task| task.kind == Kind::Hold).expect("its chain has a hold");
    let name = Baton { at, ..baton }.task_name();
    let facts = state.get(&TASKS, &name).unwrap_or_default();
    state.put(&TASKS, &name, &Facts { standing: facts.standing.saturating_sub(1), ..facts });
    Ok(())
});

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Baton {
    name: String,
    tasks: Vec<Task>,
    pub at: usize,
    salt: u64,
    pub is_settled: bool,
}

#[derive(Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Facts {
    was_refused: bool,
    /// How often it has succeeded and not been undone.
    pub standing: u32,
}

impl Baton {
    fn task_name(&self) -> String {
        format!("{}/{}", self.name, self.at)
    }
}

struct Steps<const IS_MENDED: bool>;

impl<const IS_MENDED: bool> Steps<IS_MENDED> {
    const HOLD: Handler<Baton, Baton> = Handler::new(SERVICE, "hold", Self::run);
    const NOTE: Handler<Baton, Baton> = Handler::new(SERVICE, "note", Self::run);
    const CHARGE: Effect<Baton, bool, Baton> = Effect::new(SERVICE, "charge", |state, baton, was_taken| {
        if was_taken { Self::run(state, baton) } else { Err(Failure::new("the call was closed")) }
    });
    const MAIL: Effect<Baton, (), Baton> = Effect::new(SERVICE, "mail", |state, baton, ()| Self::run(state, baton));

    fn run(state: &mut State, baton: Baton) -> Result<Baton, Failure> {
        let (name, trouble) = (baton.task_name(), baton.tasks[baton.at].trouble);
        let facts = state.get(&TASKS, &name).unwrap_or_default();
        if trouble == Trouble::RefusedAlways {
            return Err(Failure::retryable("not now"));
        } else if trouble == Trouble::RefusedOnce && !facts.was_refused {
            state.put(&TASKS, &name, &Facts { was_refused: true, ..facts });
            return Err(Failure::new("refused this once").keeping_writes());
        }
        state.put(&TASKS, &name, &Facts { standing: facts.standing + 1, ..facts });
        if trouble == Trouble::LastingDefect || (trouble == Trouble::MendedDefect && !IS_MENDED) {
            // Unlike `panic!`, this prints nothing.
            std::panic::resume_unwind(Box::new("as planned"));
        }
        Ok(Baton { at: baton.at + 1, ..baton })
    }
}

/// It removes no duplicates.
#[derive(Clone, Default)]
pub struct World(Arc<Mutex<BTreeMap<String, Calls>>>);

#[derive(Default)]
pub struct Calls {
    pub charges: u32,
    /// By the charge's input, since a `resolve` closes only its own call.
    was_taken: BTreeMap<u64, bool>,
    mails: u32,
    /// Those of a mail that nothing refuses.
    pub keys: BTreeSet<String>,
}

impl World {
    /// By the tasks' names.
    pub fn calls(&self) -> MutexGuard<'_, BTreeMap<String, Calls>> {
        self.0.lock().expect("nothing panics while holding the lock")
    }

    fn charge(&self, baton: &Baton, is_call: bool) -> Result<bool, Unclear> {
        let mut all = self.calls();
        let calls = all.entry(baton.task_name()).or_default();
        calls.charges += u32::from(is_call);
        let was_taken = *calls.was_taken.entry(baton.salt).or_insert(is_call);
        if baton.tasks[baton.at].trouble == Trouble::Unclear { Err(Unclear) } else { Ok(was_taken) }
    }
}

impl Outside<Baton, bool> for World {
    async fn call(&self, baton: Baton) -> Result<bool, Unclear> {
        self.charge(&baton, true)
    }

    async fn resolve(&self, baton: Baton) -> Result<bool, Unclear> {
        self.charge(&baton, false)
    }
}

impl Idempotent<Baton, ()> for World {
    async fn call(&self, key: String, baton: Baton) -> Result<(), Unclear> {
        let (mut all, trouble) = (self.calls(), baton.tasks[baton.at].trouble);
        let calls = all.entry(baton.task_name()).or_default();
        calls.mails += 1;
        calls.keys.extend((matches!(trouble, Trouble::None | Trouble::Unclear) && baton.salt == 0).then_some(key));
        if trouble == Trouble::Unclear && calls.mails <= 4 { Err(Unclear) } else { Ok(()) }
    }

    fn attempts(&self) -> Option<u32> {
        Some(3)
    }
}

pub fn application<const IS_MENDED: bool>(world: &World) -> Application {
    (Application::new().workflow(&JOB, job).handler(&RELEASE))
        .handler(&Steps::<IS_MENDED>::HOLD)
        .handler(&Steps::<IS_MENDED>::NOTE)
        .effect(&Steps::<IS_MENDED>::CHARGE, world.clone())
        .idempotent_effect(&Steps::<IS_MENDED>::MAIL, world.clone())
}

async fn job(flow: Flow, plan: Plan) -> Result<Vec<String>, Failure> {
    run(&flow, format!("{} ", flow.id()), &plan).await
}

type Running<'a> = Pin<Box<dyn Future<Output = Result<Vec<String>, Failure>> + 'a>>;

fn run<'a>(flow: &'a Flow, name: String, plan: &'a Plan) -> Running<'a> {
    let relied_on =
        |done: Baton| (0..done.at).filter(|_| !done.is_settled).map(|at| format!("{}/{at}", done.name)).collect();
    Box::pin(async move {
        match plan {
            Plan::Chain(tasks) => chain(flow, name, tasks, 0).await.map(relied_on),
            Plan::Stamped(task) => {
                let millis = flow.now().await.duration_since(UNIX_EPOCH).unwrap_or_default().as_millis();
                chain(flow, name, &[*task], millis as u64 + 1).await.map(relied_on)
            }
            Plan::Drawn(task) => chain(flow, name, &[*task], flow.random().await >> 12 | 1).await.map(relied_on),
            Plan::Insist => {
                let retry = Retry { attempts: 6, first_pause: Duration::from_millis(100), ..Retry::default() };
                let mail = [Task { kind: Kind::Mail, trouble: Trouble::RefusedAlways }];
                flow.retry(retry, || chain(flow, name.clone(), &mail, 0)).await.map(relied_on)
            }
            Plan::InTurn(plans) => {
                let mut all = vec![];
                for (place, plan) in plans.iter().enumerate() {
                    all.extend(run(flow, format!("{name}{place}"), plan).await?);
                }
                Ok(all)
            }
            Plan::Join(both) => {
                let (left, right) =
                    flow.join(run(flow, format!("{name}l"), &both[0]), run(flow, format!("{name}r"), &both[1])).await;
                Ok([left?, right?].concat())
            }
            Plan::Timeout(millis, tasks) => {
                let done = flow.timeout(Duration::from_millis(*millis), chain(flow, name, tasks, 0)).await?;
                Ok(done.map(relied_on).unwrap_or_default())
            }
            Plan::Sleep(millis) => flow.sleep(Duration::from_millis(*millis)).await.map(|()| vec![]),
            Plan::AwaitSignal => flow.signal(&GO).await.map(|()| vec![]),
            Plan::Child(plan) => flow.child(&JOB, &name.replace(' ', "-"), plan).await.map(|_| vec![]),
        }
    })
}

fn chain(flow: &Flow, name: String, tasks: &[Task], salt: u64) -> Chain<Baton, Baton> {
    let baton = Baton { name, tasks: tasks.into(), at: 0, salt, is_settled: false };
    tasks.iter().fold(flow.chain(&baton), |chain, task| match task.kind {
        Kind::Hold => chain.then(&Steps::<true>::HOLD, &baton.name).undo_with(&RELEASE),
        Kind::Note => chain.then(&Steps::<true>::NOTE, &baton.name),
        Kind::Charge => chain.then(&Steps::<true>::CHARGE, &baton.name),
        Kind::Mail => chain.then(&Steps::<true>::MAIL, &baton.name),
    })
}
