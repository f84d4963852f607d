//! Reading every table once after a start, in the background.
//!
//! Otherwise rot in old rows is found when they are next read, and that is as a rule when another replica has lost its
//! disk and is sent them all. The shard would then have two bad disks, though they went bad far apart.

use std::{
    io,
    panic::{AssertUnwindSafe, catch_unwind},
    sync::{
        Arc, Weak,
        atomic::{AtomicBool, Ordering},
    },
    thread::{self, JoinHandle},
    time::Instant,
};

use tidewater_protocol::ShardId;

use super::{
    jobs::{Job, Jobs},
    reader::Published,
    run::Run,
    table::{Probe, Table},
};
use crate::{error::Fault, system::lower_thread_priority};

/// As low as a merge's.
const PRIORITY_STEPS: i32 = 10;
/// A scan passes by the blocks of the index and the filter. Each of those covers more than this, so looking up one key
/// in every such stretch reads them all.
const STRETCH_ENTRIES: usize = 1_024;
const STRETCH_BYTES: usize = 64 << 10;

pub fn start(published: &Published, jobs: Jobs, is_stopping: Arc<AtomicBool>) -> io::Result<JoinHandle<()>> {
    // A run that has been replaced before its turn comes must not keep its files.
    let shards: Vec<(ShardId, Vec<Weak<Run>>)> =
        published.load().iter().map(|(&shard, it)| (shard, it.runs.iter().map(Arc::downgrade).collect())).collect();
    thread::Builder::new().name("store-inspection".into()).spawn(move || {
        lower_thread_priority(PRIORITY_STEPS);
        for (shard, runs) in shards {
            for run in runs.iter().filter_map(Weak::upgrade) {
                let read = || run.tables().iter().try_for_each(|table| read_through(table, &is_stopping));
                let found = catch_unwind(AssertUnwindSafe(read));
                // Any other fault says nothing of the bytes: the file may have been merged away, or its folder moved.
                if let Err(Fault::Damage(reason)) =
                    found.unwrap_or(Err(Fault::Damage("reading a table panicked".into())))
                {
                    jobs.send(Job::Rotten { shard, run, reason });
                }
            }
            jobs.send(Job::Inspected(shard));
        }
    })
}

fn read_through(table: &Table, is_stopping: &AtomicBool) -> Result<(), Fault> {
    let is_wanted = || !is_stopping.load(Ordering::Relaxed);
    if !is_wanted() {
        return Ok(());
    }
    let (began, mut entries, mut bytes) = (Instant::now(), 0, 0);
    for entry in table.scan().take_while(|_| is_wanted()) {
        let entry = entry.map_err(Fault::of_read)?;
        (entries, bytes) = (entries + 1, bytes + entry.key.user_key.len() + entry.value.len());
        if entries >= STRETCH_ENTRIES || bytes >= STRETCH_BYTES {
            table.get(Probe::new(&entry.key.user_key))?;
            (entries, bytes) = (0, 0);
        }
    }
    [table.first_key(), table.last_key()].into_iter().try_for_each(|key| table.get(Probe::new(key)).map(drop))?;
    // The node is catching up meanwhile, and needs the disk more.
    if is_wanted() {
        thread::park_timeout(began.elapsed());
    }
    Ok(())
}
