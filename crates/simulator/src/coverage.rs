//! Counts of the rare things that happened, as proof that a sweep reached them.

use std::{collections::BTreeMap, fmt};

/// How often each rare thing happened.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Coverage(BTreeMap<&'static str, usize>);

impl Coverage {
    /// Counts it once.
    pub fn mark(&mut self, what: &'static str) {
        self.add(what, 1);
    }

    /// Counts it several times.
    pub fn add(&mut self, what: &'static str, times: usize) {
        *self.0.entry(what).or_default() += times;
    }

    /// Zero for what never happened.
    pub fn count(&self, what: &str) -> usize {
        self.0.get(what).copied().unwrap_or(0)
    }

    /// Adds the counts of another sweep.
    pub fn merge(&mut self, other: &Coverage) {
        other.0.iter().for_each(|(what, times)| self.add(what, *times));
    }
}

impl fmt::Display for Coverage {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        self.0.iter().try_for_each(|(what, times)| writeln!(formatter, "{times:>12}  {what}"))
    }
}
