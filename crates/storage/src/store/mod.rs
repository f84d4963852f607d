//! The settled store: for each shard, a stack of sorted runs and a head.
//!
//! The log already makes changes durable, and the protocol already gathers them in memory. So there is no journal and
//! no memtable here: a checkpoint is sorted, written as one run, and committed by replacing the shard's manifest.

mod inspection;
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
use reader::Reader;
use tidewater_protocol::{Input, ShardId, StoreChange};
use worker::{Job, Outcome, Worker};

use crate::{Wake, error::DiskError, folder::DataFolder};

pub struct SettledStore {
    reader: Reader,
    outcomes: Receiver<Outcome>,
    is_stopping: Arc<AtomicBool>,
    thread: Option<JoinHandle<()>>,
    inspection: Option<JoinHandle<()>>,
}

impl SettledStore {
    /// Also gives the logs that were put back with their shards.
    pub fn open(
        folder: Arc<DataFolder>,
        node_memory: usize,
        wake: Wake,
    ) -> io::Result<(SettledStore, Vec<(ShardId, Bytes)>)> {
        let (jobs, job_queue) = mpsc::channel();
        let (answers, outcomes) = mpsc::channel();
        let worker = Worker::open(folder, node_memory, jobs)?;
        let (reader, put_back) = (worker.reader(), worker.put_back());
        let is_stopping = Arc::new(AtomicBool::new(false));
        let stopping = is_stopping.clone();
        let answer = move |outcome| {
            let _ = answers.send(outcome);
            wake();
        };
        let thread =
            thread::Builder::new().name("store".into()).spawn(move || worker.run(job_queue, &stopping, answer))?;
        Ok((SettledStore { reader, outcomes, is_stopping, thread: Some(thread), inspection: None }, put_back))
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
        self.assign(Job::Change(shard, change));
    }

    pub fn dispose(&self, garbage: Box<dyn Send>) {
        self.assign(Job::Dispose(garbage));
    }

    pub fn take_done(&self, inputs: &mut Vec<Input>) -> Result<(), DiskError> {
        self.outcomes.try_iter().try_for_each(|outcome| outcome.map(|input| inputs.push(input)))
    }

    fn assign(&self, job: Job) {
        // The thread ends early only on a failure, which `take_done` reports.
        let _ = self.reader.jobs.send(job);
    }
}

impl Drop for SettledStore {
    fn drop(&mut self) {
        self.is_stopping.store(true, Ordering::Relaxed);
        self.assign(Job::Stop);
        self.inspection.iter().for_each(|inspection| inspection.thread().unpark());
        let _ = self.inspection.take().map(JoinHandle::join);
        let _ = self.thread.take().map(JoinHandle::join);
    }
}
