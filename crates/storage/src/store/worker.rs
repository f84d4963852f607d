//! The store's thread, which carries out changes in order.

use std::{
    collections::hash_map::Entry,
    fs::File,
    io,
    panic::{AssertUnwindSafe, catch_unwind},
    path::{Path, PathBuf},
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
        mpsc::{Receiver, Sender},
    },
};

use rustc_hash::FxHashMap;
use tidewater_protocol::{ShardId, StoreChange};

use super::{
    memory::TableMemory,
    reader::{Published, Reader},
    shard::ShardStore,
    staging::Staging,
};
use crate::{
    error::{DiskError, Fault},
    system::{create_folder, lower_thread_priority, numbered_entries, sync_folder},
};

/// Opening does not read every block, so damage found later is noted in this file for the next start.
const DAMAGE_MARK: &str = "damaged";
const PRIORITY_STEPS: i32 = 5;

pub enum Job {
    Change(ShardId, StoreChange),
    MergeEnded(ShardId),
    Dispose(Box<dyn Send>),
    Fail(Fault),
    Stop,
}

/// A shard whose oldest unanswered change is done, or the failure that ended the thread.
pub type Outcome = Result<ShardId, DiskError>;

/// Kept out of the worker because a table that is being written cannot move between threads.
type Staged = FxHashMap<ShardId, Staging>;

pub struct Worker {
    folder: PathBuf,
    memory: Arc<TableMemory>,
    shards: FxHashMap<ShardId, ShardStore>,
    published: Arc<Published>,
    jobs: Sender<Job>,
}

impl Worker {
    pub fn open(folder: &Path, jobs: Sender<Job>) -> Result<Worker, Fault> {
        create_folder(folder)?;
        sync_folder(folder)?;
        if folder.join(DAMAGE_MARK).try_exists()? {
            return Err(Fault::Damage("the settled store was found damaged while it was in use".into()));
        }
        let memory = Arc::new(TableMemory::new());
        let mut shards = FxHashMap::default();
        for shard in numbered_entries(folder)?.into_iter().flat_map(u16::try_from).map(ShardId) {
            shards.insert(shard, ShardStore::open(folder, shard, memory.clone())?);
        }
        let mut worker = Worker { folder: folder.into(), memory, shards, published: Arc::default(), jobs };
        worker.publish();
        Ok(worker)
    }

    pub fn reader(&self) -> Reader {
        Reader { published: self.published.clone(), jobs: self.jobs.clone() }
    }

    pub fn run(mut self, jobs: Receiver<Job>, is_stopping: &AtomicBool, answer: impl Fn(Outcome)) {
        lower_thread_priority(PRIORITY_STEPS);
        // The host must hear of a panic, or its shards would wait for ever.
        let ending = catch_unwind(AssertUnwindSafe(|| self.serve(&jobs, is_stopping, &answer)));
        match ending.unwrap_or_else(|_| Err(Fault::Disk(io::Error::other("the store's thread panicked")))) {
            Ok(()) => {}
            Err(Fault::Disk(error)) => answer(Err(DiskError::Store(Arc::new(error)))),
            Err(Fault::Damage(reason)) => {
                // If the mark is lost, the damage will be found again.
                let _ = File::create(self.folder.join(DAMAGE_MARK));
                answer(Err(DiskError::Damaged(reason)));
            }
        }
    }

    fn serve(&mut self, jobs: &Receiver<Job>, is_stopping: &AtomicBool, answer: impl Fn(Outcome)) -> Result<(), Fault> {
        let mut staged = Staged::default();
        for job in jobs {
            match job {
                Job::Stop => break,
                Job::Fail(fault) => return Err(fault),
                _ if is_stopping.load(Ordering::Relaxed) => {}
                Job::Dispose(garbage) => drop(garbage),
                Job::MergeEnded(shard) => self.keep_merging(shard)?,
                Job::Change(shard, change) => {
                    self.apply(shard, change, &mut staged)?;
                    self.publish();
                    answer(Ok(shard));
                    self.keep_merging(shard)?;
                }
            }
        }
        Ok(())
    }

    fn apply(&mut self, shard: ShardId, change: StoreChange, staged: &mut Staged) -> Result<(), Fault> {
        const BEGUN: &str = "an install starts with BeginInstall";
        let store = self.shard(shard)?;
        match change {
            StoreChange::Checkpoint { rows, head } => store.checkpoint(&rows, head),
            StoreChange::BeginInstall => {
                staged.insert(shard, Staging::new(store.folder.clone())).map_or(Ok(()), Staging::abandon)
            }
            StoreChange::InstallRows(rows) => staged.get_mut(&shard).expect(BEGUN).add(rows),
            StoreChange::FinishInstall { head } => store.install(staged.remove(&shard).expect(BEGUN).finish()?, head),
        }
    }

    fn keep_merging(&mut self, shard: ShardId) -> Result<(), Fault> {
        let jobs = self.jobs.clone();
        self.shard(shard)?.keep_merging(move || drop(jobs.send(Job::MergeEnded(shard))))?;
        self.publish();
        Ok(())
    }

    fn shard(&mut self, shard: ShardId) -> Result<&mut ShardStore, Fault> {
        Ok(match self.shards.entry(shard) {
            Entry::Occupied(known) => known.into_mut(),
            Entry::Vacant(new) => new.insert(ShardStore::create(&self.folder, shard, self.memory.clone())?),
        })
    }

    fn publish(&mut self) {
        let snapshots = self.shards.iter().map(|(shard, store)| (*shard, store.snapshot.clone()));
        self.published.store(Arc::new(snapshots.collect()));
        self.shards.values_mut().for_each(ShardStore::close_replaced_runs);
    }
}
