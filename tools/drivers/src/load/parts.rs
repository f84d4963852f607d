//! Several generators, on different machines, in one run.
//!
//! Each has its own gateway and uses only the ids that are charged there, so no latency spans two clocks. They keep
//! in step through the cluster itself, and need no other channel.

use std::{
    path::PathBuf,
    str::FromStr,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, ensure};
use http::StatusCode;

use super::Report;
use crate::client::{Call, Client};

const LONGEST_WAIT: Duration = Duration::from_secs(600);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Part {
    pub index: u32,
    pub of: u32,
}

impl FromStr for Part {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Part, Self::Err> {
        let parse = |(index, of): (&str, &str)| Some(Part { index: index.parse().ok()?, of: of.parse().ok()? });
        text.split_once('/')
            .and_then(parse)
            .filter(|part| part.index < part.of)
            .ok_or("write I/N, with I from 0 to N-1")
    }
}

impl Part {
    pub const WHOLE: Part = Part { index: 0, of: 1 };

    /// Returns once every part has come this far. Each leaves a car depot, named for the occasion, as its mark.
    pub async fn meet(self, client: &Client, occasion: &str) -> Result<()> {
        let mark = |index| format!("/v1/cars/{occasion}-{index}");
        let is_there = async |index| anyhow::Ok(client.insist(Call::get(mark(index))).await?.status == StatusCode::OK);
        ensure!(!is_there(self.index).await?, "this cluster has had a run of that name; choose another --run");
        client.insist(Call::put(mark(self.index), r#"{"capacity": 1, "price": 0}"#)).await?;
        let deadline = Instant::now() + LONGEST_WAIT;
        for index in 0..self.of {
            while !is_there(index).await? {
                ensure!(Instant::now() < deadline, "part {index} has not reached `{occasion}`; is it running?");
                tokio::time::sleep(Duration::from_millis(20)).await;
            }
        }
        Ok(())
    }
}

#[derive(Debug, clap::Args)]
pub struct MergeArgs {
    /// What each part of one run wrote with `load --json`
    #[arg(required = true)]
    reports: Vec<PathBuf>,
    /// Also write the merged report to this file
    #[arg(long)]
    json: Option<PathBuf>,
}

pub fn merge(args: MergeArgs) -> Result<()> {
    let read = |path: &PathBuf| {
        let read = || anyhow::Ok(serde_json::from_slice::<Report>(&std::fs::read(path)?)?);
        read().with_context(|| format!("cannot read the report {}", path.display()))
    };
    let mut merged = read(&args.reports[0])?;
    for path in &args.reports[1..] {
        let report = read(path)?;
        ensure!(report.recipe == merged.recipe, "{} is from another run, or had other options", path.display());
        merged.merge(report);
    }
    merged.parts.sort_unstable();
    let (parts, expected) = (&merged.parts, merged.recipe.parts);
    ensure!(parts.iter().copied().eq(0..expected), "give each of the {expected} parts once; these are {parts:?}");
    super::present(&merged, args.json.as_deref())
}
