//! Random sagas: debits and their refunds, nested in joins, races and timeouts, while the debit's type gains a field.
//!
//! A saga that fails and names nothing must have refunded every debit.

use std::{
    collections::{HashMap, HashSet},
    pin::Pin,
    time::Duration,
};

use serde::{Deserialize, Serialize};
use tidewater_protocol::{
    Application, Effect, Either, Event, Failure, Flow, Handler, Idempotent, Layout, RunOrder, Signal, Table, Unclear,
    Until, Value, Workflow,
};
use tidewater_simulator::{Cluster, Dice, Endings, Promise, Request, Reshaped, ShortTurns, Violation, Workload, sweep};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
enum Plan {
    /// Each debit's refund says "not now" so many times.
    Debit(u32),
    DebitAfterNamingItsRefund(u32),
    DebitInAChild(u32),
    Sleep(u64),
    AwaitApproval,
    Fail,
    Compensate,
    InTurn(Box<(Plan, Plan)>),
    Join(Box<(Plan, Plan)>),
    Race(Box<(Plan, Plan)>),
    Timeout(u64, Box<Plan>),
    Shielded(Box<Plan>),
    /// Goes on after a failure that leaves no doubt.
    Try(Box<Plan>),
}

/// Every replay makes its sets and maps in another order.
#[derive(PartialEq, Serialize, Deserialize)]
struct Debit<Memo> {
    name: String,
    refusals: u32,
    signers: HashSet<u8>,
    shares: HashMap<u8, (u8, u8)>,
    #[serde(flatten)]
    memo: Memo,
}

#[derive(Default, PartialEq, Serialize, Deserialize)]
struct NoMemo {}

#[derive(Default, PartialEq, Serialize, Deserialize)]
struct WithMemo {
    memo: Option<String>,
}

trait Memo: Value + Default + Send {}
impl<T: Value + Default + Send> Memo for T {}

static SAGA: Workflow<Plan, ()> = Workflow::new("sagas", "saga");
static APPROVAL: Signal<()> = Signal::new("approval");
static DEBITS: Table<()> = Table::new("debits");
static TRIES: Table<u32> = Table::new("tries");

struct Build<M>(M);

impl<M: Memo> Build<M> {
    const CLERK: Workflow<Debit<M>, ()> = Workflow::new("clerks", "clerk");
    /// An effect waits for the disks, so what comes after it is easily overtaken.
    const CLEAR: Effect<Debit<M>, (), Debit<M>> = Effect::new("bank", "clear", |_, debit, ()| Ok(debit));
    const DEBIT: Handler<Debit<M>, ()> = Handler::new("bank", "debit", |state, debit| {
        state.put(&DEBITS, &debit.name, &());
        Ok(())
    });
    const REFUND: Handler<Debit<M>, ()> = Handler::new("bank", "refund", |state, debit| {
        let tries = state.get(&TRIES, &debit.name).unwrap_or(0) + 1;
        state.put(&TRIES, &debit.name, &tries);
        if tries <= debit.refusals {
            return Err(Failure::retryable("not now").keeping_writes());
        }
        state.delete(&DEBITS, &debit.name);
        Ok(())
    });

    fn application() -> Application {
        let saga = |flow: Flow, plan| Self::run(flow.clone(), flow.id().into(), plan);
        let application = Application::new().workflow(&SAGA, saga).workflow(&Self::CLERK, Self::clerk);
        application.handler(&Self::DEBIT).handler(&Self::REFUND).idempotent_effect(&Self::CLEAR, ClearingHouse)
    }

    async fn clerk(flow: Flow, debit: Debit<M>) -> Result<(), Failure> {
        flow.shielded().sleep(Duration::from_millis(50)).await?;
        flow.shielded().call(&Self::DEBIT, &debit.name, &debit).await
    }

    fn run(flow: Flow, name: String, plan: Plan) -> Pin<Box<dyn Future<Output = Result<(), Failure>>>> {
        Box::pin(async move {
            let part = |side: u8, plan| Self::run(flow.clone(), format!("{name} {side}"), plan);
            let debit = |refusals| {
                let (signers, shares) = ((0..4).collect(), (0..3).map(|it| (it, (it, 9))).collect());
                Debit { name: name.clone(), refusals, signers, shares, memo: M::default() }
            };
            let chain = |refusals| flow.call(&Self::CLEAR, &name, &debit(refusals)).then(&Self::DEBIT, &name);
            match plan {
                Plan::Debit(refusals) => chain(refusals).undo_with(&Self::REFUND).await,
                Plan::DebitAfterNamingItsRefund(refusals) => {
                    flow.undo_with(&Self::REFUND, &name, &debit(refusals));
                    chain(refusals).await
                }
                Plan::DebitInAChild(refusals) => {
                    flow.undo_with(&Self::REFUND, &name, &debit(refusals));
                    flow.child(&Self::CLERK, &name, &debit(refusals)).await
                }
                Plan::Sleep(millis) => flow.sleep(Duration::from_millis(millis)).await,
                Plan::AwaitApproval => flow.timeout(Duration::from_millis(500), flow.signal(&APPROVAL)).await.map(drop),
                Plan::Fail => Err(Failure::new("as planned")),
                Plan::Compensate => flow.compensate().await,
                Plan::InTurn(both) => {
                    part(0, both.0).await?;
                    part(1, both.1).await
                }
                Plan::Join(both) => {
                    let (left, right) = flow.join(part(0, both.0), part(1, both.1)).await;
                    left.and(right)
                }
                Plan::Race(both) => {
                    let (Either::Left(result) | Either::Right(result)) =
                        flow.race(part(0, both.0), part(1, both.1)).await;
                    result
                }
                Plan::Timeout(millis, plan) => {
                    flow.timeout(Duration::from_millis(millis), part(0, *plan)).await.map(drop)
                }
                Plan::Shielded(plan) => Self::run(flow.shielded(), name.clone(), *plan).await,
                Plan::Try(plan) => part(0, *plan).await.or_else(|it| if it.is_in_doubt() { Err(it) } else { Ok(()) }),
            }
        })
    }
}

struct ClearingHouse;

impl<M: Memo> Idempotent<Debit<M>, ()> for ClearingHouse {
    async fn call(&self, _: String, _: Debit<M>) -> Result<(), Unclear> {
        Ok(())
    }
}

fn draw(dice: &mut Dice, depth: u32) -> Plan {
    let (millis, refusals) = (dice.magnitude(0..=200), dice.pick(&[0, 0, 0, 1, 2]));
    let both = |dice: &mut Dice| Box::new((draw(dice, depth + 1), draw(dice, depth + 1)));
    match if dice.below(4) < depth as usize { dice.below(7) } else { 7 + dice.below(7) } {
        0 => Plan::Debit(refusals),
        1 => Plan::DebitAfterNamingItsRefund(refusals),
        2 => Plan::DebitInAChild(refusals),
        3 => Plan::Sleep(millis),
        4 if dice.chance(0.5) => Plan::AwaitApproval,
        4 => Plan::Fail,
        5 => Plan::Compensate,
        6 => Plan::Debit(refusals),
        7 | 8 => Plan::InTurn(both(dice)),
        9 => Plan::Join(both(dice)),
        10 => Plan::Race(both(dice)),
        11 => Plan::Timeout(millis, draw(dice, depth + 1).into()),
        12 => Plan::Shielded(draw(dice, depth + 1).into()),
        _ => Plan::Try(draw(dice, depth + 1).into()),
    }
}

struct Sagas {
    started: usize,
}

impl Workload for Sagas {
    const RUNS_IN_WORKERS: bool = true;

    fn new(_: &mut Dice) -> Sagas {
        Sagas { started: 0 }
    }

    fn application(&self) -> Application {
        Build::<NoMemo>::application()
    }

    fn next_build(&self) -> Option<Application> {
        Some(Build::<WithMemo>::application())
    }

    fn next_request(&mut self, dice: &mut Dice, layout: &Layout) -> Request {
        let recent = format!("s{}", (self.started + 1).saturating_sub(dice.below(4)));
        match dice.below(12) {
            0 | 1 => SAGA.signal(layout, &recent, &APPROVAL, &dice.below(2).to_string(), &()),
            2 | 3 => SAGA.order(layout, &recent, dice.pick(&[&RunOrder::Cancel, &RunOrder::Kill]).clone()),
            _ => {
                self.started += 1;
                let plan = Plan::InTurn(Box::new((draw(dice, 0), Plan::Fail)));
                SAGA.start(layout, &format!("s{}", self.started), &plan, Until::Accepted)
            }
        }
    }

    fn audit(&self, cluster: &mut Cluster, endings: &Endings) -> Result<(), Violation> {
        let broken = |what: String| Err(Promise::ApplicationRule.broken(what));
        if let Some((_, paused)) = cluster.history().events(0).find(|(_, it)| matches!(it, Event::Paused { .. })) {
            return broken(format!("either build fits every run, but: {paused:?}"));
        }
        for name in cluster.table("bank", &DEBITS)?.keys() {
            let ending = &endings[name.split(' ').next().unwrap()];
            if !ending.as_ref().is_err_and(|failure| failure.is_killed() && failure.reason().contains("`bank/refund`"))
            {
                return broken(format!("`{name}` was never refunded, and its saga says: {ending:?}"));
            }
        }
        Ok(())
    }
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn a_saga_that_fails_has_refunded_every_debit_or_says_so() {
    sweep::<Sagas>(0..25);
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn also_through_splits_and_slow_replays() {
    sweep::<ShortTurns<Reshaped<Sagas>>>(0..25);
}
