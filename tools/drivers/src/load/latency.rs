//! Percentiles in which a miss counts as slower than any answer.

use std::{fmt, time::Duration};

use hdrhistogram::Histogram;
use serde::{Deserialize, Serialize};

/// Saved with its histogram, so that the percentiles of several generators can be merged exactly.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(from = "Saved", into = "Saved")]
pub struct Latencies {
    micros: Histogram<u64>,
    misses: u64,
}

/// In milliseconds. `None` where the percentile falls on a miss, or there is nothing to count.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Percentiles {
    pub count: u64,
    pub misses: u64,
    pub p50: Option<f64>,
    pub p90: Option<f64>,
    pub p99: Option<f64>,
    pub p999: Option<f64>,
    pub max: Option<f64>,
}

impl Default for Latencies {
    fn default() -> Latencies {
        Latencies { micros: Histogram::new(3).expect("three digits are allowed"), misses: 0 }
    }
}

impl Latencies {
    /// `None` is a miss.
    pub fn add(&mut self, latency: Option<Duration>) {
        match latency {
            Some(latency) => self.micros.record(latency.as_micros() as u64).expect("the histogram grows"),
            None => self.misses += 1,
        }
    }

    pub fn merge(&mut self, other: &Latencies) {
        self.micros.add(&other.micros).expect("the histogram grows");
        self.misses += other.misses;
    }

    /// How many took longer than this many milliseconds, or were missed.
    pub fn count_over(&self, millis: f64) -> u64 {
        self.micros.len() - self.micros.count_between(0, (1000.0 * millis) as u64) + self.misses
    }

    pub fn percentiles(&self) -> Percentiles {
        let (hits, count) = (self.micros.len(), self.micros.len() + self.misses);
        let at = |per_mille: u64| {
            let rank = (count * per_mille).div_ceil(1000);
            // Half a rank down, so that rounding cannot tip the histogram over into the next one.
            let micros = || self.micros.value_at_quantile((rank as f64 - 0.5) / hits as f64);
            (1..=hits).contains(&rank).then(|| micros() as f64 / 1000.0)
        };
        Percentiles {
            count,
            misses: self.misses,
            p50: at(500),
            p90: at(900),
            p99: at(990),
            p999: at(999),
            max: at(1000),
        }
    }
}

impl Percentiles {
    pub const HEADING: &str = "     p50      p90      p99    p99.9      max";

    /// Whether the p99 is under this many milliseconds. With nothing to count, it is.
    pub fn p99_is_under(&self, limit: f64) -> bool {
        self.count == 0 || self.p99.is_some_and(|p99| p99 < limit)
    }

    /// Bounds the percentiles of two sets taken together.
    pub fn worse(self, other: Percentiles) -> Percentiles {
        if self.count == 0 || other.count == 0 {
            return if self.count == 0 { other } else { self };
        }
        let worse = |pick: fn(&Percentiles) -> Option<f64>| Some(pick(&self)?.max(pick(&other)?));
        Percentiles {
            count: self.count + other.count,
            misses: self.misses + other.misses,
            p50: worse(|set| set.p50),
            p90: worse(|set| set.p90),
            p99: worse(|set| set.p99),
            p999: worse(|set| set.p999),
            max: worse(|set| set.max),
        }
    }
}

impl fmt::Display for Percentiles {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        let cell = |value: Option<f64>| match value {
            Some(value) => format!("{value:8.2}"),
            None => format!("{:>8}", if self.count == 0 { "-" } else { "miss" }),
        };
        formatter.write_str(&[self.p50, self.p90, self.p99, self.p999, self.max].map(cell).join(" "))
    }
}

#[derive(Serialize, Deserialize)]
struct Saved {
    #[serde(flatten)]
    percentiles: Percentiles,
    /// Microseconds, and how many took that long.
    histogram: Vec<(u64, u64)>,
}

impl From<Latencies> for Saved {
    fn from(latencies: Latencies) -> Saved {
        let bins = latencies.micros.iter_recorded().map(|bin| (bin.value_iterated_to(), bin.count_at_value()));
        Saved { percentiles: latencies.percentiles(), histogram: bins.collect() }
    }
}

impl From<Saved> for Latencies {
    fn from(saved: Saved) -> Latencies {
        let mut latencies = Latencies { misses: saved.percentiles.misses, ..Latencies::default() };
        for (micros, count) in saved.histogram {
            latencies.micros.record_n(micros, count).expect("the histogram grows");
        }
        latencies
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn latencies(answered: u64, missed: u64) -> Latencies {
        let mut latencies = Latencies::default();
        (1..=answered).for_each(|step| latencies.add(Some(Duration::from_micros(10 * step))));
        (0..missed).for_each(|_| latencies.add(None));
        latencies
    }

    #[test]
    fn one_miss_in_a_hundred_leaves_a_p99_and_two_do_not() {
        let one = latencies(99, 1).percentiles();
        assert_eq!((one.p50, one.p99, one.max), (Some(0.5), Some(0.99), None));
        assert!(!latencies(98, 2).percentiles().p99_is_under(f64::MAX));
    }

    #[test]
    fn saved_latencies_merge_as_if_they_had_been_counted_together() {
        let saved = serde_json::to_string(&latencies(100, 50)).unwrap();
        let mut merged = latencies(50, 0);
        merged.merge(&serde_json::from_str(&saved).unwrap());
        let merged = merged.percentiles();
        assert_eq!((merged.count, merged.misses, merged.p50, merged.p90), (200, 50, Some(0.5), None));
    }
}
