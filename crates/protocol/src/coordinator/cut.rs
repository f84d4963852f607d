//! The durable cut, as libDSE and DPR compute it: shards report each saved version with the versions that it depends
//! on, and the coordinator broadcasts the furthest versions whose dependencies are all saved too.

use std::collections::{BTreeMap, VecDeque};

use crate::{
    MILLISECOND, Message, Micros, NodeId, Point, ShardId,
    context::Context,
    speculation::{Fate, Tag},
};

/// Broadcasts are batched. A node with a barrier gets them twice for each flush that can start, and the others seldom.
const PROMPT: Micros = 250;
const LAZY: Micros = 5 * MILLISECOND;
/// How long a node counts as having a barrier after it last said so.
const INTEREST: Micros = 200 * MILLISECOND;
/// A later version stands for the earlier ones, so the oldest may be dropped.
const MOST_PENDING: usize = 1_024;

#[derive(Default)]
pub struct DurableCut {
    /// Saved versions whose dependencies are not all known saved, oldest first.
    pending: BTreeMap<ShardId, VecDeque<(Point, Tag)>>,
    has_news: bool,
    cut: BTreeMap<ShardId, Point>,
    edition: u64,
    listeners: BTreeMap<NodeId, Listener>,
}

#[derive(Default)]
struct Listener {
    edition: u64,
    sent_at: Micros,
    waits_until: Micros,
}

impl Listener {
    fn due(&self) -> Micros {
        self.sent_at + if self.sent_at < self.waits_until { PROMPT } else { LAZY }
    }
}

impl DurableCut {
    pub fn hear(&mut self, from: NodeId, version: Point, needs: Tag, is_waiting: bool, context: &mut Context) {
        context.fates.learn_durable(version);
        let pending = self.pending.entry(version.shard).or_default();
        if pending.len() == MOST_PENDING {
            pending.pop_front();
        }
        pending.push_back((version, needs));
        self.has_news = true;
        let listener = self.listeners.entry(from).or_default();
        if is_waiting {
            listener.waits_until = context.now + INTEREST;
        }
    }

    /// A broadcast may have been lost, and a failure may have decided what a version was waiting for.
    pub fn tick(&mut self) {
        self.has_news = true;
        self.edition += 1;
    }

    pub fn broadcast_if_due(&mut self, context: &mut Context) {
        if std::mem::take(&mut self.has_news) {
            self.advance(context);
        }
        for (&node, listener) in &mut self.listeners {
            if listener.edition < self.edition && listener.due() <= context.now {
                (listener.edition, listener.sent_at) = (self.edition, context.now);
                context.send(node, Message::Durable(self.cut.values().copied().collect()));
            }
        }
    }

    pub fn deadline(&self) -> Micros {
        let behind = self.listeners.values().filter(|listener| listener.edition < self.edition);
        behind.map(Listener::due).min().unwrap_or(Micros::MAX)
    }

    /// Dependencies are transitive, so one pass closes the cut. What used a lost version, its own shard discards.
    fn advance(&mut self, context: &Context) {
        let is_decided = |point: &Point| context.fates.of_point(*point) != Fate::Undecided;
        for pending in self.pending.values_mut() {
            while let Some((version, needs)) = pending.pop_front_if(|(_, needs)| needs.points().iter().all(is_decided))
            {
                let saved = needs.points().iter().filter(|&&point| context.fates.of_point(point) == Fate::Durable);
                for &point in saved.chain([&version]) {
                    let furthest = self.cut.entry(point.shard).or_insert(point);
                    *furthest = point.max(*furthest);
                }
                self.edition += 1;
            }
        }
    }
}
