//! Has one call for each stream emit items at a fixed rate, and follows every stream by Server-Sent Events.

use std::{
    convert::Infallible,
    path::Path,
    time::{Duration, SystemTime, UNIX_EPOCH},
};

use anyhow::{Context, Result, ensure};
use futures_util::{StreamExt, TryStreamExt, future::try_join_all, stream};
use hdrhistogram::Histogram;
use tidewater::{Application, Failure, Flow, HttpClient, PlainStep, Program, Stream, Workflow, emit};
use tokio::time::{Instant, sleep_until};

/// When to begin, in microseconds since 1970; the items of a second; and how many in all.
type Plan = (u64, u32, u32);

static TALK: Workflow<Plan, ()> = Workflow::new("talks", "talk");
static SPEAK: PlainStep<Plan, ()> = PlainStep::new("model", "speak").with_time_limit(Duration::from_secs(3_600));
/// Each item has its number, and when it was emitted.
static WORDS: Stream<(u32, u64)> = Stream::new("words");

/// Items are not timed until every call is under way.
const WARM_UP_SECONDS: u32 = 2;
const STREAMS_OF_A_CONNECTION: usize = 500;
/// A second. An instance has one thread, which this keeps under half busy.
const ITEMS_OF_AN_INSTANCE: u32 = 20_000;
const RETRY: Duration = Duration::from_millis(500);

fn now() -> u64 {
    SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default().as_micros() as u64
}

async fn speak(begins: u64, rate: u32, items: u32) -> Result<(), Infallible> {
    let first = Instant::now() + Duration::from_micros(begins.saturating_sub(now()));
    for number in 0..items {
        sleep_until(first + Duration::from_secs(number.into()) / rate).await;
        emit(&WORDS, &(number, now()));
    }
    Ok(())
}

async fn talk(flow: Flow, plan: Plan) -> Result<(), Failure> {
    flow.sleep(
        Duration::from_micros(plan.0).saturating_sub(flow.now().await.duration_since(UNIX_EPOCH).unwrap_or_default()),
    )
    .await?;
    flow.step(&SPEAK, plan).await
}

pub fn add_to(application: Application) -> Application {
    application.workflow(&TALK, talk).step(&SPEAK, speak)
}

pub fn expose(program: Program) -> Program {
    program.expose(&TALK).expose_stream(&TALK, &WORDS)
}

#[derive(clap::Args)]
pub struct Arguments {
    #[arg(long, default_value_t = 1_000, value_parser = clap::value_parser!(u32).range(1..))]
    streams: u32,
    /// Items a second, in each stream
    #[arg(long, default_value_t = 50, value_parser = clap::value_parser!(u32).range(1..))]
    rate: u32,
    #[arg(long, default_value_t = 10)]
    seconds: u32,
    /// Instances of the workflow's service and of the call's [default: one for each 20,000 items a second]
    #[arg(long, value_parser = clap::value_parser!(u32).range(1..))]
    shards: Option<u32>,
}

impl Arguments {
    pub fn instances(&self) -> u32 {
        self.shards.unwrap_or(self.streams.saturating_mul(self.rate).div_ceil(ITEMS_OF_AN_INSTANCE))
    }
}

#[derive(serde::Deserialize)]
struct Listed {
    ingress: Vec<String>,
}

pub async fn measure(cluster: &Path, Arguments { streams, rate, seconds, .. }: Arguments) -> Result<()> {
    let (client, items) = (HttpClient::new(cluster)?, rate * (seconds + WARM_UP_SECONDS));
    let Listed { ingress } = serde_json::from_slice(&std::fs::read(cluster.join("cluster.json"))?)?;
    // The calls begin within one second, once all runs have their readers.
    let begins = now() + 2_000_000 + 500 * u64::from(streams);
    let start = async |number: u32| {
        let id = number.to_string();
        client.start(&TALK, &id, &(begins + fastrand::u64(..1_000_000), rate, items)).await?;
        let token = client.stream_token(&TALK, &id, Duration::from_secs(3_600)).await?;
        anyhow::Ok(format!("/v1/workflows/talks/talk/{id}/streams/words?token={token}"))
    };
    let paths: Vec<_> = stream::iter(0..streams).map(start).buffer_unordered(256).try_collect().await?;

    let mut openings = vec![];
    for (paths, ingress) in
        paths.chunks(STREAMS_OF_A_CONNECTION.min(paths.len().div_ceil(3))).zip(ingress.iter().cycle())
    {
        let connection = reqwest::Client::builder().http2_prior_knowledge().no_proxy().build()?;
        let urls = Vec::from_iter(paths.iter().map(|path| format!("{ingress}{path}")));
        openings.push(async move {
            let mut readers = vec![];
            for url in urls {
                let response = connection.get(&url).send().await?.error_for_status()?;
                readers.push(tokio::spawn(read((connection.clone(), url, response), (rate * WARM_UP_SECONDS, items))));
            }
            anyhow::Ok(readers)
        });
    }
    let readers = try_join_all(openings).await?;
    ensure!(now() < begins, "the calls began before all streams had their readers; try fewer --streams");
    let (mut waits, mut reconnections) = (Histogram::new(3)?, 0);
    for reader in readers.into_iter().flatten() {
        let reading = reader.await??;
        reading.waits.into_iter().try_for_each(|wait| waits.record(wait))?;
        reconnections += reading.reconnections;
    }
    println!("{streams} streams of {rate} items a second, all read once and in order: {}", crate::describe(&waits));
    println!("readers reconnected {reconnections} times");
    Ok(())
}

struct Reading {
    /// Of the items that are timed, in microseconds.
    waits: Vec<u64>,
    reconnections: u32,
}

/// As a browser does, it reconnects if a busy ingress ends the body early.
async fn read(
    (connection, url, mut response): (reqwest::Client, String, reqwest::Response),
    (untimed, items): (u32, u32),
) -> Result<Reading> {
    let mut waits = Vec::with_capacity(items as usize);
    let (mut next, mut unread, mut last_id, mut reconnections) = (0, vec![], vec![], 0);
    while last_id != b"end" {
        let Some(piece) = response.chunk().await? else {
            tokio::time::sleep(RETRY).await;
            response = connection.get(&url).header("Last-Event-ID", &last_id[..]).send().await?.error_for_status()?;
            reconnections += 1;
            continue;
        };
        unread.extend_from_slice(&piece);
        let (whole, arrived) = (unread.windows(2).rposition(|two| two == b"\n\n").map_or(0, |end| end + 2), now());
        for line in unread[..whole].split(|&byte| byte == b'\n') {
            if let Some(id) = line.strip_prefix(b"id: ") {
                id.clone_into(&mut last_id);
            } else if let Some(item) = line.strip_prefix(b"data: ").filter(|_| last_id != b"end") {
                let (number, emitted): (u32, u64) = serde_json::from_slice(item).context("a try was aborted")?;
                ensure!(number == next, "item {number} came in the place of {next}");
                next += 1;
                if number >= untimed {
                    waits.push(arrived.saturating_sub(emitted));
                }
            }
        }
        unread.drain(..whole);
    }
    ensure!(next == items, "a stream ended after {next} of its {items} items");
    Ok(Reading { waits, reconnections })
}
