//! What each recovery has cost one node's leaders. The coordinator adds these parts up.
//!
//! Lost actions are not added up, since one can leave many orphans, on many shards. A shard numbers its actions, so it is
//! enough to know how far the old leader had got, and from where the next went on.

use std::collections::BTreeMap;

use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use crate::{Incarnation, Micros, Point, ShardId, WallTime};

/// Which ended incarnation a tally is about, and which leader kept it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct TallyId {
    pub shard: ShardId,
    pub incarnation: Incarnation,
    pub reporter: (ShardId, Incarnation),
    /// For discarded actions, the shard whose result they acted on. Otherwise the reporter's own.
    pub previous: ShardId,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Tally {
    /// How many actions the shard had done in all, by the last that the reporter heard from this incarnation.
    pub reached: u64,
    /// How many of them the next leader found.
    pub kept: Option<u64>,
    pub discarded: u64,
    pub rewound: u64,
    pub took: Option<Micros>,
    pub ended: Option<WallTime>,
}

impl Tally {
    /// Counts only grow, so reports may come twice or out of order. Says whether anything changed.
    pub fn raise_to(&mut self, other: Tally) -> bool {
        let raised = Tally {
            reached: self.reached.max(other.reached),
            kept: self.kept.or(other.kept),
            discarded: self.discarded.max(other.discarded),
            rewound: self.rewound.max(other.rewound),
            took: self.took.or(other.took),
            ended: self.ended.or(other.ended),
        };
        std::mem::replace(self, raised) != raised
    }
}

/// How far a leader had got when it sent a message.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct ActionCount {
    pub incarnation: Incarnation,
    pub actions: u64,
}

/// One node's tallies, each with the number of its last change.
#[derive(Default)]
pub struct Tallies {
    kept: BTreeMap<TallyId, (Tally, u64)>,
    changes: u64,
    confirmed: u64,
    /// The highest count that has come from each incarnation.
    heard: FxHashMap<(ShardId, Incarnation), u64>,
}

impl Tallies {
    pub fn hear(&mut self, shard: ShardId, count: ActionCount) {
        let heard = self.heard.entry((shard, count.incarnation)).or_default();
        *heard = count.actions.max(*heard);
    }

    /// Reports how far this point's incarnation was heard to get, if this node heard from it at all.
    pub fn note_loss(&mut self, lost: Point, reporter: (ShardId, Incarnation)) {
        if let Some(&heard) = self.heard.get(&(lost.shard, lost.incarnation)) {
            self.of(lost, reporter).reached = heard;
        }
    }

    pub fn of(&mut self, lost: Point, reporter: (ShardId, Incarnation)) -> &mut Tally {
        self.after(reporter.0, lost, reporter)
    }

    pub fn after(&mut self, previous: ShardId, lost: Point, reporter: (ShardId, Incarnation)) -> &mut Tally {
        self.changes += 1;
        let id = TallyId { shard: lost.shard, incarnation: lost.incarnation, reporter, previous };
        let kept = self.kept.entry(id).or_default();
        kept.1 = self.changes;
        &mut kept.0
    }

    pub fn unconfirmed(&self) -> (Vec<(TallyId, Tally)>, u64) {
        let changed = self.kept.iter().filter(|(_, (_, change))| *change > self.confirmed);
        (changed.map(|(&id, &(tally, _))| (id, tally)).collect(), self.changes)
    }

    pub fn confirm(&mut self, changes: u64) {
        self.confirmed = self.confirmed.max(changes);
    }
}
