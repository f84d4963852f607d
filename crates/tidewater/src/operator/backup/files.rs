//! A backup's folder.
//!
//! ```text
//! manifest.json   the layout and each file's checksum, under a checksum of its own; written last
//! N.shard         shard N's parts, each after its length in four bytes
//! ```

use std::{
    fs::{self, File},
    io::{self, BufRead, BufReader, Read, Write},
    path::{Path, PathBuf},
};

use serde::{Deserialize, Serialize, de::IgnoredAny};
use tidewater_protocol::{Capture, Part, ShardId, codec};

use crate::{
    Error,
    cluster::{Topology, private_file},
};

const FORMAT: u32 = 13;
/// A backup from this format on is read as it is.
const OLDEST_FORMAT: u32 = 12;
const MANIFEST: &str = "manifest.json";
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
    pub bytes: u64,
    checksum: String,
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
        blake3::hash(&[&codec::encode(began_micros)[..], &shape.frozen_bytes(), &codec::encode(shards)].concat())
            .to_string()
    }

    pub fn write(&self, folder: &Path) -> Result<(), Error> {
        let path = folder.join(MANIFEST);
        let write = || {
            let mut file = File::create_new(&path)?;
            let sealed = Sealed { format: FORMAT, checksum: self.checksum(), backup: self };
            file.write_all(&serde_json::to_vec_pretty(&sealed)?)?;
            file.sync_all()?;
            private_file::sync_path(folder)
        };
        write().map_err(Error::file(&path))
    }

    /// Checks every file of the backup. Anyone can compute the checksums, so they vouch for nothing that it says.
    pub fn read(folder: &Path) -> Result<Manifest, Error> {
        let path = folder.join(MANIFEST);
        let mut json = vec![];
        open(&path)?.read_to_end(&mut json).map_err(Error::file(&path))?;
        if let Ok(Sealed::<IgnoredAny> { format: found, .. }) = serde_json::from_slice(&json)
            && !(OLDEST_FORMAT..=FORMAT).contains(&found)
        {
            return Err(Error::OtherBackupFormat { folder: folder.into(), found, expected: FORMAT });
        }
        let Sealed::<Manifest> { checksum, backup: manifest, .. } =
            serde_json::from_slice(&json).map_err(|error| damaged(&path, error))?;
        let mut saved: Vec<_> = manifest.shards.iter().map(|shard| shard.capture.shard).collect();
        saved.sort_unstable();
        if checksum != manifest.checksum() {
            return Err(damaged(&path, WRONG_CHECKSUM));
        } else if !manifest.shape.layout.shard_ids().filter(|&shard| shard != ShardId::COORDINATOR).eq(saved) {
            return Err(damaged(&path, "it does not list each shard once"));
        }
        manifest.shards.iter().try_for_each(|shard| shard.check(folder))?;
        Ok(manifest)
    }
}

impl SavedShard {
    fn check(&self, folder: &Path) -> Result<(), Error> {
        let path = path_of(folder, self.capture.shard);
        let checksum = blake3::Hasher::new().update_reader(open(&path)?).map_err(Error::file(&path))?.finalize();
        if checksum.to_string() == self.checksum { Ok(()) } else { Err(damaged(&path, WRONG_CHECKSUM)) }
    }

    pub fn each_part(&self, folder: &Path, mut take: impl FnMut(&[u8]) -> Result<(), Error>) -> Result<(), Error> {
        let path = path_of(folder, self.capture.shard);
        let (mut file, end) = (BufReader::new(open(&path)?), codec::encode(&Part::End));
        while let Some(part) = next_part(&mut file).map_err(Error::file(&path))? {
            take(&part)?;
            if part == end {
                return Ok(());
            }
        }
        Err(damaged(&path, "it lacks its last part"))
    }
}

/// A link could lead to any file that the operator can read, and a pipe or a device may never end.
fn open(path: &Path) -> Result<File, Error> {
    if !fs::symlink_metadata(path).map_err(Error::file(path))?.is_file() {
        return Err(damaged(path, "it is a link, or otherwise not a plain file"));
    }
    File::open(path).map_err(Error::file(path))
}

fn damaged(path: &Path, problem: impl ToString) -> Error {
    Error::DamagedBackup { path: path.into(), problem: problem.to_string() }
}

fn next_part(file: &mut BufReader<File>) -> io::Result<Option<Vec<u8>>> {
    if file.fill_buf()?.is_empty() {
        return Ok(None);
    }
    let mut length = [0; 4];
    file.read_exact(&mut length)?;
    let mut part = vec![0; u32::from_le_bytes(length) as usize];
    file.read_exact(&mut part).map(|()| Some(part))
}

pub struct ShardWriter {
    capture: Capture,
    path: PathBuf,
    file: File,
    hasher: blake3::Hasher,
}

impl ShardWriter {
    pub fn create(folder: &Path, capture: Capture) -> Result<ShardWriter, Error> {
        let path = path_of(folder, capture.shard);
        let file = File::create_new(&path).map_err(Error::file(&path))?;
        Ok(ShardWriter { capture, path, file, hasher: blake3::Hasher::new() })
    }

    pub fn shard(&self) -> ShardId {
        self.capture.shard
    }

    pub fn add(&mut self, part: &[u8]) -> Result<(), Error> {
        let framed = [&(part.len() as u32).to_le_bytes(), part].concat();
        self.hasher.update(&framed);
        self.file.write_all(&framed).map_err(Error::file(&self.path))
    }

    pub fn finish(self) -> Result<SavedShard, Error> {
        self.file.sync_all().map_err(Error::file(&self.path))?;
        let (bytes, checksum) = (self.hasher.count(), self.hasher.finalize().to_string());
        Ok(SavedShard { capture: self.capture, bytes, checksum })
    }
}

fn path_of(folder: &Path, shard: ShardId) -> PathBuf {
    folder.join(format!("{}.shard", shard.0))
}
