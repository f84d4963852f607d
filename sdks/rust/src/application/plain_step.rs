//! An ordinary async function as a step: any arguments, no key, at least once, with a backoff.
//!
//! To a node it is an idempotent effect on the run's own id, inside a [`Flow::retry`]. An error of the
//! function is a retryable failure, so its pauses are the journal's timers, which outlast crashes and end at a cancellation.

use std::{error::Error, time::Duration};

use futures_util::FutureExt;

use super::{
    Application, Effect, Failure, Flow, Idempotent, Mappable, Mapped, Retry, Step, Unclear, Value, branch::Own,
    chain::Leg,
};
use crate::{HandlerId, Outcome, value};

/// Every SDK puts this before the key of a plain step that has an undo.
const BY_ARGUMENTS: &str = "tidewater.arguments:";

/// Names a function that runs at least once, when all that it depends on is durable. `Arguments` is a tuple.
///
/// [`Application::step`] gives it its function, and [`Flow::step`] calls it. A program that only calls it, as when its code
/// is in Python, needs no function.
pub struct PlainStep<Arguments: 'static, Output> {
    effect: Effect<Arguments, Result<Output, Failure>, Output>,
    retry: Retry,
    undo: Option<&'static PlainStep<Arguments, ()>>,
    time_limit: Option<Duration>,
    deadline: Option<Duration>,
}

impl<Arguments: Value, Output: Value> PlainStep<Arguments, Output> {
    /// By default an error is retried without end, after pauses that grow from a second to a minute.
    pub const fn new(service: &'static str, name: &'static str) -> Self {
        let (first_pause, longest_pause) = (Duration::from_secs(1), Duration::from_secs(60));
        let retry = Retry { attempts: u32::MAX, first_pause, longest_pause };
        let effect = Effect::new(service, name, |_, _, answer| answer);
        PlainStep { effect, retry, undo: None, time_limit: None, deadline: None }
    }

    /// Sets how often an error is retried, and how far apart.
    pub const fn with_retry(self, retry: Retry) -> Self {
        assert!(retry.attempts > 0, "a step needs at least one attempt");
        PlainStep { retry, ..self }
    }

    /// Once the step has succeeded, `undo` is owed, with the same arguments. It must be in the same service.
    pub const fn with_undo(self, undo: &'static PlainStep<Arguments, ()>) -> Self {
        PlainStep { undo: Some(undo), ..self }
    }

    /// The workflow waits so long for all the attempts together, as in [`Flow::timeout`], and then gets a failure of the class
    /// `TimedOut`.
    pub const fn with_deadline(self, deadline: Duration) -> Self {
        assert!(!deadline.is_zero(), "a deadline must be above zero");
        PlainStep { deadline: Some(deadline), ..self }
    }

    /// An attempt that goes so long without a [heartbeat](super::Call::heartbeat) is dropped, and made again. The default is as in
    /// [`Outside::time_limit`](super::Outside::time_limit).
    pub const fn with_time_limit(self, time_limit: Duration) -> Self {
        assert!(!time_limit.is_zero(), "a time limit must be above zero");
        PlainStep { time_limit: Some(time_limit), ..self }
    }
}

impl<Arguments: Value, Output: Value> Step for PlainStep<Arguments, Output> {
    type Input = Arguments;
    type Output = Output;

    fn address(&self) -> (&'static str, HandlerId) {
        self.effect.address()
    }

    fn name_in_service(&self) -> &'static str {
        self.effect.name
    }
}

impl<Arguments: Value, Output: Value> Mappable for PlainStep<Arguments, Output> {
    type Item = Arguments;

    fn mapped(&self) -> Mapped {
        let Effect { service, name, .. } = self.effect;
        assert!(
            self.undo.is_none(),
            "a map runs no undos, and `{service}/{name}` has one; map a workflow that calls it"
        );
        Mapped { names: [service, name], is_child: false, retry: Some(self.retry), deadline: self.deadline }
    }
}

/// An async function of up to eight arguments that returns a `Result`. A [`Failure`] is the step's own. Any other error is
/// retried.
pub trait PlainFunction<Arguments, Output>: Send + Sync + 'static {
    #[doc(hidden)]
    fn call(&self, arguments: Arguments) -> impl Future<Output = Result<Output, Failure>> + Send;
}

macro_rules! plain_function {
    ($($argument:ident: $Type:ident),*) => {
        impl<Function, Running, Output, Problem, $($Type: Send),*> PlainFunction<($($Type,)*), Output> for Function
        where
            Function: Fn($($Type),*) -> Running + Send + Sync + 'static,
            Running: Future<Output = Result<Output, Problem>> + Send,
            Problem: Into<Box<dyn Error + Send + Sync>>,
        {
            async fn call(&self, ($($argument,)*): ($($Type,)*)) -> Result<Output, Failure> {
                self($($argument),*).await.map_err(|problem| failure_of(problem.into()))
            }
        }
    };
}

plain_function!();
plain_function!(a: A);
plain_function!(a: A, b: B);
plain_function!(a: A, b: B, c: C);
plain_function!(a: A, b: B, c: C, d: D);
plain_function!(a: A, b: B, c: C, d: D, e: E);
plain_function!(a: A, b: B, c: C, d: D, e: E, f: F);
plain_function!(a: A, b: B, c: C, d: D, e: E, f: F, g: G);
plain_function!(a: A, b: B, c: C, d: D, e: E, f: F, g: G, h: H);

fn failure_of(problem: Box<dyn Error + Send + Sync>) -> Failure {
    problem.downcast().map_or_else(|other| Failure::retryable(other.to_string()), |failure| *failure)
}

/// A function, as the outside half of an effect.
struct Caller<Function> {
    function: Function,
    time_limit: Option<Duration>,
    attempts: u32,
}

impl<Arguments: Send, Output, Function: PlainFunction<Arguments, Output>> Idempotent<Arguments, Result<Output, Failure>>
    for Caller<Function>
{
    async fn call(&self, _: String, arguments: Arguments) -> Result<Result<Output, Failure>, Unclear> {
        Ok(self.function.call(arguments).await)
    }

    fn time_limit(&self) -> Option<Duration> {
        self.time_limit
    }

    /// Without a time limit only a crash leaves an attempt unanswered, and that is not the function's failure.
    fn attempts(&self) -> Option<u32> {
        self.time_limit.and(Some(self.attempts)).filter(|&attempts| attempts != u32::MAX)
    }

    fn may_repeat_after_restore(&self) -> bool {
        true
    }

    fn is_interruptible(&self) -> bool {
        true
    }
}

impl Application {
    /// Gives a plain step its function. It panics if the step's undo is in another service.
    pub fn step<Arguments: Value + Send, Output: Value>(
        self,
        step: &PlainStep<Arguments, Output>,
        function: impl PlainFunction<Arguments, Output>,
    ) -> Self {
        let Effect { service, name, .. } = step.effect;
        let is_beside_its_undo = step.undo.is_none_or(|undo| undo.effect.service == service);
        assert!(is_beside_its_undo, "the undo of `{service}/{name}` must be declared in `{service}` too");
        let caller = Caller { function, time_limit: step.time_limit, attempts: step.retry.attempts };
        self.idempotent_effect(&step.effect, caller)
    }
}

impl Leg {
    /// The rules for losers take a key for what an undo acts on, and a plain step's undo acts on its arguments. So their digest
    /// ends its key. An SDK cannot send that key, since a new build may write the same arguments otherwise.
    #[inline]
    pub(super) fn key_by_arguments(&mut self, input: &Outcome) {
        if let ([(_, undo)], [_], Ok(input)) = (&mut self.undos[..], &self.route.hops[..], input)
            && undo.key().starts_with(BY_ARGUMENTS.as_bytes())
        {
            let key = [undo.key(), format!(":{:016x}", value::untyped_digest(input)).as_bytes()].concat();
            undo.set_key(&key);
            self.route.keys = Default::default();
            self.route.keys.push(&key);
        }
    }
}

impl Flow {
    /// Runs a plain step until it succeeds, fails for good, or has used up its attempts.
    pub fn step<Arguments: Value, Output: Value>(
        &self,
        step: &PlainStep<Arguments, Output>,
        arguments: Arguments,
    ) -> impl Future<Output = Result<Output, Failure>> {
        let tries = self.retry(step.retry, move || {
            let chain = match step.undo {
                Some(undo) => self.call(step, &[BY_ARGUMENTS, self.id()].concat(), &arguments).undo_with(undo),
                None => self.call(step, self.id(), &arguments),
            };
            Own { future: chain.into_future() }
        });
        let Some(deadline) = step.deadline else { return Own { future: tries.left_future() } };
        let late = || past_deadline(step.effect.name);
        Own { future: self.timeout(deadline, tries).map(move |result| result?.ok_or_else(late)).right_future() }
    }
}

pub(super) fn past_deadline(name: &str) -> Failure {
    Failure::new(format!("`{name}` passed its deadline")).with_class("TimedOut", &())
}
