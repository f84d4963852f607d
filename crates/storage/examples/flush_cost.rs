//! Measures how late flushes end, and what they cost, with many nodes on one disk. See `journal/flush.md`.
//!
//!     cargo run --release --example flush_cost -- FOLDER NODES DELAY_MS ring|threads

use std::{
    io::{self, Read, Write},
    os::fd::{AsFd, BorrowedFd},
    sync::Arc,
    thread,
    time::{Duration, Instant},
};

use rustix::{
    event::{PollFd, PollFlags, poll},
    time::{ClockId, clock_gettime},
};
use tidewater_protocol::Input;
use tidewater_storage::{Disk, DiskConfig};

const GAP: Duration = Duration::from_micros(500);
const DEPTH: usize = 20;
const FLUSHES: usize = 16_000;
const FLUSH_BYTES: usize = 5_000;
const FLUSHES_BETWEEN_TRIMS: usize = 2_000;

fn main() {
    let arguments: Vec<String> = std::env::args().skip(1).collect();
    let [parent, nodes, delay, way] = &arguments[..] else { panic!("give FOLDER NODES DELAY_MS ring|threads") };
    let parent = tempfile::tempdir_in(parent).unwrap();
    let config = |node: usize| DiskConfig {
        folder: parent.path().join(node.to_string()),
        cluster: "measurement".into(),
        node: node.to_string(),
        flush_delay: Duration::from_millis(delay.parse().unwrap()),
        memory: 0,
        witness: None,
    };
    let uses_ring = way == "ring";
    let configs = (0..nodes.parse().unwrap()).map(config);
    let hosts: Vec<_> = configs.map(|config| thread::spawn(move || run_node(config, uses_ring))).collect();
    let mut lateness: Vec<Duration> = hosts.into_iter().flat_map(|host| host.join().unwrap()).collect();

    lateness.sort_unstable();
    let [p50, p99, p999] = [500, 990, 999].map(|rank| lateness[lateness.len() * rank / 1000].as_micros());
    let cpu = Duration::try_from(clock_gettime(ClockId::ProcessCPUTime)).unwrap() / lateness.len() as u32;
    println!("beyond the delay: p50 {p50} µs, p99 {p99} µs, p99.9 {p999} µs; CPU for a flush: {cpu:.0?}");
}

/// Returns how long after its delay each flush was known to have ended.
fn run_node(config: DiskConfig, uses_ring: bool) -> Vec<Duration> {
    let (delay, (mut woken, wake)) = (config.flush_delay, io::pipe().unwrap());
    let (mut disk, _) = Disk::open(config, Arc::new(move || (&wake).write_all(&[0]).unwrap())).unwrap();
    // SAFETY: the descriptor is open for as long as the disk is.
    let ring = uses_ring.then(|| unsafe { BorrowedFd::borrow_raw(disk.use_io_uring().unwrap()) });
    let (mut starts, mut lateness, mut inputs) = (Vec::new(), Vec::new(), Vec::new());
    let mut next_start = Instant::now();
    while lateness.len() < FLUSHES {
        if starts.len() < FLUSHES.min(lateness.len() + DEPTH) && next_start <= Instant::now() {
            starts.push(Instant::now());
            next_start = Instant::now() + GAP;
            disk.flush(starts.len() as u64 - 1, vec![1; FLUSH_BYTES]);
            disk.trim_log((lateness.len() - lateness.len() % FLUSHES_BETWEEN_TRIMS) as u64);
        }
        let watched = [woken.as_fd(), ring.unwrap_or(woken.as_fd())];
        let mut watched = watched.map(|descriptor| PollFd::from_borrowed_fd(descriptor, PollFlags::IN));
        let wait = next_start.saturating_duration_since(Instant::now()).try_into().unwrap();
        let has_room = starts.len() < FLUSHES.min(lateness.len() + DEPTH);
        if poll(&mut watched, has_room.then_some(&wait)).is_ok() && !watched[0].revents().is_empty() {
            assert!(woken.read(&mut [0; 64]).unwrap() > 0);
        }
        disk.take_done(&mut inputs).unwrap();
        if let Some(Input::Flushed { number }) = inputs.pop() {
            lateness.extend(starts[lateness.len()..=number as usize].iter().map(|start| start.elapsed() - delay));
        }
    }
    lateness
}
