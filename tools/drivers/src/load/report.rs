//! What a run measured, as JSON and as text.

use std::{collections::BTreeMap, fmt, ops::Range, time::Duration};

use serde::{Deserialize, Serialize};

use tidewater::http::reports::StageReport;

use super::{
    disturbances::{self, Disturbance},
    follow_ups::FollowUpCounts,
    intervals::{self, Interval},
    latency::{Latencies, Percentiles},
    sender::Traffic,
    timetable::Reception,
    usage::Usage,
};
use crate::{
    check::Verdict,
    contract::{Reason, Role},
    workload::Recipe,
};

pub const BUCKET: Duration = Duration::from_millis(100);

/// Everything but the verdict and the follow-ups leaves out the warm-up.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Report {
    pub recipe: Recipe,
    pub parts: Vec<u32>,
    pub rate: f64,
    pub seconds: f64,
    pub counts: Counts,
    pub follow_ups: FollowUpCounts,
    pub to_gateway: Split<Latencies>,
    pub to_reply: Split<Latencies>,
    /// To the gateway, from the first attempt that was not refused.
    pub admitted: Latencies,
    /// Of every attempt that was refused.
    pub to_refusal: Latencies,
    /// The 503s with which an unfit ingress sent a checkout to another. The client goes on at once, so they are no misses.
    #[serde(default)]
    pub sent_elsewhere: u64,
    pub send_lag: Latencies,
    /// By when the checkouts were due. In a merged report, each is that of the worst part.
    pub series: Vec<Bucket>,
    /// Each minute, or whatever `--interval` says.
    pub intervals: Vec<Interval>,
    pub usage: Usage,
    /// Where the last few hundred timed checkouts spent their time. In a merged report, those of the first part.
    pub stages: Vec<StageReport>,
    /// Shards that had another incarnation at the end than at the start.
    pub failed_over: Vec<String>,
    /// The books were not read.
    pub answers_only: bool,
    pub verdict: Verdict,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Counts {
    pub sent: u64,
    /// Not let in at their first attempt.
    pub deferred: u64,
    /// At their last attempt.
    pub refused: u64,
    pub unanswered: u64,
    pub confirmed: u64,
    pub failed: BTreeMap<Reason, u64>,
    /// Checkouts whose work was rolled back, and those of them that never touched the hot shard.
    pub rewound: u64,
    pub rewound_elsewhere: u64,
}

/// Checkouts that touched the hot seat-hold shard, those that did not, and both.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Split<T> {
    pub all: T,
    pub hot: T,
    pub others: T,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Bucket {
    /// Seconds after the warm-up.
    pub at: f64,
    pub to_gateway: Split<Percentiles>,
    pub to_reply: Split<Percentiles>,
    pub admitted: Split<Percentiles>,
    pub rewound: u64,
    pub unresolved: u64,
    /// Those that were not let in at their first attempt.
    pub deferred: u64,
    /// The answers that came in this time, whenever their checkouts were due.
    pub answers: u64,
}

/// The figures of the checkouts that were due in some span of time.
#[derive(Default)]
pub struct Tally {
    pub counts: Counts,
    pub to_gateway: Split<Latencies>,
    pub to_reply: Split<Latencies>,
    pub admitted: Split<Latencies>,
}

impl Traffic {
    pub fn tally(&self, span: Range<Duration>) -> Tally {
        self.tally_of_some(span, |_| true)
    }

    pub fn tally_of_some(&self, span: Range<Duration>, is_counted: impl Fn(&usize) -> bool) -> Tally {
        let (mut tally, due_from) = (Tally::default(), |time| self.timetable.first_due_from(time));
        for number in (due_from(span.start)..due_from(span.end)).filter(is_counted) {
            let hot = self.ledger.workload.touches_hot_shard(&self.ledger.order(number));
            let (reception, ending) = (self.timetable.reception(number), self.ledger.ending(number));
            let to_reply = if let Reception::Answered(latency) = reception { Some(latency) } else { None };
            tally.to_reply.add(hot, to_reply);
            // A checkout that was rightly failed before its payment has no charge to wait for.
            if to_reply.is_none() || ending.is_some_and(|ending| ending.reached(Role::Payment)) {
                let charged = self.timetable.time_to_gateway(number);
                tally.to_gateway.add(hot, to_reply.and(charged));
                if let Some(after) = self.timetable.admitted_after(number) {
                    tally.admitted.add(hot, charged.map(|charged| charged.saturating_sub(after)));
                }
            }

            let counts = &mut tally.counts;
            counts.sent += 1;
            counts.deferred += u64::from(self.timetable.admitted_after(number) != Some(Duration::ZERO));
            counts.refused += u64::from(reception == Reception::Refused);
            counts.unanswered += u64::from(reception == Reception::Unanswered);
            let Some(ending) = ending else { continue };
            *ending.failure.map_or(&mut counts.confirmed, |reason| counts.failed.entry(reason).or_default()) += 1;
            counts.rewound += u64::from(ending.rewound);
            counts.rewound_elsewhere += u64::from(ending.rewound && !hot);
        }
        tally
    }

    pub fn series(&self, span: Range<Duration>) -> Vec<Bucket> {
        let offsets = (0..).map(|index| BUCKET * index).take_while(|&offset| span.start + offset < span.end);
        let bucket = |offset: Duration| {
            let tally = self.tally(span.start + offset..span.start + offset + BUCKET);
            let (to_gateway, to_reply) = (tally.to_gateway.percentiles(), tally.to_reply.percentiles());
            let unresolved = tally.counts.failed.get(&Reason::PaymentUnresolved).copied().unwrap_or(0);
            let (admitted, rewound) = (tally.admitted.percentiles(), tally.counts.rewound);
            let (at, deferred) = (offset.as_secs_f64(), tally.counts.deferred);
            Bucket { at, to_gateway, to_reply, admitted, rewound, unresolved, deferred, answers: 0 }
        };
        let mut series: Vec<Bucket> = offsets.map(bucket).collect();
        for offset in self.timetable.answer_times().filter_map(|time| time.checked_sub(span.start)) {
            series.get_mut(offset.div_duration_f64(BUCKET) as usize).into_iter().for_each(|it| it.answers += 1);
        }
        series
    }
}

impl<T> Split<T> {
    fn merge_with(&mut self, other: &Split<T>, merge: impl Fn(&mut T, &T)) {
        merge(&mut self.all, &other.all);
        merge(&mut self.hot, &other.hot);
        merge(&mut self.others, &other.others);
    }
}

impl Split<Latencies> {
    fn add(&mut self, hot: bool, latency: Option<Duration>) {
        self.all.add(latency);
        if hot { self.hot.add(latency) } else { self.others.add(latency) }
    }

    pub fn percentiles(&self) -> Split<Percentiles> {
        Split { all: self.all.percentiles(), hot: self.hot.percentiles(), others: self.others.percentiles() }
    }
}

impl Counts {
    pub fn answered(&self) -> u64 {
        self.sent - self.refused - self.unanswered
    }

    fn merge(&mut self, other: Counts) {
        self.sent += other.sent;
        self.deferred += other.deferred;
        self.refused += other.refused;
        self.unanswered += other.unanswered;
        self.confirmed += other.confirmed;
        self.rewound += other.rewound;
        self.rewound_elsewhere += other.rewound_elsewhere;
        other.failed.into_iter().for_each(|(reason, count)| *self.failed.entry(reason).or_default() += count);
    }
}

impl Report {
    /// Checkouts a second that were answered.
    pub fn goodput(&self) -> f64 {
        self.counts.answered() as f64 / self.seconds
    }

    /// CPU milliseconds for each checkout that was answered, all nodes together.
    pub fn node_cpu_millis(&self) -> f64 {
        self.millis_each(self.usage.node_seconds.values().sum())
    }

    /// The p99 to the gateway of the worst interval. `None` if it falls on a miss.
    pub fn worst_p99(&self) -> Option<f64> {
        intervals::worst(&self.intervals).p99
    }

    /// Adds another part of the same run.
    pub fn merge(&mut self, other: Report) {
        self.parts.extend(other.parts);
        self.rate += other.rate;
        self.counts.merge(other.counts);
        self.follow_ups.add(other.follow_ups);
        self.to_gateway.merge_with(&other.to_gateway, Latencies::merge);
        self.to_reply.merge_with(&other.to_reply, Latencies::merge);
        self.admitted.merge(&other.admitted);
        self.to_refusal.merge(&other.to_refusal);
        self.sent_elsewhere += other.sent_elsewhere;
        self.send_lag.merge(&other.send_lag);
        for (bucket, other) in self.series.iter_mut().zip(&other.series) {
            bucket.to_gateway.merge_with(&other.to_gateway, |one, other| *one = one.worse(*other));
            bucket.to_reply.merge_with(&other.to_reply, |one, other| *one = one.worse(*other));
            bucket.admitted.merge_with(&other.admitted, |one, other| *one = one.worse(*other));
            bucket.rewound += other.rewound;
            bucket.unresolved += other.unresolved;
            bucket.deferred += other.deferred;
            bucket.answers += other.answers;
        }
        self.intervals.iter_mut().zip(&other.intervals).for_each(|(interval, other)| interval.merge(other));
        self.usage.merge(other.usage);
        self.failed_over.extend(other.failed_over);
        self.failed_over.sort();
        self.failed_over.dedup();
        self.answers_only |= other.answers_only;
        self.verdict.merge(other.verdict);
    }

    /// The main figures, as `name=value`. Latencies are to the gateway unless named otherwise.
    pub fn summary(&self) -> String {
        let Report { counts, usage, rate, .. } = self;
        let time = |millis: Option<f64>| millis.map_or("miss".into(), |millis| format!("{millis:.2}"));
        let Percentiles { p50, p99, p999, .. } = self.to_gateway.all.percentiles();
        let [reply, late] = [&self.to_reply.all, &self.send_lag].map(|latencies| latencies.percentiles().p99);
        let [p50, p99, p999, worst, reply, late] = [p50, p99, p999, self.worst_p99(), reply, late].map(time);
        let [writes, messages] = ["writes", "messages_sent"].map(|counter| {
            usage.work.get(counter).map_or("?".into(), |&total| format!("{:.1}", self.each(total as f64)))
        });
        let elections = usage.work.get("elections").map_or("?".into(), u64::to_string);
        let check = match (self.verdict.is_clean(), self.answers_only) {
            (false, _) => "WRONG",
            (true, true) => "answers-ok",
            (true, false) => "ok",
        };
        format!(
            "rate={rate} p50={p50} p99={p99} p99.9={p999} worst_p99={worst} reply_p99={reply} refused={} unanswered={} \
             follow_ups_missed={} sent_elsewhere={} cpu_ms={:.3} writes={writes} messages={messages} memory_mb={} \
             elections={elections} stolen_s={:.1} late_p99={late} check={check}",
            counts.refused,
            counts.unanswered,
            self.follow_ups.missed,
            self.sent_elsewhere,
            self.node_cpu_millis(),
            usage.all_nodes_megabytes,
            usage.stolen_seconds,
        )
    }

    fn each(&self, total: f64) -> f64 {
        total / self.counts.answered().max(1) as f64
    }

    fn millis_each(&self, seconds: f64) -> f64 {
        self.each(1000.0 * seconds)
    }

    fn write_latencies(&self, out: &mut fmt::Formatter) -> fmt::Result {
        writeln!(out, "\n{:<22}{}", "milliseconds", Percentiles::HEADING)?;
        let rows = [
            ("request to gateway", &self.to_gateway.all),
            ("  on the hot shard", &self.to_gateway.hot),
            ("  on the others", &self.to_gateway.others),
            ("request to reply", &self.to_reply.all),
            ("admission to gateway", &self.admitted),
            ("request to refusal", &self.to_refusal),
            ("generator's lateness", &self.send_lag),
        ];
        let mut rows =
            rows.iter().map(|(name, latencies)| (name, latencies.percentiles())).filter(|row| row.1.count > 0);
        rows.try_for_each(|(name, percentiles)| writeln!(out, "{name:<22}{percentiles}"))
    }

    fn write_disturbances(&self, out: &mut fmt::Formatter) -> fmt::Result {
        let found = disturbances::find(&self.series);
        if !found.is_empty() {
            writeln!(out, "\n{}", Disturbance::HEADING)?;
        }
        found.iter().try_for_each(|disturbance| writeln!(out, "{disturbance}"))
    }

    fn write_stages(&self, out: &mut fmt::Formatter) -> fmt::Result {
        if !self.stages.is_empty() {
            writeln!(out, "\n{:<38}{:>8}{:>8}{:>8}", "milliseconds inside the cluster", "mean", "p50", "p99")?;
        }
        self.stages.iter().try_for_each(|StageReport { until, stage, mean_ms, p50_ms, p99_ms }| {
            writeln!(out, "{:<38}{mean_ms:>8.2}{p50_ms:>8.2}{p99_ms:>8.2}", format!("to {until}: {stage}"))
        })
    }

    fn write_usage(&self, out: &mut fmt::Formatter) -> fmt::Result {
        let usage = &self.usage;
        let generator = 1000.0 * usage.generator_seconds / self.counts.sent.max(1) as f64;
        let gateway = self.millis_each(usage.gateway_seconds);
        let nodes = self.node_cpu_millis();
        writeln!(out, "\nCPU ms a checkout: nodes {nodes:.3}, generator {generator:.3}, gateway {gateway:.3}")?;
        let roles =
            usage.node_seconds.iter().map(|(role, &seconds)| format!("{role} {:.3}", self.millis_each(seconds)));
        writeln!(out, "  {}", roles.collect::<Vec<_>>().join(", "))?;
        let each = |(name, &count): (&String, &u64)| format!("{name} {:.1}", self.each(count as f64));
        writeln!(
            out,
            "For each checkout: {}",
            usage.work.iter().filter(|(name, _)| *name != "elections").map(each).collect::<Vec<_>>().join(", ")
        )?;
        let links = usage.links.iter().map(|(role, links)| format!("{role} {links}"));
        writeln!(out, "Links of the median node: {}", links.collect::<Vec<_>>().join(", "))?;
        writeln!(
            out,
            "Largest node: {} MB, and all together {} MB",
            usage.peak_node_megabytes, usage.all_nodes_megabytes
        )
    }
}

impl fmt::Display for Report {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        let Counts { sent, deferred, refused, unanswered, confirmed, failed, rewound, .. } = &self.counts;
        writeln!(out, "{sent} checkouts in {} s, at {} a second", self.seconds, self.rate)?;
        writeln!(out, "  {confirmed} confirmed, {} failed {failed:?}", failed.values().sum::<u64>())?;
        writeln!(out, "  {refused} refused and {unanswered} unanswered at first (misses), {rewound} rewound")?;
        if self.sent_elsewhere > 0 {
            writeln!(
                out,
                "  {} more 503s sent a checkout on to another ingress, and are no misses",
                self.sent_elsewhere
            )?;
        }
        if deferred > refused {
            writeln!(out, "  {deferred} did not get in at their first attempt")?;
        }
        if let FollowUpCounts { sent: sent @ 1.., missed } = self.follow_ups {
            writeln!(out, "  {sent} retries and reads besides, of which {missed} were refused or unanswered")?;
        }
        if !self.failed_over.is_empty() {
            writeln!(out, "  new leaders for {}", self.failed_over.join(", "))?;
        }
        self.write_latencies(out)?;
        intervals::write_table(&self.intervals, out)?;
        self.write_disturbances(out)?;
        self.write_stages(out)?;
        self.write_usage(out)?;
        if self.answers_only && self.verdict.is_clean() {
            return writeln!(out, "\nEvery answer was right. The books were not read.");
        }
        write!(out, "\n{}", self.verdict)
    }
}
