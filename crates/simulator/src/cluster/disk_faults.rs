//! What can be done to a disk.

use tidewater_protocol::{Input, NodeId, ShardId};
use tidewater_storage::log::{LogFiles, MemoryFiles};

use super::{Cluster, store::MemoryStore};

/// A backup of a node's data folder. The default is an empty one.
#[derive(Default)]
pub struct DiskCopy {
    files: MemoryFiles,
    store: MemoryStore,
}

impl Cluster {
    /// Keeps the node's flushes from ending, until they are released. A crash meanwhile loses them all.
    pub fn hold_flushes(&mut self, node: NodeId) {
        self.note(|cluster| format!("{}'s flushes are held", cluster.names(&[node])));
        self.host_mut(node).disk.held.get_or_insert_default();
    }

    /// Ends the flushes that were held, and holds no more.
    pub fn release_flushes(&mut self, node: NodeId) {
        if let Some(held) = self.host_mut(node).disk.held.take() {
            self.note(|cluster| format!("{}'s flushes are released", cluster.names(&[node])));
            held.into_iter().for_each(|number| self.end_flush(node, number));
        }
    }

    /// Lets so many of the oldest held flushes land, and goes on holding the rest.
    pub fn land_held_flushes(&mut self, node: NodeId, count: usize) {
        let held = self.host_mut(node).disk.held.as_mut().expect("flushes are being held");
        held.sort_unstable();
        Vec::from_iter(held.drain(..count)).into_iter().for_each(|number| self.land_flush(node, number));
    }

    /// Lets every held flush land except the oldest, which leaves a hole in the log. Says how many landed.
    pub fn land_held_flushes_but_the_first(&mut self, node: NodeId) -> usize {
        let held = self.host_mut(node).disk.held.as_mut().expect("flushes are being held");
        held.sort_unstable();
        let later = held.split_off(held.len().min(1));
        later.iter().for_each(|&number| self.land_flush(node, number));
        later.len()
    }

    /// A node stops at its first write to a full disk, and cannot start on one.
    pub fn set_disk_full(&mut self, node: NodeId, is_full: bool) {
        if std::mem::replace(&mut self.host_mut(node).disk.is_full, is_full) != is_full {
            self.note(|cluster| format!("{}'s disk is full: {is_full}", cluster.names(&[node])));
        }
    }

    /// Tells every node that is up that the cluster has too little disk space for new workflows, or enough again.
    pub fn set_disks_short(&mut self, are_short: bool) {
        self.set_short_of_space(&if are_short { self.nodes() } else { vec![] });
    }

    /// A shard's copy runs out of room once it has more rows than this.
    pub fn set_room_for_copies(&mut self, node: NodeId, rows: Option<usize>) {
        self.host(node).disk.store.room_for_copies.set(rows);
    }

    /// Of a copy that has not been installed.
    pub fn staged_rows(&self, node: NodeId, shard: ShardId) -> usize {
        self.host(node).disk.store.staged_rows(shard)
    }

    /// Tells every node that just these are short of disk space.
    pub fn set_short_of_space(&mut self, short: &[NodeId]) {
        self.nodes().into_iter().for_each(|node| self.give_after(0, node, Input::ShortOfSpace(short.to_vec())));
    }

    /// A node stops at its first read of a failing store.
    pub fn set_reads_failing(&mut self, node: NodeId, fails: bool) {
        if self.host(node).disk.store.fails_reads.replace(fails) != fails {
            self.note(|cluster| format!("{}'s reads fail: {fails}", cluster.names(&[node])));
        }
    }

    /// Makes every read of the shard's saved rows fail its checksum, if the node has any.
    pub fn damage_table(&mut self, node: NodeId, shard: ShardId) {
        if self.host(node).disk.store.damage(shard) {
            self.note(|cluster| format!("{} has a damaged table of shard {}", cluster.names(&[node]), shard.0));
        }
    }

    /// Whether the node has a damaged table of this shard, found or not.
    pub fn has_damaged_table(&self, node: NodeId, shard: ShardId) -> bool {
        self.host(node).disk.store.is_damaged(shard)
    }

    /// Has the store come upon the damage by itself, as it does in a merge.
    pub fn merge_tables(&mut self, node: NodeId, shard: ShardId) {
        if self.has_damaged_table(node, shard) {
            self.give(node, Input::Damaged { shard, reason: "a simulated merge failed".into() });
        }
    }

    /// Removes all that a node that is down has saved of one shard, but for its log.
    pub fn lose_tables(&mut self, node: NodeId, shard: ShardId) {
        assert!(!self.is_up(node), "tables are lost only while their node is down");
        self.host(node).disk.store.lose(shard);
    }

    /// Removes every segment of the log of a node that is down, and every sign that it had any.
    pub fn lose_log(&mut self, node: NodeId) {
        assert!(!self.is_up(node), "a log is lost only while its node is down");
        let disk = &mut self.host_mut(node).disk;
        disk.files.list().into_iter().flatten().for_each(|segment| _ = disk.files.remove(segment));
        disk.files.forget_ended();
        disk.promised = 0;
    }

    /// Removes the newest segment of the log of a node that is down, and nothing else.
    pub fn lose_newest_segment(&mut self, node: NodeId) {
        assert!(!self.is_up(node), "a log is lost only while its node is down");
        let disk = &mut self.host_mut(node).disk;
        disk.files.list().into_iter().flatten().last().into_iter().for_each(|segment| _ = disk.files.remove(segment));
        disk.promised = 0;
    }

    /// How often the shard's replicas have looked a row up in their stores.
    pub fn store_lookups(&self, shard: ShardId) -> usize {
        self.hosts.iter().filter_map(|host| host.disk.store.lookups.borrow().get(&shard).copied()).sum()
    }

    /// Likewise for the cold rows that they have had fetched.
    pub fn store_fetches(&self, shard: ShardId) -> usize {
        self.hosts.iter().filter_map(|host| host.disk.store.fetches.borrow().get(&shard).copied()).sum()
    }

    /// How often the node has set its replica of this shard aside.
    pub fn times_set_aside(&self, node: NodeId, shard: ShardId) -> usize {
        self.host(node).disk.store.times_set_aside(shard)
    }

    /// Puts back what a node that is down first set aside of this shard, as an operator would.
    pub fn put_back(&mut self, node: NodeId, shard: ShardId) {
        assert!(!self.is_up(node), "a replica is put back only while its node is down");
        self.host(node).disk.store.put_back(shard);
    }

    /// Flips a bit where these bytes first appear in the log of a node that is down.
    pub fn corrupt_log_at(&mut self, node: NodeId, wanted: &[u8]) {
        assert!(!self.is_up(node), "a log is corrupted only while its node is down");
        let disk = &mut self.host_mut(node).disk;
        let place_in = |segment| disk.files.read(segment).ok()?.windows(wanted.len()).position(|it| it == wanted);
        let found = disk.files.list().into_iter().flatten().find_map(|segment| Some((segment, place_in(segment)?)));
        let (segment, offset) = found.expect("the log holds those bytes");
        disk.files.damage(segment, |bytes| bytes[offset] ^= 1);
        disk.promised = 0;
    }

    /// The node's disk as it is now, to be put back later.
    pub fn copy_disk(&self, node: NodeId) -> DiskCopy {
        self.note(|cluster| format!("{}'s disk is copied", cluster.names(&[node])));
        let disk = &self.host(node).disk;
        DiskCopy { files: disk.files.clone(), store: disk.store.copy() }
    }

    /// The size of the node's log files.
    pub fn log_bytes(&self, node: NodeId) -> usize {
        let files = &self.host(node).disk.files;
        files.list().into_iter().flatten().flat_map(|segment| files.read(segment)).map(|bytes| bytes.len()).sum()
    }

    /// Panics unless the node is down.
    pub fn replace_disk(&mut self, node: NodeId, copy: DiskCopy) {
        assert!(!self.is_up(node), "a disk is replaced only while its node is down");
        let kind = if copy.files.list().is_ok_and(|segments| segments.is_empty()) { "an empty" } else { "an older" };
        self.note(|cluster| format!("{} gets {kind} disk", cluster.names(&[node])));
        let disk = &mut self.host_mut(node).disk;
        (disk.files, disk.store, disk.promised) = (copy.files, copy.store, 0);
    }

    /// Puts back the copy's tables alone, on a node that is down.
    pub fn replace_store(&mut self, node: NodeId, copy: DiskCopy) {
        assert!(!self.is_up(node), "a store is replaced only while its node is down");
        self.host_mut(node).disk.store = copy.store;
    }

    /// Flips a bit in the log, or cuts a segment short. It is as likely to be the last segment as any of the others.
    pub fn corrupt_log(&mut self, node: NodeId) {
        assert!(!self.is_up(node), "a log is corrupted only while its node is down");
        self.host_mut(node).disk.promised = 0;
        let (files, dice) = (&self.hosts[usize::from(node.0)].disk.files, &mut self.dice);
        let segments = files.list().unwrap_or_default();
        let Some(&last) = segments.last() else { return };
        let segment = if dice.chance(0.5) { last } else { dice.pick(&segments) };
        files.damage(segment, |bytes| match dice.below(bytes.len() + 1) {
            offset if offset < bytes.len() && dice.chance(0.7) => bytes[offset] ^= 1 << dice.below(8),
            offset => bytes.truncate(offset),
        });
        self.note(|cluster| {
            format!("{}'s log is corrupted in segment {segment} of {segments:?}", cluster.names(&[node]))
        });
    }
}
