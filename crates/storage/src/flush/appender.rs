//! Adding bytes to a segment in whole blocks, so that they can go around the page cache.
//!
//! Direct writes take less CPU, and a sync that follows one has no pages to find, lock or wait for. The last block is
//! seldom full, so it is kept here and written again with what follows it, just as the page cache would do.

use std::{fs::File, io, os::unix::fs::FileExt};

/// What direct writes must be aligned to, on any common device.
const BLOCK_BYTES: usize = 4096;
/// Also the largest write, so that a long one does not hold up others on the same device.
const BUFFER_BYTES: usize = 256 << 10;

/// Fills a file from its start. Bytes after the end, up to the end of their block, become zeros.
pub struct Appender {
    file: File,
    /// Has a block to spare, so that an aligned buffer lies somewhere in it.
    memory: Box<[u8]>,
    /// Where in the file the buffer belongs.
    start: u64,
    filled: usize,
}

impl Appender {
    pub fn new(file: File) -> Appender {
        Appender { file, memory: vec![0; BUFFER_BYTES + BLOCK_BYTES].into(), start: 0, filled: 0 }
    }

    pub fn end(&self) -> u64 {
        self.start + self.filled as u64
    }

    pub fn append(&mut self, mut bytes: &[u8]) -> io::Result<()> {
        while !bytes.is_empty() {
            if self.filled == BUFFER_BYTES {
                self.write_out()?;
            }
            let (piece, rest) = bytes.split_at(bytes.len().min(BUFFER_BYTES - self.filled));
            aligned(&mut self.memory)[self.filled..][..piece.len()].copy_from_slice(piece);
            self.filled += piece.len();
            bytes = rest;
        }
        Ok(())
    }

    /// Makes all that was appended durable.
    pub fn sync(&mut self) -> io::Result<()> {
        self.write_out()?;
        self.file.sync_data()
    }

    fn write_out(&mut self) -> io::Result<()> {
        let blocks = &mut aligned(&mut self.memory)[..self.filled.next_multiple_of(BLOCK_BYTES)];
        blocks[self.filled..].fill(0);
        self.file.write_all_at(blocks, self.start)?;
        let in_full_blocks = self.filled - self.filled % BLOCK_BYTES;
        blocks.copy_within(in_full_blocks..self.filled, 0);
        self.start += in_full_blocks as u64;
        self.filled -= in_full_blocks;
        Ok(())
    }
}

fn aligned(memory: &mut [u8]) -> &mut [u8] {
    let address = memory.as_ptr().addr();
    &mut memory[address.next_multiple_of(BLOCK_BYTES) - address..][..BUFFER_BYTES]
}

#[cfg(test)]
mod tests {
    use std::fs;

    use super::*;
    use crate::system::open_for_direct_writes;

    #[test]
    fn after_each_sync_the_file_holds_all_that_was_appended_and_then_only_zeros() {
        let path = tempfile::NamedTempFile::new().unwrap().into_temp_path();
        let mut appender = Appender::new(open_for_direct_writes(&path).unwrap());
        let mut expected = Vec::new();
        for length in [1, BLOCK_BYTES - 1, 0, 5_000, 17, BUFFER_BYTES, 3 * BUFFER_BYTES + 9, 2] {
            let bytes: Vec<u8> = (0..length).map(|_| fastrand::u8(1..)).collect();
            appender.append(&bytes).unwrap();
            appender.sync().unwrap();
            expected.extend(bytes);

            let found = fs::read(&path).unwrap();
            let (appended, padding) = found.split_at(expected.len());
            assert!(appended == expected && padding.iter().all(|&byte| byte == 0), "after {length} bytes");
        }
    }
}
