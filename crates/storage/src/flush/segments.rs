//! The log's real files.
//!
//! Syncing a file that grew also commits the file system's journal, which is slow and shared by the whole machine.
//! So segments are made ready ahead of the log's end: filled with zeros, or better, renamed from trimmed ones.

use std::{
    fs::{self, File},
    io::{self, Read},
    path::PathBuf,
    sync::{
        Arc, Mutex,
        atomic::{AtomicU64, Ordering},
    },
};

use bytes::Bytes;

use super::{appender::Appender, ended, locked, mark};
use crate::{
    folder::DataFolder,
    log::{LogFiles, Mark},
    system::{
        copy_durably, create_subfolder, forget_cached_pages, numbered_entries, open_for_direct_writes, sync_folder,
    },
};

pub const SEGMENT_BYTES: u64 = 4 << 20;
/// About what a busy node writes between two trims.
const MOST_SPARES: u64 = 16;

pub struct SegmentFolder {
    folder: Arc<DataFolder>,
    path: PathBuf,
    /// Segments from this number up do not exist yet.
    unnamed: AtomicU64,
    /// Held while `unnamed` is being given to a file.
    naming: Mutex<()>,
    /// The segment that is being written.
    current: AtomicU64,
    /// Locked for the length of a sync, so only whoever writes flushes may touch it.
    appender: Mutex<Option<Appender>>,
}

impl SegmentFolder {
    pub fn open(folder: Arc<DataFolder>) -> io::Result<SegmentFolder> {
        let path = &folder.log();
        create_subfolder(path)?;
        // A killed process may have changed names and not synced them.
        sync_folder(path)?;
        let unnamed = numbered_entries(path)?.last().map_or(0, |last| last + 1);
        let (naming, current, appender) = Default::default();
        Ok(SegmentFolder { folder, path: path.into(), unnamed: unnamed.into(), naming, current, appender })
    }

    /// The segment after the last that exists.
    pub fn first_unnamed(&self) -> u64 {
        self.unnamed.load(Ordering::Acquire)
    }

    /// Makes a file of zeros for this segment, unless it has a file.
    pub fn prepare(&self, segment: u64) -> io::Result<()> {
        if segment < self.first_unnamed() {
            return Ok(());
        }
        self.folder.check_in_place()?;
        let draft = self.path.join("draft");
        File::create(&draft)?;
        let mut file = Appender::new(open_for_direct_writes(&draft)?);
        while file.end() < SEGMENT_BYTES {
            file.append(&[0; 16 << 10])?;
        }
        file.sync()?;
        self.name_next(|path| fs::rename(draft, path))
    }

    /// Takes a trimmed segment out of the log, and keeps its file for a later one if it is of use.
    pub fn retire(&self, segment: u64) -> io::Result<()> {
        self.folder.check_in_place()?;
        let is_wanted = self.first_unnamed() <= self.current.load(Ordering::Relaxed) + MOST_SPARES;
        let length = fs::metadata(self.path_of(segment))?.len();
        if is_wanted && length.abs_diff(SEGMENT_BYTES) < SEGMENT_BYTES / 16 {
            self.name_next(|path| fs::rename(self.path_of(segment), path))
        } else {
            fs::remove_file(self.path_of(segment))?;
            sync_folder(&self.path)
        }
    }

    fn name_next(&self, make: impl FnOnce(PathBuf) -> io::Result<()>) -> io::Result<()> {
        let _naming = locked(&self.naming);
        make(self.path_of(self.first_unnamed()))?;
        sync_folder(&self.path)?;
        self.unnamed.fetch_add(1, Ordering::Release);
        Ok(())
    }

    fn path_of(&self, segment: u64) -> PathBuf {
        self.path.join(format!("{segment:012}"))
    }

    fn open_to_recover(&self, segment: u64) -> io::Result<File> {
        File::options().write(true).open(self.path_of(segment))
    }

    fn begin(&self, segment: u64) -> io::Result<Appender> {
        self.folder.check_in_place()?;
        while segment >= self.first_unnamed() {
            self.name_next(|path| File::create(path).map(drop))?;
        }
        self.current.store(segment, Ordering::Relaxed);
        open_for_direct_writes(&self.path_of(segment)).map(Appender::new)
    }
}

impl LogFiles for SegmentFolder {
    fn list(&self) -> io::Result<Vec<u64>> {
        numbered_entries(&self.path)
    }

    fn read(&self, segment: u64) -> io::Result<Bytes> {
        let mut file = File::open(self.path_of(segment))?;
        // After a failed sync, Linux keeps the pages that it could not write and calls them clean.
        forget_cached_pages(&file);
        let mut content = Vec::new();
        file.read_to_end(&mut content)?;
        Ok(content.into())
    }

    /// Writes must come in the log's order, and a segment must be synced before the next is begun.
    fn write(&self, segment: u64, offset: u64, parts: [&[u8]; 2]) -> io::Result<()> {
        let mut appender = locked(&self.appender);
        if offset == 0 {
            *appender = Some(self.begin(segment)?);
        }
        let appender = appender.as_mut().filter(|it| it.end() == offset).expect("flushes are written in order");
        parts.into_iter().try_for_each(|part| appender.append(part))
    }

    fn truncate(&self, segment: u64, length: u64) -> io::Result<()> {
        self.open_to_recover(segment)?.set_len(length)
    }

    fn sync(&self, segment: u64) -> io::Result<()> {
        match locked(&self.appender).as_mut().filter(|_| segment == self.current.load(Ordering::Relaxed)) {
            Some(appender) => appender.sync(),
            None => self.open_to_recover(segment)?.sync_data(),
        }
    }

    fn remove(&self, segment: u64) -> io::Result<()> {
        let _naming = locked(&self.naming);
        fs::remove_file(self.path_of(segment))?;
        self.unnamed.store(self.list()?.last().map_or(0, |last| last + 1), Ordering::Release);
        sync_folder(&self.path)
    }

    fn set_aside(&self, damaged_at: u64) -> io::Result<()> {
        let why =
            format!("the log is damaged: flush {damaged_at} and later ones may have been saved, and cannot be read");
        self.folder.check_in_place()?;
        self.folder.set_aside.keep("log", &why, |place| {
            self.list()?.into_iter().try_for_each(|segment| copy_durably(&self.path_of(segment), place))
        })?;
        mark::write(&self.path, Some(damaged_at))?;
        ended::forget(&self.path)
    }

    fn mark(&self) -> io::Result<Mark> {
        mark::read(&self.path)
    }

    fn note_ended(&self, flush: u64) -> io::Result<()> {
        self.folder.check_in_place()?;
        ended::write(&self.path, flush)
    }

    fn noted_as_ended(&self) -> io::Result<Option<u64>> {
        ended::read(&self.path)
    }
}
