//! A limit on the runs under way, which each chain that comes back moves towards the size that gives the target delay.
//!
//! A new run gets in only when an old one leaves, so a cluster that slows down is at once given less.

use crate::Micros;

/// The share of its error that the size makes up in one round trip. More would overshoot.
const GAIN: f32 = 0.5;
/// About two seconds.
const JUDGED_OVER_TICKS: u32 = 40;

pub struct Window {
    size: f32,
    usual: f32,
    since: Micros,
    /// Their sum over some ticks, and how many.
    sizes: (f32, u32),
}

/// On a host that is busy with other work, a window would otherwise shut.
fn narrowest(usual: f32) -> f32 {
    (usual / 3.0).max(1.0)
}

impl Window {
    /// So many runs are `usual`ly under way.
    pub fn new(size: f32, usual: f32, now: Micros) -> Window {
        Window { size: size.max(narrowest(usual)), usual, since: now, sizes: (0.0, 0) }
    }

    pub fn size(&self) -> usize {
        self.size as usize
    }

    pub fn since(&self) -> Micros {
        self.since
    }

    pub fn adjust(&mut self, delay: Micros, target: Micros, under_way: usize) {
        let error = (target as f32 - delay as f32) / target.max(delay) as f32;
        if error < 0.0 {
            self.size = (self.size + GAIN * error).max(narrowest(self.usual));
        } else if 2 * under_way >= self.size() {
            // The second term is the same in a round trip for every home, and so evens out their shares.
            self.size += GAIN * (error + 1.0 / self.size);
        }
    }

    /// Call it at each tick. Now and then it says whether the window has, on average, been narrower than it would need
    /// to be for the usual load. The margin keeps a home with only a few places from saying so by chance.
    pub fn take_was_narrow(&mut self) -> bool {
        self.sizes = (self.sizes.0 + self.size, self.sizes.1 + 1);
        if self.sizes.1 < JUDGED_OVER_TICKS {
            return false;
        }
        let mean = std::mem::take(&mut self.sizes).0 / JUDGED_OVER_TICKS as f32;
        mean < (self.usual - 2.0).max(1.1)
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
            (0..window.size()).for_each(|_| window.adjust(delay, TARGET, window.size()));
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
        (0..1_000).for_each(|_| window.adjust(1_000, TARGET, 10));
        assert_eq!(window.size(), 100);
    }
}
