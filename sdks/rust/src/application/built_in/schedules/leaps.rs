//! What a schedule remembers so that it can follow a wall clock back.
//!
//! A clock that leaps ahead looks like the end of an outage, and the times between count as missed. If the clock then comes
//! back among them, they are still to come. Only the times that were dealt with under the wrong clock are not.
//!
//! The same goes for the times that a `put`, `pause` or `resume` by such a clock has passed over. The shard's age, which no
//! wall clock moves, tells those from the times of a real pause.

use serde::{Deserialize, Serialize};

use super::rules::GRACE;
use crate::{Micros, SECOND, WallTime};

const MOST_SPANS: usize = 8;

/// The times after the first, up to the second.
pub(super) type Span = (WallTime, WallTime);

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Leaps {
    /// The latest spans of missed times.
    missed: Vec<Span>,
    /// The spans that had been dealt with when the cursor went back, in order.
    used: Vec<Span>,
    /// The least by which a leader's wall clock has been ahead of the shard's age, since the cursor last came up to one.
    least_lead: Option<i64>,
    /// The end of the span that the cursor has gone back into.
    reopened_through: Option<WallTime>,
}

impl Leaps {
    pub fn is_empty(&self) -> bool {
        *self == Leaps::default()
    }

    pub fn note_missed(&mut self, span: Span) {
        self.missed.push(span);
        self.missed.drain(..self.missed.len().saturating_sub(MOST_SPANS));
    }

    pub fn note_clock(&mut self, now: WallTime, age: Micros) {
        let lead = now.wrapping_sub(age) as i64;
        // Jitter must not have the row written at every step.
        if self.least_lead.is_none_or(|least| lead < least - SECOND as i64) {
            self.least_lead = Some(lead);
        }
    }

    /// For a clock that the cursor has just come up to. The age stands still in an outage, so an older lead would make every
    /// later pause look like a leap.
    pub fn follow_clock(&mut self, now: WallTime, age: Micros) {
        self.least_lead = None;
        self.note_clock(now, age);
    }

    /// Of a span that a change passes over, keeps the part that has not come yet by the clock with the least lead.
    pub fn note_passed_over(&mut self, (after, end): Span, age: Micros) {
        let after = self.least_lead.map_or(end, |lead| age.saturating_add_signed(lead)).max(after);
        if after + GRACE < end {
            self.note_missed((after, end));
        }
    }

    /// Once the clock is beyond the span that the cursor went back into, gives the time up to which that is closed again.
    /// The clock that went back may have been the wrong one, and the times between are then not to be made up for.
    pub fn close_again(&mut self, now: WallTime) -> Option<WallTime> {
        let (end, horizon) = (self.reopened_through.filter(|&end| end <= now)?, now.saturating_sub(GRACE));
        self.reopened_through.take_if(|_| end <= horizon);
        Some(end.min(horizon))
    }

    /// Says whether the `cursor` may go back to `now`, and if so takes note.
    pub fn go_back(&mut self, cursor: WallTime, now: WallTime) -> bool {
        let Some(&(_, end)) = self.missed.iter().find(|&&(after, end)| (after..end).contains(&now)) else {
            return false;
        };
        self.missed.retain(|&(_, end)| end <= now);
        self.reopened_through = Some(end);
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
