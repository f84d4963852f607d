//! Writing a value as JSON, with a limit on its depth, into a buffer that the thread reuses.

use std::cell::Cell;

use serde::Serialize;

use super::serializer::Writer;

const SPARE_BYTES: usize = 16 << 10;

thread_local! {
    /// The buffer that the last value was written to, emptied.
    static SPARE: Cell<Vec<u8>> = const { Cell::new(vec![]) };
}

/// Lends the value's JSON to `borrower`, unless it has more than `deepest` levels of arrays and objects.
pub(super) fn with_json<R>(
    value: &impl Serialize,
    deepest: usize,
    borrower: impl FnOnce(&[u8]) -> R,
) -> serde_json::Result<R> {
    with_text(value, deepest, |text, _| borrower(text))
}

/// Likewise, and says whether serde has [buffered](super::buffered_sets) any part of the value.
pub(super) fn with_text<R>(
    value: &impl Serialize,
    deepest: usize,
    borrower: impl FnOnce(&[u8], bool) -> R,
) -> serde_json::Result<R> {
    let mut buffer = SPARE.take();
    let mut writer = Writer::new(&mut buffer, deepest);
    let was_buffered = value.serialize(&mut writer).map(|()| writer.has_met_buffer);
    let result = was_buffered.map(|was_buffered| borrower(&buffer, was_buffered));
    buffer.clear();
    buffer.shrink_to(SPARE_BYTES);
    SPARE.set(buffer);
    result
}
