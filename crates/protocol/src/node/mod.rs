//! One node: its replicas, its flush queue and its clients, and the order in which they are given their turns.

mod clients;
mod dispatch;
mod inspection;
mod reshaping;

use std::{collections::BTreeMap, sync::Arc};

use self::{clients::Clients, inspection::Inspection};
use crate::{
    Application, Input, Layout, MILLISECOND, Micros, NodeId, Output, Recovered, Settings, ShardId, Store, StoreError,
    codec,
    context::Context,
    coordinator::{Coordinator, Reporter},
    leader::Leader,
    replication::{DiskRecord, FlushQueue, RecoveredLog, Replica},
};

/// All housekeeping shares one timer, because waking up is what an idle node's time goes on.
const TICK: Micros = 50 * MILLISECOND;

/// All that a node is given when it starts.
pub struct Boot {
    pub id: NodeId,
    pub layout: Arc<Layout>,
    pub application: Arc<Application>,
    pub settings: Settings,
    /// Random, and different at every start: it is also the boot id.
    pub seed: u64,
    pub store: Box<dyn Store>,
    pub recovered: Recovered,
}

/// One node. It is not `Send`, because it holds workflows' futures.
pub struct Node {
    context: Context,
    replicas: BTreeMap<ShardId, Replica>,
    flushes: FlushQueue,
    clients: Clients,
    inspection: Option<Inspection>,
    reporter: Reporter,
    /// While this node leads the coordinator's shard.
    coordinator: Option<Coordinator>,
    next_tick: Micros,
    trimmed_before: u64,
}

impl Node {
    /// Fails if the disk's contents cannot be understood.
    pub fn new(now: Micros, mut boot: Boot) -> Result<Node, StoreError> {
        let Recovered { flushes, next_flush, heads } = std::mem::take(&mut boot.recovered);
        let mut context = Context::new(now, boot);
        let mut found = BTreeMap::<ShardId, (Option<_>, RecoveredLog)>::new();
        for shard in context.layout.shard_ids().filter(|&it| context.layout.shard(it).founders.contains(&context.id)) {
            found.entry(shard).or_default();
        }
        for (shard, head) in heads {
            found.entry(shard).or_default().0 = Some(head);
        }
        for (number, bytes) in flushes {
            for record in codec::decode_all::<DiskRecord>(&bytes) {
                let record = record?;
                if !record.fits(&context.layout) {
                    return Err(StoreError(format!("flush {number} holds a record that makes no sense")));
                }
                found.entry(record.shard).or_default().1.replay(number, record);
            }
        }
        let open = |(shard, (head, log))| Ok((shard, Replica::new(shard, head, log, &mut context)?));
        Ok(Node {
            replicas: found.into_iter().map(open).collect::<Result<_, StoreError>>()?,
            flushes: FlushQueue::new(next_flush, &context.settings),
            clients: Clients::default(),
            inspection: None,
            reporter: Reporter::default(),
            coordinator: None,
            next_tick: now,
            trimmed_before: 0,
            context,
        })
    }

    pub fn handle(&mut self, now: Micros, input: Input) {
        let context = &mut self.context;
        context.now = now.max(context.now);
        context.has_time_to_spare = false;
        match input {
            Input::Message { from, message } if context.layout.has_node(from) && message.fits(&context.layout) => {
                context.heard_from(from);
                self.receive(from, message);
            }
            Input::Message { .. } => {}
            Input::LinkLost(peer) => {
                context.lost_link_with(peer);
                self.replicas.values_mut().for_each(|replica| replica.link_lost(peer, context));
                self.inspection.iter_mut().for_each(|inspection| inspection.give_up_on(peer));
            }
            Input::WallClock(time) => context.wall_offset = time.wrapping_sub(context.now),
            Input::Request { ticket, request } => self.take_request(ticket, request),
            Input::Flushed { number } => {
                self.flushes.ended(number, context.now);
                self.replicas.values_mut().for_each(|replica| replica.flushed(number, context));
            }
            Input::Stored { shard } => self.replicas.get_mut(&shard).into_iter().for_each(|it| it.stored(context)),
            Input::OutsideAnswered { ticket, answer } => {
                leaders(&mut self.replicas)
                    .for_each(|leader| leader.outside_answered(ticket, answer.as_ref(), context));
            }
            Input::Grow(layout) => self.grow(layout),
            Input::Leave => {
                context.is_leaving = true;
                self.replicas.values_mut().for_each(|replica| replica.hand_over_if_leaving(context));
            }
        }
    }

    /// Runs what is due, appends what the host must do to `outputs`, and says when to poll again at the latest.
    /// Call it after every batch of inputs. After an error the node must be dropped and started anew.
    pub fn poll(&mut self, now: Micros, outputs: &mut Vec<Output>) -> Result<Micros, StoreError> {
        self.context.now = now.max(self.context.now);
        self.context.has_time_to_spare |= self.only_follows();
        if self.context.now >= self.next_tick {
            self.tick();
        }
        // Commits first, since they release barriers; then the entries that all of this turn's work has filled.
        self.advance_replicas();
        self.run_until_quiet();
        if self.seal_if_due() {
            self.advance_replicas();
            self.run_until_quiet();
        }
        let context = &mut self.context;
        context.outputs.extend(self.flushes.start_if_due(context.now));
        if let Some(inspection) = self.inspection.take_if(|inspection| inspection.is_over(context.now)) {
            inspection.answer(context);
        }
        if let Some(failure) = &context.store.failure {
            return Err(failure.clone());
        }
        outputs.append(&mut context.outputs);
        context.has_time_to_spare = true;
        Ok(self.deadline().max(self.context.now))
    }

    /// How long inputs may be left unread if the next poll is that near anyway. A node that only follows has nothing
    /// to do about an entry but flush it, and so need not be woken both for its arrival and for an earlier flush's end.
    pub fn patience(&mut self) -> Micros {
        if self.only_follows() { self.flushes.seal_spacing().min(MILLISECOND) * 5 / 4 } else { 0 }
    }

    fn only_follows(&mut self) -> bool {
        self.clients.is_idle() && leaders(&mut self.replicas).next().is_none()
    }

    fn tick(&mut self) {
        let context = &mut self.context;
        self.next_tick = context.now + TICK.min(context.settings.tick());
        context.watched.clear();
        self.replicas.values_mut().for_each(|replica| replica.tick(context));
        self.clients.tick(context);
        self.reporter.tick(&self.replicas, context);
        self.with_coordinator(Coordinator::tick);

        let needed =
            self.replicas.values_mut().filter_map(|replica| replica.oldest_needed_flush(&mut self.flushes)).min();
        let before = needed.unwrap_or(u64::MAX).min(self.flushes.ended_below());
        if before > self.trimmed_before {
            self.trimmed_before = before;
            self.context.outputs.push(Output::TrimLog { before });
        }
    }

    fn advance_replicas(&mut self) {
        for replica in self.replicas.values_mut() {
            replica.advance(&mut self.flushes, &mut self.context);
        }
    }

    fn run_until_quiet(&mut self) {
        loop {
            self.spread_cuts();
            let context = &mut self.context;
            while let Some(shard) = context.fates.advanced.pop() {
                leaders(&mut self.replicas).for_each(|leader| leader.learn_durable(shard, context));
            }
            let resumed = leaders(&mut self.replicas).fold(false, |any, leader| leader.resume(context) | any);
            if !resumed && context.loopback.is_empty() {
                return;
            }
            while let Some(message) = self.context.loopback.pop_front() {
                self.receive(self.context.id, message);
            }
        }
    }

    /// Rolls back at once, so that no action ever builds on what this node already knows to be lost.
    fn spread_cuts(&mut self) {
        let context = &mut self.context;
        let shards = std::mem::take(&mut context.fates.succeeded);
        if !shards.is_empty() {
            self.replicas.values_mut().for_each(|replica| replica.follow_consensus(context));
            leaders(&mut self.replicas).for_each(|leader| leader.learn_cuts(&shards, context));
            self.clients.send_again_to(&shards, context);
        }
    }

    /// Entries are sealed when a flush is about to start anyway, or when it is time to start one for them.
    fn seal_if_due(&mut self) -> bool {
        let due = if self.flushes.has_waiting() { self.flushes.next_start() } else { self.flushes.next_seal() };
        let is_due = self.context.now >= due && self.replicas.values().any(Replica::wants_seal);
        if is_due {
            self.replicas.values_mut().filter(|replica| replica.wants_seal()).for_each(Replica::seal);
        }
        is_due
    }

    fn deadline(&self) -> Micros {
        let flush = match (self.flushes.has_waiting(), self.replicas.values().any(Replica::wants_seal)) {
            (true, _) => self.flushes.next_start(),
            (false, true) => self.flushes.next_seal(),
            (false, false) => Micros::MAX,
        };
        self.replicas.values().map(Replica::deadline).fold(self.next_tick.min(flush), Micros::min)
    }
}

fn leaders(replicas: &mut BTreeMap<ShardId, Replica>) -> impl Iterator<Item = &mut Leader> {
    replicas.values_mut().filter_map(Replica::leader)
}
