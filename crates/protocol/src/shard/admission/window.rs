//! A limit on the work that is under way. It shrinks while most chains come back late, and grows again while most do not.

use std::cmp::Ordering;

use crate::{MILLISECOND, Micros, Settings};

/// With an 8 ms flush. The widest rides out a hiccup of a tenth of a second at full speed.
const NARROWEST: usize = 128;
const WIDEST: usize = 4_096;

/// The longest that a chain may spend outside flushes. Any more, and it would be sent again before it counted as late.
pub const MOST_ALLOWANCE: Micros = 180 * MILLISECOND;

/// How long a refused client tries to earn a place beyond the window. It can earn a thousand.
const WAIT_FOR_A_PLACE: Micros = 16 * MILLISECOND;
const LONGEST_COUNTED_WAIT: Micros = 16_000 * MILLISECOND;

pub struct Window {
    size: usize,
    /// Chains that came back since the last tick.
    in_time: usize,
    late: usize,
}

impl Default for Window {
    fn default() -> Window {
        Window { size: WIDEST, in_time: 0, late: 0 }
    }
}

/// The flushes that a chain waits for, one after another.
fn flush_time(settings: &Settings) -> Micros {
    settings.flush * if settings.speculate { 1 } else { 10 }
}

/// How much of a chain's time counts against its allowance.
pub fn spent_of(took: Micros, settings: &Settings) -> Micros {
    took.saturating_sub(2 * flush_time(settings))
}

pub fn is_late_on_any_network(took: Micros, settings: &Settings) -> bool {
    spent_of(took, settings) > MOST_ALLOWANCE
}

impl Window {
    pub fn half_open() -> Window {
        Window { size: WIDEST / 2, ..Window::default() }
    }

    pub fn chain_returned(&mut self, is_late: bool) {
        *if is_late { &mut self.late } else { &mut self.in_time } += 1;
    }

    pub fn tick(&mut self) {
        let size = match self.late.cmp(&self.in_time) {
            Ordering::Greater => self.size - self.size / 6,
            Ordering::Less => self.size + self.size / 10,
            Ordering::Equal => self.size,
        };
        *self = Window { size: size.clamp(NARROWEST, WIDEST), ..Window::default() };
    }

    pub fn is_narrowest(&self) -> bool {
        self.size == NARROWEST
    }

    pub fn is_widest(&self) -> bool {
        self.size == WIDEST
    }

    /// For a client that has been trying for `waited`. Those who have waited longest fill the window past its size,
    /// which keeps newcomers out until their own turn comes.
    pub fn is_full_after(&self, waited: Micros, under_way: usize, settings: &Settings) -> bool {
        let earned = (waited.min(LONGEST_COUNTED_WAIT) / WAIT_FOR_A_PLACE) as usize;
        let scale = (flush_time(settings) / (8 * MILLISECOND)).max(1);
        under_way >= (self.size + earned) * scale as usize
    }
}
