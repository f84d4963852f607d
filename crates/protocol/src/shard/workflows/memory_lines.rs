//! The lines in which runs wait for memory in a [shortage](super::shortage), and the runs that are exempt.

use std::collections::BTreeMap;

use crate::{Micros, RunId, ShardId};

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Shortage {
    /// Its node remembers too many large results.
    Service(ShardId),
    /// The home has filled two rooms, and takes no large results.
    ForLarge,
    /// It has filled three, and takes no small ones and rings no timers.
    ForSmall,
}

/// A waiting run's tier, and what it has gathered.
pub(super) type Rank = (u8, usize);

#[derive(Default)]
pub struct Shortages {
    /// With how many try next.
    pub(super) lines: BTreeMap<Shortage, (BTreeMap<RunId, Rank>, usize)>,
    pub(super) exempt: Vec<RunId>,
    pub(super) next_exemption: Micros,
    pub(super) next_try: Micros,
    pub(super) next_warning: Micros,
}

impl Shortages {
    /// A run that waits for two things counts twice.
    pub fn waiting(&self) -> usize {
        self.lines.values().map(|(runs, _)| runs.len()).sum()
    }

    pub fn is_exempt(&self, id: RunId) -> bool {
        self.exempt.contains(&id)
    }

    /// The run is leaving memory. If it was exempt, the next takes its place at once.
    pub fn forget(&mut self, id: RunId) {
        self.leave_lines(id);
        if self.is_exempt(id) {
            self.exempt.retain(|&other| other != id);
            self.next_exemption = 0;
        }
    }

    pub fn line_of(&self, id: RunId) -> Option<Shortage> {
        self.lines.iter().find(|(_, (runs, _))| runs.contains_key(&id)).map(|(&line, _)| line)
    }

    pub fn leave_lines(&mut self, id: RunId) {
        self.lines.values_mut().for_each(|(runs, _)| _ = runs.remove(&id));
    }
}
