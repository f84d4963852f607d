//! A service that the shop's nodes lack, and that only its workers have.

use std::time::Duration;

use axum::extract::{Path, State as With};
use tidewater::{Application, Client, Failure, Flow, Handler, Progress, Table, Until, Workflow, http::Problem};

static TOTALS: Table<u64> = Table::new("totals");
static COUNT: Workflow<String, u64> = Workflow::new("tally", "count");
static ADD: Handler<String, u64> = Handler::new("tally", "add", |state, key| {
    match key.as_str() {
        "exit" => std::process::exit(9),
        "block" => std::thread::sleep(Duration::MAX),
        _ => {}
    }
    let total = state.get(&TOTALS, &key).unwrap_or(0) + 1;
    state.put(&TOTALS, &key, &total);
    Ok(total)
});

pub fn application() -> Application {
    Application::new().workflow(&COUNT, count).handler(&ADD)
}

async fn count(flow: Flow, key: String) -> Result<u64, Failure> {
    flow.call(&ADD, &key, &key).await
}

pub async fn route(With(client): With<Client>, Path((key, id)): Path<(String, String)>) -> Result<String, Problem> {
    match client.start(&COUNT, &format!("{key}-{id}"), &key, Until::Ended).await? {
        Progress::Ended { result: Ok(total), .. } => Ok(total.to_string()),
        Progress::Ended { result: Err(failure), .. } => Err(Problem::bad_request(failure.to_string())),
        _ => Ok("running".into()),
    }
}
