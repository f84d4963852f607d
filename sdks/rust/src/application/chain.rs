//! Steps that hand their results straight to one another.

use std::{marker::PhantomData, pin::Pin};

use bytes::Bytes;
use futures_util::FutureExt;

use super::{
    Effect, Failure, Flow, Handler, Value,
    compensation::Round,
    failure::{decode, decode_result},
    in_worker::full_name,
    losers::Unheard,
    route::{InputType, Route, Target},
};
use crate::{HandlerId, Outcome, frames, value::Reader};

/// A [`Handler`] or an [`Effect`].
pub trait Step {
    /// What the step is given.
    type Input: Value;
    /// What it hands to the next.
    type Output: Value;

    /// The service, and the step's id.
    #[doc(hidden)]
    fn address(&self) -> (&'static str, HandlerId);

    #[doc(hidden)]
    fn name_in_service(&self) -> &'static str;
}

impl<Input: Value, Output: Value> Step for Handler<Input, Output> {
    type Input = Input;
    type Output = Output;

    fn address(&self) -> (&'static str, HandlerId) {
        (self.service, self.id)
    }

    fn name_in_service(&self) -> &'static str {
        self.name
    }
}

impl<Input: Value, Answer: Value, Output: Value> Step for Effect<Input, Answer, Output> {
    type Input = Input;
    type Output = Output;

    fn address(&self) -> (&'static str, HandlerId) {
        (self.service, self.id)
    }

    fn name_in_service(&self) -> &'static str {
        self.name
    }
}

/// Steps from a `First` input to a `Last` output. Await it to run them; the first failure stops the rest.
#[must_use = "a chain runs only when it is awaited"]
pub struct Chain<First, Last> {
    /// Boxed, since each step that is added moves the chain.
    draft: Box<Draft>,
    types: PhantomData<fn(First) -> Last>,
}

/// A chain that is being built, without its types.
struct Draft {
    flow: Flow,
    built: Round,
    /// A failure if it could not be encoded.
    input: Outcome,
    route: Route,
    last: Option<Target>,
    /// Each undo, with the number of the step that it undoes.
    undos: Vec<(usize, Target)>,
    /// In a worker, these stand for the route and the undos.
    named: Vec<frames::Hop<'static>>,
}

impl<First: Value, Last: Value> Chain<First, Last> {
    pub(super) fn new(flow: Flow, input: Outcome) -> Self {
        let (built, route) = (flow.round(), Route::default());
        let draft = Box::new(Draft { built, flow, input, route, last: None, undos: vec![], named: vec![] });
        Chain { draft, types: PhantomData }
    }

    /// Adds a step, on the shard that owns `key`. Its input is the output of the step before.
    pub fn then<Next: Step<Input = Last>>(mut self, step: &Next, key: &str) -> Chain<First, Next::Output> {
        self.draft.add_step(step.address(), step.name_in_service(), key, Reader::of::<Last>());
        Chain { draft: self.draft, types: PhantomData }
    }

    /// Says how to undo the step just added. If that step succeeds, [`Flow::compensate`] later runs `undo` on the same
    /// shard, with the chain's first input. It also runs if the code gives up waiting for the chain, as in a race.
    pub fn undo_with<Undo: Step<Input = First, Output = ()>>(mut self, undo: &Undo) -> Self {
        self.draft.add_undo(undo.address(), undo.name_in_service(), Reader::of::<First>());
        self
    }
}

impl Draft {
    fn add_step(&mut self, (service, handler): (&str, HandlerId), name: &str, key: &str, input: Reader) {
        if self.flow.is_in_worker() {
            self.named.push(frames::Hop(full_name(service, name), frames::Text(key.to_owned().into()), None));
        } else {
            let target = self.flow.target(service, handler, key, InputType::Step(input));
            self.route.push(self.last.insert(target));
        }
    }

    fn add_undo(&mut self, (service, handler): (&str, HandlerId), name: &str, input: Reader) {
        let is_in_service = if let Some(frames::Hop(step, _, named)) = self.named.last_mut() {
            assert!(named.is_none(), "in a worker, a chain's step can have only one undo");
            *named = Some(full_name(service, name));
            step.strip_prefix(service).is_some_and(|rest| rest.starts_with('/'))
        } else {
            let step = self.last.as_ref().expect("`undo_with` follows the step that it undoes");
            self.undos.push((self.route.hops.len() - 1, step.with_handler(handler, InputType::Step(input))));
            self.flow.serves(step.hop, service)
        };
        assert!(is_in_service, "an undo in `{service}` must be in the service whose step it undoes");
    }
}

impl<First: Value, Last: Value> IntoFuture for Chain<First, Last> {
    type Output = Result<Last, Failure>;
    type IntoFuture = Pin<Box<dyn Future<Output = Self::Output>>>;

    fn into_future(self) -> Self::IntoFuture {
        let Draft { flow, built, input, route, undos, named, .. } = *self.draft;
        flow.exchange().has_begun_chain = true;
        let reader = (flow.is_in_worker() || flow.has_workers()).then(|| flow.clone());
        let read = move |result: Result<(Option<u32>, Bytes), Failure>| match result? {
            (Some(last), output) => Ok(decode_result(&output, last, reader.as_ref())),
            (None, input) => decode(&input),
        };
        if flow.is_in_worker() {
            return Box::pin(flow.ask_for_chain(built, input, named).map(read));
        }
        Box::pin(flow.run_chain(built, input, route, undos).map(read))
    }
}

impl Flow {
    /// Gives the position and the output of the chain's last step, or its input if it has none.
    #[expect(clippy::manual_async_fn, reason = "an `async fn` would hold its arguments twice")]
    pub(super) fn run_chain(
        self,
        built: Round,
        input: Outcome,
        route: Route,
        undos: Vec<(usize, Target)>,
    ) -> impl Future<Output = Result<(Option<u32>, Bytes), Failure>> {
        async move {
            self.begin_wait().await;
            self.wait_for_undos_of_losers(Some(&route)).await;
            let (input, steps, overtaking) = (input?, route.hops.len(), self.overtaking(built));
            self.admit_chain(steps, undos.len(), input.len()).await?;
            if steps == 0 {
                return Ok((None, input));
            }
            self.check_cancelled()?;
            self.refuse_if(overtaking)?;
            let (unheard, retry) = (Unheard::new(&self), self.exchange().retry.clone());
            let leg = Leg { route, input: input.clone(), undos, input_of_undos: input };
            let (last, outcome) = match retry {
                // Boxed, so that other chains do not carry the room for it.
                Some(retry) => unheard.during(Box::pin(self.run_with_retries(leg, built, &retry, &unheard))).await,
                None => {
                    let position = self.send_only_try(leg, built, &unheard).await?;
                    let result = unheard.during(self.result(position)).await;
                    self.exchange().debts.settle(position, result.succeeded);
                    (position + steps as u32 - 1, result.outcome)
                }
            };
            unheard.hand_over();
            let output = outcome.map_err(|it| if it.input_to_resume().is_some() { it.for_good() } else { it })?;
            Ok((Some(last), output))
        }
    }
}

/// What is sent in one piece: a chain, or the rest of one that a retry goes on with.
#[derive(Clone)]
pub(super) struct Leg {
    pub route: Route,
    pub input: Bytes,
    /// Each undo, with the number of the step that it undoes.
    pub undos: Vec<(usize, Target)>,
    pub input_of_undos: Bytes,
}

impl Leg {
    /// Leaves out the first steps. The next one is given `input`.
    pub fn skip(&mut self, steps: usize, input: Bytes) {
        self.route.skip(steps);
        self.input = input;
        self.undos.retain(|(step, _)| *step >= steps);
        self.undos.iter_mut().for_each(|(step, _)| *step -= steps);
    }
}
