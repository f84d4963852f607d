//! Every thread's side of its talk with the coordinator.

use std::collections::BTreeSet;

use crate::{
    Event, MILLISECOND, Message, Micros, NodeId, SECOND, ShardId,
    context::Context,
    message::{Bookmark, LeaderMessage, Life, Status, StatusReply},
    replication::Replica,
};

pub(super) const STATUS_INTERVAL: Micros = 500 * MILLISECOND;
/// A shorter silence is no incident. A node may take half as long just to find a new coordinator.
pub(super) const LEAST_ABSENCE: Micros = 5 * STATUS_INTERVAL;
/// A disk is taken to hang while one flush takes longer than this.
const LONGEST_FLUSH: Micros = 10 * SECOND;
/// How long a node must have been back, with its store keeping up, before replicas are moved to it for tidiness alone.
pub(super) const SETTLING: Micros = 5 * SECOND;
/// A replica that has just woken has yet to learn that it is behind.
const CAUGHT_UP_FOR: Micros = SECOND;
const LOCATED_AT_ONCE: usize = 64;

#[derive(Default)]
pub struct Reporter {
    /// How many decommissioned nodes the host has been told of.
    decommissioned: usize,
    next_status: Micros,
    unanswered: u32,
    bookmark: Bookmark,
    /// This node's own version at each of the last two replies, the earlier first.
    versions: [u64; 2],
    /// Its node's disk shows it, or one has answered since.
    has_had_coordinator: bool,
    started: Micros,
    down_for: Option<Micros>,
    last_tick: Option<Micros>,
    /// When it began and ended.
    last_pause: Option<(Micros, Micros)>,
    caught_up_since: Option<Micros>,
    /// A store that falls behind in each checkpoint seems well in between.
    store_settles_at: Micros,
    was_ready_to_lead: bool,
    /// The first and the last of an unbroken series of replies.
    steady: Option<(Micros, Micros)>,
}

impl Reporter {
    pub fn new(has_had_coordinator: bool, started: Micros, down_for: Option<Micros>) -> Reporter {
        Reporter { has_had_coordinator, started, down_for, ..Reporter::default() }
    }

    pub fn has_had_coordinator(&self) -> bool {
        self.has_had_coordinator
    }

    pub fn tick<'a>(
        &mut self,
        replicas: impl Iterator<Item = (ShardId, &'a Replica)> + Clone,
        flush_takes: Micros,
        context: &mut Context,
    ) {
        self.note_tick(replicas.clone().all(|(_, replica)| replica.is_caught_up(context)), context.now);
        if context.is_store_behind {
            self.store_settles_at = context.now + SETTLING;
        }
        let is_ready_to_lead = context.now >= self.store_settles_at
            && self.caught_up_since.is_some_and(|since| context.now >= since + CAUGHT_UP_FOR);
        let has_become_ready = !std::mem::replace(&mut self.was_ready_to_lead, is_ready_to_lead) && is_ready_to_lead;
        // A node that is leaving may be gone before its next status is due.
        if context.now < self.next_status && !context.is_leaving && !has_become_ready {
            return;
        }
        let empty: Vec<ShardId> =
            replicas.clone().filter(|(_, it)| it.waits_to_be_founded()).map(|(it, _)| it).collect();
        self.next_status = context.now + STATUS_INTERVAL / if empty.is_empty() { 1 } else { 3 };
        if self.unanswered > 0 {
            context.locate(ShardId::COORDINATOR);
        }
        self.ask_a_stranger_if_lost(context);
        self.unanswered += 1;
        let (tallies, tallied) = context.tallies.unconfirmed();
        let led: Vec<_> = replicas.filter(|(_, replica)| replica.is_leading()).collect();
        let descriptors = led.iter().map(|&(shard, _)| context.fates.descriptor(shard).clone()).collect();
        let served = led.iter().filter_map(|&(shard, replica)| {
            replica.last_service(context.now).map(|(incarnation, ago)| (shard, incarnation, ago))
        });
        let laggards: BTreeSet<NodeId> = led.iter().flat_map(|(_, replica)| replica.laggards(context.now)).collect();
        let is_disk_hung = flush_takes > LONGEST_FLUSH;
        self.steady.take_if(|_| is_disk_hung || context.is_store_behind);
        let status = Status {
            boot: context.boot,
            thread: context.thread,
            threads: context.router.threads().len() as u8,
            is_disk_hung,
            is_store_behind: context.is_store_behind,
            is_ready_to_lead,
            laggards: laggards.into_iter().collect(),
            steady_for: context.now - self.steady_since(context.now),
            life: self.life(context),
            sent: context.wall_time(),
            empty,
            descriptors,
            served: served.collect(),
            bookmark: self.bookmark,
            tallies,
            tallied,
        };
        let coordinator = context.leader_of(ShardId::COORDINATOR);
        context.tell_frontiers(coordinator, led.iter().map(|&(shard, _)| shard), ShardId::COORDINATOR);
        context.send_to_leader(ShardId::COORDINATOR, LeaderMessage::Status(Box::new(status)));
    }

    fn note_tick(&mut self, is_caught_up: bool, now: Micros) {
        if let Some(began) = self.last_tick.replace(now).filter(|last| now - last > LEAST_ABSENCE) {
            (self.last_pause, self.caught_up_since) = (Some((began, now)), None);
        }
        self.caught_up_since = is_caught_up.then(|| self.caught_up_since.unwrap_or(now));
    }

    fn steady_since(&self, now: Micros) -> Micros {
        self.steady.filter(|(_, last)| now - last < LEAST_ABSENCE).map_or(now, |(first, _)| first)
    }

    fn life(&self, context: &Context) -> Life {
        let ago = |time| context.now - time;
        Life {
            up_for: ago(self.started),
            down_for: self.down_for,
            last_pause: self.last_pause.map(|(began, ended)| (ago(began), ago(ended))),
            caught_up_for: self.caught_up_since.map(ago),
            is_leaving: context.is_leaving,
        }
    }

    /// The coordinator may have left every node that this one knows it on. Then anyone else may know better, and what
    /// one node learns, the next can learn from it. A node that has had an answer in this boot is in no hurry.
    fn ask_a_stranger_if_lost(&self, context: &mut Context) {
        let every = if self.bookmark.coordinator == 0 { 1 } else { 32 };
        if self.unanswered > 2 && self.unanswered.is_multiple_of(every) {
            let stranger = NodeId(context.random.usize(..context.layout.nodes.len()) as u16);
            context.send(stranger, Message::Locate(ShardId::COORDINATOR));
            // With no coordinator since its start, the node believes each shard to be on its founders.
            if self.bookmark.coordinator == 0 && self.has_had_coordinator {
                let is_unknown = |shard: &ShardId| context.fates.descriptor(*shard).incarnation == 0;
                let unknown: Vec<ShardId> = context.layout.shard_ids().skip(1).filter(is_unknown).collect();
                let turn = self.unanswered as usize % unknown.len().div_ceil(LOCATED_AT_ONCE).max(1);
                for &shard in unknown.chunks(LOCATED_AT_ONCE).nth(turn).unwrap_or_default() {
                    context.send(stranger, Message::Locate(shard));
                }
            }
        }
    }

    /// Gives the shards that may be founded.
    pub fn take_reply(&mut self, reply: StatusReply, context: &mut Context) -> Vec<ShardId> {
        if reply.boot != context.boot {
            return vec![];
        }
        (self.unanswered, self.bookmark, self.has_had_coordinator) = (0, reply.bookmark, true);
        self.steady = Some((self.steady_since(context.now), context.now));
        reply.descriptors.into_iter().for_each(|descriptor| context.fates.learn_common_descriptor(descriptor));
        // Two rounds have passed, in which the coordinator heard of these changes and told every node.
        context.fates.retire_gossip(self.versions[0]);
        self.versions = [self.versions[1], context.fates.version()];
        // By now a coordinator has had ample time to save it.
        self.last_pause.take_if(|(_, ended)| context.now - *ended > 4 * LEAST_ABSENCE);
        context.tallies.confirm(reply.tallied);
        self.report_decommissioned(context);
        reply.may_found
    }

    /// Only a coordinator's reply shows that such a node holds no replica any more.
    fn report_decommissioned(&mut self, context: &mut Context) {
        let listed = &context.fates.descriptor(ShardId::COORDINATOR).members.decommissioned;
        if listed.is_empty() || listed.len() == self.decommissioned {
            return;
        }
        let all_members = context.layout.shard_ids().map(|shard| &context.fates.descriptor(shard).members);
        let is_empty = |node: &NodeId| !all_members.clone().any(|it| it.includes(*node) || it.leaving == Some(*node));
        let nodes: Vec<NodeId> = listed.iter().copied().filter(is_empty).collect();
        let told = nodes.len();
        if std::mem::replace(&mut self.decommissioned, told) != told && !nodes.is_empty() {
            context.report(Event::Decommissioned { nodes });
        }
    }
}
