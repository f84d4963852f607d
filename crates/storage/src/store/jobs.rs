//! The store's threads: each shard that has work to do gets one, from a pool that grows on demand.
//!
//! A checkpoint waits for four syncs, one after another. So the syncs of different shards overlap, and however many
//! shards a node has, their checkpoints take about as long as one.

use std::{
    collections::VecDeque,
    sync::Arc,
    thread::{self, JoinHandle},
};

use parking_lot::{Condvar, Mutex, MutexGuard};
use rustc_hash::FxHashMap;
use tidewater_protocol::{ShardId, StoreChange};

use super::{Shared, run::Run, worker::Worker};

const MOST_THREADS: usize = 64;

pub enum Job {
    Change(StoreChange),
    /// Or there may be room for one now.
    MergeEnded,
    Rotten {
        run: Arc<Run>,
        reason: String,
    },
    /// All of the shard's runs have been read, and any rot has been told.
    Inspected,
}

#[derive(Default)]
pub struct Jobs {
    state: Mutex<State>,
    has_work: Condvar,
}

#[derive(Default)]
struct State {
    queues: FxHashMap<ShardId, VecDeque<Job>>,
    /// A shard's worker is here, in `ready`, or with a thread. That keeps its jobs in order.
    resting: FxHashMap<ShardId, Box<Worker>>,
    ready: VecDeque<Box<Worker>>,
    threads: Vec<JoinHandle<()>>,
    busy_threads: usize,
}

impl Jobs {
    pub fn add_worker(&self, worker: Worker) {
        self.state.lock().add_worker(worker);
    }

    /// For a store that is stopping. Waits for the jobs that have begun, and drops the others.
    pub fn stop(&self) {
        let threads = std::mem::take(&mut self.state.lock().threads);
        self.has_work.notify_all();
        threads.into_iter().for_each(|thread| _ = thread.join());
        // Dropped outside the lock, because a worker waits for its merges, and each of those sends a job as it ends.
        let _workers = std::mem::take(&mut *self.state.lock());
    }
}

impl State {
    fn add_worker(&mut self, worker: Worker) {
        self.queues.insert(worker.shard, VecDeque::new());
        self.resting.insert(worker.shard, Box::new(worker));
    }
}

impl Shared {
    pub fn send(self: &Arc<Self>, shard: ShardId, job: Job) {
        let state = &mut *self.jobs.state.lock();
        if self.is_stopping() {
            return;
        } else if !state.queues.contains_key(&shard) {
            state.add_worker(Worker::new(shard, None));
        }
        state.queues.entry(shard).or_default().push_back(job);
        let Some(worker) = state.resting.remove(&shard) else { return };
        state.ready.push_back(worker);
        self.jobs.has_work.notify_one();
        if state.threads.len() < MOST_THREADS.min(state.busy_threads + state.ready.len()) {
            let shared = self.clone();
            match thread::Builder::new().name("store".into()).spawn(move || shared.work()) {
                Ok(thread) => state.threads.push(thread),
                Err(error) if state.threads.is_empty() => self.fail(error),
                // The threads that there are will get to it.
                Err(_) => {}
            }
        }
    }

    fn work(self: Arc<Self>) {
        self.enter_thread();
        let mut state = self.jobs.state.lock();
        while !self.is_stopping() {
            let Some(mut worker) = state.ready.pop_front() else {
                self.jobs.has_work.wait(&mut state);
                continue;
            };
            let shard = worker.shard;
            let job = state.queues.get_mut(&shard).and_then(VecDeque::pop_front).expect("a ready shard has a job");
            state.busy_threads += 1;
            MutexGuard::unlocked(&mut state, || worker.carry_out(job, &self));
            state.busy_threads -= 1;
            if state.queues[&shard].is_empty() {
                state.resting.insert(shard, worker);
            } else {
                state.ready.push_back(worker);
            }
        }
    }
}
