//! `skylark gateway`: the fake gateway as a process of its own.

use std::{
    future::pending,
    net::SocketAddr,
    num::NonZeroUsize,
    path::PathBuf,
    sync::Arc,
    thread::{self, available_parallelism},
};

use anyhow::Context;
use tokio::runtime;

use crate::gateway::fake::{self, FakeGateway};

#[derive(clap::Args)]
pub struct Arguments {
    /// The address to answer on, such as 127.0.0.1:7000
    #[arg(long)]
    listen: SocketAddr,
    /// The file that gets a JSON line for every call. The gateway stands by the answers already in it
    #[arg(long)]
    log: PathBuf,
    /// Threads that answer [default: one for each three cores, up to four]
    #[arg(long)]
    threads: Option<NonZeroUsize>,
}

pub fn run(Arguments { listen, log, threads }: Arguments) -> anyhow::Result<()> {
    let usual = available_parallelism().map_or(1, |cores| ((cores.get() + 1) / 3).clamp(1, 4));
    let threads = threads.map_or(usual, usize::from);
    if threads > 1 {
        tidewater::keep_memory_warm();
    }
    let gateway = FakeGateway::with_log(&log).with_context(|| format!("cannot use the log {}", log.display()))?;
    // Each thread has a runtime of its own, so that none is woken to look for work.
    let start = |_| runtime::Builder::new_current_thread().enable_all().build();
    let mut runtimes = (0..threads).map(start).collect::<Result<Vec<_>, _>>()?;
    let (handles, first) = (Vec::from_iter(runtimes.iter().map(|it| it.handle().clone())), runtimes.remove(0));
    for runtime in runtimes {
        thread::Builder::new().name("gateway".into()).spawn(move || runtime.block_on(pending::<()>()))?;
    }
    first.block_on(async {
        let listener = fake::listen(listen).with_context(|| format!("cannot listen on {listen}; pick another port"))?;
        Arc::new(gateway).serve_on(listener, &handles).await;
        Ok(())
    })
}
