//! Noticing that a leader's own disk has stopped.
//!
//! Heartbeats need no disk, so such a leader keeps the others from standing, whether or not it can serve.

use super::Consensus;
use crate::{Micros, SECOND, context::Context};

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
}

impl Consensus {
    pub(super) fn step_down_if_disk_hangs(&mut self, context: &Context) {
        let flush = self.oldest_unflushed();
        let is_ahead = |&voter| voter != context.id && self.matched(voter) > self.flushed_index();
        let is_outrun = self.is_leader() && self.members.voters.iter().any(is_ahead);
        let watch = &mut self.disk_watch;
        if watch.flush != flush {
            let last_wait = if watch.flush.is_some() { watch.waited } else { watch.last_wait };
            *watch = DiskWatch { flush, waited: 0, outrun: 0, last_wait };
        }
        watch.waited += context.settings.tick();
        watch.outrun = if is_outrun && flush.is_some() { watch.outrun + context.settings.tick() } else { 0 };
        if watch.outrun > PATIENCE + context.settings.election_span() + 2 * watch.last_wait {
            self.step_down();
        }
    }
}
