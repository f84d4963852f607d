//! An order that carries a mine through every part of the API, and ends with a charge.

use std::{
    collections::BTreeMap,
    future::poll_fn,
    pin::pin,
    sync::{Arc, Mutex},
    task::{Context, Waker},
    time::Duration,
};

use tidewater_protocol::{Application, Effect, Failure, Flow, Handler, Outside, Signal, Table, Unclear, Workflow};

use super::mine::{Mine, MinedWaker};

pub const DECLINED: &str = "the charge came too late";

pub struct Shop<const IS_LIVE: bool>;

impl<const IS_LIVE: bool> Shop<IS_LIVE> {
    pub const ORDER: Workflow<Mine<IS_LIVE>, Mine<IS_LIVE>> = Workflow::new("orders", "order");
    pub const HURRY: Signal<Mine<IS_LIVE>> = Signal::new("hurry");
    pub const HELD: Table<Mine<IS_LIVE>> = Table::new("held");
    const PACK: Workflow<Mine<IS_LIVE>, Mine<IS_LIVE>> = Workflow::new("stock", "pack");

    pub const HOLD: Handler<Mine<IS_LIVE>, Mine<IS_LIVE>> = Handler::new("stock", "hold", |state, mine| {
        mine.tread("handler");
        state.put(&Self::HELD, &mine.0.run, &mine.as_a("row"));
        state.get(&Self::HELD, &mine.0.run);
        Ok(mine.as_a("step's output"))
    });
    const RELEASE: Handler<Mine<IS_LIVE>, ()> = Handler::new("stock", "release", |state, mine| {
        mine.tread("handler");
        state.delete(&Self::HELD, &mine.0.run);
        Ok(())
    });
    pub const CHARGE: Effect<Mine<IS_LIVE>, Option<Mine<IS_LIVE>>, Mine<IS_LIVE>> =
        Effect::new("payment", "charge", |_, _, answer| {
            let answer = answer.ok_or(Failure::new(DECLINED))?;
            answer.tread("record");
            Ok(answer.as_a("call's output"))
        });

    pub fn build(bank: &Bank) -> Application {
        Self::without_payment().effect(&Self::CHARGE, bank.clone())
    }

    pub fn without_payment() -> Application {
        let application = Application::new().workflow(&Self::ORDER, Self::order).workflow(&Self::PACK, Self::pack);
        application.handler(&Self::HOLD).handler(&Self::RELEASE)
    }

    async fn order(flow: Flow, mine: Mine<IS_LIVE>) -> Result<Mine<IS_LIVE>, Failure> {
        mine.tread("workflow");
        let guard = mine.as_a("guard");
        let held = with_mined_waker(&mine, Self::hold(&flow, &mine)).await;
        guard.defuse();
        held?;
        flow.child(&Self::PACK, &format!("{}/parcel", flow.id()), &mine.as_a("child's input")).await?;
        flow.call(&Self::CHARGE, flow.id(), &mine.as_a("call's input")).await?;
        Ok(mine.as_a("output"))
    }

    async fn hold(flow: &Flow, mine: &Mine<IS_LIVE>) -> Result<(), Failure> {
        flow.call(&Self::HOLD, flow.id(), &mine.as_a("step's input")).await?;
        flow.undo_with(&Self::RELEASE, flow.id(), &mine.as_a("undo's input"));
        let linger = async |_| {
            let guard = mine.as_a("guard in each branch");
            let slept = flow.sleep(Duration::from_millis(300)).await;
            guard.defuse();
            slept
        };
        flow.race(flow.join_all((0..3).map(linger)), flow.signal(&Self::HURRY)).await;
        Ok(())
    }

    async fn pack(_: Flow, mine: Mine<IS_LIVE>) -> Result<Mine<IS_LIVE>, Failure> {
        mine.tread("workflow");
        Ok(mine.as_a("child's output"))
    }
}

async fn with_mined_waker<const IS_LIVE: bool, T>(mine: &Mine<IS_LIVE>, work: impl Future<Output = T>) -> T {
    let mut work = pin!(work);
    poll_fn(|context| {
        let waker = Waker::from(Arc::new(MinedWaker(mine.as_a("waker"), context.waker().clone())));
        work.as_mut().poll(&mut Context::from_waker(&waker))
    })
    .await
}

/// Counts what reaches it, by run, and removes no duplicates.
#[derive(Clone, Default)]
pub struct Bank(Arc<Mutex<BTreeMap<String, Account>>>);

#[derive(Clone, Copy, Default)]
pub struct Account {
    pub calls: usize,
    pub was_charged: bool,
}

impl Bank {
    pub fn account(&self, run: &str) -> Account {
        self.0.lock().unwrap().get(run).copied().unwrap_or_default()
    }

    fn answer<const IS_LIVE: bool>(&self, mine: &Mine<IS_LIVE>, is_call: bool) -> Option<Mine<IS_LIVE>> {
        let mut accounts = self.0.lock().unwrap();
        let account = accounts.entry(mine.0.run.clone()).or_insert(Account { calls: 0, was_charged: is_call });
        account.calls += usize::from(is_call);
        account.was_charged.then(|| mine.as_a("answer"))
    }
}

impl<const IS_LIVE: bool> Outside<Mine<IS_LIVE>, Option<Mine<IS_LIVE>>> for Bank {
    fn call(&self, mine: Mine<IS_LIVE>) -> impl Future<Output = Result<Option<Mine<IS_LIVE>>, Unclear>> {
        mine.tread("begin");
        async move {
            mine.tread("before sending");
            let answer = self.answer(&mine, true);
            mine.tread("after sending");
            // Or a mine in `resolve` would wait for a failover in the middle of its call.
            if mine.0.place.ends_with("resolve") { Err(Unclear) } else { Ok(answer) }
        }
    }

    async fn resolve(&self, mine: Mine<IS_LIVE>) -> Result<Option<Mine<IS_LIVE>>, Unclear> {
        mine.tread("resolve");
        Ok(self.answer(&mine, false))
    }
}
