//! How a thread passes the time between turns. Waking a thread costs its waker more than handling a message does.

use std::{io, thread, time::Duration};

use tidewater_protocol::Micros;

use crate::runtime::clock::Clock;

const LONGEST_SPIN: Micros = 100;

pub struct Rests {
    has_spare_cores: bool,
    /// How long rests have lasted lately.
    usual: Micros,
    /// How late this thread wakes from a sleep, as a running median. Virtual machines differ in it severalfold.
    wake_up: Micros,
    /// The time spent looking for work, in all.
    pub spun: Micros,
}

impl Rests {
    pub fn new(has_spare_cores: bool) -> Rests {
        Rests { has_spare_cores, usual: 0, wake_up: 0, spun: 0 }
    }

    /// Returns when there is work, or at `due`. `wait` waits for work for the given time, and says whether any came.
    pub fn until(
        &mut self,
        due: Micros,
        clock: Clock,
        mut wait: impl FnMut(Duration) -> io::Result<bool>,
    ) -> io::Result<()> {
        let began = clock.now();
        if due <= began {
            return wait(Duration::ZERO).map(drop);
        }
        let mut is_roused = false;
        while !is_roused && clock.now() < due.min(began + self.spin()) {
            // A thread that was woken onto this core has real work.
            thread::yield_now();
            is_roused = wait(Duration::ZERO)?;
        }
        let now = clock.now();
        self.spun += now - began;
        if !is_roused {
            let left = due.saturating_sub(now);
            wait(Duration::from_micros(left))?;
            if let Some(lateness) = clock.now().checked_sub(due).filter(|_| left > 0) {
                self.woke_late_by(lateness);
            }
        }
        self.usual = (15 * self.usual + (clock.now() - began).min(4_000)) / 16;
        Ok(())
    }

    /// A busy thread looks for work before it sleeps, for as long as a wake-up takes. Longer would waste more than a
    /// wake-up costs, and shorter would spare few hops one.
    fn spin(&self) -> Micros {
        if self.has_spare_cores && self.usual < 2 * LONGEST_SPIN { self.wake_up } else { 0 }
    }

    fn woke_late_by(&mut self, lateness: Micros) {
        self.wake_up = lateness.clamp(self.wake_up.saturating_sub(1), self.wake_up + 1).min(LONGEST_SPIN);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_busy_thread_spins_for_a_usual_wake_up_however_long_the_odd_one_takes() {
        let mut rests = Rests { has_spare_cores: true, usual: 50, wake_up: 0, spun: 0 };
        [30, 30, 30, 9_000].into_iter().cycle().take(400).for_each(|lateness| rests.woke_late_by(lateness));
        assert!((30..=31).contains(&rests.spin()));

        rests.usual = 1_000;
        assert_eq!(rests.spin(), 0, "a quiet one would spin in vain");
    }
}
