//! Refusing new workflows while some shard's disks are nearly full.
//!
//! A workflow may go to any shard, so a node that is short of space tells every other. Those that have heard so keep
//! asking it until it says otherwise, since a node whose disk has filled says nothing.

use std::{
    collections::BTreeSet,
    io,
    path::PathBuf,
    sync::{Arc, Weak},
    thread,
    time::Duration,
};

use parking_lot::Mutex;
use tidewater_protocol::{Input, Layout, Micros, NodeId, SECOND};
use tidewater_storage::Space;

use super::{Driver, Frame};

const LOOK_EVERY: Micros = SECOND / 2;
/// Listing every table costs far more than asking for the free space.
const LOOKS_FOR_A_LISTING: u64 = 20;

/// The newest reading of the node's disk.
pub type Gauge = Arc<Mutex<Space>>;

/// It has its own thread, since a sick file system may take any time to answer.
pub fn start_gauge(data: PathBuf) -> io::Result<Gauge> {
    let gauge = Gauge::default();
    let shared = Arc::downgrade(&gauge);
    thread::Builder::new().name("disk-gauge".into()).spawn(move || keep_reading(&data, &shared)).map(|_| gauge)
}

fn keep_reading(data: &std::path::Path, gauge: &Weak<Mutex<Space>>) {
    let (mut looks, mut largest) = (0, 0);
    let level = |space: &Space| (space.warning().is_some(), space.is_short());
    while let Some(gauge) = gauge.upgrade() {
        let last = *gauge.lock();
        if looks % LOOKS_FOR_A_LISTING == 0 || last.free_bytes < 2 * last.reserve_bytes {
            largest = Space::bytes_of_largest_shard(data);
        }
        if let Ok(mut space) = Space::of(data) {
            space.reserve_bytes = (space.reserve_bytes + largest).min(space.size_bytes);
            *gauge.lock() = space;
            if let Some(warning) = space.warning().filter(|_| level(&space) > level(&last)) {
                tracing::warn!("this node {warning}");
            }
        }
        looks += 1;
        thread::sleep(Duration::from_micros(LOOK_EVERY));
    }
}

#[derive(Default)]
pub struct ShortNodes {
    nodes: BTreeSet<NodeId>,
    due: Micros,
    is_refusing: bool,
}

impl ShortNodes {
    pub fn hear(&mut self, node: NodeId, space: &Space) {
        _ = if space.is_short() { self.nodes.insert(node) } else { self.nodes.remove(&node) };
    }

    /// A shard can do without a minority of its replicas, so one machine's small disk stops nothing.
    fn include_a_majority(&self, layout: &Layout) -> bool {
        let is_majority = |replicas: &[NodeId]| {
            2 * replicas.iter().filter(|&node| self.nodes.contains(node)).count() > replicas.len()
        };
        !self.nodes.is_empty() && layout.shards.iter().any(|shard| is_majority(&shard.preferred))
    }
}

impl Driver<'_> {
    pub(super) fn mind_disk_space(&mut self, now: Micros) {
        if now < self.short_nodes.due {
            return;
        }
        let (own, space) = (self.host.config.id, *self.host.gauge.lock());
        self.short_nodes.due = now + LOOK_EVERY;
        self.short_nodes.hear(own, &space);
        for node in self.short_nodes.nodes.clone() {
            match node == own {
                true => self.send_to_all_others(&Frame::Counters(Box::new(self.counters()))),
                false => self.send(node, &Frame::AskCounters),
            }
        }
        let refuses = self.short_nodes.include_a_majority(&self.host.handle.shape().layout);
        if std::mem::replace(&mut self.short_nodes.is_refusing, refuses) != refuses {
            match refuses {
                true => tracing::error!("refusing new workflows, since most of some shard's disks are short of space"),
                false => tracing::info!("taking new workflows again, since the disks have room"),
            }
            self.give(now, Input::DisksAreShort(refuses));
        }
    }
}
