//! What one thread lends to each of its replicas for a turn.
//!
//! A function takes the least part that will do:
//!
//! | it takes | it can |
//! |---|---|
//! | [`&Environment`](Environment) | read the time, the layout, the application and the settings |
//! | `&Context` | also read what is known of other shards |
//! | [`&mut StoreReader`](StoreReader) | read settled rows |
//! | `&mut Context` | also learn fates, count losses, roll dice, and send |
//!
//! Only the thread changes the environment and empties the [`outbox`], through the methods in [`turn`].

mod environment;
mod outbox;
mod transfers;
mod turn;

use std::ops::Deref;

use rustc_hash::FxHashSet;
use smallvec::SmallVec;

use self::outbox::Outbox;
pub use self::{
    environment::Environment,
    transfers::{Share, Transfers},
};
pub use crate::store_reader::StoreReader;
use crate::{
    Event, Message, Micros, NodeId, Output, Point, Response, SECOND, ShardId, Slot, Trace,
    message::{BatchPart, ClientId, HeardWatermarks, Hop, LeaderMessage, Notice, ReplicaMessage},
    shard::{LargeEndings, ResultBytes},
    speculation::{Fate, Fates, Tag},
    state_machine::ApplyContext,
    tallies::Tallies,
    workers::Workers,
};

pub struct Context {
    env: Environment,
    pub fates: Fates,
    pub tallies: Tallies,
    /// When this thread last saw a restored cluster that had yet to begin.
    pub unbegun_at: Option<crate::WallTime>,
    /// The plain low watermarks that chains have brought to any leader on this thread.
    pub watermarks: HeardWatermarks,
    pub transfers: Transfers,
    pub result_bytes: ResultBytes,
    pub large_endings: LargeEndings,
    /// The node's replicas have logged too much while they wait for their checkpoints.
    pub is_store_behind: bool,
    /// Each replica's share of the memory for logs. There is no limit while all of them together fit.
    pub most_log_bytes: usize,
    /// The nodes whose free disk space is under their reserve.
    pub short_of_space: Vec<NodeId>,
    pub random: fastrand::Rng,
    pub store: StoreReader,
    pub workers: Workers,
    outbox: Outbox,
    /// Points asked about lately, so that a hundred waiters ask once.
    watched: FxHashSet<Point>,
    /// For each shard, when its leader may next be asked for.
    next_locate: Vec<Micros>,
    tickets: u64,
}

/// There is no `DerefMut`: `context.now` can be read everywhere, and assigned nowhere.
impl Deref for Context {
    type Target = Environment;

    fn deref(&self) -> &Environment {
        &self.env
    }
}

impl Context {
    pub fn for_applying(&mut self) -> ApplyContext<'_> {
        ApplyContext { now: self.env.now, layout: &self.env.layout, store: &mut self.store }
    }

    /// All that can be read, for code that must send nothing.
    pub fn for_reading(&mut self) -> (&Environment, &Fates, &mut StoreReader) {
        (&self.env, &self.fates, &mut self.store)
    }

    /// The shard that owns one of this shard's slots now, as far as this node has heard. If it is wrong, that shard
    /// knows better and passes the work on.
    pub fn owner(&self, mut shard: ShardId, slot: Slot) -> ShardId {
        while let depth @ 1.. = self.fates.descriptor(shard).depth
            && let Some(heir) = self.layout.heir(shard, depth, slot)
        {
            shard = heir;
        }
        shard
    }

    pub fn routed(&self, hop: Hop) -> Hop {
        Hop { shard: self.owner(hop.shard, hop.slot), ..hop }
    }

    pub fn leader_of(&self, shard: ShardId) -> NodeId {
        self.fates.descriptor(shard).leader
    }

    pub fn last_heard(&self, peer: NodeId) -> Micros {
        self.outbox.last_heard(peer)
    }

    pub fn is_gone(&self, peer: NodeId) -> bool {
        self.outbox.is_gone(peer)
    }

    pub fn has_heard_another_machine_within(&self, span: Micros) -> bool {
        let is_elsewhere = |node| self.layout.node(node).machine != self.layout.node(self.id).machine;
        self.layout.node_ids().any(|node| self.now - self.outbox.last_heard(node) < span && is_elsewhere(node))
    }

    pub fn send(&mut self, to: NodeId, message: Message) {
        if !self.store.has_failed() || crate::mutant("send-after-a-failed-read") {
            self.outbox.send(to, message, &self.fates, &self.env);
        }
    }

    pub fn send_to_replica(&mut self, to: NodeId, shard: ShardId, message: ReplicaMessage) {
        self.send(to, Message::ForReplica { shard, message });
    }

    pub(crate) fn send_in_batch(&mut self, to: NodeId, part: BatchPart) {
        if !self.store.has_failed() {
            self.outbox.send_in_batch(to, part, &self.fates, &self.env);
        }
    }

    pub fn gossip_to(&mut self, to: NodeId) {
        self.outbox.gossip_to(to, &self.fates, &self.env);
    }

    pub fn notify(&mut self, to: NodeId, notice: Notice) {
        self.outbox.notify(to, notice);
    }

    pub fn send_to_leader(&mut self, shard: ShardId, message: LeaderMessage) {
        let leader = self.leader_of(shard);
        if self.outbox.is_suspect(leader) {
            self.locate(shard);
        }
        self.send(leader, Message::ForLeader { shard, sender: None, message });
    }

    /// Asks all of a shard's replicas who leads it. Gossip normally comes unasked; this covers for its loss.
    pub fn locate(&mut self, shard: ShardId) {
        let next = &mut self.next_locate[usize::from(shard.0)];
        if self.env.now >= *next {
            *next = self.env.now + SECOND / 4;
            for member in self.fates.descriptor(shard).members.voters.clone() {
                self.send(member, Message::Locate(shard));
            }
        }
    }

    /// Asks the owners of this tag's undecided points to send notices. The asker's own shard needs no asking.
    pub fn watch(&mut self, tag: &Tag, asker: ShardId) {
        for point in tag.points().iter().map(|point| point.entry()) {
            if point.shard != asker && self.fates.of_point(point) == Fate::Undecided && self.watched.insert(point) {
                self.send_to_leader(point.shard, LeaderMessage::Watch(Notice { point, listener: asker }));
            }
        }
    }

    /// Like [`watch`](Self::watch), when an answer is overdue and the leader may have changed.
    pub fn chase(&mut self, mut tag: Tag, asker: ShardId) {
        self.fates.prune(&mut tag);
        self.watch(&tag, asker);
        tag.points().iter().filter(|point| point.shard != asker).for_each(|point| self.locate(point.shard));
    }

    /// For a peer that has shown that it lacks this shard's descriptor, whatever it was sent before.
    pub fn tell_descriptor(&mut self, to: NodeId, shard: ShardId) {
        self.send(to, Message::Gossip(vec![self.fates.descriptor(shard).clone()]));
    }

    /// Tells how far these shards are known to have committed.
    pub fn tell_frontiers(&mut self, to: NodeId, shards: impl IntoIterator<Item = ShardId>, listener: ShardId) {
        let points = shards.into_iter().filter_map(|shard| self.fates.frontier(shard));
        let notices: SmallVec<_> = points.map(|point| Notice { point, listener }).collect();
        if !notices.is_empty() {
            self.send(to, Message::Durable(notices));
        }
    }

    pub fn respond(&mut self, client: ClientId, response: Response) {
        self.send(client.node, Message::Response { client, response });
    }

    /// Asks the host for something other than a message, which must go through [`send`](Self::send).
    pub fn emit(&mut self, output: Output) {
        self.outbox.emit(output);
    }

    /// Takes back this turn's outside calls and changes to the store for one shard. Says how many changes there were.
    pub fn withdraw_outputs_of(&mut self, shard: ShardId) -> usize {
        self.workers.withdraw_calls_of(shard);
        let is_own = |output: &mut Output| match output {
            Output::Store { shard: owner, .. } => *owner == shard,
            Output::CallOutside { ticket, .. } => shard_of_ticket(*ticket) == shard,
            _ => false,
        };
        self.outbox.withdraw(is_own).filter(|output| matches!(output, Output::Store { .. })).count()
    }

    /// It ends in the shard's id, so that an answer finds its way back.
    pub fn new_ticket(&mut self, shard: ShardId) -> u64 {
        self.tickets += 1;
        self.tickets << u16::BITS | u64::from(shard.0)
    }

    pub fn report(&mut self, event: Event) {
        self.emit(Output::Event(event));
    }

    pub fn trace(&mut self, trace: impl FnOnce() -> Trace) {
        if self.settings.trace {
            self.report(Event::Trace(trace()));
        }
    }

    pub fn dispose(&mut self, garbage: impl Send + 'static) {
        self.emit(Output::Dispose(Box::new(garbage)));
    }
}

pub fn shard_of_ticket(ticket: u64) -> ShardId {
    ShardId(ticket as u16)
}
