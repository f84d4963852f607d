//! HTTP/2 connections to one ingress.

use std::{
    io::{self, ErrorKind},
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
    time::{Duration, Instant},
};

use bytes::Bytes;
use h2::{RecvStream, client::SendRequest};
use http::{Request, Response};
use parking_lot::Mutex;
use tokio::{sync::watch, time::timeout};

use super::{NoAnswer, address::Address};

/// Under the contract's 1,000, so that a request never waits in this process for a free stream.
const STREAMS: usize = 900;
const CONNECTIONS: usize = 64;
const DIAL_TIME: Duration = Duration::from_secs(5);
/// A closed port is not dialled again for so long, however many ask.
const REDIAL_AFTER: Duration = Duration::from_millis(10);

#[derive(Default)]
pub struct Connections(Arc<Mutex<Pool>>);

#[derive(Default)]
struct Pool {
    open: Vec<Connection>,
    last_refused: Option<Instant>,
    /// Closes when the latest dial has ended.
    dial: Option<watch::Receiver<()>>,
}

#[derive(Clone)]
struct Connection {
    sender: SendRequest<Bytes>,
    closed: Arc<AtomicBool>,
    streams: Lease,
}

/// Held for as long as a stream is open. The number of its clones is the number of streams.
pub type Lease = Arc<()>;

impl Connections {
    pub async fn send(
        &self,
        address: &Address,
        request: Request<()>,
        body: Bytes,
    ) -> Result<(Response<RecvStream>, Lease), NoAnswer> {
        let open = self.0.lock().with_room();
        let Connection { sender, streams, .. } = match open {
            Ok(Some(connection)) => connection,
            // Boxed, so that the many requests which find a connection do not carry the room for a dial.
            _ => Box::pin(self.with_room(address)).await?,
        };
        let (response, mut stream) = sender.ready().await?.send_request(request, body.is_empty())?;
        if !body.is_empty() {
            // A server may answer and close the stream before the body is sent. The response then tells which it was.
            stream.send_data(body, true).ok();
        }
        Ok((response.await?, streams))
    }

    /// All who wait for a dial are woken together. A fair async lock would let one through for each pass of the thread's
    /// run queue, and under load more than one arrives in that time, so its line would never end.
    async fn with_room(&self, address: &Address) -> Result<Connection, NoAnswer> {
        let dial = loop {
            let mut others_dial = {
                let mut pool = self.0.lock();
                if let Some(connection) = pool.with_room()? {
                    return Ok(connection);
                }
                match pool.dial.as_ref().filter(|dial| dial.has_changed().is_ok()) {
                    Some(dial) => dial.clone(),
                    None => {
                        let (dial, its_end) = watch::channel(());
                        pool.dial = Some(its_end);
                        break dial;
                    }
                }
            };
            others_dial.changed().await.ok();
        };
        // The dial outlives its caller. In a long line each caller's time is nearly up, and none would ever finish one.
        let (pool, address) = (self.0.clone(), address.clone());
        let dialling = tokio::spawn(async move {
            let _until_it_ends = dial;
            let dialled = timeout(DIAL_TIME, Connection::to(&address)).await.unwrap_or(Err(NoAnswer::TimedOut));
            let mut pool = pool.lock();
            pool.last_refused = dialled.as_ref().is_err_and(NoAnswer::was_turned_away).then(Instant::now);
            dialled.inspect(|connection| pool.open.push(connection.clone()))
        });
        dialling.await.unwrap_or(Err(NoAnswer::TimedOut))
    }
}

impl Pool {
    /// `None` if another connection should be dialled.
    fn with_room(&mut self) -> Result<Option<Connection>, NoAnswer> {
        self.open.retain(|connection| !connection.closed.load(Ordering::Relaxed));
        if let Some(connection) = self.open.iter().find(|it| Arc::strong_count(&it.streams) <= STREAMS) {
            Ok(Some(connection.clone()))
        } else if self.open.len() == CONNECTIONS {
            Err(NoAnswer::TooManyWaiting)
        } else if self.last_refused.is_some_and(|last| last.elapsed() < REDIAL_AFTER) {
            Err(io::Error::from(ErrorKind::ConnectionRefused).into())
        } else {
            Ok(None)
        }
    }
}

impl Connection {
    async fn to(address: &Address) -> Result<Connection, NoAnswer> {
        let mut builder = h2::client::Builder::new();
        builder.initial_window_size(1 << 20).initial_connection_window_size(16 << 20).enable_push(false);
        let (sender, driver) = builder.handshake(address.connect("h2").await?).await?;
        let connection = Connection { sender, closed: Arc::default(), streams: Lease::default() };
        let closed = connection.closed.clone();
        tokio::spawn(async move {
            // Each open stream hears of the error by itself.
            driver.await.ok();
            closed.store(true, Ordering::Relaxed);
        });
        Ok(connection)
    }
}

#[cfg(test)]
mod tests {
    use std::{future::poll_fn, net::TcpListener, task::Poll};

    use super::*;

    #[tokio::test]
    async fn requests_that_waited_for_a_dial_go_on_together_over_one_connection() {
        let ingress = TcpListener::bind("127.0.0.1:0").unwrap();
        let address = Address { authority: ingress.local_addr().unwrap().to_string().parse().unwrap(), https: None };
        let connections = Arc::new(Connections::default());
        let request = |_| {
            let (connections, address) = (connections.clone(), address.clone());
            tokio::spawn(async move { connections.with_room(&address).await.is_ok() })
        };
        let mut requests: Vec<_> = (0..STREAMS / 2).map(request).collect();

        // This task runs once in each pass of the run queue.
        let mut passes = 0;
        let count_passes = poll_fn(move |context| {
            passes += usize::from(requests.iter().any(|it| it.is_finished()));
            if requests.iter().all(|it| it.is_finished()) {
                return Poll::Ready((passes, std::mem::take(&mut requests)));
            }
            context.waker().wake_by_ref();
            Poll::Pending
        });
        let (passes, requests) = tokio::spawn(count_passes).await.unwrap();

        assert!(passes < 10, "they went on over {passes} passes");
        for request in requests {
            assert!(request.await.unwrap());
        }
        assert_eq!(connections.0.lock().open.len(), 1);
    }
}
