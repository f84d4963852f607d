//! Serves HTTP/1.1 and HTTP/2 on one port: over TLS if the node has certificates, and otherwise in plain.

mod accept_queue;
mod answer;
mod arrivals;
mod body;
pub mod budget;
pub mod connection;
mod cork;
mod date;
mod direct;
mod guest;
mod half_close;
mod http1;
mod http2;
pub mod line;
mod ping;
mod preface;
mod probe;
mod read_queue;
pub mod requester;
mod seldom;
mod streams;
#[cfg(all(test, feature = "slow"))]
mod tests;
mod watchdog;

use std::{
    convert::Infallible,
    error::Error,
    io,
    sync::Arc,
    time::{Duration, Instant},
};

use accept_queue::{AcceptQueue, Sample};
use arrivals::{Arrival, Arrivals};
pub use body::Incoming;
use budget::Budget;
use bytes::Bytes;
pub use direct::{DirectRoutes, WholeAnswer};
pub use guest::{Credentials, is_authenticated, vouch_for};
use guest::{Guest, Rationed};
pub use half_close::note_body_pending;
use hyper::{Request, Response, body::Body, service::Service};
use read_queue::ReadQueue;
use tokio::{
    net::{TcpListener, TcpStream},
    runtime,
    sync::watch,
    time::timeout,
};
use tokio_rustls::TlsAcceptor;

use crate::{
    Tls,
    net::{
        open_files::Files,
        preauth::{PreauthPool, Room},
        socket,
    },
};

const MOST_STRANGERS: usize = 1_024;
const TLS_HANDSHAKE_TIME: Duration = Duration::from_secs(10);
const WAIT_FOR_A_THREAD: Duration = Duration::from_millis(2);
const TIME_FOR_A_LAST_REQUEST: Duration = Duration::from_millis(250);

/// A server that is running.
pub struct Ingress {
    /// The door and each connection have a receiver for as long as they are open.
    closing: watch::Sender<()>,
    _lobby: PreauthPool,
}

/// Whom an ingress lets in, and where to.
pub struct Door {
    pub tls: Option<Tls>,
    pub credentials: Credentials,
    pub direct: Option<Arc<dyn DirectRoutes>>,
    /// Connections are dealt out to these, once they have shown credentials.
    pub runtimes: Vec<runtime::Handle>,
    /// Any more wait in the kernel's queue.
    pub most_connections: usize,
    pub files: Arc<Files>,
    /// The node's, in bytes.
    pub memory: usize,
}

impl Ingress {
    pub fn open<S, B>(listener: std::net::TcpListener, door: Door, service: S) -> io::Result<Ingress>
    where
        S: Service<Request<Incoming>, Response = Response<B>, Error = Infallible, Future: Send>,
        S: Clone + Send + 'static,
        B: Body<Data = Bytes, Error: Into<Box<dyn Error + Send + Sync>>> + Unpin + Send + 'static,
    {
        let (lobby, (closing, mut closed)) = (PreauthPool::start("http-lobby")?, watch::channel(()));
        let room = Room::new(MOST_STRANGERS.min(door.most_connections.div_ceil(2)));
        let _inside = lobby.runtime().enter();
        let accepting = accept_all(TcpListener::from_std(listener)?, door, room.clone(), service, closed.clone());
        tokio::spawn(async move {
            let mut spent = Duration::ZERO;
            tokio::select! {
                _ = closed.changed() => {}
                () = room.budget.run(accepting, &mut spent) => {}
                () = warn_when_spent(&room) => {}
            }
        });
        drop(_inside);
        Ok(Ingress { closing, _lobby: lobby })
    }

    /// Takes no more connections or requests. Those under way are still answered.
    pub fn close(&mut self) {
        self.closing.send_replace(());
    }

    pub fn is_closed(&self) -> bool {
        self.closing.is_closed()
    }
}

/// An application that forgets to vouch for its callers must not be left to wonder why they are slow.
async fn warn_when_spent(room: &Room) {
    loop {
        room.budget.ran_out().await;
        tracing::warn!(
            "connections without a token have used up their tenth of a core, and must wait; unless this is a flood, have \
             the routes that they use call `tidewater::http::vouch_for`"
        );
        tokio::time::sleep(Duration::from_secs(60)).await;
    }
}

async fn accept_all<S, B>(listener: TcpListener, door: Door, room: Arc<Room>, service: S, closed: watch::Receiver<()>)
where
    S: Service<Request<Incoming>, Response = Response<B>, Error = Infallible, Future: Send> + Clone + Send + 'static,
    B: Body<Data = Bytes, Error: Into<Box<dyn Error + Send + Sync>>> + Unpin + Send + 'static,
{
    let mut arrivals = Arrivals::new(listener, room, door.files.clone(), door.most_connections);
    let budget = Budget::for_routes(door.memory);
    let threads: Vec<_> = door.runtimes.iter().cloned().map(ReadQueue::new).collect();
    let (mut turns, mut queue) = (threads.iter().cycle(), AcceptQueue::new(Instant::now()));
    loop {
        let Some(home) = turns.by_ref().take(threads.len()).find(|thread| thread.takes_connections()) else {
            tokio::time::sleep(WAIT_FOR_A_THREAD).await;
            continue;
        };
        let (visit, Arrival { stream, file, .. }) = arrivals.next().await;
        let sample = || Sample {
            waited: socket::since_last_data(&stream).unwrap_or_default(),
            authenticated: threads.iter().map(|thread| thread.take_count()).sum(),
        };
        if let Some(length) = queue.note_accepted(Instant::now(), sample)
            && let Err(error) = arrivals.resize_kernel_queue(length)
        {
            tracing::debug!("cannot resize the queue of new connections: {error}");
        }
        let guest = Guest::new(visit, door.credentials.clone(), home.clone());
        let tls = door.tls.as_ref().map(|tls| TlsAcceptor::from(tls.current().ingress));
        let serving =
            serve(stream, tls, service.clone(), door.direct.clone(), guest.clone(), budget.clone(), closed.clone());
        guest.spawn(futures_util::FutureExt::map(serving, |()| drop(file)));
    }
}

async fn serve<S, B>(
    stream: TcpStream,
    tls: Option<TlsAcceptor>,
    service: S,
    direct: Option<Arc<dyn DirectRoutes>>,
    guest: Arc<Guest>,
    budget: Arc<Budget>,
    mut closed: watch::Receiver<()>,
) where
    S: Service<Request<Incoming>, Response = Response<B>, Error = Infallible, Future: Send> + Send + 'static,
    B: Body<Data = Bytes, Error: Into<Box<dyn Error + Send + Sync>>> + Unpin + Send + 'static,
{
    // One that was reset while it waited has no peer, though its greeting can still be read, and would be answered.
    let Ok(_) = socket::tune_client((&stream).into()).and_then(|()| stream.peer_addr()) else { return };
    // A client that has just connected, or has not been told to close yet, may have a request on its way.
    let closing = async {
        _ = closed.changed().await;
        Box::pin(tokio::time::sleep(TIME_FOR_A_LAST_REQUEST)).await;
    };
    let Some(tls) = tls else {
        let stream = Rationed::new(stream, |stream| stream, guest.clone());
        return connection::serve(stream, service, direct, Some(guest), budget, closing).await;
    };
    // Boxed, so that a plain connection does not carry the room for it.
    Box::pin(async move {
        let Ok(Ok(stream)) = timeout(TLS_HANDSHAKE_TIME, tls.accept(stream)).await else {
            return tracing::debug!("a client did not complete its TLS handshake");
        };
        let stream = Rationed::new(stream, |stream| stream.get_mut().0, guest.clone());
        connection::serve(stream, service, direct, Some(guest), budget, closing).await
    })
    .await
}
