//! Shortens the kernel's queue of new connections while clients wait too long in it.
//!
//! A client of HTTP/1.1 that times out closes its connection, and opens another. Once the queue is longer than that timeout,
//! every connection is accepted after its client has left, and the queue never empties. Beyond a short queue the kernel drops
//! each SYN, which costs the node nothing, and those who get in are answered in time.

use std::time::{Duration, Instant};

use crate::net::socket::BACKLOG;

const SAMPLE_EVERY: Duration = Duration::from_secs(1);
/// The wait in a shortened queue. Up to twice as much is left alone.
const TARGET: Duration = Duration::from_millis(250);
const LEAST_LENGTH: i32 = 64;

pub struct AcceptQueue {
    length: i32,
    sampled: Instant,
    /// Connections since then.
    accepted: usize,
    was_late: bool,
}

/// What is known as a connection is accepted.
pub struct Sample {
    pub waited: Duration,
    /// How many connections have shown credentials since the last sample.
    pub authenticated: usize,
}

impl AcceptQueue {
    pub fn new(now: Instant) -> AcceptQueue {
        AcceptQueue { length: BACKLOG, sampled: now, accepted: 0, was_late: false }
    }

    /// Counts one connection. Now and then it gives the length that the queue should have.
    pub fn note_accepted(&mut self, now: Instant, sample: impl FnOnce() -> Sample) -> Option<i32> {
        self.accepted += 1;
        let span = Some(now - self.sampled).filter(|&span| span >= SAMPLE_EVERY)?;
        let (Sample { waited, authenticated }, accepted) = (sample(), std::mem::take(&mut self.accepted));
        // A pause says nothing of the rate. And in a flood of strangers, a client's place in the queue is its way in.
        let is_telling = span < 2 * SAMPLE_EVERY && 2 * authenticated > accepted;
        let is_late = is_telling && waited > 2 * TARGET;
        if !is_telling {
            self.length = BACKLOG;
        } else if is_late && self.was_late {
            self.length = (accepted as f32 * TARGET.div_duration_f32(span)) as i32;
        } else if waited < TARGET / 2 {
            self.length *= 2;
        }
        (self.length, self.sampled, self.was_late) = (self.length.clamp(LEAST_LENGTH, BACKLOG), now, is_late);
        Some(self.length)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// 1,000 connections are accepted in each second, after these waits in milliseconds. Gives the length after each second.
    fn lengths(authenticated: usize, waits: &[u64]) -> Vec<i32> {
        let began = Instant::now();
        let mut queue = AcceptQueue::new(began);
        let accept = |number: usize| {
            let sample = || Sample { waited: Duration::from_millis(waits[number / 1_000]), authenticated };
            queue.note_accepted(began + Duration::from_millis(number as u64 + 1), sample)
        };
        (0..1_000 * waits.len()).filter_map(accept).collect()
    }

    #[test]
    fn a_standing_accept_queue_is_cut_to_a_quarter_of_a_second_and_grows_back_afterwards() {
        assert_eq!(lengths(1_000, &[4_000, 4_000, 250, 0, 0]), [BACKLOG, 250, 250, 500, 1_000]);
    }

    #[test]
    fn neither_a_burst_nor_a_flood_of_strangers_shortens_the_accept_queue() {
        assert_eq!(lengths(1_000, &[0, 900, 0, 900]), [BACKLOG; 4]);
        assert_eq!(lengths(100, &[4_000; 4]), [BACKLOG; 4]);
    }
}
