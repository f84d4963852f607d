//! How a replica stands, for whoever inspects the cluster.

use serde::{Deserialize, Serialize};

use super::Replica;
use crate::{Ailment, Incarnation, Layout, Micros, NodeId, SECOND, ShardId, context::Context, log::Members};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReplicaStatus {
    pub shard: ShardId,
    pub is_trusted: bool,
    pub has_diverged: bool,
    pub is_serving: bool,
    pub term: Incarnation,
    pub members: Members,
    pub unsaved_entries: u64,
    pub undecided_actions: u64,
    pub filling: Option<u64>,
    /// From a leader: the voters whose disks are not known to hold all that was committed a second ago.
    /// From a replica with no leader: the nodes that it must hear from.
    pub waiting_for: Vec<NodeId>,
    pub stalled_for: Option<Micros>,
    /// What its node finds wrong with the other members.
    pub unwell: Vec<(NodeId, Ailment)>,
}

impl ReplicaStatus {
    pub(crate) fn fits(&self, layout: &Layout) -> bool {
        layout.has_shard(self.shard)
            && self.members.fits(layout)
            && self.waiting_for.iter().all(|&node| layout.has_node(node))
    }
}

impl Replica {
    pub(super) fn sample_commits(&mut self, now: Micros) {
        if self.is_leading() {
            let has_uncommitted = self.wants_seal() || self.consensus.last().index > self.consensus.commit();
            self.commit_history.sample(now, self.consensus.commit(), has_uncommitted);
        }
    }

    pub fn status(&self, context: &Context) -> Option<ReplicaStatus> {
        let filling = self.leading.as_ref().filter(|leader| !leader.state_machine().is_serving(&context.layout));
        let undecided = self.leading.as_ref().map_or(0, |leader| leader.state_machine().head.undecided.len());
        let commit = self.consensus.commit();
        let due = self.commit_history.a_second_ago(context.now).unwrap_or(commit);
        let is_behind = |&voter: &NodeId| self.consensus.matched(voter) < due;
        let stuck_for = self.commit_history.stuck_for(context.now, commit);
        (!self.is_dormant() || self.rejoin.has_diverged).then(|| ReplicaStatus {
            shard: self.shard,
            is_trusted: self.rejoin.is_trusted,
            has_diverged: self.rejoin.has_diverged,
            is_serving: self.leading.is_some(),
            term: self.consensus.term(),
            members: self.consensus.members().clone(),
            unsaved_entries: self.consensus.last().index - self.consensus.commit(),
            undecided_actions: undecided as u64,
            filling: filling.map(|leader| leader.state_machine().head.share.rows),
            waiting_for: match self.is_leading() {
                true => self.consensus.members().voters.iter().copied().filter(is_behind).collect(),
                false if self.rejoin.has_diverged => vec![],
                false => self.awaited(context),
            },
            unwell: self.consensus.members().all().filter_map(|it| Some((it, context.health.ailment(it)?))).collect(),
            stalled_for: (self.is_leading() && stuck_for > SECOND + 4 * context.settings.flush).then_some(stuck_for),
        })
    }
}
