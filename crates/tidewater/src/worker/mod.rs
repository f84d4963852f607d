//! The `worker` command: serves an application's code to a cluster, from a process of its own.

mod access;
mod dialling;
mod overdue;
mod polling;
mod serving;
mod watchdog;

use std::{env, path::PathBuf, thread, time::Duration};

pub(crate) use access::{Access, read_cluster_json};
pub(crate) use dialling::{set_up, trusting};
use signal_hook::{
    consts::{SIGINT, SIGTERM},
    iterator::Signals,
    low_level::emulate_default_handler,
};
use tidewater_protocol::{
    frames::{Hello, Manifest, VERSIONS, Window},
    worker_core::WorkerCore,
};
use tokio::sync::oneshot;

use crate::{Application, Error, telemetry};

/// Linux lets a process map about twice as many stacks.
const MOST_THREADS: usize = 8_192;
const WINDOW_BYTES: u64 = 16 << 20;

/// Flatten this into the application's `worker` subcommand.
#[derive(Clone, Debug, clap::Args)]
pub struct WorkerArgs {
    /// The services to serve [default: all that the application has]
    #[arg(value_name = "SERVICE")]
    pub services: Vec<String>,
    /// The cluster's folder, or its `cluster.json`
    #[arg(long, value_name = "PATH", env = "TIDEWATER_CLUSTER")]
    pub cluster: PathBuf,
    /// The cluster's name for this machine. A leader prefers the workers on its own
    #[arg(long, env = "TIDEWATER_MACHINE")]
    pub machine: Option<String>,
    /// A label for the code. A run prefers the build that it last ran on [default: a digest of this program]
    #[arg(long, env = "TIDEWATER_BUILD")]
    pub build: Option<String>,
    /// How many requests each of a node's threads may have open here
    #[arg(long, default_value_t = 4096, value_parser = clap::value_parser!(u32).range(1..))]
    pub window: u32,
    /// End the process if code blocks its thread for this long. Give 0, for never, under a debugger
    #[arg(long, value_name = "SECONDS", default_value_t = 15)]
    pub longest_block: u32,
    /// Keep looking for work for this long after a request, in place of sleeping. That takes a whole core under load
    // With a core to spare, 4 shortens round trips: see journal/worker-speed.md.
    #[arg(long, value_name = "MS", value_parser = clap::value_parser!(u64).range(1..=1000))]
    pub poll_ms: Option<u64>,
}

/// Runs a worker until SIGTERM or SIGINT, and then finishes its open work. A second signal ends the process at once.
/// Call it outside any async runtime.
///
/// Workflows, outside calls and handlers share one thread, so run a process for each core. A handler that is declared
/// slow gets a thread of its own.
pub fn run_worker(args: &WorkerArgs, application: &Application) -> Result<(), Error> {
    run_described(args, application, |_| {})
}

/// `describe` adds what is reachable over HTTP.
pub(crate) fn run_described(
    args: &WorkerArgs,
    application: &Application,
    describe: impl FnOnce(&mut Manifest),
) -> Result<(), Error> {
    let services = chosen_services(args, application)?;
    let access = Access::read(&env::var_os(crate::check::CHECK_VARIABLE).map_or(args.cluster.clone(), PathBuf::from))?;
    let mut manifest = application.manifest(&args.build.clone().map_or_else(digest_of_program, Ok)?, &services);
    describe(&mut manifest);
    let hello = Hello {
        versions: VERSIONS.into(),
        token: access.worker_token.clone(),
        sdk: concat!("rust/", env!("CARGO_PKG_VERSION")).into(),
        worker: format!(
            "{:016x}",
            getrandom::u64().map_err(|it| Error::System(std::io::Error::other(it.to_string())))?
        ),
        machine: args.machine.clone(),
        endpoint: None,
        window: Window { requests: args.window, bytes: WINDOW_BYTES },
        polls: args.poll_ms.is_some(),
    };
    let dialler = dialling::Dialler::new(access, hello.polls)?;
    telemetry::start_logging();
    // A slow handler that waited for a thread would pass its time limit. The nodes' windows bound how many there are.
    let runtime = tokio::runtime::Builder::new_current_thread()
        .max_blocking_threads(MOST_THREADS)
        .enable_all()
        .build()
        .map_err(Error::System)?;
    if args.longest_block > 0 {
        watchdog::exit_if_blocked(&runtime, Duration::from_secs(args.longest_block.into())).map_err(Error::System)?;
    }
    let (core, poll) = (WorkerCore::new(application, hello, manifest), args.poll_ms.map(Duration::from_millis));
    let served = runtime.block_on(serving::serve(core, dialler, poll, on_signal()?));
    // A slow handler that is still running has been given up.
    runtime.shutdown_background();
    served
}

fn chosen_services<'a>(args: &'a WorkerArgs, application: &Application) -> Result<Vec<&'a str>, Error> {
    let known: Vec<String> = application.services().iter().map(|&name| name.into()).collect();
    match args.services.iter().find(|name| !known.contains(name)) {
        _ if known.is_empty() => Err(Error::Refused("this program has no service to serve".into())),
        Some(name) => Err(Error::unknown("service", name, &known)),
        None if args.services.is_empty() => Ok(application.services().to_vec()),
        None => Ok(args.services.iter().map(String::as_str).collect()),
    }
}

fn digest_of_program() -> Result<String, Error> {
    let path = env::current_exe().map_err(Error::System)?;
    let digest = || Ok(blake3::Hasher::new().update_reader(std::fs::File::open(&path)?)?.finalize());
    Ok(digest().map_err(Error::file(&path))?.to_hex()[..12].into())
}

fn on_signal() -> Result<oneshot::Receiver<()>, Error> {
    let (mut signals, (stop, stopped)) = (Signals::new([SIGINT, SIGTERM]).map_err(Error::System)?, oneshot::channel());
    let watch = move || {
        let mut signals = signals.forever();
        signals.next();
        stop.send(()).ok();
        signals.next().map(emulate_default_handler)
    };
    thread::Builder::new().name("stopping".into()).spawn(watch).map_err(Error::System)?;
    Ok(stopped)
}
