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
use crate::{HandlerId, Outcome, frames, step_keys::carried_part, value::Reader};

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
    /// Its inputs are empty until it is sent.
    leg: Leg,
    /// A failure if it could not be encoded.
    input: Outcome,
    /// The length and the hash of the last step's key.
    last_key: Option<(usize, u64)>,
    /// In a worker, these stand for the route and the undos.
    named: Vec<frames::Hop<'static>>,
}

impl<First: Value, Last: Value> Chain<First, Last> {
    pub(super) fn new(flow: Flow, input: Outcome) -> Self {
        Chain { draft: Draft::new(flow.round(), flow, input), types: PhantomData }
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
    fn new(built: Round, flow: Flow, input: Outcome) -> Box<Draft> {
        Box::new(Draft { flow, built, leg: Leg::default(), input, last_key: None, named: vec![] })
    }

    fn add_step(&mut self, (service, handler): (&str, HandlerId), name: &str, key: &str, input: Reader) {
        if self.flow.is_in_worker() {
            self.named.push(frames::Hop(full_name(service, name), frames::Text(key.to_owned().into()), None));
        } else {
            let ((hop, hash), key) = (self.flow.hop((service, handler), key), carried_part(key).as_bytes());
            self.leg.route.push_step((hop, hash), key, InputType::Step(input));
            self.last_key = Some((key.len(), hash));
        }
    }

    fn add_undo(&mut self, (service, handler): (&str, HandlerId), name: &str, input: Reader) {
        let is_in_service = if let Some(frames::Hop(step, _, named)) = self.named.last_mut() {
            assert!(named.is_none(), "in a worker, a chain's step can have only one undo");
            *named = Some(full_name(service, name));
            step.strip_prefix(service).is_some_and(|rest| rest.starts_with('/'))
        } else {
            let (key, route) = (self.last_key.expect("`undo_with` follows the step that it undoes"), &self.leg.route);
            let undo = route.beside_last(key, handler, InputType::Step(input));
            let is_in_service = self.flow.serves(undo.hop, service);
            self.leg.undos.push((route.hops.len() - 1, undo));
            is_in_service
        };
        assert!(is_in_service, "an undo in `{service}` must be in the service whose step it undoes");
    }
}

impl<First: Value, Last: Value> IntoFuture for Chain<First, Last> {
    type Output = Result<Last, Failure>;
    type IntoFuture = Pin<Box<dyn Future<Output = Self::Output>>>;

    fn into_future(self) -> Self::IntoFuture {
        let flow = &self.draft.flow;
        flow.exchange().has_begun_chain = true;
        let reader = (flow.is_in_worker() || flow.has_workers()).then(|| flow.clone());
        let read = move |result: Result<(Option<u32>, Bytes), Failure>| match result? {
            (Some(last), output) => Ok(decode_result(&output, last, reader.as_ref())),
            (None, input) => decode(&input),
        };
        if flow.is_in_worker() {
            let Draft { flow, built, input, named, .. } = *self.draft;
            return Box::pin(flow.ask_for_chain(built, input, named).map(read));
        }
        Box::pin(self.draft.run().map(read))
    }
}

impl Flow {
    /// Gives the position and the output of the chain's last step, or its input if it has none.
    pub(super) fn run_chain(
        self,
        built: Round,
        input: Outcome,
        route: Route,
        undos: Vec<(usize, Target)>,
    ) -> impl Future<Output = Result<(Option<u32>, Bytes), Failure>> {
        let mut draft = Draft::new(built, self, input);
        (draft.leg.route, draft.leg.undos) = (route, undos);
        draft.run()
    }
}

impl Draft {
    /// The future is kept for as long as the chain is away. So it holds the draft only by its box, and frees that when it sends.
    #[expect(clippy::manual_async_fn, reason = "an `async fn` would hold its arguments twice")]
    fn run(mut self: Box<Self>) -> impl Future<Output = Result<(Option<u32>, Bytes), Failure>> {
        async move {
            let (flow, built, steps) = (self.flow.clone(), self.built, self.leg.route.hops.len());
            self.leg.key_by_arguments(&self.input);
            flow.begin_wait().await;
            flow.wait_for_undos_of_losers(Some(&self.leg.route)).await;
            self.leg.input = std::mem::replace(&mut self.input, Ok(Bytes::new()))?;
            let overtaking = flow.overtaking(built);
            flow.admit_chain(steps, self.leg.undos.len(), self.leg.input.len()).await?;
            if steps == 0 {
                return Ok((None, std::mem::take(&mut self.leg.input)));
            }
            flow.check_cancelled()?;
            flow.refuse_if(overtaking)?;
            let (unheard, retry) = (Unheard::new(&flow), flow.exchange().retry.clone());
            // The rare futures are boxed, so that other chains do not carry the room for them.
            let (last, outcome) = if let Some(retry) = retry {
                let tries = Box::pin(flow.run_with_retries(self.into_leg(), built, &retry, &unheard));
                unheard.during(tries).await
            } else {
                let position = if flow.may_have_to_wait(&self.leg) {
                    let sending = flow.send_first_try(self.into_leg(), built, &unheard);
                    sending.await?
                } else {
                    flow.send_leg(self.into_leg(), &unheard)?
                };
                let result = unheard.during(flow.result(position)).await;
                flow.exchange().debts.settle(position, result.succeeded);
                (position + steps as u32 - 1, result.outcome)
            };
            unheard.hand_over();
            let output = outcome.map_err(|it| if it.input_to_resume().is_some() { it.for_good() } else { it })?;
            Ok((Some(last), output))
        }
    }

    fn into_leg(self: Box<Self>) -> Leg {
        let mut leg = self.leg;
        if !leg.undos.is_empty() {
            leg.input_of_undos = leg.input.clone();
        }
        leg
    }
}

/// What is sent in one piece: a chain, or the rest of one that a retry goes on with.
#[derive(Clone, Default)]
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
