//! How a replica stands, for whoever inspects the cluster.

use serde::{Deserialize, Serialize};

use super::Replica;
use crate::{
    Depth, HealthFault, Incarnation, Layout, Loss, Micros, NodeId, SECOND, ShardId,
    context::Context,
    log::{EntryId, Lineage, Members},
};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReplicaStatus {
    pub shard: ShardId,
    pub is_trusted: bool,
    pub has_diverged: bool,
    /// Why it has stopped, if it can make no sense of its log or its state.
    pub stopped: Option<String>,
    pub is_serving: bool,
    /// Its saved rows may hide damage.
    pub is_unchecked: bool,
    pub term: Incarnation,
    pub members: Members,
    pub unsaved_entries: u64,
    pub undecided_actions: u64,
    pub waiting_for_memory: u64,
    pub filling: Option<u64>,
    /// From a leader: how often its shard has been split, and the tables that keep it from being split again.
    pub depth: Depth,
    pub shared_tables: Vec<String>,
    /// From a leader: the voters whose disks are not known to hold all that was committed a second ago.
    /// From a replica with no leader: the nodes that it must hear from.
    pub waiting_for: Vec<NodeId>,
    pub stalled_for: Option<Micros>,
    /// What its node finds wrong with the other members.
    pub unwell: Vec<(NodeId, HealthFault)>,
    /// The term of the last commit that it knows of.
    pub committed_in: Incarnation,
    /// From a replica with the best log and no leader: why it does not restart the shard.
    pub halted: Option<Loss>,
    /// Unless it has a leader, or is swapping its store.
    pub holdings: Option<Box<Holdings>>,
    /// From the coordinator's leader: what it knows of the shards that have had a leader.
    pub register: Vec<(ShardId, Incarnation, Members)>,
}

/// What a replica could bring to a restart of its shard.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Holdings {
    pub boot: u64,
    /// By its own clock.
    pub at: Micros,
    pub last: EntryId,
    pub commit: EntryId,
    pub lineage: Lineage,
    pub newest_members: Members,
    pub last_override: Incarnation,
    pub may_start: bool,
    /// The version of the members that last left it out. It votes under no earlier ones.
    pub removal: Option<EntryId>,
    /// The other replicas whose reports reach it.
    pub hears: Vec<NodeId>,
}

impl ReplicaStatus {
    pub(crate) fn takes_no_part(&self) -> bool {
        self.has_diverged || self.stopped.is_some()
    }

    pub(crate) fn fits(&self, layout: &Layout) -> bool {
        layout.has_shard(self.shard)
            && self.members.fits(layout)
            && self.waiting_for.iter().all(|&node| layout.has_node(node))
            && self.register.iter().all(|(_, _, members)| members.fits(layout))
            && self
                .holdings
                .iter()
                .all(|it| it.newest_members.fits(layout) && it.hears.iter().all(|&node| layout.has_node(node)))
    }
}

impl Replica {
    pub(super) fn sample_commits(&mut self, now: Micros) {
        // One that has been elected may be stuck on its very first entry.
        if self.consensus.is_leader() {
            let has_uncommitted = self.wants_seal() || self.consensus.last().index > self.consensus.commit();
            self.commit_history.sample(now, self.consensus.commit(), has_uncommitted);
        } else {
            self.commit_history = Default::default();
        }
    }

    pub fn status(&self, context: &Context) -> Option<ReplicaStatus> {
        let filling = self.leading.as_ref().filter(|leader| !leader.state_machine().is_serving(&context.layout));
        let undecided = self.leading.as_ref().map_or(0, |leader| leader.state_machine().head.undecided.len());
        let share = self.leading.as_ref().map(|leader| &leader.state_machine().head.share);
        let commit = self.consensus.commit();
        let due = self.commit_history.a_second_ago(context.now).unwrap_or(commit);
        let is_behind = |&voter: &NodeId| self.consensus.matched(voter) < due;
        let stuck_for = self.commit_history.stuck_for(context.now, commit);
        (!self.moves.is_retired()).then(|| ReplicaStatus {
            shard: self.shard,
            is_trusted: self.rejoin.is_trusted && !self.is_dormant(),
            has_diverged: self.rejoin.has_diverged,
            stopped: self.stop.as_ref().map(|stop| stop.reason.clone()),
            is_serving: self.leading.is_some(),
            is_unchecked: context.store.is_unchecked(self.shard),
            term: self.consensus.term(),
            members: self.consensus.members().clone(),
            unsaved_entries: self.consensus.last().index - self.consensus.commit(),
            undecided_actions: undecided as u64,
            waiting_for_memory: self.leading.as_ref().map_or(0, |leader| leader.runs_waiting_for_memory() as u64),
            filling: filling.map(|leader| leader.state_machine().head.share.rows),
            depth: share.map_or(0, |share| share.depth),
            shared_tables: share.into_iter().flat_map(|share| share.shared_tables.clone()).collect(),
            waiting_for: match self.is_leading() {
                true => self.consensus.members().voters.iter().copied().filter(is_behind).collect(),
                false if self.is_dormant() => vec![],
                false => self.awaited(context),
            },
            unwell: self.consensus.members().all().filter_map(|it| Some((it, context.health.ailment(it)?))).collect(),
            stalled_for: (self.is_leading() && stuck_for > SECOND + 4 * context.settings.flush).then_some(stuck_for),
            committed_in: self.consensus.last_committed().term,
            halted: self.halted(context),
            holdings: (!self.has_leader(context) && !self.snapshots.is_installing()).then(|| self.holdings(context)),
            register: if self.is_leading() && self.shard == ShardId::COORDINATOR { register(context) } else { vec![] },
        })
    }

    fn holdings(&self, context: &Context) -> Box<Holdings> {
        let report = self.own_report(context);
        Box::new(Holdings {
            boot: self.boot,
            at: context.now,
            last: report.last,
            commit: report.commit,
            lineage: self.consensus.lineage(),
            last_override: self.last_override(),
            newest_members: report.members,
            may_start: self.may_start(context),
            removal: self.moves.removal(),
            hears: self.recovery_elections.recent_reporters(context).collect(),
        })
    }
}

fn register(context: &Context) -> Vec<(ShardId, Incarnation, Members)> {
    context.fates.changes_since(0).map(|it| (it.shard, it.incarnation, it.members.clone())).collect()
}
