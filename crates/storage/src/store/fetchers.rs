//! The threads that bring rows into the page cache, so that no shard's thread waits for the disk.

use std::{
    sync::{
        Arc,
        mpsc::{self, Sender},
    },
    thread::{self, JoinHandle},
};

use bytes::Bytes;
use parking_lot::Mutex;
use tidewater_protocol::{Input, ShardId, Store};

use super::reader::Reader;

/// Enough for 16,000 reads a second from a volume that takes a millisecond for each.
const THREADS: usize = 16;

pub struct Fetchers {
    requests: Sender<(ShardId, Bytes, u64)>,
    threads: Vec<JoinHandle<()>>,
}

impl Fetchers {
    /// Any thread that cannot be started is done without. A shard that gets no answer reads the row itself.
    pub fn start(reader: &Reader) -> Fetchers {
        let (requests, queue) = mpsc::channel::<(ShardId, Bytes, u64)>();
        let queue = Arc::new(Mutex::new(queue));
        let start = |_| {
            let (reader, queue) = (reader.clone(), queue.clone());
            let fetch = move || {
                for (shard, key, ticket) in std::iter::from_fn(|| queue.lock().recv().ok()) {
                    // The shard meets any fault again when it reads the row.
                    let _ = reader.get(shard, &key);
                    reader.answer(Ok(Input::Fetched { shard, ticket }));
                }
            };
            thread::Builder::new().name("store-fetch".into()).spawn(fetch).ok()
        };
        Fetchers { requests, threads: (0..THREADS).filter_map(start).collect() }
    }

    pub fn fetch(&self, shard: ShardId, key: Bytes, ticket: u64) {
        let _ = self.requests.send((shard, key, ticket));
    }

    pub fn stop(self) {
        drop(self.requests);
        self.threads.into_iter().for_each(|thread| _ = thread.join());
    }
}
