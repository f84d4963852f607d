//! How a node passes the time between turns. Waking a thread costs its waker more than handling a message does.

use std::{io, net::SocketAddr, time::Duration};

use tidewater_protocol::{Layout, Micros, NodeId};

use super::Driver;

const LONGEST_SPIN: Micros = 100;

pub struct Rests {
    pub has_spare_cores: bool,
    /// How long rests have lasted lately.
    usual: Micros,
    /// How late this thread wakes from a sleep, as a running median. Virtual machines differ in it severalfold.
    wake_up: Micros,
}

impl Rests {
    /// Each leader on this host needs a core to itself, and two thirds as much again is left for followers and HTTP.
    pub fn new(layout: &Layout, addresses: &[SocketAddr], own: NodeId) -> Rests {
        let host = |node: NodeId| Some(addresses[usize::from(node.0)].ip()).filter(|address| !address.is_loopback());
        let leaders = layout.shards.iter().skip(1).filter(|shard| host(shard.founders[0]) == host(own)).count();
        let cores = std::thread::available_parallelism().map_or(1, usize::from);
        Rests { has_spare_cores: cores >= 8 && 5 * leaders <= 3 * cores, usual: 0, wake_up: 0 }
    }

    /// A busy leader looks for work before it sleeps, for as long as a wake-up takes. Longer would waste more than a
    /// wake-up costs, and shorter would spare few hops one.
    fn spin(&self) -> Micros {
        if self.has_spare_cores && self.usual < 2 * LONGEST_SPIN { self.wake_up } else { 0 }
    }

    fn woke_late_by(&mut self, lateness: Micros) {
        self.wake_up = lateness.clamp(self.wake_up.saturating_sub(1), self.wake_up + 1).min(LONGEST_SPIN);
    }
}

impl Driver<'_> {
    /// Returns at `due` at the latest, with the sockets that are ready.
    pub(super) fn rest_until(&mut self, due: Micros) -> io::Result<()> {
        let (clock, patience) = (self.host.clock, self.node.patience());
        let began = clock.now();
        let left = due.saturating_sub(began);
        if left == 0 {
            return self.host.poller.wait(Duration::ZERO, &mut self.ready);
        } else if left <= patience {
            // Asleep on a plain timer, this thread costs those who send to it no wake-up.
            std::thread::sleep(Duration::from_micros(left));
        }
        let spin = if patience == 0 { self.rests.spin() } else { 0 };
        let mut is_roused = false;
        while !is_roused && clock.now() < due.min(began + spin) {
            is_roused = self.host.poller.peek(&mut self.ready)?;
        }
        if !is_roused {
            let left = due.saturating_sub(clock.now());
            self.host.poller.wait(Duration::from_micros(left), &mut self.ready)?;
            if let Some(lateness) = clock.now().checked_sub(due).filter(|_| left > 0) {
                self.rests.woke_late_by(lateness);
            }
        }
        self.rests.usual = (15 * self.rests.usual + (clock.now() - began).min(4_000)) / 16;
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_busy_leader_spins_for_a_usual_wake_up_however_long_the_odd_one_takes() {
        let mut rests = Rests { has_spare_cores: true, usual: 50, wake_up: 0 };
        [30, 30, 30, 9_000].into_iter().cycle().take(400).for_each(|lateness| rests.woke_late_by(lateness));
        assert!((30..=31).contains(&rests.spin()));

        rests.usual = 1_000;
        assert_eq!(rests.spin(), 0, "a quiet one would spin in vain");
    }
}
