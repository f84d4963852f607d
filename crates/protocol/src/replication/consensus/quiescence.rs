//! Slowing Raft's clock while the nodes' own pings say all that its heartbeats would.
//!
//! Raft is otherwise left as it is, so a rare heartbeat and a long timeout still mend whatever the pings cannot see.

use super::Consensus;
use crate::{NodeId, Settings, context::Context};

/// Of this many ticks, one counts.
const SLOWDOWN: u64 = 10;

/// Enough for two heartbeats, which bring the followers the last commit index.
const SETTLING_TICKS: u64 = 4;

#[derive(Default)]
pub struct Quiescence {
    quiet_ticks: u64,
    /// The end of the log at the last tick.
    last_index: u64,
}

impl Consensus {
    /// A leader counts the ticks that it has `missed`, or on a busy thread its heartbeats would come too seldom.
    pub(super) fn skips_tick(&mut self, missed: u64, context: &Context) -> bool {
        let last = self.last().index;
        let has_grown = std::mem::replace(&mut self.quiescence.last_index, last) != last;
        let is_in_step = |follower| {
            self.matched(follower) == last
                && self.answered.contains_key(&follower)
                && context.health.is_reachable(follower)
        };
        let is_quiet = match self.other_leader() {
            Some(leader) => context.health.is_reachable(leader),
            None => {
                let mut followers = self.members.all().filter(|&member| member != context.id);
                self.is_leader() && !has_grown && self.commit() == last && followers.all(is_in_step)
            }
        };
        let before = self.quiescence.quiet_ticks;
        let ticks =
            if is_quiet { before + 1 + missed * u64::from(self.is_leader() && before > SETTLING_TICKS) } else { 0 };
        self.quiescence.quiet_ticks = ticks;
        let is_quiescent = ticks > SETTLING_TICKS;
        if is_quiescent && self.is_leader() {
            self.answered.values_mut().for_each(|answered| *answered = context.now);
        }
        is_quiescent && ticks / SLOWDOWN == before / SLOWDOWN
    }

    /// The leader, unless even the slowed clock has run out on it. A learner would otherwise follow it for ever.
    pub fn unexpired_leader(&self) -> Option<NodeId> {
        self.other_leader().filter(|_| self.raw.raft.election_elapsed < Settings::ELECTION_TICKS)
    }

    /// Some replica has lost sight of this leader, and needs a heartbeat.
    pub fn wake(&mut self) {
        if self.is_leader() {
            self.quiescence.quiet_ticks = 0;
        }
    }
}
