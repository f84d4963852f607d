//! What a schedule works with: a local cluster under load, and the means to harm it. Each act goes into the record.

use std::{collections::BTreeSet, fs, time::Duration};

use anyhow::{Result, ensure};
use rustix::process::Signal;
use skylark::gateway::fake::FaultRule;
use tidewater::NodeInfo;

use super::trial::Trial;
use crate::{
    check::record::Event,
    contract::{ClusterView, Role},
    local_cluster::LocalCluster,
};

pub struct Stage {
    pub trial: Trial,
    pub cluster: LocalCluster,
}

impl Stage {
    pub async fn wait(&self, seconds: f64) {
        tokio::time::sleep(Duration::from_secs_f64(seconds)).await;
    }

    pub async fn leader(&self, shard: &str) -> Result<String> {
        Ok(self.cluster.replicas(shard).await?.swap_remove(0))
    }

    /// Each node once, though it may lead several of the shards.
    pub async fn leaders(&self, shards: &[&str]) -> Result<Vec<String>> {
        let mut leaders = BTreeSet::new();
        for shard in shards {
            leaders.insert(self.leader(shard).await?);
        }
        Ok(leaders.into_iter().collect())
    }

    /// That rollback is exact means nothing unless a checkout can get by without the victims.
    pub async fn require_bystanders(&self, victims: &[String]) -> Result<()> {
        let view: ClusterView = self.cluster.client.fetch("/v1/cluster").await?;
        let spared = view.shards.iter().filter(|shard| !shard.replicas.iter().any(|node| victims.contains(node)));
        let roles: BTreeSet<_> = spared.filter_map(|shard| Some(Role::of_shard(&shard.name)?.0)).collect();
        ensure!(roles.len() == Role::ALL.len(), "only {roles:?} have a shard that is clear of {victims:?}");
        Ok(())
    }

    pub fn nodes(&self, wanted: impl Fn(&NodeInfo) -> bool) -> Vec<String> {
        self.cluster.nodes().iter().filter(|node| wanted(node)).map(|node| node.name.clone()).collect()
    }

    /// Every node on the same machine as this one.
    pub fn machine_of(&self, node: &str) -> Vec<String> {
        self.nodes(|other| other.machine == self.cluster.node(node).machine)
    }

    pub async fn leaders_machine(&self, shard: &str) -> Result<Vec<String>> {
        Ok(self.machine_of(&self.leader(shard).await?))
    }

    pub async fn kill(&mut self, nodes: &[String]) {
        self.note_exits();
        self.trial.until_mid_checkout().await;
        self.cluster.kill(nodes).await;
        let witness = &self.trial.witness;
        nodes.iter().for_each(|node| witness.write_down(Event::Killed { at: witness.now(), node: node.clone() }));
    }

    pub fn restart(&mut self, nodes: &[String]) -> Result<()> {
        let witness = &self.trial.witness;
        nodes.iter().for_each(|node| witness.write_down(Event::Restarted { at: witness.now(), node: node.clone() }));
        self.cluster.restart(nodes)
    }

    pub async fn pause(&self, node: &str) {
        self.trial.until_mid_checkout().await;
        self.trial.note(format!("SIGSTOP {node}"));
        self.cluster.signal(node, Signal::STOP);
    }

    pub fn wake(&self, node: &str) {
        self.trial.note(format!("SIGCONT {node}"));
        self.cluster.signal(node, Signal::CONT);
    }

    pub async fn expect_new_leader(&self, shard: &str, old: &str) {
        let is_new = |leader: &String| leader != old;
        let what = format!("{shard} has a leader other than {old}");
        self.trial.expect(&what, |view| view.shard(shard).is_some_and(|it| it.leader.iter().any(is_new))).await;
    }

    /// Waits until the cluster is whole again, and has been seen to work.
    pub async fn expect_recovery(&self) {
        self.trial.expect_whole().await;
        self.trial.expect_service().await;
    }

    /// That no charged step was lost means nothing unless one of these nodes had to get one back from its carrier.
    pub fn expect_rescue(&self, nodes: &[String]) -> Result<()> {
        let logs = nodes.iter().map(|node| fs::read_to_string(self.cluster.logs().join(format!("{node}.log"))));
        let is_rescue = |line: &&str| line.contains(" rescued ") && !line.ends_with(" records=0");
        let rescues: usize = logs.map(|log| Ok(log?.lines().filter(is_rescue).count())).sum::<Result<_>>()?;
        self.trial.note(format!("{rescues} new leaders rescued records"));
        ensure!(rescues > 0, "none of {nodes:?} has rescued a record");
        Ok(())
    }

    /// An empty list mends the gateway.
    pub async fn set_gateway_faults(&self, rules: &[FaultRule]) -> Result<()> {
        self.trial.note(format!("the gateway's faults are {rules:?}"));
        self.cluster.set_gateway_faults(rules).await
    }

    pub fn note_exits(&mut self) {
        self.cluster.take_exits().into_iter().for_each(|node| self.trial.witness.write_down(Event::Exited { node }));
    }
}
