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

/// A cursor and its leaps, which together tell the times that a schedule has dealt with.
pub(super) type Past = (WallTime, Leaps);

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Leaps {
    /// The spans of missed times up to the cursor: the latest, and the longest of the others.
    missed: Vec<Span>,
    /// The spans that had been dealt with when the cursor went back, in order.
    used: Vec<Span>,
    /// The least by which a leader's wall clock has been ahead of the shard's age, since the cursor last came up to one.
    least_lead: Option<i64>,
    /// The ends of the spans that were opened again when the cursor went back, in order.
    reopened_ends: Vec<WallTime>,
}

impl Leaps {
    pub fn is_empty(&self) -> bool {
        *self == Leaps::default()
    }

    pub fn note_missed(&mut self, span: Span) {
        self.missed.push(span);
        if self.missed.len() > MOST_SPANS {
            // The span of a leap must outlast the many short ones that a full queue adds.
            let length = |&index: &usize| self.missed[index].1.saturating_sub(self.missed[index].0);
            self.missed.remove((0..MOST_SPANS).min_by_key(length).expect("there are several spans"));
        }
    }

    /// No clock that goes back will then open the times up to this one.
    pub fn forget_missed_through(&mut self, time: WallTime) {
        self.missed.retain(|&(_, end)| end > time);
        self.missed.iter_mut().for_each(|(after, _)| *after = time.max(*after));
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

    /// Once the clock is beyond a span that was opened again, gives the time up to which that is closed again.
    /// The clock that went back may have been the wrong one, and the times between are then not to be made up for.
    pub fn close_again(&mut self, now: WallTime) -> Option<WallTime> {
        let (end, horizon) = (*self.reopened_ends.iter().rfind(|&&end| end <= now)?, now.saturating_sub(GRACE));
        self.reopened_ends.retain(|&end| end > horizon);
        Some(end.min(horizon))
    }

    /// Says whether the `cursor` may go back to `now`, which it may if any time since then was missed. Those times are open
    /// again, and all others up to the cursor are used.
    pub fn go_back(&mut self, cursor: WallTime, now: WallTime) -> bool {
        let mut reopened = Vec::from_iter(self.missed.iter().copied().filter(|&(after, end)| after.max(now) < end));
        reopened.sort_unstable();
        if reopened.is_empty() {
            return false;
        }
        // A clock that is set right may land between two spans, and must close the earlier one.
        self.reopened_ends.extend(reopened.iter().map(|&(_, end)| end));
        self.reopened_ends.sort_unstable();
        self.reopened_ends.dedup();
        while self.reopened_ends.len() > MOST_SPANS {
            let between = |&second: &usize| self.reopened_ends[second] - self.reopened_ends[second - 1];
            let second = (1..self.reopened_ends.len()).min_by_key(between).expect("there are several ends");
            self.reopened_ends.remove(second - 1);
        }
        let mut from = now;
        for (after, end) in reopened.into_iter().chain([(cursor, cursor)]) {
            self.used.extend((from < after).then_some((from, after)));
            from = from.max(end);
        }
        self.missed.retain(|&(after, _)| after < now);
        self.missed.iter_mut().for_each(|(_, end)| *end = now.min(*end));
        self.used.sort_unstable();
        self.used.dedup_by(|next, span| {
            let touches = next.0 <= span.1;
            span.1 = if touches { span.1.max(next.1) } else { span.1 };
            touches
        });
        while self.used.len() > MOST_SPANS {
            let between = |&second: &usize| self.used[second].0 - self.used[second - 1].1;
            let second = (1..self.used.len()).min_by_key(between).expect("there are several spans");
            self.used[second - 1].1 = self.used.remove(second).1;
        }
        true
    }

    /// The end of a used span that has this time.
    pub fn end_of_used(&self, time: WallTime) -> Option<WallTime> {
        self.used.iter().find(|&&(after, end)| after < time && time <= end).map(|&(_, end)| end)
    }
}
