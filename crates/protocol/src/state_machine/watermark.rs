//! Which runs are over for good, so that services can forget their steps.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use crate::RunId;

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

    pub fn passes(&self, run: RunId) -> bool {
        run < self.below && !self.except.contains(&run)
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
