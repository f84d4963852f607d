//! Asking the processor for memory ahead of its use.
//!
//! A logged action or a changed row has left the cache by the time that it is settled or saved. Both are handled in
//! batches, so their misses can overlap. A buffer that is filled slowly is cold too: a thread with a hundred replicas
//! appends to more of them than the processor can follow.

const LINE_BYTES: usize = 64;
/// The processor sees by itself that a longer read goes on.
const MOST_LINES: usize = 8;

/// Begins to load the start of this value into the cache.
#[inline]
pub fn prefetch<T: ?Sized>(value: &T) {
    prefetch_bytes(std::ptr::from_ref(value).cast(), size_of_val(value));
}

/// Begins to load the line after this value's last, for a queue that it is the end of.
#[inline]
pub(crate) fn prefetch_following<T>(value: &T) {
    prefetch_bytes(std::ptr::from_ref(value).cast::<i8>().wrapping_add(size_of::<T>() + LINE_BYTES), 1);
}

#[inline]
fn prefetch_bytes(start: *const i8, bytes: usize) {
    let lines = (start.addr() % LINE_BYTES + bytes).div_ceil(LINE_BYTES);
    for _line in (0..lines.min(MOST_LINES)).map(|line| start.wrapping_add(line * LINE_BYTES)) {
        #[cfg(target_arch = "x86_64")]
        // SAFETY: it is only a hint, and every x86-64 processor has it.
        unsafe {
            use std::arch::x86_64::{_MM_HINT_T0, _mm_prefetch};
            _mm_prefetch::<_MM_HINT_T0>(_line);
        }
    }
}
