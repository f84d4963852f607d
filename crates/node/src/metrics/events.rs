//! Turns the protocol's events into log lines and counts.

use tidewater_protocol::{Event, Layout, ShardId};
use tracing::{error, info, trace, warn};

use crate::Counters;

pub fn record(event: Event, layout: &Layout, counters: &mut Counters) {
    // A run's home comes from the log, which may lie.
    let name = |shard: ShardId| layout.shards.get(usize::from(shard.0)).map_or("unknown", |it| it.name.as_str());
    match event {
        Event::Leading { shard, incarnation } => {
            counters.elections += 1;
            info!(shard = name(shard), incarnation, "leading");
        }
        Event::Deposed { shard, incarnation } => info!(shard = name(shard), incarnation, "no longer leading"),
        Event::Trusted { shard } => info!(shard = name(shard), "caught up, and may vote"),
        Event::Waiting { shard, nodes } => {
            let waiting_for: Vec<_> = nodes.iter().map(|&node| &layout.node(node).name).collect();
            error!(
                shard = name(shard),
                ?waiting_for,
                "no leader until these nodes answer; if they never will, see `override --help`"
            );
        }
        Event::Halted { shard, loss } => {
            error!(
                shard = name(shard),
                "no leader, because {loss}. See \"A halted shard\" in docs/operating/runbook.md"
            )
        }
        Event::Damaged { shard, reason } => {
            error!(shard = name(shard), reason, "its saved state is damaged; it will catch up. Check the disk");
        }
        Event::Diverged { shard, leader, commit } => error!(
            shard = name(shard),
            leader = layout.node(leader).name,
            commit,
            "this replica has stopped: it holds committed work that its leader lacks, so the shard has lost some. \
             Copy this node's data folder before anything else, and see \"A diverged replica\" in docs/operating/runbook.md"
        ),
        Event::Stopped { shard, reason, is_for_good } => error!(
            shard = name(shard),
            reason,
            "this replica has stopped{}, and has kept its disk. See \"A stopped replica\" in docs/operating/runbook.md",
            if is_for_good { "" } else { " for a moment" }
        ),
        Event::StoreBehind { bytes } => {
            warn!(
                bytes,
                "checkpoints are saved too slowly, so this node's replicas lag and do not lead. Check the disk"
            );
        }
        Event::PeerHealth { node, ailment: Some(ailment) } => {
            tracing::warn!(peer = layout.node(node).name, "a peer is unwell: {}", ailment.describe());
        }
        Event::PeerHealth { node, ailment: None } => info!(peer = layout.node(node).name, "a peer is well again"),
        Event::Detour { to, via: Some(relay) } => warn!(
            peer = layout.node(to).name,
            relay = layout.node(relay).name,
            "going round a bad link: the peer answers much sooner through another node. Check the network between the two"
        ),
        Event::Detour { to, via: None } => info!(peer = layout.node(to).name, "using the direct link again"),
        Event::IncrementTaken { shard, index } => tracing::debug!(shard = name(shard), index, "took an increment"),
        Event::SnapshotInstalled { shard, index } => info!(shard = name(shard), index, "installed a snapshot"),
        Event::SnapshotOutrun { shard, to } => warn!(
            shard = name(shard),
            peer = layout.node(to).name,
            "a replica cannot be rebuilt, as the rows change faster than it takes them. Check its disk and its link"
        ),
        Event::MembersChanged { shard, voters, suspended, .. } => {
            let voters: Vec<_> = voters.iter().map(|&node| &layout.node(node).name).collect();
            let suspended = suspended.map(|node| layout.node(node).name.as_str());
            info!(shard = name(shard), ?voters, suspended, "members changed");
        }
        Event::Retired { shard } => info!(shard = name(shard), "no longer a replica"),
        Event::RolledBack { shard, actions } => {
            counters.actions_discarded += actions as u64;
            info!(shard = name(shard), actions, "rolled back");
        }
        Event::Rescued { shard, carriers, records } => info!(shard = name(shard), carriers, records, "rescued"),
        Event::AwaitingCarriers { shard, carriers } => {
            let carriers = Vec::from_iter(carriers.into_iter().map(name)).join(", ");
            warn!(
                shard = name(shard),
                carriers, "cannot serve until these shards, which may hold its steps, can commit"
            );
        }
        Event::Split { child, stage } => info!(new_shard = name(child), ?stage, "splitting"),
        Event::ChildrenPutOff { shard, times } => {
            warn!(shard = name(shard), times, "children wait for other runs to end; cancel some, or add shards");
        }
        Event::DisksAreShort(true) => {
            error!("refusing new workflows, since most of some shard's disks are short of space")
        }
        Event::DisksAreShort(false) => info!("taking new workflows again, since the disks have room"),
        Event::ShortOfMemory { shard, runs, first } => {
            warn!(shard = name(shard), runs, ?first, "runs wait for memory; cancel some, or give the nodes more");
        }
        Event::Paused { run, id, why } => error!(shard = name(run.home), workflow = id, "a workflow is paused: {why}"),
        Event::Stuck { shard, runs, oldest, why } => {
            warn!(shard = name(shard), runs, oldest, why, "runs are stuck; see `workflows list --state stuck`");
        }
        Event::CallsUnclear { shard, effect, attempts, why } => {
            warn!(shard = name(shard), effect, attempts, why, "outside calls get no clear answer");
        }
        Event::Decommissioned { nodes } => info!(?nodes, "nodes are decommissioned"),
        Event::Trace(step) => trace!(?step),
    }
}
