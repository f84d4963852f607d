//! What a worker is told next.
//!
//! Results, signals and a cancellation pile up while a worker decides or is away. They reach its code in the journal's
//! order, as they reach linked code. The code may want a signal after any result, so no result passes an unread signal
//! until the code has had its chance to ask for that.

use std::collections::BTreeSet;

use super::{Proxy, history::Activation};
use crate::application::branch::Holder;

/// The makings of one activation.
#[derive(PartialEq)]
struct Plan {
    signal: Option<Offer>,
    /// How many of the results that have arrived.
    results: usize,
    is_cancelled: bool,
}

/// An unread signal, and the wait that would take it.
#[derive(PartialEq)]
struct Offer {
    name: String,
    arrival: u32,
    wait: u32,
}

impl Proxy<'_> {
    pub(super) fn open_activation(&mut self) {
        self.forget_ended_waits();
        let (all_at_once, in_order) = (self.plan_all_at_once(), self.plan_in_order());
        let wait = in_order.signal.as_ref().map(|offer| offer.wait);
        let is_wait_cancelled = self.waits.arrived.iter().position(|result| Some(result.number) == wait);
        let is_in_order = (in_order == all_at_once && is_wait_cancelled.is_none()) || self.flow.follows_v23();
        let Plan { signal, mut results, is_cancelled } = if is_in_order { in_order } else { all_at_once };
        if let Some(place) = is_wait_cancelled.filter(|_| is_in_order) {
            // The signal came before the cancellation, and so is the wait's only result.
            self.waits.arrived.remove(place);
            results -= usize::from(place < results);
        }
        let others: Vec<_> = self.waits.arrived.drain(..results).map(|it| (it.number, it.outcome)).collect();
        let signal = signal.and_then(|Offer { name, wait, .. }| {
            let signal = self.flow.exchange().inbox.take_signal(&name)?;
            let value = signal.value.clone();
            self.flow.exchange().inbox.hold(Holder::of_command(wait), signal);
            self.waits.end(wait);
            Some((wait, Ok(value)))
        });
        let activation = Activation { is_cancelled, results: signal.into_iter().chain(others).collect() };
        if !activation.results.is_empty() {
            let mut history = self.history();
            activation.results.iter().for_each(|(number, _)| _ = history.awaited.remove(number));
            history.open = Some(activation);
        }
    }

    /// Leaves an open wait at the front of each signal's waits.
    fn forget_ended_waits(&mut self) {
        let history = self.history();
        self.signal_waits.retain(|_, waits| {
            while waits.first().is_some_and(|number| !history.awaited.contains(number)) {
                waits.pop_first();
            }
            !waits.is_empty()
        });
    }

    /// The oldest signal that is waited for, for the oldest such wait. A second could overtake it, were that wait dropped.
    /// `may_take` is given the wait's number and the signal's arrival.
    fn offer(&self, may_take: impl Fn(u32, u32) -> bool) -> Option<Offer> {
        let exchange = self.flow.exchange();
        if self.signal_waits.is_empty() || exchange.usage.is_breached() {
            return None;
        }
        let awaited = &exchange.history.as_ref()?.awaited;
        let mut passed_over = BTreeSet::new();
        exchange.inbox.unread().find_map(|signal| {
            let waits = self.signal_waits.get(&signal.name).filter(|_| passed_over.insert(&signal.name))?;
            let &wait = waits.iter().find(|&wait| awaited.contains(wait) && may_take(*wait, signal.arrival))?;
            Some(Offer { name: signal.name.clone(), arrival: signal.arrival, wait })
        })
    }

    fn plan_in_order(&self) -> Plan {
        let (is_cancelled, before_cancellation) = {
            let inbox = &self.flow.exchange().inbox;
            (inbox.is_cancelled, inbox.arrivals_before_cancellation)
        };
        let arrived = &self.waits.arrived;
        // Only a cancellation gives a wait for a signal any other result.
        let cancelled: BTreeSet<u32> =
            arrived.iter().rev().take_while(|it| it.is_after_cancellation).map(|it| it.number).collect();
        let signal = self.offer(|wait, arrival| {
            let is_in_time = arrival < before_cancellation && !self.has_told_of_cancellation;
            is_in_time || !cancelled.contains(&wait)
        });
        let signal = signal.filter(|offer| arrived.front().is_none_or(|first| offer.arrival < first.after_signals));
        let taken = signal.as_ref().map(|offer| offer.arrival);
        let next_unread = self.flow.exchange().inbox.unread().map(|it| it.arrival).find(|&it| Some(it) != taken);
        let results = arrived.partition_point(|result| next_unread.is_none_or(|next| result.after_signals <= next));
        let results = results.max(usize::from(signal.is_none())).min(arrived.len());
        let is_before_cancellation = !self.has_told_of_cancellation
            && next_unread.is_some_and(|next| next < before_cancellation)
            && taken.is_none_or(|taken| taken < before_cancellation)
            && !arrived.range(..results).any(|result| result.is_after_cancellation);
        let is_empty = signal.is_none() && results == 0;
        Plan { signal, results, is_cancelled: is_cancelled && (is_empty || !is_before_cancellation) }
    }

    /// As in a journal of runtime version 22.
    fn plan_all_at_once(&self) -> Plan {
        let is_cancelled = self.flow.exchange().inbox.is_cancelled;
        Plan { signal: self.offer(|_, _| true), results: self.waits.arrived.len(), is_cancelled }
    }
}
