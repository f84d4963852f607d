//! Telling a file that cannot be read from storage that is failing as a whole.
//!
//! Both give `EIO`. The first is damage, and costs the replica its data. The second may pass, and on shared storage it
//! strikes all of a shard's replicas at once, so the node only steps down.

use std::{
    fs::{self, File},
    io,
    os::unix::fs::FileExt,
    path::Path,
};

use rustix::io::Errno;

use crate::{error::Fault, system::forget_cached_pages};

/// Reads from the saved file at this path.
pub fn read_saved<T, E: Into<Fault>>(path: &Path, read: impl FnMut() -> Result<T, E>) -> Result<T, Fault> {
    read_or_probe(read, || probe(&path.with_file_name("probe")))
}

fn read_or_probe<T, E: Into<Fault>>(
    mut read: impl FnMut() -> Result<T, E>,
    probe: impl FnOnce() -> io::Result<()>,
) -> Result<T, Fault> {
    match read().map_err(Into::into) {
        Err(Fault::Disk(error)) if Errno::from_io_error(&error) == Some(Errno::IO) => match probe() {
            Err(other) if matches!(Errno::from_io_error(&other), Some(Errno::IO | Errno::ROFS)) => {
                Err(Fault::Disk(error))
            }
            _ => read().map_err(Fault::of_read),
        },
        first => first.map_err(Fault::of_read),
    }
}

/// Writes a new file, and reads it back from the disk.
fn probe(path: &Path) -> io::Result<()> {
    let mut page = [1; 4096];
    let file = File::options().read(true).write(true).create(true).truncate(false).open(path)?;
    _ = fs::remove_file(path);
    file.write_all_at(&page, 0)?;
    file.sync_data()?;
    forget_cached_pages(&file);
    file.read_exact_at(&mut page, 0)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn failing(mut times: usize) -> impl FnMut() -> io::Result<()> {
        move || {
            times.checked_sub(1).map_or(Ok(()), |left| {
                times = left;
                Err(Errno::IO.into())
            })
        }
    }

    #[test]
    fn only_a_file_that_stays_unreadable_on_working_storage_is_damaged() {
        let folder = tempfile::tempdir().unwrap();
        let table = folder.path().join("1");
        assert!(matches!(read_saved(&table, failing(1)), Ok(())));
        assert!(matches!(read_saved(&table, failing(usize::MAX)), Err(Fault::Damage(_))));
        assert!(matches!(read_or_probe(failing(usize::MAX), failing(usize::MAX)), Err(Fault::Disk(_))));
        assert_eq!(fs::read_dir(folder.path()).unwrap().count(), 0);
    }
}
