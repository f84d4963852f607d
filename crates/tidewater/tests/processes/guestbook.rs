//! A second application, which the tests run as a worker. Its service's name and its build come from the environment.

use std::{env, process::ExitCode, sync::LazyLock};

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};
use tidewater::{Application, Failure, Flow, Handler, Program, Signal, Table, Workflow};

/// When this is set, the test program is the guestbook, and this is its service's name.
pub const SERVICE: &str = "TIDEWATER_TEST_GUESTBOOK";
/// `first`; `renamed`, whose workflow is `welcome`; or `confused`, whose workflow has the handler's name.
pub const BUILD: &str = "TIDEWATER_BUILD";

fn service() -> &'static str {
    env::var(SERVICE).unwrap().leak()
}

static VISITS: Table<u64> = Table::new("visits");
static VISIT: LazyLock<Handler<String, u64>> = LazyLock::new(|| {
    Handler::new(service(), "visit", |state, name: String| {
        let count = state.get(&VISITS, &name).unwrap_or(0) + 1;
        state.put(&VISITS, &name, &count);
        Ok(count)
    })
});
static TIP: Signal<u128> = Signal::new("tip");

#[derive(PartialEq, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
struct Arrival {
    guest: Guest,
    #[serde(default)]
    will_tip: bool,
}

#[derive(PartialEq, Serialize, Deserialize, JsonSchema)]
struct Guest {
    name: String,
}

async fn greet(flow: Flow, Arrival { guest, will_tip }: Arrival) -> Result<(u64, u128), Failure> {
    let count = flow.call(&*VISIT, &guest.name, &guest.name).await?;
    Ok((count, if will_tip { flow.signal(&TIP).await? } else { 0 }))
}

pub fn main() -> ExitCode {
    let name = match &*env::var(BUILD).unwrap() {
        "renamed" => "welcome",
        "confused" => "visit",
        _ => "greet",
    };
    let workflow = Workflow::new(service(), name);
    let application = Application::new().workflow(&workflow, greet);
    let program = match name {
        "visit" => Program::new(application),
        _ => Program::new(application.handler(&VISIT)).expose_query(&VISIT),
    };
    program.expose(&workflow).expose_signal(&workflow, &TIP).main()
}
