//! Having the C library give large blocks back to the system, once memory is no longer plentiful.
//!
//! It learns to carve blocks of up to 32 MiB from its heap, which is quick. But values, log entries and heads of all
//! sizes come and go there, and the holes that they leave came to nearly half of a node's memory.

use nix::sys::resource::{UsageWho, getrusage};
use tidewater_protocol::{MILLISECOND, Micros};

const LOOK_EVERY: Micros = 200 * MILLISECOND;
const PART_OF_MEMORY: usize = 4;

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
