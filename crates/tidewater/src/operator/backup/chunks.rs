//! A backup's copy of one of the store's files. It is cut into chunks, which are named by their checksums.

use serde::{Deserialize, Serialize};
use tidewater_protocol::{FileName, ShardId};

use super::location::Location;
use crate::Error;

/// A chunk ends once it has this much. It is the most that an interrupted command writes again.
pub const CHUNK_BYTES: usize = 2 << 20;

/// A list of the file's pieces.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Chunk {
    checksum: [u8; 32],
    pub bytes: u64,
}

pub type SavedFile = (FileName, Vec<Chunk>);

impl Chunk {
    pub fn of(contents: &[u8]) -> Chunk {
        Chunk { checksum: blake3::hash(contents).into(), bytes: contents.len() as u64 }
    }

    pub fn name(&self, shard: ShardId) -> String {
        format!("{}-{}.rows", shard.0, hex::encode(self.checksum))
    }

    pub fn read(&self, shard: ShardId, location: &Location) -> Result<Vec<u8>, Error> {
        let name = self.name(shard);
        let contents = location.read(&name)?;
        if blake3::hash(&contents) != self.checksum {
            return Err(location.damaged(&name, "its checksum is wrong"));
        }
        Ok(contents)
    }
}

pub fn chunks_of(files: &[SavedFile]) -> impl Iterator<Item = &Chunk> {
    files.iter().flat_map(|(_, chunks)| chunks)
}
