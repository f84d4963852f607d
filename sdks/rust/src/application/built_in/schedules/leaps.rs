//! What a schedule remembers so that it can follow a wall clock back.
//!
//! A clock that leaps ahead looks like the end of an outage, and the times between count as missed. If the clock then comes
//! back among them, they are still to come. Only the times that were dealt with under the wrong clock are not.

use serde::{Deserialize, Serialize};

use crate::WallTime;

const MOST_SPANS: usize = 8;

/// The times after the first, up to the second.
type Span = (WallTime, WallTime);

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Leaps {
    /// The latest spans of missed times.
    missed: Vec<Span>,
    /// The spans that had been dealt with when the cursor went back, in order.
    used: Vec<Span>,
}

impl Leaps {
    pub fn is_empty(&self) -> bool {
        *self == Leaps::default()
    }

    pub fn note_missed(&mut self, span: Span) {
        self.missed.push(span);
        self.missed.drain(..self.missed.len().saturating_sub(MOST_SPANS));
    }

    /// Says whether the `cursor` may go back to `now`, and if so takes note.
    pub fn go_back(&mut self, cursor: WallTime, now: WallTime) -> bool {
        let Some(&(_, end)) = self.missed.iter().find(|&&(after, end)| (after..end).contains(&now)) else {
            return false;
        };
        self.missed.retain(|&(_, end)| end <= now);
        self.used.push((end, cursor));
        self.used.sort_unstable();
        let between = |&second: &usize| self.used[second].0.saturating_sub(self.used[second - 1].1);
        if let Some(second) = (1..self.used.len()).min_by_key(between).filter(|_| self.used.len() > MOST_SPANS) {
            let (_, end) = self.used.remove(second);
            self.used[second - 1].1 = end.max(self.used[second - 1].1);
        }
        true
    }

    /// The end of a used span that has this time.
    pub fn end_of_used(&self, time: WallTime) -> Option<WallTime> {
        self.used.iter().find(|&&(after, end)| after < time && time <= end).map(|&(_, end)| end)
    }
}
