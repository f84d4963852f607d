//! The lobby of the port for links. The main thread hears of a connection only once its handshake is over,
//! whichever end dialled.
//!
//! Nodes dial from their machines' own addresses. Each of those has a room, and all other addresses share one, so a
//! flood takes neither places nor time from a peer. Dials to a machine have a room of their own, which no flood can enter.

use std::{
    collections::VecDeque,
    fmt, io,
    net::IpAddr,
    sync::{Arc, OnceLock, mpsc},
    time::{Duration, Instant},
};

use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use serde::de::DeserializeOwned;
use socket2::SockRef;
use tidewater_protocol::NodeId;
use tidewater_storage::Wake;
use tokio::{
    net::{TcpListener, TcpStream},
    time::timeout,
};

use super::{
    Broken,
    handshake::Identity,
    link::TIMEOUT,
    opening::{Opened, Opening},
};
use crate::net::{
    preauth::{self, Budget, PreauthPool, Room, Visit},
    socket,
    workers::{
        caller::{Caller, identify},
        handshake::{Refusal, WorkerPort},
        local::LocalListener,
    },
};

pub const PLACES: usize = 128;
/// Short enough that in a flood a peer gets to the front before it gives up.
const BACKLOG: i32 = 1_024;
/// A stranger must not be able to fill the log.
const WARN_EVERY: Duration = Duration::from_secs(5);

/// How a handshake ended. Every dial has one, and an accepted connection only if it has proved itself.
pub struct Arrival<T> {
    pub dialled: Option<NodeId>,
    pub bytes_received: usize,
    pub outcome: Result<Opened<T>, Broken>,
}

pub struct Reception<T> {
    pub(super) lobby: PreauthPool,
    /// Until it opens.
    listener: Option<TcpListener>,
    desk: Arc<Desk<T>>,
    arrivals: mpsc::Receiver<Arrival<T>>,
    /// The ends of dials that came before a caller.
    passed_over: VecDeque<Arrival<T>>,
}

/// What the lobby's thread works from.
struct Desk<T> {
    identity: Mutex<Arc<Identity>>,
    machines: Mutex<FxHashMap<IpAddr, Arc<Room>>>,
    elsewhere: Arc<Room>,
    dials: Mutex<FxHashMap<IpAddr, Arc<Room>>>,
    arrivals: mpsc::Sender<Arrival<T>>,
    wake: Wake,
    next_warning: Mutex<Instant>,
    handshake_time: Mutex<Duration>,
    workers: OnceLock<Arc<WorkerPort>>,
}

impl<T: DeserializeOwned + Send + 'static> Reception<T> {
    pub fn new(listener: std::net::TcpListener, identity: &Identity, wake: Wake) -> io::Result<Reception<T>> {
        SockRef::from(&listener).listen(BACKLOG)?;
        let (lobby, (sender, arrivals)) = (PreauthPool::start("link-lobby")?, mpsc::channel());
        let listener = {
            let _inside = lobby.runtime().enter();
            TcpListener::from_std(listener)?
        };
        let desk = Desk {
            identity: Mutex::new(Arc::new(identity.clone())),
            machines: Mutex::default(),
            elsewhere: Room::new(PLACES),
            dials: Mutex::default(),
            arrivals: sender,
            wake,
            workers: OnceLock::new(),
            next_warning: Mutex::new(Instant::now()),
            handshake_time: Mutex::new(Duration::from_micros(TIMEOUT)),
        };
        Ok(Reception { lobby, listener: Some(listener), desk: Arc::new(desk), arrivals, passed_over: VecDeque::new() })
    }

    /// Handshakes that begin from now on go by this.
    pub fn expect(&self, identity: &Identity) {
        *self.desk.identity.lock() = Arc::new(identity.clone());
        let mut machines = self.desk.machines.lock();
        for peer in identity.addresses.iter() {
            machines.entry(peer.ip()).or_insert_with(|| Room::new(PLACES));
        }
    }

    pub fn accept_workers(&self, port: WorkerPort) -> io::Result<()> {
        let (port, _inside) = (self.desk.workers.get_or_init(|| Arc::new(port)), self.lobby.runtime().enter());
        let address = port.handle.shape().places[usize::from(port.node.0)].link_authority();
        if let Some(listener) = LocalListener::bind(&address)? {
            let accepting = self.desk.clone().accept_local_workers(listener, port.clone());
            tokio::spawn(async { Budget::new().run(accepting, &mut Duration::default()).await });
        }
        Ok(())
    }

    /// The lobby goes by the real time, whatever the links are told.
    #[cfg(test)]
    pub fn stop_the_clock(&self) {
        *self.desk.handshake_time.lock() = Duration::MAX;
    }

    /// Takes over a connection that has been begun.
    pub fn call(&self, node: NodeId, stream: std::net::TcpStream) {
        self.lobby.runtime().spawn(self.desk.clone().call(node, stream));
    }

    /// The first call opens the door, so that nobody is greeted before the node knows its shape.
    pub fn next_arrival(&mut self) -> Option<Arrival<T>> {
        if let Some(listener) = self.listener.take() {
            let accepting = self.desk.clone().accept_all(listener);
            self.lobby.runtime().spawn(async { Budget::new().run(accepting, &mut Duration::default()).await });
        }
        self.passed_over.pop_front().or_else(|| self.arrivals.try_recv().ok())
    }

    /// The next link that a peer has dialled. It opens no door, and leaves all else for [`Reception::next_arrival`].
    pub fn next_caller(&mut self) -> Option<Opened<T>> {
        loop {
            match self.arrivals.try_recv().ok()? {
                Arrival { dialled: None, outcome: Ok(opened), .. } => return Some(opened),
                other => self.passed_over.push_back(other),
            }
        }
    }
}

impl<T: DeserializeOwned + Send + 'static> Desk<T> {
    /// It never waits for a room's places or time, because a peer may be next in the kernel's queue.
    async fn accept_all(self: Arc<Self>, listener: TcpListener) {
        loop {
            let (stream, from) = preauth::accept(&listener).await;
            let room = self.machines.lock().get(&from).unwrap_or(&self.elsewhere).clone();
            if room.budget.spent_until().is_none() {
                tokio::spawn(self.clone().receive(stream, from, room.enter()));
            }
        }
    }

    async fn accept_local_workers(self: Arc<Self>, listener: LocalListener, port: Arc<WorkerPort>) {
        loop {
            let caller = (preauth::accept_by(|| listener.accept()).await, IpAddr::from([127, 0, 0, 1]));
            if self.elsewhere.budget.spent_until().is_none() {
                let (desk, port, visit) = (self.clone(), port.clone(), self.elsewhere.enter());
                tokio::spawn(async move {
                    let greeting = visit.run(desk.greet_worker(port, caller, (&[], false), &visit));
                    _ = desk.in_time(async { greeting.await.ok_or(Broken::Silent) }).await;
                });
            }
        }
    }

    async fn receive(self: Arc<Self>, stream: TcpStream, from: IpAddr, visit: Visit) {
        let mut bytes_received = 0;
        let answering = self.answer(stream, from, &visit, &mut bytes_received);
        match self.in_time(async { visit.run(answering).await.unwrap_or(Err(Broken::Silent)) }).await {
            Ok(Some(opened)) => self.announce(Arrival { dialled: None, bytes_received, outcome: Ok(opened) }),
            Err(Broken::Refused(why)) if why.needs_action() => {
                self.announce(Arrival { dialled: None, bytes_received, outcome: Err(why.into()) })
            }
            Err(why @ (Broken::Refused(_) | Broken::Garbled)) => self.warn(from, format_args!("refused a link: {why}")),
            Ok(None) | Err(_) => {}
        }
    }

    /// Gives no link if the caller is a worker.
    async fn answer(
        &self,
        mut stream: TcpStream,
        from: IpAddr,
        visit: &Visit,
        bytes_received: &mut usize,
    ) -> Result<Option<Opened<T>>, Broken> {
        let (caller, first) = identify(&mut stream).await?;
        let (Caller::Worker { uses_tls }, Some(port)) = (caller, self.workers.get()) else {
            return self.shake_hands((stream, first), None, visit, bytes_received).await.map(Some);
        };
        socket::tune_worker((&stream).into())?;
        self.greet_worker(port.clone(), (stream, from), (&first, uses_tls), visit).await;
        Ok(None)
    }

    async fn greet_worker(
        &self,
        port: Arc<WorkerPort>,
        (stream, from): (TcpStream, IpAddr),
        opening: (&[u8], bool),
        visit: &Visit,
    ) {
        if let Err(Refusal { why, is_final: true }) = port.greet((stream, from), opening, visit).await {
            self.warn(from, format_args!("refused a worker: {why}"));
        }
    }

    fn warn(&self, from: IpAddr, warning: fmt::Arguments) {
        let mut next_warning = self.next_warning.lock();
        if Instant::now() >= *next_warning {
            *next_warning = Instant::now() + WARN_EVERY;
            tracing::warn!(peer = %from, "{warning}");
        }
    }

    async fn call(self: Arc<Self>, node: NodeId, stream: std::net::TcpStream) {
        let mut bytes_received = 0;
        let outcome = self.in_time(async {
            // Failover waits for news of a refusal, so connecting waits for no budget.
            let stream = TcpStream::from_std(stream)?;
            stream.writable().await?;
            stream.take_error()?.map_or(Ok(()), Err)?;
            let machine = self.identity.lock().address_of(node).ip();
            // The peer's name may have moved to this address.
            self.machines.lock().entry(machine).or_insert_with(|| Room::new(PLACES));
            // There is one dial at most for each peer, so places need no limit.
            let visit = self.dials.lock().entry(machine).or_insert_with(|| Room::new(usize::MAX)).enter();
            let shaking = self.shake_hands((stream, vec![]), Some(node), &visit, &mut bytes_received);
            visit.run(shaking).await.unwrap_or(Err(Broken::Silent))
        });
        let outcome = outcome.await;
        self.announce(Arrival { dialled: Some(node), bytes_received, outcome });
    }

    async fn shake_hands(
        &self,
        (stream, already_read): (TcpStream, Vec<u8>),
        dialled: Option<NodeId>,
        visit: &Visit,
        bytes_received: &mut usize,
    ) -> Result<Opened<T>, Broken> {
        let identity = self.identity.lock().clone();
        let opening = Opening::new(&identity, dialled);
        opening.complete(stream, already_read, &identity, bytes_received).await.inspect(|_| visit.prove())
    }

    fn announce(&self, arrival: Arrival<T>) {
        self.arrivals.send(arrival).ok();
        (self.wake)();
    }

    async fn in_time<Done>(&self, opening: impl Future<Output = Result<Done, Broken>>) -> Result<Done, Broken> {
        let limit = *self.handshake_time.lock();
        timeout(limit, opening).await.unwrap_or(Err(Broken::Silent))
    }
}
