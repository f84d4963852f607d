//! Feeds hostile bytes to Tidewater's decoders. No input may cause a panic, or take more than a little memory.

mod cluster;
#[cfg(test)]
mod forger;
mod http;
#[cfg(test)]
mod liar;
mod log;
mod specimens;
mod wire;
mod worker;

use std::alloc::System;

use cap::Cap;

/// Inputs are a few KiB. A decoder that believed a length in one would ask for far more than this.
const MEMORY_FOR_ONE_INPUT: usize = 32 << 20;

#[global_allocator]
static ALLOCATOR: Cap<System> = Cap::new(System, usize::MAX);

pub struct Target {
    pub name: &'static str,
    /// Valid inputs, for a fuzzer to start from.
    pub seeds: fn() -> Vec<Vec<u8>>,
    /// Says whether the input was understood.
    decode: fn(&[u8]) -> bool,
}

pub const WIRE: Target = Target { name: "wire", seeds: wire::seeds, decode: wire::decode };
pub const LOG: Target = Target { name: "log", seeds: log::seeds, decode: log::decode };
pub const HTTP: Target = Target { name: "http", seeds: http::seeds, decode: http::decode };
pub const CLUSTER: Target = Target { name: "cluster", seeds: wire::seeds, decode: cluster::decode };
pub const WORKER: Target = Target { name: "worker", seeds: worker::seeds, decode: worker::decode };
pub const TARGETS: [Target; 5] = [WIRE, LOG, HTTP, CLUSTER, WORKER];

impl Target {
    /// Says whether the input was understood. Aborts the process if it takes too much memory.
    pub fn feed(&self, input: &[u8]) -> bool {
        ALLOCATOR.set_limit(ALLOCATOR.allocated() + MEMORY_FOR_ONE_INPUT).expect("the limit is above what is in use");
        (self.decode)(input)
    }
}
