//! The application under test: an order takes some stock, and then sends a parcel.

use std::{os::fd::IntoRawFd, process::ExitCode};

use axum::{
    Json, Router,
    extract::{Path, State as With},
    routing::{get, put},
};
use clap::Parser;
use tidewater::{
    Application, Client, Counter, Effect, Failure, Flow, Handler, NodeArgs, OperatorCommand, Outside, Progress, Table,
    Unclear, Until, Up, UpArgs, Workflow,
    http::{Api, Body, Ingress, Problem},
    run_node,
};

use crate::{
    poison,
    retries::{AMEND, ECHO, WISH, wish},
};

static TAKEN: Table<()> = Table::new("taken");
static TAKE: Handler<String, String> = Handler::new("stock", "take", |state, order| {
    state.put(&TAKEN, &order, &());
    if order.starts_with("gift-") && !state.take(&Counter::new("ribbons"), "red", 1, 1_000) {
        return Err(Failure::new("there is no ribbon left"));
    }
    Ok(order)
});
static SEND: Effect<String, String, String> = Effect::new("stock", "send", |_, _, receipt| Ok(receipt));
static ORDER: Workflow<String, String> = Workflow::new("orders", "order");

async fn order(flow: Flow, id: String) -> Result<String, Failure> {
    if id.starts_with("bad") {
        return Err(Failure::new(format!("there is no such thing as {id}")));
    }
    flow.chain(&id).then(&TAKE, &id).then(&SEND, &id).await
}

static RESHELVE: Handler<String, String> = Handler::new("returns", "reshelve", |state, order| {
    state.put(&TAKEN, &order, &());
    Ok(order)
});
static REFUND: Effect<String, String, String> = Effect::new("returns", "refund", |_, _, receipt| Ok(receipt));
static RETURN: Workflow<String, String> = Workflow::new("returns", "return");

async fn take_back(flow: Flow, id: String) -> Result<String, Failure> {
    flow.chain(&id).then(&TAKE, &id).then(&RESHELVE, &id).then(&REFUND, &id).await
}

/// A file beside the cluster's folder stands for a later build, installed there, that has one more service.
pub const HAS_RETURNS: &str = "has-returns";

fn has_returns() -> bool {
    let dir = std::env::args().skip_while(|word| word != "--dir").nth(1);
    dir.is_some_and(|dir| std::path::Path::new(&dir).with_file_name(HAS_RETURNS).exists())
}

struct Courier;

/// The courier remembers the call of an order named `NUMBER@LEDGER`, in that temporary folder.
fn entry_of(order: &str) -> Option<std::path::PathBuf> {
    order.split_once('@').map(|(number, ledger)| std::env::temp_dir().join(ledger).join(number))
}

impl Outside<String, String> for Courier {
    async fn call(&self, order: String) -> Result<String, Unclear> {
        assert_ne!(order, "explosive", "the courier's client has a bug");
        if order.starts_with("leaky") {
            (0..8).for_each(|_| std::mem::forget(std::fs::File::open("/dev/null")));
        }
        if order.starts_with("insatiable") {
            std::thread::spawn(|| {
                loop {
                    match std::fs::File::open("/dev/null") {
                        Ok(file) => std::mem::forget(file),
                        Err(_) => std::thread::sleep(std::time::Duration::from_millis(1)),
                    }
                }
            });
        }
        if order == "pooled" {
            // As if they were idle connections, which later calls would use.
            let files = std::iter::repeat_with(|| std::fs::File::open("/dev/null").unwrap().into_raw_fd());
            files.take_while(|&number| number < 460).for_each(drop);
        }
        entry_of(&order).into_iter().for_each(|entry| std::fs::write(entry, "").unwrap());
        Ok("sent".into())
    }

    async fn resolve(&self, order: String) -> Result<String, Unclear> {
        Ok(if entry_of(&order).is_some_and(|entry| entry.exists()) { "sent" } else { "resolved" }.into())
    }
}

fn routes(ingress: Ingress) -> Router {
    let wishes = Api::default()
        .workflow(&poison::STUNT)
        .workflow(&poison::WELCOME)
        .workflow(&ECHO)
        .workflow(&WISH)
        .signal(&WISH, &AMEND)
        .routes(ingress.clone());
    let own = Router::new().route("/orders/{id}", put(place)).route("/taken", get(taken)).route("/open", put(open));
    let own = own.route("/tally/{key}/{id}", put(crate::tally::route));
    own.route("/stream", put(stream)).route("/returns/{id}", put(give_back)).with_state(ingress.client).merge(wishes)
}

/// It reads the body of whoever asks.
async fn open(body: String) {
    _ = serde_json::from_str::<poison::Touchy>(&body);
}

/// It does so only as its answer is sent.
async fn stream(body: String) -> Body {
    Body::from_stream(futures_util::stream::once(async {
        open(body).await;
        Ok::<_, std::io::Error>("done")
    }))
}

async fn place(With(client): With<Client>, Path(id): Path<String>) -> Result<String, Problem> {
    assert_ne!(id, "cursed", "the route has a bug");
    match client.start(&ORDER, &id, &id, Until::Ended).await? {
        Progress::Ended { result: Ok(receipt), .. } => Ok(receipt),
        other => Err(Problem::bad_request(format!("{other:?}"))),
    }
}

async fn give_back(With(client): With<Client>, Path(id): Path<String>) -> Result<String, Problem> {
    match client.start(&RETURN, &id, &id, Until::Ended).await? {
        Progress::Ended { result: Ok(receipt), .. } => Ok(receipt),
        other => Err(Problem::bad_request(format!("{other:?}"))),
    }
}

async fn taken(With(client): With<Client>) -> Result<Json<Vec<String>>, Problem> {
    let (mut scan, mut orders) = (client.scan("stock", &TAKEN), vec![]);
    while let Some(page) = scan.next_page().await? {
        orders.extend(page.into_iter().map(|(order, ())| order));
    }
    orders.sort();
    Ok(Json(orders))
}

#[derive(Parser)]
enum Command {
    Up(UpArgs),
    Node(NodeArgs),
    Worker(tidewater::WorkerArgs),
    Check(tidewater::CheckArgs),
    #[command(flatten)]
    Operator(OperatorCommand),
}

pub fn main() -> ExitCode {
    let application = Application::new().workflow(&ORDER, order).handler(&TAKE).effect(&SEND, Courier);
    let application = poison::add_to(application.workflow(&WISH, wish).workflow(&ECHO, |_, input| async { Ok(input) }));
    let mut services = Vec::from(["orders", "stock"].map(|name| tidewater::ServicePlan {
        name: name.into(),
        shards: 2,
        nodes: 0,
        beside: None,
    }));
    let application = if has_returns() {
        services.insert(0, tidewater::ServicePlan { name: "returns".into(), shards: 3, nodes: 0, beside: None });
        application.workflow(&RETURN, take_back).handler(&RESHELVE).effect(&REFUND, Courier)
    } else {
        application
    };
    if std::env::var_os("SHOP_SERVICES_REVERSED").is_some() {
        services.reverse();
    }
    let done = match Command::parse() {
        Command::Up(mut args) => {
            // The tests on one host need work to stay unsaved for a while.
            args.flush_ms = args.flush_ms.or(args.config.is_none().then_some(8));
            Up::prepare(&args, &application, &services).and_then(Up::run)
        }
        Command::Node(args) => run_node(&args, application, routes),
        Command::Worker(args) => tidewater::run_worker(&args, &crate::tally::application()),
        Command::Check(args) => tidewater::run_check(&args, &application),
        Command::Operator(command) => command.run(&services),
    };
    done.map_or_else(|error| error.report(), |()| ExitCode::SUCCESS)
}
