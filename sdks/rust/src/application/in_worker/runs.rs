//! The runs that a worker holds for one connection, and its answers to that node's requests about them.

use std::{
    collections::VecDeque,
    pin::Pin,
    task::{Context, Poll, Waker},
};

use bytes::Bytes;
use rustc_hash::FxHashMap;
use serde_json::value::RawValue;

use super::{Commands, waits::value};
use crate::{
    Application, Failure, Flow, MILLISECOND, Outcome,
    application::execution::WorkflowFuture,
    door::{self, Guarded},
    frames::{Activation, Command, CommandResult, ToNode, ToWorker, Value, write_frame},
};

/// The commands of each activation.
type Decision = Vec<Vec<Box<RawValue>>>;

/// The suspended workflows of one of a worker's connections, by the ids of their frames. They are only a cache.
#[derive(Default)]
#[doc(hidden)]
pub struct WorkerRuns(FxHashMap<u32, Run>);

struct Run {
    flow: Flow,
    /// `None` once it has ended.
    code: Option<Guarded<WorkflowFuture>>,
}

/// A request whose code has activations left to go through. All but the last are replayed.
#[doc(hidden)]
pub struct Deciding {
    run: Run,
    left: VecDeque<OwnedActivation>,
    decision: Decision,
}

/// An [`Activation`] that outlives its frame.
struct OwnedActivation {
    time_ms: u64,
    is_cancelled: bool,
    results: Vec<(u32, Outcome)>,
}

impl From<Activation<'_>> for OwnedActivation {
    fn from(Activation(time_ms, is_cancelled, results): Activation) -> OwnedActivation {
        let own = |CommandResult { number, outcome }| (number, outcome.map(copy).map_err(Failure::from));
        OwnedActivation { time_ms, is_cancelled, results: results.into_iter().map(own).collect() }
    }
}

impl WorkerRuns {
    /// Takes a `start`, an `activate` or a `forget`, and goes on as [`WorkerRuns::go_on`] does.
    pub fn answer(
        &mut self,
        application: &Application,
        id: u32,
        request: ToWorker,
        out: &mut Vec<u8>,
    ) -> Option<Deciding> {
        let (run, left) = match (request, self.0.remove(&id)) {
            (ToWorker::Start { name, workflow_id, seed, input, patches, activations }, _) => {
                let journaled_patches = patches.into_iter().map(|name| name.0.into()).collect();
                let commands = Commands { seed: seed.0.into(), journaled_patches, ..Commands::default() };
                let run = Run::begin(application, (&name, &workflow_id), input, commands);
                (run.map_err(|why| refuse(out, id, &why)).ok()?, activations.into_iter().map(Into::into).collect())
            }
            (ToWorker::Activate { activation }, Some(run)) => (run, [activation.into()].into()),
            (ToWorker::Activate { .. }, None) => {
                reply(out, id, &ToNode::Miss);
                return None;
            }
            _ => return None,
        };
        self.go_on(id, Deciding { run, left, decision: vec![] }, out)
    }

    /// Goes through one activation. Gives the request back if it has more, and otherwise appends the frame of its reply.
    pub fn go_on(&mut self, id: u32, deciding: Deciding, out: &mut Vec<u8>) -> Option<Deciding> {
        let Deciding { mut run, mut left, mut decision } = deciding;
        if let Some(activation) = left.pop_front() {
            decision.push(run.activate(activation, !left.is_empty()).map_err(|why| refuse(out, id, &why)).ok()?);
        }
        if !left.is_empty() {
            return Some(Deciding { run, left, decision });
        }
        if run.code.is_some() && run.flow.commands().open.values().all(|open| open.outcome.is_some()) {
            refuse(out, id, &Failure::defect("its code waits for something that is not from its flow"));
            return None;
        }
        match write_frame(out, id, &("decision", decision)) {
            Ok(()) => self.0.extend(run.code.is_some().then_some((id, run))),
            Err(why) => {
                let failure = Failure::over_limit(why.to_string());
                reply(out, id, &ToNode::Failed { uses: vec![], failure: failure.to_frame() });
            }
        }
        None
    }
}

fn refuse(out: &mut Vec<u8>, id: u32, why: &Failure) {
    reply(out, id, &ToNode::Unfit { why: why.reason().into() });
}

fn reply(out: &mut Vec<u8>, id: u32, message: &ToNode) {
    write_frame(out, id, message).expect("a reason is short");
}

fn copy(value: Value) -> Bytes {
    Bytes::copy_from_slice(value.as_str().as_bytes())
}

impl Run {
    fn begin(
        application: &Application,
        (name, id): (&str, &str),
        input: Value,
        commands: Commands,
    ) -> Result<Run, Failure> {
        let begun = application.catalog().id_of(name).and_then(|workflow| {
            let flow = Flow::new(workflow, id, crate::ShardId::COORDINATOR, None);
            flow.exchange().in_worker = Some(Box::new(commands));
            let code = application.code().begin_on(&flow, copy(input))?;
            Some(Run { flow, code: Some(Guarded::new(code)) })
        });
        begun.ok_or_else(|| Failure::defect(format!("this worker has no workflow `{name}`")))
    }

    /// Gives the activation's commands. An error is a panic.
    fn activate(&mut self, activation: OwnedActivation, is_replaying: bool) -> Result<Vec<Box<RawValue>>, Failure> {
        let OwnedActivation { time_ms, is_cancelled, results } = activation;
        self.flow.reach(time_ms.saturating_mul(MILLISECOND));
        self.flow.exchange().inbox.is_cancelled = is_cancelled;
        self.flow.commands().is_replaying = is_replaying;
        if results.is_empty() {
            self.advance()?;
        }
        results.into_iter().try_for_each(|(number, outcome)| self.deliver(number, outcome))?;
        Ok(self.flow.commands().take_fresh(self.code.is_none()))
    }

    /// Lets the code come to rest on one result.
    fn deliver(&mut self, number: u32, outcome: Outcome) -> Result<(), Failure> {
        self.flow.exchange().usage.count_line(outcome.as_ref().map_or_else(Failure::size, Bytes::len));
        self.flow.commands().receipts.note_result(number);
        let waker = self.flow.commands().open.get_mut(&number).and_then(|open| {
            open.outcome = Some(outcome);
            open.waker.take()
        });
        let Some(waker) = waker else { return Ok(()) };
        waker.wake()?;
        self.advance()?;
        // A wait that the code has set aside must not keep a signal from the others.
        let mut commands = self.flow.commands();
        if commands.open.get(&number).is_some_and(|open| open.is_signal) {
            commands.open.remove(&number);
            commands.give_up(number);
        }
        Ok(())
    }

    fn advance(&mut self) -> Result<(), Failure> {
        let Some(code) = &mut self.code else { return Ok(()) };
        let Poll::Ready(ending) = Pin::new(code).poll(&mut Context::from_waker(Waker::noop())) else { return Ok(()) };
        self.code = None;
        let outcome = ending?;
        door::enter(|| self.end(&outcome))
    }

    fn end(&self, outcome: &Outcome) {
        let next_input = self.flow.exchange().next_input.take();
        let ending = match (&next_input, outcome) {
            (Some(input), _) => Command::ContinueAs { flags: self.flow.commands().continuation, input: value(input) },
            (None, Ok(output)) => Command::Return { output: value(output) },
            (None, Err(failure)) => Command::Fail { failure: failure.to_frame() },
        };
        // The code may have leaked a future that had its result.
        let held = std::mem::take(&mut self.flow.exchange().rare.held).into_values().flatten();
        let commands = &mut *self.flow.commands();
        std::mem::take(&mut commands.open).into_keys().chain(held).for_each(|number| commands.give_up(number));
        commands.push(&ending);
    }
}
