//! Where a backup's files are kept: in a folder, or in a bucket. They are the same in both.

use std::{
    collections::BTreeSet,
    fs, io,
    path::{Path, PathBuf},
};

use super::bucket::{Bucket, S3Args};
use crate::{Error, cluster::private_file};

pub struct Location {
    /// As the operator wrote it.
    pub path: PathBuf,
    bucket: Option<Bucket>,
}

impl Location {
    pub fn new(path: &Path, s3: &S3Args) -> Result<Location, Error> {
        let bucket = match path.to_str().and_then(|path| path.split_once("://")) {
            Some(("s3", address)) => Bucket::new(address, s3).map(Some),
            Some(_) => Err(io::Error::other("give a folder, or s3://BUCKET/NAME")),
            None => Ok(None),
        };
        Ok(Location { path: path.into(), bucket: bucket.map_err(Error::file(path))? })
    }

    pub fn folder(&self) -> Option<&Path> {
        self.bucket.is_none().then_some(&self.path)
    }

    pub fn list(&self) -> Result<BTreeSet<String>, Error> {
        let in_folder = || fs::read_dir(&self.path)?.map(|it| Ok(it?.file_name().to_string_lossy().into())).collect();
        self.bucket.as_ref().map_or_else(in_folder, Bucket::list).map_err(Error::file(&self.path))
    }

    pub fn read(&self, name: &str) -> Result<Vec<u8>, Error> {
        let path = self.path.join(name);
        if let Some(bucket) = &self.bucket {
            return bucket.get(name).map_err(Error::file(&path));
        }
        // A link could lead to any file that the operator can read, and a pipe or a device may never end.
        if !fs::symlink_metadata(&path).map_err(Error::file(&path))?.is_file() {
            return Err(self.damaged(name, "it is a link, or otherwise not a plain file"));
        }
        fs::read(&path).map_err(Error::file(&path))
    }

    /// Atomic and durable.
    pub fn write(&self, name: &str, contents: &[u8]) -> Result<(), Error> {
        match &self.bucket {
            Some(bucket) => bucket.put(name, contents).map_err(self.failed(name)),
            None => private_file::replace(&self.path, name, contents),
        }
    }

    /// Writes the file that makes the others count. Of two commands only one succeeds, if a folder's writer has locked it.
    pub fn commit(&self, name: &str, contents: &[u8]) -> Result<(), Error> {
        if let Some(bucket) = &self.bucket {
            return bucket.put_new(name, contents).map_err(self.failed(name));
        }
        private_file::sync_path(&self.path).map_err(Error::file(&self.path))?;
        self.write(name, contents)
    }

    /// Gives this location a file of `source`, by a copy within the server, or by a hard link if it `may_link`. Says whether
    /// that could be done.
    pub fn share(&self, source: &Location, name: &str, may_link: bool) -> bool {
        match (&self.bucket, &source.bucket) {
            (Some(own), Some(source)) => own.copy_from(source, name).is_ok(),
            (None, None) => may_link && fs::hard_link(source.path.join(name), self.path.join(name)).is_ok(),
            _ => false,
        }
    }

    pub fn remove(&self, name: &str) -> Result<(), Error> {
        let in_folder = || fs::remove_file(self.path.join(name));
        self.bucket.as_ref().map_or_else(in_folder, |bucket| bucket.delete(name)).map_err(self.failed(name))
    }

    pub fn failed(&self, name: &str) -> impl FnOnce(io::Error) -> Error {
        move |reason| Error::File { path: self.path.join(name), reason }
    }

    pub fn damaged(&self, name: &str, problem: impl ToString) -> Error {
        Error::DamagedBackup { path: self.path.join(name), problem: problem.to_string() }
    }
}

/// Disks and file systems report damage by refusing to read.
pub fn is_unreadable(reason: &io::Error) -> bool {
    use io::ErrorKind::{NotADirectory, NotFound, PermissionDenied};
    reason.raw_os_error().is_some() && !matches!(reason.kind(), NotFound | NotADirectory | PermissionDenied)
}

/// `None`, with a warning, for a file that is missing or damaged. A new backup can do without any file of an earlier one.
pub fn if_sound<T>(read: Result<T, Error>) -> Result<Option<T>, Error> {
    let path = match read {
        Err(Error::DamagedBackup { path, .. }) => path,
        Err(Error::File { path, reason }) if reason.kind() == io::ErrorKind::NotFound || is_unreadable(&reason) => path,
        other => return other.map(Some),
    };
    eprintln!("warning: {} is missing or damaged, so its rows are copied again", path.display());
    Ok(None)
}
