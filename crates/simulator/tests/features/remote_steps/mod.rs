//! Steps and effects whose code runs in workers, through chosen faults.

mod away;
mod calls;
mod hints;
mod known_harm;
mod limited_attempts;
mod lines;
mod own_answers;
mod reordered_replies;
mod unhealthy;
mod unsaved_causes;

use std::{
    ops::{Deref, DerefMut},
    sync::{Arc, Mutex},
    time::Duration,
};

use serde::{Deserialize, Serialize};
use tidewater_protocol::{
    Application, Counter, Effect, Failure, Flow, Handler, Idempotent, Layout, MILLISECOND, NodeId, Outside, Pool,
    Response, RunOrder, RunState, SECOND, ServicePlan, Settings, ShardId, State, Table, Unclear, Until, Workflow,
};
use tidewater_simulator::{Blueprint, Cluster, Conditions, Conduct, Ticket, WorkerPlan, check, narration, value};

use crate::stage::points_of;

const BALANCES: Table<i64> = Table::new("balances");
const ROOMS: Counter = Counter::new("rooms");
const SEATS: Pool = Pool::new("seats");

static RUN: Workflow<Order, i64> = Workflow::new("home", "run");
static DESK_RUN: Workflow<Order, i64> = Workflow::new("desk", "run");
/// It is linked. It adds the number of its runs to the order's amount, so a rollback changes the next step's input.
static NUMBER: Handler<Order, Order> = Handler::new("desk", "number", |state, order| {
    let number = state.get(&BALANCES, state.key()).unwrap_or(0) + 1;
    state.put(&BALANCES, state.key(), &number);
    Ok(Order { amount: order.amount + number, ..order })
});
static SERVE: Handler<Order, i64> = Handler::new("shop", "serve", serve).slow(Duration::from_secs(20));
/// The same code under other names, since hints and lines go by the handler.
static ASSIST: Handler<Order, i64> = Handler::new("shop", "assist", serve).slow(Duration::from_secs(20));
static LOOK_UP: Handler<Order, i64> = Handler::new("shop", "look-up", serve).reading_outside();
static CHARGE: Effect<Order, i64, i64> = Effect::new("shop", "charge", record);
static MAIL: Effect<Order, i64, i64> = Effect::new("shop", "mail", record);

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct Order {
    key: String,
    verb: Verb,
    amount: i64,
    /// How long its handler takes, or [`HANGS`] or [`KILLS`].
    ms: u64,
    by_desk: bool,
}

const HANGS: u64 = u64::MAX;
const KILLS: u64 = u64::MAX - 1;

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
enum Verb {
    Deposit,
    Overwrite,
    Balance,
    /// These two take one, of as many as the amount.
    Book,
    Seat,
    /// It takes as many rooms as the amount, one by one.
    BookEach,
    /// It takes as many rooms as the balance, one by one.
    BookBalance,
    /// It panics unless the balance is zero, and quotes it.
    ExpectEmpty,
    Release,
    CountRooms,
    /// It reads the balance, and then counts the seats, which no hint tells.
    Audit,
    /// It panics while the balance is zero.
    LookUp,
    Charge,
    Mail,
}

fn order(verb: Verb, amount: i64) -> Order {
    Order { key: "k".into(), verb, amount, ms: 0, by_desk: false }
}

impl Order {
    fn taking(self, ms: u64) -> Order {
        Order { ms, ..self }
    }

    fn by_desk(self) -> Order {
        Order { by_desk: true, ..self }
    }

    fn at(self, key: impl ToString) -> Order {
        Order { key: key.to_string(), ..self }
    }
}

fn serve(state: &mut State, Order { key, verb, amount, .. }: Order) -> Result<i64, Failure> {
    let full = || Failure::new("full");
    let balance = match verb {
        Verb::Book => return state.take(&ROOMS, &key, 1, amount as u64).then_some(1).ok_or_else(full),
        Verb::Seat => return state.take_any(&SEATS, &key, 1, amount as u32).map(|it| it[0].into()).ok_or_else(full),
        Verb::BookEach => return Ok((0..amount).filter(|_| state.take(&ROOMS, &key, 1, u64::MAX)).count() as i64),
        Verb::BookBalance => {
            let rooms = state.get(&BALANCES, &key).unwrap_or(0);
            return serve(state, order(Verb::BookEach, rooms).at(key));
        }
        Verb::ExpectEmpty => return state.get(&BALANCES, &key).map_or(Ok(0), |it| panic!("the balance is {it}")),
        Verb::Release => {
            state.give_back(&ROOMS, &key, 1);
            return Ok(0);
        }
        Verb::CountRooms => return Ok(state.used(&ROOMS, &key)),
        Verb::Balance => return Ok(state.get(&BALANCES, &key).unwrap_or(0)),
        Verb::LookUp => return Ok(state.get(&BALANCES, &key).expect("the registry is down")),
        Verb::Audit => return Ok(state.get(&BALANCES, &key).unwrap_or(0) + state.taken(&SEATS, &key) as i64),
        Verb::Overwrite => amount,
        Verb::Deposit | Verb::Charge | Verb::Mail => state.get(&BALANCES, &key).unwrap_or(0) + amount,
    };
    state.put(&BALANCES, &key, &balance);
    Ok(balance)
}

/// Deposits what the outside has answered.
fn record(state: &mut State, order: Order, amount: i64) -> Result<i64, Failure> {
    serve(state, Order { amount, ..order }).map(|_| amount)
}

async fn run(flow: Flow, order: Order) -> Result<i64, Failure> {
    match order.verb {
        Verb::Charge => flow.call(&CHARGE, &order.key, &order).await,
        Verb::Mail => flow.call(&MAIL, &order.key, &order).await,
        Verb::LookUp | Verb::ExpectEmpty => flow.call(&LOOK_UP, &order.key, &order).await,
        Verb::Balance | Verb::CountRooms | Verb::Release => flow.call(&ASSIST, &order.key, &order).await,
        _ if order.by_desk => flow.call(&NUMBER, "", &order).then(&SERVE, &order.key).await,
        _ => flow.call(&SERVE, &order.key, &order).await,
    }
}

/// The external system. It knows a charge by its amount, and answers with what it has charged.
#[derive(Clone, Default)]
struct Gateway(Arc<Mutex<Books>>);

#[derive(Default)]
struct Books {
    charged: Vec<i64>,
    closed: Vec<i64>,
    refused: Vec<i64>,
    mail_keys: Vec<String>,
}

impl Outside<Order, i64> for Gateway {
    async fn call(&self, Order { amount, .. }: Order) -> Result<i64, Unclear> {
        let mut books = self.0.lock().unwrap();
        if books.closed.contains(&amount) {
            books.refused.push(amount);
            return Ok(0);
        }
        books.charged.push(amount);
        Ok(amount)
    }

    async fn resolve(&self, Order { amount, .. }: Order) -> Result<i64, Unclear> {
        let mut books = self.0.lock().unwrap();
        books.closed.push(amount);
        Ok(if books.charged.contains(&amount) { amount } else { 0 })
    }
}

impl Idempotent<Order, i64> for Gateway {
    async fn call(&self, key: String, order: Order) -> Result<i64, Unclear> {
        self.0.lock().unwrap().mail_keys.push(key);
        Ok(order.amount)
    }
}

/// Three services of one shard each, on nodes of their own. Only `shop` is in workers.
struct Shop {
    cluster: Cluster,
    gateway: Gateway,
    runs: usize,
}

/// A run's id, and the request for its end.
struct Run(String, Ticket);

impl Shop {
    fn with_workers(count: usize) -> Shop {
        Shop::with(WorkerPlan { count, ..WorkerPlan::of(&["shop"]) })
    }

    fn with(workers: WorkerPlan) -> Shop {
        Shop::under(Conditions::default(), workers)
    }

    fn under(conditions: Conditions, workers: WorkerPlan) -> Shop {
        Shop::set_up(Settings::default(), conditions, workers)
    }

    fn set_up(settings: Settings, conditions: Conditions, workers: WorkerPlan) -> Shop {
        let gateway = Gateway::default();
        let application = Application::new().workflow(&RUN, run).workflow(&DESK_RUN, run).handler(&NUMBER);
        let application = application.handler(&SERVE).handler(&ASSIST).handler(&LOOK_UP);
        let application = application.effect(&CHARGE, gateway.clone()).idempotent_effect(&MAIL, gateway.clone());
        let services =
            ["home", "desk", "shop"].map(|name| ServicePlan { name: name.into(), shards: 1, nodes: 3, beside: None });
        let blueprint = Blueprint {
            seed: 1,
            layout: Layout::plan(&["a", "b", "c"].map(String::from), &services).unwrap().into(),
            application: application.into(),
            settings,
            conditions,
            narration: narration(),
        };
        let conduct = |input: &[u8]| match value::decode::<Order>(input).unwrap().ms {
            HANGS => Conduct::Hangs,
            KILLS => Conduct::KillsWorker,
            ms => Conduct::Takes(ms * MILLISECOND),
        };
        let mut cluster = Cluster::start_with_workers(blueprint, WorkerPlan { conduct, ..workers });
        cluster.run_for(3 * SECOND);
        Shop { cluster, gateway, runs: 0 }
    }

    /// Lets the leader learn what these orders read, under another key.
    fn warmed_by(mut self, orders: &[Order]) -> Shop {
        orders.iter().for_each(|order| _ = self.serve(order.clone().at("elsewhere")));
        self
    }

    /// Time stands still.
    fn start(&mut self, order: Order) -> Run {
        self.runs += 1;
        let (id, ingress) = (self.runs.to_string(), self.leader_of("home"));
        let request = RUN.start(self.layout(), &id, &order, Until::Ended);
        Run(id, self.submit(ingress, request))
    }

    /// Starts a run, and gives its step just the time to reach a worker.
    fn send(&mut self, order: Order) -> Run {
        let run = self.start(order);
        self.run_for(2 * MILLISECOND);
        run
    }

    fn has_ended(&self, run: &Run) -> bool {
        matches!(self.response(run.1), Some(Response::Ended { .. }))
    }

    #[track_caller]
    fn end(&mut self, run: &Run) -> Result<i64, Failure> {
        let look = RUN.look(self.layout(), &run.0, Until::Ended);
        let known = self.response(run.1).filter(|_| self.has_ended(run)).cloned();
        match known.unwrap_or_else(|| self.insist(&look).unwrap()) {
            Response::Ended { outcome, .. } => outcome.map(|bytes| value::decode(&bytes).unwrap()),
            other => panic!("run {} has not ended: {other:?}", run.0),
        }
    }

    #[track_caller]
    fn serve(&mut self, order: Order) -> Result<i64, Failure> {
        let run = self.start(order);
        self.end(&run)
    }

    #[track_caller]
    fn why_paused(&mut self, run: &Run) -> String {
        let describe = RUN.order(self.layout(), &run.0, RunOrder::Describe);
        let Ok(Response::Runs { mut runs, .. }) = self.insist(&describe) else { panic!("the run is not live") };
        match runs.remove(0).state {
            RunState::Paused { why } => why,
            other => panic!("the run is not paused: {other:?}"),
        }
    }

    fn kill_run(&mut self, run: &Run) -> Failure {
        let kill = RUN.order(self.layout(), &run.0, RunOrder::Kill);
        self.insist(&kill).unwrap();
        self.end(run).unwrap_err()
    }

    fn shard_of(&self, service: &str) -> ShardId {
        self.layout().shard_of(service, "k").unwrap()
    }

    fn leader_of(&self, service: &str) -> NodeId {
        self.leader(self.shard_of(service)).unwrap()
    }

    fn for_replicas_of(&mut self, service: &str, act: fn(&mut Cluster, NodeId)) {
        self.members(self.shard_of(service)).into_iter().for_each(|node| act(self, node));
    }

    /// The service loses all that it has done since its flushes were held.
    fn lose_unsaved_work_of(&mut self, service: &str) {
        for act in [Cluster::crash, Cluster::release_flushes, Cluster::restart] {
            self.for_replicas_of(service, act);
        }
    }

    /// How often this has happened since it was last asked about anything.
    fn count<const N: usize>(&mut self, marks: [&'static str; N]) -> [u64; N] {
        let coverage = std::mem::take(&mut self.coverage);
        marks.map(|mark| coverage.count(mark) as u64)
    }

    #[track_caller]
    fn check_every_promise(&mut self) {
        self.mend_everything();
        self.come_to_rest().unwrap();
        assert_eq!(check(self), []);
    }
}

const CONFLICTS: &str = "step in conflict";
const READS: &str = "worker's read";
const LINES: &str = "line sent";
const SENT: &str = "step sent to a worker";

impl Deref for Shop {
    type Target = Cluster;

    fn deref(&self) -> &Cluster {
        &self.cluster
    }
}

impl DerefMut for Shop {
    fn deref_mut(&mut self) -> &mut Cluster {
        &mut self.cluster
    }
}
