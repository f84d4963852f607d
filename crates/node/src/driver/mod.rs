//! One life of a node: the turns that carry inputs to the protocol and its outputs away, until something fails.

mod growing;
mod leaving;
mod resting;
mod sending;

use std::{io, sync::Arc};

use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use tidewater_protocol::{
    Boot, Input, Message, Micros, Node, NodeId, Output, Recovered, Request, Response, StoreError, Unavailable,
};
use tidewater_storage::{Disk, DiskError};
use tokio::sync::oneshot;

pub use self::leaving::Departure;
use self::leaving::Leaving;
use crate::{
    Counters, Host, Shape, StartError,
    async_side::Job,
    census::{Census, Tally},
    clock, events,
    links::{Budget, Heard, Links},
    mailbox::Letter,
    poller::Ready,
    relay::{Envelope, Relay},
    warming::{Warming, keep_memory_small, keep_memory_warm},
};

/// Requests that may wait for their answers. More are refused at once.
const REQUESTS_IN_FLIGHT: usize = 100_000;

/// How soon the protocol hears that the wall clock has been set.
const WALL_CLOCK_INTERVAL: Micros = 1_000_000;

/// All that travels between nodes.
#[derive(Serialize, Deserialize)]
pub enum Frame {
    Envelope(Envelope<Message>),
    AskCounters,
    Counters(Box<Counters>),
    Shape(Box<Shape>),
    /// Says nothing, but brings the shape with it if the peer lacks that.
    Hello,
    Restart {
        started: u64,
    },
}

#[derive(Debug, thiserror::Error)]
pub enum Fault {
    #[error(transparent)]
    Start(#[from] StartError),
    #[error(transparent)]
    Disk(#[from] DiskError),
    #[error(transparent)]
    Store(#[from] StoreError),
    #[error("the cluster has grown, and its new shape cannot be saved: {0}")]
    Shape(io::Error),
    #[error("the operating system refused a resource: {0}")]
    System(#[from] io::Error),
}

/// Fields are dropped in this order: peers and clients hear of a failure before the disk is waited for.
pub struct Driver<'host> {
    host: &'host mut Host,
    links: Links<Frame>,
    relay: Relay,
    questions: sending::Questions,
    replies: FxHashMap<u64, oneshot::Sender<Response>>,
    census: Option<Census>,
    rests: resting::Rests,
    warming: Warming,
    leaving: Option<Leaving>,
    node: Node,
    disk: Disk,
    wall_clock_due: Micros,
    // The rest are empty between turns, and kept for their capacity.
    ready: Vec<Ready>,
    heard: Vec<Heard<Frame>>,
    letters: Vec<Letter>,
    inputs: Vec<Input>,
    outputs: Vec<Output>,
    jobs: Vec<Job>,
}

impl<'host> Driver<'host> {
    pub fn boot(
        host: &'host mut Host,
        listener: std::net::TcpListener,
        mut disk: Disk,
        recovered: Recovered,
    ) -> Result<Driver<'host>, Fault> {
        disk.allow_inline_flushes();
        let (config, shape) = (&host.config, host.shapes.newest());
        let boot = Boot {
            id: config.id,
            layout: Arc::new(shape.layout.clone()),
            application: config.application.clone(),
            settings: config.settings.clone(),
            seed: getrandom::u64().expect("the system supplies randomness"),
            store: disk.reader(),
            recovered,
        };
        let node = Node::new(host.clock.now(), boot)?;
        let addresses: Arc<[_]> = shape.places.iter().map(|place| place.listen).collect();
        let rests = resting::Rests::new(&shape.layout, &addresses, config.id);
        // A host with a core for each leader has memory to spare too, and its first second of load need not be slow.
        if rests.has_spare_cores && shape.layout.node(config.id).service != 0 {
            keep_memory_warm();
        } else {
            keep_memory_small();
        }
        let relay = Relay::new(config.id, &config.network, &shape.machines());
        let links = Links::new(config.id, config.key.clone(), addresses, listener, host.poller.registry()?)?;
        let links = links.within(Budget::of(config.network.write_budget));
        host.mailbox.open_for(Some(host.life()));
        Ok(Driver {
            host,
            links,
            relay,
            questions: sending::Questions::default(),
            replies: FxHashMap::default(),
            census: None,
            rests,
            warming: Warming::default(),
            leaving: None,
            node,
            disk,
            wall_clock_due: 0,
            ready: vec![],
            heard: vec![],
            letters: vec![],
            inputs: vec![],
            outputs: vec![],
            jobs: vec![],
        })
    }

    pub fn run(mut self) -> Result<(), Fault> {
        self.tell_links_the_shape();
        let mut due = 0;
        while !self.has_left() {
            due = self.turn(due)?;
        }
        // The process is about to end, and closing the disk could wait for a merge that nobody needs.
        std::mem::forget(self);
        Ok(())
    }

    /// Sleeps until `due` at the latest, does all that there is to do, and says when the next turn is due.
    fn turn(&mut self, due: Micros) -> Result<Micros, Fault> {
        let clock = self.host.clock;
        self.rest_until(due)?;
        self.host.counters.turns += 1;

        let now = clock.now();
        if now >= self.wall_clock_due {
            self.wall_clock_due = now + WALL_CLOCK_INTERVAL;
            self.inputs.push(Input::WallClock(clock::wall_time()));
        }
        self.warming.watch(now, self.host.counters.bytes_flushed);
        self.disk.take_done(&mut self.inputs)?;
        self.inputs.drain(..).for_each(|input| self.node.handle(now, input));
        self.read_links(now)?;
        self.read_mail(now)?;

        let node_due = self.node.poll(clock.now(), &mut self.outputs)?;
        self.carry_out(now);
        let node_due = if self.send_some_questions() { now } else { node_due };
        if !self.jobs.is_empty() {
            self.host.async_side()?.hand_over(std::mem::take(&mut self.jobs));
        }
        let links_due = self.links.write(now, &mut self.host.counters);
        if let Some(census) = self.census.take_if(|census| census.deadline <= now) {
            census.finish();
        }
        let disk_due = self.disk.next_due().map(|instant| clock.at(instant));
        let census_due = self.census.as_ref().map(|census| census.deadline);
        Ok(disk_due.into_iter().chain(census_due).fold(node_due.min(links_due), Micros::min))
    }

    fn read_links(&mut self, now: Micros) -> Result<(), Fault> {
        let mut askers: Vec<NodeId> = vec![];
        let mut all_heard = std::mem::take(&mut self.heard);
        self.links.read(now, &self.ready, &mut self.host.counters, &mut all_heard);
        for heard in all_heard.drain(..) {
            match heard {
                Heard::From(peer, Frame::Envelope(envelope)) => {
                    if let Some((from, message)) = self.open(now, peer, envelope) {
                        self.node.handle(now, Input::Message { from, message });
                    }
                }
                Heard::Lost(peer) => {
                    self.relay.link_lost(now, peer);
                    self.node.handle(now, Input::LinkLost(peer));
                }
                Heard::From(_, Frame::Shape(shape)) => self.adopt(now, *shape)?,
                Heard::From(_, Frame::Hello) => {}
                Heard::From(_, Frame::Restart { started }) => self.restart(now, self.host.config.id, started),
                Heard::From(from, Frame::AskCounters) => askers.push(from),
                Heard::From(from, Frame::Counters(counters)) => {
                    if let Some(census) = &mut self.census {
                        census.record(from, *counters);
                    }
                }
            }
        }
        self.heard = all_heard;
        for asker in askers {
            let counters = Frame::Counters(Box::new(self.host.counters.snapshot()));
            self.links.send(asker, &counters, &mut self.host.counters);
            self.links.hurry(asker);
        }
        Ok(())
    }

    fn read_mail(&mut self, now: Micros) -> Result<(), Fault> {
        let mut letters = std::mem::take(&mut self.letters);
        self.host.mailbox.collect(&mut letters);
        for letter in letters.drain(..) {
            match letter {
                Letter::Request(request, reply) => self.admit(now, request, reply),
                Letter::Census(reply) => self.join_census(now, reply),
                Letter::Adopt(shape, reply) => {
                    self.adopt(now, *shape)?;
                    self.spread_shape();
                    reply.send(()).ok();
                }
                Letter::Restart(nodes, reply) => {
                    nodes.into_iter().for_each(|(node, started)| self.restart(now, node, started));
                    reply.send(()).ok();
                }
                Letter::OutsideAnswered { ticket, answer } => {
                    self.node.handle(now, Input::OutsideAnswered { ticket, answer });
                }
            }
        }
        self.letters = letters;
        Ok(())
    }

    fn admit(&mut self, now: Micros, request: Request, reply: oneshot::Sender<Response>) {
        if self.replies.len() >= REQUESTS_IN_FLIGHT {
            return self.jobs.push(Job::Respond(reply, Response::Unavailable(Unavailable::Overloaded)));
        }
        self.host.counters.requests += 1;
        let ticket = self.host.counters.requests;
        self.replies.insert(ticket, reply);
        self.node.handle(now, Input::Request { ticket, request });
    }

    fn join_census(&mut self, now: Micros, reply: oneshot::Sender<Tally>) {
        let Host { config, counters, shapes, .. } = &mut *self.host;
        let layout = &shapes.newest().layout;
        let census = self.census.get_or_insert_with(|| {
            let others = layout.node_ids().filter(|&node| node != config.id);
            others.for_each(|node| self.questions.add(node, Frame::AskCounters));
            Census::begin(now, layout.nodes.len())
        });
        census.record(config.id, counters.snapshot());
        census.add_asker(reply);
    }

    fn carry_out(&mut self, now: Micros) {
        let (life, mut outputs) = (self.host.life(), std::mem::take(&mut self.outputs));
        for output in outputs.drain(..) {
            let Host { shapes, counters, .. } = &mut *self.host;
            match output {
                Output::Send { to, message } => self.send(now, to, message),
                Output::Flush { number, bytes } => {
                    counters.flushes += 1;
                    counters.bytes_flushed += bytes.len() as u64;
                    self.disk.flush(number, bytes);
                }
                Output::TrimLog { before } => self.disk.trim_log(before),
                Output::Store { shard, change } => self.disk.change(shard, change),
                Output::Dispose(garbage) => self.disk.dispose(garbage),
                Output::CallOutside { ticket, call } => {
                    counters.outside_calls += 1;
                    self.jobs.push(Job::CallOutside { life, ticket, call });
                }
                Output::Respond { ticket, response } => {
                    self.jobs.extend(self.replies.remove(&ticket).map(|reply| Job::Respond(reply, response)));
                }
                Output::Event(event) => events::record(event, &shapes.newest().layout, counters),
            }
        }
        self.outputs = outputs;
    }
}

impl Drop for Driver<'_> {
    fn drop(&mut self) {
        self.host.mailbox.open_for(None);
    }
}
