//! What only the thread does to its [`Context`]: bring it up to date before a turn, and empty it afterwards.

use std::sync::Arc;

use rustc_hash::FxHashSet;

use super::{Context, Environment, Outbox, StoreReader, Transfers};
use crate::{
    Boot, Layout, Message, Micros, NodeId, Output, Quarantine, Store, ThreadId, WallTime, health::Health,
    shard::ResultBytes, speculation::Fates, tallies::Tallies, workers::Workers,
};

const BUSY_FOR: Micros = crate::SECOND / 4;

impl Context {
    pub fn new(
        now: Micros,
        boot: Boot,
        thread: ThreadId,
        (transfers, result_bytes, quarantine): (Transfers, ResultBytes, Arc<Quarantine>),
        store: Box<dyn Store>,
    ) -> Context {
        let (seed, layout) = (boot.seed, boot.layout.clone());
        let thread_number = thread.index() * layout.nodes.len() + usize::from(boot.id.0);
        let mut context = Context {
            env: Environment::new(now, boot, thread, quarantine.clone()),
            fates: Fates::default(),
            tallies: Tallies::default(),
            watermarks: Default::default(),
            transfers,
            result_bytes,
            large_endings: Default::default(),
            is_store_behind: false,
            most_log_bytes: usize::MAX,
            short_of_space: vec![],
            unbegun_at: None,
            random: fastrand::Rng::with_seed(seed.wrapping_add(thread.0.into())),
            store: StoreReader::new(store),
            workers: Workers::new(thread_number).sharing(quarantine),
            outbox: Outbox::default(),
            watched: FxHashSet::default(),
            next_locate: vec![],
            // An answer to an earlier boot's outside call must not be taken for one of this boot's.
            tickets: seed >> 1,
        };
        context.grow(layout);
        context
    }

    pub fn grow(&mut self, layout: Arc<Layout>) {
        self.fates.grow(&layout);
        self.outbox.grow(&layout);
        self.next_locate.resize(layout.shards.len(), 0);
        self.env.catalog = self.env.built_in_catalog.with_layout(&layout);
        self.env.layout = layout;
    }

    pub fn advance_clock(&mut self, now: Micros) {
        self.env.now = now.max(self.now);
        self.workers.advance_clock(self.env.now);
    }

    pub fn set_wall_offset(&mut self, offset: WallTime) {
        self.env.wall_offset = offset;
    }

    pub fn set_health(&mut self, health: Arc<Health>) {
        self.env.health = health;
    }

    pub fn set_round_trip(&mut self, time: Micros) {
        self.env.round_trip = time;
    }

    pub fn set_replicas(&mut self, replicas: usize) {
        self.env.replicas = replicas;
    }

    pub fn set_flush_takes(&mut self, time: Micros) {
        self.env.flush_takes = time.min(crate::SECOND);
    }

    pub fn note_busy(&mut self) {
        self.env.busy_until = self.env.now + BUSY_FOR;
    }

    pub fn note_this_thread_busy(&mut self) {
        self.env.this_thread_busy_until = self.env.now + BUSY_FOR;
    }

    pub fn begin_leaving(&mut self) {
        self.env.is_leaving = true;
    }

    /// A shard can do without a minority of its replicas, so one machine's small disk stops nothing.
    pub fn judge_disk_space(&mut self) {
        let is_short = |shard| {
            let replicas = || self.fates.descriptor(shard).members.replicas();
            2 * replicas().filter(|node| self.short_of_space.contains(node)).count() > replicas().count()
        };
        let are_short = !self.short_of_space.is_empty() && self.layout.shard_ids().any(is_short);
        if std::mem::replace(&mut self.env.are_disks_short, are_short) != are_short
            && self.thread == crate::ThreadId::MAIN
        {
            self.report(crate::Event::DisksAreShort(are_short));
        }
    }

    pub fn with_time_to_spare(&mut self, chore: impl FnOnce(&mut Context)) {
        self.env.has_time_to_spare = true;
        chore(self);
        self.env.has_time_to_spare = false;
    }

    pub fn heard_from(&mut self, peer: NodeId) {
        self.outbox.heard_from(peer, self.env.now);
    }

    pub fn lost_link_with(&mut self, peer: NodeId) {
        self.outbox.lost_link_with(peer);
    }

    pub fn note_gone(&mut self, peer: NodeId) {
        self.outbox.note_gone(peer);
    }

    /// The questions may have been lost, so those points may be asked about again.
    pub fn forget_watches(&mut self) {
        self.watched.clear();
    }

    #[inline]
    pub fn send_notices(&mut self) {
        if self.outbox.has_notices() {
            self.outbox.send_notices(&self.fates, &self.env);
        }
    }

    pub fn has_loopback(&self) -> bool {
        self.outbox.has_loopback()
    }

    pub fn pop_loopback(&mut self) -> Option<Message> {
        self.outbox.pop_loopback()
    }

    #[inline]
    pub fn drain_into(&mut self, outputs: &mut Vec<Output>) {
        self.outbox.drain_into(outputs);
        if self.workers.may_have_outputs() || self.store.has_garbage() {
            self.drain_rest_into(outputs);
        }
    }

    #[inline(never)]
    fn drain_rest_into(&mut self, outputs: &mut Vec<Output>) {
        self.workers.drain_into(outputs);
        outputs.extend(self.store.take_garbage().map(Output::Dispose));
    }
}
