//! The commands that change a cluster while it serves.
//!
//! The cluster does the work. A command gives the order and watches, so it may be interrupted and run again.

mod drain;
mod grow;
mod progress;
mod restart;
mod upgrade;

use std::time::Duration;

use tidewater_protocol::{NodeId, ServicePlan};

use self::{grow::GrowArgs, progress::Survey};
use super::{Remote, Target};
use crate::{
    Error,
    cluster::{Folder, Topology, restored},
    http::{
        operator::reshaping::{DRAINED, REBALANCE, SHAPE},
        reports::{ClusterReport, ShardReport},
    },
};

#[derive(Clone, Debug, clap::Subcommand)]
pub enum ReshapeCommand {
    /// Add machines, shards or services, and move their share of the work to them
    Grow {
        #[command(flatten)]
        args: GrowArgs,
        #[command(flatten)]
        watch: Watch,
    },
    /// Move every replica off a machine, so that it can be switched off
    Drain {
        machine: String,
        #[command(flatten)]
        watch: Watch,
    },
    /// Let a drained machine have its replicas back
    Undrain {
        machine: String,
        #[command(flatten)]
        watch: Watch,
    },
    /// Drain a machine for good, so that no restart of the cluster waits for it. This cannot be undone
    Decommission {
        machine: String,
        #[command(flatten)]
        watch: Watch,
    },
    /// Bring every leader and replica to its preferred node
    Rebalance(Watch),
    /// Restart nodes without losing work, on whichever build is now installed where they were started from
    #[command(group = clap::ArgGroup::new("which").required(true))]
    Restart {
        /// Every machine, one at a time
        #[arg(long, group = "which")]
        rolling: bool,
        /// This machine alone
        #[arg(long, group = "which")]
        machine: Option<String>,
        #[command(flatten)]
        watch: Watch,
    },
    /// Let the cluster use what a new release of Tidewater has added, once every node runs it. This cannot be undone
    FinishUpgrade(Target),
}

#[derive(Clone, Debug, clap::Args)]
pub struct Watch {
    #[command(flatten)]
    target: Target,
    /// Stop waiting when nothing new has happened for this long
    #[arg(long, default_value_t = 120)]
    patience_s: u64,
}

/// A command's dealings with a running cluster.
struct Session {
    remote: Remote,
    /// Whether every node runs on this host, without a cluster file.
    is_local: bool,
    cluster: String,
    shape: Topology,
    json: bool,
    timeout: Duration,
}

impl ReshapeCommand {
    pub(super) fn run(self, services: &[ServicePlan]) -> Result<(), Error> {
        match self {
            Self::Grow { args, watch } => Session::open(watch)?.grow(&args, services),
            Self::Drain { machine, watch } => Session::open(watch)?.drain(&machine),
            Self::Undrain { machine, watch } => Session::open(watch)?.undrain(&machine),
            Self::Decommission { machine, watch } => Session::open(watch)?.decommission(&machine),
            Self::FinishUpgrade(target) => target.finish_upgrade(),
            Self::Rebalance(watch) => Session::open(watch)?.rebalance(),
            Self::Restart { machine, watch, .. } => Session::open(watch)?.restart(machine.as_deref(), services),
        }
    }
}

impl Session {
    fn open(Watch { target, patience_s }: Watch) -> Result<Session, Error> {
        let folder = Folder::at(&target.dir)?;
        let plan = folder.plan()?;
        let remote = Remote::new(&plan, &folder)?;
        let (shape, timeout) = (remote.get(SHAPE)?, Duration::from_secs(patience_s));
        Ok(Session {
            remote,
            is_local: plan.machine.is_none(),
            cluster: plan.cluster,
            shape,
            json: target.json,
            timeout,
        })
    }

    /// The coordinator moves replicas by itself. It moves a leader only off a crowded node, so this asks for the rest.
    fn rebalance(&self) -> Result<(), Error> {
        let (layout, mut drained) = (&self.shape.layout, self.drained()?);
        self.wait_until("placing shards", || {
            // Another command may drain a machine meanwhile. The coordinator cannot say while it is itself moving.
            self.drained().into_iter().for_each(|nodes| drained = nodes);
            let (mut survey, mut wants_handover) = (Survey::default(), false);
            for (shard, report) in layout.shards.iter().zip(self.shards()?) {
                let name = |node: &NodeId| (!drained.contains(node)).then(|| &layout.node(*node).name);
                let absent = shard.preferred.iter().filter_map(name).find(|node| !report.replicas.contains(node));
                let leader = name(&shard.preferred[0]).filter(|&leader| report.leader.as_ref() != Some(leader));
                let moving = absent.map(|node| format!("is moving a replica to {node}"));
                let obstacle = moving.or_else(|| unreadiness(&report));
                wants_handover |= obstacle.is_none() && leader.is_some();
                survey.count(&shard.name, obstacle.or(leader.map(|node| format!("is handing over to {node}"))));
            }
            if wants_handover {
                self.remote.post::<()>(REBALANCE)?;
            }
            Ok(survey)
        })
    }

    fn shards(&self) -> Result<Vec<ShardReport>, Error> {
        let ClusterReport { shards, .. } = self.remote.cluster_report()?.by_shard();
        match shards.len() < self.shape.layout.shards.len() {
            true => Err(Error::Unreachable("the one that answered has not heard of the new shards".into())),
            false => Ok(shards),
        }
    }

    /// What may be in the way: a node that is unwell, or a shard that was added and has never started.
    fn advice(&self) -> Vec<String> {
        let Ok(ClusterReport { shards, unwell }) = self.remote.cluster_report().map(ClusterReport::by_shard) else {
            return vec![];
        };
        let is_unfounded = |it: &ShardReport| it.leader.is_none() && it.incarnation == 0;
        let names: Vec<_> = shards
            .into_iter()
            .skip(1 + restored::shards_in(&self.cluster))
            .filter(is_unfounded)
            .map(|shard| shard.name)
            .collect();
        let way_out = "if one of a new shard's nodes is gone for good, `override` starts it on the others";
        let unfounded = (!names.is_empty()).then(|| format!("never started: {}; {way_out}", names.join(", ")));
        let unwell = unwell.iter().map(|it| format!("{} is unwell, and so leads nothing: {}", it.node, it.why));
        unwell.chain(unfounded).collect()
    }

    fn drained(&self) -> Result<Vec<NodeId>, Error> {
        self.remote.get(DRAINED)
    }

    fn machines(&self) -> Vec<&String> {
        let mut machines: Vec<_> = self.shape.machines().collect();
        machines.sort_unstable();
        machines.dedup();
        machines
    }

    fn nodes_on(&self, machine: &str) -> Result<Vec<NodeId>, Error> {
        let nodes = self.shape.nodes_on(machine);
        if nodes.is_empty() { Err(Error::unknown("machine", machine, self.machines())) } else { Ok(nodes) }
    }
}

fn unreadiness(shard: &ShardReport) -> Option<String> {
    match shard {
        ShardReport { leader: None, .. } => Some("has no leader".into()),
        ShardReport { stalled_ms: Some(_), .. } => Some("commits nothing".into()),
        ShardReport { filling_rows: Some(rows), .. } => Some(format!("has got {rows} rows from its parent")),
        ShardReport { waiting_for, .. } if !waiting_for.is_empty() => {
            Some(format!("is catching up, and waits for {}", waiting_for.join(", ")))
        }
        ShardReport { caught_up: false, .. } => Some("is catching up".into()),
        _ => None,
    }
}
