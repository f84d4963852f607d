//! What can go wrong with a data folder, sorted by what the host should do about it.

use std::{io, path::PathBuf, sync::Arc};

use rustix::io::Errno;

#[derive(Debug, thiserror::Error)]
pub enum OpenError {
    #[error("another running node holds {folder}: stop it, or give this node a folder of its own")]
    Locked { folder: PathBuf },
    #[error("{folder} belongs to cluster {found:?}, not {expected:?}: give this node its own folder, or an empty one")]
    OtherCluster { folder: PathBuf, found: String, expected: String },
    #[error("{folder} belongs to node {found:?}, not {expected:?}: give this node its own folder, or an empty one")]
    OtherNode { folder: PathBuf, found: String, expected: String },
    #[error(
        "{folder} is in format {found} and this build reads format {expected}: run the build that wrote it. \
         Or, if the other nodes already run this build, give this one an empty folder and let it catch up"
    )]
    OtherFormat { folder: PathBuf, found: u32, expected: u32 },
    #[error(
        "{folder}/identity has been edited, so it is not known whose data this is: undo the edit, or give this node an \
         empty folder and let it catch up"
    )]
    EditedIdentity { folder: PathBuf },
    #[error(
        "the data that this node ran on is no longer in {folder}: put it back, and the node goes on. If it is lost for \
         good, start the node's process anew, and it will catch up"
    )]
    Gone { folder: PathBuf },
    #[error("{folder} cannot be a data folder ({source}): check the path and its permissions")]
    Unusable { folder: PathBuf, source: io::Error },
    #[error("the disk under {folder} is failing ({source}): free some space or repair it, and the node can go on")]
    Disk { folder: PathBuf, source: io::Error },
}

impl OpenError {
    /// Whether the same call may succeed later. If not, an operator must change the node's settings.
    pub fn is_retryable(&self) -> bool {
        matches!(self, OpenError::Disk { .. } | OpenError::Gone { .. })
    }

    pub(crate) fn from_io(folder: PathBuf, source: io::Error) -> OpenError {
        use io::ErrorKind::{AlreadyExists, InvalidFilename, NotADirectory, PermissionDenied};
        match source.kind() {
            AlreadyExists | InvalidFilename | NotADirectory | PermissionDenied => {
                OpenError::Unusable { folder, source }
            }
            _ => OpenError::Disk { folder, source },
        }
    }
}

/// After one of these, nothing is known about unanswered writes. Drop the [`Disk`](crate::Disk) and open it again.
#[derive(Clone, Debug, thiserror::Error)]
pub enum DiskError {
    #[error("writing the log failed: {0}")]
    Log(Arc<io::Error>),
    #[error("the settled store's disk failed: {0}")]
    Store(Arc<io::Error>),
}

impl DiskError {
    pub(crate) fn log(error: io::Error) -> DiskError {
        DiskError::Log(Arc::new(error))
    }
}

/// Why stored bytes could not be had or kept: the disk refused, or what it gave back is wrong.
#[derive(Debug, thiserror::Error)]
pub enum Fault {
    #[error(transparent)]
    Disk(io::Error),
    #[error("{0}")]
    Damage(String),
}

impl Fault {
    /// For an error in reading a saved file. Disks and file systems report rot by refusing to read it.
    pub fn of_read(error: impl Into<Fault>) -> Fault {
        match error.into() {
            Fault::Disk(error) if is_corruption(&error) => Fault::Damage(format!("a file cannot be read: {error}")),
            other => other,
        }
    }

    /// That alone says nothing of the saved bytes: their whole folder may be away.
    pub fn is_not_found(&self) -> bool {
        matches!(self, Fault::Disk(error) if error.kind() == io::ErrorKind::NotFound)
    }
}

/// Whether a disk or a file system refuses to read a file because it is damaged.
pub fn is_corruption(error: &io::Error) -> bool {
    match Errno::from_io_error(error) {
        Some(Errno::IO | Errno::BADMSG) => true,
        #[cfg(target_os = "linux")]
        Some(Errno::UCLEAN) => true,
        _ => false,
    }
}

impl From<io::Error> for Fault {
    fn from(error: io::Error) -> Fault {
        // Errors that the system did not raise come from parsing, such as reading past a file's end.
        if error.raw_os_error().is_none() && error.kind() != io::ErrorKind::NotFound {
            Fault::Damage(error.to_string())
        } else {
            Fault::Disk(error)
        }
    }
}

impl From<lsm_tree::Error> for Fault {
    fn from(error: lsm_tree::Error) -> Fault {
        match error {
            lsm_tree::Error::Io(error) => error.into(),
            other => Fault::Damage(other.to_string()),
        }
    }
}

impl From<postcard::Error> for Fault {
    fn from(error: postcard::Error) -> Fault {
        Fault::Damage(error.to_string())
    }
}
