//! The CPU and memory that a run costs, as Linux's `/proc` tells it. Elsewhere the figures are left empty.

use std::{
    collections::{BTreeMap, HashMap},
    path::Path,
    time::{Duration, Instant},
};

use serde::{Deserialize, Serialize};
use tidewater::ClusterInfo;

use super::counters::Counted;
use crate::process;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Usage {
    /// CPU seconds of the nodes, by role, while the run was measured.
    pub node_seconds: BTreeMap<String, f64>,
    /// An embedded gateway is counted here.
    pub generator_seconds: f64,
    pub gateway_seconds: f64,
    /// The resident memory of the largest node, once a second.
    pub largest_node_megabytes: Vec<u64>,
    /// The most that any node has had resident since it started.
    pub peak_node_megabytes: u64,
    /// The most that all the nodes together had resident.
    pub all_nodes_megabytes: u64,
    /// For which this host's cores, all together, waited for the physical machine under them.
    pub stolen_seconds: f64,
    /// What all the nodes together counted, wherever they run.
    pub work: BTreeMap<String, u64>,
    pub coordinator_messages: u64,
    /// The links that each role's median node had open at the end.
    pub links: BTreeMap<String, u64>,
}

impl Usage {
    /// Watches from `from` to `until`. It reads `cluster.json` again each time, since a restart changes a pid.
    pub async fn watch(dir: &Path, gateway_log: &Path, from: Instant, until: Instant) -> Usage {
        let gateway = process::find_by_argument(gateway_log).filter(|&pid| pid != std::process::id());
        let (mut usage, mut meter, mut next) = (Usage::default(), Meter::default(), from);
        tokio::time::sleep_until(from.into()).await;
        let stolen_before = process::stolen_seconds();
        loop {
            tokio::time::sleep_until(next.min(until).into()).await;
            let mut nodes = ClusterInfo::read(dir).map(|cluster| cluster.nodes).unwrap_or_default();
            // The file may be a copy from another host, where the pids mean other processes.
            nodes.retain(|node| process::runs(node.pid, &node.command));
            for node in &nodes {
                *usage.node_seconds.entry(node.role.clone()).or_default() += meter.advance(node.pid);
            }
            usage.generator_seconds += meter.advance(std::process::id());
            usage.gateway_seconds += gateway.map_or(0.0, |pid| meter.advance(pid));
            meter.running = true;

            let sizes = |field| nodes.iter().filter_map(move |node| process::megabytes(node.pid, field));
            let resident: Vec<_> = sizes("VmRSS:").collect();
            usage.all_nodes_megabytes = usage.all_nodes_megabytes.max(resident.iter().sum());
            usage.largest_node_megabytes.push(resident.into_iter().max().unwrap_or(0));
            usage.peak_node_megabytes = sizes("VmHWM:").fold(usage.peak_node_megabytes, u64::max);
            if next >= until {
                usage.stolen_seconds = process::stolen_seconds() - stolen_before;
                return usage;
            }
            next += Duration::from_secs(1);
        }
    }

    /// Adds what the nodes say of themselves. It replaces what `/proc` said if some of them are on other hosts.
    pub fn add_counters(&mut self, counted: &Counted, all_are_local: bool) {
        self.work = counted.totals();
        (self.coordinator_messages, self.links) = (counted.coordinator_messages(), counted.links_by_role());
        if !all_are_local {
            self.node_seconds = counted.cpu_seconds_by_role();
            self.peak_node_megabytes = counted.peak_megabytes();
            self.all_nodes_megabytes = counted.total_megabytes();
        }
    }

    /// Adds another generator's. Each has seen the whole cluster, so the nodes' figures stay as they are.
    pub fn merge(&mut self, other: Usage) {
        self.generator_seconds += other.generator_seconds;
        self.gateway_seconds += other.gateway_seconds;
        for (largest, other) in self.largest_node_megabytes.iter_mut().zip(other.largest_node_megabytes) {
            *largest = other.max(*largest);
        }
    }
}

#[derive(Default)]
struct Meter {
    seconds: HashMap<u32, f64>,
    /// Once it runs, a process that is new counts from its birth.
    running: bool,
}

impl Meter {
    /// The CPU seconds that a process has used since it was last read.
    fn advance(&mut self, pid: u32) -> f64 {
        let Some(now) = process::cpu_seconds(pid) else { return 0.0 };
        now - self.seconds.insert(pid, now).unwrap_or(if self.running { 0.0 } else { now })
    }
}
