//! The runtime's handle on a workflow's future, and the only way from a run's home to its code.
//!
//! Results and occurrences go in, and commands come out. All that the home asks is answered with plain data, so it
//! relies on nothing of how the code is run.

use std::{
    cell::RefMut,
    pin::Pin,
    sync::Arc,
    task::{Context, Poll, Waker},
};

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use super::{
    Awaitable, Command, Failure, Flow, Handover, Leftovers, Occurrence, SignalId, StandingMarks,
    answers::Answers,
    flow::Exchange,
    inbox::Inbox,
    proxy::{History, Names, Terms},
    route::{InputType, owners},
    wakers::KeptWaker,
};
use crate::{
    Catalog, ChainResult, HandlerId, Labels, Layout, Outcome, WallTime,
    door::{self, Guarded},
    frames,
    prefetch::prefetch_whole,
    visit::Errand,
};

pub(super) type WorkflowFuture = Pin<Box<dyn Future<Output = Outcome>>>;

/// One attempt at running a workflow's code, from its beginning.
#[doc(hidden)]
pub struct Execution {
    pub errand: Errand,
    pub(super) flow: Flow,
    /// `None` once the code has returned or continued.
    future: Option<Guarded<WorkflowFuture>>,
    /// Of a waker, since the code last ran.
    panic: Option<Box<Failure>>,
}

impl Drop for Execution {
    fn drop(&mut self) {
        let _visit = self.errand.visit();
        self.future = None;
    }
}

/// The undos that a killed run leaves behind.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct UndosLeft {
    /// Each is owed, and has not been sent.
    pub not_run: Vec<HandlerId>,
    /// Each is owed if the step at this position has succeeded.
    pub pending: Vec<(u32, HandlerId)>,
    /// Each is itself the step at this position, and has been sent.
    pub sent: Vec<(u32, HandlerId)>,
    /// Each failed as the step at this position.
    pub failed: Vec<(u32, HandlerId)>,
}

impl Execution {
    pub(super) fn new(
        errand: Errand,
        id: &str,
        layout: Arc<Layout>,
        begin: impl FnOnce(Flow) -> WorkflowFuture,
    ) -> Execution {
        let flow = Flow::new(errand.code, id, errand.shard, Some(layout));
        Execution { errand, future: Some(Guarded::new(begin(flow.clone()))), flow, panic: None }
    }

    /// For one that is about to go on after a wait, and has left the processor's cache meanwhile.
    pub fn prefetch(&self) {
        prefetch_whole(&*self.flow.shared);
        self.future.iter().for_each(|future| _ = future.with(|future| prefetch_whole(&**future)));
    }

    pub fn deliver(&mut self, position: u32, command: &Command, mut result: ChainResult) {
        if let Some(undone) = result.outcome.as_mut().err().and_then(Failure::take_undone) {
            self.flow.exchange().ledger.rare.undone_by_children.insert(position, undone);
        }
        if matches!(command.input_type, InputType::Child(_))
            && let Some(marks) = result.outcome.as_mut().ok().and_then(StandingMarks::take_from)
        {
            self.flow.exchange().ledger.rare.standing_in_children.insert(position, marks);
        }
        if result.outcome.is_err() {
            let _visit = self.errand.visit();
            self.flow.exchange().rare.refused_calls.note(command, &mut result);
        }
        let has_permits = self.flow.exchange().permits.is_in_use();
        let is_taken = has_permits && self.flow.take_result_for_permits(position, &result);
        let mut exchange = self.flow.exchange();
        is_taken.then(|| exchange.usage.overhead.add_line());
        if let InputType::Step(_) = command.input_type {
            exchange.usage.answered_bytes += command.input.len();
        }
        let next_in_turn = exchange.usage.chain_returned(position, &result);
        let result = if exchange.usage.drops_values() { result.without_value() } else { result };
        if !is_taken && !exchange.debts.take_result(position, &result) {
            let now = exchange.next_position;
            exchange.ledger.enter(position, command, &result, now);
            exchange.results.push((position, result));
        }
        let (mut watchers, mut behind_losers) = (vec![], vec![]);
        if let Some(rare) = exchange.rare.if_used_mut() {
            rare.children.remove(&position);
            rare.cancelled_children.remove(position);
            watchers = rare.watchers.remove(&position).unwrap_or_default();
            behind_losers = std::mem::take(&mut rare.behind_losers);
        }
        let waker = exchange.wakers.remove(position);
        drop(exchange);
        if watchers.is_empty() && next_in_turn.is_empty() && behind_losers.is_empty() {
            return self.wake(waker);
        }
        self.wake(waker.into_iter().chain(watchers).chain(next_in_turn).chain(behind_losers));
    }

    /// Says whether the code could have been waiting for it.
    pub fn witness(&mut self, occurrence: &Occurrence) -> bool {
        if let Occurrence::Permitted { position } = occurrence {
            self.flow.decide_ticket(*position, Ok(()));
        } else if let Occurrence::StepOver { chain, code } = occurrence {
            // It comes once for a permit at most, and does not count toward the journal's limits.
            return self.flow.give_back_early(*chain, *code);
        }
        let mut exchange = self.flow.exchange();
        if let Occurrence::Decided(decision) = occurrence {
            exchange.usage.add_decision(crate::codec::size(decision));
            return exchange.history.as_mut().is_some_and(|history| history.deliver(decision));
        }
        if let Occurrence::Granted { awaitable: Awaitable::Permit(limit), .. } = occurrence {
            return exchange.history.as_mut().is_some_and(|history| history.heed(limit));
        }
        let mut woken = vec![];
        if matches!(occurrence, Occurrence::Cancelled { .. }) {
            // A wait for a child must pass this on.
            woken.extend(exchange.wakers.take_all());
        } else if let Occurrence::Permitted { position } = occurrence {
            exchange.usage.overhead.add_line();
            woken.extend(exchange.wakers.remove(*position));
            woken.extend(exchange.rare.watchers.remove(position).into_iter().flatten());
        }
        exchange.usage.add_line(occurrence.size());
        let fits = exchange.inbox.deliver(occurrence, &mut woken);
        drop(exchange);
        self.wake(woken);
        fits
    }

    fn wake(&mut self, wakers: impl IntoIterator<Item = KeptWaker>) {
        if let Err(panic) = wakers.into_iter().try_for_each(KeptWaker::wake) {
            self.panic = Some(Box::new(panic));
        }
    }

    /// What it has sent and received.
    pub fn bytes(&self) -> usize {
        self.flow.exchange().usage.bytes()
    }

    /// The part of those that are the inputs of answered steps.
    pub fn answered_bytes(&self) -> usize {
        self.flow.exchange().usage.answered_bytes
    }

    /// Its waits and lines, which a replay goes through again.
    pub fn events(&self) -> usize {
        self.flow.exchange().usage.events()
    }

    pub fn has_room_for_line(&self, bytes: usize) -> bool {
        self.flow.exchange().usage.has_room_for_line(bytes)
    }

    /// Whether the values of further results should be left out of the journal.
    pub fn drops_values(&self) -> bool {
        self.flow.exchange().usage.drops_values()
    }

    /// How many waits it has for anything but steps.
    pub fn waits(&self) -> usize {
        self.flow.exchange().inbox.if_used().map_or(0, Inbox::waits)
    }

    /// The first of those that are still open.
    pub fn open_waits(&self, most: usize) -> Vec<Awaitable> {
        let decision = self.is_deciding().then_some(Awaitable::Decision);
        let exchange = self.flow.exchange();
        let others = exchange.inbox.open_awaitables().map(|(_, awaitable)| awaitable.clone());
        decision.into_iter().chain(exchange.permits.waits()).chain(others).take(most).collect()
    }

    /// What the code has last published under this name.
    pub fn view(&self, name: &str) -> Option<Bytes> {
        self.flow.exchange().rare.views.get(name).cloned()
    }

    pub fn may_retry_in_place(&self) -> bool {
        self.flow.exchange().usage.is_long()
    }

    /// If the chain at this position should be tried again in place, its rule and how many tries the journal has.
    pub fn retry_in_place(&self, position: u32) -> Option<(super::Retry, u32)> {
        self.flow.exchange().retry_in_place(position)
    }

    /// Whether the chain at this position has a permit for this code.
    pub fn holds_permit(&self, chain: u32, code: crate::HandlerId) -> bool {
        self.flow.exchange().permits.ticket_of(chain, code).is_some()
    }

    /// Has the next refusal of each step that holds a permit count as final, so that the permit is given back. A run whose
    /// journal has no room for more tries keeps its permits.
    pub fn stop_limited_retries_in_place(&self) {
        let Exchange { rare, permits, usage, .. } = &mut *self.flow.exchange();
        if usage.has_room_for_try() {
            rare.endless_retries.retain(|&position, _| !permits.are_held_for(position));
        }
    }

    /// Has the next refusal of the chain at this position count as final, if the journal can spare the room. Says whether it can.
    pub fn journal_try(&self, position: u32) -> bool {
        let Exchange { rare, usage, .. } = &mut *self.flow.exchange();
        usage.has_room_for_try()
            && usage.overhead.has_tries_to_spare()
            && rare.endless_retries.remove(&position).is_some()
    }

    /// Says whether the first activation must wait, because a deploy has limited the workflow since the run started.
    pub fn hold_for_new_limit(&self, catalog: &Catalog) -> bool {
        let workflow = self.flow.shared.workflow;
        let Exchange { history: Some(history), permits, .. } = &mut *self.flow.exchange() else {
            return false;
        };
        if history.new_limit.is_none() && history.is_unbegun() && !permits.is_in_use() {
            history.new_limit = catalog.limits().and_then(|limits| limits.get(&workflow)).map(|it| it.0.clone());
        }
        history.new_limit.is_some()
    }

    /// Whether the node would carry out even a new worker's commands by the rules of runtime version 22.
    pub fn keeps_old_rules(&self) -> bool {
        self.flow.keeps_old_rules()
    }

    /// `None` unless its code is in workers.
    pub fn history(&self) -> Option<RefMut<'_, History>> {
        RefMut::filter_map(self.flow.exchange(), |exchange| exchange.history.as_deref_mut()).ok()
    }

    /// Checks a worker's reply, as [`History::accept`] does.
    pub fn accept_decision(
        &self,
        commands: Vec<Vec<frames::Command>>,
        asked: (Terms, &Arc<str>),
        names: Names,
    ) -> Result<(), String> {
        let exchange = &mut *self.flow.exchange();
        exchange.history.as_mut().expect("its code is in workers").accept(commands, asked, (names, &exchange.labels))
    }

    pub fn tickets(&self) -> Vec<(u32, String)> {
        self.flow.exchange().permits.tickets()
    }

    /// The latest that the code has seen.
    pub fn latest_time(&self) -> WallTime {
        self.flow.exchange().inbox.latest
    }

    /// Whether it waits for a worker's decision.
    pub fn is_deciding(&self) -> bool {
        self.history().is_some_and(|history| history.is_deciding())
    }

    /// The wait that the home should complete first: from when, and its number.
    pub fn next_due(&self) -> Option<(WallTime, u32, Awaitable)> {
        let Exchange { history, inbox, .. } = &*self.flow.exchange();
        match history {
            Some(history) if history.accepted().is_some() => Some((0, 0, Awaitable::Decision)),
            Some(history) if let Some(limit) = &history.new_limit => Some((0, 0, Awaitable::Permit(limit.clone()))),
            _ => inbox.if_used()?.next_due().map(|(time, number, awaitable)| (time, number, awaitable.clone())),
        }
    }

    /// What the wall clock read when the code was last given the time, or woken by a timer.
    pub fn last_time(&self) -> WallTime {
        self.flow.exchange().inbox.last_time
    }

    /// Whether so many signals are unread, or they take too much of the journal, and the code is not waiting for one of this name.
    pub fn is_inbox_full(&self, most_unread: usize, name: &str) -> bool {
        let Exchange { inbox, usage, .. } = &*self.flow.exchange();
        let sizes = inbox.unread().map(|signal| signal.name.len() + signal.id.len() + signal.value.len());
        (inbox.unread().len() >= most_unread || usage.is_crowded_by_signals(sizes)) && !inbox.lacks(name)
    }

    pub fn unread_signals(&self) -> Vec<SignalId> {
        self.flow.exchange().inbox.unread_ids()
    }

    pub fn undos_left(&self) -> UndosLeft {
        let Exchange { debts, permits, .. } = &*self.flow.exchange();
        let (unsent, sent): (Vec<_>, _) = debts.under_way().partition(|&(position, _)| permits.holds_up_undo(position));
        UndosLeft {
            not_run: debts.not_run().chain(unsent.into_iter().map(|(_, undo)| undo)).collect(),
            pending: debts.pending().map(|(position, step, undo)| (position + step, undo)).collect(),
            sent,
            failed: debts.failures().map(|(position, undo, _)| (position, undo)).collect(),
        }
    }

    /// The code is about to go over ground that it, or other code, has covered before.
    pub fn begin_replay<'a>(&mut self, journal: impl Iterator<Item = &'a Occurrence>) {
        let exchange = &mut *self.flow.exchange();
        exchange.patches.begin_replay(journal.inspect(|line| {
            Answers::expect(&mut exchange.inbox, line);
            exchange.permits.expect(line);
            exchange.rare.undo_inputs.expect(line);
            exchange.draws.expect(line);
            if let Occurrence::CancelledAt { position } = line {
                exchange.cancelled_at = Some(*position);
            }
        }));
        exchange.usage.overhead.is_excused |= exchange.patches.excuses_overhead();
        exchange.usage.forgets_answered |= exchange.patches.forgets_answered_inputs();
    }

    /// For a journal whose cancellation no code has seen. Mended code meets the lines before it first, and must begin
    /// nothing on them beyond the so many `steps` that the journal has.
    pub fn expect_cancellation(&mut self, steps: u32) {
        let mut exchange = self.flow.exchange();
        exchange.cancelled_at = Some(steps);
        exchange.patches.add_fresh(Occurrence::CancelledAt { position: steps });
    }

    pub fn is_replaying(&self) -> bool {
        self.flow.exchange().patches.is_replaying()
    }

    /// Fails if the journal has a patch that the code lacks, or another number of draws.
    pub fn end_replay(&mut self) -> Result<(), String> {
        let exchange = &mut *self.flow.exchange();
        exchange.patches.end_replay().and(exchange.draws.end_replay()).and(exchange.inbox.answers.check_replay())
    }

    /// The patches that the code has met and the journal lacks.
    pub fn take_fresh_patches(&mut self) -> Vec<Occurrence> {
        let exchange = &mut *self.flow.exchange();
        exchange.draws.take_news().into_iter().for_each(|line| exchange.patches.add_fresh(line));
        exchange.patches.take_fresh()
    }

    /// All of the code's labels, if it has changed any since this was last called.
    pub fn take_labels(&self) -> Option<RefMut<'_, Labels>> {
        let mut exchange = self.flow.exchange();
        std::mem::take(&mut exchange.has_new_labels).then(|| RefMut::map(exchange, |exchange| &mut exchange.labels))
    }

    /// Says why the code could not take this signal now, if it could not. Only linked code has a type to check the value by.
    pub fn check_signal(&self, name: &str, value: &[u8]) -> Result<(), String> {
        let read = self.flow.exchange().inbox.reader_of_awaited(name)?;
        let _visit = self.errand.visit();
        let checked = door::enter(|| read(value)).unwrap_or_else(|panic| Err(panic.to_string()));
        checked.map_err(|why| format!("the value does not fit signal `{name}`: {why}"))
    }

    /// Runs the code as far as it can go, and gives its outcome if it returned just now. An error is a panic.
    pub fn advance(&mut self, catalog: &Catalog) -> Result<Option<Outcome>, Failure> {
        let Some(future) = &mut self.future else { return Ok(None) };
        self.flow.exchange().permits.follow(catalog);
        self.flow.excuse_overhead_if_long();
        self.flow.forget_answered_inputs_if_many();
        let mut context = Context::from_waker(Waker::noop());
        let polled = self.panic.take().map_or_else(|| Pin::new(future).poll(&mut context), |it| Poll::Ready(Err(*it)));
        let Poll::Ready(ending) = polled else { return Ok(None) };
        self.future = None;
        let (outcome, mut exchange) = (ending?, self.flow.exchange());
        exchange.close_questions();
        let has_ended = exchange.next_input.is_none();
        Ok(has_ended.then(|| outcome.map_err(|failure| exchange.with_leftovers(failure, catalog))))
    }

    /// Whether the code has called `continue_as`, and has since seen all of its steps come back.
    pub fn wants_successor(&self) -> bool {
        self.future.is_none() && self.flow.exchange().next_input.is_some()
    }

    /// For one that [wants a successor](Self::wants_successor).
    pub fn hand_over(&self, catalog: &Catalog) -> Handover {
        let mut exchange = self.flow.exchange();
        let lists = exchange.lists_for_successor(catalog);
        exchange.hand_over_run(lists).expect("its code has asked for a successor")
    }

    /// Before the code first runs.
    pub fn inherit(&mut self, handover: &Handover) {
        self.flow.exchange().inherit(handover);
        if self.history().is_some() {
            let child_ids = self.flow.child_ids();
            self.history().expect("it has one").child_ids = child_ids;
        }
    }

    pub fn leftovers(&self, has_succeeded: bool, catalog: &Catalog) -> Leftovers {
        self.flow.exchange().leftovers(has_succeeded, catalog)
    }

    /// For a run that has succeeded.
    pub fn standing_marks(&self) -> StandingMarks {
        self.flow.exchange().standing_marks()
    }

    /// Gives a replayed chain the input that it first left with, and its undos too: they must undo what was done, and
    /// not what this build would have done. A child has no undos, and knows its own input.
    pub fn keep_first_input(&mut self, position: u32, command: &mut Command, first: Bytes) {
        if let InputType::Step(_) = command.input_type {
            let exchange = &mut *self.flow.exchange();
            exchange.debts.keep_input(position, &first);
            if let Some((_, key)) = owners(&command.hops, &command.keys).next() {
                exchange.debts.keep_named_input(key, &command.input, &first);
                exchange.rare.undo_inputs.note_first_input(key, &command.input, &first);
            }
            command.input = first;
        }
    }

    pub fn take_commands(&mut self) -> SmallVec<[(u32, Command); 1]> {
        let exchange = &mut *self.flow.exchange();
        if let Some(rare) = exchange.rare.if_used_mut() {
            exchange.commands.iter_mut().for_each(|(_, command)| rare.refused_calls.pass_on(command));
        }
        std::mem::take(&mut exchange.commands)
    }
}
