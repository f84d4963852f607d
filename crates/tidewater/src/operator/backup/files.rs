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
use tidewater_protocol::{Capture, ShardId, codec};

use crate::{Error, cluster::Shape};

const FORMAT: u32 = 5;
const MANIFEST: &str = "manifest.json";

#[derive(Serialize, Deserialize)]
pub struct Manifest {
    /// By the command's wall clock. Whatever was acknowledged before is in the backup.
    pub began_micros: u64,
    pub shape: Shape,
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
        blake3::hash(&codec::encode(self)).to_string()
    }

    pub fn write(&self, folder: &Path) -> Result<(), Error> {
        let path = folder.join(MANIFEST);
        let write = || {
            let mut file = File::create_new(&path)?;
            let sealed = Sealed { format: FORMAT, checksum: self.checksum(), backup: self };
            file.write_all(&serde_json::to_vec_pretty(&sealed)?)?;
            file.sync_all()?;
            File::open(folder)?.sync_all()
        };
        write().map_err(Error::file(&path))
    }

    /// Checks every file of the backup.
    pub fn read(folder: &Path) -> Result<Manifest, Error> {
        let path = folder.join(MANIFEST);
        let json = fs::read(&path).map_err(Error::file(&path))?;
        if let Ok(Sealed::<IgnoredAny> { format: found, .. }) = serde_json::from_slice(&json)
            && found != FORMAT
        {
            return Err(Error::OtherBackupFormat { folder: folder.into(), found, expected: FORMAT });
        }
        let sealed = serde_json::from_slice::<Sealed<Manifest>>(&json);
        let sealed = sealed.ok().filter(|it| it.checksum == it.backup.checksum());
        let manifest = sealed.ok_or(Error::DamagedBackup(path))?.backup;
        manifest.shards.iter().try_for_each(|shard| shard.check(folder))?;
        Ok(manifest)
    }
}

impl SavedShard {
    fn check(&self, folder: &Path) -> Result<(), Error> {
        let path = path_of(folder, self.capture.shard);
        let checksum = || Ok(blake3::Hasher::new().update_reader(File::open(&path)?)?.finalize().to_string());
        if checksum().map_err(Error::file(&path))? == self.checksum { Ok(()) } else { Err(Error::DamagedBackup(path)) }
    }

    pub fn each_part(&self, folder: &Path, mut take: impl FnMut(&[u8]) -> Result<(), Error>) -> Result<(), Error> {
        let path = path_of(folder, self.capture.shard);
        let mut file = BufReader::new(File::open(&path).map_err(Error::file(&path))?);
        while let Some(part) = next_part(&mut file).map_err(Error::file(&path))? {
            take(&part)?;
        }
        Ok(())
    }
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
