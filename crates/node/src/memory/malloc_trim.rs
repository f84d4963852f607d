//! Having the allocator give large blocks back to the system, once memory is no longer plentiful.
//!
//! The C library learns to carve blocks of up to 32 MiB from its heap, which is quick. But values, log entries and heads of all
//! sizes come and go there, and the holes that they leave came to nearly half of a node's memory. In mimalloc's heap it was a quarter.

use std::{
    ffi::c_long,
    sync::atomic::{AtomicBool, Ordering::Relaxed},
};

use libmimalloc_sys::{mi_option_get, mi_option_set, mi_option_t};
use nix::sys::resource::{UsageWho, getrusage};
use tidewater_protocol::{MILLISECOND, Micros};

const LOOK_EVERY: Micros = 200 * MILLISECOND;
const PART_OF_MEMORY: usize = 4;
/// mimalloc keeps the heap that it has, which mapped blocks cannot use. So it is made thrifty from the start, or never.
const SMALL_MEMORY: usize = 2 << 30;

/// Two of mimalloc's options, for which the bindings have no names, with their defaults in kibibytes.
const ARENA_RESERVE: (mi_option_t, c_long) = (23, 1 << 20);
const ARENA_MAX_OBJECT_SIZE: (mi_option_t, c_long) = (45, 2 << 20);

static IS_MIMALLOC_THRIFTY: AtomicBool = AtomicBool::new(false);

#[derive(Default)]
pub struct MallocTrim {
    next_look: Micros,
}

impl MallocTrim {
    pub fn watch(&mut self, now: Micros, memory: usize) {
        if now >= self.next_look {
            self.next_look = now + LOOK_EVERY;
            let peak_kibibytes = getrusage(UsageWho::RUSAGE_SELF).map_or(0, |usage| usage.max_rss() as usize);
            if peak_kibibytes > (memory / PART_OF_MEMORY) >> 10 {
                self.next_look = Micros::MAX;
                map_large_blocks();
            }
            if !mimalloc_maps_large_blocks() && memory <= SMALL_MEMORY {
                make_mimalloc_thrifty(memory);
            }
        }
    }
}

pub fn mimalloc_maps_large_blocks() -> bool {
    IS_MIMALLOC_THRIFTY.load(Relaxed)
}

/// Both sizes go by the memory, so that a process needs only a few thousand mappings.
fn make_mimalloc_thrifty(memory: usize) {
    let kibibytes = (memory >> 10) as c_long;
    IS_MIMALLOC_THRIFTY.store(true, Relaxed);
    lower(ARENA_MAX_OBJECT_SIZE, (kibibytes / 2048).max(512));
    // A limit on data counts what is reserved, used or not.
    lower(ARENA_RESERVE, (kibibytes / 32).max(32 << 10));
}

/// Leaves an option that has another value: an operator has set it, or its number means something else to this mimalloc.
fn lower((option, default): (mi_option_t, c_long), value: c_long) {
    // SAFETY: an option is a plain number, which the allocator reads as it goes.
    unsafe {
        if mi_option_get(option) == default {
            mi_option_set(option, value.min(default));
        }
    }
}

#[cfg(all(target_os = "linux", target_env = "gnu"))]
fn map_large_blocks() {
    use nix::libc::{M_MMAP_MAX, M_MMAP_THRESHOLD, mallopt};
    // SAFETY: these only set two numbers, under the allocator's lock.
    unsafe {
        // Half of the mappings that a process may usually have.
        mallopt(M_MMAP_MAX, 32 << 10);
        mallopt(M_MMAP_THRESHOLD, 256 << 10);
    }
}

#[cfg(not(all(target_os = "linux", target_env = "gnu")))]
fn map_large_blocks() {}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn this_version_of_mimalloc_takes_both_options() {
        make_mimalloc_thrifty(1 << 30);
        // SAFETY: it only reads two numbers.
        let values = [ARENA_MAX_OBJECT_SIZE, ARENA_RESERVE].map(|(option, _)| unsafe { mi_option_get(option) });
        assert_eq!(values, [512, 32 << 10]);
    }
}
