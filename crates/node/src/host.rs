//! The process around a node. It outlives any failure of the disk or the protocol, and boots the node afresh.

use std::{
    convert::Infallible,
    error::Error,
    io,
    net::{SocketAddr, TcpListener},
    sync::{Arc, atomic::Ordering::Relaxed},
    thread,
    time::{Duration, Instant},
};

use bytes::Bytes;
use hyper::{HeaderMap, Request, Response, body::Body, service::Service};
use tidewater_protocol::{Recovered, RuntimeVersion, ThreadId, codec};
use tidewater_storage::{Disk, DiskConfig, OpenError, Wake};

use crate::{
    Counters, Handle, NodeConfig, Place, Topology,
    cluster::shape_saver::ShapeSaver,
    config::SaveShape,
    fault::Fault,
    ingress::{DirectRoutes, Door, Incoming, Ingress},
    injected_faults, memory,
    metrics::disk_gauge::{self, Gauge},
    net::{open_files::Files, socket},
    runtime::{
        affinity,
        async_side::AsyncSide,
        calls::Origin,
        clock::{self, Clock},
        cores::{self, Cores},
        mailbox::Mailboxes,
        poller::{self, Poller},
        sending::Sending,
        shards::Wiring,
    },
    start_error::{StartError, check_file_limit},
    watchdog::{self, Note, Restart, post::NewPosts},
};

/// A process that was killed a moment ago may hold its port and its folder for this long.
const PREDECESSOR_GONE: Duration = Duration::from_secs(2);
pub struct Host {
    pub(crate) config: NodeConfig,
    pub(crate) clock: Clock,
    pub(crate) poller: Poller,
    pub(crate) handle: Handle,
    pub(crate) shape_saver: ShapeSaver,
    pub(crate) plan_saver: ShapeSaver,
    pub(crate) cores: Cores,
    /// In bytes.
    pub(crate) memory: usize,
    pub(crate) counters: Counters,
    pub(crate) gauge: Gauge,
    pub(crate) is_restarting: bool,
    pub(crate) times_superseded: u64,
    pub(crate) restart: Option<Restart>,
    serving: Option<Ingress>,
    /// Keeps the ingress's port open through a restart, so that connections wait there and none is refused.
    kept_port: Option<TcpListener>,
    pub(crate) async_side: AsyncSide,
    pub(crate) files: Arc<Files>,
    // Claimed by `start`, and held until they are first used.
    listener: Option<TcpListener>,
    ingress: Option<TcpListener>,
    disk: Option<(Disk, Recovered)>,
    has_had_disk: bool,
}

impl Host {
    /// Claims the node's ports, and then its folder. Call it on the thread that will [`run`](Host::run) the node.
    pub fn start(config: NodeConfig, shape: Topology) -> Result<Host, StartError> {
        if shape.layout.runtime_version > RuntimeVersion::OWN {
            return Err(StartError::RuntimeVersion(shape.layout.runtime_version));
        }
        let place = &shape.places[usize::from(config.id.0)];
        poller::sharpen_timers();
        injected_faults::watch_if_asked(&shape.layout.node(config.id).name)?;
        let file_limit = check_file_limit(socket::make_room_for_files()?, config.id, &shape.layout)?;
        let cores = Cores::of(config.id, &shape, config.threads);
        cores.stop_preempting_if_crowded();
        let memory = memory::share(cores::nodes_on_host_of(config.id, &shape));
        let files = Files::new(file_limit, config.application.catalog());
        let runs_workflows = |service: &str| config.application.catalog().runs_workflows(service);
        let router = cores.router(config.id, &shape.layout, runs_workflows);
        let handle = Handle::with_router(config.id, router, shape.clone(), memory);
        handle.0.announcer.own.get_or_init(|| (config.id, config.application.catalog().clone()));
        handle.0.announcer.code.get_or_init(|| config.application.code().clone());
        if config.membership.is_founded {
            handle.0.founded_cluster.get_or_init(|| config.key.cluster.clone());
        }
        let listener = Some(listen(place.listen, &config)?);
        // A draft is not saved, since that would mark it as founded.
        let (poller, draft) = (Poller::new()?, (!config.membership.is_founded).then_some(shape.layout.version));
        let saver = |name, save: &SaveShape| ShapeSaver::start(name, save.clone(), draft, waker_of(&poller));
        let mut host = Host {
            shape_saver: saver("shape-saver", &config.membership.save_shape)?,
            plan_saver: saver("plan-saver", &config.membership.save_plan)?,
            listener,
            ingress: None,
            kept_port: None,
            clock: handle.0.clock,
            handle,
            async_side: AsyncSide::start(cores.async_threads, memory, &config.application, &files)?,
            files,
            cores,
            memory,
            is_restarting: false,
            times_superseded: 0,
            restart: None,
            serving: None,
            gauge: disk_gauge::start_gauge(config.data.clone())?,
            config,
            poller,
            counters: Counters {
                started_micros: clock::wall_time(),
                runtime_version: RuntimeVersion::OWN,
                ..Counters::default()
            },
            disk: None,
            has_had_disk: false,
        };
        host.disk = match host.open_disk() {
            Err(StartError::Folder(error)) if error.is_retryable() => None,
            opened => Some(opened?),
        };
        // Only now, or clients would wait unheard while the disk is opened.
        host.kept_port = place.ingress.map(|address| listen(address, &host.config)).transpose()?;
        host.ingress = host.kept_port.as_ref().map(TcpListener::try_clone).transpose()?;
        // The first requests that come while the node boots wait for it.
        host.mailboxes().open_for(Some(host.boot_id()));
        Ok(host)
    }

    pub fn handle(&self) -> Handle {
        self.handle.clone()
    }

    /// Serves HTTP, if this node is an ingress. `service` is called inside a runtime that will do so.
    ///
    /// A connection is a stranger, with a small share of the node, until `token_in` gives an id for one of its requests.
    pub fn serve_http<S, B>(
        &mut self,
        token_in: impl Fn(&HeaderMap) -> Option<u32> + Send + Sync + 'static,
        service: impl FnOnce(Handle) -> (S, Option<Arc<dyn DirectRoutes>>),
    ) -> Result<(), StartError>
    where
        S: Service<Request<Incoming>, Response = Response<B>, Error = Infallible>,
        S: Service<Request<Incoming>, Future: Send> + Clone + Send + 'static,
        B: Body<Data = Bytes, Error: Into<Box<dyn Error + Send + Sync>>> + Unpin + Send + 'static,
    {
        let Some(listener) = self.ingress.take() else { return Ok(()) };
        let (most_connections, runtimes) = (self.files.most_clients(), self.async_side.for_http());
        let cores = self.cores.share / runtimes.len() as f32;
        runtimes
            .iter()
            .for_each(|runtime| drop(runtime.spawn(async move { crate::overload::begin_on_this_thread(cores) })));
        let first = runtimes[0].clone();
        let _inside = first.enter();
        let (service, direct) = service(self.handle.clone());
        let door = Door {
            direct,
            tls: self.config.key.tls.clone(),
            credentials: Arc::new(token_in),
            runtimes,
            most_connections,
            memory: self.memory,
            files: self.files.clone(),
        };
        self.serving = Some(Ingress::open(listener, door, service)?);
        Ok(())
    }

    /// Says how to start the process anew, from any thread, once the application's code has taken one for good. Without
    /// this, endless code leaves the node stuck, and a stack overflow ends the process with nobody told why.
    ///
    /// `restart` may be called from a signal's handler, so it must not allocate. It is given a note, which is the
    /// `last_note` of the process that it starts.
    pub fn restart_with(&mut self, last_note: &[u8], restart: impl Fn(&[u8]) + Send + Sync + 'static) {
        let restart: Restart = Arc::new(move |note| {
            affinity::stop_monitor();
            restart(note)
        });
        watchdog::catch_aborts(restart.clone());
        self.restart = Some(restart);
        if let Ok(note) = codec::decode::<Note>(last_note) {
            note.take_up(&self.handle, self.config.application.catalog());
        }
    }

    /// Gives the shard threads cores of their own while they are busy, if the host has enough. This moves all of the
    /// process's threads, so it is for a process that runs nothing but this node.
    pub fn divide_cores(&self) {
        affinity::start_monitor(self.cores);
        for runtime in self.async_side.for_http().into_iter().chain([self.async_side.calls.runtime()]) {
            runtime.spawn(async { affinity::register_edge_thread() });
        }
    }

    /// For any thread: a number that changes unless the main thread is stuck. Slow code that has time left is not.
    pub fn signs_of_life(&self) -> impl Fn() -> u64 + Send + use<> {
        let mailboxes = self.mailboxes().clone();
        move || {
            let progress = &mailboxes.of(ThreadId::MAIN).progress;
            progress.turns.load(Relaxed) + progress.last_calling.load(Relaxed)
        }
    }

    /// What a boot begins with: the port for links, and the disk with what it holds.
    pub(crate) fn claim_for_boot(&mut self) -> Result<(TcpListener, Disk, Recovered), Fault> {
        // Between boots the port is closed, which tells peers at once that this node is not to be waited for.
        let listener = self.listener.take();
        let (mut disk, recovered) = self.disk.take().map_or_else(|| self.open_disk(), Ok)?;
        disk.inspect_tables()?;
        let address = self.place().listen;
        let listener = listener.map_or_else(|| listen(address, &self.config), Ok)?;
        tracing::info!(%address, flushes = recovered.flushes.len(), saved_shards = recovered.heads.len(), "booting");
        Ok((listener, disk, recovered))
    }

    pub(crate) fn prepare_to_restart(&self) {
        if let Some(Err(error)) = self.kept_port.as_ref().map(socket::bequeath) {
            tracing::warn!("the ingress's port closes for the restart: {error}");
        }
        affinity::stop_monitor();
    }

    fn place(&self) -> Place {
        self.handle.shape().places[usize::from(self.config.id.0)].clone()
    }

    pub(crate) fn close_ingress(&mut self) {
        self.serving.iter_mut().for_each(Ingress::close);
        self.kept_port.take_if(|_| !self.is_restarting);
    }

    pub(crate) fn is_ingress_closed(&self) -> bool {
        self.serving.as_ref().is_none_or(Ingress::is_closed)
    }

    /// Counts from zero.
    pub(crate) fn boot_id(&self) -> u64 {
        self.counters.reboots
    }

    pub(crate) fn mailboxes(&self) -> &Mailboxes {
        &self.handle.0.mailboxes
    }

    pub(crate) fn wiring(&self, thread: ThreadId, posts: &NewPosts, sending: Sending) -> Wiring {
        let mailboxes = self.mailboxes().clone();
        let jobs = self.async_side.jobs(Origin { mailboxes: mailboxes.clone(), thread, boot_id: self.boot_id() });
        Wiring {
            node: self.config.id,
            handle: self.handle.clone(),
            thread,
            boot_id: self.boot_id(),
            mailboxes,
            jobs,
            sending,
            clock: self.clock,
            posts: posts.clone(),
        }
    }

    /// Wakes the main thread.
    pub(crate) fn waker(&self) -> Wake {
        waker_of(&self.poller)
    }

    fn open_disk(&mut self) -> Result<(Disk, Recovered), StartError> {
        let NodeConfig { id, key, data, witness, settings, .. } = &self.config;
        let config = DiskConfig {
            folder: data.clone(),
            cluster: key.cluster.clone(),
            node: self.handle.shape().layout.node(*id).name.clone(),
            flush_delay: Duration::from_micros(settings.flush),
            memory: self.memory,
            witness: witness.clone(),
        };
        let open = if self.has_had_disk { Disk::reopen } else { Disk::open };
        let is_held = |error: &OpenError| matches!(error, OpenError::Locked { .. });
        let opened = outwait_predecessor(|| open(config.clone(), self.waker()), is_held)?;
        self.has_had_disk = true;
        Ok(opened)
    }
}

fn waker_of(poller: &Poller) -> Wake {
    let notifier = poller.notifier();
    Arc::new(move || notifier.notify())
}

fn listen(listed: SocketAddr, config: &NodeConfig) -> Result<TcpListener, StartError> {
    let address = SocketAddr::new(config.listen_on.unwrap_or(listed.ip()), listed.port());
    if let Some(listener) = socket::inherited(address) {
        return Ok(listener);
    }
    let is_in_use = |error: &io::Error| error.kind() == io::ErrorKind::AddrInUse;
    outwait_predecessor(|| socket::listen(address), is_in_use).map_err(|source| {
        if is_in_use(&source) { StartError::PortInUse(address) } else { StartError::Listen { address, source } }
    })
}

fn outwait_predecessor<T, E>(claim: impl Fn() -> Result<T, E>, is_held: impl Fn(&E) -> bool) -> Result<T, E> {
    let began = Instant::now();
    loop {
        match claim() {
            Err(error) if is_held(&error) && began.elapsed() < PREDECESSOR_GONE => {
                thread::sleep(Duration::from_millis(5));
            }
            claimed => return claimed,
        }
    }
}
