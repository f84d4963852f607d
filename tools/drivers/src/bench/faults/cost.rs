//! What a fault cost the clients whose own ingress was well.

use std::{fmt, ops::Range, time::Duration};

use serde::Serialize;
use tidewater::ClusterInfo;

use super::story::Record;
use crate::{
    contract::Reason,
    crash::TARGET_P99,
    load::{BUCKET, Percentiles, Run},
};

/// A fault is charged with all that is late until this long after its mending.
pub const AFTERMATH: Duration = Duration::from_secs(2);

/// A checkout that was due this long before a fault may still have been on its way.
const UNDER_WAY: Duration = Duration::from_millis(100);

/// The checkouts of so long a span pass every shard, at the main rate.
const SAMPLE: Duration = Duration::from_millis(10);

/// *Late* is over 15 ms to the gateway, or never.
#[derive(Serialize)]
pub struct Cost {
    pub name: String,
    /// Seconds from the first harm to the last mending.
    pub lasted: f64,
    pub sent: u64,
    pub late: u64,
    /// As many would have been late with no fault, going by the time before it.
    pub late_anyway: u64,
    /// In the rest of the run, when the machine takes its leaders back.
    pub late_afterwards: u64,
    /// At their first attempt.
    pub refused: u64,
    /// Of all clients, in the whole run.
    pub unresolved: u64,
    pub to_gateway: Percentiles,
    /// The same with the clients of the harmed ingresses.
    pub all_to_gateway: Percentiles,
    /// Milliseconds from the first harm until the checkouts of the next hundredth of a second had all been charged.
    pub first_served: Option<f64>,
    /// In the whole run.
    pub rewound: u64,
    /// For a single kill: those of them that had no step on a shard which the dead machine led.
    pub rewound_elsewhere: Option<usize>,
    /// Milliseconds from the death of a second replica to the next charge on its shard.
    pub serves_again: Option<f64>,
    /// For each death, the milliseconds until the checkouts of the next tenth of a second had all been charged.
    pub all_served: Vec<Option<f64>>,
    /// In the whole run, on all shards.
    pub changes_of_leader: u64,
    /// By the seconds from the first harm to when the checkouts were due.
    pub series: Vec<(f64, Percentiles)>,
}

impl Cost {
    pub const HEADING: &str =
        "fault                late  (anyway)  afterwards  refused  unresolved  new leaders   p99, ms   worst 100 ms";

    pub fn of(name: String, run: &Run, length: Duration, record: &Record, cluster: &ClusterInfo) -> Cost {
        let ingress_of = |name: &String| {
            let node = cluster.nodes.iter().find(|node| node.name == *name)?;
            cluster.ingress.iter().position(|url| Some(url) == node.ingress.as_ref())
        };
        let widened = |span: &Range<Duration>| span.start.saturating_sub(UNDER_WAY)..span.end + AFTERMATH;
        let unwell: Vec<_> = record.victims.iter().map(|(node, span)| (ingress_of(node), widened(span))).collect();
        let is_well = |ingress, due| !unwell.iter().any(|(it, span)| *it == Some(ingress) && span.contains(&due));
        let tally = |span| run.tally_of_some(span, is_well);

        let charged = widened(&record.span);
        let [before, during, after] = [Duration::ZERO..charged.start, charged.clone(), charged.end..length].map(tally);
        let [late_before, late, late_afterwards] =
            [&before, &during, &after].map(|it| it.to_gateway.all.count_over(TARGET_P99));
        let starts = (0..).map(|number| BUCKET * number).take_while(|&start| start < length);
        let point = |start: Duration| {
            let at = start.as_secs_f64() - record.span.start.as_secs_f64();
            (at, tally(start..start + BUCKET).to_gateway.all.percentiles())
        };
        let whole = run.tally(Duration::ZERO..length).counts;
        let millis = |time: Duration| 1e3 * time.as_secs_f64();
        Cost {
            name,
            lasted: (record.span.end - record.span.start).as_secs_f64(),
            sent: during.counts.sent,
            late,
            late_anyway: late_before * during.counts.sent / before.counts.sent.max(1),
            late_afterwards,
            refused: during.counts.deferred,
            unresolved: whole.failed.get(&Reason::PaymentUnresolved).copied().unwrap_or(0),
            to_gateway: during.to_gateway.all.percentiles(),
            all_to_gateway: run.tally(charged.clone()).to_gateway.all.percentiles(),
            first_served: run.last_charge_of(record.span.start..record.span.start + SAMPLE).map(millis),
            rewound: whole.rewound,
            rewound_elsewhere: record.led_by_the_dead.as_ref().map(|led| run.rewound_outside(led)),
            serves_again: record.second_death.and_then(|at| run.hot_shard_stall(at)).map(millis),
            all_served: record.deaths.iter().map(|&at| run.last_charge_of(at..at + BUCKET).map(millis)).collect(),
            changes_of_leader: 0,
            series: starts.map(point).collect(),
        }
    }
}

impl fmt::Display for Cost {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        let Cost { name, late, late_anyway, late_afterwards, refused, unresolved, changes_of_leader, .. } = self;
        let millis = |it: Option<f64>| it.map_or("miss".into(), |millis| format!("{millis:.0}"));
        let worst = self.series.iter().map(|(_, bucket)| *bucket).reduce(Percentiles::worse).and_then(|it| it.p99);
        write!(out, "{name:<16}{late:>9}{late_anyway:>10}{late_afterwards:>12}{refused:>9}{unresolved:>12}")?;
        write!(out, "{changes_of_leader:>13}{:>10}{:>15}", millis(self.to_gateway.p99), millis(worst))?;
        self.serves_again.map_or(Ok(()), |after| write!(out, "   serves again after {after:.0} ms"))
    }
}
