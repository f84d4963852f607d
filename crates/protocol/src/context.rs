//! What all parts of one thread share: the time, what it knows of the cluster, and the way out.

use std::{collections::VecDeque, sync::Arc};

use bytes::Bytes;
use rustc_hash::FxHashSet;

use crate::{
    Application, Boot, Event, Input, Layout, Message, Micros, NodeId, Output, Point, Response, Router, SECOND,
    Settings, ShardId, Slot, Store, StoreError, StoreView, ThreadId, Trace, WallTime,
    message::{ClientId, Hop, LeaderMessage, Notice},
    speculation::{Fate, Fates, Tag},
    tallies::Tallies,
};

#[derive(Clone, Copy, Default)]
struct Peer {
    /// The version of our gossip that it has been sent.
    told: u64,
    /// Its link broke, and it has not been heard from since.
    is_suspect: bool,
    heard: Micros,
}

pub struct Context {
    pub now: Micros,
    /// Nothing has come in since the last poll, and the replica at hand may use the time.
    pub has_time_to_spare: bool,
    /// What the wall clock is ahead of `now`, wrapping around.
    pub wall_offset: WallTime,
    pub id: NodeId,
    pub thread: ThreadId,
    pub router: Arc<Router>,
    pub boot: u64,
    pub layout: Arc<Layout>,
    pub application: Arc<Application>,
    pub settings: Settings,
    pub random: fastrand::Rng,
    pub fates: Fates,
    pub tallies: Tallies,
    pub store: StoreReader,
    pub outputs: Vec<Output>,
    /// Messages from this thread to itself.
    pub loopback: VecDeque<Message>,
    /// Points asked about lately, so that a hundred waiters ask once.
    pub watched: FxHashSet<Point>,
    /// The process is about to stop.
    pub is_leaving: bool,
    peers: Vec<Peer>,
    /// Those of this turn, which leave in one message for each node.
    notices: Vec<(NodeId, Notice)>,
    next_locate: Vec<Micros>,
    tickets: u64,
}

impl Context {
    pub fn new(now: Micros, boot: Boot, thread: ThreadId, store: Box<dyn Store>) -> Context {
        Context {
            now,
            has_time_to_spare: false,
            wall_offset: 0,
            id: boot.id,
            thread,
            router: boot.router,
            notices: vec![],
            boot: boot.seed,
            random: fastrand::Rng::with_seed(boot.seed.wrapping_add(thread.0.into())),
            fates: Fates::new(&boot.layout),
            tallies: Tallies::default(),
            store: StoreReader { store, failure: None },
            outputs: vec![],
            loopback: VecDeque::new(),
            watched: FxHashSet::default(),
            is_leaving: false,
            peers: vec![Peer::default(); boot.layout.nodes.len()],
            next_locate: vec![0; boot.layout.shards.len()],
            // An answer to an earlier boot's outside call must not be taken for one of this boot's.
            tickets: boot.seed >> 1,
            layout: boot.layout,
            application: boot.application,
            settings: boot.settings,
        }
    }

    pub fn wall_time(&self) -> WallTime {
        self.now.wrapping_add(self.wall_offset)
    }

    pub fn grow(&mut self, layout: Arc<Layout>) {
        self.fates.grow(&layout);
        self.peers.resize(layout.nodes.len(), Peer::default());
        self.next_locate.resize(layout.shards.len(), 0);
        self.layout = layout;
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

    /// Cuts travel ahead of whatever was decided in their light, so a retry always finds its way cleared.
    pub fn send(&mut self, to: NodeId, message: Message) {
        if to != self.id {
            self.gossip_to(to);
            return self.outputs.push(Output::Send { to, message });
        }
        self.router.clone().route(message, |thread, message| {
            if thread == self.thread {
                self.loopback.push_back(message);
            } else {
                self.gossip_to(to);
                self.outputs.push(Output::Local { thread, input: Input::Message { from: to, message } });
            }
        });
    }

    pub fn gossip_to(&mut self, to: NodeId) {
        let told = std::mem::replace(&mut self.peers[usize::from(to.0)].told, self.fates.version());
        if told == self.fates.version() {
            return;
        }
        let gossip: Vec<_> = self.fates.gossip_since(told).cloned().collect();
        if !gossip.is_empty() {
            self.send(to, Message::Gossip(gossip));
        }
    }

    /// Whether this thread would get what is sent to the shard on that node.
    pub fn is_here(&self, node: NodeId, shard: ShardId) -> bool {
        node == self.id && self.router.thread_of(shard) == self.thread
    }

    pub fn notify(&mut self, to: NodeId, notice: Notice) {
        self.notices.push((to, notice));
    }

    pub fn send_notices(&mut self) {
        let mut notices = std::mem::take(&mut self.notices);
        notices.sort_by_key(|(to, _)| *to);
        for batch in notices.chunk_by(|(one, _), (next, _)| one == next) {
            self.send(batch[0].0, Message::Durable(batch.iter().map(|(_, notice)| *notice).collect()));
        }
        notices.clear();
        self.notices = notices;
    }

    /// For a peer that has shown that it lacks this shard's descriptor, whatever it was sent before.
    pub fn tell_descriptor(&mut self, to: NodeId, shard: ShardId) {
        self.send(to, Message::Gossip(vec![self.fates.descriptor(shard).clone()]));
    }

    pub fn leader_of(&self, shard: ShardId) -> NodeId {
        self.fates.descriptor(shard).leader
    }

    pub fn send_to_leader(&mut self, shard: ShardId, message: LeaderMessage) {
        let leader = self.leader_of(shard);
        if self.peers[usize::from(leader.0)].is_suspect {
            self.locate(shard);
        }
        self.send(leader, Message::ForLeader { shard, sender: None, message });
    }

    /// Asks all of a shard's replicas who leads it. Gossip normally comes unasked; this covers for its loss.
    pub fn locate(&mut self, shard: ShardId) {
        let next = &mut self.next_locate[usize::from(shard.0)];
        if self.now >= *next {
            *next = self.now + SECOND / 4;
            for member in self.fates.descriptor(shard).members.voters.clone() {
                self.send(member, Message::Locate(shard));
            }
        }
    }

    /// Asks the owners of this tag's undecided points to send notices. The asker's own shard needs no asking.
    pub fn watch(&mut self, tag: &Tag, asker: ShardId) {
        for &point in tag.points() {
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

    pub fn respond(&mut self, client: ClientId, response: Response) {
        self.send(client.node, Message::Response { client, response });
    }

    pub fn heard_from(&mut self, peer: NodeId) {
        let peer = &mut self.peers[usize::from(peer.0)];
        (peer.is_suspect, peer.heard) = (false, self.now);
    }

    pub fn has_heard_another_machine_within(&self, span: Micros) -> bool {
        let own = &self.layout.node(self.id).machine;
        self.peers
            .iter()
            .zip(&self.layout.nodes)
            .any(|(peer, node)| self.now - peer.heard < span && node.machine != *own)
    }

    /// The peer may have restarted, and forgotten all that it was told.
    pub fn lost_link_with(&mut self, peer: NodeId) {
        let peer = &mut self.peers[usize::from(peer.0)];
        (peer.told, peer.is_suspect) = (0, true);
    }

    /// It ends in the shard's id, so that an answer finds its way back.
    pub fn new_ticket(&mut self, shard: ShardId) -> u64 {
        self.tickets += 1;
        self.tickets << u16::BITS | u64::from(shard.0)
    }

    pub fn report(&mut self, event: Event) {
        self.outputs.push(Output::Event(event));
    }

    pub fn trace(&mut self, trace: impl FnOnce() -> Trace) {
        if self.settings.trace {
            self.report(Event::Trace(trace()));
        }
    }

    pub fn dispose(&mut self, garbage: impl Send + 'static) {
        self.outputs.push(Output::Dispose(Box::new(garbage)));
    }
}

pub fn shard_of_ticket(ticket: u64) -> ShardId {
    ShardId(ticket as u16)
}

/// Reads the store, and keeps the first failure for the node to find before it lets any output go.
///
/// So a failed read can pass as "absent" and spare every caller an error path: nothing that follows from it is seen.
pub struct StoreReader {
    store: Box<dyn Store>,
    pub failure: Option<StoreError>,
}

impl StoreReader {
    pub fn get(&mut self, shard: ShardId, key: &[u8]) -> Option<Bytes> {
        let read = self.store.get(shard, key);
        self.check(read).flatten()
    }

    pub fn view(&mut self, shard: ShardId, first: &[u8]) -> StoreView {
        let view = self.store.view(shard, first);
        self.check(view).unwrap_or_else(|| StoreView { head: None, rows: Box::new(std::iter::empty()) })
    }

    pub fn check<T>(&mut self, result: Result<T, impl Into<StoreError>>) -> Option<T> {
        result.map_err(|error| self.failure.get_or_insert(error.into())).ok()
    }
}

impl From<crate::codec::DecodeError> for StoreError {
    fn from(error: crate::codec::DecodeError) -> StoreError {
        StoreError(format!("saved bytes cannot be decoded: {error}"))
    }
}
