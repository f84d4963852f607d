//! The commands that an operator runs beside a cluster.

pub(crate) mod advice;
mod backup;
mod either_scheme;
mod init;
mod init_cluster;
mod limits;
mod overriding;
mod repairs;
mod reshape;
mod run_tables;
mod schedules;
mod tables;
mod tokens;
mod watching;
mod workers;
mod workflows;

use std::{io::Write, path::PathBuf};

use backup::{BackupArgs, RestoreArgs};
use init::InitArgs;
use init_cluster::InitClusterArgs;
use overriding::OverrideArgs;
use reshape::ReshapeCommand;
use serde::{Serialize, de::DeserializeOwned};
use tokens::TokenCommand;
use watching::WatchCommand;
use workers::TokenArgs;
use workflows::WorkflowCommand;
pub(crate) use {tables::table, workflows::encode};

use crate::{
    Error, ServicePlan,
    cluster::{Folder, expiry, zones},
    http::reports::{CountersReport, RecoveriesReport, TroubleReport, WorkersReport},
    printable::printable,
    remote::Remote,
};

/// Flatten this into the application's subcommands.
#[derive(Clone, Debug, clap::Subcommand)]
pub enum OperatorCommand {
    /// Show each shard's health, failing calls, and paused or stuck runs. Exits with 3 if any shard is unhealthy, and with 4 if the cluster does not answer
    Status(Target),
    /// Show what each change of leader lost, discarded and rewound
    Recoveries(Target),
    /// Show each node's CPU time, memory, messages and flushes
    Counters(Target),
    /// List the services, with their shards and the names of their code
    Services(Target),
    /// Show the workers that are connected, and the services that lack one
    Workers(Target),
    /// Print a token with which a worker may serve the given services, and no others
    WorkerToken(TokenArgs),
    /// Make, list or revoke clients' tokens
    #[command(subcommand)]
    Tokens(TokenCommand),
    /// The commands that explain a recovery or a latency
    #[command(flatten)]
    Watch(WatchCommand),
    /// Find, show, signal, cancel, retry, settle, fork or kill workflows
    #[command(subcommand)]
    Workflows(WorkflowCommand),
    /// Make, list, show, pause, resume, trigger or delete schedules, which start workflows at set times
    #[command(subcommand)]
    Schedules(schedules::ScheduleCommand),
    /// Show the limits on rate and concurrency, with how many runs hold and await each
    Limits(Target),
    /// Restart a stalled shard without its missing replica, at the risk of losing acknowledged work
    #[command(after_long_help = overriding::RISK)]
    Override(OverrideArgs),
    /// The commands that grow, drain or restart a cluster
    #[command(flatten)]
    Reshape(ReshapeCommand),
    /// Save one consistent state of a running cluster to a folder, or to S3-compatible storage
    Backup(BackupArgs),
    /// Make a new, stopped cluster from a backup
    Restore(RestoreArgs),
    /// Write a cluster file, a secret and certificates for a list of hosts
    InitCluster(InitClusterArgs),
    /// Begin a new or restored cluster. Run it once, on any one machine, beside its `up`. It waits for the others
    Init(InitArgs),
    /// Give every machine of a cluster file a new certificate: after adding a machine, or changing a host
    Certificates {
        /// The cluster file. Its authority is kept if there is one, so old certificates stay valid
        #[arg(long)]
        config: PathBuf,
    },
}

#[derive(Clone, Debug, clap::Args)]
pub struct Target {
    /// The folder that `up` was given, on any of the cluster's machines
    #[arg(long)]
    dir: PathBuf,
    /// Print JSON instead of text
    #[arg(long)]
    json: bool,
}

impl OperatorCommand {
    /// `services` is the default layout, as given to [`Up::prepare`](crate::Up::prepare).
    pub fn run(self, services: &[ServicePlan]) -> Result<(), Error> {
        match self {
            Self::Status(target) => target.status(),
            Self::Recoveries(target) => target.show::<RecoveriesReport>("/v1/recoveries", tables::recoveries).map(drop),
            Self::Counters(target) => target.show::<CountersReport>("/v1/counters", tables::counters).map(drop),
            Self::Workers(target) => target.show::<WorkersReport>("/v1/workers", workers::describe).map(drop),
            Self::WorkerToken(args) => args.run(),
            Self::Services(target) => target.show("/v1/services", tables::services).map(drop),
            Self::Tokens(command) => command.run(),
            Self::Watch(command) => command.run(),
            Self::Workflows(command) => command.run(),
            Self::Schedules(command) => command.run(),
            Self::Limits(target) => target.show("/v1/limits", limits::describe).map(drop),
            Self::Override(args) => args.run(),
            Self::Reshape(command) => command.run(services),
            Self::Backup(args) => args.run(),
            Self::Restore(args) => args.run(services),
            Self::InitCluster(args) => args.write(services).map(|advice| print(&advice)),
            Self::Init(args) => args.run(services),
            Self::Certificates { config } => init_cluster::certify(&config).map(|advice| print(&advice)),
        }
    }
}

impl Target {
    pub(crate) fn remote(&self) -> Result<Remote, Error> {
        let folder = Folder::at(&self.dir)?;
        Remote::new(&folder.plan()?, &folder)
    }

    fn show<T: Serialize + DeserializeOwned>(&self, path: &str, as_text: fn(&T) -> String) -> Result<T, Error> {
        let report = self.remote()?.get(path)?;
        self.print(&report, as_text);
        Ok(report)
    }

    /// Certificates are spoken of even if the cluster does not answer, since they may be the reason.
    fn status(&self) -> Result<(), Error> {
        let folder = Folder::at(&self.dir)?;
        let plan = folder.plan()?;
        let remote = Remote::new(&plan, &folder)?;
        let report = remote.cluster_report().inspect(|report| self.print(report, tables::status));
        if report.is_ok()
            && let Ok(counters) = remote.get::<CountersReport>("/v1/counters")
        {
            let workers = WorkersReport::new(&counters);
            if !workers.workers.is_empty() || !workers.unserved.is_empty() {
                eprintln!("\n{}", printable(&workers::describe(&workers)));
            }
            tables::refusals(&counters).iter().for_each(|line| eprintln!("{line}"));
            tables::disk_warnings(&counters).for_each(|line| eprintln!("{line}"));
            counters.set_aside().for_each(|line| eprintln!("{line}"));
        }
        if report.is_ok()
            && let Ok(trouble) = remote.get::<TroubleReport>("/v1/trouble")
        {
            run_tables::trouble(&trouble).for_each(|line| eprintln!("{}", printable(&line)));
        }
        report
            .iter()
            .filter_map(|report| advice::on_start(&plan, &folder, report))
            .for_each(|advice| eprintln!("{advice}"));
        let shards = report.as_ref().map_or(&[][..], |report| &report.shards);
        zones::warnings(&plan.layout, shards).iter().for_each(|warning| eprintln!("{}", printable(warning)));
        expiry::all_warnings(&plan, &folder).iter().for_each(|warning| eprintln!("{warning}"));
        match report?.unhealthy().count() {
            0 => Ok(()),
            count => Err(Error::Unhealthy(count)),
        }
    }

    pub(crate) fn print<T: Serialize>(&self, report: &T, as_text: impl FnOnce(&T) -> String) {
        let as_json = || serde_json::to_string_pretty(report).expect("reports have only strings as keys");
        print(&if self.json { as_json() } else { as_text(report) });
    }
}

/// A reader that has seen enough, such as `head`, is no error. A report that a full disk has cut short is one.
fn print(text: &str) {
    if let Err(error) = writeln!(std::io::stdout(), "{}", printable(text))
        && error.kind() != std::io::ErrorKind::BrokenPipe
    {
        writeln!(std::io::stderr(), "error: cannot write the output: {error}").ok();
        std::process::exit(1);
    }
}
