//! The built-in workflow that stands in for one whose code is in a worker.
//!
//! It gathers results into an activation, waits for the worker's `decision`, and makes each command one of its `waits`
//! on an ordinary [`Flow`]. Decisions are journaled, so a rollback or a new leader replays the run with no worker. The
//! `history` is what a worker needs to replay its own code.
//!
//! The proxy cannot see which results the code has received. So it holds every one, as a join does, until the code ends or
//! gives it up.

mod activation;
mod decision;
mod defaults;
mod given_up;
mod history;
mod long_inputs;
mod shown;
#[cfg(test)]
mod tests;
mod timers;
mod waits;

use std::{
    cell::RefMut,
    collections::{BTreeMap, BTreeSet},
    future::poll_fn,
    sync::Arc,
    task::Poll,
};

use bytes::Bytes;
use smallvec::SmallVec;

pub use self::decision::Decision;
pub use self::{
    decision::Names,
    history::{History, Terms},
};
pub(super) use self::{decision::Seed, long_inputs::digest_in_replay};
use self::{
    decision::{Command, Wait},
    history::{Activation, dropped_by},
    waits::Waits,
};
use super::{
    Execution, Failure, Flow, Permit,
    branch::{Branch, Holder},
    inbox::UnreadSignal,
    receipts::Receipt,
    route::InputType,
};
use crate::{Layout, MILLISECOND, Outcome, frames::Flags, visit::Errand};

/// The patch by which a worker says that it means `lost` of a signal. A Rust worker of runtime version 22 sends that for signals
/// which its code has read.
pub(super) const LOST_SIGNALS_ARE_LISTED: &str = "tidewater: lost signals are listed";

/// Begins a patch that goes on with the name of a step, child or signal which the code has made, and never awaited.
const UNSENT: &str = "tidewater.unsent ";

impl Execution {
    /// For a workflow whose code is in workers.
    pub fn of_proxy(errand: Errand, id: &str, input: Bytes, layout: &Arc<Layout>) -> Execution {
        Execution::new(errand, id, layout.clone(), |flow| {
            let mut history = Box::new(History::new(input.clone()));
            history.child_ids = flow.child_ids();
            flow.exchange().history = Some(history);
            Box::pin(async move {
                let _turn = match flow.serial_queue(&input)? {
                    queue @ Some(_) => Box::pin(wait_for_turn(&flow, flow.wait_in_order(queue))).await?,
                    None => None,
                };
                let permit = match limit_before_code(&flow).await {
                    Some(limit) => Box::pin(wait_for_turn(&flow, flow.wait_to_begin(limit))).await?,
                    None => None,
                };
                let returned = {
                    let code = std::pin::pin!(crate::door::Guarded::new(follow_decisions(&flow, permit.as_ref())));
                    flow.within_limits(code).await
                };
                flow.conclude(returned.map(|output| output.map(Ok))).await
            })
        })
    }
}

/// The workflow's limit, if it has one at the run's start or gets one before the first decision.
async fn limit_before_code(flow: &Flow) -> Option<String> {
    let mut at_start = flow.limit_on_workflow();
    poll_fn(|_| {
        let mut exchange = flow.exchange();
        let history = exchange.history.as_mut().expect("a proxy has a history");
        let limit = at_start.take().or(history.heeded_limit.take());
        if limit.is_none() && history.is_unbegun() { Poll::Pending } else { Poll::Ready(limit) }
    })
    .await
}

/// Holds the first activation back until the run has this permit.
async fn wait_for_turn(
    flow: &Flow,
    permit: impl Future<Output = Result<Option<Permit>, Failure>>,
) -> Result<Option<Permit>, Failure> {
    let first = flow.exchange().history.as_mut().and_then(|history| history.open.take());
    let permit = permit.await?;
    let exchange = &mut *flow.exchange();
    let first = first.map(|first| Activation { is_cancelled: exchange.inbox.is_cancelled, ..first });
    exchange.history.as_mut().expect("a proxy has a history").open = first;
    Ok(permit)
}

/// A run counts as begun only at its first decision, or those that have waited for a worker could all begin together.
async fn follow_decisions(flow: &Flow, mut unbegun: Option<&Permit>) -> Outcome {
    let mut proxy = Proxy::new(flow);
    let ending = poll_fn(|_| {
        let polled = proxy.poll();
        unbegun.take_if(|_| proxy.applied > 0).into_iter().for_each(Permit::note_begun);
        polled
    })
    .await;
    drop(proxy);
    match ending {
        Command::Return(output) => Ok(output),
        Command::Fail(failure) => Err(failure),
        // A cancellation that the worker had not been told of passes to the successor, as if it had come just after.
        Command::ContinueAs(input) => flow.shielded().continue_with(|| Ok(input)).await,
        _ => Err(flow.exchange().usage.overflow_journal()),
    }
}

struct Proxy<'a> {
    flow: &'a Flow,
    waits: Waits,
    /// How many decisions have been carried out.
    applied: usize,
    /// The numbers of the waits for each signal. One that has ended may linger.
    signal_waits: BTreeMap<String, BTreeSet<u32>>,
    /// The signals that the worker has been given, by their waits' numbers, each with its activation's.
    signals_given: BTreeMap<u32, (usize, UnreadSignal)>,
    /// The arrivals of those that are questions, until they are answered or given back. One that is lost may still be answered.
    questions_given: BTreeMap<u32, u32>,
    /// Whether the worker has decided on an activation that says that the run is cancelled.
    has_told_of_cancellation: bool,
    /// The numbers of the chains that have undos, and of the children.
    undoable: BTreeSet<u32>,
    /// Those of the results that the worker has been sent, and that a combinator or an unread task may still hold.
    perhaps_held: Vec<u32>,
    /// Those of the commands that were lost while open, in a run of runtime version 22. They go on, and no code gets their results.
    unawaited: Vec<u32>,
    lists_lost_signals: bool,
}

impl<'a> Proxy<'a> {
    fn new(flow: &'a Flow) -> Proxy<'a> {
        let (
            waits,
            applied,
            signal_waits,
            signals_given,
            has_told_of_cancellation,
            undoable,
            unawaited,
            lists_lost_signals,
        ) = Default::default();
        Proxy {
            flow,
            perhaps_held: vec![],
            questions_given: BTreeMap::new(),
            waits,
            applied,
            signal_waits,
            signals_given,
            has_told_of_cancellation,
            undoable,
            unawaited,
            lists_lost_signals,
        }
    }

    fn history(&self) -> RefMut<'a, History> {
        RefMut::map(self.flow.exchange(), |exchange| exchange.history.as_deref_mut().expect("a proxy has a history"))
    }

    /// Gives the command that ends the code.
    fn poll(&mut self) -> Poll<Command> {
        let retimed = self.history().timers.as_mut().map(|timers| std::mem::take(&mut timers.due));
        for (number, flags, until_ms) in retimed.into_iter().flatten() {
            self.waits.end(number);
            self.waits.begin(number, &Wait::Sleep { until_ms }, &self.flow.with(flags));
        }
        self.waits.poll_woken(self.flow);
        let decided = self.history().decided.get(self.applied).map(|(activation, decision)| {
            let numbers: SmallVec<[u32; 2]> = activation.results.iter().map(|(number, _)| *number).collect();
            (numbers, activation.is_cancelled, decision.clone())
        });
        if let Some((numbers, is_cancelled, decision)) = decided {
            self.applied += 1;
            if is_cancelled {
                self.has_told_of_cancellation = true;
            }
            if let Some(&first) = numbers.first() {
                self.note_any_signal_given(first);
            }
            let received_later = self.note_results_given(&numbers, &decision);
            let ending = self.apply(&decision);
            received_later.iter().for_each(|&number| self.note_received(number));
            if let Some(ending) = ending {
                return Poll::Ready(ending.clone());
            }
            self.waits.poll_woken(self.flow);
        }
        if !self.history().is_deciding() {
            self.open_activation();
        }
        // The futures of the waits take no signal, so waking them one by one would never end.
        self.flow.exchange().inbox.withdraw_offer();
        Poll::Pending
    }

    /// A result that the code has received is no twin of a later loser, whose undo is then sent. So one that has no receipt counts
    /// as received only if it alone has made the code ask for more, or once the last thing that the code waited for was a step or a child.
    ///
    /// Gives those that the code may have received only after it made the decision's requests.
    fn note_results_given<'n>(&mut self, numbers: &'n [u32], decision: &Decision) -> &'n [u32] {
        let Some((&first, &last)) = numbers.first().zip(numbers.last()) else { return &[] };
        let is_step = self.flow.exchange().rare.held.contains_key(&Holder::of_command(last));
        if is_step && self.history().awaited.is_empty() {
            std::mem::take(&mut self.perhaps_held).into_iter().chain([first]).for_each(|it| self.note_received(it));
            return &numbers[1..];
        } else if first == last && decision.commands.iter().any(|command| matches!(command, Command::Ask(..))) {
            self.note_received(first);
        } else {
            self.perhaps_held.extend(numbers);
        }
        &[]
    }

    fn note_received(&self, number: u32) {
        let exchange = &mut *self.flow.exchange();
        let held = exchange.rare.held.get(&Holder::of_command(number)).into_iter().flatten();
        held.for_each(|&position| exchange.ledger.note_received(position, exchange.next_position));
    }

    fn take_receipt(&self, receipt: Receipt, number: u32) {
        let exchange = &mut *self.flow.exchange();
        let held = exchange.rare.held.get(&Holder::of_command(number)).into_iter().flatten();
        held.for_each(|&position| exchange.ledger.take_receipt(position, receipt, exchange.next_position));
    }

    /// From now on a kill does not list it as unread.
    fn note_any_signal_given(&mut self, number: u32) {
        let signal = self.flow.exchange().inbox.take_held_by(Holder::of_command(number)).pop();
        let question = signal.as_ref().filter(|signal| super::question_in_signal(&signal.name).is_some());
        self.questions_given.extend(question.map(|question| (number, question.arrival)));
        self.signals_given.extend(signal.map(|signal| (number, (self.applied, signal))));
    }

    /// Gives the command that ends the code, if there is one.
    fn apply<'d>(&mut self, decision: &'d Decision) -> Option<&'d Command> {
        self.flow.reach(decision.time_ms.saturating_mul(MILLISECOND));
        for command in &decision.commands {
            if let Command::Patch { name, .. } = command {
                self.flow.exchange().patches.note_workers_patch(name);
            }
        }
        if let Some(Command::Return(_) | Command::ContinueAs(_)) = decision.commands.last() {
            let replaced = self.history().replaced_chains();
            for (number, is_beyond_a_read) in replaced {
                if is_beyond_a_read || !self.flow.follows_v23() {
                    self.give_up_without_undos(number);
                }
            }
        }
        self.give_up_losers_first(decision);
        let mut given_back = BTreeMap::new();
        let mut has_dropped_a_permit = false;
        for (place, command) in decision.commands.iter().enumerate() {
            match command {
                Command::Ask(flags, wait) => self.begin(*flags, wait),
                Command::Undo { hop, key, input } => {
                    self.flow.name_undo(waits::target(*hop, key, InputType::Step), input.clone());
                }
                Command::Drop(number) => {
                    if !has_dropped_a_permit && self.waits.holds_permit(*number) {
                        has_dropped_a_permit = true;
                        self.give_up_work_before_permits(&decision.commands[place..]);
                    }
                    self.give_up(*number);
                    given_back.extend(self.signals_given.remove(number));
                    self.questions_given.remove(number);
                }
                Command::Answer { number, answer } if let Some(arrival) = self.questions_given.remove(number) => {
                    self.signals_given.remove(number);
                    self.flow.exchange().answer(arrival, answer.clone());
                }
                Command::Emit(item) => self.flow.exchange().emit(item.clone()),
                Command::Label { name, value } => self.flow.label(name, value),
                Command::Unlabel(name) => self.flow.exchange().labels.remove(name),
                Command::Publish { name, value } => self.flow.set_view(name, value.clone()),
                Command::Patch { name, .. } if let Some((receipt, number)) = Receipt::in_patch(name) => {
                    self.take_receipt(receipt, number);
                }
                Command::Patch { name, .. } if let Some(name) = name.strip_prefix(UNSENT) => {
                    self.flow.exchange().note_unsent(name);
                }
                Command::Patch { name, .. } => self.lists_lost_signals |= name == LOST_SIGNALS_ARE_LISTED,
                Command::Lost(number) => self.lose(*number),
                // What the decision gave up is not known, so no result counts as received.
                Command::TooLarge => {
                    let asked = self.history().asked;
                    (1..=asked).for_each(|number| self.give_up(number));
                }
                _ => {}
            }
        }
        if !given_back.is_empty() {
            self.flow.give_signals_back(given_back.into_values().collect());
        }
        decision.commands.last().filter(|last| last.is_ending())
    }

    /// Has a second try wait for the first's undo, even if the worker lists the drop of the first after it.
    fn give_up_losers_first(&mut self, decision: &Decision) {
        let first_ask = decision.commands.iter().position(|command| matches!(command, Command::Ask(..)));
        for number in dropped_by(&decision.commands[first_ask.unwrap_or(decision.commands.len())..]) {
            if self.undoable.contains(&number) && self.flow.follows_v23() {
                self.give_up(number);
            }
        }
    }

    /// A permit is kept only for work that has been given up before it, and a worker may list its drops in any order.
    fn give_up_work_before_permits(&mut self, commands: &[Command]) {
        for number in dropped_by(commands) {
            if self.waits.is_open_step_or_child(number) && self.flow.patched(super::permits::PERMITS_OUTLAST_STEPS) {
                self.give_up(number);
            }
        }
    }

    fn begin(&mut self, flags: Flags, wait: &Wait) {
        let number = {
            let history = &mut *self.history();
            history.asked += 1;
            history.awaited.insert(history.asked);
            history.asked
        };
        if let Wait::Signal(name) = wait {
            self.signal_waits.entry(name.clone()).or_default().insert(number);
        } else if matches!(wait, Wait::Chain(steps) if !steps.undos.is_empty())
            || matches!(wait, Wait::Child { .. } | Wait::Map { .. })
        {
            self.undoable.insert(number);
        }
        let whole = self.history().long_inputs.restore(wait);
        self.waits.begin(number, whole.as_ref().unwrap_or(wait), &self.flow.with(flags));
    }

    /// The code will never receive this command's result, whether or not its worker has been sent that.
    fn give_up(&mut self, number: u32) {
        self.history().awaited.remove(&number);
        self.waits.end(number);
        self.flow.exchange().abandon_held_by(Holder::of_command(number));
    }

    /// Its steps stand, and the run's ending names them.
    fn give_up_without_undos(&mut self, number: u32) {
        let others = self.flow.exchange().debts.take_news_of_losers();
        self.give_up(number);
        self.flow.exchange().debts.forgive_new_losers(others);
    }

    /// The run's ending names what this command did or took, which is neither undone nor given back.
    fn lose(&mut self, number: u32) {
        let is_open = self.history().awaited.contains(&number);
        if is_open && self.flow.follows_v23() {
            self.waits.keep_effects(number, self.flow);
            self.flow.exchange().keep_held_by(Holder::of_command(number));
            return self.give_up(number);
        } else if is_open {
            return self.unawaited.push(number);
        }
        let exchange = &mut *self.flow.exchange();
        if self.lists_lost_signals {
            exchange.inbox.discarded.extend(self.signals_given.remove(&number).map(|(_, signal)| signal.to_id()));
        }
        let held = exchange.rare.held.remove(&Holder::of_command(number));
        held.into_iter().flatten().for_each(|position| exchange.ledger.hear(position, &Branch::lost()));
    }
}

/// The code has ended, or a limit has stopped it. It has received the results that it has decided on and not given up.
impl Drop for Proxy<'_> {
    fn drop(&mut self) {
        let (awaited, undecided) = {
            let mut history = self.history();
            (std::mem::take(&mut history.awaited), history.open.take())
        };
        let undecided = undecided.into_iter().flat_map(|activation| activation.results).map(|(number, _)| number);
        awaited.into_iter().chain(undecided).for_each(|number| self.give_up(number));
        let exchange = &mut *self.flow.exchange();
        self.unawaited.iter().for_each(|&number| _ = exchange.rare.held.remove(&Holder::of_command(number)));
        let held = std::mem::take(&mut exchange.rare.held).into_values().flatten();
        held.rev().for_each(|position| exchange.ledger.hear(position, &Branch::default()));
    }
}

impl Flow {
    fn with(&self, Flags { is_shielded, is_accounted_for, may_join }: Flags) -> Flow {
        Flow { shared: self.shared.clone(), is_shielded, is_accounted_for, may_join }
    }
}
