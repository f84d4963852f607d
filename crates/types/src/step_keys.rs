//! The keys of a chain's steps, which say whose rows each step may use.

use bytes::{Buf, Bytes};
use serde::{Deserialize, Serialize};

use crate::{codec, row_key::KEY_BYTES};

/// The keys of the steps that remain, first first. They lie end to end, so that a chain on its way allocates once for all.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Keys(Bytes);

/// [`Keys`] while their chain is being built.
#[derive(Clone, Default)]
pub struct KeysBuilder(Vec<u8>);

/// As much of a key as a step is told. A key that is too long to have rows need only stay too long.
#[inline]
pub fn carried_part(key: &str) -> &str {
    &key[..key.ceil_char_boundary(KEY_BYTES + 1)]
}

impl KeysBuilder {
    /// The key must be a [`carried_part`].
    #[inline]
    pub fn push(&mut self, key: &[u8]) {
        // A chain of ten UUIDs then needs no second allocation.
        if self.0.capacity() == 0 {
            self.0 = Vec::with_capacity(384);
        }
        codec::append_bytes(key, &mut self.0);
    }

    /// The key that was pushed last, which has this length.
    #[inline]
    pub fn last(&self, length: usize) -> &[u8] {
        &self.0[self.0.len() - length..]
    }

    /// Leaves out the first keys.
    pub fn skip(&mut self, count: usize) {
        self.0.drain(..size_of_first(count, &self.0));
    }

    /// The keys are kept for as long as their run, so they get no spare room.
    pub fn build(&self) -> Keys {
        Keys(Bytes::copy_from_slice(&self.0))
    }
}

impl Keys {
    /// For a chain of one step.
    pub fn single(key: &str) -> Keys {
        Keys(codec::encode(&key))
    }

    pub fn iter(&self) -> impl Iterator<Item = &str> {
        codec::decode_all(&self.0).map_while(Result::ok)
    }

    /// The key of the next step.
    #[inline]
    pub fn first(&self) -> &str {
        codec::take_bytes(&mut &self.0[..]).and_then(crate::text_of).unwrap_or_default()
    }

    #[inline]
    pub fn drop_first(&mut self) {
        self.0.advance(size_of_first(1, &self.0));
    }

    /// How many bytes they take.
    #[inline]
    pub fn size(&self) -> usize {
        self.0.len()
    }
}

#[inline]
fn size_of_first(count: usize, keys: &[u8]) -> usize {
    let mut rest = keys;
    (0..count).for_each(|_| _ = codec::take_bytes(&mut rest));
    keys.len() - rest.len()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn keys_come_out_in_order_and_an_overlong_one_stays_overlong() {
        let (longest, overlong) = ("k".repeat(KEY_BYTES), "é".repeat(KEY_BYTES));
        let mut builder = KeysBuilder::default();
        ["ada", "", &longest, &overlong].into_iter().for_each(|key| builder.push(carried_part(key).as_bytes()));
        let mut keys = builder.build();
        for key in ["ada", "", &longest, &overlong[..KEY_BYTES + 2]] {
            assert_eq!(keys.first(), key);
            keys.drop_first();
        }
        assert_eq!(keys.size(), 0);
    }
}
