//! When a refused client should come back.
//!
//! If all came back after a second, a backlog of half a million would be half a million requests a second. Refusing
//! those takes the processor from the admitted, so the backlog would only grow. Instead each thread books its refused
//! clients into the first second that has room. In an overload that is for half as many as it could afford to refuse again.

use std::{cell::Cell, time::Instant};

use tidewater_node::affordable_refusals;

/// Until refusals have used up the thread's budget. After an outage alone there may be room for all, so they are not kept away.
const BOOKED_A_SECOND: u32 = 2_500;
/// In seconds. A home remembers for about this long who has been trying.
const LONGEST: usize = 10;

thread_local! {
    static CALENDAR: Cell<Calendar> = Cell::new(Calendar::new(Instant::now()));
}

/// Books one more client, and gives its pause in seconds.
pub fn book() -> u32 {
    let mut calendar = CALENDAR.get();
    let pause = calendar.book(Instant::now(), room());
    CALENDAR.set(calendar);
    pause
}

fn room() -> u32 {
    affordable_refusals().map_or(BOOKED_A_SECOND, |refusals| (refusals / 2).max(1))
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

    fn book(&mut self, now: Instant, room: u32) -> u32 {
        let second = (now - self.opened).as_secs();
        let passed = (second - std::mem::replace(&mut self.second, second)).min(LONGEST as u64) as usize;
        self.due.rotate_left(passed);
        self.due[LONGEST - passed..].fill(0);
        // When all are full, the emptiest is overbooked.
        let emptiest = (0..LONGEST).min_by_key(|&ahead| self.due[ahead] / room).expect("there are seconds");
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
            (0..clients)
                .map(|_| calendar.book(start + Duration::from_secs(after), BOOKED_A_SECOND))
                .max()
                .expect("some came")
        };

        assert_eq!(longest_pause(BOOKED_A_SECOND, 0), 1);
        assert_eq!(longest_pause(3 * BOOKED_A_SECOND, 0), 4);
        assert_eq!(longest_pause(1, 2), 3);
        assert_eq!(longest_pause(100 * BOOKED_A_SECOND, 2), 10);
        assert_eq!(longest_pause(1, 12), 1);
    }

    /// A thread can serve 2,200 a second, and a refusal costs it a tenth of that. Gives when it last refused anyone.
    fn seconds_to_work_off(backlog: u32, usual_load: u32) -> usize {
        // Half of what a sixteenth of its time pays for.
        const ROOM: u32 = 2_200 * 10 / 16 / 2;
        let (start, mut last_refusal) = (Instant::now(), 0);
        let (mut calendar, mut coming) = (Calendar::new(start), [usual_load; 300 + LONGEST]);
        coming[..3].iter_mut().for_each(|clients| *clients += backlog / 3);
        for second in 0..300 {
            let refused = (coming[second].saturating_sub(2_200) * 10 / 9).min(coming[second]);
            for _ in 0..refused {
                coming[second + calendar.book(start + Duration::from_secs(second as u64), ROOM) as usize] += 1;
                last_refusal = second;
            }
        }
        last_refusal
    }

    /// If refusals were free, it would take 25 s.
    #[test]
    fn a_backlog_is_worked_off_at_seven_eighths_of_the_capacity() {
        let seconds = seconds_to_work_off(6_900, 1_925);
        assert!(seconds < 50, "it still refused after {seconds} s");
    }

    #[test]
    fn a_long_outage_that_saturates_nothing_keeps_nobody_away_for_long() {
        let start = Instant::now();
        let mut calendar = Calendar::new(start);
        let book = |millis| calendar.book(start + Duration::from_millis(millis), room());
        assert_eq!((0..20_000).map(book).max(), Some(1));
    }
}
