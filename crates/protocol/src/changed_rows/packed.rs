//! Rows packed end to end in a few large blocks, in the order of their writing.

/// Under the size from which the allocator gives each block pages of its own.
const BLOCK_BYTES: usize = 60 << 10;
/// Blocks start small, since most shards of a large cluster change little.
const LEAST_BLOCK_BYTES: usize = 512;
/// Stands in place of a deleted row's length.
const DELETED: u32 = u32::MAX;
const HEADER_BYTES: usize = 8;

/// A key, and its value unless the row was deleted.
pub type ChangedRow<'a> = (&'a [u8], Option<&'a [u8]>);

#[derive(Clone, Debug, Default)]
pub struct Packed {
    /// Each row is the lengths of its key and value, then its key and value.
    blocks: Vec<Vec<u8>>,
    rows: usize,
    bytes: usize,
}

/// Where a row begins, or where the next one may.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Offset {
    block: u32,
    byte: u32,
}

impl Packed {
    pub fn rows(&self) -> usize {
        self.rows
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// The value is its parts, joined. Gives where the row begins.
    #[inline(always)]
    pub fn push(&mut self, key: &[u8], value: Option<&[&[u8]]>) -> Offset {
        let length = value.map(length_of);
        let size = HEADER_BYTES + key.len() + length.unwrap_or(0);
        let block = match self.blocks.last_mut() {
            Some(block) if block.capacity() - block.len() >= size => block,
            _ => self.add_block(size),
        };
        let byte = block.len() as u32;
        let header = key.len() as u64 | u64::from(length.map_or(DELETED, |length| length as u32)) << 32;
        block.extend_from_slice(&header.to_le_bytes());
        block.extend_from_slice(key);
        for part in value.unwrap_or_default() {
            // A label is not worth a call to copy.
            match **part {
                [only] => block.push(only),
                [first, second] => block.extend_from_slice(&[first, second]),
                _ => block.extend_from_slice(part),
            }
        }
        crate::prefetch::prefetch_room(block, size);
        self.rows += 1;
        self.bytes += size;
        Offset { block: self.blocks.len() as u32 - 1, byte }
    }

    #[cold]
    fn add_block(&mut self, least: usize) -> &mut Vec<u8> {
        self.blocks.push_mut(Vec::with_capacity(self.bytes.clamp(LEAST_BLOCK_BYTES, BLOCK_BYTES).max(least)))
    }

    #[inline]
    pub fn row_at(&self, offset: Offset) -> ChangedRow<'_> {
        split_row(&self.blocks[offset.block as usize][offset.byte as usize..]).0
    }

    /// Says whether it could, which takes a value as long as the row's own.
    #[inline]
    pub fn overwrite(&mut self, offset: Offset, value: Option<&[&[u8]]>) -> bool {
        let (key, old) = self.row_at(offset);
        let fits = old.map(<[u8]>::len) == value.map(length_of);
        self.put_value(offset, key.len(), value.filter(|_| fits).unwrap_or_default());
        fits
    }

    /// The row must have a key of this length, and a value as long as this one.
    #[inline]
    pub fn put_value(&mut self, offset: Offset, key_bytes: usize, value: &[&[u8]]) {
        let mut rest = &mut self.blocks[offset.block as usize][offset.byte as usize + HEADER_BYTES + key_bytes..];
        for part in value {
            rest.split_off_mut(..part.len()).expect("the lengths agree").copy_from_slice(part);
        }
    }

    /// Where the last row ends.
    pub fn end(&self) -> Offset {
        let byte = self.blocks.last().map_or(0, Vec::len) as u32;
        Offset { block: self.blocks.len().saturating_sub(1) as u32, byte }
    }

    /// The first row from `next` on, and where it begins. Moves `next` past it.
    #[inline]
    pub fn take(&self, next: &mut Offset) -> Option<(Offset, ChangedRow<'_>)> {
        let mut rest = &self.blocks.get(next.block as usize)?[next.byte as usize..];
        if rest.is_empty() {
            rest = self.blocks.get(next.block as usize + 1)?;
            *next = Offset { block: next.block + 1, byte: 0 };
        }
        let (offset, (row, size)) = (*next, split_row(rest));
        next.byte += size as u32;
        Some((offset, row))
    }

    pub fn iter(&self) -> impl Iterator<Item = (Offset, ChangedRow<'_>)> {
        let mut next = Offset::default();
        // Each row's length leads to the next, so a walk through cold rows would wait for one miss at a time.
        let fetch_block = |offset: Offset| self.blocks[offset.block as usize].chunks(512).for_each(crate::prefetch);
        std::iter::from_fn(move || self.take(&mut next)).inspect(move |(offset, _)| {
            if offset.byte == 0 && self.blocks[offset.block as usize].len() <= BLOCK_BYTES {
                fetch_block(*offset);
            }
        })
    }
}

#[inline]
pub fn length_of(parts: &[&[u8]]) -> usize {
    parts.iter().map(|part| part.len()).sum()
}

/// The row at the start of these bytes, and its size.
#[inline]
fn split_row(bytes: &[u8]) -> (ChangedRow<'_>, usize) {
    let (header, rest) = bytes.split_first_chunk::<HEADER_BYTES>().expect("rows are whole");
    let header = u64::from_le_bytes(*header);
    let ((key, rest), length) = (rest.split_at(header as u32 as usize), (header >> 32) as u32);
    let value = (length != DELETED).then(|| &rest[..length as usize]);
    ((key, value), HEADER_BYTES + key.len() + value.map_or(0, <[u8]>::len))
}
