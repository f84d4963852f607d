//! The Rust worker of the cases about slow and long handlers. Linked into the nodes, it is their control.

use std::time::Duration;

use tidewater::{Application, Failure, Flow, Handler, Program, Table, Workflow};

static TOTAL: Table<u64> = Table::new("total");
static LINES: Table<u64> = Table::nested("lines");

/// Stands for a blocking client of a server that always answers in so many milliseconds.
static ASK: Handler<u64, ()> = Handler::new("desk", "ask", |_, ms| {
    std::thread::sleep(Duration::from_millis(ms));
    Ok(())
})
.reading_outside()
.slow(Duration::from_secs(3));

static ADD: Handler<u64, u64> = Handler::new("desk", "add", |state, ms| {
    let total = state.get(&TOTAL, state.key()).unwrap_or(0) + 1;
    std::thread::sleep(Duration::from_millis(ms));
    state.put(&TOTAL, state.key(), &total);
    Ok(total)
})
.slow(Duration::from_secs(1));

/// Adds one to each of so many rows.
static SWEEP: Handler<u64, u64> = Handler::new("desk", "sweep", |state, rows| {
    let mut sum = 0;
    for row in 0..rows {
        let name = format!("line-{row:05}");
        let value = state.get(&LINES, &name).unwrap_or(0) + 1;
        state.put(&LINES, &name, &value);
        sum += value;
    }
    Ok(sum)
});

static ASKING: Workflow<u64, ()> = Workflow::new("desk", "asking");
static ADDING: Workflow<(String, u64), u64> = Workflow::new("desk", "adding");
static SWEEPING: Workflow<u64, u64> = Workflow::new("desk", "sweeping");

async fn asking(flow: Flow, ms: u64) -> Result<(), Failure> {
    flow.call(&ASK, flow.id(), &ms).await
}

async fn adding(flow: Flow, (key, ms): (String, u64)) -> Result<u64, Failure> {
    flow.call(&ADD, &key, &ms).await
}

async fn sweeping(flow: Flow, rows: u64) -> Result<u64, Failure> {
    flow.call(&SWEEP, flow.id(), &rows).await
}

fn main() -> std::process::ExitCode {
    let application = Application::new().handler(&ASK).handler(&ADD).handler(&SWEEP);
    let application = application.workflow(&ASKING, asking).workflow(&ADDING, adding).workflow(&SWEEPING, sweeping);
    Program::new(application).expose(&ASKING).expose(&ADDING).expose(&SWEEPING).main()
}
