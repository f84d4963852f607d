//! A ledger with a nightly batch, and events that apply in order: `sdks/python/examples/ledger.py`, linked into the nodes.
//!
//!     cargo run --example ledger -- up

use std::process::ExitCode;

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};
use tidewater::{Application, Failure, Flow, Handler, MapOptions, Program, Table, Workflow};

#[derive(PartialEq, Serialize, Deserialize, JsonSchema)]
struct Entry {
    account: String,
    cents: i64,
}

static BALANCES: Table<i64> = Table::new("balances");
static BOOK: Handler<Entry, i64> = Handler::new("bank", "book", |state, entry| {
    let cents = state.get(&BALANCES, state.key()).unwrap_or(0) + entry.cents;
    if cents < 0 {
        return Err(Failure::new(format!("{} would be overdrawn", entry.account)));
    }
    state.put(&BALANCES, state.key(), &cents);
    Ok(cents)
});

static PAY: Workflow<Entry, i64> = Workflow::new("bank", "pay");
/// The same, in order: a withdrawal never overtakes the deposit that covers it.
static APPLY: Workflow<Entry, i64> = Workflow::new("bank", "apply");
/// Credits so many accounts, so many at once, and charges one in a thousand, which fails.
static SETTLE: Workflow<(u32, u32), Vec<String>> = Workflow::new("bank", "settle");

async fn pay(flow: Flow, entry: Entry) -> Result<i64, Failure> {
    flow.call(&BOOK, &entry.account, &entry).await
}

async fn settle(flow: Flow, (accounts, concurrency): (u32, u32)) -> Result<Vec<String>, Failure> {
    let entry = |number| Entry { account: format!("account-{number}"), cents: if number % 1_000 > 0 { 5 } else { -5 } };
    let entries = Vec::from_iter((0..accounts).map(entry));
    let failed =
        flow.map_by_key(&BOOK, &entries, |it| it.account.clone(), MapOptions::concurrency(concurrency)).await?;
    Ok(failed.iter().map(|it| it.failure.reason().into()).collect())
}

fn main() -> ExitCode {
    let application = Application::new().handler(&BOOK).workflow(&PAY, pay).workflow(&SETTLE, settle);
    let application = application.workflow(&APPLY, pay).serial_by(&APPLY, "account");
    Program::new(application).expose(&PAY).expose(&APPLY).expose(&SETTLE).main()
}
