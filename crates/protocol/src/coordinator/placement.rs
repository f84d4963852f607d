//! Where replicas should be: on their preferred nodes, unless those are dead or drained. A node that is short of disk
//! space keeps its replicas, and is given no more. [`leaders`](super::leaders) then chooses among them.
//!
//! A lost zone's replicas are not rebuilt where that would give another zone a majority of them.
//!
//! It decides from what it sees now and remembers no plan, so a new coordinator simply carries on.

use std::collections::{BTreeMap, BTreeSet};

use super::{
    leaders,
    reporter::{SETTLING, STATUS_INTERVAL},
};
use crate::{
    Micros, NodeId, SECOND, ShardId, ThreadId,
    context::Context,
    log::Members,
    message::{Order, Status},
    speculation::ShardDescriptor,
};

/// Shards that may be copying a replica at once, so that losing many machines causes no storm.
const MOST_MOVES: usize = 16;

/// A node that is still behind after so long is given its leaders even so. One shard must not keep them uneven for ever.
const LONGEST_CATCHING_UP: Micros = 30 * SECOND;

/// Counted in the coordinator's own rounds, so that a pause of the coordinator makes nobody look dead.
#[derive(Clone, Default)]
struct Pulse {
    boot: Option<u64>,
    /// By thread, so that those that work do not vouch for one that is stuck.
    silences: Vec<Micros>,
    /// That of the thread that has been silent longest.
    silent_for: Micros,
    alive_for: Micros,
    /// By thread: whether it has been ready to lead since the node was last away or behind.
    has_been_ready: Vec<bool>,
    is_leaving: bool,
    short_of_space_for: Micros,
}

pub struct Health {
    pulses: Vec<Pulse>,
    /// Whom each thread last found behind, if anyone.
    laggards: BTreeMap<(NodeId, ThreadId), Vec<NodeId>>,
    /// Nodes that are to hold no replica.
    pub drained: BTreeSet<NodeId>,
    /// Those that the layout gives no more.
    left_out: BTreeSet<NodeId>,
    next_round: Micros,
    /// The shards whose members the last round left alone.
    settled: Vec<ShardId>,
    /// Leaders are also handed back halfway between two rounds.
    next_half_round: Micros,
    batches: usize,
}

impl Health {
    pub fn new(context: &Context) -> Health {
        Health {
            pulses: vec![Pulse::default(); context.layout.nodes.len()],
            laggards: BTreeMap::new(),
            drained: BTreeSet::new(),
            left_out: BTreeSet::new(),
            next_round: 0,
            settled: vec![],
            next_half_round: Micros::MAX,
            batches: 0,
        }
    }

    pub fn hear(&mut self, node: NodeId, status: &Status, context: &Context) {
        if status.is_disk_hung {
            return;
        }
        self.pulses.resize(context.layout.nodes.len(), Pulse::default());
        let has_lapsed = !self.is_alive(node);
        // A node may come back with fewer threads.
        self.laggards.retain(|&(it, thread), _| {
            it != node || (thread != status.thread && thread.index() < status.threads.into())
        });
        if !status.laggards.is_empty() {
            self.laggards.insert((node, status.thread), status.laggards.clone());
        }
        let pulse = &mut self.pulses[usize::from(node.0)];
        if pulse.boot.replace(status.boot) != Some(status.boot) {
            // Otherwise each change of coordinator would make every node settle again.
            let alive_for = if pulse.silent_for <= 3 * STATUS_INTERVAL { status.steady_for.min(SETTLING) } else { 0 };
            (pulse.silences, pulse.alive_for) = (vec![0; status.threads.into()], alive_for);
            pulse.has_been_ready = vec![false; status.threads.into()];
        } else if has_lapsed || status.is_store_behind {
            pulse.alive_for = 0;
            pulse.has_been_ready.fill(false);
        }
        pulse.is_leaving = status.life.is_leaving;
        pulse.has_been_ready.get_mut(status.thread.index()).into_iter().for_each(|it| *it |= status.is_ready_to_lead);
        pulse.silences.get_mut(status.thread.index()).into_iter().for_each(|silence| *silence = 0);
        pulse.silent_for = if crate::mutant("one-thread-vouches-for-all") {
            0
        } else {
            pulse.silences.iter().copied().max().unwrap_or(0)
        };
    }

    pub fn tick(&mut self, context: &Context) -> Vec<(ShardId, Order)> {
        if context.now < self.next_round {
            let is_due = context.now >= self.next_half_round;
            self.next_half_round = if is_due { Micros::MAX } else { self.next_half_round };
            return if is_due { self.handovers(false, context) } else { vec![] };
        }
        (self.next_round, self.next_half_round) = (context.now + STATUS_INTERVAL, context.now + STATUS_INTERVAL / 2);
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
        let mut replicas_by_node = vec![0; self.pulses.len()];
        descriptors.clone().flat_map(|it| it.members.all()).for_each(|node| replicas_by_node[usize::from(node.0)] += 1);
        let working = descriptors.filter(|it| it.incarnation > 0 && self.may_take_orders(it.leader));
        let mut moves =
            working.clone().filter(|it| it.members.newcomer().is_some_and(|node| self.is_alive(node))).count();
        let (mut orders, mut settled) = (vec![], vec![]);
        for descriptor in working {
            let replacement = self.replacement(descriptor, &replicas_by_node, context).filter(|_| moves < MOST_MOVES);
            if let Some((leaving, joining)) = replacement {
                moves += 1;
                replicas_by_node[usize::from(joining.0)] += 1;
                orders
                    .push((descriptor.shard, Order::Replace { version: descriptor.members.version, leaving, joining }));
            } else if self.should_give_up_newcomer(&descriptor.members, context) {
                orders.push((descriptor.shard, Order::GiveUp(descriptor.members.version)));
            } else {
                settled.push(descriptor.shard);
            }
        }
        self.settled = settled;
        orders.extend(self.handovers(true, context));
        orders
    }

    fn handovers(&mut self, evens_out: bool, context: &Context) -> Vec<(ShardId, Order)> {
        // The layout may have grown since the last round.
        self.pulses.resize(context.layout.nodes.len(), Pulse::default());
        self.batches += 1;
        let handovers = leaders::plan_handovers(self, &self.settled, self.batches, evens_out, context);
        handovers.into_iter().map(|(shard, to)| (shard, Order::HandOver { to })).collect()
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

    pub(super) fn is_welcome(&self, node: NodeId) -> bool {
        self.is_alive(node) && !self.drained.contains(&node)
    }

    fn is_steady(&self, node: NodeId) -> bool {
        self.is_welcome(node) && self.pulses[usize::from(node.0)].alive_for >= SETTLING
    }

    /// A replica whose shard has no leader never catches up, so a node that has long been back counts too.
    pub(super) fn is_ready_to_lead(&self, node: NodeId) -> bool {
        let pulse = &self.pulses[usize::from(node.0)];
        let has_caught_up = pulse.has_been_ready.iter().all(|&it| it);
        let is_awaited = pulse.alive_for < LONGEST_CATCHING_UP
            && self.laggards.iter().any(|(&(leader, _), behind)| behind.contains(&node) && self.is_alive(leader));
        !pulse.is_leaving && !is_awaited && (self.is_steady(node) || (self.is_welcome(node) && has_caught_up))
    }

    pub(super) fn must_go(&self, node: NodeId, context: &Context) -> bool {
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
    fn replacement(
        &self,
        descriptor: &ShardDescriptor,
        replicas_by_node: &[usize],
        context: &Context,
    ) -> Option<(NodeId, NodeId)> {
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
                    replicas_by_node[usize::from(node.0)],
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
                nodes.min_by_key(|node| replicas_by_node[usize::from(node.0)])
            };
            Some((leaving, preferred.clone().filter(has_room).find(can_join).or_else(in_emptier_zone)?))
        })
    }
}
