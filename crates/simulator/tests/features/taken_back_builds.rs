//! A new field survives the build before, in a signal, a successor's input, a resumed chain and an undo.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use tidewater_protocol::{
    Application, Failure, Flow, Handler, Response, Retry, SECOND, Settings, Signal, Table, Value, Workflow,
};

use crate::stage::{self, Role};

#[derive(PartialEq, Serialize, Deserialize)]
struct Old {
    amount: u32,
}

#[derive(PartialEq, Serialize, Deserialize)]
struct New {
    amount: u32,
    discount: Option<u32>,
}

static BALANCE: Table<u32> = Table::new("balance");
static TRIES: Table<u32> = Table::new("tries");
const PAUSE: Duration = Duration::from_secs(2);

trait Order: Value {
    const ACCOUNT: Workflow<(u32, Self), ()> = Workflow::new("home", "account");
    const NEXT: Signal<Self> = Signal::new("next");
    const DEBIT: Handler<Self, Self> = Handler::new("books", "debit", |state, order| {
        let balance = state.get(&BALANCE, "ada").unwrap_or(0);
        state.put(&BALANCE, "ada", &(balance + order.price()));
        Ok(order)
    });
    const CREDIT: Handler<Self, ()> = Handler::new("books", "credit", |state, order| {
        let balance = state.get(&BALANCE, "ada").unwrap();
        state.put(&BALANCE, "ada", &(balance - order.price()));
        Ok(())
    });
    /// Takes every third try.
    const SHIP: Handler<Self, ()> = Handler::new("books", "ship", |state, _| {
        let tries = state.get(&TRIES, "ada").unwrap_or(0) + 1;
        state.put(&TRIES, "ada", &tries);
        if tries % 3 == 0 { Ok(()) } else { Err(Failure::retryable("busy").keeping_writes()) }
    });

    fn price(&self) -> u32;
}

impl Order for Old {
    fn price(&self) -> u32 {
        self.amount
    }
}

impl Order for New {
    fn price(&self) -> u32 {
        self.amount - self.discount.unwrap_or(0)
    }
}

/// Each run pays for one order. The third fails, and is undone.
async fn account<T: Order>(flow: Flow, (life, order): (u32, T)) -> Result<(), Failure> {
    flow.sleep(PAUSE).await?;
    let retry = Retry { first_pause: PAUSE, longest_pause: PAUSE, ..Retry::default() };
    flow.retry(retry, || flow.call(&T::DEBIT, "ada", &order).undo_with(&T::CREDIT).then(&T::SHIP, "ada")).await?;
    if life == 2 {
        return flow.sleep(PAUSE).await.and(Err(Failure::new("closed")));
    }
    let next = flow.signal(&T::NEXT).await?;
    flow.continue_as(&T::ACCOUNT, &(life + 1, next)).await
}

fn build<T: Order>() -> Application {
    Application::new().workflow(&T::ACCOUNT, account::<T>).handler(&T::DEBIT).handler(&T::CREDIT).handler(&T::SHIP)
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn no_discount_is_dropped_whenever_the_build_before_leads_for_a_while() {
    for seconds in (0..18).step_by(2) {
        let (mut cluster, ada) = (stage::start(build::<New>(), Settings::default()), Role(New::ACCOUNT, "ada"));
        ada.start(&mut cluster, &(0, New { amount: 1, discount: None }));
        for discount in [30, 5] {
            let order = New { amount: 100, discount: Some(discount) };
            let signal = New::ACCOUNT.signal(cluster.layout(), "ada", &New::NEXT, &discount.to_string(), &order);
            assert_eq!(cluster.insist(&signal), Ok(Response::Done));
        }
        for (wait, build) in [(seconds, build::<Old>()), (20, build::<New>())] {
            cluster.run_for(wait * SECOND);
            cluster.deploy(build);
            stage::cut_power(&mut cluster);
        }
        assert_eq!(ada.result(&mut cluster), Err(Failure::new("closed")), "after {seconds} s");
        assert_eq!(cluster.table("books", &BALANCE).unwrap()["ada"], 71, "after {seconds} s");
    }
}
