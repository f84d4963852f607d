//! Ends a worker whose thread is stuck, so that its supervisor can restart it. Its work has gone elsewhere by then.

use std::{io, sync::mpsc, thread, time::Duration};

use mpsc::TryRecvError;
use tokio::runtime::Runtime;

/// Counting ticks, and not time, spares a process that was paused.
const MOST_MISSED_TICKS: u32 = 15;

/// The watch ends with the runtime.
pub fn exit_if_blocked(runtime: &Runtime, limit: Duration) -> io::Result<()> {
    let tick = limit / MOST_MISSED_TICKS;
    let (turned, turns) = mpsc::sync_channel(1);
    runtime.spawn(async move {
        loop {
            turned.try_send(()).ok();
            tokio::time::sleep(tick).await;
        }
    });
    let watch = move || {
        let mut missed = 0;
        while missed < MOST_MISSED_TICKS {
            thread::sleep(tick);
            missed = match turns.try_recv() {
                Ok(()) => 0,
                Err(TryRecvError::Empty) => missed + 1,
                Err(TryRecvError::Disconnected) => return,
            };
        }
        // The stuck code may hold the lock of the log.
        let why = format!("this worker is ending, since its code has blocked it for {} s\n", limit.as_secs());
        nix::unistd::write(io::stderr(), why.as_bytes()).ok();
        signal_hook::low_level::exit(1)
    };
    thread::Builder::new().name("watchdog".into()).spawn(watch).map(drop)
}
