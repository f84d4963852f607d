//! A shop whose code goes through the recipe for a patch, with two of its builds running side by side.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::{Arc, Mutex},
    time::Duration,
};

use serde::{Deserialize, Serialize};
use tidewater_protocol::{
    Application, Effect, Event, Failure, Flow, Handler, Layout, Outside, Signal, Table, Unclear, Until, Workflow,
};
use tidewater_simulator::{Cluster, Dice, Endings, Promise, Request, Violation, Workload};

/// The builds, in the order of the recipe.
const OLD: u8 = 0;
const PATCHED: u8 = 1;
const RETIRED: u8 = 2;
const NEW: u8 = 3;

/// Each is changed in its own way.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
enum Part {
    /// Now waits for an approval first.
    Payout,
    /// These three now go by another key.
    Charge,
    Hold,
    Ship,
    /// These two now pay their two payees in the other order, by the same steps and keys.
    Wages,
    Bonuses,
    /// A step with a handler that the old build lacks.
    Screen,
    /// These two are as they were.
    Nap,
    Fail,
}

/// Gives up on an order that nobody approves.
static VISIT: Workflow<Vec<Part>, ()> = Workflow::new("shop", "visit");
static ORDER: Workflow<Vec<Part>, ()> = Workflow::new("shop", "order");
static SHIP: Workflow<String, ()> = Workflow::new("depot", "ship");
static APPROVAL: Signal<()> = Signal::new("approval");

static HOLDS: Table<()> = Table::nested("holds");
static HOLD: Handler<String, ()> = Handler::new("bank", "hold", |state, name| {
    state.put(&HOLDS, &name, &());
    Ok(())
});
static RELEASE: Handler<String, ()> = Handler::new("bank", "release", |state, name| {
    state.delete(&HOLDS, &name);
    Ok(())
});
static SCREEN: Handler<String, ()> = Handler::new("bank", "screen", |_, _| Ok(()));
static PAY: Effect<String, (), ()> = Effect::new("bank", "pay", |_, _, ()| Ok(()));

/// How often each payment was called for.
#[derive(Clone, Default)]
struct Bank(Arc<Mutex<BTreeMap<String, usize>>>);

impl Outside<String, ()> for Bank {
    async fn call(&self, name: String) -> Result<(), Unclear> {
        *self.0.lock().unwrap().entry(name).or_default() += 1;
        Ok(())
    }

    async fn resolve(&self, _: String) -> Result<(), Unclear> {
        Ok(())
    }
}

fn is_new<const BUILD: u8>(flow: &Flow, patch: &'static str) -> bool {
    if BUILD == RETIRED {
        flow.retire_patch(patch);
    }
    if BUILD == PATCHED { flow.patched(patch) } else { BUILD != OLD }
}

async fn visit(flow: Flow, parts: Vec<Part>) -> Result<(), Failure> {
    flow.timeout(Duration::from_secs(3), flow.child(&ORDER, &format!("{}/order", flow.id()), &parts)).await.map(drop)
}

async fn order<const BUILD: u8>(flow: Flow, parts: Vec<Part>) -> Result<(), Failure> {
    for (number, part) in parts.into_iter().enumerate() {
        let name = format!("{} {number} {part:?}", flow.id());
        let key = |patch| if is_new::<BUILD>(&flow, patch) { format!("new {name}") } else { name.clone() };
        match part {
            Part::Payout => {
                if is_new::<BUILD>(&flow, "approve") {
                    flow.signal(&APPROVAL).await?;
                }
                flow.call(&PAY, &key("payout"), &name).await?;
            }
            Part::Charge => flow.chain(&name).then(&PAY, &key("charge")).await?,
            Part::Hold => flow.call(&HOLD, &key("hold"), &name).undo_with(&RELEASE).await?,
            Part::Ship => flow.child(&SHIP, &key("ship"), &name).await?,
            Part::Wages | Part::Bonuses => {
                let payees = if is_new::<BUILD>(&flow, "sort") { ["ada", "zoe"] } else { ["zoe", "ada"] };
                for (turn, payee) in payees.iter().map(|payee| format!("{name} {payee}")).enumerate() {
                    match part {
                        Part::Wages => flow.call(&PAY, &name, &payee).await?,
                        _ => flow.child(&SHIP, &format!("{name} {turn}"), &payee).await?,
                    }
                    flow.sleep(Duration::from_millis(100)).await?;
                }
            }
            Part::Screen if is_new::<BUILD>(&flow, "screen") => flow.call(&SCREEN, &name, &name).await?,
            Part::Screen => {}
            Part::Nap => flow.sleep(Duration::from_millis(300)).await?,
            Part::Fail => return Err(Failure::new("as planned")),
        }
    }
    Ok(())
}

async fn ship(flow: Flow, name: String) -> Result<(), Failure> {
    flow.call(&PAY, flow.id(), &name).await
}

pub struct Releases<const ONLY_THE_PATCH: bool = false> {
    builds: (u8, u8),
    bank: Bank,
    started: usize,
    approved: BTreeSet<String>,
}

impl<const ONLY_THE_PATCH: bool> Releases<ONLY_THE_PATCH> {
    fn build(&self, build: u8) -> Application {
        let application = Application::new().workflow(&VISIT, visit).workflow(&SHIP, ship);
        let application = application.handler(&HOLD).handler(&RELEASE).effect(&PAY, self.bank.clone());
        match build {
            OLD => application.workflow(&ORDER, order::<OLD>),
            PATCHED => application.workflow(&ORDER, order::<PATCHED>).handler(&SCREEN),
            RETIRED => application.workflow(&ORDER, order::<RETIRED>).handler(&SCREEN),
            _ => application.workflow(&ORDER, order::<NEW>).handler(&SCREEN),
        }
    }

    /// Only the old build has reason to pause a run, and by the recipe it always knows why.
    fn audit_pauses(&self, cluster: &mut Cluster) -> Result<(), String> {
        let paused =
            |(_, event): (_, &Event)| if let Event::Paused { why, .. } = event { Some(why.clone()) } else { None };
        for why in cluster.history().events(0).filter_map(paused).collect::<Vec<_>>() {
            cluster.coverage.mark(match self.builds {
                (OLD, _) if why.contains("lacks") => "paused for a missing handler",
                (OLD, PATCHED) => "paused by the build before a patch",
                (OLD, NEW) => "paused for want of a patch",
                builds => return Err(format!("builds {builds:?} paused a run: {why}")),
            });
        }
        let was_taken_back = cluster.coverage.count("upgrade taken back") > 0;
        if was_taken_back && self.builds != (OLD, NEW) {
            Err("the next build left runs unfinished".into())
        } else {
            Ok(())
        }
    }

    fn audit_books(&self, holds: BTreeMap<String, ()>, endings: &Endings) -> Result<(), String> {
        let order_of = |name: &str| name.split(' ').next().unwrap().to_owned();
        for (name, &calls) in self.bank.0.lock().unwrap().iter() {
            if calls > 1 {
                return Err(format!("`{name}` was paid {calls} times"));
            } else if name.ends_with("Payout") && self.builds.0 != OLD && !self.approved.contains(&order_of(name)) {
                return Err(format!("`{name}` was paid without its approval"));
            }
        }
        if let Some(name) = holds.keys().find(|name| endings[&order_of(name)].is_err()) {
            return Err(format!("`{name}` was never released"));
        }
        let is_unplanned = |failure: &&Failure| !failure.is_cancelled() && failure.reason() != "as planned";
        let unplanned = endings.values().filter_map(|ending| ending.as_ref().err()).find(is_unplanned);
        unplanned.map_or(Ok(()), |failure| Err(format!("a workflow failed: {failure}")))
    }
}

impl<const ONLY_THE_PATCH: bool> Workload for Releases<ONLY_THE_PATCH> {
    const RUNS_IN_WORKERS: bool = true;

    /// Any two neighbours in the recipe, or else the change made with no patch at all.
    fn new(dice: &mut Dice) -> Self {
        let builds = dice.pick(&[(OLD, PATCHED), (PATCHED, RETIRED), (RETIRED, NEW), (OLD, NEW), (OLD, NEW)]);
        let builds = if ONLY_THE_PATCH { (OLD, PATCHED) } else { builds };
        Releases { builds, bank: Bank::default(), started: 0, approved: BTreeSet::new() }
    }

    fn application(&self) -> Application {
        self.build(self.builds.0)
    }

    fn next_build(&self) -> Option<Application> {
        Some(self.build(self.builds.1))
    }

    fn next_request(&mut self, dice: &mut Dice, layout: &Layout) -> Request {
        if dice.chance(0.3) {
            let order = format!("v{}/order", self.started.saturating_sub(dice.below(12)));
            self.approved.insert(order.clone());
            return ORDER.signal(layout, &order, &APPROVAL, &dice.below(3).to_string(), &());
        }
        self.started += 1;
        use Part::*;
        let menu = [Payout, Charge, Hold, Ship, Wages, Bonuses, Screen, Nap, Fail];
        let parts = (0..dice.within(1..=3)).map(|_| dice.pick(&menu)).collect();
        VISIT.start(layout, &format!("v{}", self.started), &parts, Until::Accepted)
    }

    fn audit(&self, cluster: &mut Cluster, endings: &Endings) -> Result<(), Violation> {
        let holds = cluster.table("bank", &HOLDS)?;
        let audited = self.audit_books(holds, endings).and_then(|()| self.audit_pauses(cluster));
        audited.map_err(|what| Promise::ApplicationRule.broken(what))
    }
}
