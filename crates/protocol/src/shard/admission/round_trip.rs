//! How quick the network is at its best, going by heartbeats. Queues only add to that, so load does not change it.

use crate::Micros;

#[derive(Default)]
pub struct RoundTrip {
    quickest: Option<Micros>,
    /// When the heartbeats that nobody has answered yet were sent.
    probed: Option<Micros>,
}

impl RoundTrip {
    pub fn sent_heartbeat(&mut self, now: Micros) {
        self.probed = Some(now);
    }

    pub fn heartbeat_answered(&mut self, now: Micros) {
        if let Some(took) = self.probed.take().map(|probed| now - probed) {
            // A late answer to the heartbeat before can look instant, so each counts for a quarter only.
            self.quickest = Some(self.quickest.map_or(took, |quickest| quickest.min((3 * quickest + took) / 4)));
        }
    }

    pub fn quickest(&self) -> Micros {
        self.quickest.unwrap_or(0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn after(times: impl IntoIterator<Item = Micros>) -> Micros {
        let mut round_trip = RoundTrip::default();
        for time in times {
            round_trip.sent_heartbeat(0);
            round_trip.heartbeat_answered(time);
        }
        round_trip.quickest()
    }

    #[test]
    fn neither_a_slow_start_nor_a_long_overload_makes_a_fast_network_look_slow() {
        assert_eq!(after([9_000].into_iter().chain([50; 40]).chain([9_000; 1_000])), 50);
    }

    #[test]
    fn one_answer_that_looks_instant_does_not_make_a_slow_network_look_fast() {
        assert!(after([2_000, 2_000, 0, 2_000]) >= 1_500);
    }
}
