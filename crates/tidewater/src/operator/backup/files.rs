//! A backup's files.
//!
//! ```text
//! manifest.json   the layout and each shard file's checksum, under a checksum of its own; written last
//! N.shard         shard N's parts and then its files' chunks, each after its length in four bytes
//! N-HASH.rows     one of those chunks
//! ```

use std::io;

use serde::{Deserialize, Serialize, de::IgnoredAny};
use tidewater_protocol::{Capture, Part, RuntimeVersion, ShardId, codec};

use super::{
    chunks::{SavedFile, chunks_of},
    location::Location,
    old_formats::{Layers, read_entries},
};
use crate::{Error, cluster::Topology};

const FORMAT: u32 = 15;
/// A backup from this format on is read as it is.
const OLDEST_FORMAT: u32 = 12;
pub const MANIFEST: &str = "manifest.json";
const WRONG_CHECKSUM: &str = "its checksum is wrong";

#[derive(Serialize, Deserialize)]
pub struct Manifest {
    /// By the command's wall clock. Whatever was acknowledged before is in the backup.
    pub began_micros: u64,
    pub shape: Topology,
    pub shards: Vec<SavedShard>,
}

#[derive(Serialize, Deserialize)]
pub struct SavedShard {
    pub capture: Capture,
    /// Of its file and its chunks.
    pub bytes: u64,
    checksum: String,
    /// A bucket has no lock, so two commands that write there at once must not replace each other's files.
    #[serde(default)]
    is_named_by_checksum: bool,
}

#[derive(Serialize, Deserialize)]
struct Sealed<M> {
    format: u32,
    checksum: String,
    backup: M,
}

impl Manifest {
    pub fn checksum(&self) -> String {
        let Manifest { began_micros, shape, shards } = self;
        let shards = Vec::from_iter(shards.iter().map(|shard| (&shard.capture, shard.bytes, &shard.checksum)));
        blake3::hash(&[&codec::encode(began_micros)[..], &shape.frozen_bytes(), &codec::encode(&shards)].concat())
            .to_string()
    }

    pub fn write(&self, location: &Location) -> Result<(), Error> {
        let sealed = Sealed { format: FORMAT, checksum: self.checksum(), backup: self };
        location.commit(MANIFEST, &serde_json::to_vec_pretty(&sealed).expect("it is plain data"))
    }

    /// Anyone can compute the checksums, so they vouch for nothing that the backup says.
    pub fn read(location: &Location) -> Result<Manifest, Error> {
        let json = location.read(MANIFEST)?;
        if let Ok(Sealed::<IgnoredAny> { format: found, .. }) = serde_json::from_slice(&json)
            && !(OLDEST_FORMAT..=FORMAT).contains(&found)
        {
            return Err(Error::OtherBackupFormat { folder: location.path.clone(), found, expected: FORMAT });
        }
        let Sealed::<Manifest> { checksum, backup: manifest, .. } =
            serde_json::from_slice(&json).map_err(|error| location.damaged(MANIFEST, error))?;
        let mut saved: Vec<_> = manifest.shards.iter().map(|shard| shard.capture.shard).collect();
        saved.sort_unstable();
        if manifest.shape.layout.runtime_version > RuntimeVersion::OWN {
            return Err(Error::Refused(
                "this backup is from a later release of Tidewater; restore it with that".into(),
            ));
        } else if checksum != manifest.checksum() {
            return Err(location.damaged(MANIFEST, WRONG_CHECKSUM));
        } else if !manifest.shape.layout.shard_ids().filter(|&shard| shard != ShardId::COORDINATOR).eq(saved) {
            return Err(location.damaged(MANIFEST, "it does not list each shard once"));
        }
        Ok(manifest)
    }
}

enum StoredRows {
    Files(Vec<SavedFile>),
    Layers(Layers),
}

impl SavedShard {
    pub fn name(&self) -> String {
        let number = self.capture.shard.0;
        // The checksum is parsed, so that a forged one cannot make a name that leads elsewhere.
        match blake3::Hash::from_hex(&self.checksum) {
            Ok(checksum) if self.is_named_by_checksum => format!("{number}-{checksum}.shard"),
            _ => format!("{number}.shard"),
        }
    }

    /// Gives the parts in the order in which the leader sent them, and the stored rows before the last. No part comes from a
    /// file whose checksum is wrong.
    pub fn each_part(&self, from: &Location, mut take: impl FnMut(Part) -> Result<(), Error>) -> Result<(), Error> {
        let shard = self.capture.shard;
        match self.read_file(from, &mut take)? {
            StoredRows::Files(files) => chunks_of(&files).try_for_each(|chunk| {
                let pieces = codec::decode(&chunk.read(shard, from)?);
                take(Part::Pieces(pieces.map_err(|error| from.damaged(&chunk.name(shard), error))?))
            })?,
            StoredRows::Layers(layers) => {
                layers.each_batch(|chunk| read_entries(chunk, shard, from), |rows| take(Part::Stored(rows)))?
            }
        }
        take(Part::End)
    }

    /// A backup of an earlier format has none.
    pub fn files(&self, from: &Location) -> Result<Vec<SavedFile>, Error> {
        Ok(if let StoredRows::Files(files) = self.read_file(from, |_| Ok(()))? { files } else { vec![] })
    }

    fn read_file(&self, from: &Location, mut take: impl FnMut(Part) -> Result<(), Error>) -> Result<StoredRows, Error> {
        let (name, mut has_files) = (self.name(), false);
        let contents = from.read(&name)?;
        if blake3::hash(&contents).to_string() != self.checksum {
            return Err(from.damaged(&name, WRONG_CHECKSUM));
        }
        let mut file = &contents[..];
        let mut next = || next_frame(&mut file).map_err(from.failed(&name));
        while let Some(part) = next()? {
            match codec::decode(part).map_err(|error| Error::Restore(error.into()))? {
                Part::End => {
                    let stored = match next()? {
                        rest if has_files => codec::decode(rest.unwrap_or_default()).map(StoredRows::Files),
                        rest => rest.map_or(Ok(Layers::default()), codec::decode).map(StoredRows::Layers),
                    };
                    return stored.map_err(|error| from.damaged(&name, error));
                }
                Part::Files(_) => has_files = true,
                part => take(part)?,
            }
        }
        Err(from.damaged(&name, "it lacks its last part"))
    }
}

fn next_frame<'a>(file: &mut &'a [u8]) -> io::Result<Option<&'a [u8]>> {
    if file.is_empty() {
        return Ok(None);
    }
    let split = |(length, rest): (&[u8; 4], &'a [u8])| rest.split_at_checked(u32::from_le_bytes(*length) as usize);
    let (frame, rest) = file.split_first_chunk().and_then(split).ok_or(io::ErrorKind::UnexpectedEof)?;
    *file = rest;
    Ok(Some(frame))
}

/// A shard's file, as it is put together. It has only what the leader too keeps in memory.
#[derive(Default)]
pub struct ShardFile(Vec<u8>);

impl ShardFile {
    pub fn add(&mut self, frame: &impl Serialize) {
        self.0.extend((codec::size(frame) as u32).to_le_bytes());
        codec::append(frame, &mut self.0);
    }

    pub fn write(mut self, capture: Capture, files: &[SavedFile], to: &Location) -> Result<SavedShard, Error> {
        self.add(&Part::End);
        self.add(&files);
        let (bytes, checksum) =
            (self.0.len() as u64 + chunks_of(files).map(|it| it.bytes).sum::<u64>(), blake3::hash(&self.0).to_string());
        let saved = SavedShard { capture, bytes, checksum, is_named_by_checksum: to.folder().is_none() };
        to.write(&saved.name(), &self.0).map(|()| saved)
    }
}
