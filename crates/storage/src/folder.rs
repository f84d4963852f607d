//! The data folder as a whole: who holds it, whose it is, and whether it is still there.

use std::{
    fs::{self, File, TryLockError},
    io,
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
    sync::Arc,
};

use crate::{
    DiskConfig,
    error::OpenError,
    flush::mark,
    sealed_file::{self, SEAL_BYTES, seal},
    set_aside::SetAsideFolder,
    slow_syncs::SyncDelay,
    system::{create_folder, create_subfolder, numbered_entries, sync_folder},
};

/// Covers every file in the folder, and the protocol's records inside them.
const FORMAT: u32 = 15;
/// A folder from this format on is read as it is. Opening it stamps it with [`FORMAT`], before any record is written
/// that the earlier build could not read.
const OLDEST_FORMAT: u32 = 13;

pub const IDENTITY: &str = "identity";
// These two may be moved, so they have names that no folder given by mistake would hold.
const LOG: &str = "flush-log";
pub const STORE: &str = "settled-store";
const SET_ASIDE: &str = "set-aside";

/// A locked folder, known to be this node's.
pub struct DataFolder {
    path: PathBuf,
    /// The identity file's lines that follow the format.
    owner: String,
    lock: File,
    pub set_aside: SetAsideFolder,
    pub delay: Arc<SyncDelay>,
}

impl DataFolder {
    /// Unless it `may_be_new`, a folder that is missing or empty is taken to be away, and is left so.
    pub fn claim(config: &DiskConfig, may_be_new: bool) -> Result<DataFolder, OpenError> {
        let DiskConfig { folder: path, cluster, node, .. } = config;
        let failed = |error| OpenError::from_io(path.to_owned(), error);
        let path = std::path::absolute(path).map_err(failed)?;
        if may_be_new {
            create_folder(&path).map_err(failed)?;
        } else if ![IDENTITY, LOG].iter().any(|name| path.join(name).exists()) {
            return Err(OpenError::Gone { folder: path });
        }
        let (cluster, node) = (cluster.escape_debug().to_string(), node.escape_debug().to_string());
        let owner = format!("cluster {cluster}\nnode {node}\n");
        let set_aside = SetAsideFolder::at(path.join(SET_ASIDE));
        let delay = SyncDelay::new(config.flush_delay);
        let folder = DataFolder { lock: lock(&path)?, path, owner, set_aside, delay };
        let found = match fs::read(folder.path.join(IDENTITY)) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Vec::new(),
            other => other.map_err(failed)?,
        };
        let (text, found_seal) = found.split_at(found.len().saturating_sub(SEAL_BYTES));
        if found_seal == seal(text).as_bytes() {
            folder.check_identity(&String::from_utf8_lossy(text), cluster, node)?;
            if text != folder.identity(FORMAT).as_bytes() {
                folder.write_identity().map_err(failed)?;
            }
            // A killed process may have renamed the file and not synced the folder.
            sync_folder(&folder.path).map_err(failed)?;
        } else if folder.is_known_by(&found) {
            tracing::warn!(folder = %folder.path.display(), "the identity file fails its checksum, and is written anew");
            folder.write_identity().map_err(failed)?;
        } else if is_well_formed(&found) {
            return Err(OpenError::EditedIdentity { folder: folder.path.clone() });
        } else {
            has_data(&folder.path).and_then(|had_identity| folder.begin(had_identity)).map_err(failed)?;
        }
        folder.set_aside.measure();
        Ok(folder)
    }

    pub fn log(&self) -> PathBuf {
        self.path.join(LOG)
    }

    pub fn store(&self) -> PathBuf {
        self.path.join(STORE)
    }

    /// Files are reached by their paths. So before one is changed, or taken for lost, the path must still lead here.
    pub fn check_in_place(&self) -> io::Result<()> {
        let held = self.lock.metadata()?;
        match fs::metadata(&self.path) {
            Ok(found) if (found.dev(), found.ino()) == (held.dev(), held.ino()) => Ok(()),
            Err(error) if error.kind() != io::ErrorKind::NotFound => Err(error),
            _ => Err(io::Error::other(format!("{} has been moved, unmounted or removed", self.path.display()))),
        }
    }

    /// Half of the checksum is proof enough of whose a damaged identity was, and of its format.
    fn is_known_by(&self, found: &[u8]) -> bool {
        (OLDEST_FORMAT..=FORMAT).map(|format| seal(self.identity(format).as_bytes())).any(|seal| {
            seal.as_bytes().chunks_exact(SEAL_BYTES / 2).any(|half| found.windows(half.len()).any(|it| it == half))
        })
    }

    fn identity(&self, format: u32) -> String {
        format!("format {format}\n{}", self.owner)
    }

    /// Data with no identity may be anyone's, so it is set aside. It may also have been ours, so the new log is marked.
    ///
    /// The identity comes last, so that the next start finishes whatever is interrupted.
    fn begin(&self, had_identity: bool) -> io::Result<()> {
        self.check_in_place()?;
        for name in [LOG, STORE] {
            let part = self.path.join(name);
            if part.try_exists()? && !numbered_entries(&part)?.is_empty() {
                self.set_aside.take(
                    &part,
                    name,
                    "the identity file is missing or damaged, so this may be another's data",
                )?;
            }
        }
        self.set_aside.measure();
        create_subfolder(&self.log())?;
        mark::write(&self.log(), (had_identity || self.set_aside.summary().is_some()).then_some(0))?;
        self.write_identity()
    }

    /// For a log with a file that can be neither copied nor removed. A crash part way leaves a log with no mark, which
    /// counts as damaged too.
    pub fn replace_log(&self, why: &str) -> io::Result<()> {
        self.check_in_place()?;
        self.set_aside.take(&self.log(), LOG, why)?;
        create_subfolder(&self.log())?;
        mark::write(&self.log(), Some(0))
    }

    fn write_identity(&self) -> io::Result<()> {
        sealed_file::replace(&self.path, IDENTITY, self.identity(FORMAT).as_bytes())
    }

    fn check_identity(&self, identity: &str, cluster: String, node: String) -> Result<(), OpenError> {
        let field = |name| identity.lines().find_map(|line| line.strip_prefix(name)).unwrap_or_default().to_owned();
        let folder = self.path.clone();
        let format = field("format ").parse().unwrap_or(0);
        if !(OLDEST_FORMAT..=FORMAT).contains(&format) {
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

/// Whether a node has ever opened this folder, as far as it shows.
pub fn has_data(folder: &Path) -> io::Result<bool> {
    folder.join(IDENTITY).try_exists()
}

/// Whether the folder is stamped with this cluster's id. One that cannot be read is not.
pub fn belongs_to(folder: &Path, cluster: &str) -> bool {
    let line = format!("cluster {}", cluster.escape_debug());
    fs::read_to_string(folder.join(IDENTITY)).is_ok_and(|identity| identity.lines().any(|it| it == line))
}

/// For a folder that is known to have had data. If it has none now, it opens as a damaged one and not as a new one, so
/// that three such do not found a cluster.
pub fn take_for_lost_if_empty(folder: &Path) -> io::Result<()> {
    if has_data(folder)? {
        return Ok(());
    }
    tracing::error!(folder = %folder.display(), "this node's data is missing, and it counts as a bad disk. Check the mounts");
    create_folder(folder)?;
    // Any identity that cannot be recognised has that effect, even an empty one, which is what a crash may leave of
    // this. It need not be durable, since each start asks again.
    fs::write(folder.join(IDENTITY), "lost\n")
}

/// Rot does not leave a file looking like this.
fn is_well_formed(identity: &[u8]) -> bool {
    let lines: Vec<&str> = str::from_utf8(identity).unwrap_or_default().lines().collect();
    let is_seal = |line: &str| line.len() == SEAL_BYTES - 1 && line.bytes().all(|it| it.is_ascii_hexdigit());
    matches!(lines[..], [format, _, _, seal] if format.starts_with("format ") && is_seal(seal))
}

/// Locks the folder itself: a lock file could be deleted or copied from under its holder.
fn lock(path: &Path) -> Result<File, OpenError> {
    let failed = |error| OpenError::from_io(path.to_owned(), error);
    let folder = File::open(path).map_err(failed)?;
    match folder.try_lock() {
        Ok(()) => Ok(folder),
        Err(TryLockError::WouldBlock) => Err(OpenError::Locked { folder: path.to_owned() }),
        Err(TryLockError::Error(error)) => Err(failed(error)),
    }
}
