//! Sends one kind of request many times, checks the answers, and prints their latencies as JSON.

use std::{
    cell::{Cell, RefCell},
    path::PathBuf,
    time::{Duration, Instant},
};

use anyhow::{Result, ensure};
use futures_util::future::try_join_all;
use serde::Deserialize;
use serde_json::{Value, json};
use skylark_drivers::client::{Call, Client};

use crate::prose::prose;

/// In the path and the body, `{i}` stands for the request's number, and `{text}` for `text_bytes` of prose.
#[derive(Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Job {
    /// Its `cluster.json`.
    cluster: PathBuf,
    path: String,
    /// With none, the request is a GET.
    body: Option<String>,
    text_bytes: usize,
    count: u64,
    clients: u64,
    /// Requests a second, each timed from when it was due. With none, a client sends as soon as it has an answer.
    rate: Option<f64>,
    /// No more is sent once this file exists.
    stop_file: Option<PathBuf>,
    /// A request that gets 202 is sent again.
    until_ended: bool,
    /// What each answer's `output` must be.
    output: Option<u64>,
}

#[derive(Default)]
struct Tally {
    milliseconds: Vec<f64>,
    largest_output: u64,
}

pub fn run(job: &Job) -> Result<()> {
    let client = Client::new(&serde_json::from_slice(&std::fs::read(&job.cluster)?)?)?;
    let (next, tally, began) = (Cell::new(0), RefCell::new(Tally::default()), Instant::now());
    let send_in_turn = async || loop {
        let number = next.replace(next.get() + 1);
        if number >= job.count || job.stop_file.as_ref().is_some_and(|file| file.exists()) {
            return anyhow::Ok(());
        }
        let call = job.call(number);
        let due = job.rate.map_or_else(Instant::now, |rate| began + Duration::from_secs_f64(number as f64 / rate));
        if job.rate.is_some() {
            tokio::time::sleep_until(due.into()).await;
        }
        let output = job.send(&client, call).await?;
        let tally = &mut *tally.borrow_mut();
        tally.milliseconds.push(due.elapsed().as_secs_f64() * 1e3);
        tally.largest_output = tally.largest_output.max(output.unwrap_or(0));
    };
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    runtime.block_on(try_join_all((0..job.clients).map(|_| send_in_turn())))?;

    let Tally { mut milliseconds, largest_output } = tally.take();
    milliseconds.sort_by(f64::total_cmp);
    let at = |share: f64| milliseconds.get((milliseconds.len() as f64 * share) as usize);
    let (done, seconds) = (milliseconds.len(), began.elapsed().as_secs_f64());
    let report =
        json!({"done": done, "seconds": seconds, "p50": at(0.5), "p99": at(0.99), "largest_output": largest_output});
    println!("{report}");
    Ok(())
}

impl Job {
    fn call(&self, number: u64) -> Call {
        let fill = |pattern: &str| pattern.replace("{i}", &number.to_string());
        match &self.body {
            Some(body) => Call::put(fill(&self.path), fill(body).replace("{text}", &prose(number, self.text_bytes))),
            None => Call::get(fill(&self.path)),
        }
    }

    /// Gives the answer's output, if it has one.
    async fn send(&self, client: &Client, call: Call) -> Result<Option<u64>> {
        let mut answer = client.insist(call.clone()).await?;
        while self.until_ended && answer.status == 202 {
            answer = client.insist(call.clone()).await?;
        }
        let body: Value = answer.json()?;
        let output = body.as_u64().or(body["output"].as_u64()).or(body["value"].as_u64());
        ensure!(self.output.is_none() || output == self.output, "{} was answered with {body}", self.path);
        Ok(output)
    }
}
