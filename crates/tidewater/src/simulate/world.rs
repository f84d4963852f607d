//! The simulated cluster between a real worker and a real ingress, and the rules by which its virtual time passes.
//!
//! Time stands still while the worker has just been given work, so a busy host changes no outcome. It runs at full speed
//! until the last news has had its effect. It follows the real clock while slow code or a client's long wait is all that is
//! open, and otherwise stands still.

use std::{
    collections::{BTreeMap, VecDeque},
    io,
    net::{SocketAddr, TcpListener},
    sync::{
        Arc,
        mpsc::{Receiver, Sender},
    },
    time::{Duration, Instant},
};

use tidewater::{
    Application, Layout, NodeId,
    http::{Api, Token},
};
use tidewater_node::{Asker, Place, StandIn, Topology, wall_time};
use tidewater_protocol::{
    MILLISECOND, Micros, Request, Response, SECOND, Settings, Unavailable, WallTime, WorkerAction, WorkerInfo,
    frames::{Endpoint, Frame, LARGEST_FRAME, ToNode, ToWorker},
};
use tidewater_simulator::{Blueprint, Cluster, Conditions, Narration, Ticket};

use super::{
    connection::{Connection, Owed},
    crashes::{Crashes, Victim},
    sockets::{Greeted, say},
};

/// The real time for which virtual time waits for a call, and for any other code or a connection.
const PATIENCE_WITH_A_CALL: Duration = Duration::from_millis(250);
const PATIENCE: Duration = Duration::from_secs(5);
/// A worker gives up on a node that is silent for 10 s.
const PING_EVERY: Duration = Duration::from_secs(1);
/// Several flushes, within which any news has had its effect.
const AFTERMATH: Micros = 50 * MILLISECOND;
/// The virtual time between two looks at what the nodes have for the worker.
const STRIDE: Micros = 200;
const REAL_STRIDE: Duration = Duration::from_millis(2);
/// Far longer than the shards of a sound cluster take to get their leaders.
const RECOVERY: Micros = 60 * SECOND;

pub enum Event {
    Command(String),
    /// The ingress has a request.
    Request,
    Greeted(usize, Box<Greeted>),
    Frame(usize, Vec<u8>),
    Closed(usize),
}

pub struct World {
    pub cluster: Cluster,
    pub crashes: Crashes,
    /// By idempotency key: how often each call has failed, and why it last did.
    pub failures: BTreeMap<String, (usize, String)>,
    ingress: StandIn,
    events: Receiver<Event>,
    commands: VecDeque<String>,
    address: SocketAddr,
    connections: BTreeMap<usize, Connection>,
    /// When a connection to a node was last found to be missing.
    dialling_since: Instant,
    pinged: Instant,
    requests: Vec<(Ticket, Request, Asker)>,
    busy_until: Micros,
    /// Why the worker's manifest was refused, if it was.
    pub refusal: Option<String>,
}

impl World {
    pub fn new(
        (http, address): (TcpListener, SocketAddr),
        token: &str,
        (wake, events): (Sender<Event>, Receiver<Event>),
    ) -> io::Result<World> {
        let layout = Layout::plan(&["a", "b", "c"].map(String::from), &[]).map_err(io::Error::other)?;
        let application = Arc::new(Application::new());
        let (token, wake) = (Token::new(token, &format!("client-{token}")), move || _ = wake.send(Event::Request));
        let ingress = StandIn::open(http, (shape_of(&layout, address), &application), wake, |handle| {
            tidewater::answerer(handle, token, &[], Default::default(), |it| Api::default().routes(it))
        })?;
        let (settings, conditions, narration) = (Settings::default(), Conditions::default(), Narration::Silent);
        let blueprint = Blueprint { seed: 0, layout: layout.into(), application, settings, conditions, narration };
        let mut world = World {
            cluster: Cluster::start_untraced(blueprint),
            crashes: Crashes::default(),
            failures: BTreeMap::new(),
            ingress,
            events,
            commands: VecDeque::new(),
            address,
            connections: BTreeMap::new(),
            dialling_since: Instant::now(),
            pinged: Instant::now(),
            requests: vec![],
            busy_until: 0,
            refusal: None,
        };
        world.set_time(wall_time());
        world.await_leaders();
        Ok(world)
    }

    /// Serves the worker and the client until then.
    pub fn next_command(&mut self) -> String {
        loop {
            match self.commands.pop_front() {
                Some(command) => return command,
                None => self.turn(),
            }
        }
    }

    pub fn time(&self) -> WallTime {
        self.cluster.wall_clock(NodeId(0))
    }

    pub fn set_time(&mut self, time: WallTime) {
        self.cluster.set_wall_clocks(time);
        self.ingress.set_wall_clock(time);
        self.stay_busy();
    }

    pub fn stay_busy(&mut self) {
        self.stay_busy_for(AFTERMATH);
    }

    pub fn stay_busy_for(&mut self, span: Micros) {
        self.busy_until = self.busy_until.max(self.cluster.now() + span);
    }

    pub fn is_busy(&self) -> bool {
        self.cluster.now() < self.busy_until
    }

    pub fn is_connected(&self) -> bool {
        let reaches = |node| self.connections.values().any(|it| it.node.is_some_and(|(own, _)| own == node));
        self.cluster.layout().node_ids().all(reaches)
    }

    pub fn owed(&self) -> impl Iterator<Item = Owed> {
        self.connections.values().flat_map(Connection::owed)
    }

    /// Takes one event, or lets a little time pass.
    pub fn turn(&mut self) {
        let patience = |owed: Owed| owed.since + if owed.is_call { PATIENCE_WITH_A_CALL } else { PATIENCE };
        let dialling = (!self.is_connected()).then_some(self.dialling_since + PATIENCE);
        let still = self.owed().map(patience).chain(dialling).max();
        let (wait, stride) = match still.and_then(|until| until.checked_duration_since(Instant::now())) {
            Some(wait) => (wait.min(PING_EVERY), 0),
            None if self.is_busy() => (Duration::ZERO, STRIDE),
            None if self.owed().next().is_none() && self.requests.is_empty() => (PING_EVERY, 0),
            None => (REAL_STRIDE, REAL_STRIDE.as_micros() as Micros),
        };
        match self.events.recv_timeout(wait) {
            Ok(event) => self.take(event),
            Err(_) if stride > 0 => self.pass(stride),
            Err(_) => {}
        }
        if self.pinged.elapsed() >= PING_EVERY {
            self.pinged = Instant::now();
            self.connections.values().for_each(|it| say(&it.socket, &ToWorker::Ping { number: 0 }));
        }
    }

    /// Serves the worker and the client until a node has answered.
    pub fn ask(&mut self, request: &Request) -> Response {
        loop {
            let ticket = self.cluster.submit(NodeId(0), request.clone());
            while self.cluster.response(ticket).is_none() {
                self.stay_busy_for(STRIDE);
                self.turn();
            }
            match self.cluster.response(ticket).cloned() {
                Some(Response::Unavailable(_)) | None => self.pass(STRIDE),
                Some(response) => return response,
            }
        }
    }

    fn take(&mut self, event: Event) {
        match event {
            Event::Command(command) => return self.commands.push_back(command),
            Event::Request => self.take_requests(),
            Event::Greeted(number, greeted) => self.admit(number, *greeted),
            // It answers a ping of this process's own.
            Event::Frame(_, frame) if frame.ends_with(br#"["pong",0]"#) => return,
            Event::Frame(number, frame) => self.take_frame(number, frame),
            Event::Closed(number) => self.close(number),
        }
        self.stay_busy();
    }

    fn take_requests(&mut self) {
        self.ingress.set_wall_clock(self.time());
        while let Some((request, asker)) = self.ingress.next_request() {
            let request = match request {
                Request::WithToken { shard, request, .. } => Request::Shard(shard, request),
                request => request,
            };
            self.requests.push((self.cluster.submit(NodeId(0), request.clone()), request, asker));
        }
    }

    fn admit(&mut self, number: usize, Greeted { socket, hello, manifest }: Greeted) {
        let node = hello.endpoint.as_ref().and_then(|name| name.parse().ok()).map(NodeId);
        let Some(node) = node.filter(|&node| self.cluster.layout().has_node(node)) else {
            if let Err(why) = self.cluster.take_manifest(&manifest) {
                return self.refusal = Some(why.to_string());
            }
            self.ingress.adopt(shape_of(self.cluster.layout(), self.address));
            self.await_leaders();
            let endpoint = |node: NodeId| Endpoint { name: node.0.to_string(), address: self.address.to_string() };
            say(&socket, &ToWorker::Endpoints { endpoints: self.cluster.layout().node_ids().map(endpoint).collect() });
            return drop(self.connections.insert(number, Connection::new(socket, None)));
        };
        let connection = self.cluster.connect_real_worker(node, Arc::new(WorkerInfo::new(&hello, &manifest, false)));
        self.connections.insert(number, Connection::new(socket, Some((node, connection))));
    }

    fn take_frame(&mut self, number: usize, bytes: Vec<u8>) {
        let Some(connection) = self.connections.get_mut(&number) else { return };
        let (Some((_, real)), Ok(Some((frame, _)))) = (connection.node, Frame::split(&bytes, LARGEST_FRAME)) else {
            return;
        };
        let reply = frame.decode().ok();
        let (step, key) = reply.as_ref().and_then(|reply| connection.note_reply(frame.id, reply)).unzip();
        if let (Some(Some(key)), Some(ToNode::Failed { failure, .. })) = (key, reply) {
            let (count, reason) = self.failures.entry(key).or_default();
            (*count, *reason) = (*count + 1, failure.reason.to_string());
        }
        let victim = step.and_then(|step| self.crashes.note_end(step));
        if victim != Some(Victim::Worker) {
            self.cluster.receive_from_real_worker(real, bytes.into());
        }
        if let Some(victim) = victim {
            self.crash(victim);
        }
    }

    /// The worker dials again by itself, and has then forgotten its runs. Nodes lose the answer that they have just taken.
    fn crash(&mut self, victim: Victim) {
        if victim == Victim::Nodes {
            self.cluster.nodes().into_iter().for_each(|node| self.cluster.hold_flushes(node));
            self.pass(MILLISECOND);
        }
        let to_nodes = self.connections.iter().filter(|(_, it)| it.node.is_some());
        Vec::from_iter(to_nodes.map(|(&number, _)| number)).into_iter().for_each(|number| self.close(number));
        if victim == Victim::Nodes {
            self.cluster.nodes().into_iter().for_each(|node| self.cluster.crash(node));
            for node in self.cluster.nodes() {
                self.cluster.release_flushes(node);
                self.cluster.restart(node);
            }
            self.await_leaders();
        }
    }

    /// For a worker that is about to be replaced.
    pub fn close_all(&mut self) {
        Vec::from_iter(self.connections.keys().copied()).into_iter().for_each(|number| self.close(number));
    }

    fn close(&mut self, number: usize) {
        if let Some((_, real)) = self.connections.remove(&number).and_then(|connection| connection.node) {
            self.cluster.disconnect_real_worker(real);
            self.dialling_since = Instant::now();
        }
    }

    fn await_leaders(&mut self) {
        let limit = self.cluster.now() + RECOVERY;
        let count = self.cluster.layout().shards.len();
        while !matches!(self.cluster.insist(&Request::Inspect), Ok(Response::Cluster(shards))
            if shards.len() == count && shards.iter().all(|shard| shard.leader.is_some() && shard.caught_up))
        {
            assert!(self.cluster.now() < limit, "the simulated shards have not all got leaders");
            self.cluster.run_for(AFTERMATH);
        }
        self.dialling_since = Instant::now();
    }

    /// Lets virtual time pass, and hands on what the nodes have for the worker and the client.
    fn pass(&mut self, span: Micros) {
        self.cluster.run_for(span);
        for (real, action) in self.cluster.take_actions_for_real_workers() {
            let is_its = |it: &Connection| it.node.is_some_and(|(_, own)| own == real);
            let Some((&number, connection)) = self.connections.iter_mut().find(|(_, it)| is_its(it)) else { continue };
            match action {
                WorkerAction::Send(frames) => match connection.send(&frames) {
                    pongs if pongs.is_empty() => {}
                    pongs => self.cluster.receive_from_real_worker(real, pongs.into()),
                },
                WorkerAction::Close { why } => {
                    eprintln!("a simulated node has closed the worker's connection: {why}");
                    self.close(number);
                }
            }
        }
        for (ticket, request, asker) in std::mem::take(&mut self.requests) {
            match self.cluster.response(ticket) {
                None => self.requests.push((ticket, request, asker)),
                // The client would send it again, but only after a pause in real time.
                Some(Response::Unavailable(Unavailable::NodeDown)) => {
                    self.requests.push((self.cluster.submit(NodeId(0), request.clone()), request, asker));
                }
                Some(response) => asker.answer(response.clone()),
            }
        }
    }
}

fn shape_of(layout: &Layout, listen: SocketAddr) -> Topology {
    let place =
        |machine: usize| Place { machine: layout.machines[machine].clone(), listen, ingress: None, host_name: None };
    Topology { layout: layout.clone(), places: layout.nodes.iter().map(|node| place(node.machine)).collect() }
}
