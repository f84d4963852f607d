//! Reports as tables, for people.

use std::collections::BTreeMap;

use comfy_table::{Table, presets};

use crate::{
    Refused,
    http::reports::{ClusterReport, CountersReport, RecoveriesReport, ServicesReport, ShardReport, TimelineReport},
};

pub fn status(report: &ClusterReport) -> String {
    let report = report.clone().by_shard();
    let rows = report.shards.iter().map(|shard| {
        [
            shard.name.clone(),
            shard.state().into(),
            shard.leader.clone().unwrap_or("-".into()),
            shard.incarnation.to_string(),
            shard.unsaved_entries.to_string(),
            shard.undecided_actions.to_string(),
            shard.replicas.join(" "),
        ]
    });
    let shards = table(["shard", "state", "leader", "incarnation", "unsaved", "undecided", "replicas"], rows);
    let shared = report.shards.iter().filter(|shard| !shard.instances.is_empty());
    let shared = shared.map(|shard| format!("\n{} has {}.", shard.name, shard.instances.join(" ")));
    let waiting = report.shards.iter().filter(|shard| !shard.waiting_for.is_empty());
    let waiting = waiting.map(|shard| format!("\n{} waits for {}.", shard.name, shard.waiting_for.join(", ")));
    let rescuing = report.shards.iter().filter(|shard| !shard.awaited_carriers.is_empty());
    let rescuing =
        rescuing.map(|it| format!("\n{} waits for its carriers {}.", it.name, it.awaited_carriers.join(", ")));
    let problems = report.shards.iter().flat_map(ShardReport::problems).map(|problem| format!("\n{problem}"));
    let unwell =
        report.unwell.iter().map(|it| format!("\n{} on machine {} is unwell: {}.", it.node, it.machine, it.why));
    [shards].into_iter().chain(shared).chain(waiting).chain(rescuing).chain(problems).chain(unwell).collect()
}

/// A line for each reason for which any request has been refused.
pub fn refusals(report: &CountersReport) -> Vec<String> {
    let mut sums = BTreeMap::<_, Refused>::new();
    for (why, refused) in report.nodes.values().flatten().flat_map(|counters| &counters.refused) {
        let sum = sums.entry(why).or_default();
        (sum.total, sum.last_second) = (sum.total + refused.total, sum.last_second + refused.last_second);
    }
    let line = |(why, Refused { total, last_second })| {
        format!("Refused {last_second} in the last second, and {total} in all: {why}.")
    };
    sums.into_iter().map(line).collect()
}

/// A line for each node whose disk is filling.
pub fn disk_warnings(report: &CountersReport) -> impl Iterator<Item = String> {
    report.nodes.iter().filter_map(|(node, counters)| Some(format!("{node} {}.", counters.as_ref()?.disk.warning()?)))
}

pub fn recoveries(report: &RecoveriesReport) -> String {
    if report.recoveries.is_empty() {
        return "No recovery has been reported. A report takes a second or so.".into();
    }
    let rows = report.recoveries.iter().map(|recovery| {
        let discarded = recovery.actions_discarded.iter().map(|(shard, count)| format!("{count} on {shard}"));
        [
            recovery.shard.clone(),
            recovery.incarnation.to_string(),
            recovery.cut.to_string(),
            recovery.took_ms.map_or("-".into(), |took| format!("{took:.0} ms")),
            recovery.actions_lost.to_string(),
            recovery.workflows_rewound.to_string(),
            discarded.reduce(|all, next| all + "\n" + &next).unwrap_or("none".into()),
        ]
    });
    table(["shard", "incarnation", "cut", "took", "actions lost", "workflows rewound", "actions discarded"], rows)
}

pub fn counters(report: &CountersReport) -> String {
    let rows = report.nodes.iter().map(|(name, counters)| {
        let figures = counters.as_ref().map(|node| {
            let (cpu_ms, peak_mib) = (node.cpu_micros / 1_000, node.peak_memory_bytes >> 20);
            [cpu_ms, peak_mib, node.turns, node.messages_sent, node.flushes, node.open_links, node.elections]
        });
        std::array::from_fn(|column| match column {
            0 => name.clone(),
            _ => figures.map_or("-".into(), |figures| figures[column - 1].to_string()),
        })
    });
    table(["node", "cpu ms", "peak MiB", "turns", "messages sent", "flushes", "links", "elections"], rows)
}

pub fn timeline(report: &TimelineReport) -> String {
    let time = |ms: Option<f64>| ms.map_or("-".into(), |ms| format!("{ms:.2}"));
    let rows = report.actions.iter().map(|it| {
        let times = [Some(it.ran_ms), it.durable_ms, it.passed_barrier_ms, it.discarded_ms].map(time);
        let [ran, durable, passed, discarded] = times;
        [it.what.clone(), it.shard.clone(), ran, durable, passed, discarded]
    });
    let actions = table(["action", "shard", "ran, ms", "durable", "passed the barrier", "discarded"], rows);
    let gaps = [
        ("INCOMPLETE. These steps have run, but no leader has their times", &report.missing),
        ("Sent, and not known to have run", &report.awaited),
    ];
    let text = gaps.into_iter().filter(|(_, steps)| !steps.is_empty()).fold(actions, |text, (heading, steps)| {
        let steps: Vec<_> = steps.iter().map(|step| format!("{} on {}", step.what, step.shard)).collect();
        format!("{text}\n{heading}: {}.", steps.join(", "))
    });
    report.silent.iter().fold(text, |text, shard| format!("{text}\n{shard} did not answer."))
}

pub fn services(report: &ServicesReport) -> String {
    if report.services.is_empty() {
        return "There are no services yet. A worker adds its own when it connects.".into();
    }
    let rows = report.services.iter().map(|it| {
        let [workflows, handlers, effects] = [&it.workflows, &it.handlers, &it.effects].map(|names| names.join(" "));
        [it.name.clone(), it.shards.to_string(), it.code.clone(), workflows, handlers, effects]
    });
    table(["service", "shards", "code", "workflows", "handlers", "effects"], rows)
}

pub fn table<const COLUMNS: usize>(header: [&str; COLUMNS], rows: impl Iterator<Item = [String; COLUMNS]>) -> String {
    Table::new().load_preset(presets::NOTHING).set_header(header).add_rows(rows).trim_fmt()
}
