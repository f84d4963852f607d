//! Workflows that are in flight during an upgrade from 6fd6bd7e, on the steps of `app/`.

#[allow(dead_code)]
#[path = "app/steps.rs"]
mod steps;

use std::{process::ExitCode, time::Duration};

use serde_json::{Value, json};
use steps::{CHARGE, HOLD, REFUND, RELEASE, SLOW};
use tidewater::{Application, Chain, Failure, Flow, Handler, Program, Retry, Signal, Workflow};

type Ending = Result<Value, Failure>;

const SECOND: Duration = Duration::from_secs(1);
static GO: Signal<u32> = Signal::new("go");
static NOTE: Signal<u32> = Signal::new("note");
static BUSY: Handler<String, String> = Handler::new("hotel", "busy", |_, _| Err(Failure::retryable("the desk is busy")));

macro_rules! workflows {
    ($($name:ident $code:ident,)*) => {
        $(static $name: Workflow<String, Value> = Workflow::new("app", stringify!($code));)*

        fn main() -> ExitCode {
            let application = steps::add(Application::new()$(.workflow(&$name, $code))*).handler(&BUSY);
            let program = Program::new(application)$(.expose(&$name).expose_signal(&$name, &GO).expose_signal(&$name, &NOTE))*;
            program.expose_query(&steps::HOLDER).main()
        }
    };
}

workflows! {
    RETRIED retried,
    APPROVAL approval,
    HEDGE hedge,
    TRIP trip,
}

fn ada() -> String {
    "ada".into()
}

fn hold(flow: &Flow, room: &str) -> Chain<String, String> {
    flow.call(&HOLD, room, &ada()).undo_with(&RELEASE)
}

/// Someone must confirm a failure before the run ends.
async fn wind_up(flow: &Flow, ending: Ending) -> Ending {
    flow.shielded().signal(&GO).await?;
    ending
}

async fn retried(flow: Flow, _: String) -> Ending {
    let retry = Retry { first_pause: 600 * SECOND, longest_pause: 600 * SECOND, ..Retry::default() };
    let booking = flow.retry(retry, || hold(&flow, "room").then(&BUSY, "k"));
    let booked = flow.timeout(3600 * SECOND, booking).await;
    wind_up(&flow, booked.map(|it| json!(it))).await
}

async fn approval(flow: Flow, _: String) -> Ending {
    let both = async {
        let (approved, checked) = flow.join(flow.signal(&NOTE), flow.call(&SLOW, "k", &ada())).await;
        Ok(json!([approved?, checked?]))
    };
    let approved = flow.timeout(3600 * SECOND, both).await;
    wind_up(&flow, approved.map(|it| json!(it))).await
}

/// Hedges the holds of two rooms, and waits between them.
async fn hedge(flow: Flow, _: String) -> Ending {
    let hedged = |room| flow.race(hold(&flow, room).then(&SLOW, "k").undo_with(&REFUND), hold(&flow, room));
    hedged("savoy").await;
    flow.sleep(3 * SECOND).await?;
    flow.signal(&GO).await?;
    hedged("ritz").await;
    flow.sleep(3 * SECOND).await?;
    Ok(json!("booked"))
}

/// Holds some seats. Once it is told to go on, it wants a room and the guest's wishes, or after a while the room alone.
async fn trip(flow: Flow, _: String) -> Ending {
    flow.sleep(2 * SECOND).await?;
    flow.join_all((0..8).map(|seat| hold(&flow, &format!("seat-{seat}")))).await;
    flow.signal(&NOTE).await?;
    flow.signal(&GO).await?;
    let with_wishes = flow.join(flow.retry(Retry::default(), || hold(&flow, "room")), flow.signal(&NOTE));
    let alone = async {
        flow.sleep(2 * SECOND).await?;
        hold(&flow, "room").await
    };
    flow.race(with_wishes, alone).await;
    flow.call(&CHARGE, "k", &ada()).await?;
    Ok(json!("booked"))
}
