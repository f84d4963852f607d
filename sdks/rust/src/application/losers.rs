//! Undoing the chains whose results never reach the workflow's code, such as the loser of a race.
//!
//! No code can rely on such a chain, so its own undos are sent as soon as it is back, however the run ends. A result
//! that the code has received is left alone, even on the losing side of a race: the code may have kept it.
//!
//! An undo knows nothing but its key and input, so it would also take back a second try. Later steps for that key wait for it,
//! and so do later children. A loser whose second try did not wait is not undone while that twin stands.

use std::{
    cell::RefCell,
    future::poll_fn,
    pin::Pin,
    task::{Context, Poll},
};

use smallvec::SmallVec;

use super::{
    Flow, Relation, Retry,
    branch::{Branch, Holder, Work},
    flow::{Exchange, RareState},
    inbox::UnreadSignal,
    proxy::LOST_SIGNALS_ARE_LISTED,
    route::Route,
    signal::Source,
    wakers::KeptWaker,
};

/// A patch of the runtime's own. These undos take positions, which a journal from an earlier build has given to other steps.
const LOSERS_ARE_UNDONE: &str = "tidewater: losers are undone";
/// Likewise: in such a journal, later waits took later signals.
const SIGNALS_ARE_GIVEN_BACK: &str = "tidewater: joins give signals back";
/// A worker's patch. A node under the old rules would undo such a result even while a second try of it stands.
const NESTED_RESULTS_ARE_NAMED: &str = "tidewater: nested results are only named";

/// The positions of chains whose results are on their way to the code. Dropping it abandons them.
pub(super) struct Unheard<'a> {
    flow: &'a Flow,
    positions: RefCell<SmallVec<[u32; 4]>>,
    polled_on: RefCell<Branch>,
}

impl<'a> Unheard<'a> {
    pub fn new(flow: &'a Flow) -> Unheard<'a> {
        Unheard { flow, positions: RefCell::default(), polled_on: RefCell::default() }
    }

    pub fn add(&self, position: u32) {
        self.positions.borrow_mut().push(position);
    }

    /// Notes where the wait is polled, which tells whether a race has only borrowed it.
    pub fn during<F: Future + Unpin>(&self, mut wait: F) -> impl Future<Output = F::Output> {
        poll_fn(move |context| {
            self.polled_on.replace(self.flow.exchange().branch.clone());
            Pin::new(&mut wait).poll(context)
        })
    }

    /// The chain was cut off between two tries, and its failure will not tell the code of the steps that were done.
    pub fn leave_unheard(&self) {
        self.positions.take();
    }

    /// The future that has waited for them is about to return.
    pub fn hand_over(self) {
        self.flow.exchange().hand_over(self.positions.take());
    }
}

impl Drop for Unheard<'_> {
    fn drop(&mut self) {
        for position in self.positions.take() {
            if self.polled_on.get_mut().is_outlived(self.flow.round()) && self.flow.follows_v23() {
                self.flow.exchange().debts.keep(position);
            }
            let Exchange { debts, permits, usage, .. } = &mut *self.flow.exchange();
            debts.abandon(position);
            if permits.is_in_use() && usage.under_way().any(|it| it == position) {
                permits.note_given_up(position);
            }
        }
    }
}

/// The same for a join. It holds the results of its sides, and their signals, until all of them are done.
pub(super) struct Join<'a> {
    pub flow: &'a Flow,
    number: u64,
    /// Around all its sides. It follows the join to wherever that is polled.
    whole: Branch,
    /// Those that may have code of the workflow's.
    sides: Vec<Branch>,
}

impl<'a> Join<'a> {
    pub fn begin(flow: &'a Flow) -> Join<'a> {
        let whole = flow.exchange().branch.fork(0, Relation::Alone, Work::Nested);
        Join { flow, number: flow.next_fork(), whole, sides: vec![] }
    }

    /// Runs the future that polls its sides.
    pub fn run<F: Future + Unpin>(&self, mut sides: F) -> impl Future<Output = F::Output> {
        poll_fn(move |context| self.flow.within(&self.whole, || Pin::new(&mut sides).poll(context)))
    }

    pub fn add_side(&mut self, work: Work) -> Branch {
        let side = self.whole.fork(self.number, Relation::Joined, work);
        self.sides.extend((work != Work::Single).then(|| side.clone()));
        side
    }

    fn holders(&self) -> [Holder; 2] {
        [false, true].map(|is_nested| Holder { join: self.number, is_nested })
    }

    pub fn hand_over(mut self) {
        self.whole.finish::<Self>();
        let exchange = &mut *self.flow.exchange();
        for holder in self.holders() {
            exchange.inbox.take_held_by(holder).into_iter().for_each(|signal| exchange.hand_over_signal(signal));
            let mut held = exchange.rare.held.remove(&holder).unwrap_or_default();
            held.sort_unstable();
            exchange.hand_over(held.into_iter().rev());
        }
        self.sides.drain(..).for_each(|side| exchange.branch.add_signals(side.take_signals()));
    }

    /// No code has seen what it holds, so signals go back to the inbox, and chains are undone.
    fn revoke(&self, holder: Holder) {
        let flow = self.flow;
        let signals = flow.exchange().inbox.take_held_by(holder);
        let holds_any = !signals.is_empty() || flow.exchange().rare.held.contains_key(&holder);
        if holds_any && holder.is_nested && !flow.follows_v23() {
            flow.exchange().inbox.discarded.extend(signals.iter().map(UnreadSignal::to_id));
            let held = flow.exchange().rare.held.remove(&holder).unwrap_or_default();
            return flow.exchange().in_worker.iter_mut().for_each(|it| held.iter().for_each(|&number| it.lose(number)));
        }
        if !signals.is_empty() && flow.patched(SIGNALS_ARE_GIVEN_BACK) {
            flow.give_signals_back(signals);
        }
        let is_unguarded = || flow.is_in_worker() && flow.patched_if(flow.keeps_old_rules(), NESTED_RESULTS_ARE_NAMED);
        if holds_any && holder.is_nested && is_unguarded() {
            flow.exchange().keep_held_by(holder);
        }
        if holds_any && self.whole.is_outlived(flow.round()) && flow.follows_v23() {
            flow.exchange().keep_held_by(holder);
        }
        flow.exchange().abandon_held_by(holder);
    }

    /// The code on a side that is done may have kept what it received, so that is only named.
    fn discard_outputs(&self) {
        let done: Vec<_> = self.sides.iter().filter(|side| side.is_done()).collect();
        let signals: Vec<_> = done.iter().flat_map(|side| side.take_signals()).collect();
        if self.flow.is_in_worker() && !signals.is_empty() {
            self.flow.retire_patch(LOST_SIGNALS_ARE_LISTED);
        }
        let Exchange { inbox, in_worker, .. } = &mut *self.flow.exchange();
        for signal in signals {
            match signal.source {
                Source::Inbox(id) => inbox.discarded.push(id),
                Source::Command(number) => in_worker.iter_mut().for_each(|commands| commands.lose(number)),
            }
        }
        done.iter().for_each(|side| side.lose());
        in_worker.iter_mut().filter(|_| !done.is_empty()).for_each(|commands| commands.tell_of_losses(self.number));
    }
}

impl Drop for Join<'_> {
    fn drop(&mut self) {
        self.holders().into_iter().for_each(|holder| self.revoke(holder));
        self.discard_outputs();
    }
}

impl Exchange {
    /// Gives results to whatever is polling: a join, or else the workflow's own code. In a worker, commands' numbers stand for
    /// positions.
    pub(super) fn hand_over(&mut self, positions: impl IntoIterator<Item = u32>) {
        let holder = self.branch.holder();
        for position in positions {
            if let Some(holder) = holder {
                self.rare.held.entry(holder).or_default().push(position);
            } else if let Some(commands) = &mut self.in_worker {
                commands.hear(position, &self.branch, self.forks);
            } else {
                self.ledger.hear(position, &self.branch);
                self.ledger.note_received(position, self.next_position);
            }
        }
    }

    /// The code keeps the effects of the chains that this join holds, though it is about to abandon them.
    pub(super) fn keep_held_by(&mut self, join: Holder) {
        let Some(held) = self.rare.held.get_mut(&join) else { return };
        match &mut self.in_worker {
            Some(commands) => commands.lose_all_but_signals(held),
            None => held.iter().for_each(|&position| self.debts.keep(position)),
        }
    }

    /// The code will never receive the results that this join holds.
    pub(super) fn abandon_held_by(&mut self, join: Holder) {
        for position in self.rare.held.remove(&join).into_iter().flatten() {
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
    /// Called whenever the code has come to rest. Says whether it has woken any of the code.
    pub(super) fn undo_losers(&self, pause: &mut UndoPause, context: &mut Context) -> bool {
        let has_news = self.exchange().debts.has_news_of_losers();
        let mut woken = if has_news { self.send_undos_of_losers() } else { vec![] };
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
        if !self.exchange().rare.behind_all_losers.is_empty() && !self.is_behind_losers(None) {
            woken.append(&mut self.exchange().rare.behind_all_losers);
        }
        let is_any_woken = !woken.is_empty();
        woken.into_iter().try_for_each(KeptWaker::wake).unwrap_or_else(crate::door::pass_on);
        is_any_woken
    }

    /// Gives the wakers of the work that may have waited for an undo which is not coming.
    fn send_undos_of_losers(&self) -> Vec<KeptWaker> {
        let (losers, back, is_any_due) = {
            let Exchange { debts, results, .. } = &mut *self.exchange();
            let losers = debts.take_news_of_losers();
            let back = results.iter().filter(|(position, _)| losers.contains(position));
            let back: Vec<_> = back.map(|(position, result)| (*position, result.succeeded)).collect();
            let is_any_due = debts.owes_for(&losers, &back);
            (losers, back, is_any_due)
        };
        if is_any_due && !self.undoes_losers() {
            return vec![];
        }
        let twins = {
            let Exchange { debts, ledger, .. } = &mut *self.exchange();
            debts.settle_losers(&back);
            debts.find_twins(&losers, ledger)
        };
        let mut woken = vec![];
        if !twins.is_empty() && self.spares_twins() {
            self.exchange().debts.hold_back(twins);
            woken = std::mem::take(&mut self.exchange().rare.behind_losers);
        }
        let due = self.exchange().debts.take_due_for(&losers);
        self.send_undos(due);
        woken
    }

    pub(super) fn undoes_losers(&self) -> bool {
        self.patched(LOSERS_ARE_UNDONE)
    }

    /// Whether a loser's undo is still to come for any of the route's keys, or with no route for any key.
    pub(super) fn is_behind_losers(&self, route: Option<&Route>) -> bool {
        let Exchange { debts, results, .. } = &mut *self.exchange();
        match route {
            _ if !debts.has_losers_to_undo() => false,
            Some(route) => route.owners().into_iter().any(|owner| debts.is_undoing_loser_of(owner, results)),
            None => debts.is_undoing_any_loser(results),
        }
    }

    /// Waits until the route [is not behind them](Self::is_behind_losers).
    pub(super) async fn wait_for_undos_of_losers(&self, route: Option<&Route>) {
        poll_fn(|context| {
            if !self.is_behind_losers(route) || !self.undoes_losers() {
                return Poll::Ready(());
            }
            let mut exchange = self.exchange();
            let RareState { behind_losers, behind_all_losers, .. } = &mut *exchange.rare;
            let waiting = if route.is_some() { behind_losers } else { behind_all_losers };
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
