//! Writes the node's log to standard error on a thread of its own, since a file or a pipe may take nothing for any time.

use std::{
    collections::VecDeque,
    io::{self, Write},
    thread,
    time::Duration,
};

use parking_lot::{Condvar, Mutex, MutexGuard};

/// Further lines are dropped, and counted.
const MOST_BYTES: usize = 4 << 20;

static QUEUE: Mutex<Queue> =
    Mutex::new(Queue { has_writer: false, lines: VecDeque::new(), bytes: 0, accepted: 0, written: 0, dropped: 0 });
static ACCEPTED: Condvar = Condvar::new();
static WRITTEN: Condvar = Condvar::new();

struct Queue {
    has_writer: bool,
    lines: VecDeque<String>,
    bytes: usize,
    accepted: u64,
    written: u64,
    /// Since the log last said so.
    dropped: u64,
}

/// From now on, the process must [`flush`] before it ends.
pub fn start_writer() -> io::Result<()> {
    let mut queue = QUEUE.lock();
    if !queue.has_writer {
        thread::Builder::new().name("text-log".into()).spawn(keep_writing)?;
        queue.has_writer = true;
    }
    Ok(())
}

/// It waits for standard error only in a process that has started no writer.
pub fn write(line: String) {
    let mut queue = QUEUE.lock();
    if !queue.has_writer {
        drop(queue);
        _ = io::stderr().write_all(line.as_bytes());
    } else if queue.bytes < MOST_BYTES {
        queue.bytes += line.len();
        queue.accepted += 1;
        queue.lines.push_back(line);
        ACCEPTED.notify_one();
    } else {
        queue.dropped += 1;
    }
}

/// Waits until the lines so far are written, but no longer than `patience`.
pub fn flush(patience: Duration) {
    let mut queue = QUEUE.lock();
    let accepted = queue.accepted;
    WRITTEN.wait_while_for(&mut queue, |queue| queue.written < accepted, patience);
}

fn keep_writing() {
    loop {
        let mut queue = QUEUE.lock();
        ACCEPTED.wait_while(&mut queue, |queue| queue.lines.is_empty());
        let line = queue.lines.pop_front().expect("it was waited for");
        MutexGuard::unlocked(&mut queue, || _ = io::stderr().write_all(line.as_bytes()));
        queue.bytes -= line.len();
        queue.written += 1;
        let lines = if queue.bytes < MOST_BYTES / 2 { std::mem::take(&mut queue.dropped) } else { 0 };
        drop(queue);
        WRITTEN.notify_all();
        if lines > 0 {
            tracing::warn!(lines, "the log could not keep up, and has dropped some lines");
        }
    }
}
