//! Steps that hand their results straight to one another.

use std::{marker::PhantomData, pin::Pin};

use super::{
    Effect, Failure, Flow, Handler, Value,
    debts::Undos,
    failure::{decode, decode_result},
    route::{InputType, Route, Target},
};
use crate::{HandlerId, Outcome, value::Reader};

/// A [`Handler`] or an [`Effect`].
pub trait Step {
    /// What the step is given.
    type Input: Value;
    /// What it hands to the next.
    type Output: Value;

    /// The service, and the step's id.
    #[doc(hidden)]
    fn address(&self) -> (&'static str, HandlerId);
}

impl<Input: Value, Output: Value> Step for Handler<Input, Output> {
    type Input = Input;
    type Output = Output;

    fn address(&self) -> (&'static str, HandlerId) {
        (self.service, self.id)
    }
}

impl<Input: Value, Answer: Value, Output: Value> Step for Effect<Input, Answer, Output> {
    type Input = Input;
    type Output = Output;

    fn address(&self) -> (&'static str, HandlerId) {
        (self.service, self.id)
    }
}

/// Steps from a `First` input to a `Last` output. Await it to run them; the first failure stops the rest.
#[must_use = "a chain runs only when it is awaited"]
pub struct Chain<First, Last> {
    flow: Flow,
    /// A failure if it could not be encoded.
    input: Outcome,
    route: Route,
    last: Option<Target>,
    /// Each undo, with the number of the step that it undoes.
    undos: Vec<(usize, Target)>,
    types: PhantomData<fn(First) -> Last>,
}

impl<First: Value, Last: Value> Chain<First, Last> {
    pub(super) fn new(flow: Flow, input: Outcome) -> Self {
        Chain { flow, input, route: Route::default(), last: None, undos: vec![], types: PhantomData }
    }

    /// Adds a step, on the shard that owns `key`. Its input is the output of the step before.
    pub fn then<Next: Step<Input = Last>>(mut self, step: &Next, key: &str) -> Chain<First, Next::Output> {
        let (service, handler) = step.address();
        let target = self.flow.target(service, handler, key, InputType::Step(Reader::of::<Last>()));
        self.route.push(target);
        let Chain { flow, input, route, undos, .. } = self;
        Chain { flow, input, route, last: Some(target), undos, types: PhantomData }
    }

    /// Says how to undo the step just added. If that step succeeds, [`Flow::compensate`] later runs `undo` on the same
    /// shard, with the chain's first input.
    pub fn undo_with(mut self, undo: &Handler<First, ()>) -> Self {
        let mut target = self.last.expect("`undo_with` follows the step that it undoes");
        assert!(
            self.flow.serves(target.hop.shard, undo.service),
            "`{}` must be in the service whose step it undoes",
            undo.name
        );
        (target.hop.handler, target.input_type) = (undo.id, InputType::Step(Reader::of::<First>()));
        self.undos.push((self.route.hops.len() - 1, target));
        self
    }
}

impl<First: Value, Last: Value> IntoFuture for Chain<First, Last> {
    type Output = Result<Last, Failure>;
    type IntoFuture = Pin<Box<dyn Future<Output = Self::Output>>>;

    fn into_future(self) -> Self::IntoFuture {
        let Chain { flow, input, route, undos, .. } = self;
        Box::pin(async move {
            flow.begin_wait().await;
            let (input, steps) = (input?, route.hops.len());
            flow.admit_chain(steps, undos.len(), input.len()).await?;
            if steps == 0 {
                return decode(&input);
            }
            flow.check_cancelled()?;
            let position = flow.send(route, input.clone());
            flow.exchange().usage.chain_left(position, steps);
            let output = flow.result_owing(Undos { position, input, undos }).await.outcome?;
            Ok(decode_result(&output, position + steps as u32 - 1))
        })
    }
}
