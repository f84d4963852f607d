//! Finding entries in a table. A section's filter and index are read at its first lookup, and kept if there is room.

use std::{
    borrow::Cow,
    iter,
    sync::{Arc, OnceLock},
};

use itertools::Itertools;

use super::{
    Probe,
    file::{Source, TableFile},
    filter::{LINE_BYTES, Line, PAGE_LINES},
    format::{CHECKSUM_BYTES, Fences, Index, Section, trailer},
};
use crate::{
    error::Fault,
    store::{
        block::{Found, pick_key},
        memory::{Claim, Resident, TableMemory},
        overlay::Blocks,
    },
};

const PAGE_BYTES: usize = PAGE_LINES * LINE_BYTES + CHECKSUM_BYTES;

/// Holds a section's filter from its first lookup, if there is room.
pub type FilterSlot = OnceLock<Resident<Vec<Line>>>;

pub struct TableReader {
    pub file: TableFile,
    fences: Fences,
    sections: Vec<OpenSection>,
    memory: Arc<TableMemory>,
}

struct OpenSection {
    stored: Section,
    filter: Arc<FilterSlot>,
    index: OnceLock<Resident<Box<Index>>>,
}

impl TableReader {
    pub fn new(file: TableFile, fences: Fences, sections: Vec<Section>, memory: Arc<TableMemory>) -> TableReader {
        let open = |stored| OpenSection { stored, filter: Arc::default(), index: OnceLock::new() };
        TableReader { file, fences, sections: sections.into_iter().map(open).collect(), memory }
    }

    pub fn get(&self, probe: Probe) -> Result<Option<Found>, Fault> {
        let section = &self.sections[self.fences.part_for(probe.key)];
        if !self.passes_filter(section, probe)? {
            return Ok(None);
        }
        let index = self.index(section, probe.claim, probe.source)?;
        Found::in_block(read_block(&self.file, &index, index.fences.part_for(probe.key), probe.source)?, probe.key)
    }

    pub fn sections_from<'a>(
        &'a self,
        first: &[u8],
    ) -> impl Iterator<Item = (&'a [u8], &'a Arc<FilterSlot>)> + use<'a> {
        (self.fences.part_for(first)..self.sections.len()).map(|it| (self.fences.get(it), &self.sections[it].filter))
    }

    fn passes_filter(&self, section: &OpenSection, Probe { hash, claim, source, .. }: Probe) -> Result<bool, Fault> {
        let lines = section.stored.filter_lines;
        let line = hash.line_among(lines);
        if let Some(filter) = section.filter.get() {
            return Ok(hash.may_be_in(&filter[line].0));
        }
        if !self.memory.has_room_for(claim) {
            let page = self.read_filter(&section.stored, line / PAGE_LINES, 1, source)?;
            return Ok(hash.may_be_in(&page[line % PAGE_LINES].0));
        }
        let filter = self.read_filter(&section.stored, 0, lines.div_ceil(PAGE_LINES), source)?;
        Ok(hash.may_be_in(&section.filter.get_or_init(|| self.memory.keep(filter, lines * LINE_BYTES))[line].0))
    }

    fn read_filter(
        &self,
        section: &Section,
        first_page: usize,
        pages: usize,
        source: Source,
    ) -> Result<Vec<Line>, Fault> {
        let count = (section.filter_lines - first_page * PAGE_LINES).min(pages * PAGE_LINES);
        let start = section.index.end + (first_page * PAGE_BYTES) as u64;
        let stored = self.file.read(start..start + (count * LINE_BYTES + pages * CHECKSUM_BYTES) as u64, source)?;
        let mut lines = Vec::with_capacity(count);
        for (page, offset) in stored.chunks(PAGE_BYTES).zip((start..).step_by(PAGE_BYTES)) {
            lines.extend(self.file.check(page, offset)?.as_chunks().0.iter().copied().map(Line));
        }
        Ok(lines)
    }

    fn index<'a>(&self, section: &'a OpenSection, claim: Claim, source: Source) -> Result<Cow<'a, Index>, Fault> {
        if let Some(index) = section.index.get() {
            return Ok(Cow::Borrowed(index));
        }
        let index = read_index(&self.file, &section.stored, source)?;
        if !self.memory.has_room_for(claim) {
            return Ok(Cow::Owned(index));
        }
        let bytes = index.bytes();
        Ok(Cow::Borrowed(section.index.get_or_init(|| self.memory.keep(Box::new(index), bytes))))
    }

    /// Begins with the block that could hold the key `first`.
    pub fn blocks_from(self: Arc<Self>, first: &[u8]) -> Blocks {
        let (sections, first) = (self.fences.part_for(first)..self.sections.len(), first.to_vec());
        flatten(sections.map(move |section| {
            let (reader, index) =
                (self.clone(), self.index(&self.sections[section], Claim::None, Source::Disk)?.into_owned());
            let blocks = index.fences.part_for(&first)..index.blocks();
            Ok(blocks.map(move |block| read_block(&reader.file, &index, block, Source::Disk)))
        }))
    }

    /// Opens the file anew, so that lookups do not disturb the system's reading ahead.
    pub fn all_blocks(self: Arc<Self>) -> Result<Blocks, Fault> {
        let file = Arc::new(TableFile::open(&self.file.path)?);
        Ok(flatten((0..self.sections.len()).map(move |section| {
            let (file, index) = (file.clone(), read_index(&file, &self.sections[section].stored, Source::Disk)?);
            Ok((0..index.blocks()).map(move |block| read_block(&file, &index, block, Source::Disk)))
        })))
    }

    /// Takes the file's `length`.
    pub fn checked_bytes(self: Arc<Self>, length: u64, stretch: u64) -> Blocks {
        let reader = self.clone();
        let sections = flatten((0..self.sections.len()).map(move |section| {
            let (reader, bounds) = (reader.clone(), reader.bounds_of_pieces(section, length)?);
            let mut first = 0;
            Ok(iter::from_fn(move || {
                let count = bounds[first + 1..].partition_point(|&end| end - bounds[first] <= stretch).max(1);
                let bounds = bounds.get(first..=first + count)?;
                first += count;
                Some(reader.file.read_pieces(bounds))
            }))
        }));
        Box::new(sections.chain(iter::once_with(move || {
            let start = self.sections.last().map_or(0, |last| end_of(&last.stored));
            let end = length - trailer(0).len() as u64;
            Ok([self.file.read_pieces(&[start, end])?, trailer(end - start).into()].concat())
        })))
    }

    /// Where each piece of a section begins, and then where the last ends. Has the system read the next section meanwhile.
    fn bounds_of_pieces(&self, section: usize, length: u64) -> Result<Vec<u64>, Fault> {
        let (stored, next) = (&self.sections[section].stored, self.sections.get(section + 1));
        self.file.read_ahead(end_of(stored)..next.map_or(length, |next| end_of(&next.stored)));
        let pages = (stored.index.end..end_of(stored)).step_by(PAGE_BYTES);
        let blocks = read_index(&self.file, stored, Source::Disk)?.offsets;
        Ok(blocks.into_iter().chain(pages).chain([end_of(stored)]).collect())
    }

    /// Checks every piece against its checksum, for as long as that `is_wanted`.
    pub fn verify(&self, is_wanted: impl Fn() -> bool) -> Result<(), Fault> {
        for OpenSection { stored, .. } in self.sections.iter().take_while(|_| is_wanted()) {
            let index = read_index(&self.file, stored, Source::Disk)?;
            (0..index.blocks())
                .try_for_each(|block| self.file.read_piece(index.extent(block), Source::Disk).map(drop))?;
            self.read_filter(stored, 0, stored.filter_lines.div_ceil(PAGE_LINES), Source::Disk)?;
        }
        Ok(())
    }

    /// The key of a random entry of the section that has this byte of the file, weighted by the bytes that each takes.
    pub fn pick(&self, byte: u64, random: &mut fastrand::Rng) -> Result<Vec<u8>, Fault> {
        let section = self.sections.partition_point(|it| it.stored.index.end <= byte).min(self.sections.len() - 1);
        let index = self.index(&self.sections[section], Claim::None, Source::Disk)?;
        let byte = random.u64(index.offsets[0]..index.offsets[index.blocks()]);
        let block = index.offsets.partition_point(|&offset| offset <= byte) - 1;
        pick_key(read_block(&self.file, &index, block, Source::Disk)?, random)
    }
}

fn end_of(Section { index, filter_lines }: &Section) -> u64 {
    index.end + (filter_lines * LINE_BYTES + filter_lines.div_ceil(PAGE_LINES) * CHECKSUM_BYTES) as u64
}

fn read_index(file: &TableFile, section: &Section, source: Source) -> Result<Index, Fault> {
    Ok(postcard::from_bytes(&file.read_piece(section.index.clone(), source)?)?)
}

fn read_block(file: &TableFile, index: &Index, block: usize, source: Source) -> Result<Vec<u8>, Fault> {
    file.unpack(file.read_piece(index.extent(block), source)?)
}

pub fn flatten<Part: Iterator<Item = Result<Vec<u8>, Fault>> + 'static>(
    parts: impl Iterator<Item = Result<Part, Fault>> + 'static,
) -> Blocks {
    Box::new(parts.flatten_ok().map(Result::flatten))
}
