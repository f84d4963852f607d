//! A row of a table with a lifetime has its *deadline* between its value and its label: the shard's age at which it expires.
//!
//! ```text
//! JSON, seconds in four bytes, MARK
//! ```

use bytes::Bytes;

use super::Label;
use crate::Slot;

/// No JSON ends in this byte.
const MARK: u8 = 0xfe;

pub fn with_deadline(value: &[u8], seconds: u32) -> Vec<u8> {
    [value, &seconds.to_le_bytes(), &[MARK]].concat()
}

#[inline]
fn split(value: &[u8]) -> Option<(&[u8], u32)> {
    let (json, seconds) = value.strip_suffix(&[MARK])?.split_last_chunk()?;
    Some((json, u32::from_le_bytes(*seconds)))
}

/// A table's value as its handlers see it.
#[inline]
pub fn without_deadline(mut value: Bytes) -> Bytes {
    if let Some((json, _)) = split(&value) {
        value.truncate(json.len());
    }
    value
}

/// The slot of a table's labelled row, if its deadline has passed at this age in seconds.
pub fn slot_if_expired(labelled: &[u8], age: u32) -> Option<Slot> {
    let (value, label) = Label::split(labelled)?;
    (split(value)?.1 <= age).then_some(label.slot)
}
