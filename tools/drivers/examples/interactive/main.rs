//! Measures how soon a client hears from a running workflow, on a local cluster of this same program.

mod questions;
mod streams;

use std::{
    env,
    path::{Path, PathBuf},
    process::{Child, Command, ExitCode, Stdio},
    time::Duration,
};

use anyhow::{Result, ensure};
use clap::Parser;
use hdrhistogram::Histogram;
use mimalloc::MiMalloc;
use rustix::process::{Pid, Signal, kill_process};
use tempfile::TempDir;
use tidewater::{Application, Program, ThreadCached};

// SAFETY: it is the global allocator.
#[global_allocator]
static ALLOCATOR: ThreadCached<MiMalloc> = unsafe { ThreadCached::new(MiMalloc) };

#[derive(Parser)]
struct Arguments {
    /// Where the cluster's temporary folder goes
    #[arg(long, global = true, default_value = "/dev/shm")]
    scratch: PathBuf,
    /// How much longer each flush takes
    #[arg(long, global = true, default_value_t = 8)]
    flush_ms: u32,
    #[command(subcommand)]
    benchmark: Benchmark,
}

#[derive(clap::Subcommand)]
enum Benchmark {
    /// Time questions that each run three steps
    Questions(questions::Arguments),
    /// Time items from calls under way to their readers
    Streams(streams::Arguments),
}

fn main() -> Result<ExitCode> {
    if matches!(env::args().nth(1).as_deref(), Some("up" | "node")) {
        let program = Program::new(streams::add_to(questions::add_to(Application::new())));
        return Ok(streams::expose(questions::expose(program)).main());
    }
    let Arguments { scratch, flush_ms, benchmark } = Arguments::parse();
    let instances = if let Benchmark::Streams(arguments) = &benchmark { arguments.instances() } else { 1 };
    let cluster = Cluster::start(&scratch, flush_ms, instances)?;
    let threads = (std::thread::available_parallelism()?.get() / 6).max(2);
    let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(threads).enable_all().build()?;
    match benchmark {
        Benchmark::Questions(arguments) => runtime.block_on(questions::measure(cluster.folder.path(), arguments))?,
        Benchmark::Streams(arguments) => runtime.block_on(streams::measure(cluster.folder.path(), arguments))?,
    }
    Ok(ExitCode::SUCCESS)
}

struct Cluster {
    up: Child,
    folder: TempDir,
}

impl Cluster {
    fn start(scratch: &Path, flush_ms: u32, instances: u32) -> Result<Cluster> {
        let (folder, mut up) = (tempfile::tempdir_in(scratch)?, Command::new(env::current_exe()?));
        up.args(["up", "--flush-ms", &flush_ms.to_string(), "--shards", &instances.to_string()]);
        up.arg("--dir").arg(folder.path());
        let mut cluster = Cluster { up: up.stdin(Stdio::null()).stdout(Stdio::null()).spawn()?, folder };
        while !cluster.folder.path().join("cluster.json").exists() {
            ensure!(cluster.up.try_wait()?.is_none(), "the cluster did not start");
            std::thread::sleep(Duration::from_millis(50));
        }
        Ok(cluster)
    }
}

impl Drop for Cluster {
    fn drop(&mut self) {
        kill_process(Pid::from_child(&self.up), Signal::TERM).ok();
        self.up.wait().ok();
    }
}

/// For a histogram of microseconds.
fn describe(waits: &Histogram<u64>) -> String {
    let [median, p99, most] = [0.5, 0.99, 1.0].map(|share| waits.value_at_quantile(share) as f64 / 1e3);
    format!("p50 {median:.1} ms, p99 {p99:.1} ms, at most {most:.1} ms")
}
