//! Which of a node's threads has which shard, and so which gets a message.

use std::ops::Range;

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::{
    Layout, Message, NodeId, Request, ShardId,
    message::{Addressee, Notice},
};

/// What each kind of replica is expected to cost its thread.
const HOME_LOAD: usize = 10;
const LEADER_LOAD: usize = 5;
const FOLLOWER_LOAD: usize = 1;

/// One of a node's [`ShardThread`](crate::ShardThread)s.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ThreadId(pub u8);

impl ThreadId {
    /// It starts the node's flushes, and its host gives it the links and the disk.
    pub const MAIN: ThreadId = ThreadId(0);
    /// The most threads that a node can have, so that a set of them fits a word.
    pub const LIMIT: usize = 64;

    pub fn index(self) -> usize {
        self.0.into()
    }

    pub(crate) fn bit(self) -> u64 {
        1 << (self.index() % ThreadId::LIMIT)
    }
}

/// It is fixed for as long as the process runs. Other nodes know nothing of it: they name shards.
#[derive(Debug)]
pub struct Router {
    threads: u8,
    /// The threads before this one have no shards.
    first_with_shards: u8,
    /// By shard: its thread, and whether the layout has this node lead it.
    shards: Vec<(ThreadId, bool)>,
}

impl Router {
    /// Deals out the shards that this node is to lead, and then those that it is to follow. Partners stay together, so
    /// that a hop between them wakes nobody. A home weighs the most, so other leaders keep off its thread if they can.
    pub fn new(layout: &Layout, node: NodeId, threads: usize, runs_workflows: impl Fn(&str) -> bool) -> Router {
        let threads = threads.clamp(1, ThreadId::LIMIT);
        let is_led = |shard: ShardId| layout.shard(shard).preferred[0] == node;
        let first_with_shards = Router::threads_with_shards(threads).start as u8;
        let mut router = Router { threads: threads as u8, first_with_shards, shards: vec![] };
        router.shards = layout.shard_ids().map(|shard| (router.thread_of(shard), is_led(shard))).collect();

        let mut loads = vec![0; threads];
        let mut held: Vec<_> = layout.shard_ids().filter(|&it| layout.shard(it).preferred.contains(&node)).collect();
        held.sort_by_key(|&shard| (!is_led(shard), layout.partner(shard)));
        for shard in held {
            let (partner, leads) = (layout.partner(shard), is_led(shard));
            let thread = match leads && partner != shard && is_led(partner) {
                true => router.thread_of(partner).index(),
                false => router.shard_threads().min_by_key(|&thread| loads[thread]).expect("there is a thread"),
            };
            loads[thread] += match leads {
                true if layout.holds_any(shard, &runs_workflows) => {
                    HOME_LOAD + LEADER_LOAD * (layout.weight_of(shard) - 1)
                }
                true => LEADER_LOAD * layout.weight_of(shard),
                false => FOLLOWER_LOAD,
            };
            router.shards[usize::from(shard.0)].0 = ThreadId(thread as u8);
        }
        router
    }

    /// Every message from another node passes the main thread, so if there are threads enough it has no shards to make them wait.
    pub fn threads_with_shards(threads: usize) -> Range<usize> {
        usize::from(threads > 2)..threads
    }

    /// For a node with two cores, of which one is better spent on the links, the disk and HTTP than on half of the shards.
    pub fn with_all_shards_on_the_last_thread(mut self) -> Router {
        self.first_with_shards = self.threads - 1;
        self.shards.iter_mut().for_each(|(thread, _)| *thread = ThreadId(self.first_with_shards));
        self
    }

    fn shard_threads(&self) -> Range<usize> {
        self.first_with_shards.into()..self.threads.into()
    }

    pub fn threads(&self) -> impl ExactSizeIterator<Item = ThreadId> + use<> {
        (0..self.threads).map(ThreadId)
    }

    pub fn thread_of(&self, shard: ShardId) -> ThreadId {
        let threads = self.shard_threads();
        let by_number = || ThreadId((threads.start + usize::from(shard.0) % threads.len()) as u8);
        self.shards.get(usize::from(shard.0)).map_or_else(by_number, |(thread, _)| *thread)
    }

    /// Any thread can look after a request. Best is that of its shard, or else the one that has the link to it.
    pub fn thread_for(&self, request: &Request) -> ThreadId {
        let (Request::Shard(shard, _) | Request::WithToken { shard, .. }) = request else { return ThreadId::MAIN };
        self.shards.get(usize::from(shard.0)).filter(|(_, is_led)| *is_led).map_or(ThreadId::MAIN, |it| it.0)
    }

    pub fn thread_at(&self, addressee: Addressee) -> ThreadId {
        match addressee {
            Addressee::Shard(shard) => self.thread_of(shard),
            // It may be that of an earlier process with more threads. The boot id then tells.
            Addressee::Thread(thread) => ThreadId(thread.0 % self.threads),
        }
    }

    pub(crate) fn route(&self, message: Message, mut deliver: impl FnMut(ThreadId, Message)) {
        let named = |thread| self.thread_at(Addressee::Thread(thread));
        let thread = match &message {
            _ if self.threads == 1 => ThreadId::MAIN,
            Message::ForLeader { shard, .. }
            | Message::ForReplica { shard, .. }
            | Message::PullNotices { listener: shard, .. }
            | Message::Locate(shard) => self.thread_of(*shard),
            Message::CommitProbe { .. } | Message::CommitProbed { .. } => self.thread_of(ShardId::COORDINATOR),
            Message::Response { client, .. } => named(client.thread),
            Message::StatusReply(reply) => named(reply.thread),
            Message::Inspected { .. }
            | Message::Parcel(_)
            | Message::Space(_)
            | Message::Ping(_)
            | Message::Pong(_)
            | Message::Verdicts(_) => ThreadId::MAIN,
            Message::Gossip(_) | Message::Inspect { .. } => {
                return self.threads().for_each(|thread| deliver(thread, message.clone()));
            }
            Message::RaftBatch(_) => {
                let Message::RaftBatch(mut batch) = message else { unreachable!("it has just been matched") };
                while let Some(thread) = batch.parts.first().map(|part| self.thread_of(part.shard)) {
                    let own = batch.extract(|shard| self.thread_of(shard) == thread);
                    own.into_iter().for_each(|own| deliver(thread, Message::RaftBatch(own)));
                }
                return;
            }
            Message::Durable(notices) => return self.divide(notices, deliver),
        };
        deliver(thread, message);
    }

    fn divide(&self, notices: &[Notice], mut deliver: impl FnMut(ThreadId, Message)) {
        for thread in self.threads() {
            let own: SmallVec<_> = notices.iter().filter(|it| self.thread_of(it.listener) == thread).copied().collect();
            if !own.is_empty() {
                deliver(thread, Message::Durable(own));
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::ServicePlan;

    #[test]
    fn other_leaders_share_a_thread_before_one_joins_a_home() {
        let plan = |name: &str| ServicePlan { name: name.into(), shards: 3, nodes: 0, beside: None };
        let layout = Layout::plan(&["a", "b", "c"].map(String::from), &["home", "stock", "bank"].map(plan)).unwrap();
        let leader = |shard| layout.shard(shard).preferred[0];
        let node = layout.node_ids().find(|&node| node != leader(ShardId::COORDINATOR)).unwrap();
        let router = Router::new(&layout, node, 3, |service| service == "home");
        let led = layout.shard_ids().filter(|&shard| leader(shard) == node);
        assert_eq!(led.map(|shard| router.thread_of(shard).0).collect::<Vec<_>>(), [1, 2, 2]);
    }

    #[test]
    fn a_request_with_a_token_goes_straight_to_the_thread_of_its_shard() {
        let router = Router { threads: 3, first_with_shards: 1, shards: vec![(ThreadId(2), true)] };
        let request = Request::WithToken { token: 1, shard: ShardId(0), request: crate::ShardRequest::Activity };
        assert_eq!(router.thread_for(&request), ThreadId(2));
    }
}
