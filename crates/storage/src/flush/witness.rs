//! A file outside the data folder that names the last flush to have ended.
//!
//! Nothing in a log vouches for its last flushes, or shows that the log is an old copy. The witness does both. It is
//! written only after a flush is durable, so no crash leaves it ahead of a sound log. No flush waits for it, so it may
//! be behind, and a witness that is missing or cannot be written only leaves such a loss unseen.
//!
//! Its name has the log's random id and its [`Mark`], since flush numbers begin again in a new log and after damage.
//!
//! Runtime version 22 keeps no witness, and may have brought an old copy of the log up to date in fewer flushes. So each
//! start notes its [`Life`] beside the segments, and a log that has been written by another life since gets a new id.

use std::{
    fs::{self, File},
    io,
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::SeqCst},
        mpsc::{self, Receiver, RecvTimeoutError, SyncSender},
    },
    thread::{self, JoinHandle},
    time::{Duration, Instant},
};

use xxhash_rust::xxh3::xxh3_64;

use crate::{
    error::Fault,
    log::Mark,
    sealed_file,
    system::{FileSystem, create_subfolder, file_system_of, sync_folder},
};

/// The file beside the segments that has the log's id.
const ID: &str = "id";
/// The one that has the last [`Life`] which kept a witness.
const LIFE: &str = "life";
const LEAST_TIME_BETWEEN_WRITES: Duration = Duration::from_millis(2);
const LEAST_TIME_BETWEEN_SYNCS: Duration = Duration::from_millis(100);
/// Syncs of the witness take at most one part in so many of the disk's time.
const PARTS_OF_THE_DISKS_TIME: u32 = 20;

/// One start of a node: the number in its segments' headers, and the first of those segments.
pub struct Life {
    pub id: u64,
    pub first_segment: u64,
}

impl Life {
    pub fn last_witnessed(log: &Path) -> Option<Life> {
        let text = String::from_utf8(sealed_file::read(log, LIFE).ok()??).ok()?;
        let (id, first_segment) = text.trim_end().split_once(' ')?;
        Some(Life { id: id.parse().ok()?, first_segment: first_segment.parse().ok()? })
    }

    /// Comes before its first flush.
    pub fn note(&self, log: &Path) -> io::Result<()> {
        sealed_file::replace(log, LIFE, format!("{} {}\n", self.id, self.first_segment).as_bytes())
    }
}

/// Where one log's witnesses are.
pub struct WitnessFolder {
    path: PathBuf,
    log_id: String,
}

impl WitnessFolder {
    /// A log that has no id, or has gone on without its witness, is given a new one.
    pub fn for_log(path: PathBuf, log: &Path, has_left_witness: bool) -> io::Result<WitnessFolder> {
        let log_id = match sealed_file::read(log, ID) {
            Ok(Some(id)) if !has_left_witness => String::from_utf8_lossy(&id).trim_end().into(),
            Ok(_) | Err(Fault::Damage(_)) => {
                let id = format!("{:016x}", super::random_id());
                sealed_file::replace(log, ID, format!("{id}\n").as_bytes()).map(|()| id)?
            }
            Err(Fault::Disk(error)) => return Err(error),
        };
        Ok(WitnessFolder { path, log_id })
    }

    fn file_for(&self, mark: Mark) -> PathBuf {
        self.path.join(match mark {
            Mark::DamagedAt(flush) => format!("{}-from-{flush}", self.log_id),
            Mark::Sound | Mark::Lost => self.log_id.clone(),
        })
    }

    pub fn last_ended(&self, mark: Mark) -> Option<u64> {
        let text = fs::read_to_string(self.file_for(mark)).ok()?;
        text.lines().next()?.parse().ok().filter(|&flush| text.as_bytes() == text_for(flush))
    }

    pub fn open(&self, mark: Mark) -> io::Result<Witness> {
        create_subfolder(&self.path)?;
        let file = File::options().write(true).create(true).truncate(false).open(self.file_for(mark))?;
        sync_folder(&self.path)?;
        if file_system_of(&self.path) == FileSystem::Memory {
            return Ok(Witness::InMemory(file));
        }
        let (ended, (wake, woken)) = (Arc::new(AtomicU64::new(0)), mpsc::sync_channel(1));
        let shared = ended.clone();
        let thread =
            thread::Builder::new().name("log-witness".into()).spawn(move || keep_writing(&file, &shared, &woken))?;
        Ok(Witness::OnDisk { ended, wake, thread })
    }
}

pub enum Witness {
    /// A write to memory never blocks, and costs less than waking a thread.
    InMemory(File),
    OnDisk {
        ended: Arc<AtomicU64>,
        wake: SyncSender<()>,
        thread: JoinHandle<()>,
    },
}

impl Witness {
    /// This flush and all before it are durable.
    pub fn note_ended(&self, flush: u64) {
        match self {
            Witness::InMemory(file) => write(file, flush),
            Witness::OnDisk { ended, wake, .. } => {
                ended.store(flush, SeqCst);
                _ = wake.try_send(());
            }
        }
    }

    /// Waits until the last note is written.
    pub fn close(self) {
        if let Witness::OnDisk { wake, thread, .. } = self {
            drop(wake);
            _ = thread.join();
        }
    }
}

fn keep_writing(file: &File, ended: &AtomicU64, woken: &Receiver<()>) {
    let (mut next_sync, mut is_synced) = (Instant::now(), true);
    loop {
        let wait = if is_synced { Duration::MAX } else { next_sync.saturating_duration_since(Instant::now()) };
        match woken.recv_timeout(wait) {
            Ok(()) => write(file, ended.load(SeqCst)),
            Err(RecvTimeoutError::Timeout) => {}
            Err(RecvTimeoutError::Disconnected) => return,
        }
        let began = Instant::now();
        is_synced = began >= next_sync;
        if is_synced {
            _ = file.sync_data();
            next_sync = began + LEAST_TIME_BETWEEN_SYNCS.max(PARTS_OF_THE_DISKS_TIME * began.elapsed());
        } else {
            thread::sleep(LEAST_TIME_BETWEEN_WRITES);
        }
    }
}

fn write(file: &File, flush: u64) {
    _ = file.write_all_at(&text_for(flush), 0);
}

/// A [sealed](sealed_file) line of 20 digits. Its length never changes, so that it is overwritten in place.
///
/// It is made at every flush, and on a node that wakes with cold caches `format!` took longer than the write.
fn text_for(flush: u64) -> [u8; 38] {
    let mut text = [b'\n'; 38];
    write_digits::<10>(flush, &mut text[..20]);
    write_digits::<16>(xxh3_64(&text[..21]), &mut text[21..37]);
    text
}

fn write_digits<const BASE: u64>(mut number: u64, digits: &mut [u8]) {
    for digit in digits.iter_mut().rev() {
        (*digit, number) = (b"0123456789abcdef"[(number % BASE) as usize], number / BASE);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_witness_is_a_sealed_line_with_the_number_of_the_flush() {
        for flush in [0, 9, 1_234_567_890, u64::MAX] {
            let line = format!("{flush:020}\n");
            assert_eq!(text_for(flush), format!("{line}{}", sealed_file::seal(line.as_bytes())).as_bytes());
        }
    }
}
