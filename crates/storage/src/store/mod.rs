//! The settled store: for each shard, a stack of sorted runs and a head.
//!
//! The log already makes changes durable, and the protocol already gathers them in memory. So there is no journal and
//! no memtable here: a checkpoint is sorted, written as one run, and committed by replacing the shard's manifest.

mod inspection;
mod jobs;
mod memory;
mod merge;
mod overlay;
mod reader;
mod run;
mod shard;
mod snapshot;
mod staging;
mod table;
mod worker;

use std::{
    io,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
        mpsc::{self, Receiver},
    },
    thread::{self, JoinHandle},
};

use bytes::Bytes;
use itertools::Itertools;
use jobs::{Job, Jobs};
use reader::Reader;
use tidewater_protocol::{Input, ShardId, StoreChange};
use worker::{Outcome, Worker};

use crate::{Wake, error::DiskError, folder::DataFolder};

pub struct SettledStore {
    reader: Reader,
    outcomes: Receiver<Outcome>,
    is_stopping: Arc<AtomicBool>,
    threads: Vec<JoinHandle<()>>,
    inspection: Option<JoinHandle<()>>,
}

impl SettledStore {
    /// Also gives the logs that were put back with their shards.
    pub fn open(
        folder: Arc<DataFolder>,
        node_memory: usize,
        wake: Wake,
    ) -> io::Result<(SettledStore, Vec<(ShardId, Bytes)>)> {
        let (jobs, queues) = Jobs::new();
        let (answers, outcomes) = mpsc::channel();
        let reader = Reader { published: Arc::default(), unchecked: Arc::default(), jobs };
        let workers = Worker::open_all(&folder, node_memory, &reader)?;
        let put_back = workers.iter().flat_map(Worker::put_back).collect();
        let mut store =
            SettledStore { reader, outcomes, is_stopping: Arc::default(), threads: Vec::new(), inspection: None };
        for (worker, queue) in workers.into_iter().zip(queues) {
            let (answers, wake, is_stopping) = (answers.clone(), wake.clone(), store.is_stopping.clone());
            let answer = move |outcome| {
                let _ = answers.send(outcome);
                wake();
            };
            let run = move || worker.run(queue, &is_stopping, answer);
            store.threads.push(thread::Builder::new().name("store".into()).spawn(run)?);
        }
        Ok((store, put_back))
    }

    pub fn inspect(&mut self) -> io::Result<()> {
        let Reader { published, jobs, .. } = &self.reader;
        self.inspection = Some(inspection::start(published, jobs.clone(), self.is_stopping.clone())?);
        Ok(())
    }

    pub fn heads(&self) -> Vec<(ShardId, Bytes)> {
        let published = self.reader.published.load();
        published.iter().filter_map(|(shard, snapshot)| Some((*shard, snapshot.head.clone()?))).sorted().collect()
    }

    pub fn reader(&self) -> Reader {
        self.reader.clone()
    }

    pub fn change(&self, shard: ShardId, change: StoreChange) {
        self.reader.jobs.send(Job::Change(shard, change));
    }

    pub fn dispose(&self, garbage: Box<dyn Send>) {
        self.reader.jobs.send(Job::Dispose(garbage));
    }

    pub fn take_done(&self, inputs: &mut Vec<Input>) -> Result<(), DiskError> {
        self.outcomes.try_iter().try_for_each(|outcome| outcome.map(|input| inputs.push(input)))
    }
}

impl Drop for SettledStore {
    fn drop(&mut self) {
        self.is_stopping.store(true, Ordering::Relaxed);
        self.reader.jobs.send(Job::Stop);
        self.inspection.iter().for_each(|inspection| inspection.thread().unpark());
        let _ = self.inspection.take().map(JoinHandle::join);
        self.threads.drain(..).for_each(|thread| _ = thread.join());
    }
}
