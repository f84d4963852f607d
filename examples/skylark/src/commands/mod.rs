//! The four kinds of process that make up a running Skylark.

pub mod gateway;
pub mod node;
pub mod up;
pub mod worker;
mod worker_cores;
mod worker_programs;
