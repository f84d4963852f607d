//! One node: a log, and the threads that share it. Each thread has some of the node's [`replicas`], and nothing else is
//! shared, so a hop between two threads is a message like any other, and carries its tag.

mod clients;
mod dispatch;
mod distance;
mod fitness;
mod inspection;
mod overrides;
mod pinging;
mod replicas;
mod reshaping;
mod thread;
mod timers;
mod workers;

use std::{
    collections::BTreeMap,
    sync::{Arc, Mutex},
};

use bytes::Bytes;
pub use thread::ShardThread;

use crate::{
    Catalog, Input, Layout, LinkedCode, Micros, NodeId, Quarantine, Recovered, Router, Settings, ShardId, StoreError,
    ThreadId, codec,
    context::Transfers,
    context::shard_of_ticket,
    health::{Pulse, Pulses},
    log::DiskRecord,
    replication::{FlushQueue, LogWriter, RecoveredLog},
    shard::ResultBytes,
    state_machine::{Head, Presence},
};

/// All that a node is given when it starts, besides what is on its disk.
#[derive(Clone)]
pub struct Boot {
    pub id: NodeId,
    pub layout: Arc<Layout>,
    pub router: Arc<Router>,
    pub catalog: Arc<Catalog>,
    pub code: Arc<LinkedCode>,
    pub settings: Settings,
    /// Its share of its host's cores.
    pub cores: f32,
    /// Its share of its host's memory, in bytes.
    pub memory: usize,
    /// Random, and different at every start: it is also the boot id.
    pub seed: u64,
}

/// One thread's part of a node that is starting. Unlike the [`ShardThread`] that it becomes, it is `Send`.
pub struct ThreadBoot {
    boot: Boot,
    thread: ThreadId,
    log: LogWriter,
    pulses: Pulses,
    transfers: Transfers,
    result_bytes: ResultBytes,
    quarantine: Arc<Quarantine>,
    has_had_coordinator: bool,
    down_for: Option<Micros>,
    is_decommissioned: bool,
    /// Each replica's saved head, and its log.
    found: BTreeMap<ShardId, (Option<Bytes>, RecoveredLog)>,
}

/// The way in to a node's threads.
pub struct Node {
    router: Arc<Router>,
    flushes: Arc<Mutex<FlushQueue>>,
    /// The main thread's.
    pub pulse: Arc<Pulse>,
}

impl Node {
    /// Divides what the disk holds among the threads. Fails if it cannot be understood.
    pub fn recover(boot: Boot, recovered: Recovered) -> Result<(Node, Vec<ThreadBoot>), StoreError> {
        Node::recover_with(boot, recovered, Arc::default())
    }

    /// For a host that keeps its verdicts from one boot to the next.
    pub fn recover_with(
        boot: Boot,
        recovered: Recovered,
        quarantine: Arc<Quarantine>,
    ) -> Result<(Node, Vec<ThreadBoot>), StoreError> {
        let Recovered { flushes, next_flush, heads, damaged_at, put_back, down_for, is_decommissioned } = recovered;
        let mut found = BTreeMap::<ShardId, (Option<_>, RecoveredLog)>::new();
        for shard in boot.layout.shard_ids().filter(|&it| boot.layout.shard(it).founders.contains(&boot.id)) {
            found.entry(shard).or_default();
        }
        for (shard, head) in heads {
            found.entry(shard).or_default().0 = Some(head);
        }
        for (number, bytes) in flushes {
            for record in codec::decode_all::<DiskRecord>(&bytes) {
                let record = record?;
                if !record.fits(&boot.layout) {
                    return Err(StoreError::Failed(format!("flush {number} holds a record that makes no sense")));
                }
                found.entry(record.shard).or_default().1.replay(number, record);
            }
        }
        note_damage(&mut found, damaged_at);
        for (shard, bytes) in put_back {
            let record =
                codec::decode(&bytes).ok().filter(|it: &DiskRecord| it.shard == shard && it.fits(&boot.layout));
            let misplaced = || StoreError::Failed(format!("what was put back as shard {} is not that shard", shard.0));
            found.entry(shard).or_default().1.put_back = Some(record.ok_or_else(misplaced)?);
        }
        let has_had_coordinator = has_had_coordinator(&found, &boot.settings);
        let router = boot.router.clone();
        let flushes = Arc::new(Mutex::new(FlushQueue::new(next_flush, router.threads().len(), &boot.settings)));
        let pulses: Pulses = router.threads().map(|_| Arc::default()).collect();
        let result_bytes = ResultBytes::default();
        let transfers = Transfers::default();
        let threads = router.threads().map(|thread| ThreadBoot {
            boot: boot.clone(),
            thread,
            log: LogWriter::new(flushes.clone(), thread),
            pulses: pulses.clone(),
            transfers: transfers.clone(),
            result_bytes: result_bytes.clone(),
            quarantine: quarantine.clone(),
            has_had_coordinator,
            down_for,
            is_decommissioned,
            found: found.extract_if(.., |&shard, _| router.thread_of(shard) == thread).collect(),
        });
        let threads = threads.collect();
        Ok((Node { router, flushes, pulse: pulses[0].clone() }, threads))
    }

    /// Whether the disk is slow, or flushes have lately had to queue for it.
    pub fn is_disk_strained(&self, now: Micros) -> bool {
        FlushQueue::lock(&self.flushes).is_disk_strained(now)
    }

    /// Call it before routing an [`Input::Flushed`], with the last time at which the disk had not reported those flushes.
    pub fn note_look_at_disk(&self, time: Micros) {
        FlushQueue::lock(&self.flushes).note_look(time);
    }

    /// Gives the input to each thread that it concerns.
    pub fn route(&self, now: Micros, input: Input, mut deliver: impl FnMut(ThreadId, Input)) {
        let (router, all) = (&self.router, self.router.threads());
        match input {
            Input::Message { from, message } => {
                router.route(message, |thread, message| deliver(thread, Input::Message { from, message }));
            }
            Input::Request { ref request, .. } => deliver(router.thread_for(request), input),
            Input::Flushed { number } => {
                let waiting = FlushQueue::lock(&self.flushes).ended(number, now) | ThreadId::MAIN.bit();
                all.filter(|it| waiting & it.bit() != 0).for_each(|thread| deliver(thread, Input::Flushed { number }));
            }
            Input::Appended | Input::Echo { .. } => deliver(ThreadId::MAIN, input),
            Input::Stored { shard }
            | Input::CopyRead { shard }
            | Input::Fetched { shard, .. }
            | Input::Damaged { shard, .. } => deliver(router.thread_of(shard), input),
            Input::OutsideAnswered { ticket, .. } | Input::OutsideEmitted { ticket, .. } => {
                deliver(router.thread_of(shard_of_ticket(ticket)), input)
            }
            Input::Worker { connection, .. } => deliver(connection.thread, input),
            Input::LinkLost(peer) => all.for_each(|thread| deliver(thread, Input::LinkLost(peer))),
            Input::Gone(peer) => all.for_each(|thread| deliver(thread, Input::Gone(peer))),
            Input::WallClock { ahead } => all.for_each(|thread| deliver(thread, Input::WallClock { ahead })),
            Input::Grow(layout) => all.for_each(|thread| deliver(thread, Input::Grow(layout.clone()))),
            Input::RoundTrip(time) => all.for_each(|thread| deliver(thread, Input::RoundTrip(time))),
            Input::Health(health) => all.for_each(|thread| deliver(thread, Input::Health(health.clone()))),
            Input::Busy => all.for_each(|thread| deliver(thread, Input::Busy)),
            Input::ShortOfSpace(nodes) => all.for_each(|thread| deliver(thread, Input::ShortOfSpace(nodes.clone()))),
            Input::Decommissioned(_) => deliver(router.thread_of(ShardId::COORDINATOR), input),
            Input::Leave => all.for_each(|thread| deliver(thread, Input::Leave)),
        }
    }
}

/// The mark outlasts the damage. Every replica writes a record as it starts, long before any has caught up. So once all
/// that have a record have got over it, a shard of which the disk holds nothing has been added since, and lost nothing.
fn note_damage(found: &mut BTreeMap<ShardId, (Option<Bytes>, RecoveredLog)>, damaged_at: Option<u64>) {
    let is_known = |(head, log): &(Option<Bytes>, RecoveredLog)| head.is_some() || log.has_records();
    found.values_mut().filter(|it| is_known(it)).for_each(|(_, log)| log.note_damage_at(damaged_at));
    let mut known = found.values().filter(|it| is_known(it)).peekable();
    if known.peek().is_none() || known.any(|(_, log)| log.is_damaged()) {
        found.values_mut().for_each(|(_, log)| log.note_damage_at(damaged_at));
    }
}

/// No shard gets its first leader, whether it is new or restored, until a coordinator has saved something.
fn has_had_coordinator(found: &BTreeMap<ShardId, (Option<Bytes>, RecoveredLog)>, settings: &Settings) -> bool {
    let has_served = |shard, head: Head| {
        head.presence != Presence::Member || (head.last.index > 0 && !head.is_as_restored(shard, settings))
    };
    let mut heads = found.iter().filter_map(|(&shard, (head, _))| Some((shard, codec::decode(head.as_ref()?).ok()?)));
    found.values().any(|(_, log)| log.has_entries()) || heads.any(|(shard, head)| has_served(shard, head))
}
