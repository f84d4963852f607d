//! Gathering an application's handlers, effects and workflows: their declarations into a [`Catalog`], and their code, with
//! its types erased, into [`LinkedCode`].

use std::{future::ready, pin::pin, sync::Arc};

use bytes::Bytes;
use tidewater_worker_protocol::{Manifest, SIGNAL_CHECK};

use super::{
    BUILT_IN_SERVICE, CallQueue, Effect, Failure, Flow, Handler, Idempotent, LinkedCode, Outside, State, Unclear,
    Value, Workflow,
    failure::{decode, encode, encode_and_drop},
    linked::{BeginWorkflow, CallOutside, Code, EffectCode, RunStep},
    sent_values::decode_sent,
};
use crate::{
    HandlerId, Outcome, OutsideCall, OutsideKind,
    access::Refusal,
    catalog::{CallLimits, Catalog, Declaration, StepKind, to_milliseconds},
    door::{self, Guarded},
    value::{self, Reader},
};

/// All of an application's handlers, effects and workflows. Every node runs the same one.
#[derive(Clone)]
pub struct Application {
    services: Vec<&'static str>,
    catalog: Arc<Catalog>,
    code: Arc<LinkedCode>,
}

impl Default for Application {
    fn default() -> Application {
        super::built_in::add_to(Application { services: vec![], catalog: Arc::default(), code: Arc::default() })
    }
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
        let declaration = Declaration::new(handler.service, handler.name, StepKind::Handler);
        self.register::<Input>(handler.service, declaration, Code::Handler(run, handler.pace))
            .giving::<Output>(handler.service, handler.name)
    }

    /// An effect whose call is made at most once.
    pub fn effect<Input: Value + Send, Answer: Value, Output: Value>(
        self,
        effect: &Effect<Input, Answer, Output>,
        outside: impl Outside<Input, Answer>,
    ) -> Self {
        let declaration = Declaration {
            call_limits: CallLimits { time_limit: outside.time_limit(), ..CallLimits::default() },
            answer_to_other_terms: outside.answer_to_other_terms().map(encode_answer),
            ..Declaration::new(effect.service, effect.name, StepKind::AtMostOnce)
        };
        let outside = Arc::new(outside);
        self.register_effect(effect, declaration, move |call, input| {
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
        self,
        effect: &Effect<Input, Answer, Output>,
        outside: impl Idempotent<Input, Answer>,
    ) -> Self {
        let call_limits = CallLimits {
            attempts: outside.attempts(),
            deadline: outside.deadline(),
            time_limit: outside.time_limit(),
            needs_first_key: !outside.may_repeat_after_restore(),
            is_interruptible: outside.is_interruptible(),
        };
        let declaration =
            Declaration { call_limits, ..Declaration::new(effect.service, effect.name, StepKind::Idempotent) };
        let (outside, open_calls) =
            (Arc::new(outside), call_limits.is_interruptible.then(|| self.code.open_calls.clone()));
        self.register_effect(effect, declaration, move |call, input| {
            let (outside, open_calls, key) = (outside.clone(), open_calls.clone(), call.idempotency_key());
            async move {
                match open_calls {
                    Some(open_calls) => open_calls.run(key.clone(), outside.call(key, input)).await,
                    None => outside.call(key, input).await,
                }
            }
        })
    }

    fn register_effect<Input: Value + Send, Answer: Value, Output: Value, Calling>(
        self,
        effect: &Effect<Input, Answer, Output>,
        declaration: Declaration,
        outside: impl Fn(OutsideCall, Input) -> Calling + Send + Sync + 'static,
    ) -> Self
    where
        Calling: Future<Output = Result<Answer, Unclear>> + Send + 'static,
    {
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
            Box::pin(async move { Ok(calling.await.map(encode_answer)) })
        });
        let code =
            EffectCode { record: run, call, read_input: |input, place| decode_sent::<Input>(input, place).map(drop) };
        let declaration = Declaration { has_small_results: effect.has_small_results, ..declaration };
        self.register::<Input>(effect.service, declaration, Code::Effect(code))
            .giving::<Output>(effect.service, effect.name)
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
        let service = workflow.service;
        let begin: BeginWorkflow = Box::new(move |flow, input| {
            flow.shared.service.set(service);
            Box::pin(async move {
                let _permits = match flow.may_need_permit_to_begin() {
                    true => Some(Box::pin(flow.permits_to_begin(&input)).await?),
                    false => None,
                };
                let returned = {
                    let code = pin!(Guarded::new(code(flow.clone(), decode_workflow_input(&input, &flow)?)));
                    flow.within_limits(code).await
                };
                let encode = |output| Guarded::new(output).with(encode).unwrap_or_else(door::pass_on);
                flow.conclude(returned.map(|output| output.map(encode))).await
            })
        });
        let declaration = Declaration::new(workflow.service, workflow.name, StepKind::Workflow);
        self.register::<Input>(workflow.service, declaration, Code::Workflow(begin))
    }

    fn register<Input: Value>(mut self, service: &'static str, declaration: Declaration, code: Code) -> Self {
        // Only at-most-once calls lose anything by waiting in a queue when their node crashes.
        let queue = if declaration.kind == StepKind::AtMostOnce { CallQueue::counting() } else { CallQueue::default() };
        let id =
            Arc::make_mut(&mut self.catalog).declare(declaration).unwrap_or_else(|collision| panic!("{collision}"));
        Arc::make_mut(&mut self.code).insert(id, code, Reader::of::<Input>(), queue);
        self.with_service(service)
    }

    fn giving<Output: Value>(mut self, service: &str, name: &str) -> Self {
        Arc::make_mut(&mut self.code).set_output(HandlerId::of(service, name), Reader::of::<Output>());
        self
    }

    fn with_service(mut self, service: &'static str) -> Self {
        if service != BUILT_IN_SERVICE && !self.services.contains(&service) {
            self.services.push(service);
        }
        self
    }

    /// A handler of the runtime's own, to which its leader gives a second value in the place of an effect's answer.
    pub(super) fn built_in_step<Input: Value, Given: serde::de::DeserializeOwned + 'static, Output: Value>(
        self,
        name: &str,
        run: fn(&mut State, Input, Given) -> Result<Output, Failure>,
    ) -> Self {
        let run: RunStep = Box::new(move |state, input, given| {
            let given = crate::codec::decode(given).map_err(|_| Failure::defect("this step is not a query"))?;
            encode(&run(state, decode(input)?, given)?)
        });
        let declaration = Declaration::new(BUILT_IN_SERVICE, name, StepKind::Handler);
        self.register::<Input>(BUILT_IN_SERVICE, declaration, Code::Handler(run, Default::default()))
    }

    /// A workflow of the runtime's own, which reads and writes its JSON itself.
    pub(super) fn built_in_workflow<Input: Value, Output, Running: Future<Output = Outcome> + 'static>(
        self,
        workflow: &Workflow<Input, Output>,
        code: fn(Flow, Bytes) -> Running,
    ) -> Self {
        let begin: BeginWorkflow = Box::new(move |flow, input| {
            Box::pin(async move {
                let returned = {
                    let code = pin!(Guarded::new(code(flow.clone(), input)));
                    flow.within_limits(code).await
                };
                flow.conclude(returned.map(|output| output.map(Ok))).await
            })
        });
        let declaration = Declaration::new(BUILT_IN_SERVICE, workflow.name, StepKind::Workflow);
        self.register::<Input>(BUILT_IN_SERVICE, declaration, Code::Workflow(begin))
    }

    /// Adds the handler that says why a signal cannot be read, if it cannot.
    #[doc(hidden)]
    pub fn signal_check(
        self,
        service: &'static str,
        fault_in: impl Fn(&[u8]) -> Option<String> + Send + Sync + 'static,
    ) -> Self {
        let run: RunStep = Box::new(move |_, asked, _| encode(&fault_in(asked)));
        let declaration = Declaration::new(service, SIGNAL_CHECK, StepKind::Handler);
        self.register::<serde_json::Value>(service, declaration, Code::Handler(run, Default::default()))
    }

    pub(super) fn declare_limit(mut self, service: &'static str, name: &str, limit: crate::frames::Limit) -> Self {
        assert!(!name.contains('/'), "`{name}` cannot have a limit, since its name has a `/`");
        let mut limits = self.catalog.limits_in(service);
        assert!(limits.insert(name.into(), limit).is_none(), "`{service}/{name}` is given two limits");
        Arc::make_mut(&mut self.catalog).set_limits_in(service, &limits);
        self.with_service(service)
    }

    /// Leaves these services' code to workers. The nodes keep their names and shards, and typed handles still reach them.
    ///
    /// It panics if the application lacks one of them.
    pub fn remote(mut self, services: &[&str]) -> Self {
        for service in services {
            self.expect_service(service);
            Arc::make_mut(&mut self.catalog).make_remote(service);
        }
        Arc::make_mut(&mut self.code).retain(|id| !self.catalog.is_remote(id));
        self
    }

    /// Leaves all its code to workers, as [`remote`](Self::remote) does.
    pub fn all_remote(self) -> Self {
        let services = self.services.clone();
        self.remote(&services)
    }

    /// What a worker that runs these services tells the nodes. It panics if the application lacks one of them.
    #[doc(hidden)]
    pub fn manifest(&self, build: &str, services: &[&str]) -> Manifest {
        services.iter().for_each(|service| self.expect_service(service));
        let services = services.iter().map(|&service| {
            let mut manifest = self.catalog.manifest_of(service);
            for (name, handler) in &mut manifest.handlers {
                let pace = self.code.pace_of(HandlerId::of(service, name));
                (handler.reads_outside, handler.time_limit_ms) =
                    (pace.reads_outside, pace.time_limit.map(to_milliseconds));
            }
            (service.into(), manifest)
        });
        Manifest { build: build.into(), services: services.collect() }
    }

    fn expect_service(&self, service: &str) {
        assert!(self.services.contains(&service), "the application has no service named `{service}`");
    }

    /// The services, in the order in which they were first named.
    pub fn services(&self) -> &[&'static str] {
        &self.services
    }

    #[doc(hidden)]
    pub fn catalog(&self) -> &Arc<Catalog> {
        &self.catalog
    }

    #[doc(hidden)]
    pub fn code(&self) -> &Arc<LinkedCode> {
        &self.code
    }
}

#[inline]
fn decode_step_input<Input: Value>(input: &[u8], state: &mut State) -> Result<Input, Failure> {
    let decoded = decode_sent(input, (state.access.is_in_worker(), state.access.has_workers()));
    judge_input(decoded.map_err(|error| error.for_input(state.access.has_workers())), |loss| state.refuse(loss))
}

/// An input that this build would drop part of pauses the run.
#[inline]
fn decode_workflow_input<Input: Value>(input: &[u8], flow: &Flow) -> Result<Input, Failure> {
    let decoded = flow.decode_sent(input).map_err(|error| error.for_input(flow.has_workers()));
    judge_input(decoded, |loss| door::pass_on(Failure::defect(format!("it {}", loss.why))))
}

#[inline]
fn judge_input<Input>(
    decoded: Result<Input, value::Error>,
    on_loss: impl FnOnce(Refusal) -> Failure,
) -> Result<Input, Failure> {
    decoded.map_err(|error| {
        if error.is_loss() {
            on_loss(Refusal::of_loss("its input", &error))
        } else {
            Failure::defect(error.to_string())
        }
    })
}

/// No encoded value begins with this byte.
const NO_ANSWER: u8 = 0xff;

/// An answer that cannot be encoded is replaced by the reason, which fails the step when it is recorded.
fn encode_answer<Answer: Value>(answer: Answer) -> Bytes {
    encode_and_drop(answer).unwrap_or_else(|why| [&[NO_ANSWER], why.reason().as_bytes()].concat().into())
}

fn decode_answer<Answer: Value>(answer: &[u8]) -> Result<Answer, Failure> {
    decode(written_answer(answer)?)
}

/// Fails with the reason for which the answer could not be encoded, if it could not.
pub(crate) fn written_answer(answer: &[u8]) -> Result<&[u8], Failure> {
    match answer {
        [NO_ANSWER, why @ ..] => Err(Failure::defect(String::from_utf8_lossy(why))),
        _ => Ok(answer),
    }
}
