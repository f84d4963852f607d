//! An application's code, with its types erased. Every call goes through the [`door`](crate::door), which catches its panics.

use std::{
    future::poll_fn,
    pin::{Pin, pin},
    sync::Arc,
    task,
};

use bytes::Bytes;
use rustc_hash::FxHashMap;

use super::{CallQueue, Execution, Failure, Flow, Pace, State, execution::WorkflowFuture};
use crate::{
    CallAnswer, HandlerId, Layout, Outcome, OutsideCall,
    access::{InputFault, Refusal},
    door::Guarded,
    value::{self, Reader},
    visit::Errand,
};

/// Takes the step's input and, for an effect, the outside's answer.
pub(super) type RunStep = Box<dyn Fn(&mut State, &[u8], &[u8]) -> Outcome + Send + Sync>;
pub(super) type CallOutside = Box<dyn Fn(OutsideCall) -> OutsideFuture + Send + Sync>;
pub(super) type BeginWorkflow = Box<dyn Fn(Flow, Bytes) -> WorkflowFuture + Send + Sync>;
/// Also takes whether this is a worker, and whether the cluster has any.
type ReadInput = fn(&[u8], (bool, bool)) -> Result<(), value::Error>;
type OutsideFuture = Pin<Box<dyn Future<Output = CallAnswer> + Send>>;

/// A step's code, with its types erased.
pub(super) enum Code {
    Handler(RunStep, Pace),
    Effect(EffectCode),
    Workflow(BeginWorkflow),
}

pub(super) struct EffectCode {
    pub record: RunStep,
    pub call: CallOutside,
    pub read_input: ReadInput,
}

#[derive(Clone)]
struct Entry {
    code: Arc<Guarded<Code>>,
    input: Reader,
    queue: CallQueue,
    /// Of a handler or an effect.
    output: Option<Reader>,
}

/// The code of an [`Application`](super::Application), by the ids of its steps.
#[derive(Clone, Default)]
pub struct LinkedCode {
    entries: FxHashMap<HandlerId, Entry>,
    #[doc(hidden)]
    pub open_calls: super::OpenCalls,
}

impl LinkedCode {
    pub(super) fn insert(&mut self, id: HandlerId, code: Code, input: Reader, queue: CallQueue) {
        self.entries.insert(id, Entry { code: Arc::new(Guarded::new(code)), input, queue, output: None });
    }

    pub(super) fn set_output(&mut self, id: HandlerId, output: Reader) {
        self.entries.entry(id).and_modify(|entry| entry.output = Some(output));
    }

    /// An operator's JSON as the step's output type writes it. `None` if this build has no code for the step.
    pub fn rewrite_output(&self, step: HandlerId, sent: &[u8]) -> Option<Result<Bytes, String>> {
        Some(self.entries.get(&step)?.output?.rewrite(sent))
    }

    pub(super) fn retain(&mut self, is_kept: impl Fn(HandlerId) -> bool) {
        self.entries.retain(|&id, _| is_kept(id));
    }

    /// Makes the outside call that a node asked for. Without an answer its outcome is unclear, even if the code failed:
    /// this call may have left by then, or an earlier one.
    pub fn call_outside(&self, call: OutsideCall) -> impl Future<Output = CallAnswer> + Send + use<> {
        let (errand, queue, _visit) = (call.errand, self.call_queue(call.effect), call.errand.visit());
        let calling = self.enter_effect(call.effect, |effect| Guarded::new((effect.call)(call)));
        async move {
            let mut calling = pin!(calling?);
            let visit = |context: &mut task::Context| {
                let (_visit, _entered) = (errand.visit(), queue.enter());
                calling.as_mut().poll(context)
            };
            poll_fn(visit).await?
        }
    }

    /// Counts the effect's calls that wait with nothing sent.
    pub fn call_queue(&self, effect: HandlerId) -> CallQueue {
        self.entries.get(&effect).map(|entry| entry.queue.clone()).unwrap_or_default()
    }

    /// Whether two inputs of a step are equal values, or the same JSON. `None` if this build cannot tell.
    pub fn are_equal(&self, id: HandlerId, left: &[u8], right: &[u8]) -> Option<bool> {
        match self.entries.get(&id) {
            Some(entry) => entry.input.equal(left, right),
            None => value::is_same_json(left, right).then_some(true),
        }
    }

    /// A client's JSON as the workflow's type writes it. `None` if this build has no code for the workflow.
    pub fn rewrite_input(&self, workflow: HandlerId, sent: &[u8]) -> Option<Result<Bytes, String>> {
        Some(self.entries.get(&workflow)?.input.rewrite(sent))
    }

    /// A workflow's code on this flow, of which none has run yet. `None` if this build lacks the workflow.
    pub(super) fn begin_on(&self, flow: &Flow, input: Bytes) -> Option<WorkflowFuture> {
        let begin =
            |code: &Code| if let Code::Workflow(begin) = code { Some(begin(flow.clone(), input)) } else { None };
        self.enter(flow.shared.workflow, begin)?.ok()
    }

    /// Runs a handler, or records an effect's answer. Gives `None` if this build lacks the step, and `Err` for a panic.
    pub fn run(&self, id: HandlerId, state: &mut State, given: (&[u8], &[u8])) -> Option<Result<Outcome, Failure>> {
        self.enter(id, |code| match code {
            Code::Handler(run, _) | Code::Effect(EffectCode { record: run, .. }) => Some(run(state, given.0, given.1)),
            Code::Workflow(_) => None,
        })
    }

    pub(crate) fn pace_of(&self, id: HandlerId) -> Pace {
        let pace = self.enter(id, |code| if let Code::Handler(_, pace) = code { Some(*pace) } else { None });
        pace.and_then(Result::ok).unwrap_or_default()
    }

    /// Whether the effect's outside could be given this input.
    pub fn read_input(
        &self,
        effect: HandlerId,
        input: &[u8],
        (is_in_worker, has_workers): (bool, bool),
    ) -> Result<(), InputFault> {
        self.enter_effect(effect, |code| (code.read_input)(input, (is_in_worker, has_workers)))
            .map_err(InputFault::Defect)?
            .map_err(|error| {
                let error = error.for_input(has_workers);
                if error.is_loss() {
                    InputFault::Loss(Refusal::of_loss("its input", &error))
                } else {
                    InputFault::Defect(Failure::defect(error.to_string()))
                }
            })
    }

    /// A run of the errand's workflow, of which no code has run yet. `None` if this build lacks the workflow.
    pub fn execution(&self, errand: Errand, id: &str, input: Bytes, layout: &Arc<Layout>) -> Option<Execution> {
        let execution = self.enter(errand.code, |code| match code {
            Code::Workflow(begin) => Some(Execution::new(errand, id, layout.clone(), |flow| begin(flow, input))),
            _ => None,
        });
        execution?.ok()
    }

    /// The digest of what a step's input means.
    pub fn digest_of(&self, id: HandlerId, input: &[u8]) -> u64 {
        self.entries.get(&id).map_or(0, |entry| entry.input.digest(input))
    }

    /// Whether so many of the effect's calls wait unsent that a crash would close too many.
    pub fn is_queue_long(&self, effect: HandlerId) -> bool {
        self.entries.get(&effect).is_some_and(|entry| entry.queue.is_long())
    }

    /// Gives `None` if this build lacks the step, or if `entry` does because the step is of another kind.
    fn enter<T>(&self, id: HandlerId, entry: impl FnOnce(&Code) -> Option<T>) -> Option<Result<T, Failure>> {
        self.entries.get(&id)?.code.with(entry).transpose()
    }

    fn enter_effect<T>(&self, id: HandlerId, entry: impl FnOnce(&EffectCode) -> T) -> Result<T, Failure> {
        let entered = self.enter(id, |code| if let Code::Effect(effect) = code { Some(entry(effect)) } else { None });
        entered.unwrap_or_else(|| Err(Failure::defect(format!("this build has no effect {:08x}", id.0))))
    }
}
