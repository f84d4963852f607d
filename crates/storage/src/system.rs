//! What we ask of the operating system beyond `std`. The tuning is for Linux, and does nothing elsewhere.

use std::{
    fs::{self, File},
    io,
    os::unix::fs::DirBuilderExt,
    path::Path,
};

pub use tuning::*;

/// What the log needs to know of its file system.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[cfg_attr(not(target_os = "linux"), allow(dead_code))]
pub enum FileSystem {
    /// Tmpfs, where writes and syncs never wait for a device.
    Memory,
    /// Ext4 or XFS, which let direct writes to one file overlap.
    ParallelDirectWrites,
    Other,
}

/// Makes the creation, renaming and removal of the folder's entries durable.
pub fn sync_folder(folder: &Path) -> io::Result<()> {
    crate::slow_syncs::before_sync();
    File::open(folder)?.sync_all()
}

/// Creates the folder and any missing parents, durably. They are private, wherever the data folder has been moved to.
pub fn create_folder(folder: &Path) -> io::Result<()> {
    let missing: Vec<&Path> = folder.ancestors().take_while(|path| !path.exists()).collect();
    fs::DirBuilder::new().recursive(true).mode(0o700).create(folder)?;
    missing.iter().filter_map(|path| path.parent()).try_for_each(sync_folder)
}

/// Never creates the parent: if that has gone, a new one would pass for it.
pub fn create_subfolder(folder: &Path) -> io::Result<()> {
    match fs::DirBuilder::new().mode(0o700).create(folder) {
        Err(error) if error.kind() != io::ErrorKind::AlreadyExists => Err(error),
        _ => folder.parent().map_or(Ok(()), sync_folder),
    }
}

/// Under the same name. The folder is left for the caller to sync.
pub fn copy_durably(file: &Path, folder: &Path) -> io::Result<()> {
    let copy = folder.join(file.file_name().unwrap_or_default());
    fs::copy(file, &copy)?;
    File::open(copy)?.sync_all()
}

/// The entries of a folder whose names are numbers, in ascending order.
pub fn numbered_entries(folder: &Path) -> io::Result<Vec<u64>> {
    let mut numbers = Vec::new();
    for entry in fs::read_dir(folder)? {
        numbers.extend(entry?.file_name().to_str().and_then(|name| name.parse::<u64>().ok()));
    }
    numbers.sort_unstable();
    Ok(numbers)
}

/// For removals, where a file that is already gone is no failure.
pub fn unless_missing(result: io::Result<()>) -> io::Result<()> {
    result.or_else(|error| if error.kind() == io::ErrorKind::NotFound { Ok(()) } else { Err(error) })
}

// Failures are ignored here: each of these is advice, which a sandbox may refuse.
#[cfg(target_os = "linux")]
mod tuning {
    use super::{File, FileSystem, Path};

    pub fn file_system_of(folder: &Path) -> FileSystem {
        const TMPFS: rustix::fs::FsWord = 0x0102_1994;
        const EXT4: rustix::fs::FsWord = 0xef53;
        const XFS: rustix::fs::FsWord = 0x5846_5342;
        match rustix::fs::statfs(folder).map(|found| found.f_type) {
            Ok(TMPFS) => FileSystem::Memory,
            Ok(EXT4 | XFS) => FileSystem::ParallelDirectWrites,
            _ => FileSystem::Other,
        }
    }

    /// Lowers the priority of this thread, and of those that it starts.
    pub fn lower_thread_priority(steps: i32) {
        let _ = rustix::process::nice(steps);
    }

    /// By default the kernel may end each of this thread's sleeps 50 µs late.
    pub fn sharpen_thread_timers() {
        let _ = rustix::thread::set_current_timer_slack(std::num::NonZeroU64::new(1_000));
    }

    /// Says whether the file system allows it. If so, writes must be of whole blocks.
    ///
    /// Unless io_uring is told that a file `never_blocks`, it hands each write on tmpfs to a kernel thread.
    pub fn bypass_page_cache(file: &File, never_blocks: bool) -> bool {
        use rustix::fs::OFlags;
        let flags = if never_blocks { OFlags::DIRECT | OFlags::NONBLOCK } else { OFlags::DIRECT };
        rustix::fs::fcntl_setfl(file, flags).is_ok()
    }

    /// Has the system bring these bytes into its cache, and does not wait for them.
    pub fn read_ahead(file: &File, extent: std::ops::Range<u64>) {
        let length = std::num::NonZeroU64::new(extent.end - extent.start);
        let _ = rustix::fs::fadvise(file, extent.start, length, rustix::fs::Advice::WillNeed);
    }

    /// Makes the next read come from the device.
    pub fn forget_cached_pages(file: &File) {
        let _ = rustix::fs::fadvise(file, 0, None, rustix::fs::Advice::DontNeed);
    }
}

#[cfg(not(target_os = "linux"))]
mod tuning {
    use super::{File, FileSystem, Path};

    pub fn file_system_of(_folder: &Path) -> FileSystem {
        FileSystem::Other
    }

    pub fn lower_thread_priority(_steps: i32) {}

    pub fn sharpen_thread_timers() {}

    pub fn bypass_page_cache(_file: &File, _never_blocks: bool) -> bool {
        false
    }

    pub fn read_ahead(_file: &File, _extent: std::ops::Range<u64>) {}

    pub fn forget_cached_pages(_file: &File) {}
}
