//! Which flushes are compressed although the disk keeps up: large ones, while the node logs little.
//!
//! Every commit waits for the compression, and LZ4 costs more than all the rest of a flush. `journal/turns.md` has the cost.

use tidewater_protocol::{MILLISECOND, Micros};

const WINDOW: Micros = 100 * MILLISECOND;
/// That is 32 MiB a second, which LZ4 compresses in about a twelfth of that time.
const MOST_BYTES_IN_A_WINDOW: usize = (32 << 20) / 10;
/// A larger flush goes to a thread of the WAL's pool anyway.
const MOST_BYTES_OF_A_SMALL_FLUSH: usize = 256 << 10;

#[derive(Default)]
pub struct LogRate {
    window: u64,
    /// Of that window, and of the one before.
    bytes: [usize; 2],
}

impl LogRate {
    /// Counts the flush too.
    pub fn is_worth_compressing(&mut self, now: Micros, flush_bytes: usize) -> bool {
        self.is_low_before(now, flush_bytes) && flush_bytes > MOST_BYTES_OF_A_SMALL_FLUSH
    }

    fn is_low_before(&mut self, now: Micros, flush_bytes: usize) -> bool {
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
    fn only_large_flushes_under_a_light_load_are_compressed() {
        let mut rate = LogRate::default();
        assert!(rate.is_worth_compressing(0, 4 << 20));
        let mut second_of = |second: u64, flushes: u64, bytes| -> Vec<_> {
            let time_of = |flush| (1_000 * second + flush * 1_000 / flushes) * MILLISECOND;
            (0..flushes).map(|flush| rate.is_worth_compressing(time_of(flush), bytes)).collect()
        };
        assert!(!second_of(1, 10, 400_000).contains(&false));
        assert!(!second_of(2, 100, 400_000)[10..].contains(&true));
        assert!(!second_of(3, 10, 400_000)[2..].contains(&false));
        assert!(!second_of(4, 1_000, 4_000).contains(&true));
    }
}
