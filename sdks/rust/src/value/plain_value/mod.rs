//! Types that are proved, when they are compiled, to read back as they were written.
//!
//! Such a type has a writer and a reader of its own, which need no round trip and no check for losses. Neither ever judges a
//! value: each gives `None` for whatever is unusual, and serde and the checks then do the whole value as for any other type.
//!
//! - The derive is in the crate `tidewater-derive`, and `std_types` has the types that it builds on.
//! - A [`Field`] of any other type is checked alone, for each value.
//! - Generic code finds a type's writer and reader in the `registry`.

mod field;
mod registry;
mod std_types;
#[cfg(test)]
mod tests;

pub use serde;

pub use self::{
    field::{CheckedField, Field},
    registry::register,
};
use super::{Value, writing::Text};

/// A value that may be deeper is left to the usual path, which knows the limits. It is below both.
const LEVELS: usize = 32;

/// A [`Value`] that is several times quicker to write and to read, since its declaration proves that it reads back unchanged.
///
/// Derive it in the place of serde's `Serialize` and `Deserialize`, which the derive also implements. The JSON stays the same,
/// so a build may add or remove the derive freely. `docs/coding/values.md` says which attributes and fields it takes.
pub trait PlainValue: Value {
    /// Appends what `serde_json` would, in at most so many `levels` of brackets. Gives `Some` only if that reads back equal.
    #[doc(hidden)]
    fn write(&self, text: &mut Vec<u8>, levels: usize) -> Option<()>;

    /// Takes a value off the front. Gives `Some` only if [`write`](Self::write) would give the very bytes that were taken.
    #[doc(hidden)]
    fn read(text: &mut &[u8], levels: usize) -> Option<Self>;
}

#[inline(always)]
pub fn skip<const N: usize>(text: &mut &[u8], expected: &[u8; N]) -> Option<()> {
    *text = text.split_first_chunk().filter(|(first, _)| *first == expected)?.1;
    Some(())
}

/// `None` if the value needs the usual path.
#[inline]
pub(super) fn write<T: Value>(value: &T) -> Option<Text> {
    let (codec, mut text) = (registry::find::<T>()?, Text::new());
    (codec.write)(value, text.buffer(), LEVELS).map(|()| text)
}

/// `None` if the text needs the usual path.
#[inline]
pub(super) fn read<T: Value>(mut text: &[u8]) -> Option<T> {
    (registry::find::<T>()?.read)(&mut text, LEVELS).filter(|_| text.is_empty())
}
