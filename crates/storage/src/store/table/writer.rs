//! Writing a table. Adding an entry touches no file, so the caller chooses when to wait for the disk.

use std::{fs::File, io::Write, mem::take, time::Instant};

use zstd::bulk::Compressor;

use super::{
    Table, TableFolder, TableName,
    filter::{self, KeyHash, PAGE_LINES},
    format::{Contents, Index, MAGIC, PLAIN, Section, Tail, ZSTD, checksum},
};
use crate::{
    error::Fault,
    store::block::{Entry, shared_bytes},
};

/// A table goes to the disk in steps, because a flush waits behind whatever the disk was given before it.
pub const STEP_BYTES: usize = 256 << 10;
/// A larger block compresses better, and costs more to read one row from.
const BLOCK_BYTES: usize = 16 << 10;
const BLOCK_ENTRIES: usize = 256;
/// Tiny rows, such as counters, are read the most and take the least space. So a block ends early, and is not
/// compressed, if this many entries take under this many bytes.
const TINY_BLOCK_ENTRIES: usize = 64;
const TINY_BLOCK_BYTES: usize = 1 << 10;
const SECTION_BLOCKS: usize = 128;
const ZSTD_LEVEL: i32 = 1;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Purpose {
    /// The log waits for it, and a merge will soon replace it. So it is not compressed, and the syncs of its steps take
    /// at most half of its time, however slow they are.
    Checkpoint,
    /// The result of a merge or an install.
    Lasting,
}

pub struct TableWriter {
    id: u64,
    output: Output,
    compressor: Option<Compressor<'static>>,
    /// For a checkpoint: the time before which it goes on without a sync.
    next_sync: Option<Instant>,
    contents: Contents,
    /// Of the open section.
    index: Index,
    hashes: Vec<KeyHash>,
    /// The open block's entries.
    block: Vec<u8>,
    block_entries: usize,
}

impl TableWriter {
    pub fn create(folder: &TableFolder, purpose: Purpose) -> Result<TableWriter, Fault> {
        let id = folder.new_id();
        Ok(TableWriter {
            id,
            output: Output { file: File::create_new(folder.path_of(id))?, written: 0, unwritten: vec![], checksum: 0 },
            compressor: (purpose == Purpose::Lasting).then(|| Compressor::new(ZSTD_LEVEL)).transpose()?,
            next_sync: (purpose == Purpose::Checkpoint).then(Instant::now),
            contents: Contents::default(),
            index: Index::default(),
            hashes: Vec::new(),
            block: Vec::new(),
            block_entries: 0,
        })
    }

    /// Keys must ascend.
    pub fn add(&mut self, entry: Entry) -> Result<(), Fault> {
        let Contents { summary, fences, .. } = &mut self.contents;
        if summary.entries == 0 {
            summary.first_key = entry.key.to_vec();
        }
        if self.block.is_empty() {
            let fence = &entry.key[..=shared_bytes(&summary.last_key, entry.key)];
            if self.hashes.is_empty() {
                fences.push(fence);
            }
            self.index.fences.push(fence);
            summary.last_key.clear();
        }
        entry.append_to(&mut self.block, &summary.last_key);
        entry.key.clone_into(&mut summary.last_key);
        summary.entries += 1;
        summary.entry_bytes += entry.bytes() as u64;
        summary.deletions += u64::from(entry.value.is_none());
        self.hashes.push(KeyHash::of(entry.key));
        self.block_entries += 1;
        if self.block.len() >= BLOCK_BYTES
            || self.block_entries == BLOCK_ENTRIES
            || (self.block_entries == TINY_BLOCK_ENTRIES && self.block.len() < TINY_BLOCK_BYTES)
        {
            self.close_block()?;
        }
        if self.index.offsets.len() == SECTION_BLOCKS {
            self.close_section()?;
        }
        Ok(())
    }

    fn close_block(&mut self) -> Result<(), Fault> {
        let compressor = self.compressor.as_mut().filter(|_| self.block.len() >= TINY_BLOCK_BYTES);
        let frame = compressor.map(|compressor| compressor.compress(&self.block)).transpose()?;
        self.index.offsets.push(self.output.length());
        match frame.filter(|frame| frame.len() < self.block.len()) {
            Some(frame) => self.output.add_piece(&[&frame, &[ZSTD]]),
            None => self.output.add_piece(&[&self.block, &[PLAIN]]),
        }
        self.block.clear();
        self.block_entries = 0;
        Ok(())
    }

    fn close_section(&mut self) -> Result<(), Fault> {
        let (start, filter) = (self.output.length(), filter::build(&self.hashes));
        self.hashes.clear();
        self.index.offsets.push(start);
        self.output.add_piece(&[&postcard::to_stdvec(&take(&mut self.index))?]);
        self.contents.sections.push(Section { index: start..self.output.length(), filter_lines: filter.len() });
        filter.chunks(PAGE_LINES).for_each(|page| self.output.add_piece(&[page.as_flattened()]));
        Ok(())
    }

    pub fn write_if_due(&mut self) -> Result<(), Fault> {
        if self.output.unwritten.len() >= STEP_BYTES {
            self.output.write()?;
            let began = Instant::now();
            if self.next_sync.is_none_or(|next| began >= next) {
                self.output.sync()?;
                self.next_sync = self.next_sync.map(|_| Instant::now() + began.elapsed());
            }
        }
        Ok(())
    }

    /// Syncs the file, but not its folder. The table must have an entry.
    pub fn finish(mut self, folder: &TableFolder) -> Result<Table, Fault> {
        if !self.block.is_empty() {
            self.close_block()?;
        }
        if !self.hashes.is_empty() {
            self.close_section()?;
        }
        let (output, contents) = (&mut self.output, self.contents);
        let start = output.length();
        output.add_piece(&[&postcard::to_stdvec(&Contents { checksum: output.checksum, ..contents })?]);
        output.unwritten.extend(((output.length() - start) as u32).to_le_bytes().into_iter().chain(MAGIC));
        output.write()?;
        output.sync()?;
        Table::open(folder, TableName { id: self.id, fingerprint: Tail::read(&output.file)?.fingerprint() })
    }
}

struct Output {
    file: File,
    written: u64,
    unwritten: Vec<u8>,
    /// Of all the pieces so far.
    checksum: u64,
}

impl Output {
    fn length(&self) -> u64 {
        self.written + self.unwritten.len() as u64
    }

    fn add_piece(&mut self, parts: &[&[u8]]) {
        let (offset, start) = (self.length(), self.unwritten.len());
        parts.iter().for_each(|part| self.unwritten.extend_from_slice(part));
        let checksum = checksum(&self.unwritten[start..], offset);
        self.unwritten.extend(checksum.to_le_bytes());
        self.checksum ^= checksum;
    }

    fn write(&mut self) -> Result<(), Fault> {
        self.file.write_all(&self.unwritten).map_err(Fault::Disk)?;
        self.written = self.length();
        self.unwritten.clear();
        Ok(())
    }

    fn sync(&self) -> Result<(), Fault> {
        crate::slow_syncs::before_sync();
        self.file.sync_data().map_err(Fault::Disk)
    }
}
