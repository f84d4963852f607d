//! Asks a worker where a new run's first chains would go, before anything is logged.
//!
//! Admission needs that only while some shard is slow or silent, so that starts which need it do not crowd out the rest.
//! Linked code is simply [tried out](super::progress::Progress::try_out).

use std::collections::{BTreeMap, VecDeque};

use bytes::Bytes;
use rustc_hash::FxHashMap;

use crate::{
    MILLISECOND, Micros, SECOND, ShardId,
    application::proxy::{History, Names, Terms},
    context::Context,
    frames::ToNode,
    message::Hop,
    shard::admission::Waiter,
    state_machine::Start,
    workers::{Body, Kind, Origin, Reply, Ticket},
};

/// After this, a start is judged as if it needed no other shard.
const LONGEST_TRIAL: Micros = SECOND / 4;
/// Longer than a start may wait for admission, which judges it again at the end of that.
const KEPT_FOR: Micros = 3 * SECOND;

#[derive(Default)]
pub struct Trials {
    /// Each with its run's key.
    open: BTreeMap<Ticket, (Bytes, Waiter)>,
    ended: VecDeque<Waiter>,
    /// By the runs' keys.
    hops: FxHashMap<Bytes, Vec<Hop>>,
    expiries: VecDeque<(Micros, Bytes)>,
}

impl Trials {
    pub fn hops_of(&self, start: &Start) -> Option<Vec<Hop>> {
        self.hops.get(&start.key).cloned()
    }

    /// `None` if no worker can take the trial at once. The workers' windows thereby bound the starts that wait here.
    pub fn send(home: ShardId, start: &Start, context: &mut Context) -> Option<Ticket> {
        let handler = start.workflow();
        if !context.workers.has_room(home, handler) {
            return None;
        }
        let (time_ms, seed) = (context.wall_time() / MILLISECOND, context.random.u128(..).to_be_bytes());
        let (history, name) = (History::new(start.input.clone()), &context.catalog.remote(handler)?.name);
        let request = history.request(name, start.id(), Terms { time_ms, seed, is_start: true }, false);
        let body = request.and_then(|request| Body::new(&request)).ok()?;
        context.workers.send(Origin { shard: home, kind: Kind::Run, handler, step: None, note: 0 }, body, None)
    }

    pub fn wait(&mut self, ticket: Ticket, key: Bytes, waiter: Waiter) {
        self.open.insert(ticket, (key, waiter));
    }

    pub fn take_reply(&mut self, ticket: Ticket, reply: Reply, context: &mut Context) {
        let Reply::Message { message: ToNode::Decision { commands }, .. } = reply else {
            return self.end(ticket, vec![], context);
        };
        let names = Names { catalog: &context.catalog, layout: &context.layout };
        let hops = names.hops_of_chains(commands.into_iter().flatten()).map(|hop| context.routed(hop)).collect();
        self.end(ticket, hops, context);
    }

    fn end(&mut self, ticket: Ticket, hops: Vec<Hop>, context: &mut Context) {
        context.workers.release(ticket);
        let Some((key, waiter)) = self.open.remove(&ticket) else { return };
        self.expiries.push_back((context.now + KEPT_FOR, key.clone()));
        self.hops.insert(key, hops);
        self.ended.push_back(waiter);
    }

    #[inline]
    pub fn has_waiters(&self) -> bool {
        !self.ended.is_empty()
    }

    /// A start whose trial is over.
    pub fn next_waiter(&mut self) -> Option<Waiter> {
        self.ended.pop_front()
    }

    pub fn tick(&mut self, context: &mut Context) {
        while let Some((_, key)) = self.expiries.pop_front_if(|(expiry, _)| *expiry <= context.now) {
            self.hops.remove(&key);
        }
        while let Some((&ticket, (_, waiter))) = self.open.first_key_value()
            && context.now >= waiter.since + LONGEST_TRIAL
        {
            self.end(ticket, vec![], context);
        }
    }
}
