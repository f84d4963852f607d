//! A split-block Bloom filter (Putze, Sanders and Singler, 2007): a key sets one bit in each word of one cache line.
//!
//! Most reads are of absent keys, and ask the filter of every run. So each question should cost one cache miss.

use xxhash_rust::xxh3::xxh3_128;

/// One absent key in about 1,100 passes. Each that does costs a block, which is as dear as asking a thousand filters.
const BITS_FOR_EACH_KEY: usize = 16;
pub const LINE_BYTES: usize = 64;
/// A filter is stored in pages of so many lines, each with its checksum, so that one can be read alone.
pub const PAGE_LINES: usize = 16;

#[derive(Clone, Copy)]
#[repr(align(64))]
pub struct Line(pub [u8; LINE_BYTES]);

/// A key's hash, which all filters share.
#[derive(Clone, Copy)]
pub struct KeyHash {
    line: u32,
    bits: [u8; 8],
}

impl KeyHash {
    #[inline]
    pub fn of(key: &[u8]) -> KeyHash {
        let hash = xxh3_128(key);
        KeyHash { line: (hash >> 64) as u32, bits: (hash as u64).to_le_bytes() }
    }

    #[inline]
    pub fn line_among(self, lines: usize) -> usize {
        ((u64::from(self.line) * lines as u64) >> 32) as usize
    }

    #[inline]
    pub fn may_be_in(self, line: &[u8; LINE_BYTES]) -> bool {
        let words = line.as_chunks().0.iter().map(|word| u64::from_le_bytes(*word));
        words.zip(self.bits).fold(1, |all, (word, bit)| all & (word >> (bit % 64))) == 1
    }

    #[inline]
    fn add_to(self, line: &mut [u8; LINE_BYTES]) {
        for (word, bit) in line.as_chunks_mut().0.iter_mut().zip(self.bits) {
            *word = (u64::from_le_bytes(*word) | 1 << (bit % 64)).to_le_bytes();
        }
    }
}

pub fn build(hashes: &[KeyHash]) -> Vec<[u8; LINE_BYTES]> {
    let count = (hashes.len() * BITS_FOR_EACH_KEY).div_ceil(8 * LINE_BYTES);
    let mut lines = vec![[0; LINE_BYTES]; count];
    hashes.iter().for_each(|hash| hash.add_to(&mut lines[hash.line_among(count)]));
    lines
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_filter_passes_all_of_its_keys_and_under_one_other_key_in_600() {
        let hashes: Vec<_> = (0..40_000u32).map(|key| KeyHash::of(&key.to_be_bytes())).collect();
        let (own, others) = hashes.split_at(10_000);
        let lines = build(own);
        let passes = |hash: &&KeyHash| hash.may_be_in(&lines[hash.line_among(lines.len())]);
        assert_eq!(own.iter().filter(passes).count(), own.len());
        assert!(others.iter().filter(passes).count() < others.len() / 600);
    }

    #[test]
    fn a_key_sets_the_bits_that_it_did_in_folder_format_14() {
        let hash = KeyHash::of(b"seat");
        let mut line = [0; LINE_BYTES];
        for (word, bit) in hash.bits.into_iter().enumerate() {
            line[8 * word + usize::from(bit / 8 % 8)] |= 1 << (bit % 8);
        }
        assert_eq!(build(&[hash]), [line]);
    }
}
