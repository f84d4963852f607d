//! What stands in for the register in the coordinator's own shard: before a recovery election, its caller asks every
//! node.
//!
//! A voter of that shard is removed only once those that stay hold a commit that the former members lack: all of three, or
//! four of five. They are on different machines, and only one of their disks may be bad. So if the coordinator has moved
//! on, and the silent nodes [could hold](Layout::most_replicas_on) only a minority of its replicas, some answer shows it.
//! That allows one silent machine or two, or a whole zone where no zone may hold a majority. With more silent the caller
//! waits, however long. Nodes that an operator has decommissioned can never be members, and are not asked.
//!
//! A bootstrap waits for every node. All its voters' disks are empty, so that argument is of no use, and any node may be
//! the last that knows of an earlier cluster. A node that has ever had a coordinator knows of one, though it never held that shard.
//!
//! One bad disk at a time could still be two among answers given at different times. So a node counts only if it
//! answers in a boot that began before the present round of questions: all that count were alive at one moment.

use std::collections::BTreeMap;

use crate::{
    Layout, Message, Micros, NodeId, ShardId, context::Context, log::EntryId, replication::consensus::Consensus,
};

/// Less than any real entry, and more than none.
const SOME_ENTRY: EntryId = EntryId { term: 0, index: 1 };

#[derive(Default)]
pub struct CommitProbe {
    /// A digest of the voters' boot ids, as for the register. The round began after all those boots had.
    boot_ids: Option<u64>,
    /// Random. Answers count only if they repeat it.
    round: u64,
    /// Each node's boot id, as it answered in this round and as it last did before.
    boots: BTreeMap<NodeId, u64>,
    earlier_boots: BTreeMap<NodeId, u64>,
    ask_again: Micros,
    /// As far as the caller knew when it last asked.
    decommissioned: Vec<NodeId>,
    is_bootstrap: bool,
    /// The furthest commit that anyone has told of.
    committed: EntryId,
}

impl CommitProbe {
    /// Any node answers. One with a replica of the coordinator's shard gives the furthest commit `held` there.
    pub fn answer(from: NodeId, round: u64, held: Option<EntryId>, had_coordinator: bool, context: &mut Context) {
        let heard_of = context.fates.descriptor(ShardId::COORDINATOR).members.version;
        let heard_of = if had_coordinator { heard_of.max(SOME_ENTRY) } else { heard_of };
        let committed = held.unwrap_or_default().max(heard_of);
        context.send(from, Message::CommitProbed { round, boot: context.boot, committed });
    }

    pub fn hear(&mut self, from: NodeId, round: u64, boot: u64, committed: EntryId) {
        self.committed = self.committed.max(committed);
        self.boots.extend((round == self.round).then_some((from, boot)));
    }

    /// No answer so far counts for the next election.
    pub(super) fn start_over(&mut self) {
        self.boot_ids = None;
    }

    fn begin_round(&mut self, round: u64) {
        self.earlier_boots.append(&mut self.boots);
        (self.round, self.ask_again) = (round, 0);
    }

    fn asked(&self, layout: &Layout) -> impl Iterator<Item = NodeId> {
        layout.node_ids().filter(|node| !self.decommissioned.contains(node))
    }

    fn silent(&self, layout: &Layout) -> impl Iterator<Item = NodeId> {
        self.asked(layout).filter(|node| !self.boots.contains_key(node))
    }

    fn has_heard_enough(&self, layout: &Layout) -> bool {
        let counts =
            |node: &NodeId| self.boots.get(node).is_some_and(|boot| self.earlier_boots.get(node) == Some(boot));
        (crate::mutant("commit-probe-ignores-the-silent") && self.boots.len() > 5)
            || self.can_do_without(self.asked(layout).filter(|node| !counts(node)), layout)
    }

    fn can_do_without(&self, nodes: impl Iterator<Item = NodeId>, layout: &Layout) -> bool {
        let minority = if self.is_bootstrap { 0 } else { layout.replicas.coordinator / 2 };
        layout.most_replicas_on(ShardId::COORDINATOR, nodes) <= minority
    }

    /// The nodes whose silence holds up a recovery election.
    pub(super) fn awaited(&self, layout: &Layout) -> Vec<NodeId> {
        self.silent(layout).filter(|_| self.boot_ids.is_some() && !self.has_heard_enough(layout)).collect()
    }

    pub(super) fn knows_more_than(&self, last: EntryId) -> bool {
        self.committed > last
    }

    /// Says whether the replica with this log may call a recovery election of these boots, and asks around if not.
    pub(super) fn allows(&mut self, boot_ids: u64, consensus: &Consensus, context: &mut Context) -> bool {
        self.decommissioned.clone_from(&consensus.members().decommissioned);
        self.is_bootstrap = consensus.last().index == 0;
        let layout = context.layout.clone();
        let is_same_election = self.boot_ids.replace(boot_ids) == Some(boot_ids);
        if self.committed > consensus.last() {
            self.boot_ids = None;
            return false;
        } else if is_same_election && self.has_heard_enough(&layout) {
            return true;
        } else if !is_same_election || self.can_do_without(self.silent(&layout), &layout) {
            self.begin_round(context.random.u64(..));
        }
        if context.now >= self.ask_again {
            self.ask_again = context.now + 2 * context.settings.tick();
            self.silent(&layout).for_each(|node| context.send(node, Message::CommitProbe { round: self.round }));
        }
        false
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_node_that_restarted_between_two_rounds_counts_as_silent_until_a_third() {
        let layout = Layout::plan(&["a", "b", "c"].map(String::from), &[]).unwrap();
        let mut commit_probe = CommitProbe::default();
        let mut is_enough = |round, boots: [u64; 2]| {
            commit_probe.begin_round(round);
            layout
                .node_ids()
                .zip(boots)
                .for_each(|(node, boot)| commit_probe.hear(node, round, boot, EntryId::default()));
            commit_probe.has_heard_enough(&layout)
        };
        assert!(!is_enough(1, [10, 20]));
        assert!(!is_enough(2, [10, 21]));
        assert!(is_enough(3, [10, 21]));
    }
}
