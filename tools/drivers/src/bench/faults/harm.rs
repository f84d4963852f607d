//! What can be done to one machine, and undone.

use std::{fs, path::Path, time::Duration};

use anyhow::{Context, Result};
use rustix::process::Signal;
use tokio::time::{Instant, sleep, sleep_until};

use crate::{
    chaos::{Sandbox, empty_disk},
    local_cluster::LocalCluster,
};

/// A starved machine runs for a fifth of each such period, which is the kernel's usual one for a CPU quota.
const QUOTA_PERIOD: Duration = Duration::from_millis(100);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Harm {
    Kill,
    /// Killed, and started again with nothing on its disk.
    Empty,
    Freeze,
    CutOff,
    /// It hears nothing, and is still heard.
    Deafen,
    Starve,
    SlowSyncs,
    Delay,
    Loss,
}

/// A cluster whose nodes read their injected faults from `fault_folder`.
pub struct Patient<'a> {
    pub cluster: LocalCluster,
    pub fault_folder: &'a Path,
    pub sandbox: Option<&'a Sandbox>,
}

impl Harm {
    pub const OUTAGES: [Harm; 4] = [Harm::Kill, Harm::Freeze, Harm::CutOff, Harm::Empty];
    pub const KEEPING_DATA: [Harm; 8] =
        [Harm::Kill, Harm::Freeze, Harm::CutOff, Harm::Deafen, Harm::Starve, Harm::SlowSyncs, Harm::Delay, Harm::Loss];

    pub fn needs_sandbox(self) -> bool {
        matches!(self, Harm::CutOff | Harm::Deafen | Harm::Loss)
    }
}

impl Patient<'_> {
    /// The nodes on the same machine as this one.
    pub fn machine_of(&self, node: &str) -> Vec<String> {
        let machine = &self.cluster.node(node).machine;
        self.cluster.nodes().iter().filter(|it| it.machine == *machine).map(|it| it.name.clone()).collect()
    }

    pub fn zone_of(&self, node: &str) -> Vec<String> {
        let zone = &self.cluster.node(node).zone;
        self.cluster.nodes().iter().filter(|it| it.zone == *zone).map(|it| it.name.clone()).collect()
    }

    /// Returns once the harm is undone.
    pub async fn suffer(&mut self, harm: Harm, nodes: &[String], span: Duration) -> Result<()> {
        let ends = Instant::now() + span;
        // Clients and the gateway use 127.0.0.1, and always get through.
        let address = self.cluster.node(&nodes[0]).listen.ip();
        let others = format!("!= {{ {address}, 127.0.0.1 }}");
        let inward = format!("ip daddr {address} ip saddr {others}");
        let both_ways = [format!("ip saddr {address} ip daddr {others}"), inward.clone()];
        match harm {
            Harm::Kill | Harm::Empty => {
                self.cluster.kill(nodes).await;
                for node in nodes.iter().filter(|_| harm == Harm::Empty) {
                    empty_disk(&self.cluster.node(node).data)?;
                }
                sleep_until(ends).await;
                self.cluster.restart(nodes)?;
            }
            Harm::Freeze => self.freeze(nodes, span).await,
            Harm::Starve => {
                while Instant::now() < ends {
                    self.freeze(nodes, QUOTA_PERIOD * 4 / 5).await;
                    sleep(QUOTA_PERIOD / 5).await;
                }
            }
            Harm::CutOff => self.drop_packets(&both_ways, span).await?,
            Harm::Deafen => self.drop_packets(&[inward], span).await?,
            Harm::Loss => self.drop_packets(&both_ways.map(|it| it + " numgen random mod 100 < 5"), span).await?,
            Harm::SlowSyncs => self.inject(nodes, "sync_ms=500", span).await?,
            Harm::Delay => self.inject(nodes, "send_ms=100", span).await?,
        }
        Ok(())
    }

    async fn freeze(&self, nodes: &[String], span: Duration) {
        nodes.iter().for_each(|node| self.cluster.signal(node, Signal::STOP));
        sleep(span).await;
        nodes.iter().for_each(|node| self.cluster.signal(node, Signal::CONT));
    }

    async fn drop_packets(&self, matches: &[String], span: Duration) -> Result<()> {
        let sandbox = self.sandbox.context("this fault needs a network namespace")?;
        sandbox.drop_packets(matches)?;
        sleep(span).await;
        sandbox.mend_network()
    }

    async fn inject(&self, nodes: &[String], fault: &str, span: Duration) -> Result<()> {
        nodes.iter().try_for_each(|node| fs::write(self.fault_folder.join(node), fault))?;
        sleep(span).await;
        Ok(nodes.iter().try_for_each(|node| fs::remove_file(self.fault_folder.join(node)))?)
    }
}
