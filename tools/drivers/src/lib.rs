//! Programs that drive a cluster from outside, knowing only Skylark's contract. `tools/drivers/README.md` is their manual.
//!
//! [`workload`] makes up the orders, [`client`] sends them, [`books`] reads back what the services kept, and [`check`]
//! judges it all. [`load`] and [`chaos`] put those together; [`demo`] and [`bench`](mod@bench) are made of load runs.

pub mod bench;
pub mod books;
pub mod chaos;
pub mod check;
pub mod client;
pub mod contract;
pub mod crash;
pub mod demo;
pub mod load;
pub mod local_cluster;
pub mod options;
pub mod process;
pub mod relay;
pub mod target;
pub mod workload;

use anyhow::{Result, bail};
use tokio::signal::unix::{SignalKind, signal};

#[derive(Debug, clap::Subcommand)]
pub enum DriverCommand {
    /// Show what speculation gives, and what a crash costs, in about a minute
    Demo(demo::DemoArgs),
    /// Send a running cluster open-loop traffic, measure it, and check every answer and the books
    Load(load::LoadArgs),
    /// Join the reports of several generators that shared a run
    Merge(load::MergeArgs),
    /// Kill, pause and cut off real nodes under load, and check the record against each promise
    Chaos(chaos::ChaosArgs),
    /// Measure the figures that Tidewater is held to, each on a fresh cluster
    Bench(bench::BenchArgs),
    /// Time a bare relay over as many hops as a checkout takes, as the floor for a run on real machines
    Relay(relay::Arguments),
}

impl DriverCommand {
    pub fn run(self) -> Result<()> {
        let workers = (options::cores() / 4).clamp(1, 4);
        let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(workers).enable_all().build()?;
        let result = runtime.block_on(async {
            let (mut interrupt, mut terminate) = (signal(SignalKind::interrupt())?, signal(SignalKind::terminate())?);
            // Dropping the driver stops whatever it started, and removes its folders.
            tokio::select! {
                biased;
                _ = interrupt.recv() => bail!("interrupted"),
                _ = terminate.recv() => bail!("terminated"),
                result = self.drive() => result,
            }
        });
        runtime.shutdown_background();
        result
    }

    async fn drive(self) -> Result<()> {
        match self {
            DriverCommand::Load(args) => load::load(args).await,
            DriverCommand::Merge(args) => load::merge(args),
            DriverCommand::Demo(args) => demo::demo(args).await,
            DriverCommand::Chaos(args) => chaos::chaos(args).await,
            DriverCommand::Bench(args) => bench::bench(args).await,
            DriverCommand::Relay(args) => tokio::task::spawn_blocking(|| relay::run(args)).await?,
        }
    }
}
