//! One of the store's threads, which carries out each of its shards' changes in order.

use std::{
    collections::{VecDeque, hash_map::Entry},
    io,
    panic::{AssertUnwindSafe, catch_unwind},
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
        mpsc::Receiver,
    },
    time::{Duration, Instant},
};

use bytes::Bytes;
use rustc_hash::{FxHashMap, FxHashSet};
use tidewater_protocol::{Input, ShardId, StoreChange};

use super::{
    jobs::{Job, THREADS, thread_of},
    memory::TableMemory,
    reader::Reader,
    shard::ShardStore,
    staging::Staging,
};
use crate::{
    error::{DiskError, Fault},
    folder::DataFolder,
    system::{create_subfolder, lower_thread_priority, numbered_entries, sync_folder},
};

/// While something is set aside: how soon its removal is noticed.
const MEASURE_EVERY: Duration = Duration::from_secs(2);
const PRIORITY_STEPS: i32 = 5;

/// What the protocol must hear, or the failure that ended the thread.
pub type Outcome = Result<Input, DiskError>;

/// Kept out of the worker because a table that is being written cannot move between threads.
type Staged = FxHashMap<ShardId, Staging>;

pub struct Worker {
    folder: Arc<DataFolder>,
    memory: Arc<TableMemory>,
    shards: FxHashMap<ShardId, ShardStore>,
    /// Their checkpoints are answered but not saved, until an install has replaced their rows.
    damaged: FxHashSet<ShardId>,
    /// Changes that wait behind a checkpoint for which their shard has no room.
    waiting: FxHashMap<ShardId, VecDeque<StoreChange>>,
    /// Shared with the other threads, each of which publishes only its own shards.
    reader: Reader,
    next_measure: Instant,
}

impl Worker {
    /// One for each thread. A shard that is found damaged is set aside, and opens like one that was never saved.
    pub fn open_all(folder: &Arc<DataFolder>, node_memory: usize, reader: &Reader) -> io::Result<[Worker; THREADS]> {
        let path = &folder.store();
        create_subfolder(path)?;
        sync_folder(path)?;
        let memory = Arc::new(TableMemory::new(node_memory));
        let mut workers = std::array::from_fn(|_| Worker {
            folder: folder.clone(),
            memory: memory.clone(),
            shards: FxHashMap::default(),
            damaged: FxHashSet::default(),
            waiting: FxHashMap::default(),
            reader: reader.clone(),
            next_measure: Instant::now(),
        });
        for shard in numbered_entries(path)?.into_iter().flat_map(u16::try_from).map(ShardId) {
            match ShardStore::open(path, shard, memory.clone()) {
                Ok(store) => {
                    let worker = &mut workers[thread_of(shard)];
                    worker.shards.insert(shard, store);
                    worker.publish(shard);
                }
                Err(Fault::Disk(error)) if error.kind() != io::ErrorKind::NotFound => return Err(error),
                Err(fault) => {
                    folder.check_in_place()?;
                    let why = format!("a shard's saved state is damaged, and its replica starts empty: {fault}");
                    folder.set_aside.take(&path.join(shard.0.to_string()), &item_name(shard), &why)?;
                }
            }
        }
        reader.unchecked.store(Arc::new(reader.published.load().keys().copied().collect()));
        Ok(workers)
    }

    pub fn put_back(&self) -> Vec<(ShardId, Bytes)> {
        self.shards.iter().filter_map(|(shard, store)| Some((*shard, store.put_back.clone()?))).collect()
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
        while let Some(job) = self.next_job(jobs) {
            match job {
                Job::Stop => break,
                Job::Fail(error) => return Err(error),
                _ if is_stopping.load(Ordering::Relaxed) => {}
                Job::Dispose(garbage) => drop(garbage),
                Job::MergeEnded(shard) => {
                    self.attempt(shard, answer, |it| it.keep_merging(shard))?;
                    self.make_changes(shard, &mut staged, answer)?;
                }
                Job::Rotten { shard, run, reason } => {
                    let is_in_use = self.shards[&shard].snapshot.runs.iter().any(|it| Arc::ptr_eq(it, &run));
                    if is_in_use && !self.damaged.contains(&shard) {
                        self.attempt(shard, answer, |_| Err(Fault::Damage(reason)))?;
                    }
                }
                Job::Inspected(shard) if self.damaged.contains(&shard) => {}
                Job::Inspected(shard) => self.note_sound(shard),
                Job::Change(shard, change) => {
                    self.waiting.entry(shard).or_default().push_back(change);
                    self.make_changes(shard, &mut staged, answer)?;
                }
            }
        }
        Ok(())
    }

    /// This thread never waits for a merge, since all its other shards would wait with it.
    fn make_changes(&mut self, shard: ShardId, staged: &mut Staged, answer: &impl Fn(Outcome)) -> io::Result<()> {
        loop {
            let has_room =
                self.damaged.contains(&shard) || !self.shards.get(&shard).is_some_and(ShardStore::is_crowded);
            let is_ready = |change: &mut StoreChange| has_room || !matches!(change, StoreChange::Checkpoint { .. });
            let Some(change) = self.waiting.get_mut(&shard).and_then(|it| it.pop_front_if(is_ready)) else {
                return Ok(());
            };
            self.attempt(shard, answer, |it| it.apply(shard, change, staged))?;
            answer(Ok(Input::Stored { shard }));
            self.attempt(shard, answer, |it| it.keep_merging(shard))?;
        }
    }

    fn next_job(&mut self, jobs: &Receiver<Job>) -> Option<Job> {
        while self.folder.set_aside.summary().is_some() {
            if Instant::now() >= self.next_measure {
                self.folder.set_aside.remind();
                self.folder.set_aside.measure();
                self.next_measure = Instant::now() + MEASURE_EVERY;
            }
            if let Ok(job) = jobs.recv_timeout(MEASURE_EVERY) {
                return Some(job);
            }
        }
        jobs.recv().ok()
    }

    /// Damage is the one shard's trouble. Only a disk that refuses ends the thread.
    fn attempt(
        &mut self,
        shard: ShardId,
        answer: impl Fn(Outcome),
        work: impl FnOnce(&mut Worker) -> Result<(), Fault>,
    ) -> io::Result<()> {
        self.folder.check_in_place()?;
        match work(self).map_err(|fault| self.judge(shard, fault)) {
            Ok(()) => self.publish(shard),
            Err(Fault::Disk(error)) => return Err(error),
            Err(Fault::Damage(reason)) => {
                self.damaged.insert(shard);
                answer(Ok(Input::Damaged { shard, reason }));
            }
        }
        Ok(())
    }

    /// A file is lost only if it is missing while the folders above its shard's are where they were.
    fn judge(&self, shard: ShardId, fault: Fault) -> Fault {
        let is_in_place = || self.folder.store().exists() && self.folder.check_in_place().is_ok();
        match self.shards.get(&shard) {
            Some(store) if fault.is_not_found() && is_in_place() && store.lacks_a_file() && is_in_place() => {
                Fault::Damage(format!("files of {} are missing", store.folder.path.display()))
            }
            _ => fault,
        }
    }

    fn apply(&mut self, shard: ShardId, change: StoreChange, staged: &mut Staged) -> Result<(), Fault> {
        const BEGUN: &str = "an install starts with BeginInstall";
        let (is_damaged, folder) = (self.damaged.contains(&shard), self.folder.clone());
        let store = self.shard(shard)?;
        match change {
            StoreChange::Checkpoint { .. } if is_damaged => {}
            StoreChange::Checkpoint { rows, head } => store.checkpoint(&rows, head)?,
            StoreChange::SetAside { why, log } => {
                // Never damage, to which the answer would be to try this again.
                folder
                    .set_aside
                    .keep(&item_name(shard), &why, |place| store.copy_to(place, &log))
                    .map_err(Fault::Disk)?;
            }
            StoreChange::BeginInstall => {
                // It may have lost its files, and the next start removes what it leaves.
                let _ = staged.remove(&shard).map(Staging::abandon);
                if is_damaged {
                    create_subfolder(&store.folder.path)?;
                }
                staged.insert(shard, Staging::new(store.folder.clone()));
            }
            // The rest of an install that has met damage.
            _ if is_damaged && !staged.contains_key(&shard) => {}
            StoreChange::InstallRows(rows) => {
                let mut staging = staged.remove(&shard).expect(BEGUN);
                staging.add(rows)?;
                staged.insert(shard, staging);
            }
            StoreChange::AmendInstall(changed) => {
                let mut staging = staged.remove(&shard).expect(BEGUN);
                staging.amend(&changed)?;
                staged.insert(shard, staging);
            }
            StoreChange::FinishInstall { head } => {
                store.install(staged.remove(&shard).expect(BEGUN).finish()?, head)?;
                self.damaged.remove(&shard);
                self.note_sound(shard);
            }
        }
        Ok(())
    }

    fn note_sound(&mut self, shard: ShardId) {
        self.reader.unchecked.rcu(|all| all.iter().copied().filter(|&other| other != shard).collect::<FxHashSet<_>>());
    }

    fn keep_merging(&mut self, shard: ShardId) -> Result<(), Fault> {
        if self.damaged.contains(&shard) {
            return Ok(());
        }
        let jobs = self.reader.jobs.clone();
        self.shard(shard)?.keep_merging(move || jobs.send(Job::MergeEnded(shard)))
    }

    fn shard(&mut self, shard: ShardId) -> Result<&mut ShardStore, Fault> {
        Ok(match self.shards.entry(shard) {
            Entry::Occupied(known) => known.into_mut(),
            Entry::Vacant(new) => new.insert(ShardStore::create(&self.folder.store(), shard, self.memory.clone())?),
        })
    }

    fn publish(&mut self, shard: ShardId) {
        if let Some(store) = self.shards.get(&shard) {
            self.reader.published.rcu(|published| {
                let mut published = FxHashMap::clone(published);
                published.insert(shard, store.snapshot.clone());
                published
            });
        }
        self.shards.values_mut().for_each(ShardStore::close_replaced_runs);
    }
}

fn item_name(shard: ShardId) -> String {
    format!("shard-{}", shard.0)
}
