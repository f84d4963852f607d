//! Steps that hand their results straight to one another.

use std::{marker::PhantomData, pin::Pin};

use bytes::Bytes;

use super::{
    Effect, Failure, Flow, Handler, Value,
    compensation::Round,
    debts::Undos,
    failure::{decode, decode_result},
    losers::Unheard,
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
    built: Round,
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
        Chain {
            built: flow.round(),
            flow,
            input,
            route: Route::default(),
            last: None,
            undos: vec![],
            types: PhantomData,
        }
    }

    /// Adds a step, on the shard that owns `key`. Its input is the output of the step before.
    pub fn then<Next: Step<Input = Last>>(mut self, step: &Next, key: &str) -> Chain<First, Next::Output> {
        let (service, handler) = step.address();
        let target = self.flow.target(service, handler, key, InputType::Step(Reader::of::<Last>()));
        self.route.push(&target);
        let Chain { flow, built, input, route, undos, .. } = self;
        Chain { flow, built, input, route, last: Some(target), undos, types: PhantomData }
    }

    /// Says how to undo the step just added. If that step succeeds, [`Flow::compensate`] later runs `undo` on the same
    /// shard, with the chain's first input. It also runs if the code gives up waiting for the chain, as in a race.
    pub fn undo_with<Undo: Step<Input = First, Output = ()>>(mut self, undo: &Undo) -> Self {
        let (service, handler) = undo.address();
        let mut target = self.last.clone().expect("`undo_with` follows the step that it undoes");
        assert!(
            self.flow.serves(target.hop.shard, service),
            "an undo in `{service}` must be in the service whose step it undoes"
        );
        (target.hop.handler, target.input_type) = (handler, InputType::Step(Reader::of::<First>()));
        self.undos.push((self.route.hops.len() - 1, target));
        self
    }
}

impl<First: Value, Last: Value> IntoFuture for Chain<First, Last> {
    type Output = Result<Last, Failure>;
    type IntoFuture = Pin<Box<dyn Future<Output = Self::Output>>>;

    fn into_future(self) -> Self::IntoFuture {
        let Chain { flow, built, input, route, undos, .. } = self;
        flow.exchange().has_begun_chain = true;
        Box::pin(async move {
            flow.begin_wait().await;
            flow.wait_for_undos_of_losers(&route).await;
            let (input, steps, is_overtaken) = (input?, route.hops.len(), flow.is_overtaken(built));
            flow.admit_chain(steps, undos.len(), input.len()).await?;
            if steps == 0 {
                return decode(&input);
            }
            flow.check_cancelled()?;
            flow.refuse_if(is_overtaken)?;
            let (mut unheard, retry) = (Unheard::new(&flow), flow.exchange().retry.clone());
            let leg = Leg { route, input: input.clone(), undos, input_of_undos: input };
            let (last, outcome) = match retry {
                // Boxed, so that other chains do not carry the room for it.
                Some(retry) => Box::pin(flow.run_with_retries(leg, &retry, &mut unheard)).await,
                None => {
                    let position = flow.send_leg(leg, &mut unheard);
                    let result = flow.result(position).await;
                    flow.exchange().debts.settle(position, result.succeeded);
                    (position + steps as u32 - 1, result.outcome)
                }
            };
            unheard.hand_over();
            let output = outcome.map_err(|it| if it.input_to_resume().is_some() { it.for_good() } else { it })?;
            Ok(decode_result(&output, last))
        })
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

impl Flow {
    /// Gives its position.
    pub(super) fn send_leg(&self, Leg { route, input, undos, input_of_undos }: Leg, unheard: &mut Unheard) -> u32 {
        let (steps, position) = (route.hops.len(), self.send(route, input));
        let mut exchange = self.exchange();
        exchange.usage.chain_left(position, steps);
        if !undos.is_empty() {
            exchange.debts.expect(Undos { position, input: input_of_undos, undos });
        }
        unheard.add(position);
        position
    }
}
