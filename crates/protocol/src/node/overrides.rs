//! Deciding, from what every replica that is up has answered, who is to restart a shard under an operator's override.
//!
//! Only the best log of all may, and only with a quorum of the members that it names. With sound disks that is an
//! ordinary election, and loses nothing. With bad ones it still keeps all that any replica that is up has committed,
//! because that is looked at. Where the answers do not settle it, nothing is done.

use std::collections::BTreeSet;

use crate::{
    HealthFault, Incarnation, Layout, NodeId, NotOverridden, ShardId,
    log::{EntryId, Members},
    message::{Holdings, OverrideOrder, ReplicaStatus},
    speculation::ShardDescriptor,
};

/// All of three replicas, or a quorum of five.
const REPLICAS_THAT_HIDE_A_SHARD: usize = 3;

/// What one inspection found of one shard.
pub struct Survey<'a> {
    pub shard: ShardId,
    pub replicas: &'a [(NodeId, ReplicaStatus)],
    /// The nodes that did not answer in full.
    pub silent: &'a BTreeSet<NodeId>,
    /// Those of them that are known to be up.
    pub elusive: &'a BTreeSet<NodeId>,
    /// The newest incarnation and members that this node, or the register, knows of.
    pub known: (Incarnation, &'a Members),
    /// As this node knows it.
    pub descriptor: &'a ShardDescriptor,
    pub is_register_read: bool,
    /// The shard came from a backup.
    pub is_restored: bool,
    pub decommissioned: &'a [NodeId],
    /// The operator gives up work of which nobody knows whether it was committed, or whether there was any.
    pub accepts_doubt: bool,
}

impl Survey<'_> {
    /// A replica whose disk hangs can save no vote, so the others do without it if they can. Its commits still count.
    pub fn order(&self, layout: &Layout) -> Result<(NodeId, OverrideOrder), NotOverridden> {
        let hung = self.replicas.iter().filter(|(node, it)| it.unwell.contains(&(*node, HealthFault::SlowDisk)));
        let hung: Vec<NodeId> = hung.map(|(node, _)| *node).collect();
        match self.order_without(&hung, layout) {
            Err(NotOverridden::TooFew(_) | NotOverridden::NothingLeft | NotOverridden::Conflict { .. }) => {
                self.order_without(&[], layout)
            }
            order => order,
        }
    }

    fn order_without(&self, left_out: &[NodeId], layout: &Layout) -> Result<(NodeId, OverrideOrder), NotOverridden> {
        let changing = self.replicas.iter().filter(|(_, it)| it.holdings.is_none()).map(|(node, _)| *node);
        refuse_if_any(changing, NotOverridden::Changing)?;
        let has_answered = |node: &NodeId| self.replicas.iter().any(|(it, _)| it == node);
        refuse_if_any(self.elusive.iter().copied().filter(|it| !has_answered(it)), NotOverridden::Unheard)?;

        let rank = |(node, it): &(NodeId, &Holdings)| {
            let turn = it.newest_members.voters.iter().position(|voter| voter == node);
            (it.last, turn.is_some(), it.commit, it.may_start, std::cmp::Reverse(turn))
        };
        let able = holdings(self.replicas).filter(|(node, _)| !left_out.contains(node));
        let (caller, best) = able.max_by_key(rank).ok_or(NotOverridden::NothingLeft)?;
        let disputes = |other| lacks_commits(best, other) || self.lacks_durable_entries(best, other);
        let disputing = holdings(self.replicas).filter(|(_, other)| disputes(other)).map(|(node, _)| node);
        refuse_if_any(disputing, |nodes| NotOverridden::Conflict { best: caller, nodes })?;
        if !best.may_start {
            return Err(NotOverridden::NothingLeft);
        } else if self.shard == ShardId::COORDINATOR && best.last.index == 0 && !self.accepts_doubt {
            // Only the coordinator knows which shards have begun, and an empty one lets any be founded.
            return Err(NotOverridden::WouldBeginEmpty);
        } else if self.is_just_restored(best) && !self.is_register_read {
            // It could not serve, and its first entry would pass for proof that the cluster has lost a coordinator.
            return Err(NotOverridden::JustRestored);
        }

        let status = &self.replicas.iter().find(|(node, _)| *node == caller).expect("it has answered").1;
        let told = holdings(self.replicas).map(|(_, it)| it.commit).chain([self.known.1.version]);
        let committed = told.filter(|&id| best.lineage.holds(id)).max().unwrap_or_default();
        let newest = &best.newest_members;
        let in_force = if committed >= newest.version { newest } else { &status.members };
        let asked = newest.for_override_by(caller);
        if status.takes_no_part() || !(asked.includes(caller) || in_force.includes(caller)) {
            return Err(NotOverridden::CannotLead(caller));
        }
        let may_vote = |node: NodeId| {
            let is_stopped = self.replicas.iter().any(|(it, status)| *it == node && status.takes_no_part());
            let is_free = holdings(self.replicas).any(|(it, held)| it == node && held.removal <= Some(newest.version));
            is_free && !is_stopped && !left_out.contains(&node) && (node == caller || asked.voters.contains(&node))
        };
        // It wins by the newest members in its log, and commits by those in force. With one suspended, any quorum of the
        // former will do.
        demand_quorum(&asked, layout, may_vote)?;
        if in_force.suspended().is_none() || !asked.voters.contains(&caller) {
            demand_quorum(in_force, layout, may_vote)?;
        }
        if self.known.1.version > newest.version {
            demand_quorum(&self.known.1.reinstated(), layout, |node| !self.silent.contains(&node))?;
        }
        self.rule_out_a_move(layout)?;
        let in_doubt =
            holdings(self.replicas).filter(|(_, other)| self.may_lack_durable_entries(best, committed, other));
        let in_doubt = in_doubt.map(|(node, _)| node).filter(|_| !self.accepts_doubt);
        refuse_if_any(in_doubt, |nodes| NotOverridden::InDoubt { best: caller, nodes })?;

        let highest_term = self.replicas.iter().map(|(_, it)| it.term).fold(self.known.0, Incarnation::max);
        Ok((caller, OverrideOrder { boot: best.boot, last: best.last, committed, seen_at: best.at, highest_term }))
    }

    fn is_just_restored(&self, log: &Holdings) -> bool {
        let ends_with_restore = matches!(log.lineage.0[..], [.., before, last] if last.is_a_restore_after(before));
        self.is_restored && self.known.0 == 0 && ends_with_restore
    }

    /// An old disk may hold entries that committed later. The cuts of a later leader then say so.
    fn lacks_durable_entries(&self, log: &Holdings, other: &Holdings) -> bool {
        let durable_part = |end: &EntryId| {
            let &(term, cut) = self.descriptor.cuts.iter().rfind(|(term, _)| *term == end.term)?;
            Some(EntryId { term, index: cut.min(end.index) })
        };
        self.descriptor.incarnation >= log.last_override
            && other.lineage.0.iter().filter_map(durable_part).any(|id| !log.lineage.holds(id))
    }

    /// Or nothing may say either way. The entries are lost for sure only once a later term has committed without them.
    fn may_lack_durable_entries(&self, log: &Holdings, committed: EntryId, other: &Holdings) -> bool {
        let decided_below = committed.term.max(self.descriptor.incarnation).max(log.last_override);
        other.last.term >= decided_below && !log.lineage.holds(other.last)
    }

    /// With three machines silent, the shard may be on those, and these replicas be former members with bad disks.
    /// The register would say so. The coordinator has none.
    fn rule_out_a_move(&self, layout: &Layout) -> Result<(), NotOverridden> {
        let silent: Vec<NodeId> = self.silent.iter().copied().filter(|it| !self.decommissioned.contains(it)).collect();
        if layout.most_replicas_on(self.shard, silent.iter().copied()) < REPLICAS_THAT_HIDE_A_SHARD
            || self.is_register_read
        {
            Ok(())
        } else if self.shard != ShardId::COORDINATOR {
            Err(NotOverridden::NoRegister)
        } else {
            Err(NotOverridden::MayHaveMoved(silent))
        }
    }
}

/// The replicas whose commits part ways with the history that the most of them share. It takes no leader to see that.
pub fn dissenters(replicas: &[(NodeId, ReplicaStatus)]) -> Vec<NodeId> {
    let against = |log: &Holdings| -> Vec<NodeId> {
        holdings(replicas).filter(|(_, other)| lacks_commits(log, other)).map(|(node, _)| node).collect()
    };
    let logs = holdings(replicas).map(|(_, log)| (against(log), std::cmp::Reverse(log.last)));
    logs.min_by_key(|(nodes, last)| (nodes.len(), *last)).map_or(vec![], |(nodes, _)| nodes)
}

/// Commits that an earlier override has given up do not count, if it was in the same life of the shard.
fn lacks_commits(log: &Holdings, other: &Holdings) -> bool {
    let is_given_up = other.last.term < log.last_override && other.lineage.founding() == log.lineage.founding();
    !is_given_up && !log.lineage.holds(other.commit)
}

fn holdings(replicas: &[(NodeId, ReplicaStatus)]) -> impl Iterator<Item = (NodeId, &Holdings)> {
    replicas.iter().filter_map(|(node, it)| Some((*node, it.holdings.as_deref()?)))
}

fn demand_quorum(members: &Members, layout: &Layout, is_present: impl Fn(NodeId) -> bool) -> Result<(), NotOverridden> {
    let missing: Vec<NodeId> = members.voters.iter().copied().filter(|&voter| !is_present(voter)).collect();
    if members.is_quorum(layout, is_present) { Ok(()) } else { Err(NotOverridden::TooFew(missing)) }
}

fn refuse_if_any(
    nodes: impl Iterator<Item = NodeId>,
    refusal: impl FnOnce(Vec<NodeId>) -> NotOverridden,
) -> Result<(), NotOverridden> {
    let nodes: Vec<NodeId> = nodes.collect();
    if nodes.is_empty() { Ok(()) } else { Err(refusal(nodes)) }
}
