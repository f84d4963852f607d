//! Keeps a worker connected: to any one node as its seed, and to each endpoint that the seed lists.

use std::{
    io,
    net::{SocketAddr, ToSocketAddrs},
    path::Path,
    sync::Arc,
    thread,
    time::Duration,
};

use tidewater_protocol::frames::{Endpoint, local_socket_name};
use tokio::{
    io::{AsyncRead, AsyncWrite},
    net::{TcpStream, UnixStream},
    sync::{oneshot, watch},
    time::{Instant, sleep, timeout},
};
use tokio_rustls::{
    TlsConnector,
    rustls::{ClientConfig, pki_types::ServerName},
};

use super::Access;
use crate::Error;

const FIRST_PAUSE: Duration = Duration::from_millis(20);
const LONGEST_PAUSE: Duration = Duration::from_secs(1);
const DIAL_TIME: Duration = Duration::from_secs(2);

pub trait Stream: AsyncRead + AsyncWrite + Send + Unpin {}

impl<T: AsyncRead + AsyncWrite + Send + Unpin> Stream for T {}

/// When this is dropped, its endpoint is dialled again.
pub struct Dialled {
    /// `None` for the seed.
    pub endpoint: Option<String>,
    pub stream: Box<dyn Stream>,
    _open: oneshot::Sender<()>,
}

pub struct Dialler {
    seeds: Vec<String>,
    tls: Option<TlsConnector>,
    /// A worker that sleeps would be woken each time that the node reads from a Unix socket.
    polls: bool,
    pub endpoints: watch::Sender<Vec<Endpoint>>,
}

impl Dialler {
    pub fn new(access: Access, polls: bool) -> Result<Arc<Dialler>, Error> {
        let tls = match &access.authority {
            Some(path) => Some(trusting(path)?.into()),
            None if access.has_no_tls() => None,
            None => return Err(Error::Refused("this cluster uses TLS, so its file must name an `authority`".into())),
        };
        Ok(Arc::new(Dialler { seeds: access.worker_addresses, tls, polls, endpoints: watch::Sender::default() }))
    }

    /// Gives `take` one connection after another, for as long as this is polled.
    pub async fn keep_connected(self: Arc<Self>, endpoint: Option<String>, take: impl Fn(Dialled)) {
        let (mut pause, mut complaint) = (FIRST_PAUSE, None);
        for turn in 0.. {
            let address = self.address(endpoint.as_deref(), turn).await;
            match timeout(DIAL_TIME, self.connect(&address)).await.unwrap_or_else(|late| Err(late.into())) {
                Ok(stream) => {
                    let (opened, (open, closed)) = (Instant::now(), oneshot::channel());
                    take(Dialled { endpoint: endpoint.clone(), stream, _open: open });
                    closed.await.ok();
                    if opened.elapsed() > LONGEST_PAUSE {
                        (pause, complaint) = (FIRST_PAUSE, None);
                    }
                }
                Err(error) if complaint.replace(error.kind()) == Some(error.kind()) => {}
                Err(error) => tracing::warn!("cannot reach the node at {address}, and will keep trying: {error}"),
            }
            sleep(pause).await;
            pause = LONGEST_PAUSE.min(2 * pause);
        }
    }

    async fn connect(&self, address: &str) -> io::Result<Box<dyn Stream>> {
        if let Some(name) = local_socket_name(address).filter(|_| self.polls && self.tls.is_none())
            && let Ok(stream) = UnixStream::connect(name).await
        {
            return Ok(Box::new(stream));
        }
        set_up(TcpStream::connect(&*resolve(address).await?).await?, address, self.tls.as_ref()).await
    }

    /// Waits while the endpoint is not listed.
    async fn address(&self, endpoint: Option<&str>, turn: usize) -> String {
        let mut endpoints = self.endpoints.subscribe();
        loop {
            let found = {
                let listed = endpoints.borrow_and_update();
                let mut all = self.seeds.iter().chain(listed.iter().map(|it| &it.address));
                match endpoint {
                    Some(name) => listed.iter().find(|it| it.name == name).map(|it| it.address.clone()),
                    None => all.nth(turn % (self.seeds.len() + listed.len())).cloned(),
                }
            };
            match found {
                Some(address) => return address,
                None => endpoints.changed().await.expect("the dialler holds the sender"),
            }
        }
    }
}

/// Looks a name up on a thread of its own. Tokio would use its blocking pool, which the application's code can fill.
async fn resolve(address: &str) -> io::Result<Vec<SocketAddr>> {
    if let Ok(numeric) = address.parse() {
        return Ok(vec![numeric]);
    }
    let (address, (sender, found)) = (address.to_owned(), oneshot::channel());
    thread::Builder::new().name("resolving".into()).spawn(move || {
        _ = sender.send(address.to_socket_addrs().map(Vec::from_iter));
    })?;
    found.await.map_err(io::Error::other)?
}

pub(crate) fn trusting(authority: &Path) -> Result<Arc<ClientConfig>, Error> {
    let trust = || tidewater_node::trusting(&std::fs::read_to_string(authority)?).map_err(io::Error::other);
    trust().map_err(Error::file(authority))
}

/// For a stream that has just connected to `address`.
pub(crate) async fn set_up(
    stream: TcpStream,
    address: &str,
    tls: Option<&TlsConnector>,
) -> io::Result<Box<dyn Stream>> {
    stream.set_nodelay(true)?;
    let Some(tls) = tls else { return Ok(Box::new(stream)) };
    let host = address.rsplit_once(':').map_or(address, |(host, _)| host).trim_matches(['[', ']']);
    let name = ServerName::try_from(host.to_owned()).map_err(io::Error::other)?;
    Ok(Box::new(tls.connect(name, stream).await?))
}

#[cfg(test)]
mod tests {
    use std::{net::TcpListener, sync::mpsc};

    use super::*;

    #[test]
    fn a_node_is_dialled_by_name_while_the_blocking_pool_is_full() {
        let runtime =
            tokio::runtime::Builder::new_current_thread().max_blocking_threads(1).enable_all().build().unwrap();
        let (node, (_release, released)) = (TcpListener::bind("127.0.0.1:0").unwrap(), mpsc::channel::<()>());
        runtime.spawn_blocking(move || released.recv());
        let dialler = Dialler { seeds: vec![], tls: None, polls: false, endpoints: watch::Sender::default() };
        let address = format!("localhost:{}", node.local_addr().unwrap().port());
        runtime.block_on(async { timeout(Duration::from_secs(60), dialler.connect(&address)).await.unwrap().unwrap() });
    }
}
