//! The handlers.

use std::time::Duration;

use serde_json::{Value, json};
use tidewater::{Application, Counter, Failure, Handler, Pool, State, Table};

use crate::{build, misbehave, outside, parts, read, text};

static TOTALS: Table<i64> = Table::new("totals");
static ROWS: Table<Value> = Table::nested("rows");
static FLEETING: Table<Value> = Table::nested("fleeting").with_lifetime(Duration::from_secs(2));
static RATIOS: Table<f64> = Table::new("ratios");
static ROOMS: Counter = Counter::new("rooms");
static SEATS: Pool = Pool::new("seats");

pub static TOTAL: Handler<String, i64> = Handler::new("store", "total", |state, _| Ok(add(state, 1)? - 1));

pub fn add_to(application: Application) -> Application {
    application
        .handler(&TOTAL)
        .handler(&Handler::new("store", "add", add))
        .handler(&Handler::new("store", "subtract", |state, amount: i64| add(state, -amount).map(drop)))
        .handler(&Handler::new("store", "ask", ask).reading_outside())
        .handler(&Handler::new("store", "ask-briefly", ask).slow(Duration::from_millis(200)))
        .handler(&Handler::new("store", "act", |state, operation| act(state, &operation)))
        .handler(&Handler::new("late", "add", add))
}

fn add(state: &mut State, amount: i64) -> Result<i64, Failure> {
    let total = state.get(&TOTALS, state.key()).unwrap_or(0) + amount;
    state.put(&TOTALS, state.key(), &total);
    Ok(total)
}

fn ask(state: &mut State, detail: Value) -> Result<i64, Failure> {
    let before = state.get(&TOTALS, state.key()).unwrap_or(0);
    let answer = outside::request(json!(["ask", state.key(), detail])).expect("the outside answers");
    let total = before + read::<i64>(&outside::accepted(answer)?);
    state.put(&TOTALS, state.key(), &total);
    Ok(total)
}

fn act(state: &mut State, operation: &Value) -> Result<Value, Failure> {
    let key = state.key();
    Ok(match parts(operation) {
        ("quote", [value]) => value.clone(),
        ("seq", operations) => operations.iter().map(|it| act(state, it)).collect::<Result<_, _>>()?,
        ("key", []) => key.into(),
        ("get", [row]) => state.get(&ROWS, text(row)).into(),
        ("set", [row, value]) => state.put(&ROWS, text(row), value).into(),
        ("delete", [row]) => state.delete(&ROWS, text(row)).into(),
        ("set-fleeting", [value]) => state.put(&FLEETING, "row", value).into(),
        ("get-fleeting", []) => state.get(&FLEETING, "row").into(),
        ("set-nan", []) => state.put(&RATIOS, key, &f64::NAN).into(),
        ("text", [length]) => "x".repeat(read(length)).into(),
        ("take", [amount, limit]) => state.take(&ROOMS, key, read(amount), read(limit)).into(),
        ("give-back", [amount]) => state.give_back(&ROOMS, key, read(amount)).into(),
        ("used", []) => state.used(&ROOMS, key).into(),
        ("take-any", [count, capacity]) => state.take_any(&SEATS, key, read(count), read(capacity)).into(),
        ("take-these", [items]) => state.take_these(&SEATS, key, &read::<Vec<_>>(items)).into(),
        ("put-back", [items]) => state.put_back(&SEATS, key, &read::<Vec<_>>(items)).into(),
        ("taken", []) => state.taken(&SEATS, key).into(),
        ("decline", [code]) => return Err(crate::plain::declined(read(code))),
        ("fail", [reason]) => return Err(Failure::new(text(reason))),
        ("fail-keeping-writes", [reason]) => return Err(Failure::new(text(reason)).keeping_writes()),
        ("by-build", [operations]) => act(state, &operations[build()])?,
        (other, _) => misbehave(other),
    })
}
