//! Writing a table. An entry is encoded straight into the buffer that goes to the file.
//!
//! Adding an entry touches no file, so the caller chooses when to wait for the disk.

use std::{fs::File, io::Write, mem::take, time::Instant};

use tidewater_protocol::Family;

use super::{
    Table, TableFolder, TableName,
    compression::{PLAIN, Packer},
    filter::{self, KeyHash, PAGE_LINES},
    format::{Contents, Index, Section, Tail, checksum, trailer},
    syncs::{Syncs, sync},
};
use crate::{
    error::Fault,
    store::block::{Entry, shared_bytes},
};

/// A table is written in steps of this size. [`Syncs`] says how many share a sync.
pub const STEP_BYTES: usize = 256 << 10;
/// A larger block compresses better, and costs more to read one row from.
const BLOCK_BYTES: usize = 16 << 10;
const BLOCK_ENTRIES: usize = 256;
/// Tiny rows, such as counters, are read the most and take the least space. So a block ends early, and is not
/// compressed, if this many entries take under this many bytes.
const TINY_BLOCK_ENTRIES: usize = 64;
const TINY_BLOCK_BYTES: usize = 1 << 10;
const SECTION_BLOCKS: usize = 128;
/// A section of at least so many entries ends with its family, so that a lookup keeps no other family's filter in memory.
const LEAST_SECTION_ENTRIES: usize = 256;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Purpose {
    /// The log waits for it, and a merge will soon replace it. So it is not compressed, and the syncs of its steps take
    /// at most half of its time, however slow they are.
    Checkpoint,
    /// The result of merging checkpoints. Under load it is merged again within minutes, so it is compressed lightly.
    Interim,
    /// The result of any other merge, or of an install.
    Lasting,
}

pub struct TableWriter {
    id: u64,
    output: Output,
    packer: Packer,
    /// For a checkpoint: the time before which it goes on without a sync.
    next_sync: Option<Instant>,
    /// For any other table.
    syncs: Syncs,
    contents: Contents,
    /// Of the open section.
    index: Index,
    hashes: Vec<KeyHash>,
    /// In the open block, which is the output's open piece.
    block_entries: usize,
    /// The length of the name of the last key's family.
    family_bytes: usize,
}

impl TableWriter {
    pub fn create(folder: &TableFolder, purpose: Purpose) -> Result<TableWriter, Fault> {
        let id = folder.new_id();
        Ok(TableWriter {
            id,
            output: Output::new(File::create_new(folder.path_of(id))?),
            packer: Packer::new(purpose)?,
            next_sync: (purpose == Purpose::Checkpoint).then(Instant::now),
            syncs: Syncs::new(STEP_BYTES),
            contents: Contents::default(),
            index: Index::default(),
            hashes: Vec::new(),
            block_entries: 0,
            family_bytes: 0,
        })
    }

    pub fn entries(&self) -> u64 {
        self.contents.summary.entries
    }

    pub fn entry_bytes(&self) -> u64 {
        self.contents.summary.entry_bytes
    }

    /// Keys must ascend.
    #[inline]
    pub fn add(&mut self, entry: Entry) -> Result<(), Fault> {
        let shared = shared_bytes(&self.contents.summary.last_key, entry.key);
        if shared < self.family_bytes && self.hashes.len() >= LEAST_SECTION_ENTRIES {
            self.close_section()?;
        }
        if shared < self.family_bytes || self.block_entries == 0 {
            self.family_bytes = Family::of(entry.key).name.len();
        }
        if self.block_entries == 0 {
            self.open_block(entry.key, shared);
        }
        entry.append_to(&mut self.output.unwritten, if self.block_entries == 0 { 0 } else { shared });
        self.hashes.push(KeyHash::of(entry.key));
        self.block_entries += 1;

        let summary = &mut self.contents.summary;
        entry.key.clone_into(&mut summary.last_key);
        summary.entries += 1;
        summary.entry_bytes += entry.bytes() as u64;
        summary.deletions += u64::from(entry.value.is_none());

        let bytes = self.output.open_piece().len();
        let is_tiny = self.block_entries == TINY_BLOCK_ENTRIES && bytes < TINY_BLOCK_BYTES;
        if bytes >= BLOCK_BYTES || self.block_entries == BLOCK_ENTRIES || is_tiny {
            self.close_block()?;
            if self.index.blocks() == SECTION_BLOCKS {
                self.close_section()?;
            }
        }
        Ok(())
    }

    /// Its first key has `shared` bytes in common with the key before.
    fn open_block(&mut self, key: &[u8], shared: usize) {
        let Contents { summary, fences, .. } = &mut self.contents;
        if summary.entries == 0 {
            summary.first_key = key.to_vec();
        }
        if self.hashes.is_empty() {
            fences.push(&key[..=shared]);
        }
        self.index.fences.push(&key[..=shared]);
        self.index.offsets.push(self.output.closed_length());
    }

    fn close_block(&mut self) -> Result<(), Fault> {
        let entries = self.output.open_piece();
        let packed = if entries.len() < TINY_BLOCK_BYTES { None } else { self.packer.pack(entries)? };
        packed.inspect(|(packed, _)| self.output.replace_open_piece(packed));
        self.output.close_piece(&[packed.map_or(PLAIN, |(_, kind)| kind)]);
        self.block_entries = 0;
        Ok(())
    }

    #[cold]
    fn close_section(&mut self) -> Result<(), Fault> {
        if self.block_entries > 0 {
            self.close_block()?;
        }
        let (start, filter) = (self.output.closed_length(), filter::build(&self.hashes));
        self.hashes.clear();
        self.index.offsets.push(start);
        self.output.close_piece(&postcard::to_stdvec(&take(&mut self.index))?);
        self.contents.sections.push(Section { index: start..self.output.closed_length(), filter_lines: filter.len() });
        filter.chunks(PAGE_LINES).for_each(|page| self.output.close_piece(page.as_flattened()));
        Ok(())
    }

    #[inline]
    pub fn write_if_due(&mut self) -> Result<(), Fault> {
        if self.output.closed >= STEP_BYTES { self.write_step() } else { Ok(()) }
    }

    fn write_step(&mut self) -> Result<(), Fault> {
        let bytes = self.output.closed;
        self.output.write()?;
        let Some(next_sync) = &mut self.next_sync else { return self.syncs.sync_if_due(&self.output.file, bytes) };
        let began = Instant::now();
        if began >= *next_sync {
            sync(&self.output.file)?;
            *next_sync = Instant::now() + began.elapsed();
        }
        Ok(())
    }

    /// Syncs the file, but not its folder. The table must have an entry.
    pub fn finish(mut self, folder: &TableFolder) -> Result<Table, Fault> {
        if !self.hashes.is_empty() {
            self.close_section()?;
        }
        let (output, contents) = (&mut self.output, self.contents);
        let start = output.closed_length();
        output.close_piece(&postcard::to_stdvec(&Contents { checksum: output.checksum, ..contents })?);
        output.unwritten.extend(trailer(output.closed_length() - start));
        output.closed = output.unwritten.len();
        output.write()?;
        sync(&output.file)?;
        Table::open(folder, TableName { id: self.id, fingerprint: Tail::read(&output.file)?.fingerprint() })
    }
}

/// A file that is written as checksummed pieces.
struct Output {
    file: File,
    written: u64,
    unwritten: Vec<u8>,
    /// Where the open piece begins in `unwritten`.
    closed: usize,
    /// Of all the pieces so far.
    checksum: u64,
}

impl Output {
    fn new(file: File) -> Output {
        Output { file, written: 0, unwritten: vec![], closed: 0, checksum: 0 }
    }

    fn closed_length(&self) -> u64 {
        self.written + self.closed as u64
    }

    #[inline]
    fn open_piece(&self) -> &[u8] {
        &self.unwritten[self.closed..]
    }

    fn replace_open_piece(&mut self, content: &[u8]) {
        self.unwritten.truncate(self.closed);
        self.unwritten.extend_from_slice(content);
    }

    fn close_piece(&mut self, last_bytes: &[u8]) {
        self.unwritten.extend_from_slice(last_bytes);
        let checksum = checksum(self.open_piece(), self.closed_length());
        self.unwritten.extend(checksum.to_le_bytes());
        self.checksum ^= checksum;
        self.closed = self.unwritten.len();
    }

    /// Writes the closed pieces.
    fn write(&mut self) -> Result<(), Fault> {
        self.file.write_all(&self.unwritten[..self.closed]).map_err(Fault::Disk)?;
        self.written = self.closed_length();
        self.unwritten.drain(..take(&mut self.closed));
        Ok(())
    }
}
