//! The store's thread, which carries out changes in order.

use std::{
    collections::hash_map::Entry,
    fs, io,
    panic::{AssertUnwindSafe, catch_unwind},
    path::{Path, PathBuf},
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
        mpsc::{Receiver, Sender},
    },
};

use rustc_hash::{FxHashMap, FxHashSet};
use tidewater_protocol::{Input, ShardId, StoreChange};

use super::{
    memory::TableMemory,
    reader::{Published, Reader},
    shard::ShardStore,
    staging::Staging,
};
use crate::{
    error::{DiskError, Fault},
    system::{create_folder, lower_thread_priority, numbered_entries, sync_folder, unless_missing},
};

/// A damaged shard's folder gets this name first, so that a crash cannot leave half of it in place.
const DISCARDED: &str = "discarded";
const PRIORITY_STEPS: i32 = 5;

pub enum Job {
    Change(ShardId, StoreChange),
    MergeEnded(ShardId),
    Dispose(Box<dyn Send>),
    Fail(io::Error),
    Stop,
}

/// What the protocol must hear, or the failure that ended the thread.
pub type Outcome = Result<Input, DiskError>;

/// Kept out of the worker because a table that is being written cannot move between threads.
type Staged = FxHashMap<ShardId, Staging>;

pub struct Worker {
    folder: PathBuf,
    memory: Arc<TableMemory>,
    shards: FxHashMap<ShardId, ShardStore>,
    /// Their checkpoints are answered but not saved, until an install has replaced their rows.
    damaged: FxHashSet<ShardId>,
    published: Arc<Published>,
    jobs: Sender<Job>,
}

impl Worker {
    /// A shard that is found damaged is left out, like one that was never saved.
    pub fn open(folder: &Path, jobs: Sender<Job>) -> io::Result<Worker> {
        create_folder(folder)?;
        sync_folder(folder)?;
        let memory = Arc::new(TableMemory::new());
        let mut shards = FxHashMap::default();
        for shard in numbered_entries(folder)?.into_iter().flat_map(u16::try_from).map(ShardId) {
            match ShardStore::open(folder, shard, memory.clone()) {
                Ok(store) => _ = shards.insert(shard, store),
                Err(Fault::Damage(reason)) => discard(folder, shard, &reason)?,
                Err(Fault::Disk(error)) => return Err(error),
            }
        }
        let (damaged, published) = Default::default();
        let mut worker = Worker { folder: folder.into(), memory, shards, damaged, published, jobs };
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
        if let Err(error) = ending.unwrap_or_else(|_| Err(io::Error::other("the store's thread panicked"))) {
            answer(Err(DiskError::Store(Arc::new(error))));
        }
    }

    fn serve(&mut self, jobs: &Receiver<Job>, is_stopping: &AtomicBool, answer: &impl Fn(Outcome)) -> io::Result<()> {
        let mut staged = Staged::default();
        for job in jobs {
            match job {
                Job::Stop => break,
                Job::Fail(error) => return Err(error),
                _ if is_stopping.load(Ordering::Relaxed) => {}
                Job::Dispose(garbage) => drop(garbage),
                Job::MergeEnded(shard) => self.attempt(shard, answer, |it| it.keep_merging(shard))?,
                Job::Change(shard, change) => {
                    self.attempt(shard, answer, |it| it.apply(shard, change, &mut staged))?;
                    answer(Ok(Input::Stored { shard }));
                    self.attempt(shard, answer, |it| it.keep_merging(shard))?;
                }
            }
        }
        Ok(())
    }

    /// Damage is the one shard's trouble. Only a disk that refuses ends the thread.
    fn attempt(
        &mut self,
        shard: ShardId,
        answer: impl Fn(Outcome),
        work: impl FnOnce(&mut Worker) -> Result<(), Fault>,
    ) -> io::Result<()> {
        match work(self) {
            Ok(()) => self.publish(),
            Err(Fault::Disk(error)) => return Err(error),
            Err(Fault::Damage(reason)) => {
                self.damaged.insert(shard);
                answer(Ok(Input::Damaged { shard, reason }));
            }
        }
        Ok(())
    }

    fn apply(&mut self, shard: ShardId, change: StoreChange, staged: &mut Staged) -> Result<(), Fault> {
        const BEGUN: &str = "an install starts with BeginInstall";
        let is_damaged = self.damaged.contains(&shard);
        let store = self.shard(shard)?;
        match change {
            StoreChange::Checkpoint { .. } if is_damaged => {}
            StoreChange::Checkpoint { rows, head } => store.checkpoint(&rows, head)?,
            StoreChange::BeginInstall => {
                staged.remove(&shard).map_or(Ok(()), Staging::abandon)?;
                staged.insert(shard, Staging::new(store.folder.clone()));
            }
            // The rest of an install that has met damage.
            _ if is_damaged && !staged.contains_key(&shard) => {}
            StoreChange::InstallRows(rows) => {
                let mut staging = staged.remove(&shard).expect(BEGUN);
                staging.add(rows)?;
                staged.insert(shard, staging);
            }
            StoreChange::FinishInstall { head } => {
                store.install(staged.remove(&shard).expect(BEGUN).finish()?, head)?;
                self.damaged.remove(&shard);
            }
        }
        Ok(())
    }

    fn keep_merging(&mut self, shard: ShardId) -> Result<(), Fault> {
        if self.damaged.contains(&shard) {
            return Ok(());
        }
        let jobs = self.jobs.clone();
        self.shard(shard)?.keep_merging(move || drop(jobs.send(Job::MergeEnded(shard))))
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

fn discard(store: &Path, shard: ShardId, reason: &str) -> io::Result<()> {
    tracing::error!(shard = shard.0, reason, "a shard's saved state is damaged; its replica starts empty");
    unless_missing(fs::remove_dir_all(store.join(DISCARDED)))?;
    fs::rename(store.join(shard.0.to_string()), store.join(DISCARDED))?;
    sync_folder(store)?;
    fs::remove_dir_all(store.join(DISCARDED))
}
