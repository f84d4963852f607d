//! Undoing the chains whose results never reach the workflow's code, such as the loser of a race.
//!
//! No code can rely on such a chain, so its own undos are sent as soon as it is back, however the run ends. A result
//! that the code has received is left alone, even on the losing side of a race: the code may have kept it.

use std::{
    future::poll_fn,
    pin::Pin,
    task::{Context, Poll},
};

use smallvec::SmallVec;

use super::{Flow, Retry, flow::Exchange};

/// A patch of the runtime's own. These undos take positions, which a journal from an earlier build has given to other steps.
const LOSERS_ARE_UNDONE: &str = "tidewater: losers are undone";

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

/// The same for a join, by its number. It holds the results of its chains until all of its sides are done.
pub(super) struct Join<'a>(pub &'a Flow, pub u64);

impl Join<'_> {
    pub fn hand_over(self) {
        let mut exchange = self.0.exchange();
        let mut held = exchange.held.remove(&self.1).unwrap_or_default();
        held.sort_unstable();
        exchange.hand_over(held.into_iter().rev());
    }
}

impl Drop for Join<'_> {
    fn drop(&mut self) {
        let mut exchange = self.0.exchange();
        exchange.held.remove(&self.1).into_iter().flatten().for_each(|position| exchange.debts.abandon(position));
    }
}

impl Exchange {
    /// Gives results to whatever is polling: a join, or else the workflow's own code.
    pub(super) fn hand_over(&mut self, positions: impl IntoIterator<Item = u32>) {
        match self.branch.join_of_chain() {
            Some(join) => self.held.entry(join).or_default().extend(positions),
            None => positions.into_iter().for_each(|position| self.ledger.hear(position, &self.branch)),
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
