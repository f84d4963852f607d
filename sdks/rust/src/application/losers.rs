//! Undoing the chains whose results never reach the workflow's code, such as the loser of a race.
//!
//! No code can rely on such a chain, so its own undos are sent as soon as it is back, however the run ends. A result
//! that the code has received is left alone, even on the losing side of a race: the code may have kept it.
//!
//! An undo knows nothing but its key and input, so it would also take back a second try. Later steps for that key wait for it.

use std::{
    future::poll_fn,
    pin::Pin,
    task::{Context, Poll},
};

use smallvec::SmallVec;

use super::{
    Flow, Retry,
    flow::{Exchange, KeptWaker},
    route::Route,
};

/// A patch of the runtime's own. These undos take positions, which a journal from an earlier build has given to other steps.
const LOSERS_ARE_UNDONE: &str = "tidewater: losers are undone";
/// Likewise: in such a journal, later waits took later signals.
const SIGNALS_ARE_GIVEN_BACK: &str = "tidewater: joins give signals back";

/// The positions of chains whose results are on their way to the code. Dropping it abandons them.
pub(super) struct Unheard<'a> {
    flow: &'a Flow,
    positions: SmallVec<[u32; 4]>,
}

impl<'a> Unheard<'a> {
    pub fn new(flow: &'a Flow) -> Unheard<'a> {
        Unheard { flow, positions: SmallVec::new() }
    }

    pub fn add(&mut self, position: u32) {
        self.positions.push(position);
    }

    /// The future that has waited for them is about to return.
    pub fn hand_over(mut self) {
        self.flow.exchange().hand_over(std::mem::take(&mut self.positions));
    }
}

impl Drop for Unheard<'_> {
    fn drop(&mut self) {
        self.positions.iter().for_each(|&position| self.flow.exchange().debts.abandon(position));
    }
}

/// The same for a join, by its number. It holds the results of its chains, and its signals, until all of its sides are done.
pub(super) struct Join<'a>(pub &'a Flow, pub u64);

impl Join<'_> {
    pub fn hand_over(self) {
        let mut exchange = self.0.exchange();
        exchange.inbox.take_held_by(self.1);
        let mut held = exchange.held.remove(&self.1).unwrap_or_default();
        held.sort_unstable();
        exchange.hand_over(held.into_iter().rev());
    }
}

impl Drop for Join<'_> {
    fn drop(&mut self) {
        let signals = self.0.exchange().inbox.take_held_by(self.1);
        if !signals.is_empty() && self.0.patched(SIGNALS_ARE_GIVEN_BACK) {
            self.0.exchange().inbox.give_back(signals);
        }
        self.0.exchange().abandon_held_by(self.1);
    }
}

impl Exchange {
    /// Gives results to whatever is polling: a join, or else the workflow's own code. In a worker, commands' numbers stand for
    /// positions.
    pub(super) fn hand_over(&mut self, positions: impl IntoIterator<Item = u32>) {
        match self.branch.join_of_bare_side() {
            Some(join) => self.held.entry(join).or_default().extend(positions),
            None if let Some(commands) = &mut self.in_worker => {
                positions.into_iter().for_each(|number| commands.hear(number, &self.branch, self.forks));
            }
            None => positions.into_iter().for_each(|position| self.ledger.hear(position, &self.branch)),
        }
    }

    /// The code will never receive the results that this join holds.
    pub(super) fn abandon_held_by(&mut self, join: u64) {
        for position in self.held.remove(&join).into_iter().flatten() {
            match &mut self.in_worker {
                Some(commands) => commands.give_up(position),
                None => self.debts.abandon(position),
            }
        }
    }
}

/// The wait before the losers' undos that were refused are sent again.
#[derive(Default)]
pub(super) struct UndoPause(Option<Pin<Box<dyn Future<Output = ()>>>>);

impl Flow {
    /// Called whenever the code has come to rest.
    pub(super) fn undo_losers(&self, pause: &mut UndoPause, context: &mut Context) {
        if self.exchange().debts.has_news_of_losers() {
            self.send_undos_of_losers();
        }
        let tries = if pause.0.is_none() { self.exchange().debts.tries_of_refused_losers() } else { None };
        if let Some(tries) = tries {
            let flow = self.clone();
            pause.0 = Some(Box::pin(async move { flow.pause_regardless(Retry::default().pause_after(tries)).await }));
        }
        if pause.0.as_mut().is_some_and(|pause| pause.as_mut().poll(context).is_ready()) {
            pause.0 = None;
            let due = self.exchange().debts.take_refused_losers();
            self.send_undos(due);
        }
    }

    fn send_undos_of_losers(&self) {
        let (losers, back, is_any_due) = {
            let Exchange { debts, results, .. } = &mut *self.exchange();
            let losers = debts.take_news_of_losers();
            let back = results.iter().filter(|(position, _)| losers.contains(position));
            let back: Vec<_> = back.map(|(position, result)| (*position, result.succeeded)).collect();
            let is_any_due = debts.owes_for(&losers, &back);
            (losers, back, is_any_due)
        };
        if !is_any_due || self.patched(LOSERS_ARE_UNDONE) {
            let due = self.exchange().debts.take_due_for(&losers, &back);
            self.send_undos(due);
        }
    }

    /// Waits until no loser's undo is still to come for any of the route's keys.
    pub(super) async fn wait_for_undos_of_losers(&self, route: &Route) {
        poll_fn(|context| {
            let is_behind = {
                let Exchange { debts, results, .. } = &mut *self.exchange();
                debts.has_losers_to_undo()
                    && route.owners().into_iter().any(|it| debts.is_undoing_loser_of(it, results))
            };
            if !is_behind || !self.patched(LOSERS_ARE_UNDONE) {
                return Poll::Ready(());
            }
            let waiting = &mut self.exchange().behind_losers;
            if !waiting.last().is_some_and(|last| last.will_wake(context)) {
                waiting.push(KeptWaker::of(context));
            }
            Poll::Pending
        })
        .await
    }

    /// For a run whose code has succeeded: waits until all that it has sent is back, and its losers are undone.
    pub(super) async fn finish_losers(&self) {
        self.exchange().debts.abandon_all();
        let mut pause = UndoPause::default();
        poll_fn(|context| {
            self.undo_losers(&mut pause, context);
            let exchange = self.exchange();
            let under_way = exchange.last_under_way(0, u32::MAX).or(exchange.debts.last_sent());
            if under_way.is_some() || pause.0.is_some() { Poll::Pending } else { Poll::Ready(()) }
        })
        .await
    }
}
