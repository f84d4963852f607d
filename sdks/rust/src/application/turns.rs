//! Chains that wait for a place among a run's steps under way.
//!
//! As a rule they are all woken together, and whoever is polled first goes. That is cheap, but branches that never rest can
//! keep the others out for ever. So once an undo waits for those, the run gives its turns in the order of asking.

use std::{collections::BTreeMap, task::Context};

use super::wakers::KeptWaker;

#[derive(Default)]
pub(super) struct Turns {
    /// How many chains have been asked for. Each has its number from this.
    asked: u64,
    /// How many of those have not been sent, whether or not they have been woken.
    queued: usize,
    crowd: Vec<KeptWaker>,
    line: Option<Box<Line>>,
}

#[derive(Default)]
struct Line {
    waiting: BTreeMap<u64, KeptWaker>,
    /// The chain that has been woken. If the code comes to rest without polling it, it has been set aside, and is passed over.
    offered: Option<u64>,
    /// Whether that chain has yet to leave.
    is_offer_open: bool,
    /// An undo has gone ahead of the chains up to this number that were still queued.
    overtaken: u64,
}

impl Turns {
    pub fn ask(&mut self) -> u64 {
        (self.asked, self.queued) = (self.asked + 1, self.queued + 1);
        self.asked
    }

    /// The number of the last chain that was asked for, if any are queued.
    pub fn last_queued(&self) -> Option<u64> {
        (self.queued > 0).then_some(self.asked)
    }

    /// Says whether the chain may go. If not, it is woken to try again.
    pub fn try_to_take(&mut self, number: u64, has_room: bool, context: &Context) -> bool {
        let is_next = |line: &Line| line.offered.map_or(line.waiting.is_empty(), |offered| offered == number);
        if has_room && self.line.as_deref().is_none_or(is_next) {
            return true;
        }
        if let Some(line) = &mut self.line {
            line.waiting.insert(number, KeptWaker::of(context));
        } else if !self.crowd.last().is_some_and(|last| last.will_wake(context)) {
            self.crowd.push(KeptWaker::of(context));
        }
        false
    }

    /// The chain has been sent, or dropped.
    pub fn leave(&mut self, number: u64) {
        self.queued -= 1;
        if let Some(line) = &mut self.line {
            line.waiting.remove(&number);
            line.is_offer_open &= line.offered != Some(number);
        }
    }

    pub fn take_crowd(&mut self) -> Vec<KeptWaker> {
        std::mem::take(&mut self.crowd)
    }

    /// From now on, turns go in the order of asking.
    pub fn form_line(&mut self) {
        self.line.get_or_insert_default();
    }

    /// Whom to wake now that the code is at rest. What is left of the crowd is woken once, to join the line.
    pub fn offer(&mut self, has_room: bool) -> Vec<KeptWaker> {
        let Some(line) = &mut self.line else { return vec![] };
        let next = if has_room && self.crowd.is_empty() { line.waiting.pop_first() } else { None };
        line.offered = next.as_ref().map(|(number, _)| *number);
        let was_passed_over = std::mem::replace(&mut line.is_offer_open, next.is_some());
        let Some((_, waker)) = next else { return self.take_crowd() };
        // Thousands may be set aside with it, and each offer counts as a wait. So all are woken, and those that are polled
        // take their places again.
        let rest = if was_passed_over { std::mem::take(&mut line.waiting) } else { BTreeMap::new() };
        [waker].into_iter().chain(rest.into_values()).collect()
    }

    /// Whether a chain with this number or a lower one may still be waiting. In a crowd, nobody knows whose wakers those are.
    pub fn is_any_waiting_up_to(&self, last: u64) -> bool {
        let is_in_line = |line: &Line| line.offered.iter().chain(line.waiting.keys().next()).any(|&it| it <= last);
        !self.crowd.is_empty() || self.line.as_deref().is_some_and(is_in_line)
    }

    /// An undo has stopped waiting for the chains up to this number. Those that are still queued were set aside.
    pub fn overtake(&mut self, last: u64) {
        self.line.iter_mut().for_each(|line| line.overtaken = line.overtaken.max(last));
    }

    pub fn is_overtaken(&self, number: u64) -> bool {
        self.line.as_ref().is_some_and(|line| number <= line.overtaken)
    }

    /// The code is gone, though a future that it leaked may never have been dropped.
    pub fn abandon_line(&mut self) {
        self.line = None;
    }
}
