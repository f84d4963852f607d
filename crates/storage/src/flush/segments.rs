//! The log's real files.

use std::{
    fs::{self, File},
    io::{self, Read, Write},
    path::{Path, PathBuf},
    sync::Arc,
};

use bytes::Bytes;

use super::{
    ended, mark, trimmed,
    witness::{Life, Witness, WitnessFolder},
};
use crate::{
    error::Fault,
    folder::DataFolder,
    log::{Log, LogFiles, Mark},
    reading::read_saved,
    slow_syncs,
    system::{
        FileSystem, bypass_page_cache, copy_durably, create_subfolder, file_system_of, forget_cached_pages,
        numbered_entries, sync_folder,
    },
};

pub const SEGMENT_BYTES: u64 = 4 << 20;
/// The kind of error for a file that the disk or the file system refuses to read.
pub const UNREADABLE: io::ErrorKind = io::ErrorKind::InvalidData;

static ZEROS: [u8; 64 << 10] = [0; _];

pub struct SegmentFolder {
    folder: Arc<DataFolder>,
    path: PathBuf,
    pub file_system: FileSystem,
    witnesses: Option<WitnessFolder>,
}

impl SegmentFolder {
    pub fn open(folder: Arc<DataFolder>, witness: Option<&Path>) -> io::Result<SegmentFolder> {
        let path = folder.log();
        create_subfolder(&path)?;
        // A killed process may have changed names and not synced them.
        sync_folder(&path)?;
        // A file with a damaged inode cannot be renamed or replaced either.
        for entry in fs::read_dir(&path)? {
            let file = entry?.path();
            read_or_mark_unreadable(&file, || fs::symlink_metadata(&file))?;
        }
        let mut files = SegmentFolder { folder, file_system: file_system_of(&path), path, witnesses: None };
        trimmed::finish(&files.path, |segment| files.delete(segment))?;
        if let Some(witness) = witness {
            files.witnesses = Some(WitnessFolder::for_log(witness.into(), &files.path, files.has_left_witness()?)?);
        }
        Ok(files)
    }

    /// Whether a build that keeps no witness has begun a segment since the last start of one that does.
    fn has_left_witness(&self) -> io::Result<bool> {
        let Some(witnessed) = Life::last_witnessed(&self.path) else { return Ok(false) };
        let since = self.list()?.into_iter().filter(|&segment| segment >= witnessed.first_segment);
        let mut lives = since.filter_map(|segment| Log::life_of(segment, File::open(self.path_of(segment)).ok()?));
        Ok(lives.any(|life| life != witnessed.id))
    }

    /// For a log that has been recovered.
    pub fn open_witness(&self, life: Life) -> io::Result<Option<Witness>> {
        let Some(witnesses) = &self.witnesses else { return Ok(None) };
        let warn = |error: &io::Error| tracing::warn!(%error, "the log's witness cannot be written. Check the disk");
        _ = life.note(&self.path).inspect_err(warn);
        Ok(witnesses.open(self.mark()?).inspect_err(warn).ok())
    }

    pub fn is_in_memory(&self) -> bool {
        self.file_system == FileSystem::Memory
    }

    pub fn check_in_place(&self) -> io::Result<()> {
        self.folder.check_in_place()
    }

    /// Makes the next five kinds of change durable.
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
        } else if !self.is_in_memory() {
            file.set_len(SEGMENT_BYTES)?;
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

    /// See [`trimmed`].
    pub fn rename_trimmed(&self, below: u64) -> io::Result<()> {
        trimmed::write(&self.path, below)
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

fn read_or_mark_unreadable<T>(file: &Path, mut read: impl FnMut() -> io::Result<T>) -> io::Result<T> {
    read_saved(file, || read().map_err(Fault::Disk)).map_err(|fault| match fault {
        Fault::Damage(why) => io::Error::new(UNREADABLE, format!("{}: {why}", file.display())),
        Fault::Disk(error) => error,
    })
}

impl LogFiles for SegmentFolder {
    fn list(&self) -> io::Result<Vec<u64>> {
        numbered_entries(&self.path)
    }

    fn read(&self, segment: u64) -> io::Result<Bytes> {
        let path = self.path_of(segment);
        read_or_mark_unreadable(&path, || {
            let mut content = Vec::new();
            // After a failed sync, Linux keeps the pages that it could not write and calls them clean.
            File::open(&path).inspect(forget_cached_pages)?.read_to_end(&mut content)?;
            Ok(content.into())
        })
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
        let why = format!(
            "the log is damaged or an old copy: flush {damaged_at} and later ones may have been saved, and cannot be read"
        );
        self.check_in_place()?;
        self.folder.set_aside.keep("log", &why, |place| {
            let paths = fs::read_dir(&self.path)?.map(|entry| Ok(entry?.path())).collect::<io::Result<Vec<_>>>()?;
            paths.iter().filter(|path| path.is_file()).try_for_each(|path| copy_durably(path, place))
        })?;
        mark::write(&self.path, Some(damaged_at))?;
        ended::forget(&self.path)
    }

    fn mark(&self) -> io::Result<Mark> {
        mark::read(&self.path)
    }

    fn prepared_length(&self, life: u64) -> Option<u64> {
        // Runtime version 22, which notes no life, let some segments grow.
        (!self.is_in_memory() && Life::last_witnessed(&self.path)?.id == life).then_some(SEGMENT_BYTES)
    }

    fn noted_as_ended(&self) -> io::Result<Option<u64>> {
        let Some(witnesses) = &self.witnesses else { return ended::read(&self.path) };
        Ok(ended::read(&self.path)?.max(witnesses.last_ended(self.mark()?)))
    }
}
