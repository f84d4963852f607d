//! Which runs are over for good, so that services can forget their steps.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use crate::{RunId, ShardId};

/// The runs of one home shard whose end is settled, or whose start was lost. It needs no tag: it is true for ever.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LowWatermark {
    pub below: RunId,
    /// Long runs that the low watermark has stepped over, so that they do not pin everyone else's dedup records.
    pub except: BTreeSet<RunId>,
}

impl LowWatermark {
    pub fn at(below: RunId) -> LowWatermark {
        LowWatermark { below, except: BTreeSet::new() }
    }

    #[inline]
    pub fn passes(&self, run: RunId) -> bool {
        run < self.below && (self.except.is_empty() || !self.except.contains(&run))
    }

    /// Whether `other` is plain and stuck behind a run that this one has stepped over. It is quick however many it has.
    pub fn outruns(&self, other: &LowWatermark) -> bool {
        other.except.is_empty() && self.except.first().is_some_and(|&oldest| other.below <= oldest)
    }

    /// Afterwards it passes every run that either did.
    pub fn raise(&mut self, mut other: LowWatermark) {
        if other.below > self.below {
            std::mem::swap(self, &mut other);
        }
        self.except.extract_if(..other.below, |&run| other.passes(run)).for_each(drop);
    }
}

/// The highest plain low watermark of each home. Among many homes, one shard hears from each only seldom, but a
/// thread's shards together soon know that a run is over.
#[derive(Default)]
pub struct HeardWatermarks(Vec<RunId>);

impl HeardWatermarks {
    #[inline]
    pub fn note(&mut self, below: RunId) {
        let home = usize::from(below.home.0);
        if home >= self.0.len() {
            self.0.extend((self.0.len()..=home).map(|home| RunId::first(ShardId(home as u16))));
        }
        self.0[home] = self.0[home].max(below);
    }

    pub fn of(&self, home: ShardId) -> RunId {
        self.0.get(usize::from(home.0)).copied().unwrap_or(RunId::first(home))
    }
}
