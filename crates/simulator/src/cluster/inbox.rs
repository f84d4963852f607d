//! The inputs that wait for a thread, and which of them a turn takes.

use std::collections::VecDeque;

use tidewater_protocol::{Input, LONGEST_TURN, Micros};

/// A thread that is paused or swamped keeps this many messages in each queue, and loses the rest.
pub(super) const MOST_MESSAGES: usize = 2_000;

#[derive(Default)]
pub(super) struct Inbox {
    pressing: VecDeque<Input>,
    work: VecDeque<Input>,
    /// When the last turn ends.
    pub busy_until: Micros,
}

impl Inbox {
    pub fn len(&self) -> usize {
        self.pressing.len() + self.work.len()
    }

    pub fn add(&mut self, input: Input) {
        let queue = if input.is_work() { &mut self.work } else { &mut self.pressing };
        if queue.len() < MOST_MESSAGES || !matches!(input, Input::Message { .. }) {
            queue.push_back(input);
        }
    }

    pub fn take_turn(&mut self, now: Micros, cost_of_work: Micros) -> impl Iterator<Item = Input> {
        let room = LONGEST_TURN.checked_div(cost_of_work).map_or(usize::MAX, |room| room.max(1) as usize);
        let taken = self.work.len().min(room);
        self.busy_until = now + cost_of_work * taken as u64;
        self.pressing.drain(..).chain(self.work.drain(..taken))
    }
}
