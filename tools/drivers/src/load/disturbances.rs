//! The spans of a run in which service was not normal. They tell what each fault cost, whoever brought it about.

use std::fmt;

use super::{BUCKET, Bucket};

/// A bucket is slow if its p99 to the reply is this many times the usual one.
const SLOW: f64 = 3.0;
/// Seconds of normal service that part one disturbance from the next.
const CALM: f64 = 2.0;

/// Times are seconds after the warm-up, by when the checkouts were due.
#[derive(Debug, PartialEq)]
pub struct Disturbance {
    from: f64,
    until: f64,
    /// The longest wait for a reply, in milliseconds. `None` if any was missed.
    slowest: Option<f64>,
    missed: u64,
    rewound: u64,
    unresolved: u64,
}

pub fn find(series: &[Bucket]) -> Vec<Disturbance> {
    let mut p99s: Vec<f64> = series.iter().filter_map(|bucket| bucket.to_reply.all.p99).collect();
    p99s.sort_by(f64::total_cmp);
    let limit = p99s.get(p99s.len() / 2).map_or(0.0, |usual| SLOW * usual);
    let is_disturbed = |bucket: &&Bucket| {
        let replies = bucket.to_reply.all;
        !replies.p99_is_under(limit) || replies.misses + bucket.rewound + bucket.unresolved > 0
    };
    let disturbed: Vec<&Bucket> = series.iter().filter(is_disturbed).collect();
    disturbed.chunk_by(|one, next| next.at - one.at <= CALM).map(Disturbance::of).collect()
}

impl Disturbance {
    pub const HEADING: &str = "disturbed at, s    for, s  slowest reply, ms    missed   rewound  unresolved";

    fn of(buckets: &[&Bucket]) -> Disturbance {
        let total = |count: fn(&Bucket) -> u64| buckets.iter().copied().map(count).sum();
        let answered = buckets.iter().map(|bucket| bucket.to_reply.all).reduce(|all, next| all.worse(next));
        Disturbance {
            from: buckets[0].at,
            until: buckets[buckets.len() - 1].at + BUCKET.as_secs_f64(),
            slowest: answered.and_then(|replies| replies.max),
            missed: total(|bucket| bucket.to_reply.all.misses),
            rewound: total(|bucket| bucket.rewound),
            unresolved: total(|bucket| bucket.unresolved),
        }
    }
}

impl fmt::Display for Disturbance {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        let Disturbance { from, until, slowest, missed, rewound, unresolved } = self;
        let slowest = slowest.map_or("miss".into(), |slowest| format!("{slowest:.0}"));
        write!(out, "{from:>15.1}{:>10.1}{slowest:>19}{missed:>10}{rewound:>10}{unresolved:>12}", until - from)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::load::Percentiles;

    fn replies(p99: f64) -> Percentiles {
        Percentiles { count: 1_000, p99: Some(p99), max: Some(p99), ..Percentiles::default() }
    }

    fn twenty_calm_seconds() -> Vec<Bucket> {
        let mut series = vec![Bucket::default(); 200];
        for (tenths, bucket) in series.iter_mut().enumerate() {
            (bucket.at, bucket.to_reply.all) = (tenths as f64 / 10.0, replies(40.0 + (tenths % 7) as f64 * 10.0));
        }
        series
    }

    #[test]
    fn a_slow_network_is_no_disturbance() {
        assert_eq!(find(&twenty_calm_seconds()), []);
    }

    #[test]
    fn two_faults_far_apart_are_counted_apart_and_an_aftershock_belongs_to_its_fault() {
        let mut series = twenty_calm_seconds();
        series[49].rewound = 7;
        (series[50].to_reply.all, series[50].unresolved) = (replies(600.0), 2);
        (series[59].to_reply.all, series[59].rewound) = (replies(300.0), 1);
        series[149].to_reply.all = Percentiles { misses: 3, max: None, ..replies(50.0) };

        let first = Disturbance { from: 4.9, until: 6.0, slowest: Some(600.0), missed: 0, rewound: 8, unresolved: 2 };
        let second = Disturbance { from: 14.9, until: 15.0, slowest: None, missed: 3, rewound: 0, unresolved: 0 };
        assert_eq!(find(&series), [first, second]);
    }
}
