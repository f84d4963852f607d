//! The log's real files.

use std::{
    fs::{self, File},
    io::{self, Read, Write},
    path::PathBuf,
    sync::Arc,
};

use bytes::Bytes;

use super::{ended, mark};
use crate::{
    folder::DataFolder,
    log::{LogFiles, Mark},
    slow_syncs,
    system::{
        FileSystem, bypass_page_cache, copy_durably, create_subfolder, file_system_of, forget_cached_pages,
        numbered_entries, sync_folder,
    },
};

pub const SEGMENT_BYTES: u64 = 4 << 20;

static ZEROS: [u8; 64 << 10] = [0; _];

pub struct SegmentFolder {
    folder: Arc<DataFolder>,
    path: PathBuf,
    pub file_system: FileSystem,
}

impl SegmentFolder {
    pub fn open(folder: Arc<DataFolder>) -> io::Result<SegmentFolder> {
        let path = folder.log();
        create_subfolder(&path)?;
        // A killed process may have changed names and not synced them.
        sync_folder(&path)?;
        Ok(SegmentFolder { folder, file_system: file_system_of(&path), path })
    }

    pub fn is_in_memory(&self) -> bool {
        self.file_system == FileSystem::Memory
    }

    pub fn check_in_place(&self) -> io::Result<()> {
        self.folder.check_in_place()
    }

    /// Makes the next four kinds of change durable.
    pub fn sync_names(&self) -> io::Result<()> {
        sync_folder(&self.path)
    }

    pub fn create(&self, segment: u64, with_zeros: bool) -> io::Result<()> {
        let mut file = File::create(self.path_of(segment))?;
        if with_zeros {
            // Through the page cache, so that the device is given them all at once and its latency counts once.
            (0..SEGMENT_BYTES).step_by(ZEROS.len()).try_for_each(|_| file.write_all(&ZEROS))?;
            slow_syncs::before_sync();
            file.sync_data()?;
            forget_cached_pages(&file);
        }
        Ok(())
    }

    /// Renames a trimmed segment for reuse and says so, or deletes it if it has not the usual length.
    pub fn recycle(&self, trimmed: u64, segment: u64) -> io::Result<bool> {
        if fs::metadata(self.path_of(trimmed))?.len() == SEGMENT_BYTES {
            fs::rename(self.path_of(trimmed), self.path_of(segment)).map(|()| true)
        } else {
            self.delete(trimmed).map(|()| false)
        }
    }

    pub fn delete(&self, segment: u64) -> io::Result<()> {
        fs::remove_file(self.path_of(segment))
    }

    /// See [`LogFiles::noted_as_ended`].
    pub fn rename_ended(&self, flush: u64) -> io::Result<()> {
        ended::write(&self.path, flush)
    }

    /// Writes go around the page cache, if the file system allows that.
    pub fn open_for_thread(&self, segment: u64) -> io::Result<File> {
        self.check_in_place()?;
        self.open_to_write(segment).inspect(|file| _ = bypass_page_cache(file, false))
    }

    /// `None` unless writes go around the page cache, since io_uring makes other writes to a file one at a time.
    pub fn open_for_ring(&self, segment: u64) -> io::Result<Option<File>> {
        Ok(Some(self.open_to_write(segment)?).filter(|file| bypass_page_cache(file, self.is_in_memory())))
    }

    fn open_to_write(&self, segment: u64) -> io::Result<File> {
        File::options().write(true).open(self.path_of(segment))
    }

    fn path_of(&self, segment: u64) -> PathBuf {
        self.path.join(format!("{segment:012}"))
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

    fn truncate(&self, segment: u64, length: u64) -> io::Result<()> {
        self.open_to_write(segment)?.set_len(length)
    }

    fn sync(&self, segment: u64) -> io::Result<()> {
        self.open_to_write(segment)?.sync_data()
    }

    fn remove(&self, segment: u64) -> io::Result<()> {
        self.delete(segment)?;
        self.sync_names()
    }

    fn set_aside(&self, damaged_at: u64) -> io::Result<()> {
        let why =
            format!("the log is damaged: flush {damaged_at} and later ones may have been saved, and cannot be read");
        self.check_in_place()?;
        self.folder.set_aside.keep("log", &why, |place| {
            self.list()?.into_iter().try_for_each(|segment| copy_durably(&self.path_of(segment), place))
        })?;
        mark::write(&self.path, Some(damaged_at))?;
        ended::forget(&self.path)
    }

    fn mark(&self) -> io::Result<Mark> {
        mark::read(&self.path)
    }

    fn noted_as_ended(&self) -> io::Result<Option<u64>> {
        ended::read(&self.path)
    }
}
