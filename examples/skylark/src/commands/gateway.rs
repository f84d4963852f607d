//! `skylark gateway`: the fake gateway as a process of its own.

use std::{net::SocketAddr, num::NonZeroUsize, path::PathBuf, sync::Arc, thread::available_parallelism};

use anyhow::Context;

use crate::gateway::fake::{self, FakeGateway};

#[derive(clap::Args)]
pub struct Arguments {
    /// The address to answer on, such as 127.0.0.1:7000
    #[arg(long)]
    listen: SocketAddr,
    /// The file that gets a JSON line for every call. The gateway stands by the answers already in it
    #[arg(long)]
    log: PathBuf,
    /// Threads that answer [default: one for each eight cores, up to four]
    #[arg(long)]
    threads: Option<NonZeroUsize>,
}

pub fn run(Arguments { listen, log, threads }: Arguments) -> anyhow::Result<()> {
    let usual = available_parallelism().map_or(1, |cores| cores.get().div_ceil(8).min(4));
    let threads = threads.map_or(usual, usize::from);
    if threads > 1 {
        tidewater::keep_memory_warm();
    }
    let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(threads).enable_all().build()?;
    runtime.block_on(async {
        let gateway = FakeGateway::with_log(&log).with_context(|| format!("cannot use the log {}", log.display()))?;
        let listener = fake::listen(listen).with_context(|| format!("cannot listen on {listen}; pick another port"))?;
        Arc::new(gateway).serve(listener).await;
        Ok(())
    })
}
