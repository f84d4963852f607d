//! Reading checked pieces of a table's file.

use std::{
    fs::File,
    io::ErrorKind,
    ops::Range,
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
};

use super::{
    compression::unpack,
    format::{CHECKSUM_BYTES, Tail, checksum},
};
use crate::{error::Fault, reading::read_saved, system::read_ahead};

/// How far a read may go.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Source {
    PageCache,
    Disk,
}

pub struct TableFile {
    file: File,
    pub path: PathBuf,
}

impl TableFile {
    pub fn open(path: &Path) -> Result<TableFile, Fault> {
        Ok(TableFile { file: read_saved(path, || File::open(path))?, path: path.into() })
    }

    pub fn tail(&self) -> Result<Tail, Fault> {
        read_saved(&self.path, || Tail::read(&self.file))
    }

    /// Unchecked.
    pub fn read(&self, extent: Range<u64>, source: Source) -> Result<Vec<u8>, Fault> {
        let mut bytes = vec![0; (extent.end - extent.start) as usize];
        match (source == Source::PageCache).then(|| read_cached(&self.file, &mut bytes, extent.start)).flatten() {
            Some(length) if length == bytes.len() => {}
            Some(_) => return Err(Fault::Disk(ErrorKind::WouldBlock.into())),
            None => read_saved(&self.path, || self.file.read_exact_at(&mut bytes, extent.start))?,
        }
        Ok(bytes)
    }

    pub fn read_piece(&self, extent: Range<u64>, source: Source) -> Result<Vec<u8>, Fault> {
        let mut piece = self.read(extent.clone(), source)?;
        piece.truncate(self.check(&piece, extent.start)?.len());
        Ok(piece)
    }

    /// The pieces between these offsets as they are stored, once each has passed its checksum.
    pub fn read_pieces(&self, bounds: &[u64]) -> Result<Vec<u8>, Fault> {
        let bytes = self.read(bounds[0]..bounds[bounds.len() - 1], Source::Disk)?;
        for &[start, end] in bounds.array_windows() {
            self.check(&bytes[(start - bounds[0]) as usize..(end - bounds[0]) as usize], start)?;
        }
        Ok(bytes)
    }

    pub fn read_ahead(&self, extent: Range<u64>) {
        read_ahead(&self.file, extent);
    }

    /// The piece that was read at this offset, without its checksum.
    pub fn check<'a>(&self, piece: &'a [u8], offset: u64) -> Result<&'a [u8], Fault> {
        match piece.split_last_chunk::<CHECKSUM_BYTES>() {
            Some((content, &found)) if u64::from_le_bytes(found) == checksum(content, offset) => Ok(content),
            _ => Err(Fault::Damage(format!("{} fails its checksum at byte {offset}", self.path.display()))),
        }
    }

    /// The entries of a block that has been checked.
    pub fn unpack(&self, block: Vec<u8>) -> Result<Vec<u8>, Fault> {
        unpack(block).ok_or_else(|| Fault::Damage(format!("{} has a block of an unknown kind", self.path.display())))
    }
}

/// Reads as many bytes as the page cache has. `None` if the system cannot tell, or if an ordinary read should find the error.
#[cfg(target_os = "linux")]
fn read_cached(file: &File, bytes: &mut [u8], offset: u64) -> Option<usize> {
    use rustix::io::{Errno, ReadWriteFlags, preadv2};
    match preadv2(file, &mut [std::io::IoSliceMut::new(bytes)], offset, ReadWriteFlags::NOWAIT) {
        Err(Errno::AGAIN) => Some(0),
        read => read.ok(),
    }
}

#[cfg(not(target_os = "linux"))]
fn read_cached(_: &File, _: &mut [u8], _: u64) -> Option<usize> {
    None
}
