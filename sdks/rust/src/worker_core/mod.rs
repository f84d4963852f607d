//! A worker's side of `sdks/protocol/PROTOCOL.md`, with no socket, clock or thread. It serves an ordinary [`Application`].
//!
//! The host dials, gives each connection's bytes to its [`WorkerCore`], writes what comes out, and runs the jobs: outside
//! calls, and handlers that are declared slow. Other handlers run at once, on the host's thread.

mod attempt;
mod calls;
mod connection;
pub(crate) mod state_view;
mod steps;

use std::collections::{BTreeMap, VecDeque};

use self::connection::{Connection, Open};
pub use self::{calls::CallJob, steps::StepJob};
use crate::{
    Application, HandlerId, StepId, Transcript,
    catalog::StepKind,
    frames::{Endpoint, Frame, Hello, LARGEST_FRAME, Manifest, ToNode, ToWorker, VERSIONS},
};

/// The connections of one of a worker's threads. The host numbers them, and never uses a number twice.
pub struct WorkerCore {
    shared: Shared,
    hello: Hello,
    manifest: Manifest,
    connections: BTreeMap<u64, Connection>,
    alone: Option<Alone>,
    is_draining: bool,
    has_had_request: bool,
}

/// What every connection's requests need.
struct Shared {
    application: Application,
    events: VecDeque<WorkerEvent>,
    /// Calls outlast their connections.
    calls_under_way: usize,
    /// The connection and id of each replay under way, in the order of their turns. `None` if replays are done at once.
    replays: Option<VecDeque<(u64, u32)>>,
    /// Only for the simulator.
    runs: Option<Vec<HandlerRun>>,
}

/// For the simulator: one attempt of a step that came to an outcome, as its handler saw it.
#[derive(Clone, Debug)]
pub struct HandlerRun {
    pub connection: u64,
    pub handler: HandlerId,
    pub step: Option<StepId>,
    pub transcript: Transcript,
}

/// The request beside which nothing may run.
struct Alone {
    connection: u64,
    id: u32,
    /// The frame's body, until its code is run.
    body: Option<Vec<u8>>,
    has_said_begun: bool,
    /// Set while a replay is out of its turn.
    pause: Option<Pause>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Pause {
    /// Until `paused` is written, the node would blame the replay for other code's crash.
    Unwritten,
    Written,
}

/// What the host must do, other than write.
pub enum WorkerEvent {
    /// Keep one connection to each of these.
    Endpoints(Vec<Endpoint>),
    /// Close the socket. The core has forgotten the connection already.
    Close {
        connection: u64,
        why: Closing,
    },
    Call(CallJob),
    Step(StepJob),
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Closing {
    Bye,
    /// After a final refusal the worker reports the reason and stops.
    Refused {
        why: String,
        is_final: bool,
    },
    Malformed(String),
}

/// What a job has come to, for [`WorkerCore::advance`].
pub struct Progress {
    connection: u64,
    id: u32,
    /// A `read`, an `overdue`, or the final reply.
    frame: Vec<u8>,
    job: JobState,
}

enum JobState {
    Call,
    /// A call whose code has emitted items, or runs on past its time limit.
    Unfinished,
    /// A step that is blocked in its `read` still has its attempt.
    Step {
        serial: u64,
        attempt: Option<Box<attempt::Attempt>>,
    },
}

impl Shared {
    fn find(&self, name: &str) -> Option<(HandlerId, StepKind)> {
        let catalog = self.application.catalog();
        catalog.id_of(name).and_then(|id| Some((id, catalog.kind_of(id)?)))
    }
}

impl Alone {
    /// Takes a `pause` or a `resume`. Either may have crossed the replay's reply.
    fn obey(&mut self, order: &ToWorker, connection: &mut Connection, replays: &mut VecDeque<(u64, u32)>) {
        let own = (self.connection, self.id);
        match (order, self.pause) {
            _ if !matches!(connection.open.get(&self.id), Some(Open::Replaying(_))) => {}
            (ToWorker::Pause, None) => {
                replays.retain(|replay| *replay != own);
                (self.pause, self.has_said_begun) = (Some(Pause::Unwritten), true);
                connection.send(self.id, &ToNode::Paused);
            }
            // The replay goes on at once, since what it would wait for may never end.
            (ToWorker::Resume, Some(_)) => {
                if replays.is_empty() {
                    (self.pause, self.has_said_begun) = (None, false);
                } else {
                    connection.send(self.id, &ToNode::Paused);
                }
                if !replays.contains(&own) {
                    replays.push_back(own);
                }
            }
            _ => {}
        }
    }
}

fn malformed(why: impl ToString) -> Closing {
    Closing::Malformed(why.to_string())
}

impl WorkerCore {
    /// The manifest must be the application's.
    pub fn new(application: &Application, hello: Hello, manifest: Manifest) -> WorkerCore {
        let shared = Shared {
            application: application.clone(),
            events: VecDeque::new(),
            calls_under_way: 0,
            replays: None,
            runs: None,
        };
        WorkerCore {
            shared,
            hello,
            manifest,
            connections: BTreeMap::new(),
            alone: None,
            is_draining: false,
            has_had_request: false,
        }
    }

    /// Leaves each replay to [`WorkerCore::replay`], so that a long one keeps no ping or other request waiting. A host
    /// whose clock stands still while code runs has no need of this.
    pub fn with_sliced_replays(mut self) -> WorkerCore {
        self.shared.replays = Some(VecDeque::new());
        self
    }

    /// Gives the replays one activation each in turn, until none is left or `has_time` says no. Says whether there was
    /// any, in which case the host looks for output, and calls this again.
    pub fn replay(&mut self, mut has_time: impl FnMut() -> bool) -> bool {
        let Some(replays) = self.shared.replays.as_mut().filter(|it| !it.is_empty()) else { return false };
        while let Some((number, id)) = replays.pop_front() {
            if self.connections.get_mut(&number).is_some_and(|connection| connection.replay(id)) {
                replays.push_back((number, id));
            }
            if !has_time() {
                break;
            }
        }
        self.tend_alone();
        true
    }

    /// Begins the handshake with an endpoint, or with a seed.
    pub fn open(&mut self, number: u64, endpoint: Option<String>) {
        let mut connection = Connection::new(number);
        connection.send(0, &ToNode::Hello { hello: Box::new(Hello { endpoint, ..self.hello.clone() }) });
        self.connections.insert(number, connection);
    }

    /// Takes any piece of a connection's stream.
    pub fn receive(&mut self, number: u64, bytes: &[u8]) {
        self.tend_alone();
        let Some(connection) = self.connections.get_mut(&number) else { return };
        let mut input = std::mem::take(&mut connection.input);
        input.extend_from_slice(bytes);
        match self.take_frames(number, &input) {
            Ok(taken) => {
                input.drain(..taken);
                self.connections.entry(number).and_modify(|connection| connection.input = input);
            }
            Err(why) => self.close(number, why),
        }
        self.tend_alone();
    }

    /// The connection's steps are stopped, and its calls go on.
    pub fn closed(&mut self, number: u64) {
        self.connections.remove(&number);
        self.tend_alone();
    }

    /// Asks every node to send no more work. Each says `bye` once nothing is open.
    pub fn drain(&mut self) {
        if !std::mem::replace(&mut self.is_draining, true) {
            let welcome = self.connections.values_mut().filter(|connection| connection.is_welcome);
            welcome.for_each(|connection| connection.send(0, &ToNode::Drain));
        }
    }

    /// Whether no request is open, and no call is under way.
    pub fn is_idle(&self) -> bool {
        self.shared.calls_under_way == 0 && self.connections.values().all(|connection| connection.open.is_empty())
    }

    /// Lends out each connection's unwritten bytes. Those that `write` leaves are offered again. This may begin a
    /// request that waited for its `begun` to be written, so look for events afterwards.
    pub fn take_output(&mut self, mut write: impl FnMut(u64, &mut Vec<u8>)) {
        if let Some(connection) = self.alone.as_ref().and_then(|alone| self.connections.get_mut(&alone.connection))
            && !connection.output.is_empty()
        {
            write(connection.number, &mut connection.output);
            self.tend_alone();
        }
        let ready = self.connections.iter_mut().filter(|(_, connection)| !connection.output.is_empty());
        ready.for_each(|(&number, connection)| write(number, &mut connection.output));
    }

    /// For the simulator. Runs are noted only from the first call on.
    pub fn take_runs(&mut self) -> Vec<HandlerRun> {
        self.shared.runs.replace(vec![]).unwrap_or_default()
    }

    /// Whether any work has come since the last call.
    pub fn take_has_had_request(&mut self) -> bool {
        std::mem::take(&mut self.has_had_request)
    }

    pub fn next_event(&mut self) -> Option<WorkerEvent> {
        self.shared.events.pop_front()
    }

    /// Takes what a job has come to. One job's reports must be given in order.
    pub fn advance(&mut self, Progress { connection, id, frame, job }: Progress) {
        self.shared.calls_under_way -= usize::from(matches!(job, JobState::Call));
        match (self.connections.get_mut(&connection), job) {
            (Some(connection), JobState::Call) => {
                connection.open.remove(&id);
                connection.output.extend(frame);
            }
            (Some(connection), JobState::Unfinished) => connection.output.extend(frame),
            (Some(connection), JobState::Step { serial, attempt }) => {
                connection.hear_from_job((id, serial), &frame, attempt, &mut self.shared);
            }
            (None, _) => {}
        }
        self.tend_alone();
    }

    fn close(&mut self, connection: u64, why: Closing) {
        self.connections.remove(&connection);
        self.shared.events.push_back(WorkerEvent::Close { connection, why });
    }

    /// Says how many bytes were whole frames.
    fn take_frames(&mut self, number: u64, input: &[u8]) -> Result<usize, Closing> {
        let mut rest = input;
        while let Some((frame, after)) = Frame::split(rest, LARGEST_FRAME).map_err(malformed)? {
            self.has_had_request |= frame.id != 0;
            self.take_frame(number, frame)?;
            self.tend_alone();
            rest = after;
        }
        Ok(input.len() - rest.len())
    }

    fn take_frame(&mut self, number: u64, frame: Frame) -> Result<(), Closing> {
        let WorkerCore { shared, manifest, connections, alone, is_draining, .. } = self;
        let Some(connection) = connections.get_mut(&number) else { return Ok(()) };
        let is_busy = alone.as_ref().is_some_and(|alone| alone.pause != Some(Pause::Written));
        match (frame.id, frame.decode().map_err(malformed)?) {
            (0, ToWorker::Ping { number }) => connection.send(0, &ToNode::Pong { number }),
            (0, ToWorker::Bye) => return Err(Closing::Bye),
            (0, ToWorker::Refused { why, is_final }) => {
                return Err(Closing::Refused { why: why.to_string(), is_final });
            }
            (0, ToWorker::Welcome { welcome }) if !connection.is_welcome && VERSIONS.contains(&welcome.version) => {
                connection.is_welcome = true;
                connection.send(0, &ToNode::Manifest { manifest: manifest.clone() });
                if *is_draining {
                    connection.send(0, &ToNode::Drain);
                }
            }
            _ if !connection.is_welcome => return Err(malformed("a message came before the welcome")),
            (0, ToWorker::Endpoints { endpoints }) => shared.events.push_back(WorkerEvent::Endpoints(endpoints)),
            (0, ToWorker::Line { steps, .. }) if is_busy => {
                steps.iter().for_each(|step| connection.send(step.id, &ToNode::Busy));
            }
            (0, ToWorker::Line { key, hints, steps }) => connection.begin_steps(&key, hints, steps, shared)?,
            (0, _) => return Err(malformed("a request has the id 0")),
            (id, ToWorker::Value { answer }) => connection.take_value(id, answer.get().as_bytes(), shared)?,
            (id, ToWorker::Cancel) => connection.cancel(id, shared),
            (id, request @ ToWorker::Forget) => connection.begin(id, request, shared)?,
            (id, order @ (ToWorker::Pause | ToWorker::Resume)) => {
                let alone = alone.as_mut().filter(|alone| (alone.connection, alone.id) == (number, id));
                if let (Some(alone), Some(replays)) = (alone, &mut shared.replays) {
                    alone.obey(&order, connection, replays);
                }
            }
            (id, _) if connection.open.contains_key(&id) => return Err(malformed(format!("request {id} is open"))),
            (id, _) if is_busy => connection.send(id, &ToNode::Busy),
            (id, ToWorker::Alone { .. }) if alone.is_some() => connection.send(id, &ToNode::Busy),
            (id, ToWorker::Alone { .. }) => {
                connection.open.insert(id, Open::WaitsToBeAlone);
                let body = Some(frame.body.into());
                *alone = Some(Alone { connection: number, id, body, has_said_begun: false, pause: None });
            }
            (id, request) => connection.begin(id, request, shared)?,
        }
        Ok(())
    }

    /// Begins the request that is to run alone once all others have ended, and ends its turn once its reply is written.
    fn tend_alone(&mut self) {
        let Some(Alone { connection: number, id, body, has_said_begun, pause }) = &mut self.alone else { return };
        let (number, id) = (*number, *id);
        let open: usize = self.connections.values().map(|connection| connection.open.len()).sum();
        // The node blames this request for any death before its reply, so that must be written before other code runs.
        let is_under_way =
            |it: &&mut Connection| it.open.contains_key(&id) || (body.is_none() && !it.output.is_empty());
        let Some(connection) = self.connections.get_mut(&number).filter(is_under_way) else {
            self.alone = None;
            return;
        };
        let is_alone = open == 1 && connection.open.contains_key(&id) && self.shared.calls_under_way == 0;
        if is_alone && !std::mem::replace(has_said_begun, true) {
            connection.send(id, &ToNode::Begun);
        }
        if *pause == Some(Pause::Unwritten) && connection.output.is_empty() {
            *pause = Some(Pause::Written);
        }
        // Code that kills the process is blamed only if `begun` has left by then.
        let Some(body) = body.take_if(|_| *has_said_begun && connection.output.is_empty()) else { return };
        let Ok(ToWorker::Alone { request }) = (Frame { id, body: &body }).decode() else {
            unreachable!("the frame was decoded before")
        };
        connection.open.remove(&id);
        if let Err(why) = connection.begin(id, *request, &mut self.shared) {
            self.close(number, why);
        }
        self.tend_alone();
    }
}
