//! A *family* is the rows of one table, counter or pool, or one kind of the runtime's own rows.
//!
//! Rows of a family are alike in size and in how they are read, and most families are never read while they are fresh. So
//! each is buffered, indexed, sorted and filtered apart. The name of an application's family ends in its [`Kind`].

use std::hash::Hasher;

use rustc_hash::FxHasher;

use crate::row_key::Kind;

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
        let length = match key {
            [0, ..] => 1,
            [1, _, ..] => 2,
            _ => key.iter().skip(1).position(|&byte| byte <= Kind::Pool as u8).map_or(0, |before| before + 2),
        };
        let mut hasher = FxHasher::default();
        hasher.write(&key[..length]);
        Family { name: &key[..length], hash: hasher.finish() }
    }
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
}
