//! `restart`. No shard has two replicas on one machine, so with one machine away at a time each keeps its quorum.

use tidewater_protocol::{NodeId, ServicePlan};

use super::{Session, unreadiness};
use crate::{
    Error,
    cluster::check_services,
    http::{
        operator::reshaping::{RESTART, RestartOrder},
        reports::{ClusterReport, CountersReport, HealthFault, ShardReport},
    },
};

impl Session {
    /// If a machine does not come back, as with a broken build, this goes no further.
    pub(super) fn restart(&self, only: Option<&str>, services: &[ServicePlan]) -> Result<(), Error> {
        // As a rule this command is the new build, so no machine need go down to show that it cannot start.
        check_services(&self.shape.layout, services.iter().map(|service| &*service.name))?;
        let machines = only.map_or_else(|| self.machines().into_iter().map(String::as_str).collect(), |it| vec![it]);
        let may_be_off = if only.is_none() { self.drained()? } else { vec![] };
        for machine in machines {
            let nodes = self.nodes_on(machine)?;
            self.wait_until_spared(machine, &nodes)?;
            self.restart_nodes(machine, &nodes, &may_be_off)?;
            self.wait_until_recovered(machine, &nodes)?;
        }
        self.rebalance()
    }

    fn wait_until_spared(&self, machine: &str, nodes: &[NodeId]) -> Result<(), Error> {
        let names: Vec<&str> = nodes.iter().map(|&node| &*self.shape.layout.node(node).name).collect();
        self.wait_until(&format!("catching up before {machine}"), || {
            // Another command may have told a node to stop, whose replicas are caught up until it does.
            // The nodes are asked first, so that one which has stopped by then shows in the shards' reports.
            let by_own_word = self.remote.stopping_ingress();
            let ClusterReport { unwell, .. } = self.remote.cluster_report()?;
            let stopping = unwell.iter().find(|it| it.ailment == HealthFault::Stopping && !names.contains(&&*it.node));
            let stopping = stopping.map(|it| &*it.node).or(by_own_word);
            let need = |shard: &ShardReport| {
                need_of(&names, shard).or(stopping.map(|it| format!("waits for {it} to restart")))
            };
            Ok(self.shards()?.iter().map(|shard| (&shard.name, need(shard))).collect())
        })
    }

    /// Until then it is still catching up, and would be a poor heir to the next machine's leaders.
    fn wait_until_recovered(&self, machine: &str, nodes: &[NodeId]) -> Result<(), Error> {
        self.wait_until(&format!("settling {machine}"), || {
            let ClusterReport { unwell, .. } = self.remote.cluster_report()?;
            let is_recovering =
                |name: &String| unwell.iter().any(|it| it.node == *name && it.ailment == HealthFault::Recovering);
            let names = nodes.iter().map(|&node| &self.shape.layout.node(node).name);
            Ok(names.map(|name| (name, is_recovering(name).then(|| "is recovering".into()))).collect())
        })
    }

    /// One that does not answer may still be running, behind a bad link, so it is waited for.
    fn restart_nodes(&self, machine: &str, nodes: &[NodeId], may_be_off: &[NodeId]) -> Result<(), Error> {
        let name = |node| &self.shape.layout.node(node).name;
        let started = |report: &CountersReport, node| Some(report.nodes.get(name(node))?.as_ref()?.started_micros);
        let mut order = RestartOrder::new();
        self.wait_until(&format!("reaching {machine}"), || {
            let before: CountersReport = self.remote.get("/v1/counters")?;
            order = nodes.iter().filter_map(|&node| Some((node, started(&before, node)?))).collect();
            let is_missed = |node| started(&before, node).is_none() && !may_be_off.contains(&node);
            let silence = || "does not answer (drain its machine, if that is to stay off)".into();
            Ok(nodes.iter().map(|&node| (name(node), is_missed(node).then(silence))).collect())
        })?;
        for &node in nodes.iter().filter(|&node| order.iter().all(|(answered, _)| answered != node)) {
            eprintln!("{} is drained and does not answer, so it is not restarted", name(node));
        }
        self.wait_until(&format!("restarting {machine}"), || {
            self.remote.post_json::<()>(RESTART, &order)?;
            let now: CountersReport = self.remote.get("/v1/counters")?;
            let obstacle = |node, then| match started(&now, node) {
                None => Some("is down".into()),
                Some(time) => (time == then).then(|| "is handing over".into()),
            };
            Ok(order.iter().map(|&(node, then)| (name(node), obstacle(node, then))).collect())
        })
    }
}

/// Why the shard cannot do without these nodes yet. That they lag themselves is no reason: one may be stuck, and then
/// only a restart will mend it.
fn need_of(nodes: &[&str], shard: &ShardReport) -> Option<String> {
    let lags_only_there = !shard.waiting_for.is_empty() && shard.waiting_for.iter().all(|it| nodes.contains(&&**it));
    // Only a move makes the number even.
    let is_steady = shard.diverged.is_empty() && shard.replicas.len() % 2 == 1;
    let need = match lags_only_there && is_steady {
        true => unreadiness(&ShardReport { caught_up: true, waiting_for: vec![], ..shard.clone() }),
        false => unreadiness(shard),
    };
    // If it finds rot it loses its vote, and the shard would have two replicas away.
    let unchecked = shard.unchecked.iter().find(|it| !nodes.contains(&it.as_str()));
    need.or(unchecked.map(|node| format!("waits for {node} to check its tables")))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_stuck_node_does_not_stand_in_the_way_of_its_own_restart_but_of_any_other() {
        let report = r#"{"name": "stock/0", "leader": "b", "incarnation": 2, "replicas": ["a", "b", "c"],
            "caught_up": false, "waiting_for": ["a"], "unsaved_entries": 0, "undecided_actions": 0}"#;
        let shard: ShardReport = serde_json::from_str(report).unwrap();
        assert_eq!(["a", "b", "c"].map(|node| need_of(&[node], &shard).is_some()), [false, true, true]);
        assert!(need_of(&["a"], &ShardReport { leader: None, ..shard }).is_some());
    }

    #[test]
    fn no_other_replica_is_restarted_while_one_may_yet_find_rot() {
        let report = r#"{"name": "stock/0", "leader": "b", "incarnation": 2, "replicas": ["a", "b", "c"],
            "caught_up": true, "unchecked": ["a"], "unsaved_entries": 0, "undecided_actions": 0}"#;
        let shard: ShardReport = serde_json::from_str(report).unwrap();
        assert_eq!(["a", "b", "c"].map(|node| need_of(&[node], &shard).is_some()), [false, true, true]);
    }
}
