//! HTTP/2 connections to one ingress.

use std::sync::{
    Arc,
    atomic::{AtomicBool, Ordering},
};

use bytes::Bytes;
use h2::{RecvStream, client::SendRequest};
use http::{Request, Response};
use tokio::sync::Mutex;

use super::{NoAnswer, address::Address};

/// Under the contract's 1,000, so that a request never waits in this process for a free stream.
const STREAMS: usize = 900;
const CONNECTIONS: usize = 64;

#[derive(Default)]
pub struct Connections {
    open: Mutex<Vec<Connection>>,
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
        let mut open = self.open.lock().await;
        open.retain(|connection| !connection.closed.load(Ordering::Relaxed));
        if let Some(connection) = open.iter().find(|connection| Arc::strong_count(&connection.streams) <= STREAMS) {
            return Ok(connection.clone());
        } else if open.len() == CONNECTIONS {
            return Err(NoAnswer::TooManyWaiting);
        }
        let connection = Connection::to(address).await?;
        open.push(connection.clone());
        Ok(connection)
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
