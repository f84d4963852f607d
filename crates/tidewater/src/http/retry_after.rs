//! When a refused client should come back.
//!
//! If all came back after a second, a backlog of half a million would be half a million requests a second. Refusing
//! those takes the processor from the admitted, so the backlog would only grow. Instead each thread books its refused
//! clients into the first second that has room.

use std::{cell::Cell, time::Instant};

/// A thread refuses so many in about a tenth of a second, and would be busy with as many workflows.
const BOOKED_A_SECOND: u32 = 2_500;
/// In seconds. A home remembers for about this long who has been trying.
const LONGEST: usize = 10;

thread_local! {
    static CALENDAR: Cell<Calendar> = Cell::new(Calendar::new(Instant::now()));
}

/// Books one more client, and gives its pause in seconds.
pub fn book() -> u32 {
    let mut calendar = CALENDAR.get();
    let pause = calendar.book(Instant::now());
    CALENDAR.set(calendar);
    pause
}

#[derive(Clone, Copy)]
struct Calendar {
    opened: Instant,
    second: u64,
    /// How many are due in each of the seconds after this one.
    due: [u32; LONGEST],
}

impl Calendar {
    fn new(now: Instant) -> Calendar {
        Calendar { opened: now, second: 0, due: [0; LONGEST] }
    }

    fn book(&mut self, now: Instant) -> u32 {
        let second = (now - self.opened).as_secs();
        let passed = (second - std::mem::replace(&mut self.second, second)).min(LONGEST as u64) as usize;
        self.due.rotate_left(passed);
        self.due[LONGEST - passed..].fill(0);
        // When all are full, the emptiest is overbooked.
        let emptiest = (0..LONGEST).min_by_key(|&ahead| self.due[ahead] / BOOKED_A_SECOND).expect("there are seconds");
        self.due[emptiest] += 1;
        emptiest as u32 + 1
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    #[test]
    fn a_few_come_back_in_a_second_and_a_crowd_is_spread_out_until_it_has_gone() {
        let start = Instant::now();
        let mut calendar = Calendar::new(start);
        let mut longest_pause = |clients: u32, after| {
            (0..clients).map(|_| calendar.book(start + Duration::from_secs(after))).max().expect("some came")
        };

        assert_eq!(longest_pause(BOOKED_A_SECOND, 0), 1);
        assert_eq!(longest_pause(3 * BOOKED_A_SECOND, 0), 4);
        assert_eq!(longest_pause(1, 2), 3);
        assert_eq!(longest_pause(100 * BOOKED_A_SECOND, 2), 10);
        assert_eq!(longest_pause(1, 12), 1);
    }
}
