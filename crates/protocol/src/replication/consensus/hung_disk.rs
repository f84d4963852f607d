//! Noticing that a replica's own disk has stopped.
//!
//! Heartbeats need no disk, so such a leader keeps the others from standing, whether or not it can serve. Nor do reports,
//! so a recovery election would ask such a voter, and wait for its grant.

use super::Consensus;
use crate::{Micros, SECOND, context::Context, health::VERY_SLOW_FLUSH};

/// Long enough for a handover, which loses nothing, to come first where one is possible.
const PATIENCE: Micros = 3 * SECOND;

/// Counted in ticks, so that a pause of the process is not blamed on the disk.
#[derive(Default)]
pub struct DiskWatch {
    /// The oldest flush that this replica waits for.
    flush: Option<u64>,
    /// For how long, and for how much of that a follower has been ahead.
    waited: Micros,
    outrun: Micros,
    /// The wait for the flush before. A disk that is always slow is not hung, and may be needed for a quorum.
    last_wait: Micros,
    next_tick_without_vote: Micros,
}

impl DiskWatch {
    fn patience(&self, context: &Context) -> Micros {
        PATIENCE + context.settings.election_span() + 2 * self.last_wait
    }
}

impl Consensus {
    pub fn is_disk_hung(&self, context: &Context) -> bool {
        self.disk_watch.flush.is_some() && self.disk_watch.waited > self.disk_watch.patience(context)
    }

    pub(super) fn has_very_slow_voter(&self, context: &Context) -> bool {
        self.disk_watch.last_wait >= VERY_SLOW_FLUSH
            || self.members.voters.iter().any(|&voter| context.health.has_very_slow_disk(voter))
    }

    /// For a replica that may not vote, whose Raft clock stands still.
    pub fn tick_disk_watch(&mut self, context: &Context) {
        if context.now >= self.disk_watch.next_tick_without_vote {
            self.disk_watch.next_tick_without_vote = (context.now + 1).next_multiple_of(context.settings.tick());
            self.step_down_if_disk_hangs(context);
        }
    }

    pub(super) fn step_down_if_disk_hangs(&mut self, context: &Context) {
        let flush = self.oldest_unflushed();
        let is_ahead = |&voter| voter != context.id && self.matched(voter) > self.flushed_index();
        let is_outrun = self.is_leader() && self.members.voters.iter().any(is_ahead);
        let watch = &mut self.disk_watch;
        if watch.flush != flush {
            let last_wait = if watch.flush.is_some() { watch.waited } else { watch.last_wait };
            *watch = DiskWatch { flush, waited: 0, outrun: 0, last_wait, ..*watch };
        }
        watch.waited += context.settings.tick();
        watch.outrun = if is_outrun && flush.is_some() { watch.outrun + context.settings.tick() } else { 0 };
        if watch.outrun > watch.patience(context) {
            self.step_down();
        }
    }
}
