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
use tokio::{sync::Mutex, time::timeout};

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
        let Connection { sender, streams, .. } = self.with_room(address).await?;
        let (response, mut stream) = sender.ready().await?.send_request(request, body.is_empty())?;
        if !body.is_empty() {
            // A server may answer and close the stream before the body is sent. The response then tells which it was.
            stream.send_data(body, true).ok();
        }
        Ok((response.await?, streams))
    }

    async fn with_room(&self, address: &Address) -> Result<Connection, NoAnswer> {
        let mut pool = self.0.clone().lock_owned().await;
        let Pool { open, last_refused } = &mut *pool;
        open.retain(|connection| !connection.closed.load(Ordering::Relaxed));
        if let Some(connection) = open.iter().find(|connection| Arc::strong_count(&connection.streams) <= STREAMS) {
            return Ok(connection.clone());
        } else if open.len() == CONNECTIONS {
            return Err(NoAnswer::TooManyWaiting);
        } else if last_refused.is_some_and(|last| last.elapsed() < REDIAL_AFTER) {
            return Err(io::Error::from(ErrorKind::ConnectionRefused).into());
        }
        // The dial outlives its caller. In a long line each caller's time is nearly up, and none would ever finish one.
        let address = address.clone();
        let dial = tokio::spawn(async move {
            let dialled = timeout(DIAL_TIME, Connection::to(&address)).await.unwrap_or(Err(NoAnswer::TimedOut));
            pool.last_refused = dialled.as_ref().is_err_and(NoAnswer::was_turned_away).then(Instant::now);
            dialled.inspect(|connection| pool.open.push(connection.clone()))
        });
        dial.await.unwrap_or(Err(NoAnswer::TimedOut))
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
