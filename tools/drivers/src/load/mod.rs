//! `skylark load`: open-loop traffic, timed from when each request was due, or a closed loop, with every answer checked.

mod counters;
mod disturbances;
mod follow_ups;
mod intervals;
mod latency;
mod pacer;
mod parts;
mod report;
mod retries;
mod routes;
mod run;
mod sender;
mod stages;
mod timetable;
mod usage;

use std::{
    io::Write,
    net::SocketAddr,
    path::{Path, PathBuf},
    time::Duration,
};

use anyhow::{Result, ensure};
pub use counters::{COORDINATOR, Counted};
pub use latency::Percentiles;
pub use parts::{MergeArgs, Part, merge};
pub use report::{BUCKET, Bucket, Report, Split};
pub use retries::Retries;
pub use run::{Plan, Run};
pub use timetable::Surge;

use super::{
    options::{self, write_json},
    target::Target,
    workload::{Mix, Recipe},
};

const USUAL_RATE: f64 = 1_000.0;
/// A closed loop sets aside about 40 bytes for each checkout that it may send, so a long one has room for a lower rate.
const CLOSED_LOOP_RATE: f64 = 300_000.0;
const CLOSED_LOOP_CHECKOUTS: f64 = 50e6;

#[derive(Debug, clap::Args)]
pub struct LoadArgs {
    /// The folder of a running cluster, or any folder with a copy of its cluster.json
    #[arg(long)]
    dir: PathBuf,
    /// Checkouts a second, all parts together [default: 1000]
    #[arg(long, value_parser = options::rate)]
    rate: Option<f64>,
    /// A closed loop: this many clients each send a checkout as soon as their last has ended, which saturates a
    /// cluster without overloading it. --rate is then the most that the run has room for: by default 300,000, and
    /// 50 million in all
    #[arg(long, value_name = "CLIENTS", conflicts_with_all = ["surge", "bursts", "part"])]
    in_flight: Option<std::num::NonZeroUsize>,
    /// How long to measure
    #[arg(long, default_value = "10", value_parser = options::seconds)]
    seconds: Duration,
    /// Seconds of the same load beforehand, which are checked but not measured
    #[arg(long, default_value = "2", value_parser = options::seconds)]
    warm_up: Duration,
    /// Another rate for some seconds after the warm-up: a burst, or an overload. It may be given several times
    #[arg(long, value_name = "RATE@FROM..UNTIL")]
    surge: Vec<Surge>,
    /// In every 10 s, send twice the rate for one second, and four times the rate for a quarter of one
    #[arg(long)]
    bursts: bool,
    /// Also give figures for each interval of this many seconds
    #[arg(long, default_value_t = intervals::MINUTE.as_secs(), value_parser = clap::value_parser!(u64).range(1..=86_400))]
    interval: u64,
    /// Sending threads [default: one for each 10,000 checkouts a second, on all cores but one at most]
    #[arg(long)]
    threads: Option<std::num::NonZeroUsize>,
    /// Send each checkout to the ingress that leads its shard, instead of to any
    #[arg(long)]
    owner_ingress: bool,
    /// The share of clients that also retry their checkout, or read its outcome, its stock or their points
    #[arg(long, default_value_t = run::FOLLOW_UP_SHARE, value_parser = options::share)]
    #[arg(default_value_if("gentle", "true", "0"))]
    follow_up_share: f64,
    /// Send over HTTP/1.1, with a connection for each request under way, instead of HTTP/2
    #[arg(long)]
    http1: bool,
    /// Check answers and charges, but do not read the books, which takes far longer than a short run does
    #[arg(long)]
    answers_only: bool,
    /// Also write the full report, with its time series, to this file
    #[arg(long)]
    json: Option<PathBuf>,
    /// End with the main figures on one line
    #[arg(long)]
    summary: bool,
    /// The log of a `skylark gateway` on this host, if the cluster was given that with --gateway
    #[arg(long, value_name = "FILE", conflicts_with = "gateway_listen")]
    gateway_log: Option<PathBuf>,
    #[command(flatten)]
    retries: Retries,
    #[command(flatten, next_help_heading = "Orders")]
    mix: Mix,
    /// Be the gateway, at this address. Start the cluster with --gateway URL,URL,... in the order of the parts
    #[arg(long, help_heading = "Several generators")]
    gateway_listen: Option<SocketAddr>,
    /// Be generator I of N. They wait for each other, and `skylark merge` joins their reports
    #[arg(long, value_name = "I/N", requires_all = ["run", "gateway_listen"], help_heading = "Several generators")]
    part: Option<Part>,
    /// A name that all parts share, and that this cluster has not seen before
    #[arg(long, value_parser = options::run_name, help_heading = "Several generators")]
    run: Option<String>,
}

pub async fn load(args: LoadArgs) -> Result<()> {
    let target = match &args.gateway_log {
        Some(log) => Target::sharing_gateway(&args.dir, log)?,
        None => Target::attach(&args.dir, args.gateway_listen)?,
    };
    let part = args.part.unwrap_or(Part::WHOLE);
    let own_share = |rate: f64| rate / f64::from(part.of);
    let usual_rate = match args.in_flight {
        Some(_) => CLOSED_LOOP_RATE.min(CLOSED_LOOP_CHECKOUTS / (args.warm_up + args.seconds).as_secs_f64()),
        None => USUAL_RATE,
    };
    let plan = Plan {
        surges: args.surge.into_iter().map(|surge| Surge { rate: own_share(surge.rate), ..surge }).collect(),
        bursts: args.bursts,
        in_flight: args.in_flight.map(usize::from),
        interval: Duration::from_secs(args.interval),
        run: args.run.unwrap_or_else(Recipe::fresh_run_name),
        warm_up: args.warm_up,
        threads: args.threads.map(usize::from),
        owner_ingress: args.owner_ingress || args.mix.gentle,
        follow_up_share: args.follow_up_share,
        http1: args.http1,
        answers_only: args.answers_only,
        retries: args.retries,
        mix: args.mix,
        part,
        ..Plan::new(own_share(args.rate.unwrap_or(usual_rate)), args.seconds)
    };
    let report = Run::prepare(&target, plan).await?.measure().await?;
    let presented = present(&report, args.json.as_deref());
    if args.summary {
        writeln!(std::io::stdout(), "{}", report.summary()).ok();
    }
    presented
}

fn present(report: &Report, json: Option<&Path>) -> Result<()> {
    // A reader that has seen enough, such as `head`, is no error.
    write!(std::io::stdout(), "{report}").ok();
    json.map_or(Ok(()), |path| write_json(path, report))?;
    ensure!(report.verdict.is_clean(), "the cluster gave a wrong answer");
    Ok(())
}
