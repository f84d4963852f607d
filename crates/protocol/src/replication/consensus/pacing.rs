//! Bringing a follower up to date without holding up everyone else.
//!
//! Raft's window is sized for small entries on their way through overlapping flushes. Filled with full messages, for
//! every shard of a node that has just returned, it is tens of megabytes to copy at once.

use std::collections::BTreeMap;

use super::{Consensus, library::raft_id};
use crate::{MILLISECOND, Micros, NodeId};

/// Messages under way to a follower that is far behind. It doubles for as long as the follower gains no ground.
const FIRST_WINDOW: usize = 2;
const REVIEW_EVERY: Micros = 100 * MILLISECOND;

#[derive(Default)]
pub struct Pacing(BTreeMap<NodeId, CatchingUp>);

struct CatchingUp {
    window: usize,
    /// The entries not yet sent at the last review.
    unsent: u64,
    reviewed: Micros,
}

impl Consensus {
    /// Whether this follower's disk lacks more of what is committed than Raft's window holds.
    pub fn is_far_behind(&self) -> bool {
        self.other_leader().is_some() && self.leaders_commit > self.applicable + self.raw.raft.max_inflight as u64
    }

    /// Call it before the library hears a follower's answer, to which it sends as much as the window allows.
    pub(super) fn pace(&mut self, follower: NodeId, now: Micros) {
        let (usual, last) = (self.raw.raft.max_inflight, self.last().index);
        let Some(progress) = self.raw.raft.mut_prs().get_mut(raft_id(follower)) else { return };
        let unsent = (last + 1).saturating_sub(progress.next_idx);
        if unsent <= usual as u64 {
            self.pacing.0.remove(&follower);
            return progress.ins.set_cap(usual);
        }
        let pace = self.pacing.0.entry(follower).or_insert(CatchingUp { window: FIRST_WINDOW, unsent, reviewed: now });
        if now >= pace.reviewed + REVIEW_EVERY {
            let is_losing = unsent >= pace.unsent;
            *pace = CatchingUp { window: (pace.window << u8::from(is_losing)).min(usual), unsent, reviewed: now };
        }
        progress.ins.set_cap(pace.window);
    }
}
