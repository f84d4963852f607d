//! Everything that was seen of a run, in the order in which it happened. The checkers read nothing else.

use rustc_hash::FxHashMap;
use tidewater_protocol::{
    Action, Cause, Event, Micros, NodeId, Occurrence, OutsideCall, Point, Request, Response, RunId, StepId, Trace,
};

/// A place in a [`History`]. Of two moments, the smaller came first, even within one microsecond.
pub type Moment = usize;

/// Names one request and its response.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Ticket(pub(crate) u64);

/// One thing that happened at a node.
#[derive(Clone, Debug)]
pub enum Observation {
    /// A process began.
    Started,
    /// It died.
    Crashed,
    /// The node's disk now holds this point, and those before it.
    OnDisk(Point),
    /// The protocol told of something that it did.
    Reported(Event),
    /// A client sent a request.
    Asked {
        /// Pairs it with its answer.
        ticket: Ticket,
        /// What was asked.
        request: Request,
    },
    /// A client got a response.
    Answered {
        /// Pairs it with its request.
        ticket: Ticket,
        /// What it was told.
        response: Response,
    },
    /// A call left for the outside.
    CalledOutside(OutsideCall),
    /// A call left for a worker, which has since said that it did not make it.
    DeclinedCall(OutsideCall),
    /// A run shows as paused, for this reason, but only because workers or the external system that they call are down.
    HeldUp(String),
    /// A worker ran a handler for the node.
    HandlerRan(Box<tidewater_protocol::worker_core::HandlerRun>),
    /// This step's call, or a `resolve` of it, arrived there. Its node is the one that it left.
    ReachedOutside(StepId),
}

/// An observation, with its time and place.
#[derive(Clone, Debug)]
pub struct Sighting {
    /// In virtual time.
    pub time: Micros,
    /// Where it happened.
    pub node: NodeId,
    /// What happened.
    pub observation: Observation,
}

/// Every sighting of a run, in order.
#[derive(Default)]
pub struct History {
    sightings: Vec<Sighting>,
    /// The id that each reloaded run was started under.
    originals: FxHashMap<RunId, RunId>,
}

impl History {
    pub(crate) fn amend(&mut self, moment: Moment, observation: Observation) {
        self.sightings[moment].observation = observation;
    }

    pub(crate) fn push(&mut self, time: Micros, node: NodeId, mut observation: Observation) {
        match &mut observation {
            Observation::Reported(Event::Trace(Trace::Reloaded { run, original })) => {
                _ = self.originals.insert(*run, *original)
            }
            Observation::Reported(Event::Trace(Trace::Acted { action, .. })) => self.use_original_ids(action),
            _ => {}
        }
        self.sightings.push(Sighting { time, node, observation });
    }

    /// A run gets a new id whenever it is reloaded. The checkers see one run, so a step that is done under two ids counts twice.
    fn use_original_ids(&self, action: &mut Action) {
        let rename = |run: &mut RunId| *run = self.originals.get(run).copied().unwrap_or(*run);
        match action {
            Action::Advance { run, cause, .. } => {
                rename(run);
                match cause {
                    Cause::Adoption { by, .. } | Cause::Occurrence(Occurrence::Cancelled { by: Some(by) }) => {
                        rename(&mut by.run)
                    }
                    Cause::Succession { of } => rename(of),
                    _ => {}
                }
            }
            Action::Step { step, .. } | Action::Intent { step, .. } => rename(&mut step.run),
            Action::Note => {}
        }
    }

    /// The nodes' own events, from `first` on.
    pub fn events(&self, first: Moment) -> impl Iterator<Item = (NodeId, &Event)> {
        self.sightings[first..].iter().filter_map(|sighting| match &sighting.observation {
            Observation::Reported(event) => Some((sighting.node, event)),
            _ => None,
        })
    }
}

impl std::ops::Deref for History {
    type Target = [Sighting];

    fn deref(&self) -> &[Sighting] {
        &self.sightings
    }
}
