//! How a thread passes the time between turns: a busy one polls, and any other sleeps.
//!
//! Waking a thread costs its waker more than handling a message does. The kernel may also wake it onto a core that is in
//! use, where it waits for a whole time slice with cold caches. On a crowded host a thread polls by yielding: it stays in its
//! core's queue, and usually finds work when its turn comes. `journal/light-nodes.md` has the gain.

use std::{hint, io, thread, time::Duration};

use tidewater_protocol::Micros;

use crate::runtime::{clock::Clock, cores::Cores};

const SPIN: Micros = 300;
/// A worker that polls has a core given over to latency, and its replies should not have to wake the thread.
const SPIN_FOR_WORKERS: Micros = 1_000;
const EAGERNESS_FOR_WORKERS: f32 = 4.0;
const POLLS_ON_ITS_OWN_CORE_ABOVE: f32 = 0.2;
const SPIN_IN_A_CROWD: Micros = 200;
const POLLS_IN_A_CROWD_ABOVE: f32 = 0.1;
/// Longer rests mean little work, or that the thread yields to programs which keep the core for whole time slices.
const LONGEST_USUAL_REST_IN_A_CROWD: f32 = 1_500.0;
/// A loop of system calls would slow the thread that shares this core's hardware.
const YIELD_INTERVAL: Micros = 50;
const PAUSES_BETWEEN_LOOKS: usize = 30;
/// A longer turn or rest counts as this long, so that one stall or lull is soon forgotten.
const LONGEST_SAMPLE: Micros = 4_000;
const SAMPLES_AVERAGED: f32 = 64.0;

pub struct Rests {
    polls_above: f32,
    is_in_a_crowd: bool,
    /// Moving averages of how long turns and rests last.
    turn: f32,
    rest: f32,
    turn_began: Option<Micros>,
    /// The time spent looking for work, in all.
    pub spun: Micros,
    pub has_polling_worker: bool,
    /// The thread does not poll while this holds, since other threads need the time.
    pub are_cores_short: bool,
    /// Only the node's own threads want this core, and the thread yields to them as it polls.
    pub has_own_core: bool,
}

impl Rests {
    pub fn new(polls_above: f32) -> Rests {
        Rests {
            polls_above,
            is_in_a_crowd: false,
            turn: 0.0,
            rest: 0.0,
            turn_began: None,
            spun: 0,
            has_polling_worker: false,
            are_cores_short: false,
            has_own_core: false,
        }
    }

    pub fn of(cores: Cores) -> Rests {
        Rests { is_in_a_crowd: cores.polls_in_a_crowd, ..Rests::new(cores.polls_above()) }
    }

    /// Returns when there is work, or at `due`, and gives the time. `wait` waits for work for the given time, and says whether any came.
    pub fn until(
        &mut self,
        due: Micros,
        clock: Clock,
        mut wait: impl FnMut(Duration) -> io::Result<bool>,
    ) -> io::Result<Micros> {
        let (spin, yield_interval, pauses) = match (self.is_in_a_crowd, self.has_polling_worker) {
            (true, _) => (SPIN_IN_A_CROWD, 0, 0),
            (false, true) => (SPIN_FOR_WORKERS, YIELD_INTERVAL, PAUSES_BETWEEN_LOOKS),
            (false, false) => (SPIN, YIELD_INTERVAL, PAUSES_BETWEEN_LOOKS),
        };
        let began = clock.now();
        let (spin_until, mut now, mut is_roused) = (if self.polls() { due.min(began + spin) } else { 0 }, began, false);
        let mut next_yield = began;
        while !is_roused && now < spin_until {
            if now >= next_yield {
                // A thread that was woken onto this core has real work.
                thread::yield_now();
                next_yield = now + yield_interval;
            }
            (0..pauses).for_each(|_| hint::spin_loop());
            is_roused = wait(Duration::ZERO)?;
            now = clock.now();
        }
        self.spun += now - began;
        if !is_roused {
            wait(Duration::from_micros(due.saturating_sub(now)))?;
            now = clock.now();
        }
        self.note_rest(began, now);
        Ok(now)
    }

    /// How long turns have lasted lately.
    pub fn usual_turn(&self) -> Micros {
        self.turn as Micros
    }

    pub fn is_mostly_idle(&self) -> bool {
        self.rest >= self.turn
    }

    fn polls(&self) -> bool {
        let works_for_over = |share: f32| self.turn > share * (self.turn + self.rest);
        match (self.is_in_a_crowd, self.has_own_core) {
            (true, _) => works_for_over(POLLS_IN_A_CROWD_ABOVE) && self.rest < LONGEST_USUAL_REST_IN_A_CROWD,
            (false, true) => works_for_over(POLLS_ON_ITS_OWN_CORE_ABOVE),
            (false, false) => self.is_busy() && !self.are_cores_short,
        }
    }

    fn is_busy(&self) -> bool {
        let eagerness = if self.has_polling_worker { EAGERNESS_FOR_WORKERS } else { 1.0 };
        eagerness * self.turn > self.polls_above * (self.turn + self.rest)
    }

    fn note_rest(&mut self, began: Micros, ended: Micros) {
        let turn = self.turn_began.replace(ended).map_or(0, |turn_began| began - turn_began);
        for (average, sample) in [(&mut self.turn, turn), (&mut self.rest, ended - began)] {
            *average += (sample.min(LONGEST_SAMPLE) as f32 - *average) / SAMPLES_AVERAGED;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_thread_polls_only_while_it_is_mostly_at_work_however_short_its_rests_are() {
        let (mut rests, mut now) = (Rests::new(0.6), 0);
        let mut is_busy_after = |turns, turn, rest| {
            for _ in 0..turns {
                now += turn + rest;
                rests.note_rest(now - rest, now);
            }
            rests.is_busy()
        };
        assert!(is_busy_after(400, 200, 30));
        assert!(is_busy_after(1, 200, 9_000), "one late wake-up is no lull");
        assert!(!is_busy_after(400, 30, 50));
        assert!(!is_busy_after(400, 30, 1_000));
        assert!(!is_busy_after(1, 1_000_000, 0), "one slow turn is no load");
    }

    #[test]
    fn in_a_crowd_a_thread_polls_only_while_it_has_work_and_gets_its_core_back_soon() {
        let polls_after = |(turn, rest): (Micros, Micros)| {
            let mut rests = Rests { is_in_a_crowd: true, ..Rests::new(f32::INFINITY) };
            (1..400).map(|count| count * (turn + rest)).for_each(|now| rests.note_rest(now - rest, now));
            rests.polls()
        };
        assert_eq!([(150, 600), (30, 1_000), (1_000, 3_000)].map(polls_after), [true, false, false]);
    }
}
