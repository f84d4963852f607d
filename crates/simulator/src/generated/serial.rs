//! Serial workflows made up from the seed, which sleep, fail, pause, continue, and are cancelled and killed.
//!
//! Each step, undo and outside call adds its run's name to a list for its key. In each list no run may come inside another, and one
//! that was acknowledged before another was asked for must come first.

use std::{
    collections::BTreeMap,
    sync::{Arc, Mutex},
    time::Duration,
};

use serde::{Deserialize, Serialize};
use tidewater_protocol::{
    Application, Effect, Failure, Flow, Handler, Layout, Limit, Outside, Request, Response, RunOrder, ShardRequest,
    Signal, State, Table, Unclear, Until, Workflow,
};

use crate::{Cluster, Dice, Endings, Moment, Observation, Promise, Violation, Workload};

const SERVICE: &str = "ledger";

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct Event {
    account: String,
    work: Vec<Work>,
    /// How often it has continued.
    life: u32,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
enum Work {
    /// It is undone if the run fails.
    Write,
    /// A chain that goes through another service before it writes.
    Detour,
    /// The same, and the code waits for it for so many milliseconds.
    Timeout(u64),
    Call,
    Child,
    Sleep(u64),
    /// It pauses the run, until the next build.
    Defect,
    Fail,
    Continue,
}

/// One step of a run.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct Mark {
    account: String,
    run: String,
    life: u32,
    place: usize,
}

static APPLY: Workflow<Event, ()> = Workflow::new("events", "apply");
/// Spawns these in turn, under its own id and their places.
static FEED: Workflow<Vec<Event>, ()> = Workflow::new("feeds", "feed");
static HELP: Workflow<Mark, ()> = Workflow::new("feeds", "help");
static NUDGE: Signal<()> = Signal::new("nudge");
static PASS: Handler<Mark, Mark> = Handler::new("feeds", "pass", |_, mark| Ok(mark));
static WRITE: Handler<Mark, ()> = Handler::new(SERVICE, "write", write);
static UNDO: Handler<Mark, ()> = Handler::new(SERVICE, "undo", write);
static CALL: Effect<Mark, bool, ()> = Effect::new(SERVICE, "call", |state, mark, _| write(state, mark));

/// Each run's name and life, once for each stretch of its steps.
type Turns = Vec<(String, u32)>;

static TURNS: Table<Turns> = Table::new("turns");

fn add(turns: &mut Turns, mark: Mark) {
    turns.push((mark.run, mark.life));
    turns.dedup();
}

fn write(state: &mut State, mark: Mark) -> Result<(), Failure> {
    let mut turns = state.get(&TURNS, state.key()).unwrap_or_default();
    add(&mut turns, mark);
    state.put(&TURNS, state.key(), &turns);
    Ok(())
}

/// The external system, which takes a call unless it has been asked about it.
#[derive(Clone, Default)]
struct World(Arc<Mutex<Books>>);

#[derive(Default)]
struct Books {
    was_taken: BTreeMap<(String, u32, usize), bool>,
    turns: BTreeMap<String, Turns>,
}

impl World {
    fn enter(&self, mark: Mark, is_call: bool) -> Result<bool, Unclear> {
        let Books { was_taken, turns } = &mut *self.0.lock().expect("nothing panics while holding the lock");
        let is_taken = *was_taken.entry((mark.run.clone(), mark.life, mark.place)).or_insert(is_call);
        if is_call && is_taken {
            add(turns.entry(mark.account.clone()).or_default(), mark);
        }
        Ok(is_taken)
    }
}

impl Outside<Mark, bool> for World {
    async fn call(&self, mark: Mark) -> Result<bool, Unclear> {
        self.enter(mark, true)
    }

    async fn resolve(&self, mark: Mark) -> Result<bool, Unclear> {
        self.enter(mark, false)
    }
}

async fn apply<const IS_MENDED: bool>(flow: Flow, event: Event) -> Result<(), Failure> {
    let Event { account, work, life } = &event;
    for (place, &task) in [Work::Write].iter().chain(work).enumerate() {
        let mark = Mark { account: account.clone(), run: flow.id().into(), life: *life, place };
        let detour = || flow.call(&PASS, flow.id(), &mark).then(&WRITE, account).undo_with(&UNDO);
        match task {
            Work::Write => flow.call(&WRITE, account, &mark).undo_with(&UNDO).await?,
            Work::Detour => detour().await?,
            Work::Timeout(millis) => _ = flow.timeout(Duration::from_millis(millis), detour()).await?,
            Work::Call => flow.call(&CALL, account, &mark).await?,
            Work::Child => flow.child(&HELP, None, &mark).await?,
            Work::Sleep(millis) => flow.sleep(Duration::from_millis(millis)).await?,
            Work::Defect => assert!(IS_MENDED, "it has a defect"),
            Work::Fail => return Err(Failure::new("refused")),
            Work::Continue => {
                let rest = Event { account: account.clone(), work: work[place..].to_vec(), life: life + 1 };
                return flow.continue_as(&APPLY, &rest).await;
            }
        }
    }
    Ok(())
}

async fn feed(flow: Flow, events: Vec<Event>) -> Result<(), Failure> {
    for (place, event) in events.iter().enumerate() {
        flow.spawn(&APPLY, &format!("{}-{place}", flow.id()), event).await?;
    }
    Ok(())
}

pub struct GeneratedOrders {
    world: World,
    accounts: usize,
    has_limit: bool,
    /// A kill leaves its run's children running, so a seed has only one of the two.
    has_kills: bool,
    started: usize,
}

impl GeneratedOrders {
    fn build<const IS_MENDED: bool>(&self) -> Application {
        let application = Application::new()
            .workflow(&APPLY, apply::<IS_MENDED>)
            .serial_by(&APPLY, "account")
            .workflow(&FEED, feed)
            .workflow(&HELP, |flow, mark| async move { flow.call(&WRITE, &mark.account, &mark).await })
            .handler(&PASS)
            .handler(&WRITE)
            .handler(&UNDO)
            .effect(&CALL, self.world.clone());
        if self.has_limit { application.limit_workflow(&APPLY, Limit::concurrency(2)) } else { application }
    }

    fn draw_event(&self, dice: &mut Dice) -> Event {
        let mut task = || match dice.below(20) {
            0..4 => Work::Write,
            4..8 => Work::Detour,
            8..10 => Work::Timeout(dice.magnitude(0..=20)),
            10..14 => Work::Call,
            14 if !self.has_kills => Work::Child,
            15 => Work::Sleep(dice.magnitude(1..=300)),
            16 if dice.chance(0.1) => Work::Defect,
            17 => Work::Continue,
            18 => Work::Fail,
            _ => Work::Write,
        };
        let mut work = vec![task(), task(), task()];
        work.truncate(dice.below(4));
        Event { account: format!("account-{}", dice.below(self.accounts)), work, life: 0 }
    }
}

impl Workload for GeneratedOrders {
    const RUNS_IN_WORKERS: bool = true;

    fn new(dice: &mut Dice) -> GeneratedOrders {
        let (accounts, has_limit, has_kills) = (dice.pick(&[1, 2, 5]), dice.chance(0.2), dice.chance(0.6));
        GeneratedOrders { world: World::default(), accounts, has_limit, has_kills, started: 0 }
    }

    fn application(&self) -> Application {
        self.build::<false>()
    }

    fn next_build(&self) -> Option<Application> {
        Some(self.build::<true>())
    }

    fn longest_sleep(&self) -> Duration {
        Duration::from_secs(10)
    }

    fn next_request(&mut self, dice: &mut Dice, layout: &Layout) -> Request {
        if dice.chance(0.15) {
            let order = if self.has_kills && dice.chance(0.6) { RunOrder::Kill } else { RunOrder::Cancel };
            return APPLY.order(layout, &format!("e{}", self.started.saturating_sub(dice.below(4))), order);
        }
        self.started += 1;
        let (id, event) = (format!("e{}", self.started), self.draw_event(dice));
        match dice.below(10) {
            0 => {
                let events =
                    (0..4).map(|_| Event { account: event.account.clone(), ..self.draw_event(dice) }).collect();
                FEED.start(layout, &format!("f{}", self.started), &events, Until::Accepted)
            }
            1 => APPLY.try_signal_with_start(layout, (&id, &event), &NUDGE, "1", &()).expect("it can be encoded"),
            _ => APPLY.start(layout, &id, &event, Until::Accepted),
        }
    }

    fn audit(&self, cluster: &mut Cluster, endings: &Endings) -> Result<(), Violation> {
        let (starts, inside) = (Starts::of(cluster), cluster.table(SERVICE, &TURNS)?);
        let outside = self.world.0.lock().expect("nothing panics while holding the lock").turns.clone();
        for (account, turns) in inside.iter().chain(&outside) {
            let checked = starts.check(turns);
            let pairs =
                checked.map_err(|what| Promise::ApplicationRule.broken(format!("for {account}, {what}: {turns:?}")))?;
            cluster.coverage.add("runs in the order of their starts", pairs);
        }
        for (id, ending) in endings.iter().filter(|(id, _)| id.starts_with('e') && !id.contains('.')) {
            if ending.is_ok() && !inside.values().flatten().any(|(run, _)| run == id) {
                return Err(Promise::ApplicationRule.broken(format!("`{id}` has succeeded, and has had no turn")));
            }
            cluster.coverage.add("serial run killed", usize::from(ending.as_ref().is_err_and(Failure::is_killed)));
        }
        Ok(())
    }
}

/// For each id, when a client first asked for its start, and when one was first told that it had started.
#[derive(Default)]
struct Starts {
    asked: BTreeMap<String, Moment>,
    acknowledged: BTreeMap<String, Moment>,
}

impl Starts {
    fn of(cluster: &Cluster) -> Starts {
        let (mut starts, mut ids) = (Starts::default(), BTreeMap::new());
        for (moment, sighting) in cluster.history().iter().enumerate() {
            match &sighting.observation {
                Observation::Asked { ticket, request: Request::Shard(_, request) }
                    if let ShardRequest::Start { id, .. } | ShardRequest::Order { id, .. } = request
                        && request.run_order().is_none_or(|it| matches!(it, RunOrder::SignalWithStart { .. })) =>
                {
                    starts.asked.entry(id.clone()).or_insert(moment);
                    ids.insert(ticket, id);
                }
                Observation::Answered {
                    ticket,
                    response: Response::Running | Response::Done | Response::Ended { .. },
                } if let Some(&id) = ids.get(ticket) => {
                    starts.acknowledged.entry(id.clone()).or_insert(moment);
                }
                _ => {}
            }
        }
        starts
    }

    /// A feed's children come in the order of their places, and after whatever came before the feed.
    fn must_precede(&self, first: &str, second: &str) -> bool {
        let (origin, place) = second.split_once('-').unwrap_or((second, ""));
        match first.split_once('-') {
            Some((feed, earlier)) => feed == origin && earlier < place,
            None => self.acknowledged.get(first).zip(self.asked.get(origin)).is_some_and(|(told, asked)| told < asked),
        }
    }

    /// Gives how many pairs of runs had an order to keep. A successor queues anew, so it has none.
    fn check(&self, turns: &Turns) -> Result<usize, String> {
        let mut pairs = 0;
        for (place, turn @ (run, life)) in turns.iter().enumerate() {
            for later @ (other, other_life) in &turns[place + 1..] {
                if later == turn {
                    return Err(format!("another run has overlapped `{run}`"));
                } else if *other_life == 0 && self.must_precede(other, run) {
                    return Err(format!("`{run}` has overtaken `{other}`"));
                }
                pairs += usize::from(*life == 0 && self.must_precede(run, other));
            }
        }
        Ok(pairs)
    }
}
