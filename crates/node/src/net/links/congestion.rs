//! How long work waits to share a write: delay-based congestion control, for packets instead of bytes.
//!
//! Among many nodes, few messages are for the same peer in the same turn, so nearly each is a packet. A network that runs
//! out of packets queues them, and there they can no longer be joined. So a round trip beyond the least counts as
//! queueing, as in TCP Vegas, and widens the gap between a link's writes.

use tidewater_protocol::{MILLISECOND, Micros, SECOND};

/// Probes wait for other writes and for turns, so this much says nothing of the network.
const NOISE: Micros = 3 * MILLISECOND;
/// With every link at its widest gap, a node still writes this often. So a node with few peers holds next to nothing back.
const WIDEST_GAP_FOR_EACH_LINK: Micros = 150;
/// A longer wait is a stall, which fewer writes would not have prevented.
const LONGEST_SAMPLE: Micros = 20 * MILLISECOND;
/// A link that has not been probed for this long carries next to nothing.
pub const FORGOTTEN_AFTER: Micros = SECOND;

#[derive(Default)]
pub struct Congestion {
    least_round_trip: Option<Micros>,
    /// A moving average.
    queueing: Micros,
    expires: Micros,
}

impl Congestion {
    pub fn note_round_trip(&mut self, now: Micros, took: Micros) {
        let least = self.least_round_trip.map_or(took, |least| least.min(took));
        let queueing = (took - least).min(LONGEST_SAMPLE);
        // It creeps up, since a route may have become longer for good.
        self.least_round_trip = Some(least + queueing / 512);
        self.queueing = (3 * self.queueing_at(now) + queueing) / 4;
        self.expires = now + FORGOTTEN_AFTER;
    }

    fn queueing_at(&self, now: Micros) -> Micros {
        if now < self.expires { self.queueing } else { 0 }
    }

    /// For a node with this many links.
    pub fn gap(&self, now: Micros, links: usize) -> Micros {
        (2 * self.queueing_at(now).saturating_sub(NOISE)).min(links as u64 * WIDEST_GAP_FOR_EACH_LINK)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn after(round_trips: impl IntoIterator<Item = Micros>) -> Congestion {
        let mut congestion = Congestion::default();
        round_trips.into_iter().for_each(|took| congestion.note_round_trip(0, took));
        congestion
    }

    #[test]
    fn distance_alone_holds_no_work_back() {
        assert_eq!(after([80_000, 82_000].repeat(50)).gap(0, 80), 0);
    }

    #[test]
    fn a_queue_widens_the_gap_as_far_as_the_number_of_links_makes_worthwhile() {
        let congestion = after([1_000].into_iter().chain([30_000; 10]));
        assert_eq!([2, 80].map(|links| congestion.gap(0, links)), [300, 12_000]);
    }

    #[test]
    fn the_gap_closes_once_the_queue_or_the_traffic_has_gone() {
        let queued = || [1_000].into_iter().chain([5 * SECOND; 10]);
        assert_eq!(after(queued().chain([1_000; 7])).gap(0, 80), 0);
        assert_eq!(after(queued()).gap(SECOND, 80), 0);
    }
}
