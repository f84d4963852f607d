//! Asking every node for its counters. An answer also confirms that its node has saved the asker's layout.

use tidewater_protocol::{Micros, NodeId};

use super::{Driver, Frame};
use crate::{
    Counters,
    metrics::counter_poll::{CounterPoll, Tally},
    runtime::{clock, reply},
};

impl Driver<'_> {
    pub(super) fn join_poll(&mut self, now: Micros, reply: reply::Sender<Tally>) {
        let layout = &self.host.handle.shape().layout;
        if !self.polls.contains_key(&layout.version) {
            self.send_to_all_others(&Frame::AskCounters);
        }
        self.polls
            .entry(layout.version)
            .or_insert_with(|| CounterPoll::begin(now, layout.nodes.len()))
            .add_asker(reply);
        self.answer_poll_once_saved(self.host.config.id);
    }

    /// A link carries the asker's layout ahead of its question.
    pub(super) fn answer_poll_once_saved(&mut self, asker: NodeId) {
        self.until_saved.askers_for_counters.insert(asker, self.host.handle.shape().layout.version);
    }

    pub(super) fn send_counters(&mut self, to: NodeId, saved_layout: u32) {
        let counters = Box::new(self.counters());
        if to == self.host.config.id {
            self.count_answer(to, &counters, saved_layout);
        } else {
            self.send(to, &Frame::Counters { counters, wall_time: clock::wall_time(), saved_layout });
        }
    }

    pub(super) fn count_answer(&mut self, from: NodeId, counters: &Counters, saved_layout: u32) {
        self.polls.range_mut(..=saved_layout).for_each(|(_, poll)| poll.record(from, counters.clone()));
    }

    /// Says when the next is due.
    pub(super) fn finish_polls(&mut self, now: Micros) -> Micros {
        self.polls.extract_if(.., |_, poll| poll.deadline <= now).for_each(|(_, poll)| poll.finish());
        self.polls.values().map(|poll| poll.deadline).min().unwrap_or(Micros::MAX)
    }
}
