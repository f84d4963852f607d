//! How a replica stands, for whoever inspects the cluster.

use std::collections::BTreeSet;

use super::Replica;
use crate::{
    HealthFault, Incarnation, Micros, NodeId, SECOND, ShardId,
    context::Context,
    log::{EntryId, Members},
    message::{Holdings, ReplicaStatus},
};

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

    /// A leader's voters that lack what it had committed a second ago.
    pub fn laggards(&self, now: Micros) -> impl Iterator<Item = NodeId> {
        let due = self.commit_history.a_second_ago(now).unwrap_or(self.consensus.commit());
        self.consensus.members().voters.iter().copied().filter(move |&voter| self.consensus.matched(voter) < due)
    }

    pub fn status(&self, context: &Context) -> Option<ReplicaStatus> {
        let filling = self.leading.as_ref().filter(|leader| !leader.state_machine().is_serving(&context.layout));
        let undecided = self.leading.as_ref().map_or(0, |leader| leader.state_machine().head.undecided.len());
        let share = self.leading.as_ref().map(|leader| &leader.state_machine().head.share);
        let commit = self.consensus.commit();
        // A leader that is to leave stays while none of its successors can be elected, as when they are cut off from each other.
        let members = self.consensus.members();
        let cannot_leave = members.leaving == Some(context.id)
            && members.joining.is_none()
            && self.handover.failures() as usize >= members.voters.len() - 1;
        let is_awaited =
            |&voter: &NodeId| self.laggards(context.now).any(|it| it == voter) || (cannot_leave && voter != context.id);
        let callers = self.leading.iter().flat_map(|leader| leader.earlier_callers());
        let still_calling: BTreeSet<NodeId> = callers.filter(|&it| !self.consensus.members().includes(it)).collect();
        let unwell_peers = self.consensus.members().all().filter_map(|it| Some((it, context.health.ailment(it)?)));
        let own_disk = self.consensus.is_disk_hung(context).then_some((context.id, HealthFault::SlowDisk));
        let stuck_for = self.commit_history.stuck_for(context.now, commit);
        (!self.membership.is_retired()).then(|| ReplicaStatus {
            shard: self.shard,
            is_trusted: self.recovery.may_vote() && !self.is_dormant(),
            has_diverged: self.recovery.has_diverged(),
            stopped: self.stop.as_ref().map(|stop| stop.reason.clone()),
            is_serving: self.leading.is_some(),
            is_unchecked: context.store.is_unchecked(self.shard),
            term: self.consensus.term(),
            members: self.consensus.members().clone(),
            unsaved_entries: self.consensus.last().index - self.consensus.commit(),
            undecided_actions: undecided as u64,
            carried_lines: self.leading.as_ref().map_or(0, |it| it.state_machine().head.carrying.lines.len() as u64),
            awaited_carriers: self.rescue.iter().flat_map(|rescue| rescue.awaited()).collect(),
            waiting_for_memory: self.leading.as_ref().map_or(0, |leader| leader.runs_waiting_for_memory() as u64),
            filling: filling.map(|leader| leader.state_machine().head.share.rows),
            depth: share.map_or(0, |share| share.depth),
            waiting_for: match self.is_leading() {
                true => {
                    self.consensus.members().voters.iter().copied().filter(is_awaited).chain(still_calling).collect()
                }
                false if self.is_dormant() => vec![],
                false => self.recovery.awaited(&self.consensus, context),
            },
            unwell: unwell_peers.chain(own_disk).collect(),
            stalled_for: (self.is_leading() && stuck_for > SECOND + 4 * context.settings.flush).then_some(stuck_for),
            committed_in: self.consensus.last_committed().term,
            halted: self.recovery.halted(&self.consensus, context),
            holdings: (!self.recovery.has_leader(&self.consensus, context) && !self.snapshot_receiver.is_installing())
                .then(|| self.holdings(context)),
            register: if self.is_leading() && self.shard == ShardId::COORDINATOR { register(context) } else { vec![] },
        })
    }

    /// As far as it can tell by itself. One that is no longer a member has nothing to catch up with.
    pub fn is_caught_up(&self, context: &Context) -> bool {
        let members = &context.fates.descriptor(self.shard).members;
        let votes = self.recovery.may_vote() && !self.is_dormant() && members.voters.contains(&context.id);
        !members.includes(context.id) || (votes && !self.is_behind() && (self.is_leading() || self.follows().is_some()))
    }

    /// For a [`CommitProbe`](super::CommitProbe). A retired replica has no log, but knows that its removal has committed.
    pub fn furthest_commit(&self) -> EntryId {
        self.consensus.last_committed().max(self.membership.removal().unwrap_or_default())
    }

    fn holdings(&self, context: &Context) -> Box<Holdings> {
        let report = self.recovery.own_report(&self.consensus, context);
        Box::new(Holdings {
            boot: report.boot,
            at: context.now,
            last: report.last,
            commit: report.commit,
            lineage: self.consensus.lineage(),
            last_override: self.recovery.overrides().last(&self.consensus),
            newest_members: report.members,
            may_start: self.recovery.may_start(&self.consensus, context),
            removal: self.membership.removal(),
            hears: self.recovery.recent_reporters(context).collect(),
        })
    }
}

fn register(context: &Context) -> Vec<(ShardId, Incarnation, Members)> {
    context.fates.changes_since(0).map(|it| (it.shard, it.incarnation, it.members.clone())).collect()
}
