//! `restart`. No shard has two replicas on one machine, so with one machine away at a time each keeps its quorum.

use tidewater_protocol::NodeId;

use super::Session;
use crate::{
    Error,
    http::{
        operator::reshaping::{RESTART, RestartOrder},
        reports::{Ailment, ClusterReport, CountersReport},
    },
};

impl Session {
    /// If a machine does not come back, as with a broken build, this goes no further.
    pub(super) fn restart(&self, only: Option<&str>) -> Result<(), Error> {
        let machines = only.map_or_else(|| self.machines().into_iter().map(String::as_str).collect(), |it| vec![it]);
        for machine in machines {
            let nodes = self.nodes_on(machine)?;
            self.wait_until_healthy(&format!("catching up before {machine}"))?;
            self.restart_nodes(machine, &nodes)?;
            self.wait_until_recovered(machine, &nodes)?;
        }
        self.rebalance()
    }

    /// Until then it is still catching up, and would be a poor heir to the next machine's leaders.
    fn wait_until_recovered(&self, machine: &str, nodes: &[NodeId]) -> Result<(), Error> {
        self.wait_until(&format!("settling {machine}"), || {
            let ClusterReport { unwell, .. } = self.remote.get("/v1/cluster")?;
            let is_recovering =
                |name: &String| unwell.iter().any(|it| it.node == *name && it.ailment == Ailment::Recovering);
            let names = nodes.iter().map(|&node| &self.shape.layout.node(node).name);
            Ok(names.map(|name| (name, is_recovering(name).then(|| "is recovering".into()))).collect())
        })
    }

    /// A node that is down already, as on a drained machine that is switched off, is left alone.
    fn restart_nodes(&self, machine: &str, nodes: &[NodeId]) -> Result<(), Error> {
        let name = |node| &self.shape.layout.node(node).name;
        let started = |report: &CountersReport, node| Some(report.nodes.get(name(node))?.as_ref()?.started_micros);
        let before: CountersReport = self.remote.get("/v1/counters")?;
        let order: RestartOrder = nodes.iter().filter_map(|&node| Some((node, started(&before, node)?))).collect();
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
