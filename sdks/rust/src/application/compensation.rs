//! Undoing what a workflow has done, when it fails or is cancelled.
//!
//! An undo never overtakes its step. A chain's own are owed only once the chain is back. One that is named apart may be
//! for any step, so it waits for all that are under way, or are waiting for their turn. It cannot wait for one that the code
//! has built and not yet polled, so that one is never sent.

use std::{future::poll_fn, task::Poll};

use bytes::Bytes;

use super::{
    Awaitable, Failure, Flow, Retry, Step,
    debts::{Debt, MOST_RETRIED_UNDOS},
    flow::Exchange,
    in_worker::full_name,
    route::{InputType, Target},
    wakers::KeptWaker,
};
use crate::value::{self, Reader};

/// A patch of the runtime's own. It reorders a run's steps, which a journal from an earlier build must be spared.
const TURNS_IN_ORDER: &str = "tidewater: turns in order";
/// Likewise: such a journal may hold a step that was sent after its undo.
const NO_STEP_AFTER_ITS_UNDO: &str = "tidewater: no step after its undo";

/// A logical clock that ticks when a compensation begins, and when it sends its undos.
pub(super) type Round = u32;

#[derive(Default)]
pub(super) struct Rounds {
    pub latest: Round,
    pub latest_with_undos: Round,
    pub latest_with_named_undos: Round,
}

/// The undos that have gone ahead of a request.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Overtaking {
    None,
    ChainedUndos,
    NamedUndos,
}

impl Flow {
    /// Runs the undos that are owed, once their steps are over. They are sent at once, newest first, and must not rely
    /// on one another. A workflow that returns an error does this by itself.
    ///
    /// It succeeds only if every undo so far has. One whose failure is retryable stays owed, so that the next call
    /// tries it again. Any other failure is final, and every later call gives it too.
    pub async fn compensate(&self) -> Result<(), Failure> {
        self.begin_wait().await;
        if self.is_in_worker() {
            return Box::pin(self.ask_for_compensation()).await;
        }
        // Boxed, so that code which seldom compensates does not carry the room for it.
        Box::pin(self.run_undos()).await;
        let exchange = self.exchange();
        let failures = exchange.debts.failures().map(|(.., failure)| failure);
        let Some(failure) = failures.min_by_key(|failure| !failure.is_in_doubt()) else { return Ok(()) };
        exchange.retry.iter().for_each(|retry| retry.note_failure(failure));
        Err(failure.clone())
    }

    /// For a run whose code has failed. No limit and no cancellation stops this.
    pub(super) async fn wind_up(&self) {
        self.cancel_children();
        self.exchange().debts.abandon_all();
        self.run_undos().await;
        let (retry, mut retried) = (Retry::default(), 0);
        for tries in 1..retry.attempts {
            let owed = self.exchange().debts.owed();
            retried += owed;
            if owed == 0 || retried > MOST_RETRIED_UNDOS {
                break;
            }
            self.pause_regardless(retry.pause_after(tries)).await;
            self.run_undos().await;
        }
        // What comes back last may be in doubt, and the run's failure must say so.
        self.wait_for_each(|exchange| exchange.last_under_way(0, u32::MAX)).await;
    }

    async fn run_undos(&self) {
        let (named, first_naming, horizon) = {
            let exchange = self.exchange();
            (exchange.debts.rare.named.len(), exchange.debts.first_naming(), exchange.next_position)
        };
        let round = self.exchange().begin_round();
        if self.exchange().debts.may_owe_any() {
            self.exchange().rounds.latest_with_undos = round;
        }
        if let Some(first) = first_naming {
            self.exchange().rounds.latest_with_named_undos = round;
            self.wait_for_queued_chains().await;
            self.wait_for_each(|exchange| exchange.last_under_way(first, horizon)).await;
        }
        self.wait_for_each(Exchange::settle_abandoned).await;
        // A chain that is under way may yet succeed, which it must not do with its first steps undone.
        let is_any_resumed = self.exchange().debts.owes_for_resumed_chain();
        let spares_resumed = is_any_resumed && self.follows_v23();
        let due = self.exchange().debts.take_due(named, spares_resumed);
        self.exchange().begin_round();
        self.send_undos(due);
        self.wait_for_each(|exchange| exchange.debts.last_sent()).await;
    }

    pub(super) fn send_undos(&self, due: Vec<Debt>) {
        for debt in due.into_iter().rev() {
            let position = self.send_undo_in_turn(&debt);
            self.exchange().debts.note_sent(position, debt);
        }
    }

    /// These have no positions yet. Any that the code has set aside never get one: they are not waited for, and fail
    /// if they are taken up again.
    async fn wait_for_queued_chains(&self) {
        let Some(last) = self.exchange().usage.turns.last_queued() else { return };
        if self.patched(TURNS_IN_ORDER) {
            self.exchange().usage.turns.form_line();
        }
        let mut are_any_left = true;
        while are_any_left {
            // The time comes in an action of its own. By then each chain that was woken has left, or is waiting again.
            _ = self.shielded().wait_in_inbox(Awaitable::Time, |_, granted| granted).await;
            let horizon = self.exchange().next_position;
            are_any_left = self.exchange().usage.turns.is_any_waiting_up_to(last);
            if !are_any_left {
                self.exchange().usage.turns.overtake(last);
            }
            self.wait_for_each(|exchange| exchange.usage.under_way().filter(|&it| it < horizon).max()).await;
        }
    }

    /// Waits until `next` gives no further position that is under way. It takes no result: others may wait for those.
    pub(super) async fn wait_for_each(&self, next: impl Fn(&mut Exchange) -> Option<u32>) {
        poll_fn(|context| {
            let exchange = &mut *self.exchange();
            let Some(position) = next(exchange) else { return Poll::Ready(()) };
            let watchers = exchange.rare.watchers.entry(position).or_default();
            if !watchers.last().is_some_and(|last| last.will_wake(context)) {
                watchers.push(KeptWaker::of(context));
            }
            Poll::Pending
        })
        .await
    }

    /// Adds any step, even an effect, to what [`compensate`](Self::compensate) will run. An input that cannot be
    /// encoded pauses the run, since failing it would leave the step with no undo.
    pub fn undo_with<S: Step>(&self, step: &S, key: &str, input: &S::Input) {
        let (service, handler) = step.address();
        let input = value::encode(input).unwrap_or_else(|error| panic!("{error}"));
        if self.is_in_worker() {
            return self.tell_of_undo(full_name(service, step.name_in_service()), key, &input);
        }
        let reader = Reader::of::<S::Input>();
        let undo = self.target(service, handler, key, InputType::Step(reader));
        let input = self.first_input_of(&undo, input, reader);
        self.name_undo(undo, input);
    }

    pub(super) fn name_undo(&self, undo: Target, input: Bytes) {
        self.exchange().renew_retries();
        let (handler, Exchange { usage, debts, next_position, .. }) = (undo.hop.handler, &mut *self.exchange());
        if usage.add_undo(input.len()) { debts.name(undo, input, *next_position) } else { debts.cannot_keep(handler) }
    }

    /// Fails if the workflow has been cancelled. Every step, child, sleep and wait for a signal begins with this.
    pub fn check_cancelled(&self) -> Result<(), Failure> {
        self.cancel_if(|exchange| exchange.inbox.is_cancelled)
    }

    pub(super) fn cancel_if(&self, is_cancelled: impl FnOnce(&Exchange) -> bool) -> Result<(), Failure> {
        let exchange = &mut *self.exchange();
        if self.is_shielded || !is_cancelled(exchange) {
            return Ok(());
        }
        exchange.has_met_cancellation = true;
        Err(Failure::cancelled())
    }

    /// A handle that takes no notice of cancellation, for work that must be finished once it is begun.
    pub fn shielded(&self) -> Flow {
        Flow { is_shielded: true, ..self.clone() }
    }

    /// A handle for steps and children whose outcome the code deals with by itself: a read, a notice that may get lost, or
    /// a step that has an undo from [`undo_with`](Self::undo_with). A run that fails does not name these as left behind,
    /// whether they ended in doubt or succeeded after the code gave up waiting.
    pub fn accounted_for(&self) -> Flow {
        Flow { is_accounted_for: true, ..self.clone() }
    }

    /// To be noted when a chain, a child or a retry is built.
    pub(super) fn round(&self) -> Round {
        self.exchange().rounds.latest
    }

    /// For a request that was built in this round, and is first polled now. What a retry builds is as old as that retry.
    pub(super) fn overtaking(&self, built: Round) -> Overtaking {
        let Exchange { retry, rounds, .. } = &*self.exchange();
        match retry.as_ref().map_or(built, |retry| retry.oldest_round().min(built)) {
            built if built < rounds.latest_with_named_undos => Overtaking::NamedUndos,
            built if built < rounds.latest_with_undos => Overtaking::ChainedUndos,
            _ => Overtaking::None,
        }
    }

    pub(super) fn is_overtaken_by_named_undos(&self, built: Round) -> bool {
        self.overtaking(built) == Overtaking::NamedUndos
    }

    pub(super) fn refuse_if(&self, overtaking: Overtaking) -> Result<(), Failure> {
        let is_refused = match overtaking {
            Overtaking::None => false,
            Overtaking::ChainedUndos => self.follows_v23(),
            Overtaking::NamedUndos => self.is_in_worker() || self.patched(NO_STEP_AFTER_ITS_UNDO),
        };
        if is_refused {
            return Err(Failure::not_sent("it had not been awaited yet when `compensate` went ahead"));
        }
        Ok(())
    }
}

impl Exchange {
    pub(super) fn begin_round(&mut self) -> Round {
        self.rounds.latest += 1;
        self.renew_retries();
        self.rounds.latest
    }

    pub(super) fn renew_retries(&self) {
        self.retry.iter().for_each(|retry| retry.renew(self.rounds.latest));
    }

    /// The last chain or child before the `horizon` that is not back. A child that is still awaited counts only from
    /// `first` on: an older one is not what an undo named there is for, and may be meant to outlast it.
    pub(super) fn last_under_way(&self, first: u32, horizon: u32) -> Option<u32> {
        let child =
            self.rare.children.range(..horizon).rfind(|(position, cancel)| cancel.is_none() || **position >= first);
        let chains = self.usage.under_way().filter(|&position| position < horizon);
        chains.chain(child.map(|(position, _)| *position)).max()
    }

    /// Owes the undos of the abandoned chains that are back, until it meets one that is not.
    fn settle_abandoned(&mut self) -> Option<u32> {
        while let Some(&position) = self.debts.rare.abandoned.last() {
            let Some((_, result)) = self.results.iter().find(|(at, _)| *at == position) else { return Some(position) };
            self.debts.settle(position, result.succeeded);
            self.debts.rare.abandoned.pop();
        }
        None
    }
}
