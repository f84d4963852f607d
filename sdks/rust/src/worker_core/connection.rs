//! One connection to a node: its buffers, and the requests that are open on it.

use std::{collections::hash_map::Entry, sync::mpsc::Sender};

use rustc_hash::FxHashMap;

use super::{Closing, Shared, attempt::Attempt, malformed, state_view::Known, steps::Line};
use crate::{
    Failure, WorkerRuns,
    application::Deciding,
    frames::{LineStep, ToNode, ToWorker, write_frame},
};

#[derive(Default)]
pub struct Connection {
    pub number: u64,
    pub is_welcome: bool,
    /// The start of a frame that has not all come.
    pub input: Vec<u8>,
    pub output: Vec<u8>,
    pub open: FxHashMap<u32, Open>,
    /// Counts steps. The node uses an id again after a cancellation, while its job or its line may still be there.
    pub serials: u64,
    runs: WorkerRuns,
}

/// A request that has had no final reply. A step that has begun keeps the rest of its line.
pub enum Open {
    /// With its idempotency key, if it has one.
    Call(Option<String>),
    WaitsToBeAlone,
    Replaying(Box<Deciding>),
    InLine {
        serial: u64,
    },
    Reading {
        attempt: Box<Attempt>,
        rest: Line,
    },
    /// `known` is for the rest of the line, if the job is cancelled.
    InJob {
        serial: u64,
        values: Sender<Vec<u8>>,
        rest: Line,
        known: Known,
    },
}

impl Connection {
    pub fn new(number: u64) -> Connection {
        Connection { number, ..Connection::default() }
    }

    pub fn send(&mut self, id: u32, message: &ToNode) {
        write_reply(&mut self.output, id, message);
    }

    pub(super) fn begin(&mut self, id: u32, request: ToWorker, shared: &mut Shared) -> Result<(), Closing> {
        match request {
            ToWorker::Step { name, key, step, hints, input, answer } => {
                return self.begin_steps(&key, hints, [LineStep { id, name, step, input, answer }], shared);
            }
            ToWorker::Call { .. } | ToWorker::Resolve { .. } => self.begin_call(id, request, shared),
            ToWorker::Start { .. } | ToWorker::Activate { .. } | ToWorker::Forget => {
                let mut rest = self.runs.answer(&shared.application, id, request, &mut self.output);
                while let Some(deciding) = rest {
                    if let Some(replays) = &mut shared.replays {
                        self.open.insert(id, Open::Replaying(Box::new(deciding)));
                        replays.push_back((self.number, id));
                        break;
                    }
                    rest = self.runs.go_on(id, deciding, &mut self.output);
                }
            }
            _ => return Err(malformed(format!("the message with the id {id} is not a request"))),
        }
        Ok(())
    }

    /// Goes through one activation of a replay, and says whether it has more.
    pub(super) fn replay(&mut self, id: u32) -> bool {
        let Entry::Occupied(open) = self.open.entry(id) else { return false };
        if !matches!(open.get(), Open::Replaying(_)) {
            return false;
        }
        let Open::Replaying(deciding) = open.remove() else { unreachable!("it was just seen") };
        let Some(rest) = self.runs.go_on(id, *deciding, &mut self.output) else { return false };
        self.open.insert(id, Open::Replaying(Box::new(rest)));
        true
    }
}

/// Says whether a frame could hold the message. If not, a failure is written in its place.
pub fn write_reply(out: &mut Vec<u8>, id: u32, message: &ToNode) -> bool {
    let Err(error) = write_frame(out, id, message) else { return true };
    write_failure(out, id, &Failure::over_limit(error.to_string()));
    false
}

pub fn write_failure(out: &mut Vec<u8>, id: u32, failure: &Failure) {
    write_frame(out, id, &ToNode::Failed { uses: vec![], failure: failure.to_frame() }).expect("a reason is short");
}
