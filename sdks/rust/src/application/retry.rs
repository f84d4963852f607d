//! Trying a step again after a refusal that may pass, without repeating the steps that succeeded.

use std::{
    cell::Cell, future::poll_fn, iter::successors, num::NonZeroU32, pin::pin, rc::Rc, task::Poll, time::Duration,
};

use super::{
    Failure, Flow, Relation,
    branch::{Own, Work},
    chain::Leg,
    compensation::Round,
    flow::Exchange,
    gate::Try,
    losers::Unheard,
};
use crate::{ChainResult, Outcome, catalog::to_milliseconds, frames};

/// A patch of the runtime's own. A journal from an earlier build may hold an attempt that was begun again.
const RETRIES_GO_ON: &str = "tidewater: retries go on";

/// How often, and how far apart. Each pause is twice the last, less up to half at random.
#[derive(Clone, Copy, Debug)]
pub struct Retry {
    /// The first one included. With `u32::MAX` there is no end.
    pub attempts: u32,
    /// The wait before the second try.
    pub first_pause: Duration,
    /// Later waits grow, up to this.
    pub longest_pause: Duration,
}

impl Default for Retry {
    fn default() -> Retry {
        Retry { attempts: 10, first_pause: Duration::from_millis(100), longest_pause: Duration::from_secs(60) }
    }
}

#[doc(hidden)]
impl From<frames::Retry> for Retry {
    fn from(retry: frames::Retry) -> Retry {
        let [first_pause, longest_pause] = [retry.first_pause_ms, retry.longest_pause_ms].map(Duration::from_millis);
        Retry { attempts: retry.attempts.get(), first_pause, longest_pause }
    }
}

impl Retry {
    /// Tries until the step succeeds, fails for good, or the run is cancelled. A step's refusals never fill the journal: once
    /// that is long, the step is tried again with the same input, and the closure is not called for it.
    pub fn forever() -> Retry {
        Retry { attempts: u32::MAX, ..Retry::default() }
    }

    pub(super) fn to_frame(self) -> frames::Retry {
        frames::Retry {
            attempts: NonZeroU32::new(self.attempts).unwrap_or(NonZeroU32::MIN),
            first_pause_ms: to_milliseconds(self.first_pause),
            longest_pause_ms: to_milliseconds(self.longest_pause),
        }
    }

    pub(super) fn is_endless(&self) -> bool {
        self.attempts == u32::MAX
    }

    /// The pause that follows this many tries, before any of it is taken off at random.
    #[doc(hidden)]
    pub fn pause_after(&self, tries: u32) -> Duration {
        (1..tries.min(96)).fold(self.first_pause, |pause, _| pause.saturating_mul(2)).min(self.longest_pause)
    }
}

/// A retry whose chain may be tried again in place, with no line in the journal.
pub(super) struct EndlessRetry {
    retry: Retry,
    tries: u32,
    round: Round,
    /// How many chains had lost when it was sent. The next try may have to wait for a later loser's undo.
    losses: usize,
    is_shielded: bool,
}

/// Ends the [`EndlessRetry`] at this position when the code stops waiting.
struct InPlace<'a>(&'a Flow, u32);

impl Drop for InPlace<'_> {
    fn drop(&mut self) {
        self.0.exchange().rare.endless_retries.remove(&self.1);
    }
}

/// Keeps `compensate` from undoing the tries at these positions while the rest of their chain is under way.
struct Resumed<'a>(&'a Flow, &'a [u32]);

impl<'a> Resumed<'a> {
    fn new(flow: &'a Flow, earlier_tries: &'a [u32]) -> Resumed<'a> {
        flow.exchange().debts.rare.resumed.extend(earlier_tries);
        Resumed(flow, earlier_tries)
    }
}

impl Drop for Resumed<'_> {
    fn drop(&mut self) {
        self.1.iter().for_each(|position| _ = self.0.exchange().debts.rare.resumed.remove(position));
    }
}

impl Exchange {
    /// A new leader cannot know when a limited step was last tried, so that step's next try takes a permit of its own.
    fn may_try_in_place(&self, position: u32) -> bool {
        self.usage.is_long() && !(self.patches.is_replaying() && self.permits.are_held_for(position))
    }

    /// `None` once anything has happened that ends a retry at its next pause.
    pub(super) fn retry_in_place(&self, position: u32) -> Option<(Retry, u32)> {
        let EndlessRetry { retry, tries, round, losses, is_shielded } = self.rare.endless_retries.get(&position)?;
        let is_over =
            (self.inbox.is_cancelled && !is_shielded) || self.usage.is_breached() || self.rounds.latest != *round;
        (!is_over && self.debts.losses() == *losses).then_some((*retry, *tries))
    }
}

/// What one call of [`Flow::retry`] shares with the chains and children of its attempts.
pub(super) struct RetryScope {
    outer: Option<Rc<RetryScope>>,
    pub retry: Retry,
    /// The number of the attempt that is being made, from one.
    pub attempt: Cell<u32>,
    /// How many of its chains and children are under way, or have done something.
    pub standing: Cell<u32>,
    /// Whether one of those, or an undo, has given the code of this attempt a retryable failure.
    holds_refusal: Cell<bool>,
    /// Whether there was any such failure, even in an inner retry. Runtime version 22 goes by this alone.
    was_refused: Cell<bool>,
    /// When the retry was built, or when its own attempts last named an undo or compensated.
    round: Cell<Round>,
}

impl RetryScope {
    /// An attempt of this retry is a part of an attempt of each one around it.
    fn with_outer(&self) -> impl Iterator<Item = &RetryScope> {
        successors(Some(self), |scope| scope.outer.as_deref())
    }

    pub fn oldest_round(&self) -> Round {
        self.with_outer().map(|scope| scope.round.get()).fold(Round::MAX, Round::min)
    }

    pub fn renew(&self, round: Round) {
        self.with_outer().for_each(|scope| scope.round.set(round));
    }

    pub fn note_sent(&self) {
        self.with_outer().for_each(|scope| scope.standing.update(|count| count + 1));
    }

    pub fn note_answer(&self, has_done_any: bool, outcome: &Outcome) {
        let Err(failure) = outcome else { return };
        if !(has_done_any || failure.is_in_doubt() || failure.is_killed()) {
            self.with_outer().for_each(|scope| scope.standing.update(|count| count.saturating_sub(1)));
        }
        self.note_failure(failure);
    }

    /// For one that a step, a child or an undo gives the code.
    pub fn note_failure(&self, failure: &Failure) {
        if failure.is_retryable() {
            self.holds_refusal.set(true);
            self.with_outer().for_each(|scope| scope.was_refused.set(true));
        }
    }

    /// The last attempt's refusals may be in what the retry gives the code around it.
    fn end<T>(&self, result: T) -> T {
        self.outer.iter().for_each(|outer| outer.holds_refusal.update(|it| it || self.holds_refusal.get()));
        result
    }
}

impl Flow {
    /// Runs `attempt` until it succeeds, fails for good, or has used up its attempts. Only a
    /// [`Failure::retryable`] is tried again. A crash or a lost message needs none of this.
    ///
    /// A step's refusal never repeats the steps that succeeded. If the attempt has any, the refused step is tried again
    /// where it stands, with the same input, and its last refusal is not retryable. But a retryable failure that the code
    /// makes by itself begins a whole new attempt, as a poll needs, unless a refusal has reached the code of this one.
    pub fn retry<T, Attempt: IntoFuture<Output = Result<T, Failure>>>(
        &self,
        retry: Retry,
        mut attempt: impl FnMut() -> Attempt,
    ) -> impl Future<Output = Result<T, Failure>> {
        let round = Cell::new(self.round());
        let future = async move {
            self.begin_wait().await;
            let (outer, (standing, holds_refusal, was_refused)) = (self.exchange().retry.clone(), Default::default());
            let scope = Rc::new(RetryScope {
                outer,
                retry,
                attempt: Cell::new(1),
                standing,
                holds_refusal,
                was_refused,
                round,
            });
            loop {
                let failure = {
                    let mut work = pin!(self.within_retry(&scope, || attempt().into_future()));
                    let result = poll_fn(|context| {
                        self.within_attempt::<Attempt, _>(|| self.within_retry(&scope, || work.as_mut().poll(context)))
                    });
                    match result.await {
                        Err(failure) if failure.is_retryable() => failure,
                        result => return scope.end(result),
                    }
                };
                if self.would_repeat_steps(&scope) {
                    return scope.end(Err(failure.for_good()));
                } else if !self.pause_before_retry(retry, scope.attempt.get()).await? {
                    return scope.end(Err(failure));
                }
                scope.holds_refusal.set(false);
                scope.attempt.update(|number| number + 1);
            }
        };
        Own { future }
    }

    /// Whether a failed attempt may be passing on a refusal, in any words, after steps that another attempt would repeat.
    fn would_repeat_steps(&self, scope: &RetryScope) -> bool {
        let (was_refused, standing) = (scope.was_refused.take(), scope.standing.take());
        was_refused
            && standing > 0
            && (self.is_in_worker() || self.patched(RETRIES_GO_ON))
            && (scope.holds_refusal.get() || !self.follows_v23())
    }

    /// Keeps a join around the retry from holding the results that the attempt's own code receives.
    fn within_attempt<Attempt, T>(&self, poll: impl FnOnce() -> Poll<T>) -> Poll<T> {
        let outer = self.exchange().branch.clone();
        if outer.holder().is_none() || Work::of::<Attempt>() != Work::Opaque {
            return poll();
        }
        let side = outer.fork(0, Relation::Alone, Work::Opaque);
        let polled = self.within(&side, poll);
        outer.add_signals(side.take_signals());
        polled
    }

    fn within_retry<T>(&self, scope: &Rc<RetryScope>, code: impl FnOnce() -> T) -> T {
        let outer = self.exchange().retry.replace(scope.clone());
        let result = code();
        self.exchange().retry = outer;
        result
    }

    /// Says whether there is a try left after so many.
    pub(super) async fn pause_before_retry(&self, retry: Retry, tries: u32) -> Result<bool, Failure> {
        if tries < retry.attempts {
            let thousandths = 500 + (self.draw().await % 501) as u32;
            self.sleep(retry.pause_after(tries) / 1_000 * thousandths).await?;
        }
        Ok(tries < retry.attempts)
    }

    /// Runs a chain that is a part of an attempt. Gives its outcome, and the position of its last step.
    pub(super) async fn run_with_retries(
        &self,
        mut leg: Leg,
        built: Round,
        scope: &RetryScope,
        unheard: &Unheard<'_>,
    ) -> (u32, Outcome) {
        scope.note_sent();
        let (round, mut tries, mut has_done_any) = (self.round(), scope.attempt.get(), false);
        let (mut this_try, mut earlier_tries) = (Try { built, is_resumed: false }, vec![]);
        let cut_off = |failure, has_done_any: bool| {
            // In runtime version 22 a join holds the earlier tries, and has them undone if it is dropped.
            let is_held = has_done_any && self.exchange().branch.holder().is_some();
            if !is_held || self.follows_v23() {
                unheard.leave_unheard();
            }
            Err(failure)
        };
        let (last, outcome) = loop {
            let position = match self.send_try(leg.clone(), this_try, unheard).await {
                Ok(position) => position,
                Err(failure) => break (0, cut_off(failure, has_done_any)),
            };
            let _in_place = (scope.retry.is_endless() && self.exchange().may_try_in_place(position)).then(|| {
                let (losses, is_shielded) = (self.exchange().debts.losses(), self.is_shielded);
                let endless = EndlessRetry { retry: scope.retry, tries, round: built, losses, is_shielded };
                self.exchange().rare.endless_retries.insert(position, endless);
                InPlace(self, position)
            });
            let may_yield_permit = scope.retry.is_endless() && self.exchange().permits.are_held_for(position);
            let resumed = Resumed::new(self, &earlier_tries);
            let ChainResult { succeeded, outcome, bytes_handed_on, .. } = self.result(position).await;
            drop(resumed);
            earlier_tries.extend((succeeded > 0).then_some(position));
            let (last, was_resumed) = (position + leg.route.hops.len() as u32 - 1, has_done_any);
            has_done_any |= succeeded > 0;
            // A replay may have put the input that the chain first left with in its place.
            let first_input = self.exchange().debts.settle(position, succeeded);
            leg.input_of_undos = first_input.unwrap_or(leg.input_of_undos);
            let Err(failure) = &outcome else { break (last, outcome) };
            if may_yield_permit && (failure.is_retryable() || failure.input_to_resume().is_some()) {
                let bytes = (1 + leg.undos.len()) * leg.input.len() + bytes_handed_on as usize + failure.size();
                self.exchange().usage.overhead.add_try(leg.route.hops.len(), leg.undos.len(), bytes);
            }
            let must_go_on = || was_resumed || (scope.standing.get() > 1 && self.patched(RETRIES_GO_ON));
            match failure.input_to_resume() {
                Some(input) => leg.skip(succeeded as usize, input.clone()),
                None if failure.is_retryable() && succeeded == 0 && must_go_on() => {}
                None => break (last, outcome),
            }
            match self.prepare_to_go_on(&leg, scope.retry, tries).await {
                // After a compensation, what the earlier steps did may be gone.
                Ok(true) if self.round() == round && (round == built || !self.follows_v23()) => tries += 1,
                Ok(_) => break (last, outcome.map_err(Failure::for_good)),
                Err(failure) => break (last, cut_off(failure, has_done_any)),
            }
            this_try.is_resumed = true;
        };
        scope.note_answer(has_done_any, &outcome);
        (last, outcome)
    }

    /// Says whether there is a try left after so many.
    async fn prepare_to_go_on(&self, leg: &Leg, retry: Retry, tries: u32) -> Result<bool, Failure> {
        if !self.pause_before_retry(retry, tries).await? {
            return Ok(false);
        }
        self.admit_chain(leg.route.hops.len(), 0, leg.input.len()).await?;
        self.check_cancelled().map(|()| true)
    }
}
