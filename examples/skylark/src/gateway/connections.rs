//! Keep-alive HTTP/1.1 connections to the gateway.
//!
//! A ready-made pool decides for itself when a request may be sent again. A charge cannot leave that to anyone.

use std::{
    collections::VecDeque,
    io,
    net::{IpAddr, SocketAddr},
    sync::{Arc, Once, Weak},
    time::{Duration, Instant},
};

use bytes::Bytes;
use http_body_util::Full;
use hyper::client::conn::http1::{self, SendRequest};
use hyper_util::rt::TokioIo;
use parking_lot::Mutex;
use tidewater::queued;
use tokio::{
    net::{TcpSocket, TcpStream, lookup_host},
    sync::Semaphore,
};

use super::GatewayUrl;

/// A charge that crosses with the server closing an idle connection is left in doubt. Common servers wait two seconds
/// or more before they close one.
const IDLE_TIME: Duration = Duration::from_millis(1500);
const SPARES: usize = 256;
/// A connection costs several calls to make. Unchecked, a short stall made thousands, and that made a long stall.
const MOST_DIALLING: usize = 16;
const CONNECT_TIME: Duration = Duration::from_secs(4);

pub(super) type Connection = SendRequest<Full<Bytes>>;

type Idle = Mutex<VecDeque<(Connection, Instant)>>;

pub(super) struct Connections {
    url: GatewayUrl,
    source: Option<IpAddr>,
    /// The most recently used is at the back, and is taken first, so that spare ones grow old and are closed.
    idle: Arc<Idle>,
    closer: Once,
    dialling: Semaphore,
}

impl Connections {
    pub fn new(url: GatewayUrl, source: Option<IpAddr>) -> Connections {
        Connections { url, source, idle: Arc::default(), closer: Once::new(), dialling: Semaphore::new(MOST_DIALLING) }
    }

    /// A connection that is open as far as anyone knows. One is made only if none is idle.
    pub async fn take(&self) -> io::Result<Connection> {
        if let Some(connection) = self.take_open().await {
            return Ok(connection);
        }
        // Boxed, so that a call's future does not carry the room for it.
        Box::pin(self.dial()).await
    }

    async fn dial(&self) -> io::Result<Connection> {
        let _turn = queued(self.dialling.acquire()).await;
        if let Some(connection) = self.take_open().await {
            return Ok(connection);
        }
        let stream = tokio::time::timeout(CONNECT_TIME, self.connect()).await??;
        stream.set_nodelay(true)?;
        let (connection, driver) =
            http1::Builder::new().writev(false).handshake(TokioIo::new(stream)).await.map_err(io::Error::other)?;
        tokio::spawn(driver);
        Ok(connection)
    }

    async fn take_open(&self) -> Option<Connection> {
        loop {
            let mut connection = self.take_idle()?;
            if connection.ready().await.is_ok() {
                return Some(connection);
            }
        }
    }

    /// Only for a connection whose last answer was read in full.
    pub fn put_back(&self, connection: Connection) {
        self.closer.call_once(|| drop(tokio::spawn(close_idle(Arc::downgrade(&self.idle)))));
        self.idle.lock().push_back((connection, Instant::now()));
    }

    fn take_idle(&self) -> Option<Connection> {
        let (now, mut idle) = (Instant::now(), self.idle.lock());
        while idle.pop_front_if(|(_, since)| now - *since > IDLE_TIME).is_some() {}
        // Opening connections is dearest in a burst, when it is also needed most. So some spares are kept from ageing.
        let ageing = idle.front().is_some_and(|(_, since)| now - *since > IDLE_TIME / 2) && idle.len() <= SPARES;
        if ageing { idle.pop_front() } else { idle.pop_back() }.map(|(connection, _)| connection)
    }

    async fn connect(&self) -> io::Result<TcpStream> {
        let mut outcome = Err(io::ErrorKind::HostUnreachable.into());
        for address in lookup_host((self.url.host.as_str(), self.url.port)).await? {
            outcome = self.connect_to(address).await;
            if outcome.is_ok() {
                break;
            }
        }
        outcome
    }

    async fn connect_to(&self, address: SocketAddr) -> io::Result<TcpStream> {
        let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
        let reaches = |source: &IpAddr| {
            source.is_ipv4() == address.is_ipv4() && source.is_loopback() && address.ip().is_loopback()
        };
        // Machines that share a host differ only by loopback address. Elsewhere, routing picks the right source.
        if let Some(source) = self.source.filter(reaches) {
            socket.bind((source, 0).into())?;
        }
        socket.connect(address).await
    }
}

/// A node that makes no more calls must get its files back too.
async fn close_idle(idle: Weak<Idle>) {
    while idle.upgrade().map(|idle| idle.lock().retain(|(_, since)| since.elapsed() <= IDLE_TIME)).is_some() {
        tokio::time::sleep(IDLE_TIME / 2).await;
    }
}
