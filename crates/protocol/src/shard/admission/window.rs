//! A limit on the runs under way, which each chain that comes back moves towards the size that gives the target delay.
//!
//! A new run gets in only when an old one leaves, so a cluster that slows down is at once given less.

use crate::Micros;

/// The share of its error that the size makes up in one round trip. More would overshoot.
const GAIN: f32 = 0.5;

pub struct Window {
    size: f32,
    usual: f32,
    since: Micros,
    /// The last time that it was well above its narrowest.
    last_wider: Micros,
}

/// On a host that is busy with other work, a window would otherwise shut.
fn narrowest(usual: f32) -> f32 {
    (usual / 3.0).max(1.0)
}

impl Window {
    /// So many runs are `usual`ly under way.
    pub fn new(size: f32, usual: f32, now: Micros) -> Window {
        Window { size: size.max(narrowest(usual)), usual, since: now, last_wider: now }
    }

    pub fn size(&self) -> usize {
        self.size as usize
    }

    pub fn since(&self) -> Micros {
        self.since
    }

    pub fn adjust(&mut self, delay: Micros, target: Micros, under_way: usize, now: Micros) {
        let error = (target as f32 - delay as f32) / target.max(delay) as f32;
        if error < 0.0 {
            self.size = (self.size + GAIN * error).max(narrowest(self.usual));
        } else if 2 * under_way >= self.size() {
            // The second term is the same in a round trip for every home, and so evens out their shares.
            self.size += GAIN * (error + 1.0 / self.size);
        }
        // One prompt chain is enough to lift a window from one place.
        self.last_wider = if self.size >= (self.usual * 2.0 / 3.0).max(1.5) { now } else { self.last_wider };
    }

    /// Whether it has been about as narrow as it can be for that long. If so, the time starts again.
    pub fn stays_narrowest_for(&mut self, span: Micros, now: Micros) -> bool {
        let is_so = now - self.last_wider >= span;
        self.last_wider = if is_so { now } else { self.last_wider };
        is_so
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const TARGET: Micros = 26_000;

    /// A round trip through a server that does one run a millisecond, and is 10 ms away.
    fn round_trip(windows: &mut [Window]) -> Micros {
        let delay = (1_000 * windows.iter().map(Window::size).sum::<usize>() as Micros).max(10_000);
        for window in windows {
            (0..window.size()).for_each(|_| window.adjust(delay, TARGET, window.size(), 0));
        }
        delay
    }

    #[test]
    fn homes_that_start_far_apart_come_to_share_a_server_evenly_at_about_the_target_delay() {
        let mut windows = [Window::new(1.0, 0.0, 0), Window::new(500.0, 0.0, 0)];
        (0..200).for_each(|_| _ = round_trip(&mut windows));
        assert!((20_000..32_000).contains(&round_trip(&mut windows)));
        assert!(windows[0].size().abs_diff(windows[1].size()) <= 4);
    }

    #[test]
    fn a_window_that_is_hardly_used_does_not_grow() {
        let mut window = Window::new(100.0, 0.0, 0);
        (0..1_000).for_each(|_| window.adjust(1_000, TARGET, 10, 0));
        assert_eq!(window.size(), 100);
    }
}
