//! How a leader's commit index has moved lately, which tells whether its followers keep up and whether it is stuck.

use std::collections::VecDeque;

use crate::{Micros, SECOND};

#[derive(Default)]
pub struct CommitHistory {
    /// The commit index at each tick of the last second, oldest first.
    samples: VecDeque<(Micros, u64)>,
    /// While something waits to commit: the commit index, and since when it has not moved.
    waiting: Option<(u64, Micros)>,
}

impl CommitHistory {
    pub fn sample(&mut self, now: Micros, commit: u64, has_uncommitted: bool) {
        while self.samples.pop_front_if(|(at, _)| now - *at > SECOND).is_some() {}
        self.samples.push_back((now, commit));
        let unmoved = self.waiting.filter(|(before, _)| *before == commit);
        self.waiting = has_uncommitted.then(|| unmoved.unwrap_or((commit, now)));
    }

    /// At least the commit index of a second ago. `None` if it has not been sampled since.
    pub fn a_second_ago(&self, now: Micros) -> Option<u64> {
        self.samples.iter().find(|(at, _)| now - at <= SECOND).map(|(_, commit)| *commit)
    }

    /// For how long something has waited without the commit index moving from this one.
    pub fn stuck_for(&self, now: Micros, commit: u64) -> Micros {
        self.waiting.filter(|(before, _)| *before == commit).map_or(0, |(_, since)| now - since)
    }
}
