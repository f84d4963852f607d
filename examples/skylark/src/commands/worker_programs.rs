//! The programs that `skylark up --workers` starts: some for each service, in that service's language.

use std::{
    env,
    path::{Path, PathBuf},
    process::Command,
};

use tidewater::{Error, Up};

use super::worker_cores::polling_workers;
use crate::{
    services::{fraud, payment, pricing, seat_hold},
    workflows,
};

const LEAST_PER_SERVICE: u8 = 2;
const POLL_FLAG: &str = "--poll-ms=4";
/// A collection then waits for no other thread to get a core, and new objects stay in the core's cache.
const NODE_FLAGS: [&str; 2] = ["--single-threaded-gc", "--max-semi-space-size=1"];
const IN_PYTHON: [&str; 4] = [workflows::SERVICE, seat_hold::SERVICE, pricing::SERVICE, fraud::SERVICE];
const PYTHON_PACKAGES: [&str; 2] = ["sdks/python/src", "examples/skylark/workers/python"];
const TYPESCRIPT_WORKER: &str = "examples/skylark/workers/typescript/generated/worker.js";

#[derive(Clone, Copy, PartialEq, Eq, clap::ValueEnum)]
pub enum Languages {
    /// This program's own code, run by `skylark worker`
    Rust,
    /// The workflow and three services in Python, and six in TypeScript
    Mixed,
}

#[derive(clap::Args)]
pub struct WorkerFlags {
    /// Run the workflow and the nine services as programs of their own, and none of their code in the nodes
    #[arg(long, value_name = "LANGUAGES")]
    pub workers: Option<Languages>,
    /// How many workers each service gets, of which none polls [default: 2, or on a large host what its cores allow]
    #[arg(long, value_name = "N", requires = "workers")]
    #[arg(value_parser = clap::value_parser!(u8).range(1..=64))]
    workers_per_service: Option<u8>,
    /// With `--workers mixed`: the fraud step awaits this long, as if it asked a model server
    #[arg(long, value_name = "MS", requires = "workers", value_parser = clap::value_parser!(u16).range(..=10_000))]
    fraud_ms: Option<u16>,
}

pub struct WorkerPrograms {
    per_service: u8,
    /// `None` unless some have cores of their own.
    polling: Option<Languages>,
    /// `None` if all are in Rust.
    mixed: Option<Interpreted>,
}

/// How each language's commands begin.
struct Interpreted {
    python: Vec<String>,
    typescript: Vec<String>,
}

impl WorkerFlags {
    /// The workers' languages, unless there are none or the operator has said how many.
    pub fn left_to_up(&self) -> Option<Languages> {
        self.workers.filter(|_| self.workers_per_service.is_none())
    }

    /// Call it before the cluster's folder is made, so that a missing interpreter leaves nothing behind.
    pub fn find_programs(
        &self,
        gateways: usize,
        await_steps: bool,
        polling: Option<Languages>,
    ) -> Result<Option<WorkerPrograms>, Error> {
        let refuse = |why: &str| Err(Error::Refused(why.into()));
        let mixed = match self.workers {
            None => return Ok(None),
            Some(Languages::Rust) if self.fraud_ms.is_some() => return refuse("--fraud-ms needs --workers mixed"),
            Some(Languages::Rust) => None,
            Some(Languages::Mixed) if gateways > 1 => return refuse("--workers mixed takes only one gateway"),
            Some(Languages::Mixed) if await_steps => return refuse("--workers mixed has no --await-steps"),
            Some(Languages::Mixed) => Some(Interpreted::find(self.fraud_ms)?),
        };
        Ok(Some(WorkerPrograms { per_service: self.workers_per_service.unwrap_or(LEAST_PER_SERVICE), polling, mixed }))
    }
}

impl WorkerPrograms {
    pub fn add_to(&self, up: &mut Up, services: &[&str], gateway: &str, await_steps: bool) {
        for &service in services {
            let (language, command) = self.command(up.program(), service, gateway, await_steps);
            let pollers = self.polling.map_or(0, |languages| polling_workers(languages, service));
            for number in 0..self.per_service.max(pollers) {
                let command = command.iter().cloned().chain((number < pollers).then(|| POLL_FLAG.into())).collect();
                up.add_worker(&format!("{service}-worker-{number}"), &[service], language, command);
            }
        }
    }

    fn command(&self, skylark: &str, service: &str, gateway: &str, await_steps: bool) -> (&'static str, Vec<String>) {
        let (language, mut command) = match &self.mixed {
            None => ("rust", vec![skylark.into(), "worker".into()]),
            Some(mixed) if IN_PYTHON.contains(&service) => ("python", mixed.python.clone()),
            Some(mixed) => ("typescript", mixed.typescript.clone()),
        };
        command.push(service.into());
        if self.mixed.is_none() || service == payment::SERVICE {
            command.extend(["--gateway".into(), gateway.into()]);
        }
        command.extend(await_steps.then(|| "--await-steps".into()));
        (language, command)
    }
}

impl Interpreted {
    fn find(fraud_ms: Option<u16>) -> Result<Interpreted, Error> {
        let root = repository()?;
        let within = |path: &str| root.join(path).display().to_string();
        let python = interpreter(
            "Python 3.11",
            ["python3", "-c", "import sys; assert sys.version_info >= (3, 11); print(sys.executable)"],
        )?;
        let node =
            interpreter("Node 20", ["node", "-p", "assert(parseInt(process.versions.node) >= 20); process.execPath"])?;
        let packages = format!("PYTHONPATH={}", PYTHON_PACKAGES.map(within).join(":"));
        let mut python = vec!["/usr/bin/env".into(), packages, python, "-P".into(), "-m".into(), "skylark".into()];
        python.extend(fraud_ms.map(|ms| format!("--fraud-ms={ms}")));
        let typescript = [node].into_iter().chain(NODE_FLAGS.map(Into::into)).chain([within(TYPESCRIPT_WORKER)]);
        Ok(Interpreted { python, typescript: typescript.collect() })
    }
}

/// The clone of Tidewater that holds this program, or else the working directory.
fn repository() -> Result<PathBuf, Error> {
    let starts = [env::current_exe(), env::current_dir()];
    let mut folders = starts.iter().flatten().flat_map(|start| start.ancestors());
    folders.find(|folder| folder.join(TYPESCRIPT_WORKER).is_file()).map(Path::to_path_buf).ok_or_else(|| {
        Error::Refused("--workers mixed needs examples/skylark/workers; run it from a clone of Tidewater".into())
    })
}

/// `asking` prints the interpreter's own path, if it is new enough. A worker's command then needs no `PATH`.
fn interpreter(wanted: &str, asking @ [program, ..]: [&str; 3]) -> Result<String, Error> {
    match Command::new(program).args(&asking[1..]).output() {
        Ok(output) if output.status.success() => Ok(String::from_utf8_lossy(&output.stdout).trim_end().into()),
        _ => Err(Error::Refused(format!("--workers mixed needs {wanted} or later, as `{program}` on the PATH"))),
    }
}
