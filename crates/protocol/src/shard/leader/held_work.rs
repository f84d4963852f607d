//! The messages that a leader has had no room for. They wait in order, but one run's crowd of children waits apart.
//!
//! A parent may start or cancel 10,000 children in one action. In a single queue, every other run would wait for them all.

use std::collections::BTreeSet;

use crate::{RunId, context::Environment, message::LeaderMessage, shard::queue::Queue};

/// So many messages in a row of one run are a crowd. Its steps under way are fewer.
const CROWD: usize = 256;
/// A crowd has one place in this many, and each of its messages counts so many times against a turn's allowance.
const WEIGHT: usize = 8;

#[derive(Default)]
pub struct HeldWork {
    pub usual: Queue<LeaderMessage>,
    crowds: Queue<LeaderMessage>,
    /// The runs that have had messages there since it was last empty.
    crowded_runs: BTreeSet<RunId>,
    /// The run of the last message that was held, and how many in a row have been its own.
    streak: (Option<RunId>, usize),
    taken: usize,
}

fn run_of(work: &LeaderMessage) -> Option<RunId> {
    match work {
        LeaderMessage::Chain(chain) => Some(chain.trail.run),
        LeaderMessage::Return(back) => Some(back.trail.run),
        _ => None,
    }
}

impl HeldWork {
    pub fn is_empty(&self) -> bool {
        self.usual.is_empty() && self.crowds.is_empty()
    }

    /// Whether nothing that is held must go before this `work`.
    #[inline]
    pub fn lets_pass(&self, work: &LeaderMessage) -> bool {
        self.usual.is_empty() && !self.is_of_crowd(work)
    }

    #[inline]
    fn is_of_crowd(&self, work: &LeaderMessage) -> bool {
        !self.crowded_runs.is_empty() && run_of(work).is_some_and(|run| self.crowded_runs.contains(&run))
    }

    /// Gives the `work` back if its queue is full.
    pub fn hold(&mut self, work: LeaderMessage, env: &Environment) -> Option<LeaderMessage> {
        let run = run_of(&work);
        self.streak = (run, if run == self.streak.0 && !self.usual.is_empty() { self.streak.1 + 1 } else { 1 });
        self.crowded_runs.extend(run.filter(|_| self.streak.1 > CROWD));
        let queue = if self.is_of_crowd(&work) { &mut self.crowds } else { &mut self.usual };
        if !queue.has_room_for(work.size(), env) {
            return Some(work);
        }
        queue.push(work.size(), work);
        None
    }

    /// With how much of a turn's allowance it takes.
    pub fn pop(&mut self) -> Option<(LeaderMessage, usize)> {
        self.taken = (self.taken + 1) % WEIGHT;
        if self.crowds.is_empty() || (self.taken > 0 && !self.usual.is_empty()) {
            return self.usual.pop().map(|work| (work, 1));
        }
        let work = self.crowds.pop()?;
        if self.crowds.is_empty() {
            self.crowded_runs.clear();
        }
        Some((work, WEIGHT))
    }
}
