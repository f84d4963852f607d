//! Whether the WAL takes so little that compressing it is next to free.
//!
//! Every commit waits for the compression, so a node that logs much pays for it only if its disk needs that.
//! `journal/loop.md` has the cost.

use tidewater_protocol::{MILLISECOND, Micros};

const WINDOW: Micros = 100 * MILLISECOND;
/// That is 32 MiB a second, which LZ4 compresses in about a twelfth of that time.
const MOST_BYTES_IN_A_WINDOW: usize = (32 << 20) / 10;

#[derive(Default)]
pub struct LogRate {
    window: u64,
    /// Of that window, and of the one before.
    bytes: [usize; 2],
}

impl LogRate {
    /// Counts a flush, and says whether little was logged before it.
    pub fn is_low_before(&mut self, now: Micros, flush_bytes: usize) -> bool {
        match now / WINDOW - std::mem::replace(&mut self.window, now / WINDOW) {
            0 => {}
            1 => self.bytes = [0, self.bytes[0]],
            _ => self.bytes = [0, 0],
        }
        let is_low = self.bytes[0].max(self.bytes[1]) <= MOST_BYTES_IN_A_WINDOW;
        self.bytes[0] += flush_bytes;
        is_low
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_lone_large_flush_and_a_light_load_are_compressed_and_a_heavy_load_is_not() {
        let mut rate = LogRate::default();
        assert!(rate.is_low_before(0, 4 << 20));
        let mut second_of = |second: u64, bytes| -> Vec<_> {
            (0..1_000).map(|it| rate.is_low_before((1_000 * second + it) * MILLISECOND, bytes)).collect()
        };
        assert!(!second_of(1, 4_000).contains(&false));
        assert!(!second_of(2, 40_000)[100..].contains(&true));
        assert!(!second_of(3, 4_000)[200..].contains(&false));
    }
}
