//! The runs that a worker holds for one connection, and its answers to that node's requests about them.

use std::{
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

impl WorkerRuns {
    /// Takes a `start`, an `activate` or a `forget`, and appends the frame of its reply, if it has one.
    pub fn answer(&mut self, application: &Application, id: u32, request: ToWorker, out: &mut Vec<u8>) {
        let decided = match (request, self.0.remove(&id)) {
            (ToWorker::Start { name, workflow_id, seed, input, patches, activations }, _) => {
                let journaled_patches = patches.into_iter().map(|name| name.0.into()).collect();
                let commands = Commands { seed: seed.0.into(), journaled_patches, ..Commands::default() };
                Run::begin(application, (&name, &workflow_id), input, commands).and_then(|run| run.decide(activations))
            }
            (ToWorker::Activate { activation }, Some(run)) => run.decide([activation]),
            (ToWorker::Activate { .. }, None) => return reply(out, id, &ToNode::Miss),
            _ => return,
        };
        match decided {
            Ok((run, decision)) => match write_frame(out, id, &("decision", decision)) {
                Ok(()) => self.0.extend(run.code.is_some().then_some((id, run))),
                Err(why) => {
                    let failure = Failure::over_limit(why.to_string());
                    reply(out, id, &ToNode::Failed { uses: vec![], failure: failure.to_frame() });
                }
            },
            Err(why) => reply(out, id, &ToNode::Unfit { why: why.reason().into() }),
        }
    }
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

    /// All the activations but the last are replayed. An error is a panic.
    fn decide<'a>(
        mut self,
        activations: impl IntoIterator<Item = Activation<'a>, IntoIter: ExactSizeIterator>,
    ) -> Result<(Run, Decision), Failure> {
        let (mut activations, mut decision) = (activations.into_iter(), vec![]);
        while let Some(Activation(time_ms, is_cancelled, results)) = activations.next() {
            self.flow.reach(time_ms.saturating_mul(MILLISECOND));
            self.flow.exchange().inbox.is_cancelled = is_cancelled;
            self.flow.commands().is_replaying = activations.len() > 0;
            if results.is_empty() {
                self.advance()?;
            }
            results.into_iter().try_for_each(|result| self.deliver(result))?;
            decision.push(std::mem::take(&mut self.flow.commands().fresh));
        }
        if self.code.is_some() && self.flow.commands().open.values().all(|open| open.outcome.is_some()) {
            return Err(Failure::defect("its code waits for something that is not from its flow"));
        }
        Ok((self, decision))
    }

    /// Lets the code come to rest on one result.
    fn deliver(&mut self, CommandResult { number, outcome }: CommandResult) -> Result<(), Failure> {
        let outcome = outcome.map(copy).map_err(Failure::from);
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
        let held = std::mem::take(&mut self.flow.exchange().held).into_values().flatten();
        let commands = &mut *self.flow.commands();
        std::mem::take(&mut commands.open).into_keys().chain(held).for_each(|number| commands.give_up(number));
        commands.push(&ending);
    }
}
