//! A node's disk: the production log over files in memory, and the settled store beside it.

use std::collections::BTreeMap;

use tidewater_protocol::{
    Input, Micros, NodeId, Point, Recovered, ShardId, StoreChange, points_in_flush, promotions_in_flush,
};
use tidewater_storage::log::{Geometry, Log, LogFiles, LogWrite, MemoryFiles, write_and_sync};

use super::{BootId, Cluster, Due, shard_copy::is_amendment, store::MemoryStore};
use crate::{Dice, DiskKind, Observation};

const SOUND: &str = "files in memory do not fail";

pub(super) struct Disk {
    pub files: MemoryFiles,
    pub store: MemoryStore,
    pub is_full: bool,
    /// While flushes are held, the numbers of those that would have ended.
    pub held: Option<Vec<u64>>,
    /// The node has been told that it has every flush below this. Only a spoilt disk may go back on that.
    pub promised: u64,
    pub crashed_at: Option<Micros>,
    segment_bytes: u64,
    /// Only while the node is up.
    log: Option<Log>,
    in_flight: BTreeMap<u64, Flush>,
    last_flush_ends: Micros,
    /// When each shard's latest change to the store ends.
    store_busy_until: BTreeMap<ShardId, Micros>,
}

struct Flush {
    write: LogWrite,
    points: Vec<Point>,
    has_landed: bool,
}

impl Disk {
    pub fn new(dice: &mut Dice) -> Disk {
        Disk {
            files: MemoryFiles::default(),
            store: MemoryStore::default(),
            is_full: false,
            held: None,
            promised: 0,
            crashed_at: None,
            segment_bytes: dice.magnitude(256..=64 << 10),
            log: None,
            in_flight: BTreeMap::new(),
            last_flush_ends: 0,
            store_busy_until: BTreeMap::new(),
        }
    }

    /// Flushes in flight land whole, in part or not at all, in no order. Held ones never began.
    pub fn crash(&mut self, dice: &mut Dice) {
        let begun = if self.held.is_some() { 0.0 } else { dice.pick(&[0.0, 0.0, 0.5, 0.9]) };
        for flush in std::mem::take(&mut self.in_flight).into_values() {
            if !flush.has_landed && dice.chance(begun) {
                flush.write.write(&self.files).expect(SOUND);
            }
        }
        // If only the process died, what it wrote stays readable though not yet durable.
        if dice.chance(0.7) {
            self.files.lose_power(dice.magnitude(8..=4096) as usize, || dice.chance(0.8));
        }
        self.store.crash(dice);
        self.store_busy_until.clear();
        self.held.iter_mut().for_each(Vec::clear);
        (self.log, self.last_flush_ends) = (None, 0);
    }
}

impl Cluster {
    pub(super) fn recover_disk(&mut self, node: NodeId) -> Recovered {
        let (boot_id, now) = (self.dice.seed(), self.now);
        let disk = &mut self.host_mut(node).disk;
        // Blocks are small in proportion to the segments. Their size may change with a restart, as when a folder is moved.
        let geometry = Geometry { segment_bytes: disk.segment_bytes, block_bytes: 1 << (boot_id % 6) };
        let times_set_aside = disk.files.times_set_aside();
        let (log, mut recovered) = Log::recover(&disk.files, boot_id, geometry).expect(SOUND);
        let is_taken_for_damaged = disk.files.times_set_aside() > times_set_aside;
        assert!(!is_taken_for_damaged || disk.promised == 0, "what a crash left is taken for damage");
        assert!(recovered.next_flush >= disk.promised, "a sound disk has lost flush {}", recovered.next_flush);
        (disk.log, disk.promised) = (Some(log), recovered.next_flush);
        (recovered.heads, recovered.put_back) = (disk.store.heads(), disk.store.logs_put_back());
        recovered.down_for = disk.crashed_at.map(|time| now - time);
        // Some may have landed during the crash, with nobody told.
        self.observe_on_disk(node, recovered.flushes.iter().flat_map(|(_, bytes)| points_in_flush(bytes)).collect());
        recovered
    }

    pub(super) fn begin_flush(&mut self, boot_id: BootId, number: u64, bytes: Vec<u8>) {
        let at = self.draw_end_of_flush(boot_id.node);
        self.agenda.add(at, Due::FlushEnd(boot_id, number));
        self.promotions.extend(promotions_in_flush(&bytes));
        let (depth, points) = (self.settings.flush_depth, points_in_flush(&bytes));
        self.count_flush(boot_id.node, points.len(), bytes.len());
        let disk = &mut self.host_mut(boot_id.node).disk;
        assert!(disk.in_flight.len() < depth, "more than {depth} flushes are in flight");
        let write = disk.log.as_mut().expect("the node is up").append(number, &bytes);
        disk.in_flight.insert(number, Flush { write, points, has_landed: false });
    }

    fn draw_end_of_flush(&mut self, node: NodeId) -> Micros {
        let usual = self.settings.flush + self.dice.within(20..=300);
        let (begins, span) = match self.conditions.disks {
            DiskKind::Steady => (self.now, usual),
            DiskKind::Reordering => (self.now, self.dice.within(usual / 2..=usual * 3 / 2)),
            DiskKind::OneAtATime => (self.now.max(self.host(node).disk.last_flush_ends), usual),
        };
        let ends = begins + self.with_hiccups(span) + self.disk_delay(node);
        self.host_mut(node).disk.last_flush_ends = ends;
        ends
    }

    pub(super) fn end_flush(&mut self, node: NodeId, number: u64) {
        let disk = &mut self.host_mut(node).disk;
        if disk.is_full {
            self.kill(node);
        } else if let Some(held) = &mut disk.held {
            held.push(number);
        } else {
            self.land_flush(node, number);
        }
    }

    /// A flush counts once all before it have landed too.
    pub(super) fn land_flush(&mut self, node: NodeId, number: u64) {
        let disk = &mut self.host_mut(node).disk;
        let flush = disk.in_flight.get_mut(&number).expect("the flush is in flight");
        write_and_sync(&disk.files, std::slice::from_ref(&flush.write)).expect(SOUND);
        flush.has_landed = true;

        let (mut last, mut points) = (None, vec![]);
        while let Some(first) = disk.in_flight.first_entry().filter(|first| first.get().has_landed) {
            last = Some(*first.key());
            points.extend(first.remove().points);
        }
        if let Some(number) = last {
            disk.promised = number + 1;
            let first = disk.log.as_mut().and_then(|log| log.note_ended(number));
            first.into_iter().for_each(|first| disk.files.note_ended(first));
            self.observe_on_disk(node, points);
            self.give(node, Input::Flushed { number });
        }
    }

    pub(super) fn trim_log(&mut self, node: NodeId, before: u64) {
        let disk = &mut self.host_mut(node).disk;
        // The log keeps its numbering only if a flush that has ended remains.
        let before = disk.in_flight.keys().next().map_or(before, |unended| before.min(unended.saturating_sub(1)));
        let unneeded = disk.log.as_mut().expect("the node is up").trim(before);
        unneeded.iter().for_each(|&segment| disk.files.remove(segment).expect(SOUND));
        self.coverage.add("log segment trimmed", unneeded.len());
    }

    pub(super) fn begin_store_change(&mut self, boot_id: BootId, shard: ShardId, change: StoreChange) {
        if matches!(change, StoreChange::Checkpoint { .. }) {
            self.coverage.mark("checkpoint");
        } else if matches!(&change, StoreChange::InstallPieces(pieces) if pieces.iter().any(|it| is_amendment(it))) {
            self.coverage.mark("snapshot amended");
        }
        let usual = self.dice.within(2..=self.conditions.store_time);
        let (now, span) = (self.now, self.with_hiccups(usual) + self.store_delay(boot_id.node));
        let visible_after = self.dice.within(0..=span);
        let disk = &mut self.host_mut(boot_id.node).disk;
        disk.store.enqueue(shard, change);
        let busy_until = disk.store_busy_until.entry(shard).or_default();
        let begins = now.max(*busy_until);
        *busy_until = begins + span;
        self.agenda.add(begins + visible_after, Due::StoreApply(boot_id, shard));
        self.agenda.add(begins + span, Due::StoreSync(boot_id, shard));
    }

    pub(super) fn apply_store_change(&mut self, boot_id: BootId, shard: ShardId) {
        self.host(boot_id.node).disk.store.apply(shard);
    }

    pub(super) fn sync_store_change(&mut self, boot_id: BootId, shard: ShardId) {
        let disk = &self.host(boot_id.node).disk;
        if disk.is_full {
            return self.kill(boot_id.node);
        }
        disk.store.sync(shard);
        self.give(boot_id.node, Input::Stored { shard });
    }

    pub(super) fn begin_fetch(&mut self, boot_id: BootId, shard: ShardId, key: bytes::Bytes, ticket: u64) {
        self.coverage.mark("cold read");
        self.host(boot_id.node).disk.store.fetch(shard, key);
        let usual = self.dice.within(100..=1_000);
        let due = self.now + self.with_hiccups(usual);
        self.agenda.add(due, Due::Fetched(boot_id, shard, ticket));
    }

    fn with_hiccups(&mut self, usual: Micros) -> Micros {
        if self.dice.chance(self.conditions.disk_hiccups) { usual + self.dice.magnitude(500..=500_000) } else { usual }
    }

    /// Notes only the highest point of each incarnation, which speaks for the others.
    fn observe_on_disk(&mut self, node: NodeId, mut points: Vec<Point>) {
        points.sort_unstable_by_key(|point| std::cmp::Reverse(*point));
        points.dedup_by_key(|point| (point.shard, point.incarnation));
        points.into_iter().for_each(|point| self.observe(node, Observation::OnDisk(point)));
    }
}
