//! Keeping the heap's pages, and the next that it will grow into, backed by real memory.
//!
//! In a virtual machine the first touch of a huge page can take five milliseconds. Every slow turn of a busy node was
//! one such touch, so another thread makes them first. It needs mimalloc as the program's allocator.

use std::{ffi::c_long, ops::Range, sync::Once, thread, time::Duration};

use tidewater_protocol::{MILLISECOND, Micros, SECOND};

use super::malloc_trim::mimalloc_maps_large_blocks;
use crate::runtime::cores::Cores;

const LOOK_EVERY: Micros = 50 * MILLISECOND;
/// Of log, in a whole second. Nodes that never reach it stay small, though an overload begins with a burst.
const BUSY_BYTES: u64 = 1 << 20;

/// The allocator fills a region of address space chunk by chunk, and gives each chunk to one class of sizes.
const REGION_BYTES: usize = 1 << 30;
const CHUNK_BYTES: usize = 32 << 20;
const HUGE_PAGE_BYTES: usize = 2 << 20;

/// Purge delays, in milliseconds.
const PAST_A_FEW_CHECKPOINTS: c_long = 30_000;
const NEVER: c_long = -1;

static WARMING: Once = Once::new();

#[derive(Default)]
pub struct Warming {
    next_look: Micros,
    flushed: u64,
}

impl Warming {
    /// Begins once the node turns busy.
    pub fn watch(&mut self, now: Micros, flushed: u64, cores: Cores) {
        if now >= self.next_look {
            self.next_look = now + SECOND;
            if flushed - std::mem::replace(&mut self.flushed, flushed) >= BUSY_BYTES {
                // With no other core to run on, the thread would only stall the node sooner, and for longer.
                if cores.share > 1.0 { keep_memory_warm() } else { allow_huge_pages(true) }
            }
        }
    }
}

/// From now on the process keeps what it frees for half a minute. Call it first thing, in a program that uses mimalloc.
///
/// Memory freed at one checkpoint is wanted again by the next. In a virtual machine, getting it back from the system
/// stalls a node for milliseconds a megabyte.
pub fn keep_freed_memory() {
    set_purge_delay(PAST_A_FEW_CHECKPOINTS);
}

/// From now on the process keeps all that it frees, and has 32 MB more ready. Expect it to hold 200 MB or more.
pub fn keep_memory_warm() {
    WARMING.call_once(start_warming);
}

/// Until the node turns busy. Half of a quiet node's memory would otherwise be the unused ends of huge pages.
pub fn keep_memory_small() {
    if !WARMING.is_completed() {
        allow_huge_pages(false);
    }
}

#[cfg(target_os = "linux")]
fn allow_huge_pages(allow: bool) {
    nix::sys::prctl::set_thp_disable(!allow).ok();
}

#[cfg(not(target_os = "linux"))]
fn allow_huge_pages(_: bool) {}

/// How long the allocator keeps freed memory before it gives that back to the system.
fn set_purge_delay(milliseconds: c_long) {
    // The bindings have no name for `mi_option_purge_delay`.
    const PURGE_DELAY: libmimalloc_sys::mi_option_t = 15;
    // SAFETY: an option is a plain number, which the allocator reads as it goes.
    unsafe { libmimalloc_sys::mi_option_set(PURGE_DELAY, milliseconds) };
}

fn start_warming() {
    allow_huge_pages(true);
    let first = Box::new(0u8);
    let address = (&raw const *first).addr();
    if !is_in_use(address) {
        return;
    }
    set_purge_delay(NEVER);
    let mut start = address / CHUNK_BYTES * CHUNK_BYTES;
    while is_in_use(start - CHUNK_BYTES) {
        start -= CHUNK_BYTES;
    }
    // Without the thread, the node is only slower.
    let _ = thread::Builder::new().name("warming".into()).spawn(move || stay_ahead(start..start));
}

fn stay_ahead(mut warm: Range<usize>) {
    loop {
        let next = if mimalloc_maps_large_blocks() { warm.clone() } else { next_free_chunk() };
        if !(warm.start..warm.start + REGION_BYTES).contains(&next.start) {
            warm = next.start..next.start;
        }
        let mut end = warm.end.max(next.end);
        while is_in_use(end - CHUNK_BYTES) || is_in_use(end) {
            end += CHUNK_BYTES;
        }
        (warm.end..end).step_by(HUGE_PAGE_BYTES).for_each(populate);
        warm.end = end;
        thread::sleep(Duration::from_micros(LOOK_EVERY));
    }
}

fn is_in_use(address: usize) -> bool {
    // SAFETY: any address may be asked about.
    unsafe { libmimalloc_sys::mi_is_in_heap_region(std::ptr::without_provenance(address)) }
}

/// Only an empty chunk has room for a block this large. It is never written, and is given back at once.
fn next_free_chunk() -> Range<usize> {
    let block = std::hint::black_box(Vec::<u8>::with_capacity(CHUNK_BYTES - HUGE_PAGE_BYTES));
    let start = block.as_ptr().addr() / CHUNK_BYTES * CHUNK_BYTES;
    start..start + CHUNK_BYTES
}

#[cfg(target_os = "linux")]
fn populate(page: usize) {
    use nix::libc::{MADV_POPULATE_WRITE, madvise};
    // SAFETY: this advice changes no contents, and fails harmlessly where nothing is mapped.
    unsafe { madvise(std::ptr::without_provenance_mut(page), HUGE_PAGE_BYTES, MADV_POPULATE_WRITE) };
}

#[cfg(not(target_os = "linux"))]
fn populate(_: usize) {}
