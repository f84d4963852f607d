//! Which [`lasting`](super::lasting) faults the cluster must do with, by what was done to it and not by what it says.

use tidewater_protocol::{NodeId, ShardId};

use super::Run;
use crate::Workload;

impl<W: Workload> Run<W> {
    /// Says whether something had to be mended.
    pub(super) fn mend_one_for_a_quorum(&mut self) -> bool {
        self.react();
        let suspects = self.cluster.layout().shard_ids().find_map(|shard| self.obstacles_to(shard));
        let Some(suspects) = suspects.or_else(|| self.pair_with_no_relay().map(|_| self.cluster.nodes())) else {
            return false;
        };
        let nodes = suspects.iter().filter(|&&node| !self.lasting.can_save(node)).map(|&node| (node, node));
        let cuts = self.lasting.cuts.iter().filter(|(from, to)| suspects.contains(from) && suspects.contains(to));
        let faults: Vec<(NodeId, NodeId)> = nodes.chain(cuts.copied()).collect();
        match self.dice.pick(&faults) {
            (node, same) if node == same => self.set_harm(node, None),
            (from, to) => self.set_cut(from, to, false),
        }
        true
    }

    /// Whether this voter is linked to a quorum, of those that are `left`.
    pub(super) fn can_lead(&self, leader: NodeId, voters: &[NodeId], left: &[NodeId]) -> bool {
        let machine = |node: &NodeId| self.cluster.layout().node(*node).machine;
        // Where two voters are on one machine, half of all are enough if neither is among them.
        let is_alone = |node: &&NodeId| voters.iter().filter(|it| machine(it) == machine(node)).count() == 1;
        let apart = voters.iter().filter(is_alone);
        let follows = |node: &&NodeId| left.contains(node) && self.lasting.are_linked(leader, **node);
        left.contains(&leader)
            && (voters.iter().filter(follows).count() > voters.len() / 2
                || (apart.clone().count() + 2 == voters.len() && apart.filter(follows).count() >= voters.len() / 2))
    }

    /// The nodes among which something must be mended, if the shard has no quorum.
    fn obstacles_to(&self, shard: ShardId) -> Option<Vec<NodeId>> {
        let (lasting, roster) = (&self.lasting, self.cluster.roster(shard));
        let voters = roster.voters.clone();
        let can_elect = |voters_left: &[NodeId]| voters.iter().any(|&it| self.can_lead(it, &voters, voters_left));
        let may_vote = |node: &NodeId| lasting.can_save(*node) && lasting.trusted.contains(&(shard, *node));
        if can_elect(&voters.iter().copied().filter(may_vote).collect::<Vec<_>>()) {
            return None;
        }
        // A recovery election asks every voter that the best log names, since a bad disk could hide a commit. Of five
        // replicas it does without one that is dead. That it does without a hung disk is left to the scenarios.
        let minority = self.cluster.layout().replicas_of(shard) / 2;
        let half_suspended = roster.suspended.filter(|_| !roster.is_recorded);
        // Three do without a fourth whose promotion is not in the register. The coordinator's shard has no register.
        // A pair cannot do without a suspended replica that it has begun to take back, since that is one of the three.
        let does_without = shard != ShardId::COORDINATOR && minority == 1 && voters.len() >= 3;
        let half_promoted = self.cluster.half_promoted(shard).filter(|_| !does_without);
        let named = voters.iter().copied().chain(half_suspended.or(half_promoted));
        let (able, unable): (Vec<NodeId>, Vec<NodeId>) = named.partition(|&voter| lasting.can_save(voter));
        let is_held_up = unable.len() >= minority || unable.iter().any(|&voter| !lasting.is_dead(voter));
        if !can_elect(&able) || (is_held_up && unable.iter().any(|it| voters.contains(it))) {
            return Some(voters);
        } else if is_held_up {
            return Some(unable);
        }
        // The coordinator restarts only if the dead could not hold most of its replicas.
        let dead: Vec<NodeId> = self.cluster.nodes().into_iter().filter(|&node| lasting.is_dead(node)).collect();
        let may_hide_it = self.cluster.layout().most_replicas_on(shard, dead.iter().copied()) > minority;
        (shard == ShardId::COORDINATOR && may_hide_it).then_some(dead)
    }

    /// A detour takes one hop, by a third machine.
    fn pair_with_no_relay(&self) -> Option<(NodeId, NodeId)> {
        let (lasting, machine) = (&self.lasting, |node| self.cluster.layout().node(node).machine);
        lasting.cuts.iter().copied().find(|&(from, to)| {
            let is_relay = |relay| {
                !lasting.is_dead(relay)
                    && [from, to].iter().all(|&end| machine(end) != machine(relay) && lasting.are_linked(end, relay))
            };
            !lasting.is_dead(from) && !lasting.is_dead(to) && !self.cluster.nodes().into_iter().any(is_relay)
        })
    }
}
