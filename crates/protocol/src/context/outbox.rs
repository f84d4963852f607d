//! All that leaves a thread, in order, and what each peer has been told.

use std::collections::VecDeque;

use super::Environment;
use crate::{
    Input, Layout, Message, Micros, NodeId, Output,
    message::{BatchPart, Notice, RaftBatch},
    speculation::Fates,
};

#[derive(Clone, Copy, Default)]
struct Peer {
    /// The version of our gossip that it has been sent.
    told: u64,
    /// Its link broke, and it has not been heard from since.
    is_suspect: bool,
    /// Likewise, and its process seems to have ended.
    is_gone: bool,
    heard: Micros,
}

/// A [`RaftBatch`] that is being filled.
struct OpenBatch {
    to: NodeId,
    has_entries: bool,
    may_wait: bool,
    parts: Vec<BatchPart>,
    /// About as many as they will be encoded in.
    bytes: usize,
}

/// A link lets nothing pass a message that it has begun, so a batch ends at about this size.
const FULL_BATCH_BYTES: usize = 32 << 10;
const PART_HEADER_BYTES: usize = 12;

impl OpenBatch {
    fn close(&mut self) -> Option<Output> {
        if std::mem::take(&mut self.bytes) == 0 {
            return None;
        }
        let parts = self.parts.drain(..).collect();
        let (has_entries, may_wait) = (self.has_entries, std::mem::replace(&mut self.may_wait, true));
        Some(Output::Send { to: self.to, message: Message::RaftBatch(RaftBatch { has_entries, may_wait, parts }) })
    }
}

#[derive(Default)]
pub struct Outbox {
    outputs: Vec<Output>,
    /// Messages from this thread to itself.
    loopback: VecDeque<Message>,
    /// Those of this turn, which leave in one message for each node.
    notices: Vec<(NodeId, Notice)>,
    /// They are empty between turns, and kept for their capacity.
    batches: Vec<OpenBatch>,
    may_have_open_batches: bool,
    peers: Vec<Peer>,
}

impl Outbox {
    pub fn grow(&mut self, layout: &Layout) {
        self.peers.resize(layout.nodes.len(), Peer::default());
    }

    pub fn emit(&mut self, output: Output) {
        self.outputs.push(output);
    }

    pub fn withdraw(&mut self, is_unwanted: impl FnMut(&mut Output) -> bool) -> impl Iterator<Item = Output> {
        self.outputs.extract_if(.., is_unwanted)
    }

    /// Cuts travel ahead of whatever was decided in their light, so a retry always finds its way cleared.
    pub fn send(&mut self, to: NodeId, message: Message, fates: &Fates, env: &Environment) {
        if to != env.id {
            self.gossip_to(to, fates, env);
            // Raft would survive their being overtaken, but would send them again.
            if matches!(message, Message::ForReplica { .. }) {
                self.outputs.extend(self.batches.iter_mut().filter(|it| it.to == to).filter_map(OpenBatch::close));
            }
            return self.emit(Output::Send { to, message });
        }
        env.router.route(message, |thread, message| {
            if thread == env.thread {
                self.loopback.push_back(message);
            } else {
                self.gossip_to(to, fates, env);
                self.emit(Output::Local { thread, input: Input::Message { from: to, message } });
            }
        });
    }

    /// For another node.
    pub fn send_in_batch(&mut self, to: NodeId, part: BatchPart, fates: &Fates, env: &Environment) {
        self.gossip_to(to, fates, env);
        self.may_have_open_batches = true;
        let has_entries = part.entry.is_some();
        let batch = match self.batches.iter().position(|it| (it.to, it.has_entries) == (to, has_entries)) {
            Some(place) => &mut self.batches[place],
            None => self.batches.push_mut(OpenBatch { to, has_entries, may_wait: true, parts: vec![], bytes: 0 }),
        };
        batch.bytes += PART_HEADER_BYTES + part.entry.as_ref().map_or(0, |entry| entry.items.len());
        batch.may_wait &= part.may_wait;
        batch.parts.push(part);
        if batch.bytes >= FULL_BATCH_BYTES {
            self.outputs.extend(batch.close());
        }
    }

    #[inline]
    pub fn gossip_to(&mut self, to: NodeId, fates: &Fates, env: &Environment) {
        let told = std::mem::replace(&mut self.peers[usize::from(to.0)].told, fates.version());
        if told != fates.version() {
            self.gossip_since(told, to, fates, env);
        }
    }

    #[cold]
    fn gossip_since(&mut self, told: u64, to: NodeId, fates: &Fates, env: &Environment) {
        let gossip: Vec<_> = fates.gossip_since(told).cloned().collect();
        if !gossip.is_empty() {
            self.send(to, Message::Gossip(gossip), fates, env);
        }
    }

    pub fn notify(&mut self, to: NodeId, notice: Notice) {
        self.notices.push((to, notice));
    }

    #[inline]
    pub fn has_notices(&self) -> bool {
        !self.notices.is_empty()
    }

    #[inline(never)]
    pub fn send_notices(&mut self, fates: &Fates, env: &Environment) {
        let mut notices = std::mem::take(&mut self.notices);
        notices.sort_by_key(|(to, _)| *to);
        for batch in notices.chunk_by(|(one, _), (next, _)| one == next) {
            self.send(batch[0].0, Message::Durable(batch.iter().map(|(_, notice)| *notice).collect()), fates, env);
        }
        notices.clear();
        self.notices = notices;
    }

    pub fn has_loopback(&self) -> bool {
        !self.loopback.is_empty()
    }

    pub fn pop_loopback(&mut self) -> Option<Message> {
        self.loopback.pop_front()
    }

    #[inline]
    pub fn drain_into(&mut self, outputs: &mut Vec<Output>) {
        if std::mem::take(&mut self.may_have_open_batches) {
            self.close_batches();
        }
        if outputs.is_empty() { std::mem::swap(outputs, &mut self.outputs) } else { outputs.append(&mut self.outputs) }
    }

    #[inline(never)]
    fn close_batches(&mut self) {
        self.outputs.extend(self.batches.iter_mut().filter(|batch| batch.bytes > 0).filter_map(OpenBatch::close));
    }

    pub fn heard_from(&mut self, peer: NodeId, now: Micros) {
        let peer = &mut self.peers[usize::from(peer.0)];
        (peer.is_suspect, peer.is_gone, peer.heard) = (false, false, now);
    }

    pub fn last_heard(&self, peer: NodeId) -> Micros {
        self.peers[usize::from(peer.0)].heard
    }

    pub fn is_suspect(&self, peer: NodeId) -> bool {
        self.peers[usize::from(peer.0)].is_suspect
    }

    pub fn is_gone(&self, peer: NodeId) -> bool {
        self.peers[usize::from(peer.0)].is_gone
    }

    pub fn note_gone(&mut self, peer: NodeId) {
        self.peers[usize::from(peer.0)].is_gone = true;
    }

    /// The peer may have restarted, and forgotten all that it was told.
    pub fn lost_link_with(&mut self, peer: NodeId) {
        let peer = &mut self.peers[usize::from(peer.0)];
        (peer.told, peer.is_suspect) = (0, true);
    }
}
