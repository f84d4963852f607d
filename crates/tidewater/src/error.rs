//! Why a command could not do its work.

use std::{
    io,
    path::{Path, PathBuf},
    process::ExitCode,
};

use tidewater_node::StartError;
use tidewater_protocol::{LayoutError, RestoreError};

/// Each message is meant for an operator, and says what to do.
#[derive(Debug, thiserror::Error)]
#[non_exhaustive]
#[allow(missing_docs, reason = "each field is shown in its variant's message")]
pub enum Error {
    /// A file or folder could not be read or written.
    #[error("cannot use {path}: {reason}")]
    File { path: PathBuf, reason: io::Error },
    /// The cluster file has a mistake.
    #[error("{path}, line {line}: {problem}")]
    ClusterFile { path: PathBuf, line: usize, problem: String },
    /// A command named a service, shard, node or machine that does not exist.
    #[error("there is no {kind} named `{name}`; {}", choices(known))]
    Unknown { kind: &'static str, name: String, known: Vec<String> },
    /// The services cannot be laid out as asked.
    #[error(transparent)]
    Layout(#[from] LayoutError),
    /// The application has only handlers, and each service has nodes of its own.
    #[error("this application has no workflow, so nothing could take a request; add one")]
    NoWorkflow,
    /// Shards or nodes were given for the services of a program that has none.
    #[error(
        "this program has no services of its own to give shards or nodes to. A worker's service begins with the shards \
         that the worker asks for, and `grow` adds more"
    )]
    NoServices,
    /// `up` has never run on this folder.
    #[error("{0} holds no cluster; run `up` on it first, or give the folder that `up` was given")]
    NoCluster(PathBuf),
    /// `up` was asked for another cluster than the one in its folder.
    #[error("the cluster in {dir} was created with {created}, not {asked}; ask for what it has, or use a new folder")]
    Conflict { dir: PathBuf, created: String, asked: String },
    /// The build has a service that the cluster does not.
    #[error(
        "this build has the service `{0}`, and the cluster does not. Add it first, by running this build's `grow` beside \
         the cluster: with `--shards {0}=N`, or with `shards = {{ {0} = N }}` in a new `[[growth]]` section of its file"
    )]
    NewService(String),
    /// `up` was given a folder that a restore has not finished filling.
    #[error("a restore into {0} has not finished; run `restore` on it again, unless that is still running")]
    UnfinishedRestore(PathBuf),
    /// `up` was asked for a cluster on one host, in a folder that has had one and has lost its plan.
    #[error(
        "{0} has held a cluster, and its plan.json is missing; put that back, with `secret`, or restore a backup into a \
         new folder. To give the data up and begin again, remove the whole folder"
    )]
    PlanMissing(PathBuf),
    /// Another process holds the folder, or is that node.
    #[error("{what} is already running{}; stop it first", pid.map(|pid| format!(" as process {pid}")).unwrap_or_default())]
    AlreadyRunning { what: String, pid: Option<u32> },
    /// A secret or key is malformed, or readable by all.
    #[error("{path} cannot serve as a secret: {remedy}")]
    Secret { path: PathBuf, remedy: &'static str },
    /// TLS is on, and the certificates are missing or do not fit.
    #[error(
        "cannot use the certificates in {folder}: {problem}. Run `certificates --config FILE` where the authority's \
         key is, and copy the result here; or, on a network that you trust, give `up` --no-tls on every machine"
    )]
    Certificates { folder: PathBuf, problem: String },
    /// A local cluster found no ports to listen on.
    #[error("this host has no free ports left; stop some of its other clusters")]
    NoFreePorts,
    /// A node could not open its disk or its sockets.
    #[error(transparent)]
    Start(#[from] StartError),
    /// A process of `up`'s ended before the cluster was ready.
    #[error("{name} could not start: {last_words} (from {log})")]
    ChildFailed { name: String, last_words: String, log: PathBuf },
    /// A call to the operating system failed.
    #[error("the operating system refused a resource: {0}")]
    System(io::Error),
    /// The cluster did not answer.
    #[error("no ingress gave an answer ({0}); check that the cluster is up, and try again")]
    Unreachable(String),
    /// `status` found this many shards in trouble.
    #[error("{0} of the cluster's shards have no leader, are not caught up, or commit nothing")]
    Unhealthy(usize),
    /// The command cannot be carried out as given, for this reason.
    #[error("{0}")]
    Refused(String),
    /// `grow` was given a change that is not growth.
    #[error("the cluster cannot grow like that: {0}")]
    CannotGrow(&'static str),
    /// Too few failure domains would be left without this machine.
    #[error("without {0}, a shard's {1} replicas would have fewer than {1} failure domains; `grow` first")]
    NoRoomToDrain(String, &'static str),
    /// A growth, drain or restart has stopped moving.
    #[error("nothing has changed for a long time ({0}); see those nodes' logs, and then run the command again")]
    Stalled(String),
    /// This file of a backup failed its checks.
    #[error("{path} is damaged ({problem}); restore from another copy of the backup")]
    DamagedBackup { path: PathBuf, problem: String },
    /// The backup was taken by a build that stores things differently.
    #[error(
        "the backup in {folder} is in format {found} and this build reads format {expected}; restore it with the \
         build that took it"
    )]
    OtherBackupFormat { folder: PathBuf, found: u32, expected: u32 },
    /// A backup is whole, but cannot be restored as asked.
    #[error(transparent)]
    Restore(#[from] RestoreError),
    /// `override` was not given `--accept-data-loss`.
    #[error("nothing was changed; to go ahead, run the command again with --accept-data-loss")]
    Unconfirmed,
}

fn choices(known: &[String]) -> String {
    if known.is_empty() { "there are none yet".into() } else { format!("choose from {}", known.join(", ")) }
}

impl Error {
    /// Prints the message, and gives the code that the process should exit with: 2 for a command that needs another
    /// flag, 3 for an unhealthy cluster, 4 for one that does not answer, and otherwise 1.
    pub fn report(&self) -> ExitCode {
        eprintln!("error: {}", crate::printable::printable(&self.to_string()));
        ExitCode::from(match self {
            Error::Unconfirmed | Error::NoServices | Error::Unknown { .. } => 2,
            Error::Unhealthy(_) | Error::Stalled(_) => 3,
            Error::Unreachable(_) => 4,
            _ => 1,
        })
    }

    pub(crate) fn file(path: &Path) -> impl FnOnce(io::Error) -> Error {
        move |reason| Error::File { path: path.into(), reason }
    }

    /// A long list of choices is cut short.
    pub(crate) fn unknown<'a>(kind: &'static str, name: &str, known: impl IntoIterator<Item = &'a String>) -> Error {
        const SHOWN: usize = 20;
        let mut known: Vec<_> = known.into_iter().cloned().collect();
        if known.len() > SHOWN {
            known.splice(SHOWN.., ["…".into()]);
        }
        Error::Unknown { kind, name: name.into(), known }
    }
}
