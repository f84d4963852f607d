//! Figures for each minute of a run, since the percentiles of a whole run hide a cluster that slows as it fills.

use std::{fmt, ops::Range, time::Duration};

use serde::{Deserialize, Serialize};

use super::{
    latency::{Latencies, Percentiles},
    sender::Traffic,
};

pub const MINUTE: Duration = Duration::from_secs(60);

/// The checkouts that were due in one interval of a run.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Interval {
    /// Seconds after the warm-up.
    pub from: f64,
    pub sent: u64,
    pub refused: u64,
    pub unanswered: u64,
    pub to_gateway: Latencies,
}

impl Traffic {
    /// The last interval ends with the span, so it may be shorter than the others.
    pub fn intervals(&self, span: Range<Duration>, length: Duration) -> Vec<Interval> {
        let starts = (0..).map(|index| span.start + length * index).take_while(|start| span.contains(start));
        let interval = |start: Duration| {
            let tally = self.tally(start..span.end.min(start + length));
            Interval {
                from: (start - span.start).as_secs_f64(),
                sent: tally.counts.sent,
                refused: tally.counts.refused,
                unanswered: tally.counts.unanswered,
                to_gateway: tally.to_gateway.all,
            }
        };
        starts.map(interval).collect()
    }
}

impl Interval {
    /// Adds the same interval of another generator.
    pub fn merge(&mut self, other: &Interval) {
        self.sent += other.sent;
        self.refused += other.refused;
        self.unanswered += other.unanswered;
        self.to_gateway.merge(&other.to_gateway);
    }
}

/// The worst value of each percentile over the intervals.
pub fn worst(intervals: &[Interval]) -> Percentiles {
    intervals.iter().map(|interval| interval.to_gateway.percentiles()).fold(Percentiles::default(), Percentiles::worse)
}

/// Writes nothing for a single interval, whose figures are those of the whole run.
pub fn write_table(intervals: &[Interval], out: &mut fmt::Formatter) -> fmt::Result {
    if intervals.len() < 2 {
        return Ok(());
    }
    writeln!(out, "\n{:<22}{}  refused  unanswered", "to gateway, from", Percentiles::HEADING)?;
    intervals.iter().try_for_each(|Interval { from, refused, unanswered, to_gateway, .. }| {
        writeln!(out, "{:<22}{} {refused:>8} {unanswered:>11}", format!("{from} s"), to_gateway.percentiles())
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    fn interval(latency: Option<Duration>, sent: u64) -> Interval {
        let mut to_gateway = Latencies::default();
        (0..sent).for_each(|_| to_gateway.add(latency));
        Interval { from: 0.0, sent, refused: 0, unanswered: 0, to_gateway }
    }

    #[test]
    fn a_bad_interval_sets_the_worst_p99_though_it_has_under_a_hundredth_of_the_checkouts() {
        let good = interval(Some(Duration::from_millis(1)), 1000);
        assert_eq!(worst(&[good.clone(), interval(Some(Duration::from_millis(2)), 1)]).p99, Some(2.0));
        assert_eq!(worst(&[good, interval(None, 1)]).p99, None);
    }
}
