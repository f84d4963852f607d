//! How much room a node's disk has, and how much of it the node needs in order to go on.

use std::{
    fs, io,
    path::Path,
    sync::atomic::{AtomicU64, Ordering::Relaxed},
};

use serde::{Deserialize, Serialize};

use crate::{folder::STORE, set_aside::size_of};

const LARGEST_MARGIN: u64 = 1 << 30;

/// The bytes that this process's merges and copies may write. Other processes may share the disk, so each also looks at
/// the free space as it goes.
static PROMISED: AtomicU64 = AtomicU64::new(0);

/// The file system of a node's data folder.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Space {
    /// What is used and what is free together. Blocks that only root may use are left out.
    pub size_bytes: u64,
    pub free_bytes: u64,
    /// What runs need in order to end, and what the largest shard needs in order to be rewritten without its expired rows.
    pub reserve_bytes: u64,
}

impl Space {
    /// The reserve does not count any shard yet.
    pub fn of(folder: &Path) -> io::Result<Space> {
        let found = rustix::fs::statvfs(folder)?;
        let [used, free_bytes] = [found.f_blocks - found.f_bfree, found.f_bavail].map(|it| it * found.f_frsize);
        let size_bytes = used + free_bytes;
        Ok(Space { size_bytes, free_bytes, reserve_bytes: LARGEST_MARGIN.min(size_bytes / 10) })
    }

    /// It lists every table file.
    pub fn bytes_of_largest_shard(data_folder: &Path) -> u64 {
        let shards = fs::read_dir(data_folder.join(STORE)).into_iter().flatten().flatten();
        shards.map(|shard| size_of(&shard.path())).max().unwrap_or(0)
    }

    /// Whether the node should be given no new work.
    pub fn is_short(&self) -> bool {
        self.free_bytes < self.reserve_bytes
    }

    /// How much merges and copies may take. The rest is left for the log and the checkpoints.
    pub(crate) fn usable_bytes(&self) -> u64 {
        // Some file systems report no size.
        if self.size_bytes == 0 { u64::MAX } else { self.free_bytes.saturating_sub(self.reserve_bytes / 4) }
    }

    /// What an operator should be told, if anything. It is the rest of a sentence about the node.
    pub fn warning(&self) -> Option<String> {
        let [free, size, reserve] = [self.free_bytes, self.size_bytes, self.reserve_bytes].map(|bytes| bytes >> 20);
        let state = if self.is_short() { "is short of" } else { "is running out of" };
        (self.free_bytes < (self.size_bytes / 4).max(2 * self.reserve_bytes))
            .then(|| format!("{state} disk space: {free} of {size} MiB are free, and new workflows need {reserve}"))
    }
}

/// Room for a merge's output or a copy of a shard, until this is dropped. One that filled the disk would stop the log too.
pub struct Room(u64);

impl Room {
    pub fn claim(space: Space, bytes: u64) -> Option<Room> {
        let add = |promised: u64| Some(promised + bytes).filter(|&sum| sum <= space.usable_bytes());
        PROMISED.fetch_update(Relaxed, Relaxed, add).ok().map(|_| Room(bytes))
    }
}

impl Drop for Room {
    fn drop(&mut self) {
        PROMISED.fetch_sub(self.0, Relaxed);
    }
}
