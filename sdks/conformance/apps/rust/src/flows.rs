//! The workflow that interprets a script.

use std::{
    future::pending,
    pin::Pin,
    time::{Duration, UNIX_EPOCH},
};

use serde_json::{Value, json};
use tidewater::{
    Either, Elsewhere, FailedItem, Failure, Flow, Limit, Limiter, MapOptions, Question, Retry, Signal, View, Workflow,
};

use crate::{build, misbehave, parts, plain, read, text};

pub static SCRIPT: Workflow<Value, Value> = Workflow::new("flows", "script");
pub static NOTE: Signal<Value> = Signal::new("note");
pub static PROGRESS: View<Value> = View::new("progress");
pub static DO: Question<Value, Value> = Question::new("do");
pub static BLOCK: Question<Host, String> = Question::new("block");
pub static LINES: tidewater::Stream<Value> = tidewater::Stream::new("lines");
pub static SINGLE: Workflow<Value, Value> = Workflow::new("flows", "single");
pub static SERIAL: Workflow<Value, Value> = Workflow::new("flows", "serial");
pub static KEYS: Limiter = Limiter::new("flows", "keys", Limit::concurrency(1));

#[derive(PartialEq, serde::Serialize, serde::Deserialize, schemars::JsonSchema)]
pub struct Host {
    address: std::net::Ipv4Addr,
}

type Outcome = Result<Value, Failure>;

pub async fn script(flow: Flow, operation: Value) -> Outcome {
    run(&flow, &operation).await
}

pub async fn serial(flow: Flow, event: Value) -> Outcome {
    run(&flow, &event["script"]).await
}

fn describe_failed(failed: Vec<FailedItem>) -> Value {
    let code = |failure: &Failure| failure.data_of::<Value>("Declined").map(|data| data["code"].clone());
    failed.iter().map(|it| json!([it.index, it.failure.reason(), code(&it.failure)])).collect()
}

fn run<'a>(flow: &'a Flow, operation: &'a Value) -> Pin<Box<dyn Future<Output = Outcome> + 'a>> {
    Box::pin(interpret(flow, operation))
}

async fn interpret(flow: &Flow, operation: &Value) -> Outcome {
    Ok(match parts(operation) {
        ("quote", [value]) => value.clone(),
        ("seq", operations) => {
            let mut results = vec![];
            for operation in operations {
                results.push(run(flow, operation).await?);
            }
            results.into()
        }
        ("read", [wait]) => flow.publish(&PROGRESS, &run(flow, wait).await?).into(),
        ("first", [left, right]) => run(flow, &json!(["read", ["race", left, right]])).await?,
        ("limit", [wait]) => run(flow, &json!(["timeout", 1000, wait])).await?,
        ("traced", [wait]) => run(flow, wait).await?,
        ("join", [left, right]) => {
            let (left, right) = match (parts(left).0, parts(right).0) {
                ("signal", "signal") => flow.join(flow.signal(&NOTE), flow.signal(&NOTE)).await,
                ("signal", _) => flow.join(flow.signal(&NOTE), run(flow, &json!(["read", right]))).await,
                _ => flow.join(run(flow, &json!(["read", left])), run(flow, &json!(["read", right]))).await,
            };
            flow.publish(&PROGRESS, &json!([left.as_ref().ok(), right.as_ref().ok()]));
            json!([left?, right?])
        }
        ("all", operations) => {
            flow.join_all(operations.iter().map(|it| run(flow, it))).await.into_iter().collect::<Outcome>()?
        }
        ("race", [left, right]) => match flow.race(run(flow, left), run(flow, right)).await {
            Either::Left(result) | Either::Right(result) => result?,
        },
        ("timeout", [span, work]) => {
            flow.timeout(Duration::from_millis(read(span)), run(flow, work)).await?.unwrap_or(json!("timed out"))
        }
        ("abandon", [abandoned, awaited]) => {
            let never_ends = async {
                run(flow, abandoned).await.ok();
                pending().await
            };
            let (Either::Left(result) | Either::Right(result)) = flow.race(never_ends, run(flow, awaited)).await;
            result?
        }
        ("chain", [input, steps, attempts]) => chain(flow, input, read(steps), read(attempts)).await?,
        ("step" | "function", [which, name, amount]) => {
            flow.step(plain::named(text(which)), (read(name), read(amount))).await?
        }
        ("map", [what, items, concurrency]) => {
            let options = MapOptions::concurrency(read(concurrency));
            describe_failed(if what == "step" {
                let names = Vec::from_iter(read::<Vec<String>>(items).into_iter().map(|name| (name,)));
                flow.map(&plain::POST_ONE, &names, options).await?
            } else {
                flow.map(&SCRIPT, &read::<Vec<Value>>(items), options).await?
            })
        }
        ("count", [prefix, count, concurrency]) => {
            let mut keys = (0..3).cycle().map(|number| format!("{}-{number}", text(prefix)));
            let (key, items) = (|_: &Value| keys.next().expect("a cycle has no end"), vec![json!(1); read(count)]);
            let options = MapOptions::concurrency(read(concurrency));
            describe_failed(flow.map_by_key(&step::<Value>("store/add"), &items, key, options).await?)
        }
        ("unless-late", [work]) => run(flow, work)
            .await
            .or_else(|failure| failure.data_of("TimedOut").map(|()| json!("late")).ok_or(failure))?,
        ("unless-declined", [work]) => run(flow, work).await.or_else(plain::unless_declined)?,
        ("undo", [name, key, input]) => flow.undo_with(&step::<Value>(text(name)), text(key), input).into(),
        ("compensate", []) => flow.compensate().await?.into(),
        ("fail", [reason]) => return Err(Failure::new(text(reason))),
        ("catch", [work]) => run(flow, work).await.unwrap_or_else(|failure| describe(&failure)),
        ("sleep", [span]) => flow.sleep(Duration::from_millis(read(span))).await?.into(),
        ("signal", []) => flow.signal(&NOTE).await?,
        ("emit", [value]) => flow.emit(&LINES, value).into(),
        ("recite", [name]) => flow.step(&plain::RECITE, (read(name),)).await?.into(),
        ("answer", []) => {
            let asked = flow.question(&DO).await?;
            match run(flow, &asked.value).await {
                Ok(result) => asked.reply(&result).into(),
                Err(failure) if failure.is_cancelled() => return Err(failure),
                Err(failure) => asked.refuse(failure).into(),
            }
        }
        ("block-host", []) => {
            let asked = flow.question(&BLOCK).await?;
            let address = asked.value.address.to_string();
            asked.reply(&address).into()
        }
        ("child", [id, script]) => flow.child(&SCRIPT, id.as_str(), script).await?,
        ("join-child", [id, script]) => flow.joining().child(&SCRIPT, text(id), script).await?,
        ("spawn", [id, script]) => flow.spawn(&SCRIPT, id.as_str(), script).await?.into(),
        ("send-signal", [id, value]) => flow.send_signal(&SCRIPT, text(id), &NOTE, value).await?.into(),
        ("publish", [value]) => flow.publish(&PROGRESS, value).into(),
        ("permit", [key, work]) => {
            let _permit = flow.acquire(&KEYS, text(key)).await?;
            run(flow, work).await?
        }
        ("insist", [name, key]) => {
            let retry = Retry { longest_pause: Duration::from_millis(1), ..Retry::forever() };
            flow.retry(retry, || flow.call(&step::<Value>(text(name)), text(key), key)).await?
        }
        ("continue-as", [script]) => flow.continue_as(&SCRIPT, script).await?,
        ("shielded", [work]) => run(&flow.shielded(), work).await?,
        ("accounted-for", [work]) => run(&flow.accounted_for(), work).await?,
        ("label", [name, value]) => flow.label(text(name), text(value)).into(),
        ("id", []) => flow.id().into(),
        ("now", []) => json!(flow.now().await.duration_since(UNIX_EPOCH).expect("it is after 1970").as_millis()),
        ("random", []) => flow.random().await.into(),
        ("tell", [key, work]) => flow.call(&step::<Value>("store/ask"), text(key), &run(flow, work).await?).await?,
        ("patched", [new, old]) => run(flow, if flow.patched("change") { new } else { old }).await?,
        ("was-patched", [new, old]) => run(flow, if flow.was_patched("change") { new } else { old }).await?,
        ("retire-patch", [new]) => {
            flow.retire_patch("change");
            run(flow, new).await?
        }
        ("by-build", [scripts]) => run(flow, &scripts[build()]).await?,
        ("persist", [work]) => loop {
            if let Ok(output) = run(flow, work).await {
                break output;
            }
        },
        ("stray", []) => pending().await,
        (other, _) => misbehave(other),
    })
}

async fn chain(
    flow: &Flow,
    input: &Value,
    steps: Vec<(String, String, Option<String>)>,
    tries: Option<u32>,
) -> Outcome {
    let build = || {
        steps.iter().fold(flow.chain(input), |chain, (name, key, undo)| match undo {
            Some(undo) => chain.then(&step(name), key).undo_with(&step(undo)),
            None => chain.then(&step(name), key),
        })
    };
    let Some(attempts) = tries else { return build().await };
    flow.retry(Retry { attempts, first_pause: Duration::from_millis(1), ..Retry::default() }, build).await
}

/// Real code has its names in statics. A script brings its own, so they are leaked.
pub fn names(full_name: &str) -> (&'static str, &'static str) {
    full_name.to_owned().leak().split_once('/').expect("a name has its service")
}

pub fn step<Output: tidewater::Value>(full_name: &str) -> Elsewhere<Value, Output> {
    let (service, name) = names(full_name);
    Elsewhere::new(service, name)
}

fn describe(failure: &Failure) -> Value {
    let kinds = [
        (failure.is_retryable(), "retryable"),
        (failure.is_defect(), "defect"),
        (failure.is_cancelled(), "cancelled"),
        (failure.is_over_limit(), "over-limit"),
        (failure.is_killed(), "killed"),
    ];
    let kind = kinds.into_iter().find_map(|(is, kind)| is.then_some(kind)).unwrap_or("terminal");
    json!({"kind": kind, "reason": failure.reason(), "in_doubt": failure.is_in_doubt()})
}
