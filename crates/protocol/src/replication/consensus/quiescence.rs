//! Slowing Raft's clock while the nodes' own pings say all that its heartbeats would.
//!
//! Raft is otherwise left as it is, so a rare heartbeat and a long timeout still mend whatever the pings cannot see.

use super::Consensus;
use crate::{NodeId, Settings, context::Context};

/// Of this many ticks, one counts.
const SLOWDOWN: u64 = 10;

/// Enough for two heartbeats, which bring the followers the last commit index.
const SETTLING_TICKS: u64 = 4;

/// A replica is idle once its log has been committed and unchanged for this many ticks.
const TICKS_UNTIL_IDLE: u64 = 20;
/// An idle replica may go without this many ticks in a row. That is less than an election timeout, for which its last tick
/// vouches for its leader.
pub const MOST_OMITTED_TICKS: u64 = 3;

#[derive(Default)]
pub struct Quiescence {
    quiet_ticks: u64,
    /// The end of the log at the last tick.
    last_index: u64,
    unchanged_ticks: u64,
    /// How many ticks its thread may have left out since the last.
    pub(super) omitted_ticks: u64,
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
        let omitted = std::mem::take(&mut self.quiescence.omitted_ticks);
        let counted = if self.is_leader() && before > SETTLING_TICKS { missed } else { missed.min(omitted) };
        let ticks = if is_quiet { before + 1 + counted } else { 0 };
        let is_unchanged = is_quiet && !has_grown && self.applicable == last && self.unflushed.is_empty();
        self.quiescence.unchanged_ticks = if is_unchanged { self.quiescence.unchanged_ticks + 1 } else { 0 };
        self.quiescence.quiet_ticks = ticks;
        let is_quiescent = ticks > SETTLING_TICKS;
        if is_quiescent && self.is_leader() {
            self.answered.values_mut().for_each(|answered| *answered = context.now);
        }
        is_quiescent && ticks / SLOWDOWN == before / SLOWDOWN
    }

    pub fn is_idle(&self) -> bool {
        let Quiescence { quiet_ticks, unchanged_ticks, omitted_ticks, .. } = self.quiescence;
        // A tick that came too early for Raft's clock has renewed nothing, and has left `omitted_ticks` set.
        unchanged_ticks > TICKS_UNTIL_IDLE && quiet_ticks > SETTLING_TICKS && omitted_ticks == 0
    }

    pub fn allow_omitted_ticks(&mut self) {
        self.quiescence.omitted_ticks = MOST_OMITTED_TICKS;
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
