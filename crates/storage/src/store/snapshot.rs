//! A shard's whole saved state at one moment, and the manifest that names it on disk.

use std::{
    fs, io, iter,
    sync::{Arc, Weak},
};

use bytes::{Bytes, BytesMut};
use itertools::Itertools;
use serde::Deserialize;
use tidewater_protocol::{BlockPacker, RowBlock, RowQuery, ShardId, StoredEntry};

use super::{
    export::NextCheckpoint,
    overlay::Overlay,
    run::{Run, newest_entry},
    screen::Screens,
    table::{Probe, TableFolder, TableName},
};
use crate::{error::Fault, sealed_file, system::numbered_entries};

pub const MANIFEST: &str = "manifest";
/// The entries of a view share allocations of this size.
const SHARED_BYTES: usize = 2 << 10;

#[derive(Default)]
pub struct Snapshot {
    pub head: Option<Bytes>,
    /// Oldest first. A newer run's entry hides an older one's.
    pub runs: Vec<Arc<Run>>,
    pub next_checkpoint: NextCheckpoint,
    /// The run of the checkpoint that gave it its head, if that changed any row. It is not known after a start or an install.
    pub increment: Option<Vec<Weak<Run>>>,
    screens: Screens,
}

#[derive(Deserialize)]
struct Manifest {
    /// Operators move these folders by hand.
    shard: ShardId,
    head: Option<Bytes>,
    runs: Vec<Vec<TableName>>,
}

impl Snapshot {
    pub fn new(head: Option<Bytes>, runs: Vec<Arc<Run>>, next_checkpoint: NextCheckpoint) -> Snapshot {
        Snapshot { head, runs, next_checkpoint, increment: None, screens: Screens::default() }
    }

    pub fn bytes(&self) -> u64 {
        self.runs.iter().map(|run| run.bytes()).sum()
    }

    /// Also removes the tables that a crash left unlisted: those of a half-made checkpoint, merge or install.
    pub fn load(folder: &TableFolder) -> Result<Snapshot, Fault> {
        let manifest: Manifest = match sealed_file::read(&folder.path, MANIFEST)? {
            Some(content) => postcard::from_bytes(&content)?,
            None => return Err(Fault::Disk(io::Error::new(io::ErrorKind::NotFound, "it has no manifest"))),
        };
        if manifest.shard != folder.shard {
            return Err(Fault::Damage(format!("{} holds shard {}", folder.path.display(), manifest.shard.0)));
        }
        let runs = manifest.runs.iter().map(|names| Run::open(folder, names).map(Arc::new)).try_collect()?;
        for id in numbered_entries(&folder.path)? {
            if !manifest.runs.iter().flatten().any(|name| name.id == id) {
                fs::remove_file(folder.path_of(id))?;
            }
        }
        Ok(Snapshot::new(manifest.head, runs, NextCheckpoint::default()))
    }

    /// The one step that changes what a restart finds, so rows and head change together.
    pub fn save(&self, shard: ShardId, folder: &std::path::Path) -> Result<(), Fault> {
        // These parts make a `Manifest`. Encoding one would take three times the head's size, which can be a tenth of the memory.
        let before = postcard::to_stdvec(&(shard, self.head.as_ref().map(Bytes::len)))?;
        let after = postcard::to_stdvec(&self.runs.iter().map(|run| run.names()).collect_vec())?;
        Ok(sealed_file::replace_by_parts(
            folder,
            MANIFEST,
            &[&before, self.head.as_deref().unwrap_or_default(), &after],
        )?)
    }

    pub fn get(&self, key: &[u8]) -> Result<Option<Bytes>, Fault> {
        self.find(Probe::new(key))
    }

    /// Gives a copy, so that a value that is kept does not keep its whole block.
    pub fn find(&self, probe: Probe) -> Result<Option<Bytes>, Fault> {
        let found = newest_entry(self.screens.pass(&self.runs, probe), probe)?;
        Ok(found.and_then(|found| found.value().map(Bytes::copy_from_slice)))
    }

    fn overlay_from(&self, first: &[u8]) -> Result<Overlay, Fault> {
        Overlay::new(self.runs.iter().map(|run| run.clone().blocks_from(first)), first)
    }

    pub fn row_blocks(&self, query: RowQuery) -> impl Iterator<Item = Result<RowBlock, Fault>> + use<> {
        let mut overlay = Some(self.overlay_from(query.start()));
        let mut packer = BlockPacker::new(query);
        iter::from_fn(move || {
            Some(overlay.take()?.and_then(|mut entries| {
                loop {
                    if let Some(block) = packer.add(entries.next()?.map(|entry| (entry.key, entry.value))) {
                        overlay = block.next.is_some().then_some(Ok(entries));
                        return Ok(block);
                    }
                }
            }))
        })
    }

    pub fn entries_from(
        &self,
        first: &[u8],
    ) -> Result<impl Iterator<Item = Result<StoredEntry, Fault>> + use<>, Fault> {
        let mut overlay = self.overlay_from(first)?;
        let mut buffer = BytesMut::new();
        let mut copy = move |bytes: &[u8]| {
            if buffer.capacity() < bytes.len() {
                buffer = BytesMut::with_capacity(bytes.len().max(SHARED_BYTES));
            }
            buffer.extend_from_slice(bytes);
            buffer.split().freeze()
        };
        Ok(iter::from_fn(move || Some(overlay.next().transpose()?.map(|it| (copy(it.key), it.value.map(&mut copy))))))
    }
}
