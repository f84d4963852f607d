//! A stand-in for the node's event loop, which waits for each answer.

use std::{
    fs,
    os::fd::{BorrowedFd, RawFd},
    path::{Path, PathBuf},
    sync::{
        Arc,
        mpsc::{self, Receiver},
    },
    time::{Duration, Instant},
};

use bytes::Bytes;
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use tidewater_protocol::{Input, Recovered, ShardId, StoreChange, StoreView};
use tidewater_storage::{Disk, DiskConfig, DiskError, OpenError};

/// Only a hang takes this long.
const PATIENCE: Duration = Duration::from_secs(60);

pub const SHARD: ShardId = ShardId(7);

pub struct Host {
    pub disk: Disk,
    pub recovered: Recovered,
    woken: Receiver<()>,
    ring: Option<RawFd>,
}

pub fn config(folder: &Path) -> DiskConfig {
    let (cluster, node) = ("harbour".into(), "node-1".into());
    DiskConfig { folder: folder.into(), cluster, node, flush_delay: Duration::ZERO, memory: 0, witness: None }
}

impl Host {
    pub fn start(folder: &Path) -> Host {
        Host::with(config(folder)).unwrap()
    }

    pub fn with(config: DiskConfig) -> Result<Host, OpenError> {
        let (wake, woken) = mpsc::channel();
        let (disk, recovered) = Disk::open(config, Arc::new(move || wake.send(()).unwrap_or(())))?;
        Ok(Host { disk, recovered, woken, ring: None })
    }

    /// Where io_uring is forbidden, it stays with threads, as a node does.
    pub fn with_ring_if(mut self, is_wanted: bool) -> Host {
        self.ring = is_wanted.then(|| self.disk.use_io_uring().ok()).flatten();
        self
    }

    fn sleep_until_woken(&self) {
        let Some(ring) = self.ring else { return self.woken.recv_timeout(PATIENCE).expect("the disk never answered") };
        // SAFETY: the descriptor is open for as long as the disk is.
        let mut watched = [PollFd::from_borrowed_fd(unsafe { BorrowedFd::borrow_raw(ring) }, PollFlags::IN)];
        eventually("an answer from the disk", || {
            self.woken.try_recv().is_ok()
                || poll(&mut watched, Some(&Timespec { tv_sec: 0, tv_nsec: 1_000_000 })) == Ok(1)
        });
    }

    /// Polls only when woken, so a missing wake-up fails the test.
    pub fn wait_for(&mut self, mut is_wanted: impl FnMut(&Input) -> bool) -> Result<(), DiskError> {
        loop {
            self.sleep_until_woken();
            let mut inputs = Vec::new();
            self.disk.take_done(&mut inputs)?;
            if inputs.iter().any(&mut is_wanted) {
                return Ok(());
            }
        }
    }

    pub fn wait_for_flush(&mut self, wanted: u64) {
        self.wait_for(|input| matches!(input, Input::Flushed { number } if *number == wanted)).unwrap();
    }

    pub fn flush(&mut self, number: u64, bytes: &[u8]) {
        self.disk.flush(number, bytes.to_vec());
        self.wait_for_flush(number);
    }

    pub fn change(&mut self, wanted: ShardId, change: StoreChange) {
        self.disk.change(wanted, change);
        self.wait_for(|input| matches!(input, Input::Stored { shard } if *shard == wanted)).unwrap();
    }

    pub fn checkpoint(&mut self, head: &str, rows: &[(&str, Option<&str>)]) {
        self.change(SHARD, checkpoint(head, rows));
    }

    pub fn get(&self, key: &str) -> Option<String> {
        self.disk.reader().get(SHARD, key.as_bytes()).unwrap().map(text)
    }

    pub fn view(&self, first: &str) -> StoreView {
        self.disk.reader().view(SHARD, first.as_bytes()).unwrap()
    }

    pub fn found_nothing(&self) -> bool {
        self.recovered.flushes.is_empty() && self.recovered.heads.is_empty() && self.view("").entries.count() == 0
    }
}

pub fn checkpoint(head: &str, rows: &[(&str, Option<&str>)]) -> StoreChange {
    let rows = rows.iter().map(|(key, value)| (bytes(key), value.map(bytes))).collect();
    StoreChange::Checkpoint { rows: Arc::new(rows), head: bytes(head) }
}

pub fn live_rows(view: StoreView) -> impl Iterator<Item = (Bytes, Bytes)> {
    view.entries.map(Result::unwrap).filter_map(|(key, value)| Some((key, value?)))
}

/// As `head: key=value key=value`.
pub fn describe(view: StoreView) -> String {
    let head = view.head.clone().map_or("none".into(), text);
    let rows = live_rows(view).map(|(key, value)| format!(" {}={}", text(key), text(value)));
    format!("{head}:{}", rows.collect::<String>())
}

pub fn bytes(text: &str) -> Bytes {
    Bytes::copy_from_slice(text.as_bytes())
}

fn text(bytes: Bytes) -> String {
    String::from_utf8(bytes.into()).unwrap()
}

/// The segments or tables in a folder, in order of name.
pub fn numbered_files(folder: &Path) -> Vec<PathBuf> {
    let entries = fs::read_dir(folder).unwrap().map(Result::unwrap);
    let numbered = entries.filter(|entry| entry.file_name().to_str().unwrap().parse::<u64>().is_ok());
    let mut paths: Vec<_> = numbered.map(|entry| entry.path()).collect();
    paths.sort();
    paths
}

pub fn flip_byte(path: &Path, offset: usize) {
    let mut content = fs::read(path).unwrap();
    content[offset] ^= 0x55;
    fs::write(path, content).unwrap();
}

/// Waits for work in the background that the disk does not announce.
pub fn eventually(what: &str, mut holds: impl FnMut() -> bool) {
    let deadline = Instant::now() + PATIENCE;
    while !holds() {
        assert!(Instant::now() < deadline, "never happened: {what}");
        std::thread::sleep(Duration::from_millis(5));
    }
}
