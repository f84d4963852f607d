//! The built-in workflow that stands in for one whose code is in a worker.
//!
//! It gathers results into an activation, waits for the worker's `decision`, and makes each command one of its `waits`
//! on an ordinary [`Flow`]. Decisions are journaled, so a rollback or a new leader replays the run with no worker. The
//! `history` is what a worker needs to replay its own code.
//!
//! The proxy cannot see which results the code has received. So it holds every one, as a join does, until the code ends or
//! gives it up.

mod decision;
mod history;
#[cfg(test)]
mod tests;
mod waits;

use std::{
    cell::RefMut,
    collections::{BTreeMap, BTreeSet},
    future::poll_fn,
    sync::Arc,
    task::Poll,
};

use bytes::Bytes;

pub use self::decision::Decision;
pub use self::{
    decision::Names,
    history::{History, Terms},
};
use self::{
    decision::{Command, Wait},
    history::Activation,
    waits::Waits,
};
use super::{Execution, Failure, Flow, Permit, branch::Branch, inbox::UnreadSignal, route::InputType};
use crate::{Layout, MILLISECOND, Outcome, frames::Flags, visit::Errand};

impl Execution {
    /// For a workflow whose code is in workers.
    pub fn of_proxy(errand: Errand, id: &str, input: Bytes, layout: &Arc<Layout>) -> Execution {
        Execution::new(errand, id, layout.clone(), |flow| {
            flow.exchange().history = Some(Box::new(History::new(input)));
            Box::pin(async move {
                let permit = match flow.may_need_permit_to_begin() {
                    true => Box::pin(wait_for_turn(&flow)).await?,
                    false => None,
                };
                let returned = flow.within_limits(follow_decisions(&flow, permit.as_ref())).await;
                flow.conclude(returned.map(|output| output.map(Ok))).await
            })
        })
    }
}

/// Holds the first activation back until the run has its workflow's permit.
async fn wait_for_turn(flow: &Flow) -> Result<Option<Permit>, Failure> {
    let first = flow.exchange().history.as_mut().and_then(|history| history.open.take());
    let permit = flow.permit_to_begin().await?;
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
}

impl<'a> Proxy<'a> {
    fn new(flow: &'a Flow) -> Proxy<'a> {
        let (waits, applied, signal_waits, signals_given) = Default::default();
        Proxy { flow, waits, applied, signal_waits, signals_given }
    }

    fn history(&self) -> RefMut<'a, History> {
        RefMut::map(self.flow.exchange(), |exchange| exchange.history.as_deref_mut().expect("a proxy has a history"))
    }

    /// Gives the command that ends the code.
    fn poll(&mut self) -> Poll<Command> {
        self.waits.poll_woken(self.flow);
        let decided =
            self.history().decided.get(self.applied).map(|(activation, decision)| {
                (activation.results.first().map(|(number, _)| *number), decision.clone())
            });
        if let Some((first_result, decision)) = decided {
            self.applied += 1;
            first_result.into_iter().for_each(|number| self.note_any_signal_given(number));
            if let Some(ending) = self.apply(&decision) {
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

    fn open_activation(&mut self) {
        let mut results = std::mem::take(&mut self.waits.arrived);
        results.insert_many(0, self.take_signal().map(|(number, value)| (number, Ok(value))));
        if !results.is_empty() {
            let is_cancelled = self.flow.exchange().inbox.is_cancelled;
            let mut history = self.history();
            results.iter().for_each(|(number, _)| _ = history.awaited.remove(number));
            history.open = Some(Activation { is_cancelled, results });
        }
    }

    /// The oldest signal that is waited for, for the oldest such wait. A second could overtake it, were that wait dropped.
    fn take_signal(&mut self) -> Option<(u32, Bytes)> {
        if self.signal_waits.is_empty() {
            return None;
        }
        let (number, value) = {
            let exchange = &mut *self.flow.exchange();
            let awaited = &exchange.history.as_ref().filter(|_| !exchange.usage.is_breached())?.awaited;
            let (name, number) = exchange.inbox.unread().find_map(|signal| {
                let waits = self.signal_waits.get_mut(&signal.name)?;
                let number = std::iter::from_fn(|| waits.pop_first()).find(|number| awaited.contains(number))?;
                Some((signal.name.clone(), number))
            })?;
            (number, exchange.inbox.take_signal(&name, Some(number.into()))?)
        };
        self.waits.end(number);
        Some((number, value))
    }

    /// From now on a kill does not list it as unread.
    fn note_any_signal_given(&mut self, number: u32) {
        let signal = self.flow.exchange().inbox.take_held_by(number.into()).pop();
        self.signals_given.extend(signal.map(|signal| (number, (self.applied, signal))));
    }

    /// Gives the command that ends the code, if there is one.
    fn apply<'d>(&mut self, decision: &'d Decision) -> Option<&'d Command> {
        self.flow.reach(decision.time_ms.saturating_mul(MILLISECOND));
        if let Some(Command::Return(_) | Command::ContinueAs(_)) = decision.commands.last() {
            let replaced = self.history().replaced_chains();
            replaced.into_iter().for_each(|number| self.give_up_without_undos(number));
        }
        let mut given_back = BTreeMap::new();
        for command in &decision.commands {
            match command {
                Command::Ask(flags, wait) => self.begin(*flags, wait),
                Command::Undo { hop, key, input } => {
                    self.flow.name_undo(waits::target(*hop, key, InputType::Step), input.clone());
                }
                Command::Drop(number) => {
                    self.give_up(*number);
                    given_back.extend(self.signals_given.remove(number));
                }
                Command::Label { name, value } => self.flow.label(name, value),
                Command::Publish { name, value } => self.flow.set_view(name, value.clone()),
                Command::Lost(number) => self.hear(*number, &Branch::lost()),
                // What the decision gave up is not known, so no result counts as received.
                Command::TooLarge => {
                    let asked = self.history().asked;
                    (1..=asked).for_each(|number| self.give_up(number));
                }
                _ => {}
            }
        }
        if !given_back.is_empty() {
            self.flow.exchange().inbox.give_back(given_back.into_values().collect());
        }
        decision.commands.last().filter(|last| last.is_ending())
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
        }
        self.waits.begin(number, wait, &self.flow.with(flags));
    }

    /// The code will never receive this command's result, whether or not its worker has been sent that.
    fn give_up(&mut self, number: u32) {
        self.history().awaited.remove(&number);
        self.waits.end(number);
        self.flow.exchange().abandon_held_by(number.into());
    }

    /// Its steps stand, and the run's ending names them.
    fn give_up_without_undos(&mut self, number: u32) {
        let others = self.flow.exchange().debts.take_news_of_losers();
        self.give_up(number);
        self.flow.exchange().debts.forgive_new_losers(others);
    }

    fn hear(&self, number: u32, branch: &Branch) {
        let exchange = &mut *self.flow.exchange();
        let held = exchange.held.remove(&number.into());
        held.into_iter().flatten().for_each(|position| exchange.ledger.hear(position, branch));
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
        let held = std::mem::take(&mut exchange.held).into_values().flatten();
        held.rev().for_each(|position| exchange.ledger.hear(position, &Branch::default()));
    }
}

impl Flow {
    fn with(&self, Flags { is_shielded, is_accounted_for }: Flags) -> Flow {
        Flow { shared: self.shared.clone(), is_shielded, is_accounted_for }
    }
}
