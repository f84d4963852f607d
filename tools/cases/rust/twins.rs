//! More workflows of losers, twins and kept chains, on the steps of `app/`. Each one's input picks its form.

#[allow(dead_code)]
#[path = "app/steps.rs"]
mod steps;

use std::{collections::HashMap, process::ExitCode, time::Duration};

use serde_json::{Value, json};
use steps::{CHARGE, HOLD, REFUND, RELEASE, SHIP, SLOW};
use tidewater::{Application, Chain, Effect, Failure, Flow, Idempotent, Program, Retry, Signal, Unclear, Workflow};

type Ending = Result<Value, Failure>;

const SECOND: Duration = Duration::from_secs(1);
static GO: Signal<u32> = Signal::new("go");
static PARTY: Workflow<HashMap<String, String>, ()> = Workflow::new("app", "party");

macro_rules! workflows {
    ($($name:ident $code:ident,)*) => {
        $(static $name: Workflow<String, Value> = Workflow::new("app", stringify!($code));)*

        fn main() -> ExitCode {
            let application = steps::add(Application::new()$(.workflow(&$name, $code))*.workflow(&PARTY, party)).idempotent_effect(&SLOW_SHIP, Depot);
            Program::new(application)$(.expose(&$name).expose_signal(&$name, &GO))*.expose_query(&steps::HOLDER).main()
        }
    };
}

workflows! {
    KEEP_AND_COMPENSATE keep_and_compensate,
    KEEP_AND_FAIL keep_and_fail,
    GRACE grace,
    FOREVER forever,
    PARTY_TWICE party_twice,
    BOOK book,
    AFTER_CHILD after_child,
    FALLBACK fallback,
    BATCH batch,
    ITEM item,
    PING ping,
    ORDERS orders,
    NESTED nested,
    ESCALATE escalate,
    BESIDE_SPAWN beside_spawn,
    LATE_HOLD late_hold,
}

static SLOW_SHIP: Effect<String, bool, ()> =
    Effect::new("outside", "slow-ship", |_, _, is_open| if is_open { Ok(()) } else { Err(Failure::retryable("the depot is busy")) });

/// Answers once the gate `slow` is open, and says whether the gate `depot` is.
struct Depot;

impl Idempotent<String, bool> for Depot {
    async fn call(&self, _: String, input: String) -> Result<bool, Unclear> {
        steps::note("ship", &input);
        steps::wait_at("slow").await;
        Ok(std::path::Path::new(&std::env::var("LAB_FOLDER").unwrap()).join("gate-depot").exists())
    }
}

fn ada() -> String {
    "ada".into()
}

fn hold(flow: &Flow, room: &str) -> Chain<String, String> {
    flow.call(&HOLD, room, &ada()).undo_with(&RELEASE)
}

async fn keep_and_compensate(flow: Flow, form: String) -> Ending {
    let mut held = hold(&flow, "room").then(&SLOW, "k").into_future();
    flow.timeout(SECOND, &mut held).await?;
    flow.signal(&GO).await?;
    if form == "control" {
        drop(held);
    }
    flow.compensate().await?;
    Ok(json!("called off"))
}

async fn keep_and_fail(flow: Flow, form: String) -> Ending {
    {
        let mut booking = hold(&flow, "room").then(&SLOW, "k").then(&CHARGE, "k").into_future();
        if form == "control" {
            flow.timeout(SECOND, booking).await?;
        } else {
            flow.timeout(SECOND, &mut booking).await?;
        }
    }
    flow.signal(&GO).await?;
    Err(Failure::new("the booking took too long"))
}

async fn grace(flow: Flow, form: String) -> Ending {
    let mut both = Box::pin(flow.join(hold(&flow, "a"), hold(&flow, "b").then(&SLOW, "k")));
    if form != "control" {
        flow.race(&mut both, flow.sleep(SECOND / 2)).await;
    }
    flow.race(both, flow.sleep(SECOND)).await;
    Ok(json!("gave up"))
}

async fn forever(flow: Flow, _: String) -> Ending {
    let shipped = flow.retry(Retry::forever(), || flow.call(&SLOW_SHIP, "k", &ada()));
    Ok(json!(shipped.await?))
}

/// Holds a room for each guest. The first try is slow.
async fn party(flow: Flow, guests: HashMap<String, String>) -> Result<(), Failure> {
    let mut guests: Vec<_> = guests.into_iter().collect();
    guests.sort();
    for (room, guest) in &guests {
        flow.call(&HOLD, room, guest).undo_with(&RELEASE).await?;
    }
    if flow.id().ends_with("try-1") {
        flow.call(&SLOW, "k", &ada()).undo_with(&REFUND).await?;
    }
    flow.sleep(SECOND / 100).await
}

async fn party_twice(flow: Flow, form: String) -> Ending {
    let size = if form == "pair" { 2 } else { 8 };
    let guests = || (0..size).map(|room| (format!("room-{room}"), ada())).collect::<HashMap<_, _>>();
    let first = guests();
    let second = if form == "control" { first.clone() } else { guests() };
    if flow.timeout(SECOND, flow.child(&PARTY, &format!("{}-try-1", flow.id()), &first)).await?.is_none() {
        flow.child(&PARTY, &format!("{}-try-2", flow.id()), &second).await?;
    }
    flow.signal(&GO).await?;
    Ok(json!("booked"))
}

async fn book(flow: Flow, room: String) -> Ending {
    hold(&flow, &room).then(&SLOW, "k").undo_with(&REFUND).await?;
    flow.sleep(SECOND / 100).await?;
    Ok(json!("booked"))
}

async fn after_child(flow: Flow, form: String) -> Ending {
    if flow.timeout(SECOND, flow.child(&BOOK, "first", &"room".into())).await?.is_none() {
        if form == "control" {
            hold(&flow, "room").await?;
        } else {
            flow.undo_with(&RELEASE, "room", &ada());
            flow.call(&HOLD, "room", &ada()).await?;
        }
    }
    Ok(json!("booked"))
}

async fn late_hold(flow: Flow, room: String) -> Ending {
    flow.sleep(SECOND / 2).await?;
    Ok(json!(hold(&flow, &room).await?))
}

async fn beside_spawn(flow: Flow, form: String) -> Ending {
    let room = "room".to_owned();
    if form != "control" {
        flow.spawn(&LATE_HOLD, "other", &room).await?;
    }
    let own = flow.timeout(SECOND, hold(&flow, &room).then(&SLOW, "k").undo_with(&REFUND));
    if form == "control" {
        flow.join(own, flow.spawn(&LATE_HOLD, "other", &room)).await.0?;
    } else {
        own.await?;
    }
    flow.child(&LATE_HOLD, "other", &room).await
}

async fn fallback(flow: Flow, form: String) -> Ending {
    let (first, second) = (flow.call(&SHIP, "k", &"depot".into()).undo_with(&REFUND), hold(&flow, "room"));
    if first.await.is_err() {
        if form != "control" {
            flow.compensate().await?;
        }
        second.await?;
    }
    Ok(json!("booked"))
}

async fn item(flow: Flow, _: String) -> Ending {
    if flow.id().starts_with("first") {
        flow.sleep(3600 * SECOND).await?;
    }
    Ok(json!(1))
}

/// Starts a batch of children, gives it up at a signal, and starts it again.
async fn batch(flow: Flow, form: String) -> Ending {
    let (size, suffix) = form.split_once(' ').unwrap();
    let (flow, size) = (&flow, size.parse::<u32>().unwrap());
    let all = |round: &'static str, suffix: String| {
        flow.join_all((0..size).map(move |number| {
            let (id, input) = (format!("{round}-{number}"), format!("item-{number}{suffix}"));
            async move { flow.child(&ITEM, &id, &input).await }
        }))
    };
    flow.race(all("first", String::new()), flow.signal(&GO)).await;
    Ok(json!(all("second", suffix.into()).await.into_iter().filter(Result::is_ok).count()))
}

async fn ping(_: Flow, _: String) -> Ending {
    Ok(json!("pong"))
}

/// Charges for each pair of signals, until its time is up.
async fn orders(flow: Flow, form: String) -> Ending {
    let serve = async {
        loop {
            let (first, second) = match &*form {
                "bare" => (flow.signal(&GO).await, flow.signal(&GO).await),
                _ => flow.join(flow.signal(&GO), flow.signal(&GO)).await,
            };
            flow.accounted_for().call(&CHARGE, "k", &format!("{}+{}", first?, second?)).await?;
        }
    };
    flow.timeout::<()>(4 * SECOND, serve).await?;
    Ok(json!("closed"))
}

/// Starts a child that calls for help, if a booking is stuck.
async fn escalate(flow: Flow, form: String) -> Ending {
    let first = if form == "control" { flow.call(&HOLD, "room", &ada()) } else { hold(&flow, "room") };
    if flow.timeout(SECOND, first.then(&SLOW, "k")).await?.is_none() {
        flow.spawn(&PING, "help", &"page the operator".into()).await?;
    }
    Ok(json!("escalated"))
}
//NESTED
async fn nested(flow: Flow, form: String) -> Ending {
    let k = |n: &str| format!("{}-{n}", flow.id());
    let h = |n: &str| hold(&flow, &k(n));
    let long = || flow.sleep(1000 * SECOND);
    let t = || flow.sleep(SECOND);
    match &*form {
        "0" => _ = flow.race(flow.join(flow.join(h("a"), h("b")), long()), t()).await,
        "1" => _ = flow.race(flow.join(flow.retry(Retry::default(), || h("a")), long()), t()).await,
        "2" => _ = flow.race(flow.join(flow.timeout(5 * SECOND, h("a")), long()), t()).await,
        "3" => _ = flow.race(flow.join(Box::pin(flow.signal(&GO)), long()), t()).await,
        "4" => _ = flow.race(flow.join(flow.child(&PING, &k("c"), &ada()), long()), t()).await,
        "5" => { let mut f = h("a").then(&SLOW, "k").into_future(); flow.timeout(SECOND, &mut f).await?; }
        "6" => _ = flow.race(h("a").then(&SLOW, "k"), h("a")).await,
        "7" => { flow.timeout(SECOND, flow.child(&BOOK, &k("c"), &k("a"))).await?; }
        "8" => { let mut j = Box::pin(flow.join(h("a"), h("b").then(&SLOW, "k"))); flow.race(&mut j, t()).await; }
        "9" => { let c = h("b"); h("a").await?; flow.compensate().await?; _ = c.await; }
        "10" => _ = flow.race(flow.join(async { flow.signal(&GO).await }, long()), t()).await,
        "11" => _ = flow.timeout(SECOND, flow.retry(Retry::forever(), || flow.call(&SHIP, "k", &"never".into()))).await,
        "12" => _ = flow.timeout(SECOND, flow.retry(Retry::forever(), || h("a").then(&SHIP, "k"))).await,
        "13" => _ = flow.race(flow.join(flow.spawn(&PING, &k("c"), &ada()), long()), t()).await,
        "14" => _ = flow.race(flow.join(flow.send_signal(&NESTED, flow.id(), &GO, &7), long()), t()).await,
        "15" => _ = flow.race(flow.join(flow.race(flow.signal(&GO), long()), long()), t()).await,
        "16" => _ = flow.race(flow.join(flow.retry(Retry::default(), || h("a").then(&SHIP, "k")), async { flow.sleep(SECOND / 2).await?; flow.compensate().await }), t()).await,
        _ => { flow.timeout(SECOND, h("a").then(&SLOW, "k")).await?; flow.child(&PING, &k("c"), &ada()).await?; }
    }
    h("a").await?;
    let mut seen = vec![];
    loop {
        let n = flow.signal(&GO).await?;
        seen.push(n);
        h(&format!("s{n}")).await?;
        if n == 9 { return Ok(json!(seen)); }
    }
}
