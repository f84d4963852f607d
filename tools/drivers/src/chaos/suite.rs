//! Runs many schedules, each in a process of its own, so that some can have their own namespaces and none delays
//! another's faults.

use std::{path::Path, process::Command, time::Duration};

use anyhow::{Result, bail};
use clap::ValueEnum;
use futures_util::{StreamExt, TryStreamExt, stream};
use rustix::process::Signal;

use super::{ChaosArgs, Sandbox, Schedule};
use crate::{
    options,
    process::{self, Guarded},
};

pub async fn run(args: &ChaosArgs) -> Result<()> {
    let mut schedules = if args.schedules.is_empty() { Schedule::value_variants() } else { &args.schedules }.to_vec();
    let asked = schedules.len();
    if schedules.iter().any(|schedule| schedule.needs_sandbox())
        && let Err(why) = Sandbox::probe()
    {
        for schedule in schedules.extract_if(.., |schedule| schedule.needs_sandbox()) {
            println!("SKIPPED {schedule:<21} needs unshare, ip and nft, and leave to make namespaces: {why:#}");
        }
    }
    let mut temporary = tempfile::Builder::new().prefix("skylark-chaos-").tempdir()?;
    let out = args.out.clone().unwrap_or_else(|| temporary.path().into());
    let jobs = args.jobs.map_or((options::cores() / 4).clamp(1, 4), usize::from);
    let runs = stream::iter(&schedules).map(|&schedule| run_one(args, schedule, &out)).buffer_unordered(jobs);
    let failed: Vec<_> = runs.try_collect::<Vec<_>>().await?.into_iter().flatten().collect();

    println!("{} passed, {} failed, {} skipped", schedules.len() - failed.len(), failed.len(), asked - schedules.len());
    if !failed.is_empty() {
        temporary.disable_cleanup(args.out.is_none());
        bail!("{} failed; records and logs are in {}", failed.join(", "), out.display());
    }
    Ok(())
}

/// Gives the schedule's name if it failed.
async fn run_one(args: &ChaosArgs, schedule: Schedule, out: &Path) -> Result<Option<String>> {
    let program = std::env::current_exe()?;
    let mut command = if schedule.needs_sandbox() { Sandbox::command(program) } else { Command::new(program) };
    command.args(["chaos", "--play", &schedule.to_string()]);
    command.args(["--rate", &args.rate.to_string(), "--flush-ms", &args.flush_ms.to_string()]);
    command.arg("--out").arg(out).arg("--scratch").arg(args.scratch.path());
    process::end_with_this_process(&mut command);
    let mut player = Guarded::new(command.spawn()?, Signal::TERM);
    while !player.has_exited() {
        tokio::time::sleep(Duration::from_millis(50)).await;
    }
    Ok((!player.child.wait()?.success()).then(|| schedule.to_string()))
}
