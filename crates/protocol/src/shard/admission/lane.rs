//! The runs that share a fate: those bound for one slow shard, or all the rest.

use super::{
    delay::{Delay, Trip},
    window::Window,
};
use crate::{Micros, SECOND};

/// A window that has turned nobody away for this long is given up. It outlasts the pause before a client's retry.
const WINDOW_LINGERS: Micros = 2 * SECOND;
const SUSPICION_LINGERS: Micros = SECOND;

#[derive(Default)]
pub struct Lane {
    pub under_way: usize,
    /// Its shard sends nothing back.
    pub is_stopped: bool,
    delay: Delay,
    /// The runs that it has under way while all is well, as a running mean.
    usual: f32,
    /// Only in an overload.
    window: Option<Window>,
    last_full: Micros,
    last_suspected: Micros,
}

impl Lane {
    /// A lane for this `share` of the runs, which has that share of the window too.
    pub fn split_off(&self, share: f32, now: Micros) -> Lane {
        let usual = share * self.usual;
        let window = self.window.as_ref().map(|window| Window::new(share * window.size() as f32, usual, now));
        Lane { usual, window, last_full: now, ..Lane::default() }
    }

    pub fn limit(&self, widest: usize) -> usize {
        self.window.as_ref().map_or(widest, Window::size)
    }

    pub fn has_window(&self) -> bool {
        self.window.is_some()
    }

    pub fn late_after(&self, target: Micros) -> Micros {
        self.delay.late_after(target)
    }

    pub fn was_full(&mut self, now: Micros) {
        self.last_full = now;
    }

    pub fn suspect(&mut self, now: Micros) {
        self.last_suspected = now;
    }

    pub fn is_retired(&self, now: Micros) -> bool {
        !self.is_stopped && !self.has_window() && now - self.last_suspected > SUSPICION_LINGERS
    }

    pub fn chain_returned(&mut self, trip: Trip, target: Micros) {
        if let Some(window) = &mut self.window {
            // Those that left before there was a window say nothing about its size.
            if trip.sent < window.since() {
                return;
            }
            window.adjust(trip.delay, self.delay.late_after(target), self.under_way);
        }
        self.delay.add(trip.delay);
    }

    /// Unless it `may_learn`, no delay is put down to distance while there is a window.
    pub fn review(&mut self, is_surge: bool, may_learn: bool, target: Micros, now: Micros) {
        self.window.take_if(|_| now - self.last_full > WINDOW_LINGERS);
        let is_narrow = self.window.as_mut().is_some_and(Window::take_was_narrow);
        // Chains that are late with so few under way are late for some other reason than a queue.
        if is_narrow && may_learn {
            self.delay.take_for_distance();
        }
        let round = self.delay.end_round(self.under_way, target);
        let Some(round) = round.filter(|_| !self.has_window()) else { return };
        if self.delay.is_overload(round, is_surge, target, now) {
            // By Little's law, this many would have come back in the target's time.
            let size = self.under_way as f32 * target as f32 / round.typical as f32;
            (self.window, self.last_full) = (Some(Window::new(size, self.usual, now)), now);
            self.delay = Delay::default();
        } else if round.typical <= self.delay.late_after(target) {
            self.usual += (self.under_way as f32 - self.usual) / 16.0;
        }
    }
}
