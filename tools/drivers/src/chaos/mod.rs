//! `skylark chaos`: faults on real processes under load. What the clients and the gateway saw goes into a record, and
//! the verdict is reached from that file alone.

mod crowd;
mod sandbox;
mod schedules;
mod stage;
mod suite;
mod trial;
mod witness;

use std::{
    fs,
    net::SocketAddr,
    num::NonZeroU32,
    path::{Path, PathBuf},
    process::Command,
    time::{Duration, Instant},
};

use anyhow::{Result, ensure};

pub use self::{sandbox::Sandbox, schedules::empty_disk};
use self::{schedules::Schedule, stage::Stage, trial::Trial};
use super::{
    check::{
        judge,
        record::{Header, Record},
    },
    local_cluster::{LocalCluster, Scratch, flush_that_loses_work},
    options,
    process::run_tool,
    target::Target,
};

/// A payment leader's death leaves about one flush of charges in doubt. That may be 1% of a run, so a run must be long.
const SHORTEST_RUN: Duration = Duration::from_secs(10);

#[derive(Debug, clap::Args)]
pub struct ChaosArgs {
    /// The schedules to run, each on a fresh cluster [default: all]
    #[arg(conflicts_with_all = ["check", "attach"])]
    schedules: Vec<Schedule>,
    /// Checkouts a second. Each comes with resends and reads
    #[arg(long, default_value_t = 150.0, value_parser = options::rate)]
    rate: f64,
    /// How long a flush takes. Schedules that are meant to lose work raise it until there is some to lose
    #[arg(long, default_value_t = 8)]
    flush_ms: u64,
    /// Schedules to run at once [default: one for each four cores, up to four]
    #[arg(long)]
    jobs: Option<std::num::NonZeroUsize>,
    /// Keep the records here, and the nodes' logs of each run that fails [default: kept only after a failure]
    #[arg(long, value_name = "DIR")]
    out: Option<PathBuf>,
    #[command(flatten)]
    scratch: Scratch,
    /// Only judge this record of an earlier run
    #[arg(long, value_name = "FILE", conflicts_with = "attach")]
    check: Option<PathBuf>,
    /// Only be the clients, of the cluster in this folder, while you bring about the faults
    #[arg(long, value_name = "DIR", requires = "out", help_heading = "On real machines")]
    attach: Option<PathBuf>,
    /// How long clients keep arriving. Mend every fault by then
    #[arg(long, default_value = "60", value_parser = options::seconds, help_heading = "On real machines")]
    seconds: Duration,
    /// Be the gateway, at the address that the cluster was given with --gateway
    #[arg(long, requires = "attach", help_heading = "On real machines")]
    gateway_listen: Option<SocketAddr>,
    /// Share the gateway of a running `load --part 0/N` on this host, which logs to this file
    #[arg(long, requires = "attach", conflicts_with = "gateway_listen", help_heading = "On real machines")]
    gateway_log: Option<PathBuf>,
    /// How many gateways the cluster has. These clients use only ids that are charged at the first
    #[arg(long, default_value = "1", requires = "attach", help_heading = "On real machines")]
    gateways: NonZeroU32,
    /// Fail unless some checkout was rolled back
    #[arg(long, requires = "attach", help_heading = "On real machines")]
    loses_work: bool,
    /// Run one schedule in this very process. This is how a suite runs each of its own.
    #[arg(long, hide = true, requires = "out")]
    play: Option<Schedule>,
}

pub async fn chaos(args: ChaosArgs) -> Result<()> {
    args.out.iter().try_for_each(fs::create_dir_all)?;
    match (&args.check, &args.attach, args.play, &args.out) {
        (Some(record), ..) => pronounce(record),
        (_, Some(dir), _, Some(out)) => attend(&args, dir, out).await,
        (_, _, Some(schedule), Some(out)) => play(&args, schedule, out).await,
        _ => suite::run(&args).await,
    }
}

async fn play(args: &ChaosArgs, schedule: Schedule, out: &Path) -> Result<()> {
    let sandbox = schedule.needs_sandbox().then(Sandbox::enter).transpose()?;
    let least_flush = if schedule.loses_work() { flush_that_loses_work(args.rate * trial::HOT_SHARE) } else { 0 };
    let flush_ms = args.flush_ms.max(least_flush);
    let arguments = format!("{} --flush-ms {flush_ms}", schedule.layout());
    let cluster = LocalCluster::start(&args.scratch.path(), &arguments.split(' ').collect::<Vec<_>>()).await?;
    let mut stage = Stage { trial: Trial::begin(&cluster.target, args.rate, 1).await?, cluster };

    let earliest_end = Instant::now() + SHORTEST_RUN;
    tokio::join!(stage.trial.expect_service(), stage.wait(2.0));
    let played = schedule.play(&mut stage, sandbox.as_ref()).await;
    if played.is_ok() {
        tokio::join!(stage.trial.expect_service(), tokio::time::sleep_until(earliest_end.into()));
        stage.trial.end().await;
    }
    stage.note_exits();

    let (loses_work, harms_gateway) = (schedule.loses_work(), schedule.harms_gateway());
    let header = Header { loses_work, harms_gateway, ..header(&schedule.to_string(), &stage.trial, flush_ms) };
    let verdict = save(header, &stage.trial, out).and_then(|record| pronounce(&record));
    let result = played.and(verdict);
    if result.is_err() {
        run_tool(Command::new("cp").arg("-R").arg(stage.cluster.logs()).arg(out.join(format!("{schedule}-logs"))))?;
    }
    result
}

/// Stands by a cluster that somebody else harms.
async fn attend(args: &ChaosArgs, dir: &Path, out: &Path) -> Result<()> {
    let target = match &args.gateway_log {
        Some(log) => Target::sharing_gateway(dir, log)?,
        None => Target::attach(dir, args.gateway_listen)?,
    };
    let mut trial = Trial::begin(&target, args.rate, args.gateways.get()).await?;
    eprintln!("Clients are arriving for {:?}.", args.seconds);
    tokio::time::sleep(args.seconds).await;
    trial.end().await;
    let header = Header { loses_work: args.loses_work, ..header("attached", &trial, args.flush_ms) };
    pronounce(&save(header, &trial, out)?)
}

fn header(schedule: &str, trial: &Trial, flush_ms: u64) -> Header {
    let recipe = trial.witness.workload.recipe.clone();
    Header { schedule: schedule.into(), recipe, flush_micros: 1000 * flush_ms, loses_work: false, harms_gateway: false }
}

fn save(header: Header, trial: &Trial, out: &Path) -> Result<PathBuf> {
    let path = out.join(format!("{}.jsonl", header.schedule));
    Record { header, events: trial.witness.take_events() }.write(&path)?;
    Ok(path)
}

fn pronounce(path: &Path) -> Result<()> {
    let record = Record::read(path)?;
    let judgement = judge(&record);
    let (schedule, verdict) = (&record.header.schedule, &judgement.verdict);
    match verdict.is_clean() {
        true => println!("ok      {schedule:<21} {judgement}"),
        false => print!("FAILED  {schedule:<21} {judgement}\n{verdict}"),
    }
    ensure!(verdict.is_clean(), "a promise was broken; the record is {}", path.display());
    Ok(())
}
