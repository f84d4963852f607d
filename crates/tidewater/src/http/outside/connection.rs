//! Opening a connection, and one request and its answer on it.

use std::{
    future::poll_fn,
    io::{self, ErrorKind},
    net::{IpAddr, SocketAddr},
    path::Path,
    pin::{Pin, pin},
    sync::Arc,
    task::{Context, Poll, Waker},
    time::{Duration, Instant},
};

use rustls_native_certs::{load_certs_from_paths, load_native_certs};
use tokio::{
    io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt},
    net::{TcpSocket, TcpStream, lookup_host},
    runtime,
    sync::Semaphore,
    task::unconstrained,
    time::{Sleep, sleep, timeout},
};
use tokio_rustls::{
    TlsConnector,
    rustls::{ClientConfig, RootCertStore, pki_types::ServerName},
};

use super::{BUFFER_BYTES, BaseUrl, reader::Reader};
use crate::queued;

/// A connection costs several calls to make. Unchecked, a short stall made thousands, and that made a long stall.
const MOST_DIALLING: usize = 16;
const CONNECT_TIME: Duration = Duration::from_secs(4);

trait Socket: AsyncRead + AsyncWrite + Send + Unpin {}

impl<Stream: AsyncRead + AsyncWrite + Send + Unpin> Socket for Stream {}

pub struct Connection {
    socket: Box<dyn Socket>,
    /// Kept from one request to the next, since putting a running timer off costs far less than setting a new one.
    timer: Pin<Box<Sleep>>,
    /// The runtime that watches the socket and the timer.
    runtime: runtime::Id,
}

pub struct Dialer {
    host: String,
    port: u16,
    source: Option<IpAddr>,
    tls: Option<TlsConnector>,
    permits: Semaphore,
}

impl Connection {
    /// Whether an idle connection has been neither closed nor sent anything. It takes no system call unless it has.
    ///
    /// A connection of another runtime is not used, since calls change their runtime only when the last one is blocked.
    pub fn is_usable(&mut self) -> bool {
        let (mut byte, mut context) = ([0], Context::from_waker(Waker::noop()));
        self.runtime == runtime::Handle::current().id()
            && pin!(unconstrained(self.socket.read(&mut byte))).poll(&mut context).is_pending()
    }

    /// Sends `bytes`, and replaces them with the answer. `None` if the deadline passes first.
    pub async fn exchange(
        &mut self,
        bytes: &mut Vec<u8>,
        reader: &mut Reader,
        deadline: Option<Instant>,
    ) -> Option<io::Result<()>> {
        let Connection { socket, timer, .. } = self;
        deadline.into_iter().for_each(|deadline| timer.as_mut().reset(deadline.into()));
        let mut exchanging = pin!(async {
            socket.write_all(bytes).await?;
            socket.flush().await?;
            bytes.clear();
            loop {
                bytes.reserve(BUFFER_BYTES / 2);
                if socket.read_buf(bytes).await? == 0 {
                    return reader.note_end(bytes).then_some(()).ok_or_else(closed_early);
                } else if reader.advance(bytes).map_err(|why| io::Error::new(ErrorKind::InvalidData, why))? {
                    return Ok(());
                }
            }
        });
        poll_fn(|context| match exchanging.as_mut().poll(context) {
            Poll::Pending if deadline.is_some() => timer.as_mut().poll(context).map(|()| None),
            progress => progress.map(Some),
        })
        .await
    }
}

fn closed_early() -> io::Error {
    io::Error::new(ErrorKind::UnexpectedEof, "it was closed before the answer was complete")
}

impl Dialer {
    /// It trusts the authorities in the given file, or else the system's.
    pub fn new(url: &BaseUrl, authorities: Option<&Path>) -> Dialer {
        let tls = url.is_https().then(|| connector(authorities));
        Dialer { host: url.host.clone(), port: url.port, source: None, tls, permits: Semaphore::new(MOST_DIALLING) }
    }

    pub fn source(&self) -> Option<IpAddr> {
        self.source
    }

    pub fn with_source(self, source: Option<IpAddr>) -> Dialer {
        Dialer { source, ..self }
    }

    /// Opens a connection, unless `take_idle` has one before or after the wait for a permit.
    pub async fn dial_unless(&self, take_idle: impl Fn() -> Option<Box<Connection>>) -> io::Result<Box<Connection>> {
        if let Some(connection) = take_idle() {
            return Ok(connection);
        }
        let _permit = queued(self.permits.acquire()).await;
        if let Some(connection) = take_idle() {
            return Ok(connection);
        }
        let socket = timeout(CONNECT_TIME, self.open()).await??;
        let (timer, runtime) = (Box::pin(sleep(CONNECT_TIME)), runtime::Handle::current().id());
        Ok(Box::new(Connection { socket, timer, runtime }))
    }

    async fn open(&self) -> io::Result<Box<dyn Socket>> {
        let stream = self.connect().await?;
        stream.set_nodelay(true)?;
        let Some(tls) = &self.tls else { return Ok(Box::new(stream)) };
        let name = ServerName::try_from(self.host.clone()).map_err(io::Error::other)?;
        Ok(Box::new(Box::pin(tls.connect(name, stream)).await?))
    }

    async fn connect(&self) -> io::Result<TcpStream> {
        let mut outcome = Err(ErrorKind::HostUnreachable.into());
        for address in lookup_host((self.host.as_str(), self.port)).await? {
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

fn connector(authorities: Option<&Path>) -> TlsConnector {
    let mut roots = RootCertStore::empty();
    let found = authorities.map_or_else(load_native_certs, |file| load_certs_from_paths(Some(file), None));
    found.errors.iter().for_each(|error| tracing::warn!("cannot read a certificate authority: {error}"));
    roots.add_parsable_certificates(found.certs);
    let builder = ClientConfig::builder_with_provider(tidewater_node::cryptography());
    let builder = builder.with_safe_default_protocol_versions().expect("the provider has the default versions");
    Arc::new(builder.with_root_certificates(roots).with_no_client_auth()).into()
}
