//! Bringing a follower up to date without holding up everyone else.
//!
//! Raft's window is sized for small entries on their way through overlapping flushes. Filled with full messages, for
//! every shard of a node that has just returned, it is tens of megabytes to copy at once.

use std::collections::BTreeMap;

use raft::ProgressState;

use super::{Consensus, library::raft_id};
use crate::{Incarnation, MILLISECOND, Micros, NodeId, SECOND};

/// Messages under way to a follower that is far behind. It doubles for as long as the follower gains no ground.
const FIRST_WINDOW: usize = 2;
const REVIEW_EVERY: Micros = 100 * MILLISECOND;
const LONGEST_PROBE_PAUSE: Micros = 8 * SECOND;

#[derive(Default)]
pub struct Pacing {
    catching_up: BTreeMap<NodeId, CatchingUp>,
    probes: BTreeMap<NodeId, Probe>,
}

/// An append that is to find where a follower's log ends, and has had no answer.
struct Probe {
    term: Incarnation,
    next_index: u64,
    since: Micros,
    repeat_at: Micros,
}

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

    /// The library repeats a probe at each answer to a heartbeat. Those overtake entries, so on a narrow link the copies
    /// would pile up. Says whether this answer is to be kept from it, which doubles the pause between copies.
    pub(super) fn is_probe_under_way(&mut self, follower: NodeId, now: Micros) -> bool {
        let term = self.term();
        let progress = self.raw.raft.mut_prs().get_mut(raft_id(follower));
        let Some(progress) = progress.filter(|it| it.state == ProgressState::Probe && it.paused) else {
            self.pacing.probes.remove(&follower);
            return false;
        };
        progress.recent_active = true;
        let next_index = progress.next_idx;
        match self.pacing.probes.get_mut(&follower).filter(|it| (it.term, it.next_index) == (term, next_index)) {
            Some(probe) if now < probe.repeat_at => return true,
            Some(probe) => probe.repeat_at = now + (now - probe.since).min(LONGEST_PROBE_PAUSE),
            None => _ = self.pacing.probes.insert(follower, Probe { term, next_index, since: now, repeat_at: now }),
        }
        false
    }

    /// Call it before the library hears a follower's answer, to which it sends as much as the window allows.
    pub(super) fn pace(&mut self, follower: NodeId, now: Micros) {
        let (usual, last) = (self.raw.raft.max_inflight, self.last().index);
        let Some(progress) = self.raw.raft.mut_prs().get_mut(raft_id(follower)) else { return };
        let unsent = (last + 1).saturating_sub(progress.next_idx);
        if unsent <= usual as u64 {
            self.pacing.catching_up.remove(&follower);
            return progress.ins.set_cap(usual);
        }
        let pace = self.pacing.catching_up.entry(follower).or_insert(CatchingUp {
            window: FIRST_WINDOW,
            unsent,
            reviewed: now,
        });
        if now >= pace.reviewed + REVIEW_EVERY {
            let is_losing = unsent >= pace.unsent;
            *pace = CatchingUp { window: (pace.window << u8::from(is_losing)).min(usual), unsent, reviewed: now };
        }
        progress.ins.set_cap(pace.window);
    }
}
