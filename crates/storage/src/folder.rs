//! The data folder as a whole: who holds it, whose it is, and starting it afresh.

use std::{
    fs::{self, File, TryLockError},
    io,
    path::{Path, PathBuf},
};

use crate::{
    error::{Fault, OpenError},
    sealed_file,
    system::{create_folder, sync_folder, unless_missing},
};

/// Covers every file in the folder, and the protocol's records inside them.
const FORMAT: u32 = 11;

const IDENTITY: &str = "identity";
// Wiping removes these two, so they have names that no folder given by mistake would hold.
const LOG: &str = "flush-log";
const STORE: &str = "settled-store";

/// A locked folder, known to be this node's.
pub struct DataFolder {
    path: PathBuf,
    identity: String,
    lock: File,
}

impl DataFolder {
    pub fn claim(path: &Path, cluster: &str, node: &str) -> Result<DataFolder, OpenError> {
        let failed = |error| OpenError::from_io(path.to_owned(), error);
        let path = std::path::absolute(path).map_err(failed)?;
        let (cluster, node) = (cluster.escape_debug().to_string(), node.escape_debug().to_string());
        let identity = format!("format {FORMAT}\ncluster {cluster}\nnode {node}\n");
        let folder = DataFolder { lock: lock(&path)?, path, identity };
        match sealed_file::read(&folder.path, IDENTITY) {
            Ok(Some(found)) => folder.check_identity(&String::from_utf8_lossy(&found), cluster, node)?,
            Ok(None) => folder.wipe("it has no identity file").map_err(failed)?,
            Err(Fault::Damage(reason)) => folder.wipe(&reason).map_err(failed)?,
            Err(Fault::Disk(error)) => return Err(failed(error)),
        }
        Ok(folder)
    }

    pub fn log(&self) -> PathBuf {
        self.path.join(LOG)
    }

    pub fn store(&self) -> PathBuf {
        self.path.join(STORE)
    }

    /// The log and the store go together, since neither is whole without the other. The identity goes first and
    /// comes back last, so an interrupted wipe is finished by the next start.
    fn wipe(&self, reason: &str) -> io::Result<()> {
        if self.log().exists() || self.store().exists() {
            tracing::warn!(folder = %self.path.display(), reason, "emptying the data folder; the node will catch up");
        }
        unless_missing(fs::remove_file(self.path.join(IDENTITY)))?;
        sync_folder(&self.path)?;
        unless_missing(fs::remove_dir_all(self.log()))?;
        unless_missing(fs::remove_dir_all(self.store()))?;
        sync_folder(&self.path)?;
        sealed_file::replace(&self.path, IDENTITY, self.identity.as_bytes())
    }

    fn check_identity(&self, identity: &str, cluster: String, node: String) -> Result<(), OpenError> {
        let field = |name| identity.lines().find_map(|line| line.strip_prefix(name)).unwrap_or_default().to_owned();
        let folder = self.path.clone();
        let format = field("format ").parse().unwrap_or(0);
        if format != FORMAT {
            Err(OpenError::OtherFormat { folder, found: format, expected: FORMAT })
        } else if field("cluster ") != cluster {
            Err(OpenError::OtherCluster { folder, found: field("cluster "), expected: cluster })
        } else if field("node ") != node {
            Err(OpenError::OtherNode { folder, found: field("node "), expected: node })
        } else {
            Ok(())
        }
    }
}

impl Drop for DataFolder {
    fn drop(&mut self) {
        // Closing alone would leave the lock with a child process that is just being started.
        let _ = self.lock.unlock();
    }
}

/// Locks the folder itself: a lock file could be deleted or copied from under its holder.
fn lock(path: &Path) -> Result<File, OpenError> {
    let failed = |error| OpenError::from_io(path.to_owned(), error);
    create_folder(path).map_err(failed)?;
    let folder = File::open(path).map_err(failed)?;
    match folder.try_lock() {
        Ok(()) => Ok(folder),
        Err(TryLockError::WouldBlock) => Err(OpenError::Locked { folder: path.to_owned() }),
        Err(TryLockError::Error(error)) => Err(failed(error)),
    }
}
