//! Finding out how every shard stands, by asking every node. It must work when the coordinator does not.

use std::collections::{BTreeMap, BTreeSet};

use super::overrides::{Survey, dissenters};
use crate::{
    HealthFault, Loss, MILLISECOND, Message, Micros, NodeId, NotOverridden, Output, Response, ShardId, ShardStatus,
    ThreadId,
    context::Context,
    message::{InitOrder, ReplicaMessage, ReplicaStatus},
};

/// A node that takes longer to answer counts as down.
const TIMEOUT: Micros = 400 * MILLISECOND;

/// One round of asking, shared by all who come while it lasts.
pub struct Inspection {
    round: u64,
    ends: Micros,
    pub tickets: Vec<u64>,
    /// The tickets of operators who want these shards restarted, if the answers allow it, and whether even in doubt.
    pub overrides: Vec<(u64, ShardId, bool)>,
    /// Whether an operator wants the cluster founded.
    pub orders_init: bool,
    /// The nodes that are not waited for any more, since their links have broken.
    lost: BTreeSet<NodeId>,
    /// The nodes that have not answered in full, each with a bit for each of its threads that has.
    silent: BTreeMap<NodeId, u64>,
    replicas: Vec<Vec<(NodeId, ReplicaStatus)>>,
}

impl Inspection {
    pub fn begin(context: &mut Context) -> Inspection {
        let round = context.new_ticket(ShardId::COORDINATOR);
        context.layout.node_ids().for_each(|node| context.send(node, Message::Inspect { round }));
        let (silent, replicas) =
            (context.layout.node_ids().map(|node| (node, 0)).collect(), vec![vec![]; context.layout.shards.len()]);
        Inspection {
            round,
            ends: context.now + TIMEOUT,
            tickets: vec![],
            overrides: vec![],
            orders_init: false,
            lost: BTreeSet::new(),
            silent,
            replicas,
        }
    }

    pub fn hear(&mut self, from: NodeId, round: u64, (thread, threads): (ThreadId, u8), replicas: Vec<ReplicaStatus>) {
        let is_new = |heard: &&mut u64| round == self.round && **heard & thread.bit() == 0;
        let Some(heard) = self.silent.get_mut(&from).filter(is_new) else { return };
        *heard |= thread.bit();
        if heard.count_ones() >= threads.into() {
            self.silent.remove(&from);
        }
        replicas.into_iter().for_each(|it| self.replicas[usize::from(it.shard.0)].push((from, it)));
    }

    pub fn give_up_on(&mut self, node: NodeId) {
        self.lost.insert(node);
    }

    pub fn is_over(&self, now: Micros) -> bool {
        self.silent.keys().all(|node| self.lost.contains(node)) || now >= self.ends
    }

    pub fn answer(self, context: &mut Context) {
        let shards: Vec<ShardStatus> = context.layout.shard_ids().map(|shard| self.judge(shard, context)).collect();
        for &(ticket, shard, accepts_doubt) in &self.overrides {
            let has_leader = shards[usize::from(shard.0)].leader.is_some();
            let ordered = if has_leader {
                Err(NotOverridden::HasLeader)
            } else {
                self.order_override(shard, accepts_doubt, context)
            };
            let response = ordered.map_or_else(Response::NotOverridden, |()| Response::Done);
            context.emit(Output::Respond { ticket, response });
        }
        if self.orders_init {
            self.order_init(context);
        }
        let respond = |ticket| Output::Respond { ticket, response: Response::Cluster(shards.clone()) };
        self.tickets.into_iter().map(respond).for_each(|output| context.emit(output));
    }

    /// Among empty logs the first founder stands. It does the checking, by a probe of every node.
    fn order_init(&self, context: &mut Context) {
        let shard = ShardId::COORDINATOR;
        let caller = context.layout.shard(shard).founders[0];
        let replicas = self.replicas[usize::from(shard.0)].iter();
        let leaderless: BTreeMap<_, _> =
            replicas.filter_map(|(node, it)| Some((*node, it.holdings.as_ref()?))).collect();
        if let Some(holdings) = leaderless.get(&caller) {
            let boots = leaderless.iter().map(|(&node, it)| (node, it.boot)).collect();
            let message = ReplicaMessage::Init(InitOrder { boots, seen_at: holdings.at });
            context.send(caller, Message::ForReplica { shard, message });
        }
    }

    fn order_override(&self, shard: ShardId, accepts_doubt: bool, context: &mut Context) -> Result<(), NotOverridden> {
        let silent: BTreeSet<NodeId> = self.silent.keys().copied().collect();
        let heard_of = self.replicas.iter().flatten().flat_map(|(_, it)| &it.holdings).flat_map(|it| &it.hears);
        let half_heard = self.silent.iter().filter(|(_, threads)| **threads != 0).map(|(node, _)| node);
        let elusive = heard_of.chain(half_heard).copied().filter(|node| silent.contains(node)).collect();

        let coordinators = self.replicas[usize::from(ShardId::COORDINATOR.0)].iter().map(|(_, it)| it);
        let registered = coordinators.clone().flat_map(|it| &it.register).filter(|(of, ..)| *of == shard);
        let descriptor = context.fates.descriptor(shard);
        let known = registered.map(|(_, incarnation, members)| (*incarnation, members));
        let known = known.fold((descriptor.incarnation, &descriptor.members), |one, other| {
            std::cmp::max_by_key(one, other, |(incarnation, members)| (*incarnation, members.version))
        });
        let decommissioned: Vec<NodeId> =
            coordinators.clone().flat_map(|it| it.members.decommissioned.clone()).collect();
        let survey = Survey {
            shard,
            replicas: &self.replicas[usize::from(shard.0)],
            silent: &silent,
            elusive: &elusive,
            known,
            descriptor,
            is_register_read: coordinators.clone().any(|it| it.is_serving),
            is_restored: context.settings.is_restored(shard),
            decommissioned: &decommissioned,
            accepts_doubt,
        };
        let (caller, order) = survey.order(&context.layout)?;
        context.send(caller, Message::ForReplica { shard, message: ReplicaMessage::Override(order) });
        Ok(())
    }

    /// With no log left, no replica would stand, so none objects either. Only the register knows that the shard has served.
    fn is_emptied(&self, shard: ShardId, voters: &[NodeId]) -> bool {
        let is_empty = |status: &ReplicaStatus| status.holdings.as_ref().is_some_and(|it| it.last.index == 0);
        let replicas = &self.replicas[usize::from(shard.0)];
        let mut register = self.replicas[usize::from(ShardId::COORDINATOR.0)].iter().flat_map(|(_, it)| &it.register);
        voters.iter().all(|voter| replicas.iter().any(|(node, it)| node == voter && is_empty(it)))
            && register.any(|(of, incarnation, _)| *of == shard && *incarnation > 0)
    }

    fn judge(&self, shard: ShardId, context: &Context) -> ShardStatus {
        let (replicas, descriptor) = (&self.replicas[usize::from(shard.0)], context.fates.descriptor(shard));
        let serving = replicas.iter().filter(|(_, it)| it.is_serving && it.term >= descriptor.incarnation);
        let leader = serving.max_by_key(|(_, it)| it.term);
        let members = leader.map_or(&descriptor.members, |(_, it)| &it.members);
        let may_vote =
            |voter: &NodeId, term| replicas.iter().any(|(node, it)| node == voter && it.is_trusted && it.term == term);
        let waiting_for: Vec<NodeId> = match leader {
            Some((_, it)) => members
                .voters
                .iter()
                .copied()
                .filter(|voter| !may_vote(voter, it.term) || it.waiting_for.contains(voter))
                .chain(members.suspended())
                .chain(members.newcomer())
                .chain(it.waiting_for.iter().copied().filter(|&node| !members.includes(node)))
                .collect(),
            None => Vec::from_iter(replicas.iter().flat_map(|(_, it)| it.waiting_for.clone()).collect::<BTreeSet<_>>()),
        };
        // A first leader is no news, so only the replicas may know that there has been one.
        let last_known = replicas.iter().map(|(_, it)| it.committed_in).fold(descriptor.incarnation, u64::max);
        let stopped = replicas.iter().filter(|(_, it)| it.has_diverged).map(|(node, _)| *node);
        let mut diverged: Vec<NodeId> = stopped.collect();
        if diverged.is_empty() {
            diverged = dissenters(replicas);
        }
        // Former members may object too, which means nothing while the present ones have better logs.
        let best =
            replicas.iter().map(|(_, it)| it).max_by_key(|it| (it.holdings.as_ref().map(|it| it.last), it.halted));
        let halted = if diverged.is_empty() { best.and_then(|it| it.halted) } else { Some(Loss::HeldElsewhere) };
        let halted = halted.or_else(|| self.is_emptied(shard, &members.voters).then_some(Loss::BadDisks));
        let is_unchecked = |voter: &NodeId| replicas.iter().any(|(node, it)| node == voter && it.is_unchecked);
        ShardStatus {
            shard,
            leader: leader.map(|(node, _)| *node),
            incarnation: leader.map_or(last_known, |(_, it)| it.term),
            replicas: members.replicas().collect(),
            caught_up: waiting_for.is_empty()
                && leader.is_some_and(|(_, it)| it.filling.is_none() && members.leaving.is_none()),
            waiting_for,
            unchecked: members.replicas().filter(is_unchecked).collect(),
            diverged,
            stopped: replicas.iter().filter_map(|(node, it)| Some((*node, it.stopped.clone()?))).collect(),
            halted: halted.filter(|_| leader.is_none()),
            unwell: members.replicas().filter_map(|voter| Some((voter, ailment_of(voter, replicas)?))).collect(),
            stalled_for: leader.and_then(|(_, it)| it.stalled_for),
            unsaved_entries: leader.map_or(0, |(_, it)| it.unsaved_entries),
            undecided_actions: leader.map_or(0, |(_, it)| it.undecided_actions),
            carried_lines: leader.map_or(0, |(_, it)| it.carried_lines),
            awaited_carriers: replicas.iter().flat_map(|(_, it)| &it.awaited_carriers).copied().collect(),
            waiting_for_memory: leader.map_or(0, |(_, it)| it.waiting_for_memory),
            filling: leader.and_then(|(_, it)| it.filling),
        }
    }
}

/// One replica's word is not enough against a node that answers for itself: the fault may be with the accuser.
fn ailment_of(node: NodeId, replicas: &[(NodeId, ReplicaStatus)]) -> Option<HealthFault> {
    let accusations = replicas.iter().flat_map(|(_, it)| &it.unwell).filter(|(accused, _)| *accused == node);
    let needed = if replicas.iter().any(|(it, _)| *it == node) { 2 } else { 1 };
    accusations.clone().map(|(_, ailment)| *ailment).min().filter(|_| accusations.count() >= needed)
}
