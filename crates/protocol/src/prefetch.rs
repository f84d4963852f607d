//! Asking the processor for memory ahead of its use.
//!
//! A logged action or a changed row has left the cache by the time that it is settled or saved. Both are handled in
//! batches, so their misses can overlap.

const LINE_BYTES: usize = 64;
/// The processor sees by itself that a longer read goes on.
const MOST_LINES: usize = 8;

/// Begins to load the start of these bytes into the cache.
#[inline]
pub fn prefetch(bytes: &[u8]) {
    for _byte in bytes.iter().step_by(LINE_BYTES).chain(bytes.last()).take(MOST_LINES) {
        #[cfg(target_arch = "x86_64")]
        // SAFETY: it is only a hint, and every x86-64 processor has it.
        unsafe {
            use std::arch::x86_64::{_MM_HINT_T0, _mm_prefetch};
            _mm_prefetch::<_MM_HINT_T0>(std::ptr::from_ref(_byte).cast());
        }
    }
}
