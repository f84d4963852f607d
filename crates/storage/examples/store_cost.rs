//! Measures what a row costs to store and to read, and whether memory levels off. See `journal/settled-store.md`.
//!
//!     cargo run --release --example store_cost -- FOLDER CHECKPOINTS NODE_MEGABYTES

use std::{
    sync::Arc,
    thread,
    time::{Duration, Instant},
};

use bytes::Bytes;
use rustix::time::{ClockId, clock_gettime};
use tidewater_protocol::{ShardId, Store, StoreChange};
use tidewater_storage::{Disk, DiskConfig};
use xxhash_rust::xxh3::xxh3_128;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const SHARD: ShardId = ShardId(1);
const CHECKPOINT_ROWS: u64 = 40_000;
const READS_AFTER_EACH_CHECKPOINT: usize = 1_000;
const PARTS: u64 = 10;
/// A large merge may wait a minute for the rows to stop coming.
const AFTER_THE_PEAK: Duration = Duration::from_secs(65);

fn main() {
    let arguments: Vec<String> = std::env::args().skip(1).collect();
    let [parent, checkpoints, megabytes] = &arguments[..] else { panic!("give FOLDER CHECKPOINTS NODE_MEGABYTES") };
    let memory = megabytes.parse::<usize>().unwrap() << 20;
    let folder = tempfile::tempdir_in(parent).unwrap();
    let mut disk = open(folder.path(), memory);
    let part_rows = checkpoints.parse::<u64>().unwrap().div_ceil(PARTS) * CHECKPOINT_ROWS;
    for part in 0..PARTS {
        store_and_read(&mut disk, part * part_rows..(part + 1) * part_rows);
    }
    let cpu_for_a_row = || background_cpu_once_idle() / (PARTS * part_rows) as u32;
    println!("CPU for a row, with the merges of the peak: {:.2?}", cpu_for_a_row());
    thread::sleep(AFTER_THE_PEAK);
    println!("and with any that waited for its end: {:.2?}", cpu_for_a_row());

    drop(disk);
    let start = Instant::now();
    let _reopened = open(folder.path(), memory);
    println!("reopening: {:.1?}", start.elapsed());
}

fn store_and_read(disk: &mut Disk, rows: std::ops::Range<u64>) {
    let (mut hits, mut misses, mut resident) = (Vec::new(), Vec::new(), 0);
    for first in rows.clone().step_by(CHECKPOINT_ROWS as usize) {
        let stored = first + CHECKPOINT_ROWS;
        checkpoint(disk, first..stored);
        // Merges go on meanwhile, so a read that waited for one would show.
        time_reads(&*disk.reader(), 0..stored, &mut hits);
        time_reads(&*disk.reader(), stored..u64::MAX, &mut misses);
        resident = resident.max(resident_megabytes().unwrap_or(0));
    }
    println!("{:>9} rows: {resident} MB resident; hit {}; miss {}", rows.end, summary(hits), summary(misses));
}

fn resident_megabytes() -> Option<u64> {
    let status = std::fs::read_to_string("/proc/self/status").ok()?;
    let kilobytes = status.lines().find_map(|line| line.strip_prefix("VmRSS:"))?.split_whitespace().next()?;
    Some(kilobytes.parse::<u64>().ok()? >> 10)
}

fn open(folder: &std::path::Path, memory: usize) -> Disk {
    let (name, host) = (String::from("measurement"), thread::current());
    let config = DiskConfig {
        folder: folder.into(),
        cluster: name.clone(),
        node: name,
        flush_delay: Duration::ZERO,
        memory,
        witness: None,
    };
    Disk::open(config, Arc::new(move || host.unpark())).unwrap().0
}

/// 30 bytes, in random order.
fn key(row: u64) -> Bytes {
    format!("rows\0{:025x}", xxh3_128(&row.to_le_bytes()) >> 28).into()
}

fn checkpoint(disk: &mut Disk, rows: std::ops::Range<u64>) {
    let value = |row: u64| key(!row).iter().copied().cycle().take(30 + row as usize % 71).collect::<Vec<u8>>();
    let rows = Arc::new(rows.map(|row| (key(row), Some(value(row)))).collect());
    disk.change(SHARD, StoreChange::Checkpoint { rows, head: "head".into() });
    let mut inputs = Vec::new();
    while inputs.is_empty() {
        thread::park();
        disk.take_done(&mut inputs).unwrap();
    }
}

fn time_reads(store: &dyn Store, rows: std::ops::Range<u64>, times: &mut Vec<Duration>) {
    let mut random = fastrand::Rng::with_seed(rows.start ^ rows.end);
    for _ in 0..READS_AFTER_EACH_CHECKPOINT {
        let key = key(random.u64(rows.clone()));
        let start = Instant::now();
        let found = store.get(SHARD, &key).unwrap();
        times.push(start.elapsed());
        assert_eq!(found.is_some(), rows.start == 0);
    }
}

fn background_cpu_once_idle() -> Duration {
    let read = |clock| Duration::try_from(clock_gettime(clock)).unwrap();
    let background = || read(ClockId::ProcessCPUTime) - read(ClockId::ThreadCPUTime);
    loop {
        let before = background();
        thread::sleep(Duration::from_millis(500));
        if background() < before + Duration::from_millis(1) {
            return before;
        }
    }
}

fn summary(mut times: Vec<Duration>) -> String {
    times.sort_unstable();
    let [p50, p99, most] = [50, 99, 100].map(|rank| times[(times.len() - 1) * rank / 100]);
    format!("p50 {p50:.1?}, p99 {p99:.1?}, longest {most:.1?}")
}
