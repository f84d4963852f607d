//! A block: entries in key order, each key written as its difference from the key before.
//!
//! ```text
//! entry   bytes shared with the previous key, length of the rest, length of the value plus one, the rest, the value
//! ```
//!
//! The three numbers are varints, and a deletion has zero for the third.

use std::ops::Range;

use crate::error::Fault;

/// A row, or with no value the mark that one was deleted. The order of runs says which of a key's entries is newer.
#[derive(Clone, Copy)]
pub struct Entry<'a> {
    pub key: &'a [u8],
    pub value: Option<&'a [u8]>,
}

impl Entry<'_> {
    pub fn bytes(&self) -> usize {
        self.key.len() + self.value.map_or(0, <[u8]>::len)
    }

    /// So many bytes of the key are `shared` with the one before. At the start of a block, none is.
    #[inline]
    pub fn append_to(&self, block: &mut Vec<u8>, shared: usize) {
        let (rest, value) = (&self.key[shared..], self.value.map_or(0, |value| value.len() + 1));
        if shared | rest.len() | value < 0x80 {
            block.extend_from_slice(&[shared as u8, rest.len() as u8, value as u8]);
        } else if shared | rest.len() | value >> 7 < 0x80 {
            block.extend_from_slice(&[shared as u8, rest.len() as u8, value as u8 | 0x80, (value >> 7) as u8]);
        } else {
            let lengths = [shared, rest.len(), value];
            block.extend_from_slice(postcard::to_slice(&lengths, &mut [0; 30]).expect("three varints fit"));
        }
        block.extend_from_slice(rest);
        block.extend_from_slice(self.value.unwrap_or_default());
    }
}

#[inline]
pub fn shared_bytes(first: &[u8], second: &[u8]) -> usize {
    let mut shared = 0;
    for (first, second) in first.as_chunks().0.iter().zip(second.as_chunks().0) {
        let difference = u64::from_le_bytes(*first) ^ u64::from_le_bytes(*second);
        if difference != 0 {
            return shared + difference.trailing_zeros() as usize / 8;
        }
        shared += 8;
    }
    shared + first[shared..].iter().zip(&second[shared..]).take_while(|(first, second)| first == second).count()
}

/// The first bytes of a key, padded with zeros. If two keys differ in these, they compare as these do.
#[inline]
pub fn abbreviated<const BYTES: usize>(key: &[u8]) -> [u8; BYTES] {
    key.first_chunk().copied().unwrap_or_else(|| {
        let mut padded = [0; BYTES];
        padded[..key.len()].copy_from_slice(key);
        padded
    })
}

/// An entry as it lies in its block.
struct Stored<'a> {
    shared: usize,
    rest_of_key: &'a [u8],
    value: Range<usize>,
    is_deletion: bool,
}

impl Stored<'_> {
    #[inline(always)]
    fn at(block: &[u8], start: usize) -> Result<Stored<'_>, Fault> {
        let ([shared, rest, value], after) = match block[start..] {
            [shared, rest, value, ref after @ ..] if shared | rest | value < 0x80 => {
                ([shared.into(), rest.into(), value.into()], after)
            }
            [shared, rest, low, high, ref after @ ..] if shared | rest | high < 0x80 => {
                ([shared.into(), rest.into(), usize::from(low & 0x7f) | usize::from(high) << 7], after)
            }
            _ => long_lengths_in(&block[start..])?,
        };
        let start = block.len() - after.len() + rest;
        let end = start + value.saturating_sub(1);
        if end > block.len() {
            return Err(misfit());
        }
        Ok(Stored { shared, rest_of_key: &after[..rest], value: start..end, is_deletion: value == 0 })
    }
}

#[cold]
fn long_lengths_in(entry: &[u8]) -> Result<([usize; 3], &[u8]), Fault> {
    let (lengths, after) = postcard::take_from_bytes::<[u32; 3]>(entry)?;
    Ok((lengths.map(|length| length as usize), after))
}

#[cold]
fn misfit() -> Fault {
    Fault::Damage("an entry does not fit in its block".into())
}

/// The entry that a lookup has found, with its block.
pub struct Found {
    block: Vec<u8>,
    value: Option<Range<usize>>,
}

impl Found {
    /// Puts no key together: an entry that shares more with the one before than the sought key does is still below that.
    pub fn in_block(block: Vec<u8>, key: &[u8]) -> Result<Option<Found>, Fault> {
        let (mut next, mut matched) = (0, 0);
        while next < block.len() {
            let Stored { shared, rest_of_key, value, is_deletion } = Stored::at(&block, next)?;
            next = value.end;
            if shared < matched {
                break;
            } else if shared == matched {
                let more = shared_bytes(rest_of_key, &key[matched..]);
                matched += more;
                match (rest_of_key.get(more), key.get(matched)) {
                    (None, None) => return Ok(Some(Found { block, value: (!is_deletion).then_some(value) })),
                    (stored, sought) if stored > sought => break,
                    _ => {}
                }
            }
        }
        Ok(None)
    }

    /// Looks for another key in the same block.
    pub fn nearby(self, key: &[u8]) -> Result<Option<Found>, Fault> {
        Found::in_block(self.block, key)
    }

    /// `None` for a deletion.
    pub fn value(&self) -> Option<&[u8]> {
        self.value.clone().map(|value| &self.block[value])
    }
}

/// A position in a block. It starts before the first entry.
#[derive(Default)]
pub struct BlockCursor {
    block: Vec<u8>,
    key: Vec<u8>,
    /// The next entry begins where this ends.
    value: Range<usize>,
    is_deletion: bool,
}

impl BlockCursor {
    pub fn enter(&mut self, block: Vec<u8>) {
        (self.block, self.value) = (block, 0..0);
        self.key.clear();
    }

    #[inline]
    pub fn key(&self) -> &[u8] {
        &self.key
    }

    #[inline]
    pub fn entry(&self) -> Entry<'_> {
        Entry { key: &self.key, value: (!self.is_deletion).then(|| &self.block[self.value.clone()]) }
    }

    /// Says whether there was another entry to move to.
    #[inline]
    pub fn advance(&mut self) -> Result<bool, Fault> {
        if self.value.end == self.block.len() {
            return Ok(false);
        }
        let Stored { shared, rest_of_key, value, is_deletion } = Stored::at(&self.block, self.value.end)?;
        if shared > self.key.len() {
            return Err(misfit());
        }
        self.key.truncate(shared);
        self.key.extend_from_slice(rest_of_key);
        (self.value, self.is_deletion) = (value, is_deletion);
        Ok(true)
    }
}

/// The key of a random entry. A large entry is as much likelier as it is larger.
pub fn pick_key(block: Vec<u8>, random: &mut fastrand::Rng) -> Result<Vec<u8>, Fault> {
    let byte = random.usize(..block.len());
    let mut cursor = BlockCursor { block, ..BlockCursor::default() };
    while cursor.value.end <= byte && cursor.advance()? {}
    Ok(cursor.key)
}
