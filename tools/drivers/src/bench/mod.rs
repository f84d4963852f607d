//! `skylark bench`: the table of figures that Tidewater is held to. Every run has a fresh cluster and checked books.

mod cores;
mod faults;
mod figures;
mod overhead;
mod overload;
mod plots;
mod retry_storm;
mod rows;
mod runner;
mod scale;
mod watchers;

use std::{fs, num::NonZeroUsize, path::PathBuf, time::Duration};

use anyhow::{Context, Result, ensure};
use clap::ValueEnum;

use self::{rows::Row, runner::Bench};
use super::{
    load::Retries,
    local_cluster::Scratch,
    options::{self, write_json},
};

#[derive(Debug, clap::Args)]
pub struct BenchArgs {
    /// The rows to measure [default: all, which takes about an hour]
    rows: Vec<Row>,
    /// The main rate, in checkouts a second [default: 30000 on 32 cores, and in proportion on fewer]
    #[arg(long, value_parser = options::rate)]
    rate: Option<f64>,
    /// How long each run is measured
    #[arg(long, default_value = "60", value_parser = options::seconds)]
    seconds: Duration,
    /// Seconds of load before each run is measured
    #[arg(long, default_value = "5", value_parser = options::seconds)]
    warm_up: Duration,
    /// How long the soak row is measured
    #[arg(long, default_value = "900", value_parser = options::seconds)]
    soak_seconds: Duration,
    /// How many times the overhead row makes each of its runs
    #[arg(long, default_value = "3")]
    rounds: NonZeroUsize,
    /// The rates for the sweep row [default: from a tenth of the main rate up, until two in a row miss the target]
    #[arg(long, value_delimiter = ',', value_parser = options::rate)]
    sweep: Vec<f64>,
    /// The highest rate, for the overload rows [default: what the sweep row finds, or else a quick search]
    #[arg(long, value_parser = options::rate)]
    peak_rate: Option<f64>,
    /// The sizes for the instances row. The coordinator and storms rows use the last. All run at a tenth of the main rate
    #[arg(long, value_delimiter = ',', default_value = "40,100,400", value_parser = clap::value_parser!(u16).range(30..=1250))]
    instances: Vec<u16>,
    /// The faults for the faults row [default: all]. It has six machines, unless `-- --machines N` says otherwise
    #[arg(long, value_delimiter = ',')]
    faults: Vec<faults::Fault>,
    /// In the faults row, check answers and charges, but do not read the books
    #[arg(long)]
    answers_only: bool,
    /// The emptied node of the faults row holds this many seconds of the main rate. They are sent at --peak-rate, if given
    #[arg(long, default_value = "600", value_parser = options::seconds)]
    fill_seconds: Duration,
    /// As for `up` [default: what `up` picks for this host]
    #[arg(long)]
    shards: Option<String>,
    /// Confine every cluster to this many cores, and the generator and the gateway to the rest
    #[arg(long, value_name = "COUNT")]
    cluster_cores: Option<NonZeroUsize>,
    /// The folder for results.json, table.md and the plots
    #[arg(long, value_name = "DIR", default_value = "target/bench")]
    out: PathBuf,
    #[command(flatten)]
    scratch: Scratch,
    /// Further arguments for every `up`
    #[arg(last = true)]
    up: Vec<String>,
    #[command(flatten, next_help_heading = "Clients, except in the overload rows")]
    retries: Retries,
}

pub async fn bench(args: BenchArgs) -> Result<()> {
    let out = &args.out;
    fs::create_dir_all(out).with_context(|| format!("cannot make {}", out.display()))?;
    let has_faults = args.rows.is_empty() || args.rows.contains(&Row::Faults);
    let mut bench = Bench::new(&args, has_faults.then(faults::enter_sandbox).flatten())?;
    for row in Row::value_variants().iter().filter(|row| args.rows.is_empty() || args.rows.contains(row)) {
        row.measure(&mut bench).await?;
        // After each row, so that an interrupted benchmark leaves what it had.
        write_json(&out.join("results.json"), &bench.results)?;
        fs::write(out.join("table.md"), bench.results.to_string())?;
        plots::draw_all(&bench.results, out)?;
    }
    println!("\n{}\nResults and plots are in {}.", bench.results, out.display());
    let is_right = bench.results.runs.iter().all(|run| run.report.verdict.is_clean());
    ensure!(is_right, "the cluster gave a wrong answer, so these figures do not count");
    Ok(())
}
