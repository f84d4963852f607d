//! The settled store: for each shard, a stack of sorted runs and a head.
//!
//! The log already makes changes durable, and the protocol already gathers them in memory. So there is no journal and
//! no memtable here: a checkpoint is sorted, written as one run, and committed by replacing the shard's manifest.

mod block;
mod cleaner;
mod copies;
mod deletions;
mod export;
mod fetchers;
mod files;
mod inspection;
mod jobs;
mod memory;
mod merge;
mod overlay;
mod read_ahead;
mod reader;
mod run;
mod screen;
mod shard;
mod snapshot;
mod sort;
mod staging;
mod table;
mod waste;
mod worker;

use std::{
    io,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
        mpsc::{self, Receiver, Sender},
    },
    thread::{self, JoinHandle},
};

use bytes::Bytes;
use cleaner::Chore;
use fetchers::Fetchers;
use itertools::Itertools;
use jobs::{Job, Jobs};
use memory::TableMemory;
use reader::{Outcome, Reader};
use rustc_hash::{FxHashMap, FxHashSet};
use snapshot::Snapshot;
use tidewater_protocol::{Input, ShardId, StoreChange};

use crate::{Space, Wake, error::DiskError, folder::DataFolder, system::lower_thread_priority};

const PRIORITY_STEPS: i32 = 5;

pub struct SettledStore {
    shared: Arc<Shared>,
    outcomes: Receiver<Outcome>,
    /// Those that are not in the pool.
    threads: Vec<JoinHandle<()>>,
    /// Started by the first cold read.
    fetchers: Option<Fetchers>,
}

/// What all of the store's threads use.
struct Shared {
    folder: Arc<DataFolder>,
    memory: Arc<TableMemory>,
    reader: Reader,
    jobs: Jobs,
    chores: Sender<Chore>,
    is_stopping: AtomicBool,
}

impl SettledStore {
    /// Also gives the logs that were put back with their shards.
    pub fn open(
        folder: Arc<DataFolder>,
        node_memory: usize,
        wake: Wake,
    ) -> io::Result<(SettledStore, Vec<(ShardId, Bytes)>)> {
        let ((answers, outcomes), (chores, to_clean)) = (mpsc::channel(), mpsc::channel());
        let (memory, reader) = (Arc::new(TableMemory::new(node_memory)), Reader::new(answers, wake));
        let shared =
            Arc::new(Shared { folder, memory, reader, jobs: Jobs::default(), chores, is_stopping: false.into() });
        let put_back = worker::open_all(&shared)?;
        shared.measure_space();
        let mut store = SettledStore { shared: shared.clone(), outcomes, threads: Vec::new(), fetchers: None };
        let clean = move || cleaner::run(&shared, &to_clean);
        store.threads.push(thread::Builder::new().name("store-cleaner".into()).spawn(clean)?);
        Ok((store, put_back))
    }

    pub fn inspect(&mut self) -> io::Result<()> {
        self.threads.push(inspection::start(self.shared.clone())?);
        Ok(())
    }

    pub fn heads(&self) -> Vec<(ShardId, Bytes)> {
        let published = self.shared.reader.published.load();
        published.iter().filter_map(|(shard, snapshot)| Some((*shard, snapshot.head.clone()?))).sorted().collect()
    }

    pub fn reader(&self) -> Reader {
        self.shared.reader.clone()
    }

    pub fn change(&self, shard: ShardId, change: StoreChange) {
        self.shared.send(shard, Job::Change(change));
    }

    pub fn fetch(&mut self, shard: ShardId, key: Bytes, ticket: u64) {
        self.fetchers.get_or_insert_with(|| Fetchers::start(&self.shared.reader)).fetch(shard, key, ticket);
    }

    pub fn dispose(&self, garbage: Box<dyn Send>) {
        self.shared.clean(Chore::Dispose(garbage));
    }

    pub fn take_done(&self, inputs: &mut Vec<Input>) -> Result<(), DiskError> {
        self.outcomes.try_iter().try_for_each(|outcome| outcome.map(|input| inputs.push(input)))
    }
}

impl Drop for SettledStore {
    fn drop(&mut self) {
        self.shared.is_stopping.store(true, Ordering::Relaxed);
        self.shared.clean(Chore::Look);
        self.threads.iter().for_each(|thread| thread.thread().unpark());
        self.threads.drain(..).for_each(|thread| _ = thread.join());
        self.shared.jobs.stop();
        self.fetchers.take().into_iter().for_each(Fetchers::stop);
    }
}

impl Shared {
    fn enter_thread(&self) {
        self.folder.delay.apply_to_this_thread();
        lower_thread_priority(PRIORITY_STEPS);
    }

    fn is_stopping(&self) -> bool {
        self.is_stopping.load(Ordering::Relaxed)
    }

    /// No job is begun after a failure, since it would build on a change that may not have been saved.
    fn fail(&self, error: io::Error) {
        self.is_stopping.store(true, Ordering::Relaxed);
        self.reader.answer(Err(DiskError::Store(Arc::new(error))));
    }

    /// The cleaner is gone only once the store is stopping.
    fn clean(&self, chore: Chore) {
        let _ = self.chores.send(chore);
    }

    fn publish(&self, shard: ShardId, snapshot: &Arc<Snapshot>) {
        self.reader.published.rcu(|published| {
            let mut published = FxHashMap::clone(published);
            published.insert(shard, snapshot.clone());
            published
        });
    }

    fn measure_space(&self) {
        self.reader.copies.note_space(Space::of(&self.folder.store()).unwrap_or_default());
    }

    fn note_sound(&self, shard: ShardId) {
        self.reader.unchecked.rcu(|all| all.iter().copied().filter(|&other| other != shard).collect::<FxHashSet<_>>());
    }
}
