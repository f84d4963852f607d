//! Which deletions a new run leaves out.
//!
//! A deletion with nothing beneath it to hide is only in the way. But finding that out reads a filter of every older run,
//! and perhaps a block, which costs as much as writing a hundred rows. Keeping a deletion is never wrong. So all are looked
//! up only while they are a fair part of the run and some turn out to hide nothing. Otherwise a sample is.

use std::sync::Arc;

use super::{
    block::Found,
    memory::Claim,
    run::{Run, newest_entry},
    table::Probe,
};
use crate::error::Fault;

/// Deletions are few if there are so many entries for each. That is far from what calls for a merge.
const ENTRIES_FOR_A_RARE_DELETION: u64 = 32;
/// So many are looked up at first, and after one that hid nothing.
const STREAK: u64 = 16;
const SAMPLED_ONE_IN: u64 = 32;
/// Fewer lookups than this are not worth keeping the older runs' filters in memory for.
const FEW_LOOKUPS: u64 = 2_000;

pub struct Deletions {
    /// `None` if they are not all written yet.
    older: Option<Vec<Arc<Run>>>,
    are_rare: bool,
    lookups: u64,
    /// How many more are looked up before any is passed over.
    streak_left: u64,
    passed_over: u64,
    /// What the last deletion hid. Rows often expire in key order, so the next may be in the same block.
    last_hidden: Option<Found>,
    /// About how many bytes of older rows are hidden.
    pub hidden_bytes: u64,
}

impl Deletions {
    /// For a run that has about so many deletions among so many entries.
    pub fn over(older: Vec<Arc<Run>>, deletions: u64, entries: u64) -> Deletions {
        let are_rare = deletions * ENTRIES_FOR_A_RARE_DELETION < entries;
        Deletions { older: Some(older), are_rare, ..Deletions::all_kept() }
    }

    pub fn all_kept() -> Deletions {
        let (older, are_rare, lookups, passed_over, last_hidden, hidden_bytes) = Default::default();
        Deletions { older, are_rare, lookups, streak_left: STREAK, passed_over, last_hidden, hidden_bytes }
    }

    pub fn is_kept(&mut self, key: &[u8]) -> Result<bool, Fault> {
        let Some(older) = &self.older else { return Ok(true) };
        if older.is_empty() {
            return Ok(false);
        } else if self.streak_left == 0 && self.passed_over + 1 < SAMPLED_ONE_IN {
            self.passed_over += 1;
            return Ok(true);
        }
        self.lookups += 1;
        let claim = if self.lookups < FEW_LOOKUPS { Claim::None } else { Claim::Always };
        // A run in between may have deleted the nearby row already. A second deletion is harmless.
        let nearby = self.last_hidden.take().map_or(Ok(None), |last| last.nearby(key))?;
        self.last_hidden = match nearby.filter(|nearby| nearby.value().is_some()) {
            None => newest_entry(older.iter().rev(), Probe::new(key).claiming_at_most(claim))?,
            nearby => nearby,
        };
        let hidden = self.last_hidden.as_ref().and_then(Found::value).map(|value| (key.len() + value.len()) as u64);
        self.hidden_bytes += hidden.unwrap_or(0) * (1 + std::mem::take(&mut self.passed_over));
        self.streak_left = if hidden.is_none() && !self.are_rare { STREAK } else { self.streak_left.saturating_sub(1) };
        Ok(hidden.is_some())
    }
}
