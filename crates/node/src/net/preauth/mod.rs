//! Where every connection that a node accepts stays until it has proved who it is.
//!
//! Each port has a lobby, which is a thread of its own, so strangers never run on those that do the node's work. A
//! lobby has `Room`s, each with a fixed number of places, of bytes, and a `Budget` of CPU time. Whatever strangers
//! send, that is all that they get.

mod budget;
mod patience;
mod room;
#[cfg(test)]
mod tests;

use std::{
    io,
    thread::{self, JoinHandle},
    time::Duration,
};

pub use budget::{Budget, cpu_time};
#[cfg(all(test, feature = "slow"))]
pub use room::{HEAD_BYTES, ROOM_BYTES};
pub use room::{Holding, Room, Visit};
use tokio::{
    net::{TcpListener, TcpStream},
    runtime,
    sync::oneshot,
};

/// The most that is read from a stranger in one turn, which keeps turns short.
pub const SLICE_BYTES: usize = 16 << 10;

/// Dropping it closes all its sockets, and waits until they are closed.
pub struct PreauthPool {
    runtime: runtime::Handle,
    running: Option<(oneshot::Sender<()>, JoinHandle<()>)>,
}

impl PreauthPool {
    /// The thread has the usual priority. With a lower one, a busy node could not take an honest connection.
    pub fn start(name: &str) -> io::Result<PreauthPool> {
        let runtime = runtime::Builder::new_current_thread().enable_all().build()?;
        let ((stop, stopped), handle) = (oneshot::channel(), runtime.handle().clone());
        let thread = thread::Builder::new().name(name.into()).spawn(move || _ = runtime.block_on(stopped))?;
        Ok(PreauthPool { runtime: handle, running: Some((stop, thread)) })
    }

    pub fn runtime(&self) -> &runtime::Handle {
        &self.runtime
    }

    /// What it has worked, and waited for its budgets. Waits for a core do not count.
    #[cfg(test)]
    pub fn time_taken(&self) -> Duration {
        self.runtime.block_on(self.runtime.spawn(async { budget::time_taken() })).unwrap()
    }

    #[cfg(test)]
    pub fn waits_for_a_core(&self) -> Duration {
        self.runtime.block_on(self.runtime.spawn(async { waits_for_a_core() })).unwrap()
    }
}

/// This thread's so far, or none if the system does not say.
#[cfg(test)]
pub fn waits_for_a_core() -> Duration {
    let figures = std::fs::read_to_string("/proc/thread-self/schedstat").unwrap_or_default();
    Duration::from_nanos(figures.split(' ').nth(1).and_then(|it| it.parse().ok()).unwrap_or(0))
}

impl Drop for PreauthPool {
    fn drop(&mut self) {
        if let Some((stop, thread)) = self.running.take() {
            drop(stop);
            thread.join().ok();
        }
    }
}

/// Waits out a shortage of files.
pub async fn accept(listener: &TcpListener) -> (TcpStream, std::net::IpAddr) {
    let (stream, from) = accept_by(|| listener.accept()).await;
    (stream, from.ip().to_canonical())
}

pub async fn accept_by<T, Accepting: Future<Output = io::Result<T>>>(accept: impl Fn() -> Accepting) -> T {
    loop {
        match accept().await {
            Ok(accepted) => return accepted,
            // A stranger can cause this one at will.
            Err(error) if error.kind() == io::ErrorKind::ConnectionAborted => {}
            Err(error) => {
                tracing::warn!("cannot accept a connection: {error}");
                tokio::time::sleep(Duration::from_millis(100)).await;
            }
        }
    }
}
