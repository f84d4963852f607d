//! Asking the processor for memory ahead of its use.
//!
//! A logged action or a changed row has left the cache by the time that it is settled or saved. Both are handled in
//! batches, so their misses can overlap. A buffer that is filled slowly is cold too: a thread with a hundred replicas
//! appends to more of them than the processor can follow.

const LINE_BYTES: usize = 64;
/// The processor sees by itself that a longer read goes on.
const MOST_LINES: usize = 8;
/// Of a value that is used in no order.
const MOST_LINES_OF_A_WHOLE: usize = 32;
/// How far ahead of its end a growing buffer is loaded.
const AHEAD_BYTES: usize = 3 * LINE_BYTES;

/// Begins to load the start of this value into the cache.
#[inline]
pub fn prefetch<T: ?Sized>(value: &T) {
    prefetch_bytes(std::ptr::from_ref(value).cast(), size_of_val(value), MOST_LINES);
}

/// Begins to load a large structure, whose fields would otherwise miss one after another.
#[inline]
pub fn prefetch_whole<T: ?Sized>(value: &T) {
    prefetch_bytes(std::ptr::from_ref(value).cast(), size_of_val(value), MOST_LINES_OF_A_WHOLE);
}

/// Begins to load so many lines from the start of this value on, however long it is. That takes no loop.
#[inline]
pub fn prefetch_lines<const LINES: usize, T: ?Sized>(value: &T) {
    (0..LINES).for_each(|line| prefetch_line(std::ptr::from_ref(value).cast::<i8>().wrapping_add(line * LINE_BYTES)));
}

/// For a buffer to which so many bytes have just been `added`: keeps the room for its next few additions loaded.
#[inline]
pub fn prefetch_room(buffer: &[u8], added: usize) {
    let ahead = buffer.as_ptr_range().end.cast::<i8>().wrapping_add(AHEAD_BYTES);
    prefetch_line(ahead);
    prefetch_line(ahead.wrapping_sub(LINE_BYTES));
    if added > 2 * LINE_BYTES {
        prefetch_bytes(buffer.as_ptr_range().end.cast(), added, MOST_LINES);
    }
}

/// Begins to load the line after this value's last, for a queue that it is the end of.
#[inline]
pub fn prefetch_following<T>(value: &T) {
    prefetch_line(std::ptr::from_ref(value).cast::<i8>().wrapping_add(size_of::<T>() + LINE_BYTES));
}

#[inline]
fn prefetch_bytes(start: *const i8, bytes: usize, most_lines: usize) {
    let lines = (start.addr() % LINE_BYTES + bytes).div_ceil(LINE_BYTES);
    (0..lines.min(most_lines)).for_each(|line| prefetch_line(start.wrapping_add(line * LINE_BYTES)));
}

/// Any address will do, also one that may not be read.
#[inline(always)]
pub fn prefetch_line<T>(_address: *const T) {
    #[cfg(target_arch = "x86_64")]
    // SAFETY: it is only a hint, and every x86-64 processor has it.
    unsafe {
        use std::arch::x86_64::{_MM_HINT_T0, _mm_prefetch};
        _mm_prefetch::<_MM_HINT_T0>(_address.cast());
    }
}
