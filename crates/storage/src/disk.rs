//! The one handle that a host needs: it takes the protocol's disk outputs, and gives back its disk inputs.

use std::{
    io,
    os::fd::RawFd,
    path::PathBuf,
    sync::{Arc, mpsc::Sender},
    time::Duration,
};

use tidewater_protocol::{Input, Recovered, ShardId, Store, StoreChange};

use crate::{
    SetAside, Wake,
    error::{DiskError, OpenError},
    flush::Flusher,
    folder::DataFolder,
    last_use,
    store::SettledStore,
};

#[derive(Clone, Debug)]
pub struct DiskConfig {
    pub folder: PathBuf,
    pub cluster: String,
    pub node: String,
    /// Once the folder is open, each sync of the log or the store takes this much longer. A flush's bytes reach the file
    /// only after that time.
    pub flush_delay: Duration,
    /// The node's memory in bytes, from which the store's filters and cache are sized. Zero gives the least.
    pub memory: usize,
    /// A folder outside the data folder, in which to note the last flush. Without it, a log that is an old copy or has
    /// lost its last flushes passes for sound.
    pub witness: Option<PathBuf>,
}

/// An open data folder. Only opening and dropping it wait for the disk.
///
/// Its queues are as long as the protocol's own limits on unanswered flushes and changes. Dropping it joins its
/// threads, and abandons whatever they had not begun.
pub struct Disk {
    flusher: Flusher,
    store: SettledStore,
    failure: Option<DiskError>,
    _recording_use: Sender<()>,
    /// Last, so that the lock outlives the threads.
    folder: Arc<DataFolder>,
}

impl Disk {
    /// Locks the folder and recovers what it holds. What is missing or damaged opens as empty, and is set aside.
    pub fn open(config: DiskConfig, wake: Wake) -> Result<(Disk, Recovered), OpenError> {
        Disk::claim(config, wake, true)
    }

    /// For a process that has had the folder open. It never makes a new one, since three such would be a new cluster.
    pub fn reopen(config: DiskConfig, wake: Wake) -> Result<(Disk, Recovered), OpenError> {
        Disk::claim(config, wake, false)
    }

    fn claim(config: DiskConfig, wake: Wake, may_be_new: bool) -> Result<(Disk, Recovered), OpenError> {
        let failed = |error| OpenError::from_io(config.folder.clone(), error);
        let last_used = last_use::read(&config.folder).ok();
        let folder = Arc::new(DataFolder::claim(&config, may_be_new)?);
        let (flusher, log) = Flusher::open(folder.clone(), config.witness.as_deref(), wake.clone()).map_err(failed)?;
        let (store, put_back) = SettledStore::open(folder.clone(), config.memory, wake).map_err(failed)?;
        // Whatever was missed because the folder was away would pass for never saved.
        folder.check_in_place().map_err(failed)?;
        let down_for = last_used.and_then(|time| time.elapsed().ok()).map(|span| span.as_micros() as u64);
        let recovered = Recovered { heads: store.heads(), put_back, down_for, ..log };
        let _recording_use = last_use::keep_recording(&config.folder).map_err(failed)?;
        Ok((Disk { flusher, store, failure: None, _recording_use, folder }, recovered))
    }

    /// Reads all tables through in the background, and answers with `Damaged` for any that has rotted. Call it once.
    pub fn inspect_tables(&mut self) -> io::Result<()> {
        self.store.inspect()
    }

    /// As it was a few seconds ago.
    pub fn set_aside(&self) -> Option<SetAside> {
        self.folder.set_aside.summary()
    }

    /// Reads run on the caller's thread, and never wait for a checkpoint or a merge.
    pub fn reader(&self) -> Box<dyn Store + Send> {
        Box::new(self.store.reader())
    }

    /// Has small flushes written through io_uring instead of threads, or says why that cannot be. Call it at most once.
    ///
    /// Their ends then call no [`Wake`]. They make this descriptor readable, and may interrupt a system call of the
    /// thread that began them. The descriptor is open for as long as the disk is.
    pub fn use_io_uring(&mut self) -> io::Result<RawFd> {
        self.flusher.use_io_uring()
    }

    /// Numbers must be consecutive, from [`Recovered::next_flush`].
    pub fn flush(&mut self, number: u64, bytes: Vec<u8>) {
        self.flusher.flush(number, bytes);
    }

    /// Whether the next flushes are compressed. At first they are.
    pub fn set_compression(&mut self, is_on: bool) {
        self.flusher.compresses = is_on;
    }

    /// What flushes have taken of the log's files since the last call, compressed and padded.
    pub fn take_written_bytes(&mut self) -> u64 {
        self.flusher.take_written_bytes()
    }

    /// Frees whole segments, so a restart may still find some flushes below `before`.
    pub fn trim_log(&mut self, before: u64) {
        self.flusher.trim(before);
    }

    pub fn change(&mut self, shard: ShardId, change: StoreChange) {
        self.store.change(shard, change);
    }

    pub fn fetch(&mut self, shard: ShardId, key: bytes::Bytes, ticket: u64) {
        self.store.fetch(shard, key, ticket);
    }

    pub fn dispose(&mut self, garbage: Box<dyn Send>) {
        self.store.dispose(garbage);
    }

    /// Whether io_uring has something for [`take_done`](Self::take_done). All else that is done calls the [`Wake`].
    pub fn has_completions(&mut self) -> bool {
        self.flusher.has_completions()
    }

    /// Appends the `Flushed`, `Stored` and `Damaged` inputs that are ready. Once it fails, it always fails.
    pub fn take_done(&mut self, inputs: &mut Vec<Input>) -> Result<(), DiskError> {
        if self.failure.is_none() {
            self.failure = self.flusher.take_done(inputs).and_then(|()| self.store.take_done(inputs)).err();
        }
        self.failure.clone().map_or(Ok(()), Err)
    }
}
