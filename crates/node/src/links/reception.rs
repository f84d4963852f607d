//! The lobby of the port for links. The main thread hears of a connection only once its handshake is over.
//!
//! Nodes dial from their machines' own addresses. Each of those has a room, and all other addresses share one, so a
//! flood takes neither places nor time from a peer.

use std::{
    io,
    net::IpAddr,
    os::fd::AsRawFd,
    sync::{Arc, mpsc},
    time::{Duration, Instant},
};

use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use serde::de::DeserializeOwned;
use socket2::SockRef;
use tidewater_storage::Wake;
use tokio::{
    io::{Interest, unix::AsyncFd},
    net::{TcpListener, TcpStream},
    time::timeout,
};

use super::{
    Broken,
    handshake::Identity,
    link::{Link, TIMEOUT},
};
use crate::{
    Counters,
    lobby::{self, Budget, Lobby, Room, SLICE_BYTES, Visit},
    poller::Ready,
    socket,
};

pub const PLACES: usize = 128;
/// Short enough that in a flood a peer gets to the front before it gives up.
const BACKLOG: i32 = 1_024;
/// A stranger must not be able to fill the log.
const WARN_EVERY: Duration = Duration::from_secs(5);

/// An open link, and the frames that came with the end of its handshake.
pub type Arrival<T> = (Link, Vec<T>);

pub struct Reception<T> {
    lobby: Lobby,
    /// Until it opens.
    listener: Option<TcpListener>,
    desk: Arc<Desk<T>>,
    arrivals: mpsc::Receiver<Arrival<T>>,
}

/// What the lobby's thread works from.
struct Desk<T> {
    identity: Mutex<Arc<Identity>>,
    machines: Mutex<FxHashMap<IpAddr, Arc<Room>>>,
    elsewhere: Arc<Room>,
    arrivals: mpsc::Sender<Arrival<T>>,
    wake: Wake,
    next_warning: Mutex<Instant>,
}

impl<T: DeserializeOwned + Send + 'static> Reception<T> {
    pub fn new(listener: std::net::TcpListener, identity: &Identity, wake: Wake) -> io::Result<Reception<T>> {
        SockRef::from(&listener).listen(BACKLOG)?;
        let (lobby, (sender, arrivals)) = (Lobby::start("link-lobby")?, mpsc::channel());
        let listener = {
            let _inside = lobby.runtime().enter();
            TcpListener::from_std(listener)?
        };
        let desk = Desk {
            identity: Mutex::new(Arc::new(identity.clone())),
            machines: Mutex::default(),
            elsewhere: Room::new(PLACES),
            arrivals: sender,
            wake,
            next_warning: Mutex::new(Instant::now()),
        };
        Ok(Reception { lobby, listener: Some(listener), desk: Arc::new(desk), arrivals })
    }

    /// Handshakes that begin from now on go by this.
    pub fn expect(&self, identity: &Identity) {
        *self.desk.identity.lock() = Arc::new(identity.clone());
        let mut machines = self.desk.machines.lock();
        for peer in identity.addresses.iter() {
            machines.entry(peer.ip()).or_insert_with(|| Room::new(PLACES));
        }
    }

    /// The first call opens the door, so that nobody is greeted before the node knows its shape.
    pub fn next_arrival(&mut self) -> Option<Arrival<T>> {
        if let Some(listener) = self.listener.take() {
            let accepting = self.desk.clone().accept_all(listener);
            self.lobby.runtime().spawn(async { Budget::new().run(accepting, &mut Duration::default()).await });
        }
        self.arrivals.try_recv().ok()
    }
}

impl<T: DeserializeOwned + Send + 'static> Desk<T> {
    /// It never waits for a room's places or time, because a peer may be next in the kernel's queue.
    async fn accept_all(self: Arc<Self>, listener: TcpListener) {
        loop {
            let (stream, from) = lobby::accept(&listener).await;
            let room = self.machines.lock().get(&from).unwrap_or(&self.elsewhere).clone();
            if room.budget.spent_until().is_none() {
                tokio::spawn(self.clone().receive(stream, from, room.enter()));
            }
        }
    }

    async fn receive(self: Arc<Self>, stream: TcpStream, from: IpAddr, visit: Visit) {
        match timeout(Duration::from_micros(TIMEOUT), visit.run(self.shake_hands(stream, &visit))).await {
            Ok(Some(Ok(arrival))) => {
                self.arrivals.send(arrival).ok();
                (self.wake)();
            }
            Ok(Some(Err(why @ (Broken::Refused(_) | Broken::Garbled)))) => {
                let mut next_warning = self.next_warning.lock();
                if Instant::now() >= *next_warning {
                    *next_warning = Instant::now() + WARN_EVERY;
                    tracing::warn!(peer = %from, "refused a link: {why}");
                }
            }
            _ => {}
        }
    }

    async fn shake_hands(&self, stream: TcpStream, visit: &Visit) -> Result<Arrival<T>, Broken> {
        let (stream, identity) = (stream.into_std()?, self.identity.lock().clone());
        socket::tune_link((&stream).into())?;
        let file = stream.as_raw_fd();
        let mut link = Link::new(mio::net::TcpStream::from_std(stream), &identity, None, 0);
        // SAFETY: the link keeps the socket open, and this is declared after it, so is dropped before it.
        let socket = unsafe { AsyncFd::register(file) }.map_err(io::Error::from)?;
        let (mut scratch, mut frames) = (vec![0; SLICE_BYTES], vec![]);
        while link.is_opening() {
            link.write_unsent()?;
            let interest = match link.unsent_bytes() {
                0 => Interest::READABLE,
                _ => Interest::READABLE | Interest::WRITABLE,
            };
            let mut woken = socket.ready(interest).await?;
            let ended = woken.ready().is_read_closed();
            link.note(Ready { token: mio::Token(0), readable: true, writable: false, ended });
            link.read(0, &identity, &mut scratch, &mut Counters::default(), |_, frame| frames.push(frame))?;
            if !link.is_readable() {
                woken.clear_ready();
            }
            tokio::task::yield_now().await;
        }
        visit.prove();
        Ok((link, frames))
    }
}
