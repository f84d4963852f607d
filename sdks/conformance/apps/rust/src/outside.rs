//! The effects, and the way to the driver's mock of an external system.

use std::{
    env,
    io::{self, BufReader, Write},
    net::TcpStream,
    time::Duration,
};

use serde_json::{Value, json};
use tidewater::{Application, Effect, Failure, Handler, Idempotent, Limit, Outside, State, Table, Unclear};

static RECEIPTS: Table<Value> = Table::new("receipts");

pub static RECEIPT: Handler<String, Value> =
    Handler::new("bank", "receipt", |state, key| Ok(state.get(&RECEIPTS, &key).into()));

static SEND_SLOWLY: Effect<Value, Value, Value> = Effect::new("bank", "send-slowly", |_, _, answer| accepted(answer));

pub fn add_to(application: Application) -> Application {
    application
        .handler(&RECEIPT)
        .effect(&Effect::new("bank", "charge", record), Bank(None))
        .effect(&Effect::new("bank", "charge-briefly", record), Bank(Some(Duration::from_millis(500))))
        .idempotent_effect(&Effect::new("bank", "send", |_, _, answer| accepted(answer)), Mailer(Some(3)))
        .idempotent_effect(&Effect::new("bank", "send-for-ever", |_, _, answer| accepted(answer)), Mailer(None))
        .idempotent_effect(&SEND_SLOWLY, Mailer(None))
        .limit_step(&SEND_SLOWLY, Limit::rate(2, Duration::from_millis(200)))
}

fn record(state: &mut State, _: Value, answer: Value) -> Result<Value, Failure> {
    state.put(&RECEIPTS, state.key(), &answer);
    accepted(answer).map_err(Failure::keeping_writes)
}

pub fn accepted(answer: Value) -> Result<Value, Failure> {
    match answer.as_str() {
        Some("busy") => Err(Failure::retryable("busy")),
        Some("spent") => Err(Failure::retryable("spent").with_new_key()),
        Some(reason @ ("declined" | "closed")) => Err(Failure::new(reason)),
        _ => Ok(answer),
    }
}

pub fn request(message: Value) -> io::Result<Value> {
    let port: u16 = env::var("OUTSIDE_PORT").ok().and_then(|it| it.parse().ok()).expect("the driver names its port");
    let mut stream = TcpStream::connect(("127.0.0.1", port))?;
    stream.write_all(format!("{message}\n").as_bytes())?;
    Ok(serde_json::from_reader(BufReader::new(stream))?)
}

async fn call(message: Value) -> Result<Value, Unclear> {
    tokio::task::spawn_blocking(|| request(message)).await.map_err(Unclear::because)?.map_err(Unclear::because)
}

struct Bank(Option<Duration>);

impl Outside<Value, Value> for Bank {
    async fn call(&self, name: Value) -> Result<Value, Unclear> {
        call(json!(["charge", name, null])).await
    }

    async fn resolve(&self, name: Value) -> Result<Value, Unclear> {
        call(json!(["resolve", name, null])).await
    }

    fn time_limit(&self) -> Option<Duration> {
        self.0
    }
}

struct Mailer(Option<u32>);

impl Idempotent<Value, Value> for Mailer {
    async fn call(&self, key: String, name: Value) -> Result<Value, Unclear> {
        call(json!(["send", name, key])).await
    }

    fn attempts(&self) -> Option<u32> {
        self.0
    }
}
