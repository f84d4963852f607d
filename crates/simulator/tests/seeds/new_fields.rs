//! Two builds side by side, of which only the second has a field that clients fill. It travels by every way that a value
//! can, and must arrive.

use std::{
    collections::BTreeMap,
    sync::{Arc, Mutex},
    time::Duration,
};

use serde::{Deserialize, Serialize};
use tidewater_protocol::{
    Application, Effect, Event, Failure, Flow, Handler, Idempotent, Layout, Outside, Signal, Table, Unclear, Until,
    Value, Workflow, value,
};
use tidewater_simulator::{Cluster, Dice, Endings, Promise, Request, Violation, Workload};

/// What a build's types know of the new field.
trait Tip: Value + Clone + Default + Send + Sync {
    fn new(tip: Option<u32>) -> Self;
    fn get(&self) -> Option<u32>;
}

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
struct Lacks {}

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
struct Has {
    tip: Option<u32>,
}

impl Tip for Lacks {
    fn new(_: Option<u32>) -> Lacks {
        Lacks {}
    }

    fn get(&self) -> Option<u32> {
        None
    }
}

impl Tip for Has {
    fn new(tip: Option<u32>) -> Has {
        Has { tip }
    }

    fn get(&self) -> Option<u32> {
        self.tip
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
enum Way {
    Step,
    Chain,
    AtMostOnce,
    Idempotent,
    Child,
    /// The order has no tip. It comes later, in a signal.
    Signal,
    /// The order has no tip. A step of the new build adds one to its result.
    Result,
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
struct Order<T> {
    number: u32,
    way: Way,
    #[serde(flatten)]
    tip: T,
}

/// Several orders share one, so the old build meets rows that the new one has written.
#[derive(Default, PartialEq, Serialize, Deserialize)]
struct Account<T> {
    orders: u32,
    #[serde(flatten)]
    tips: T,
}

/// A third have none, and of the rest half are zero.
fn tip_of(number: u32) -> Option<u32> {
    (!number.is_multiple_of(3)).then_some(number % 2 * number)
}

fn account_of(number: u32) -> String {
    (number % 7).to_string()
}

struct Cafe<T>(T);

impl<T: Tip> Cafe<T> {
    const ORDER: Workflow<Order<T>, Order<T>> = Workflow::new("cafe", "order");
    const SERVE: Workflow<Order<T>, Order<T>> = Workflow::new("kitchen", "serve");
    const TIP: Signal<Order<T>> = Signal::new("tip");
    const ACCOUNTS: Table<Account<T>> = Table::new("accounts");
    /// By the order's number, the tip that was added to a result.
    const ADDED: Table<Option<u32>> = Table::new("added");
    const PASS: Handler<Order<T>, Order<T>> = Handler::new("kitchen", "pass", |_, order| Ok(order));
    const CHARGE: Effect<Order<T>, (), Order<T>> = Effect::new("till", "charge", |_, order, ()| Ok(order));
    const MAIL: Effect<Order<T>, (), Order<T>> = Effect::new("till", "mail", |_, order, ()| Ok(order));
    const ADD_TIP: Handler<Order<T>, Order<T>> = Handler::new("kitchen", "add-tip", |state, order| {
        let tip = T::new(tip_of(order.number));
        state.put(&Self::ADDED, &order.number.to_string(), &tip.get());
        Ok(Order { tip, ..order })
    });
    const BOOK: Handler<Order<T>, ()> = Handler::new("till", "book", |state, order| {
        let name = account_of(order.number);
        let Account { orders, tips } = state.get(&Self::ACCOUNTS, &name).unwrap_or_default();
        let tips = T::new(tips.get().into_iter().chain(order.tip.get()).reduce(|sum, tip| sum + tip));
        state.put(&Self::ACCOUNTS, &name, &Account { orders: orders + 1, tips });
        Ok(())
    });

    fn build(bank: &Bank) -> Application {
        let serve = |flow: Flow, order| flow.call(&Self::PASS, flow.id(), &order).into_future();
        let application = Application::new().workflow(&Self::ORDER, Self::order).workflow(&Self::SERVE, serve);
        let application = application.handler(&Self::PASS).handler(&Self::ADD_TIP).handler(&Self::BOOK);
        application.effect(&Self::CHARGE, bank.clone()).idempotent_effect(&Self::MAIL, bank.clone())
    }

    async fn order(flow: Flow, order: Order<T>) -> Result<Order<T>, Failure> {
        let key = &order.number.to_string();
        let order = match order.way {
            Way::Step => flow.call(&Self::PASS, key, &order).await?,
            Way::Chain => flow.call(&Self::PASS, key, &order).then(&Self::CHARGE, key).then(&Self::PASS, key).await?,
            Way::AtMostOnce => flow.call(&Self::CHARGE, key, &order).await?,
            Way::Idempotent => flow.call(&Self::MAIL, key, &order).await?,
            Way::Child => flow.child(&Self::SERVE, &format!("{key}/serve"), &order).await?,
            Way::Result => flow.call(&Self::ADD_TIP, key, &order).await?,
            Way::Signal => match flow.timeout(Duration::from_secs(2), flow.signal(&Self::TIP)).await? {
                Some(tipped) => tipped,
                None => order,
            },
        };
        flow.call(&Self::BOOK, &account_of(order.number), &order).await?;
        Ok(order)
    }
}

/// The number and the tip of each order that it was called or asked about.
#[derive(Clone, Default)]
struct Bank(Arc<Mutex<Vec<Sighting>>>);

type Sighting = (u32, Option<u32>);

impl Bank {
    fn note(&self, order: Order<impl Tip>) -> Result<(), Unclear> {
        self.0.lock().unwrap().push((order.number, order.tip.get()));
        Ok(())
    }
}

impl<T: Tip> Outside<Order<T>, ()> for Bank {
    async fn call(&self, order: Order<T>) -> Result<(), Unclear> {
        self.note(order)
    }

    async fn resolve(&self, order: Order<T>) -> Result<(), Unclear> {
        self.note(order)
    }
}

impl<T: Tip> Idempotent<Order<T>, ()> for Bank {
    async fn call(&self, _: String, order: Order<T>) -> Result<(), Unclear> {
        self.note(order)
    }
}

pub const PAUSES: [&str; 6] = [
    "it waits for another build, since its input",
    "`kitchen/pass` waits for another build, since its input",
    "`till/charge` waits for another build, since its input",
    "since a row of `accounts`",
    "has succeeded, but its result",
    "signal `tip`",
];

#[derive(Default)]
pub struct NewFields {
    bank: Bank,
    started: u32,
    awaiting_tips: Vec<u32>,
}

impl NewFields {
    fn audit_books(&self, cluster: &mut Cluster, endings: &Endings) -> Result<Result<(), String>, Violation> {
        let added = cluster.table("kitchen", &Cafe::<Has>::ADDED)?;
        let accounts = cluster.table("till", &Cafe::<Has>::ACCOUNTS)?;
        let mut expected = BTreeMap::<String, (u32, u32)>::new();
        for (id, ending) in endings.iter().filter(|(id, _)| !id.contains('/')) {
            let Ok(output) = ending else { return Ok(Err(format!("order {id} ended with {ending:?}"))) };
            let Order::<Has> { number, way, tip: Has { tip } } = value::decode(output).unwrap();
            let due = match way {
                Way::Result => added[id],
                // It came by no signal, since a signal's order has another way.
                Way::Signal => None,
                _ => tip_of(number),
            };
            if tip != due {
                return Ok(Err(format!("order {id} had the tip {due:?}, and ended with {tip:?}")));
            }
            let (orders, tips) = expected.entry(account_of(number)).or_default();
            (*orders, *tips) = (*orders + 1, *tips + tip.unwrap_or(0));
        }
        let found: BTreeMap<_, _> =
            accounts.into_iter().map(|(name, it)| (name, (it.orders, it.tips.tip.unwrap_or(0)))).collect();
        let wrong_call = self.bank.0.lock().unwrap().iter().copied().find(|&(number, tip)| tip != tip_of(number));
        Ok(match wrong_call {
            Some((number, tip)) => Err(format!("the bank was given order {number} with the tip {tip:?}")),
            None if found != expected => Err(format!("the accounts have {found:?}, and the orders {expected:?}")),
            None => Ok(()),
        })
    }

    /// A run may wait only for the new field's sake, and only until every node has it.
    fn audit_pauses(cluster: &mut Cluster) -> Result<(), String> {
        let paused =
            |(_, event): (_, &Event)| if let Event::Paused { why, .. } = event { Some(why.clone()) } else { None };
        for why in cluster.history().events(0).filter_map(paused).collect::<Vec<_>>() {
            if !why.contains("the field `tip` is filled") {
                return Err(format!("a run was paused: {why}"));
            }
            PAUSES.into_iter().filter(|words| why.contains(words)).for_each(|words| cluster.coverage.mark(words));
        }
        let was_taken_back = cluster.coverage.count("upgrade taken back") > 0;
        if was_taken_back { Err("the new build left runs unfinished".into()) } else { Ok(()) }
    }
}

impl Workload for NewFields {
    const RUNS_IN_WORKERS: bool = true;

    fn new(_: &mut Dice) -> NewFields {
        NewFields::default()
    }

    fn application(&self) -> Application {
        Cafe::<Lacks>::build(&self.bank)
    }

    fn next_build(&self) -> Option<Application> {
        Some(Cafe::<Has>::build(&self.bank))
    }

    fn next_request(&mut self, dice: &mut Dice, layout: &Layout) -> Request {
        if let Some(number) = self.awaiting_tips.pop_if(|_| dice.chance(0.5)) {
            let tipped = Order { number, way: Way::Step, tip: Has::new(tip_of(number)) };
            return Cafe::<Has>::ORDER.signal(layout, &number.to_string(), &Cafe::<Has>::TIP, "1", &tipped);
        }
        self.started += 1;
        use Way::*;
        let (number, way) = (self.started, dice.pick(&[Step, Chain, AtMostOnce, Idempotent, Child, Signal, Result]));
        self.awaiting_tips.extend((way == Signal).then_some(number));
        let tip = Has::new(tip_of(number).filter(|_| ![Signal, Result].contains(&way)));
        Cafe::ORDER.start(layout, &number.to_string(), &Order { number, way, tip }, Until::Accepted)
    }

    fn audit(&self, cluster: &mut Cluster, endings: &Endings) -> Result<(), Violation> {
        let audited = self.audit_books(cluster, endings)?.and_then(|()| Self::audit_pauses(cluster));
        audited.map_err(|what| Promise::ApplicationRule.broken(what))
    }
}
