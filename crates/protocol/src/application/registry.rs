//! An application's code, gathered under ids with its types erased.
//!
//! Bytes go in, and bytes or a failure come out. All of it is behind the [`door`].

use std::{
    future::{poll_fn, ready},
    pin::{Pin, pin},
    sync::Arc,
    task,
};

use bytes::Bytes;
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use super::{
    CallLimits, CallQueue, Effect, Execution, Failure, Flow, Handler, Idempotent, Outside, Refusal, State, Unclear,
    Value, Workflow, check_size,
    failure::{decode, encode, encode_and_drop},
    flow::WorkflowFuture,
};
use crate::{
    HandlerId, Layout, Outcome, OutsideCall, OutsideKind,
    door::{self, Guarded},
    value::{self, Reader},
    visit::Errand,
};

type OutsideFuture = Pin<Box<dyn Future<Output = Result<Option<Bytes>, Failure>> + Send>>;
/// Takes the step's input and, for an effect, the outside's answer.
type RunStep = Box<dyn Fn(&mut State, &[u8], &[u8]) -> Outcome + Send + Sync>;
type CallOutside = Box<dyn Fn(OutsideCall) -> OutsideFuture + Send + Sync>;
type BeginWorkflow = Box<dyn Fn(Flow, Bytes) -> WorkflowFuture + Send + Sync>;
type ReadInput = fn(&[u8]) -> Result<(), value::Error>;
type FitsAnswer = fn(&[u8]) -> bool;

/// How a build carries out a step.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[doc(hidden)]
pub enum StepKind {
    Handler,
    AtMostOnce,
    Idempotent,
    Workflow,
}

/// Why a step cannot be given its input.
pub(crate) enum InputFault {
    /// This build would drop part of it, so the step waits for another.
    Loss(Refusal),
    /// The step fails.
    Defect(Failure),
}

impl From<value::Error> for InputFault {
    fn from(error: value::Error) -> InputFault {
        if error.is_loss() {
            InputFault::Loss(Refusal::of_loss("its input", &error))
        } else {
            InputFault::Defect(Failure::defect(error.to_string()))
        }
    }
}

enum Code {
    Handler(RunStep),
    Effect(RunStep, CallOutside, FitsAnswer, ReadInput),
    Workflow(BeginWorkflow),
}

struct Registered {
    service: &'static str,
    name: &'static str,
    kind: StepKind,
    input: Reader,
    code: Guarded<Code>,
}

/// All of an application's handlers, effects and workflows. Every node runs the same one.
#[derive(Default)]
pub struct Application {
    registered: FxHashMap<HandlerId, Registered>,
    services: Vec<&'static str>,
    call_limits: FxHashMap<HandlerId, CallLimits>,
    /// Of the at-most-once effects. The others lose nothing in a crash.
    call_queues: FxHashMap<HandlerId, CallQueue>,
    answers_to_other_terms: FxHashMap<HandlerId, Bytes>,
    with_small_results: Vec<HandlerId>,
}

impl Application {
    /// An application with nothing in it yet.
    pub fn new() -> Application {
        Application::default()
    }

    /// Adds a handler, and with it its service.
    pub fn handler<Input: Value, Output: Value>(self, handler: &Handler<Input, Output>) -> Self {
        let run = handler.run;
        let run: RunStep = Box::new(move |state, input, _| {
            let input = decode_step_input(input, state)?;
            encode_and_drop(run(state, input)?)
        });
        self.register::<Input>(handler.service, handler.name, StepKind::Handler, Code::Handler(run))
    }

    /// An effect whose call is made at most once.
    pub fn effect<Input: Value + Send, Answer: Value, Output: Value>(
        mut self,
        effect: &Effect<Input, Answer, Output>,
        outside: impl Outside<Input, Answer>,
    ) -> Self {
        self.call_limits.insert(effect.id, CallLimits::of_at_most_once(&outside));
        self.call_queues.insert(effect.id, CallQueue::counting());
        if let Some(answer) = outside.answer_to_other_terms() {
            self.answers_to_other_terms.insert(effect.id, encode_and_drop(answer).unwrap_or_else(no_answer));
        }
        let outside = Arc::new(outside);
        self.register_effect(effect, StepKind::AtMostOnce, move |call, input| {
            let outside = outside.clone();
            async move {
                match call.kind {
                    OutsideKind::Call => outside.call(input).await,
                    OutsideKind::Resolve if call.is_restored => outside.resolve_after_restore(input).await,
                    OutsideKind::Resolve => outside.resolve(input).await,
                }
            }
        })
    }

    /// An effect whose call is made again, under one key, until it is answered or its outside says to give up.
    pub fn idempotent_effect<Input: Value + Send, Answer: Value, Output: Value>(
        mut self,
        effect: &Effect<Input, Answer, Output>,
        outside: impl Idempotent<Input, Answer>,
    ) -> Self {
        self.call_limits.insert(effect.id, CallLimits::of(&outside));
        let outside = Arc::new(outside);
        self.register_effect(effect, StepKind::Idempotent, move |call, input| {
            let outside = outside.clone();
            async move { outside.call(call.idempotency_key(), input).await }
        })
    }

    fn register_effect<Input: Value + Send, Answer: Value, Output: Value, Calling>(
        mut self,
        effect: &Effect<Input, Answer, Output>,
        kind: StepKind,
        outside: impl Fn(OutsideCall, Input) -> Calling + Send + Sync + 'static,
    ) -> Self
    where
        Calling: Future<Output = Result<Answer, Unclear>> + Send + 'static,
    {
        self.with_small_results.extend(effect.has_small_results.then_some(effect.id));
        let record = effect.record;
        let run: RunStep = Box::new(move |state, input, answer| {
            let (input, answer) = (Guarded::new(decode_step_input(input, state)?), decode_answer(answer)?);
            encode_and_drop(input.consume(|input| record(state, input, answer))??)
        });
        let call: CallOutside = Box::new(move |call| {
            let calling = match decode(&call.input) {
                Ok(input) => outside(call, input),
                Err(why) => return Box::pin(ready(Err(why))),
            };
            Box::pin(
                async move { Ok(calling.await.ok().map(|answer| encode_and_drop(answer).unwrap_or_else(no_answer))) },
            )
        });
        let read: ReadInput = |input| value::decode::<Input>(input).map(drop);
        let fits: FitsAnswer = |answer| decode::<Answer>(answer).and_then(encode_and_drop).is_ok_and(|it| it == answer);
        self.register::<Input>(effect.service, effect.name, kind, Code::Effect(run, call, fits, read))
    }

    /// Gives a workflow its code: an `async fn(Flow, Input) -> Result<Output, Failure>`.
    pub fn workflow<Input: Value, Output: Value, Running>(
        self,
        workflow: &Workflow<Input, Output>,
        code: fn(Flow, Input) -> Running,
    ) -> Self
    where
        Running: Future<Output = Result<Output, Failure>> + 'static,
    {
        let begin: BeginWorkflow = Box::new(move |flow, input| {
            Box::pin(async move {
                let outcome =
                    flow.within_limits(code(flow.clone(), decode_workflow_input(&input)?)).await.and_then(|output| {
                        let Some(output) = output else { return Ok(Bytes::new()) };
                        let output = Guarded::new(output).with(encode).unwrap_or_else(door::pass_on)?;
                        check_size("the workflow's output", output.len()).map(|()| output)
                    });
                match outcome {
                    Ok(_) => flow.finish_losers().await,
                    Err(_) => flow.wind_up().await,
                }
                outcome
            })
        });
        self.register::<Input>(workflow.service, workflow.name, StepKind::Workflow, Code::Workflow(begin))
    }

    fn register<Input: Value>(mut self, service: &'static str, name: &'static str, kind: StepKind, code: Code) -> Self {
        let registered = Registered { service, name, kind, input: Reader::of::<Input>(), code: Guarded::new(code) };
        if let Some(other) = self.registered.insert(HandlerId::of(service, name), registered) {
            panic!("`{service}/{name}` has the same id as `{}/{}`; rename one", other.service, other.name);
        }
        if !self.services.contains(&service) {
            self.services.push(service);
        }
        self
    }

    /// The services, in the order in which they were first named.
    pub fn services(&self) -> &[&'static str] {
        &self.services
    }

    /// Whether any workflow has its home in this service.
    pub fn runs_workflows(&self, service: &str) -> bool {
        self.registered.values().any(|found| found.service == service && found.kind == StepKind::Workflow)
    }

    pub(crate) fn names_in(&self, service: &str, is_wanted: fn(&Self, HandlerId) -> bool) -> Vec<String> {
        let own = self.registered.iter().filter(|&(&id, found)| found.service == service && is_wanted(self, id));
        own.map(|(&id, _)| self.name_of(id)).collect()
    }

    /// Such as `seat-hold/hold`.
    pub fn name_of(&self, id: HandlerId) -> String {
        match self.registered.get(&id) {
            Some(found) => format!("{}/{}", found.service, found.name),
            None => format!("unknown handler {:08x}", id.0),
        }
    }

    /// Makes the outside call that a node asked for. Without an answer its outcome is unclear, even if the code failed:
    /// this call may have left by then, or an earlier one.
    pub fn call_outside(
        &self,
        call: OutsideCall,
    ) -> impl Future<Output = Result<Option<Bytes>, Failure>> + Send + use<> {
        let (errand, queue, _visit) = (call.errand, self.call_queue(call.effect), call.errand.visit());
        let calling = self.enter(call.effect, |code| match code {
            Code::Effect(_, outside, ..) => Some(Guarded::new(outside(call))),
            _ => None,
        });
        async move {
            let mut calling = pin!(calling?);
            let visit = |context: &mut task::Context| {
                let (_visit, _entered) = (errand.visit(), queue.enter());
                calling.as_mut().poll(context)
            };
            poll_fn(visit).await?
        }
    }

    /// The only way to the code. `entry` gives `None` if that is of another kind.
    fn enter<T>(&self, id: HandlerId, entry: impl FnOnce(&Code) -> Option<T>) -> Result<T, Failure> {
        let entered = self.registered.get(&id).map(|found| found.code.with(entry)).transpose()?;
        entered.flatten().ok_or_else(|| Failure::defect(format!("this build has no {}", self.name_of(id))))
    }

    /// `None` if this build lacks it.
    pub(crate) fn service_of(&self, id: HandlerId) -> Option<&str> {
        self.registered.get(&id).map(|found| found.service)
    }

    pub(crate) fn kind_of(&self, id: HandlerId) -> Option<StepKind> {
        self.registered.get(&id).map(|found| found.kind)
    }

    /// In no order.
    #[doc(hidden)]
    pub fn effects(&self) -> Vec<HandlerId> {
        self.registered.keys().copied().filter(|&id| self.is_effect(id)).collect()
    }

    pub(crate) fn is_effect(&self, id: HandlerId) -> bool {
        matches!(self.kind_of(id), Some(StepKind::AtMostOnce | StepKind::Idempotent))
    }

    #[doc(hidden)]
    pub fn call_queue(&self, effect: HandlerId) -> CallQueue {
        self.call_queues.get(&effect).cloned().unwrap_or_default()
    }

    pub(crate) fn has_long_queue(&self, effect: HandlerId) -> bool {
        self.call_queues.get(&effect).is_some_and(CallQueue::is_long)
    }

    pub(crate) fn has_small_results(&self, effect: HandlerId) -> bool {
        self.with_small_results.contains(&effect)
    }

    pub(crate) fn call_limits(&self, effect: HandlerId) -> CallLimits {
        self.call_limits.get(&effect).copied().unwrap_or_default()
    }

    pub(crate) fn answer_to_other_terms(&self, effect: HandlerId) -> Option<Bytes> {
        self.answers_to_other_terms.get(&effect).cloned()
    }

    /// Zero for an effect that has no idempotency key.
    pub(crate) fn digest_for_key(&self, effect: HandlerId, input: &[u8]) -> u64 {
        let idempotent = self.registered.get(&effect).filter(|found| found.kind == StepKind::Idempotent);
        idempotent.map_or(0, |found| found.input.digest(input))
    }

    pub(crate) fn is_workflow(&self, id: HandlerId) -> bool {
        self.kind_of(id) == Some(StepKind::Workflow)
    }

    pub(crate) fn run_step(&self, id: HandlerId, state: &mut State, input: &[u8], answer: &[u8]) -> Outcome {
        let outcome = self.enter(id, |code| match code {
            Code::Handler(run) | Code::Effect(run, ..) => Some(run(state, input, answer)),
            Code::Workflow(..) => None,
        });
        outcome.flatten().map_err(|failure| if self.is_effect(id) { failure.after_call() } else { failure })
    }

    /// Whether this build would have written the answer just so. One that it can merely read may have lost a field.
    pub(crate) fn fits_answer(&self, effect: HandlerId, answer: &[u8]) -> bool {
        self.enter(effect, |code| if let Code::Effect(.., fits, _) = code { Some(fits(answer)) } else { None })
            .unwrap_or(false)
    }

    /// Whether the effect's outside could be given this input.
    pub(crate) fn check_input(&self, effect: HandlerId, input: &[u8]) -> Result<(), InputFault> {
        let read = self.enter(effect, |code| if let Code::Effect(.., read) = code { Some(read(input)) } else { None });
        read.map_err(InputFault::Defect)?.map_err(InputFault::from)
    }

    /// Whether two inputs are equal values, or the same JSON. `None` if this build cannot tell.
    #[doc(hidden)]
    pub fn is_same_input(&self, id: HandlerId, left: &[u8], right: &[u8]) -> Option<bool> {
        match self.registered.get(&id) {
            Some(found) => found.input.equal(left, right),
            None => value::is_same_json(left, right).then_some(true),
        }
    }

    /// None of the workflow's own code runs yet.
    pub(crate) fn begin(&self, errand: Errand, id: &str, input: Bytes, layout: &Arc<Layout>) -> Option<Execution> {
        let execution = self.enter(errand.code, |code| match code {
            Code::Workflow(begin) => Some(Execution::new(errand, id, layout.clone(), |flow| begin(flow, input))),
            _ => None,
        });
        execution.ok()
    }
}

fn decode_step_input<Input: Value>(input: &[u8], state: &mut State) -> Result<Input, Failure> {
    value::decode(input).map_err(|error| match error.into() {
        InputFault::Loss(loss) => state.refuse(loss),
        InputFault::Defect(failure) => failure,
    })
}

/// An input that this build would drop part of pauses the run.
fn decode_workflow_input<Input: Value>(input: &[u8]) -> Result<Input, Failure> {
    value::decode(input).map_err(|error| match error.into() {
        InputFault::Loss(loss) => door::pass_on(Failure::defect(format!("it {}", loss.why))),
        InputFault::Defect(failure) => failure,
    })
}

/// No encoded value begins with this byte.
const NO_ANSWER: u8 = 0xff;

/// Stands for the outside's answer, and fails the step.
fn no_answer(why: Failure) -> Bytes {
    [&[NO_ANSWER], why.reason().as_bytes()].concat().into()
}

fn decode_answer<Answer: Value>(answer: &[u8]) -> Result<Answer, Failure> {
    match answer {
        [NO_ANSWER, why @ ..] => Err(Failure::defect(String::from_utf8_lossy(why))),
        _ => decode(answer),
    }
}
