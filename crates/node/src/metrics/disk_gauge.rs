//! Reading how much space the node's disk has left.

use std::{
    io,
    path::PathBuf,
    sync::{Arc, Weak},
    thread,
    time::Duration,
};

use parking_lot::Mutex;
use tidewater_protocol::{Micros, SECOND};
use tidewater_storage::Space;

pub const LOOK_EVERY: Micros = SECOND / 2;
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
