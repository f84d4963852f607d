//! Fault injection, for what cannot be done to a process from outside on an ordinary host: a slow disk, and a delay on
//! what it sends to other nodes.
//!
//! It is off unless `TIDEWATER_FAULT_FOLDER` is set. Then the node keeps reading the file with its name in that folder,
//! which holds words such as `sync_ms=500` and `send_ms=0.5`. With no file there is no fault.

use std::{
    collections::VecDeque,
    fs, io,
    path::PathBuf,
    sync::atomic::{AtomicU64, Ordering::Relaxed},
    thread,
    time::Duration,
};

use tidewater_protocol::{MILLISECOND, Micros, NodeId};

const READ_EVERY: Duration = Duration::from_millis(10);

static SEND_DELAY: AtomicU64 = AtomicU64::new(0);

pub fn watch_if_asked(node: &str) -> io::Result<()> {
    let Some(folder) = std::env::var_os("TIDEWATER_FAULT_FOLDER") else { return Ok(()) };
    let file = PathBuf::from(folder).join(node);
    tracing::warn!(file = %file.display(), "fault injection is on");
    let watch = move || {
        loop {
            let words = fs::read_to_string(&file).unwrap_or_default();
            let millis = |key| words.split_whitespace().find_map(|it| it.strip_prefix(key)?.parse::<f32>().ok());
            let micros = |key| Micros::from((millis(key).unwrap_or(0.0) * MILLISECOND as f32) as u32);
            tidewater_storage::slow_syncs_by(Duration::from_micros(micros("sync_ms=")));
            SEND_DELAY.store(micros("send_ms="), Relaxed);
            thread::sleep(READ_EVERY);
        }
    };
    thread::Builder::new().name("fault-injection".into()).spawn(watch).map(drop)
}

/// Holds back what is sent while a delay is injected, and keeps its order.
pub struct DelayLine<T>(VecDeque<(Micros, NodeId, T)>);

impl<T> DelayLine<T> {
    pub fn new() -> DelayLine<T> {
        DelayLine(VecDeque::new())
    }

    pub fn is_in_use(&self) -> bool {
        SEND_DELAY.load(Relaxed) > 0 || !self.0.is_empty()
    }

    pub fn hold(&mut self, now: Micros, to: NodeId, value: T) {
        self.0.push_back((now + SEND_DELAY.load(Relaxed), to, value));
    }

    pub fn take_due(&mut self, now: Micros) -> Option<(NodeId, T)> {
        self.0.pop_front_if(|(due, ..)| *due <= now).map(|(_, to, value)| (to, value))
    }

    pub fn next_due(&self) -> Micros {
        self.0.front().map_or(Micros::MAX, |(due, ..)| *due)
    }
}
