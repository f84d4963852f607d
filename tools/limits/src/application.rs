//! One workflow of many shapes. Each shape returns a number that its client can predict.

use std::{
    hash::{BuildHasher, BuildHasherDefault, DefaultHasher},
    time::{Duration, UNIX_EPOCH},
};

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};
use tidewater::{
    Application, Effect, Failure, Flow, Handler, Idempotent, Program, Signal, Table, Unclear, View, Workflow,
};

use crate::prose::prose;

#[derive(PartialEq, Serialize, Deserialize, JsonSchema)]
#[serde(tag = "shape", rename_all = "kebab-case")]
enum Shape {
    /// Adds one to the key's total, or to a total of the run's own.
    OneStep {
        key: Option<String>,
    },
    /// Awaits children that each sleep, or else take one step.
    Children {
        count: u64,
        sleep_ms: Option<u64>,
    },
    Sleep {
        ms: u64,
    },
    /// Takes one step at this time, and returns how many milliseconds late it woke.
    Alarm {
        at_ms: u64,
    },
    /// Gives a model the last `window` bytes of all that it has said, again and again.
    Agent {
        calls: u64,
        answer_bytes: usize,
        window: usize,
        call_ms: u64,
    },
    Save {
        text: String,
    },
    /// Stays in memory, since it wakes twice a second, until it is signalled.
    Live,
    /// Leaves memory until it is signalled.
    Asleep,
}

#[derive(PartialEq, Serialize, Deserialize)]
struct Prompt {
    context: String,
    answer_bytes: usize,
    call_ms: u64,
}

static TOTALS: Table<u64> = Table::new("totals");
static TEXTS: Table<String> = Table::new("texts");

static ADD: Handler<(), u64> = Handler::new("store", "add", |state, ()| {
    let key = state.key().to_owned();
    let total = state.get(&TOTALS, &key).unwrap_or(0) + 1;
    state.put(&TOTALS, &key, &total);
    Ok(1)
});
static TOTAL: Handler<String, u64> =
    Handler::new("store", "total", |state, key| Ok(state.get(&TOTALS, &key).unwrap_or(0)));
static SAVE: Handler<String, u64> = Handler::new("store", "save", |state, text| {
    let key = state.key().to_owned();
    state.put(&TEXTS, &key, &text);
    Ok(text.len() as u64)
});
static ASK: Effect<Prompt, String, String> = Effect::new("model", "ask", |_, _, answer| Ok(answer));

static RUN: Workflow<Shape, u64> = Workflow::new("runs", "shape");
static GO_ON: Signal<u64> = Signal::new("go-on");
static STAGE: View<u64> = View::new("stage");

struct Model;

impl Idempotent<Prompt, String> for Model {
    async fn call(&self, key: String, prompt: Prompt) -> Result<String, Unclear> {
        if prompt.call_ms > 0 {
            tokio::time::sleep(Duration::from_millis(prompt.call_ms)).await;
        }
        Ok(prose(seed_of(&key), prompt.answer_bytes))
    }
}

fn seed_of(text: &str) -> u64 {
    BuildHasherDefault::<DefaultHasher>::default().hash_one(text)
}

async fn run(flow: Flow, shape: Shape) -> Result<u64, Failure> {
    let id = flow.id().to_owned();
    match shape {
        Shape::OneStep { key } => flow.call(&ADD, &key.unwrap_or(id), &()).await,
        Shape::Children { count, sleep_ms } => {
            let child = sleep_ms.map_or(Shape::OneStep { key: None }, |ms| Shape::Sleep { ms });
            let ids = Vec::from_iter((0..count).map(|number| format!("{id}.{number}")));
            flow.join_all(ids.iter().map(|id| flow.child(&RUN, id, &child))).await.into_iter().sum()
        }
        Shape::Sleep { ms } => flow.sleep(Duration::from_millis(ms)).await.map(|()| 1),
        Shape::Alarm { at_ms } => {
            let due = UNIX_EPOCH + Duration::from_millis(at_ms);
            flow.sleep_until(due).await?;
            let late = flow.now().await.duration_since(due).unwrap_or_default();
            flow.call(&ADD, &id, &()).await.map(|_| late.as_millis() as u64)
        }
        Shape::Agent { calls, answer_bytes, window, call_ms } => {
            let mut said = prose(seed_of(&id), answer_bytes);
            for _ in 0..calls {
                let context = said[said.len().saturating_sub(window)..].to_owned();
                said += &flow.call(&ASK, &id, &Prompt { context, answer_bytes, call_ms }).await?;
            }
            Ok(said.len() as u64)
        }
        Shape::Save { text } => flow.call(&SAVE, &id, &text).await,
        Shape::Live => {
            flow.publish(&STAGE, &1);
            loop {
                if let Some(value) = flow.timeout(Duration::from_millis(500), flow.signal(&GO_ON)).await? {
                    return Ok(value);
                }
            }
        }
        Shape::Asleep => {
            flow.publish(&STAGE, &1);
            flow.signal(&GO_ON).await
        }
    }
}

pub fn program() -> Program {
    let application = Application::new().workflow(&RUN, run).idempotent_effect(&ASK, Model);
    let program = Program::new(application.handler(&ADD).handler(&TOTAL).handler(&SAVE));
    program.expose(&RUN).expose_signal(&RUN, &GO_ON).expose_view(&RUN, &STAGE).expose_query(&TOTAL)
}
