//! Where replicas and leaders should be: on their preferred nodes, unless those are dead or drained. A node that is
//! short of disk space keeps its replicas, and is given no more.
//!
//! A lost zone's replicas are not rebuilt where that would give another zone a majority of them. With a leader zone,
//! each shard is led from the first zone in [one order](crate::Layout::leader_rank) that has a well replica.
//!
//! It decides from what it sees now and remembers no plan, so a new coordinator simply carries on.

use std::collections::BTreeSet;

use super::reporter::STATUS_INTERVAL;
use crate::{
    Micros, NodeId, SECOND, ShardId,
    context::Context,
    log::Members,
    message::{Order, Status},
    speculation::ShardDescriptor,
};

/// How long a node must have been back, with its store keeping up, before work is moved to it for tidiness alone.
const SETTLING: Micros = 5 * SECOND;

/// Shards that may be copying a replica at once, so that losing many machines causes no storm.
const MOST_MOVES: usize = 16;

/// Leaders return to the leader zone in this many batches, a round apart, so that its nodes take the load in steps.
const RETURN_BATCHES: usize = 4;

/// Counted in the coordinator's own rounds, so that a pause of the coordinator makes nobody look dead.
#[derive(Clone, Default)]
struct Pulse {
    boot: Option<u64>,
    /// By thread, so that those that work do not vouch for one that is stuck.
    silences: Vec<Micros>,
    /// That of the thread that has been silent longest.
    silent_for: Micros,
    alive_for: Micros,
    short_of_space_for: Micros,
}

pub struct Health {
    pulses: Vec<Pulse>,
    /// Nodes that are to hold no replica.
    pub drained: BTreeSet<NodeId>,
    /// Those that the layout gives no more.
    left_out: BTreeSet<NodeId>,
    next_round: Micros,
    rounds: usize,
}

/// What the nodes hold.
struct Loads {
    replicas_by_node: Vec<usize>,
    /// A dedicated node seldom leads two shards, however many its machine does.
    leaders_by_machine: Vec<usize>,
}

impl Health {
    pub fn new(context: &Context) -> Health {
        Health {
            pulses: vec![Pulse::default(); context.layout.nodes.len()],
            drained: BTreeSet::new(),
            left_out: BTreeSet::new(),
            next_round: 0,
            rounds: 0,
        }
    }

    pub fn hear(&mut self, node: NodeId, status: &Status, context: &Context) {
        if status.is_disk_hung {
            return;
        }
        self.pulses.resize(context.layout.nodes.len(), Pulse::default());
        let has_lapsed = !self.is_alive(node);
        let pulse = &mut self.pulses[usize::from(node.0)];
        if pulse.boot.replace(status.boot) != Some(status.boot) {
            // Otherwise each change of coordinator would make every node settle again.
            let alive_for = if pulse.silent_for <= 3 * STATUS_INTERVAL { status.steady_for.min(SETTLING) } else { 0 };
            (pulse.silences, pulse.alive_for) = (vec![0; status.threads.into()], alive_for);
        } else if has_lapsed || status.is_store_behind {
            pulse.alive_for = 0;
        }
        pulse.silences.get_mut(status.thread.index()).into_iter().for_each(|silence| *silence = 0);
        pulse.silent_for = if crate::mutant("one-thread-vouches-for-all") {
            0
        } else {
            pulse.silences.iter().copied().max().unwrap_or(0)
        };
    }

    pub fn tick(&mut self, context: &Context) -> Vec<(ShardId, Order)> {
        if context.now < self.next_round {
            return vec![];
        }
        self.next_round = context.now + STATUS_INTERVAL;
        self.rounds += 1;
        self.left_out = context.layout.left_out_nodes();
        // One may have been undrained while its decommissioning was on its way to the log.
        self.drained.extend(&context.fates.descriptor(ShardId::COORDINATOR).members.decommissioned);
        self.pulses.resize(context.layout.nodes.len(), Pulse::default());
        for pulse in &mut self.pulses {
            let spans = pulse.silences.iter_mut().chain([&mut pulse.silent_for, &mut pulse.alive_for]);
            spans.for_each(|span| *span += STATUS_INTERVAL);
        }
        for (node, pulse) in context.layout.node_ids().zip(&mut self.pulses) {
            let is_short = context.short_of_space.contains(&node);
            pulse.short_of_space_for = if is_short { pulse.short_of_space_for + STATUS_INTERVAL } else { 0 };
        }
        let descriptors = context.layout.shard_ids().map(|shard| context.fates.descriptor(shard));
        let mut loads = Loads {
            replicas_by_node: vec![0; self.pulses.len()],
            leaders_by_machine: vec![0; context.layout.machines.len()],
        };
        for descriptor in descriptors.clone() {
            descriptor.members.all().for_each(|node| loads.replicas_by_node[usize::from(node.0)] += 1);
            loads.leaders_by_machine[context.layout.node(descriptor.leader).machine] += 1;
        }
        let working = descriptors.filter(|it| it.incarnation > 0 && self.may_take_orders(it.leader));
        let mut moves =
            working.clone().filter(|it| it.members.newcomer().is_some_and(|node| self.is_alive(node))).count();
        let mut orders = vec![];
        for descriptor in working {
            let replacement = self.replacement(descriptor, &loads, context).filter(|_| moves < MOST_MOVES);
            if let Some((leaving, joining)) = replacement {
                moves += 1;
                loads.replicas_by_node[usize::from(joining.0)] += 1;
                orders
                    .push((descriptor.shard, Order::Replace { version: descriptor.members.version, leaving, joining }));
            } else if self.should_give_up_newcomer(&descriptor.members, context) {
                orders.push((descriptor.shard, Order::GiveUp(descriptor.members.version)));
            } else if let Some(to) = self.leader_in_better_zone(descriptor, &loads, context) {
                let batch = usize::from(context.layout.partner(descriptor.shard).0) % RETURN_BATCHES;
                let is_due = context.layout.leader_rank(to) > 0 || batch == self.rounds % RETURN_BATCHES;
                orders.extend(is_due.then_some((descriptor.shard, Order::HandOver { to })));
            } else {
                // The leader obeys the first that it can. Only it knows whether the preferred node is on probation.
                let (better, less_busy) = (
                    self.better_leader(descriptor, &loads, context),
                    self.less_busy_leader(descriptor, &loads, context),
                );
                if let Some(to) = less_busy {
                    loads.leaders_by_machine[context.layout.node(descriptor.leader).machine] -= 1;
                    loads.leaders_by_machine[context.layout.node(to).machine] += 1;
                }
                orders.extend(better.into_iter().chain(less_busy).map(|to| (descriptor.shard, Order::HandOver { to })));
            }
        }
        orders
    }

    pub fn silent_for(&self, node: NodeId) -> Micros {
        self.pulses.get(usize::from(node.0)).map_or(0, |pulse| pulse.silent_for)
    }

    pub fn is_alive(&self, node: NodeId) -> bool {
        let pulse = self.pulses.get(usize::from(node.0));
        pulse.is_some_and(|pulse| pulse.boot.is_some() && pulse.silent_for <= 3 * STATUS_INTERVAL)
    }

    /// A node with a stuck thread still leads shards on its others.
    fn may_take_orders(&self, node: NodeId) -> bool {
        self.pulses[usize::from(node.0)].silences.iter().any(|&silence| silence <= 3 * STATUS_INTERVAL)
    }

    fn is_welcome(&self, node: NodeId) -> bool {
        self.is_alive(node) && !self.drained.contains(&node)
    }

    fn is_steady(&self, node: NodeId) -> bool {
        self.has_been_well(node, SETTLING)
    }

    fn has_been_well(&self, node: NodeId, span: Micros) -> bool {
        self.is_welcome(node) && self.pulses[usize::from(node.0)].alive_for >= span
    }

    fn must_go(&self, node: NodeId, context: &Context) -> bool {
        let is_dead =
            !self.is_alive(node) && self.pulses[usize::from(node.0)].silent_for >= context.settings.replace_after;
        is_dead || self.drained.contains(&node)
    }

    /// A newcomer there may never have room for its copy.
    fn stays_short(&self, node: NodeId, context: &Context) -> bool {
        self.pulses[usize::from(node.0)].short_of_space_for > context.settings.replace_after
    }

    /// A suspended replica that has come back is ready sooner than the newcomer that was to replace it.
    fn should_give_up_newcomer(&self, members: &Members, context: &Context) -> bool {
        let has_returned = members.suspended().is_some_and(|node| self.is_welcome(node));
        members.newcomer().is_some_and(|node| has_returned || self.must_go(node, context))
    }

    /// Which replica should leave, and for which node.
    fn replacement(&self, descriptor: &ShardDescriptor, loads: &Loads, context: &Context) -> Option<(NodeId, NodeId)> {
        let (layout, members) = (&context.layout, &descriptor.members);
        let suspended = members.suspended();
        let may_leave = |node: &NodeId| suspended.is_none_or(|suspended| *node == suspended);
        if members.extra_voter().is_some()
            || members.being_suspended().is_some()
            || members.newcomer().is_some_and(|node| self.is_welcome(node) && !self.stays_short(node, context))
        {
            return None;
        }
        let shard = layout.shard(descriptor.shard);
        let staying = |leaving: NodeId| members.voters.iter().copied().filter(move |&voter| voter != leaving);
        let can_replace = |leaving: NodeId, node: NodeId| {
            !members.includes(node)
                && !self.left_out.contains(&node)
                && layout.is_apart(descriptor.shard, node, staying(leaving))
        };
        let crowding = |leaving: NodeId, node: NodeId| layout.count_in_zone_of(node, staying(leaving));
        let minority = layout.replicas_of(descriptor.shard) / 2;
        let must_go = members.replicas().filter(may_leave).find(|&voter| self.must_go(voter, context));
        if let Some(leaving) = must_go {
            // A dead node may return, so a zone gets a majority only if the nodes of every emptier zone are drained.
            let possible = layout.node_ids().filter(|&node| node == leaving || can_replace(leaving, node));
            let least = possible.filter(|it| !self.drained.contains(it)).map(|node| crowding(leaving, node)).min()?;
            let keeps_spread = |node: NodeId| crowding(leaving, node) <= least.max(minority - 1);
            let candidates = layout
                .node_ids()
                .filter(|node| !context.short_of_space.contains(node))
                .filter(|&node| self.is_welcome(node) && can_replace(leaving, node) && keeps_spread(node));
            let unfitness = |&node: &NodeId| {
                (
                    !shard.preferred.contains(&node),
                    layout.zone_misfit(layout.node(node).machine, staying(leaving).map(|it| layout.node(it).machine)),
                    !layout.is_meant_for(node, descriptor.shard),
                    // For a moment both would vote, and their machine would then hold half of the votes.
                    layout.node(node).machine == layout.node(leaving).machine,
                    layout.node(node).service == Some(0),
                    loads.replicas_by_node[usize::from(node.0)],
                )
            };
            return Some((leaving, candidates.min_by_key(unfitness)?));
        }
        let mut stand_ins = members.replicas().filter(may_leave).filter(|voter| !shard.preferred.contains(voter));
        stand_ins.find_map(|leaving| {
            let can_join = |&node: &NodeId| {
                self.is_steady(node) && !context.short_of_space.contains(&node) && can_replace(leaving, node)
            };
            let preferred = shard.preferred.iter().copied();
            let has_room = |&node: &NodeId| crowding(leaving, node) < layout.count_in_zone_of(node, preferred.clone());
            let spreads = |&node: &NodeId| crowding(leaving, node) < crowding(leaving, leaving);
            let in_emptier_zone = || {
                let nodes = layout.node_ids().filter(spreads).filter(can_join);
                nodes.min_by_key(|node| loads.replicas_by_node[usize::from(node.0)])
            };
            Some((leaving, preferred.clone().filter(has_room).find(can_join).or_else(in_emptier_zone)?))
        })
    }

    fn leader_in_better_zone(&self, descriptor: &ShardDescriptor, loads: &Loads, context: &Context) -> Option<NodeId> {
        let layout = &context.layout;
        // The preferred leader is outside the leader zone if growth has left that zone out.
        let better =
            layout.leader_rank(layout.shard(descriptor.shard).preferred[0])..layout.leader_rank(descriptor.leader);
        let is_better = |&voter: &NodeId| better.contains(&layout.leader_rank(voter));
        // Leaders that elections have scattered are gathered at once. Only the return to the leader zone is in no hurry.
        let is_ready =
            |&it: &NodeId| if layout.leader_rank(it) == 0 { self.is_steady(it) } else { self.is_welcome(it) };
        let unfitness = |&voter: &NodeId| {
            let is_preferred = voter == layout.shard(descriptor.shard).preferred[0];
            (layout.leader_rank(voter), !is_preferred, loads.leaders_by_machine[layout.node(voter).machine])
        };
        descriptor.members.voters.iter().copied().filter(is_better).filter(is_ready).min_by_key(unfitness)
    }

    /// A handover stalls a shard for a few flushes, so it is ordered only if the leader's machine leads others too.
    fn better_leader(&self, descriptor: &ShardDescriptor, loads: &Loads, context: &Context) -> Option<NodeId> {
        let first = context.layout.shard(descriptor.shard).preferred[0];
        let leads = loads.leaders_by_machine[context.layout.node(descriptor.leader).machine];
        // The one replica that has not restarted wins every recovery election, and cannot carry that load for long.
        let is_urgent = leads > 2 * context.layout.shards.len().div_ceil(context.layout.machines.len())
            && context.layout.leader_rank(first) == context.layout.leader_rank(descriptor.leader);
        let is_ready = self.has_been_well(first, if is_urgent { 2 * STATUS_INTERVAL } else { SETTLING });
        (descriptor.leader != first && leads > 1 && descriptor.members.voters.contains(&first) && is_ready)
            .then_some(first)
    }

    /// For a shard that its preferred node does not lead. Each such move narrows a gap, so they come to an end.
    fn less_busy_leader(&self, descriptor: &ShardDescriptor, loads: &Loads, context: &Context) -> Option<NodeId> {
        let first = Some(context.layout.shard(descriptor.shard).preferred[0]).filter(|&it| it != descriptor.leader)?;
        let leads = |node: &NodeId| loads.leaders_by_machine[context.layout.node(*node).machine];
        let rank = |node: NodeId| context.layout.leader_rank(node);
        let may_lead =
            |&voter: &NodeId| voter != first && self.is_steady(voter) && rank(voter) <= rank(descriptor.leader);
        let steady = descriptor.members.voters.iter().copied().filter(may_lead);
        // While the preferred node may soon take the shard back, only a wide gap is worth a handover. That arises among
        // shared nodes, whose shards all fall to one copyset. Those of dedicated nodes scatter over the cluster.
        let tolerated = match (self.must_go(first, context), context.layout.node(first).service) {
            (true, _) => 1,
            (false, None) => (leads(&descriptor.leader) / 4).max(2),
            (false, Some(_)) => return None,
        };
        steady.min_by_key(leads).filter(|to| leads(to) + tolerated < leads(&descriptor.leader))
    }
}
