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
pub fn carried_part(key: &str) -> &str {
    &key[..key.ceil_char_boundary(KEY_BYTES + 1)]
}

impl KeysBuilder {
    /// The key must be a [`carried_part`].
    pub fn push(&mut self, key: &[u8]) {
        // A chain of several short keys then needs no second allocation.
        self.0.reserve(if self.0.is_empty() { 128 } else { 0 });
        codec::append_bytes(key, &mut self.0);
    }

    /// Leaves out the first keys.
    pub fn skip(&mut self, count: usize) {
        self.0.drain(..size_of_first(count, &self.0));
    }

    pub fn build(self) -> Keys {
        Keys(self.0.into())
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
    pub fn first(&self) -> &str {
        codec::take_bytes(&mut &self.0[..]).and_then(|key| str::from_utf8(key).ok()).unwrap_or_default()
    }

    pub fn drop_first(&mut self) {
        self.0.advance(size_of_first(1, &self.0));
    }

    /// How many bytes they take.
    pub fn size(&self) -> usize {
        self.0.len()
    }
}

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
