//! Reading every table after a start and again at intervals, in the background.
//!
//! Otherwise rot in old rows is found when they are next read, and that is as a rule when another replica has lost its
//! disk and is sent them all. The shard would then have two bad disks, though they went bad far apart.

use std::{
    io,
    panic::{AssertUnwindSafe, catch_unwind},
    sync::{Arc, Weak},
    thread::{self, JoinHandle},
    time::{Duration, Instant},
};

use tidewater_protocol::ShardId;

use super::{Shared, jobs::Job, run::Run, table::Table};
use crate::{error::Fault, system::lower_thread_priority};

/// As low as a merge's.
const PRIORITY_STEPS: i32 = 10;
const LEAST_REST: Duration = Duration::from_secs(30);
/// The rest after an inspection lasts so many times as long as the inspection did. A week of Skylark is then read about
/// once an hour.
const REST_FOR_WORK: u32 = 200;

pub fn start(shared: Arc<Shared>) -> io::Result<JoinHandle<()>> {
    thread::Builder::new().name("store-inspection".into()).spawn(move || {
        lower_thread_priority(PRIORITY_STEPS);
        while !shared.is_stopping() {
            let began = Instant::now();
            inspect_all(&shared);
            let next = Instant::now() + LEAST_REST.max(REST_FOR_WORK * began.elapsed());
            while let Some(rest) = next.checked_duration_since(Instant::now()).filter(|_| !shared.is_stopping()) {
                thread::park_timeout(rest);
            }
        }
    })
}

fn inspect_all(shared: &Arc<Shared>) {
    // A run that has been replaced before its turn comes must not keep its files.
    let weak_runs = |runs: &[Arc<Run>]| runs.iter().map(Arc::downgrade).collect();
    let shards: Vec<(ShardId, Vec<Weak<Run>>)> =
        shared.reader.published.load().iter().map(|(&shard, it)| (shard, weak_runs(&it.runs))).collect();
    for (shard, runs) in shards {
        for run in runs.iter().filter_map(Weak::upgrade) {
            let read = || run.tables().iter().try_for_each(|table| read_through(table, shared));
            let found = catch_unwind(AssertUnwindSafe(read));
            // Any other fault says nothing of the bytes: the file may have been merged away, or its folder moved.
            if let Err(Fault::Damage(reason)) = found.unwrap_or(Err(Fault::Damage("reading a table panicked".into()))) {
                shared.send(shard, Job::Rotten { run, reason });
            }
        }
        shared.send(shard, Job::Inspected);
    }
}

fn read_through(table: &Table, shared: &Shared) -> Result<(), Fault> {
    let began = Instant::now();
    table.verify(|| !shared.is_stopping())?;
    // The node is catching up meanwhile, and needs the disk more.
    if !shared.is_stopping() {
        thread::park_timeout(began.elapsed());
    }
    Ok(())
}
