//! Writing a value as JSON, with a limit on its depth, into a buffer that the thread reuses.

use std::{cell::Cell, ops::Deref};

use serde::Serialize;

use super::serializer::Writer;

const SPARE_BYTES: usize = 16 << 10;

thread_local! {
    /// The buffer that the last value was written to, emptied.
    static SPARE: Cell<Vec<u8>> = const { Cell::new(vec![]) };
}

/// JSON in the thread's spare buffer, which goes back when this is dropped.
pub(super) struct Text(Vec<u8>);

pub(super) struct Written {
    /// Whether serde has [buffered](super::buffered_sets) any part of the value.
    pub has_met_buffer: bool,
}

impl Text {
    #[inline]
    pub fn new() -> Text {
        Text(SPARE.take())
    }

    /// Fails if the value has more than `deepest` levels of arrays and objects.
    #[inline(never)]
    pub fn write(&mut self, value: &impl Serialize, deepest: usize) -> serde_json::Result<Written> {
        let mut writer = Writer::new(&mut self.0, deepest);
        value.serialize(&mut writer).map(|()| Written { has_met_buffer: writer.has_met_buffer })
    }

    #[inline]
    pub fn buffer(&mut self) -> &mut Vec<u8> {
        &mut self.0
    }

    pub fn replace(&mut self, text: impl Into<Vec<u8>>) {
        self.0 = text.into();
    }
}

impl Deref for Text {
    type Target = [u8];

    #[inline]
    fn deref(&self) -> &[u8] {
        &self.0
    }
}

impl Drop for Text {
    fn drop(&mut self) {
        if self.0.capacity() <= SPARE_BYTES {
            self.0.clear();
            SPARE.set(std::mem::take(&mut self.0));
        }
    }
}

/// Lends the value's JSON to `borrower`, unless it has more than `deepest` levels of arrays and objects.
#[inline]
pub(super) fn with_json<R>(
    value: &impl Serialize,
    deepest: usize,
    borrower: impl FnOnce(&[u8]) -> R,
) -> serde_json::Result<R> {
    let mut text = Text::new();
    text.write(value, deepest).map(|_| borrower(&text))
}
