//! Carrying out one shard's jobs in order, and telling damage to that shard from a failure of the disk.

use std::{
    collections::VecDeque,
    io,
    panic::{AssertUnwindSafe, catch_unwind},
    sync::Arc,
};

use bytes::Bytes;
use tidewater_protocol::{Input, ShardId, StoreChange};

use super::{Shared, cleaner::Chore, jobs::Job, shard::ShardStore, staging::Staging};
use crate::{
    error::Fault,
    set_aside::size_of,
    system::{create_subfolder, numbered_entries, sync_folder},
};

pub struct Worker {
    pub shard: ShardId,
    /// `None` until the shard's first change.
    store: Option<ShardStore>,
    staging: Option<Staging>,
    /// Checkpoints are answered but not saved, until an install has replaced the rows.
    is_damaged: bool,
    /// Changes that wait behind a checkpoint for which the shard has no room.
    waiting: VecDeque<StoreChange>,
}

/// Opens every shard, and gives the logs that were put back with them. A shard that is found damaged is set aside, and
/// opens like one that was never saved.
pub fn open_all(shared: &Shared) -> io::Result<Vec<(ShardId, Bytes)>> {
    let (folder, path, mut put_back) = (&shared.folder, &shared.folder.store(), Vec::new());
    create_subfolder(path)?;
    sync_folder(path)?;
    for shard in numbered_entries(path)?.into_iter().flat_map(u16::try_from).map(ShardId) {
        match ShardStore::open(path, shard, shared.memory.clone()) {
            Ok(store) => {
                put_back.extend(store.put_back.clone().map(|log| (shard, log)));
                shared.publish(shard, &store.snapshot);
                shared.jobs.add_worker(Worker::new(shard, Some(store)));
            }
            Err(Fault::Disk(error)) if error.kind() != io::ErrorKind::NotFound => return Err(error),
            Err(fault) => {
                folder.check_in_place()?;
                let why = format!("a shard's saved state is damaged, and its replica starts empty: {fault}");
                folder.set_aside.take(&path.join(shard.0.to_string()), &item_name(shard), &why)?;
            }
        }
    }
    shared.reader.unchecked.store(Arc::new(shared.reader.published.load().keys().copied().collect()));
    Ok(put_back)
}

impl Worker {
    pub fn new(shard: ShardId, store: Option<ShardStore>) -> Worker {
        Worker { shard, store, staging: None, is_damaged: false, waiting: VecDeque::new() }
    }

    pub fn carry_out(&mut self, job: Job, shared: &Arc<Shared>) {
        // The host must hear of a panic, or its shards would wait for ever.
        let ending = catch_unwind(AssertUnwindSafe(|| self.try_to_carry_out(job, shared)));
        if let Err(error) = ending.unwrap_or_else(|_| Err(io::Error::other("the store's thread panicked"))) {
            shared.fail(error);
        }
    }

    fn try_to_carry_out(&mut self, job: Job, shared: &Arc<Shared>) -> io::Result<()> {
        match job {
            Job::Change(change) => self.waiting.push_back(change),
            Job::MergeEnded => self.attempt(shared, |it| it.keep_merging(shared))?,
            _ if self.is_damaged => {}
            Job::Rotten { run, reason } => {
                if self.store.iter().flat_map(|store| &store.snapshot.runs).any(|in_use| Arc::ptr_eq(in_use, &run)) {
                    self.attempt(shared, |_| Err(Fault::Damage(reason)))?;
                }
            }
            Job::Inspected => shared.note_sound(self.shard),
        }
        while let Some(change) = self.next_change().filter(|_| !shared.is_stopping()) {
            self.attempt(shared, |it| it.apply(change, shared))?;
            self.mind_room_of_copy(shared);
            shared.reader.answer(Ok(Input::Stored { shard: self.shard }));
            self.attempt(shared, |it| it.keep_merging(shared))?;
        }
        Ok(())
    }

    /// A checkpoint that has no room waits for a merge to end, and holds no thread meanwhile.
    fn next_change(&mut self) -> Option<StoreChange> {
        let has_room = self.is_damaged || !self.store.as_ref().is_some_and(ShardStore::is_crowded);
        self.waiting.pop_front_if(|change| {
            has_room || !matches!(change, StoreChange::Checkpoint { .. } | StoreChange::FinishIncrement { .. })
        })
    }

    /// Damage is the one shard's trouble. Only a disk that refuses ends the store.
    fn attempt(&mut self, shared: &Shared, work: impl FnOnce(&mut Worker) -> Result<(), Fault>) -> io::Result<()> {
        shared.folder.check_in_place()?;
        match work(self).map_err(|fault| self.judge(fault, shared)) {
            Ok(()) => self.publish(shared),
            Err(Fault::Disk(error)) => return Err(error),
            Err(Fault::Damage(reason)) => {
                self.is_damaged = true;
                shared.reader.answer(Ok(Input::Damaged { shard: self.shard, reason }));
            }
        }
        Ok(())
    }

    /// A file is lost only if it is missing while the folders above its shard's are where they were.
    fn judge(&self, fault: Fault, Shared { folder, .. }: &Shared) -> Fault {
        let is_in_place = || folder.store().exists() && folder.check_in_place().is_ok();
        match &self.store {
            Some(store) if fault.is_not_found() && is_in_place() && store.lacks_a_file() && is_in_place() => {
                Fault::Damage(format!("files of {} are missing", store.folder.path.display()))
            }
            _ => fault,
        }
    }

    fn apply(&mut self, change: StoreChange, shared: &Shared) -> Result<(), Fault> {
        const BEGUN: &str = "an install starts with BeginInstall";
        let store = match &mut self.store {
            Some(store) => store,
            none => none.insert(ShardStore::create(&shared.folder.store(), self.shard, shared.memory.clone())?),
        };
        let newest_item = || shared.folder.set_aside.newest(&item_name(self.shard));
        match change {
            StoreChange::Checkpoint { .. } | StoreChange::FinishIncrement { .. } if self.is_damaged => {}
            StoreChange::Checkpoint { rows, head } => store.checkpoint(&rows, head)?,
            // A stranded log is set aside at each start.
            StoreChange::SetAside { log, .. } if newest_item().is_some_and(|it| store.is_copied_to(&it, &log)) => {}
            StoreChange::SetAside { why, log } => {
                let kept = shared.folder.set_aside.keep(&item_name(self.shard), &why, |it| store.copy_to(it, &log));
                // Never damage, to which the answer would be to try this again.
                kept.map_err(Fault::Disk)?;
                shared.clean(Chore::Look);
            }
            StoreChange::BeginInstall => {
                // It may have lost its files, and the next start removes what it leaves.
                let _ = self.staging.take().map(Staging::abandon);
                if self.is_damaged {
                    create_subfolder(&store.folder.path)?;
                }
                self.staging = Some(Staging::new(store.folder.clone()));
            }
            // The rest of an install that has met damage.
            _ if self.is_damaged && self.staging.is_none() => {}
            StoreChange::InstallRows(rows) => {
                let mut staging = self.staging.take().expect(BEGUN);
                staging.add_rows(rows)?;
                self.staging = Some(staging);
            }
            StoreChange::InstallPieces(pieces) => {
                let mut staging = self.staging.take().expect(BEGUN);
                staging.add_pieces(pieces)?;
                self.staging = Some(staging);
            }
            StoreChange::FinishIncrement { head } => {
                store.add_increment(self.staging.take().expect(BEGUN).finish()?, head)?
            }
            StoreChange::FinishInstall { head } => {
                store.install(self.staging.take().expect(BEGUN).finish()?, head)?;
                self.is_damaged = false;
                shared.reader.copies.note_installed(self.shard);
                shared.note_sound(self.shard);
            }
        }
        Ok(())
    }

    fn keep_merging(&mut self, shared: &Arc<Shared>) -> Result<(), Fault> {
        let Some(store) = self.store.as_mut().filter(|_| !self.is_damaged) else { return Ok(()) };
        let (sender, shard) = (shared.clone(), self.shard);
        store.keep_merging(move || sender.send(shard, Job::MergeEnded))?;
        if store.has_waiting_merge {
            shared.clean(Chore::RetryMerge(shard));
        }
        Ok(())
    }

    fn mind_room_of_copy(&self, shared: &Shared) {
        let Some(store) = self.store.as_ref().filter(|_| self.staging.is_some()) else { return };
        shared.measure_space();
        let staged_bytes = || size_of(&store.folder.path).saturating_sub(store.snapshot.bytes());
        shared.reader.copies.note_growth(self.shard, staged_bytes);
    }

    fn publish(&mut self, shared: &Shared) {
        let Some(store) = &mut self.store else { return };
        shared.publish(self.shard, &store.snapshot);
        let held = store.close_replaced_runs();
        if !held.is_empty() {
            shared.clean(Chore::Close(held));
        }
    }
}

fn item_name(shard: ShardId) -> String {
    format!("shard-{}", shard.0)
}
