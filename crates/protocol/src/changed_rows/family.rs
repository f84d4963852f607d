//! A *family* is the rows of one table, counter or pool, or one kind of the runtime's own rows.
//!
//! Rows of a family are alike in size and in how they are read, and most families are never read while they are fresh. So
//! each is buffered, indexed, sorted and filtered apart. The name of an application's family ends in its [`Kind`].

use xxhash_rust::xxh3::xxh3_64;

use crate::row_key::Kind;

/// A name that ends within so many bytes is found and hashed as one number.
const START_BYTES: usize = size_of::<u128>();
/// Digits of pi, so that neither factor of a hash is zero for a short name.
const SEEDS: [u64; 2] = [0x243f_6a88_85a3_08d3, 0x1319_8a2e_0370_7344];

#[derive(Clone, Copy)]
pub struct Family<'a> {
    /// The bytes with which all of its keys begin, and no others. Empty for the keys that fit no pattern.
    pub name: &'a [u8],
    pub hash: u64,
}

impl Family<'_> {
    /// Given only the start of a key, this has that key's name or the empty one.
    #[inline]
    pub fn of(key: &[u8]) -> Family<'_> {
        let start = key.first_chunk().map_or_else(|| padded(key), |start| u128::from_le_bytes(*start));
        let length = match key {
            [0, ..] => 1,
            [1, _, ..] => 2,
            _ => match end_of_name_in(start) {
                length if length <= key.len().min(START_BYTES) => length,
                _ => end_of_long_name_in(key),
            },
        };
        let named = start & !u128::MAX.unbounded_shl(8 * length as u32);
        let rest = if length > START_BYTES { hash_of_long_name(&key[..length]) } else { 0 };
        let product = u128::from(named as u64 ^ SEEDS[0]) * u128::from((named >> 64) as u64 ^ SEEDS[1] ^ rest);
        Family { name: &key[..length], hash: product as u64 ^ (product >> 64) as u64 }
    }
}

#[inline(never)]
fn padded(short_key: &[u8]) -> u128 {
    short_key.iter().rfold(0, |start, &byte| start << 8 | u128::from(byte))
}

/// How many bytes end with the first [`Kind`] after the first byte. More than [`START_BYTES`] if there is none.
#[inline]
fn end_of_name_in(start: u128) -> usize {
    const ONES: u128 = u128::MAX / 0xff;
    // The lowest bit that is set is the top one of the first byte that is so small.
    let start = start | 0xff;
    let kinds = start.wrapping_sub(ONES * (Kind::Pool as u128 + 1)) & !start & ONES << 7;
    kinds.trailing_zeros() as usize / 8 + 1
}

#[inline(never)]
fn end_of_long_name_in(key: &[u8]) -> usize {
    key.iter().skip(1).position(|&byte| byte <= Kind::Pool as u8).map_or(0, |before| before + 2)
}

#[inline(never)]
fn hash_of_long_name(name: &[u8]) -> u64 {
    xxh3_64(name)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_key_that_begins_with_a_familys_name_is_of_that_family() {
        let mut random = fastrand::Rng::with_seed(1);
        let mut bytes = || Vec::from_iter((0..random.usize(..6)).map(|_| [0, 1, 2, 3, b'a', 0xff][random.usize(..6)]));
        for _ in 0..10_000 {
            let key = bytes();
            let name = Family::of(&key).name;
            assert!(name.is_empty() || Family::of(&[name, &bytes()].concat()).name == name, "{key:?}");
        }
        assert_eq!(Family::of(b"beds\x01friday").name, b"beds\x01");
    }

    #[test]
    fn a_family_has_one_name_and_one_hash_however_long_its_name_and_its_keys_are() {
        for (letters, rest) in (1..40).flat_map(|letters| (0..20).map(move |rest| (letters, rest))) {
            let name = [vec![0x80 + letters as u8; letters], vec![Kind::Pool as u8]].concat();
            let key = [name.clone(), vec![rest as u8; rest]].concat();
            assert_eq!((Family::of(&key).name, Family::of(&key).hash), (&name[..], Family::of(&name).hash));
            assert!(Family::of(&name[..letters]).name.is_empty());
        }
    }
}
