//! Only Linux lets a process choose its threads' cores.

use crate::runtime::cores::Cores;

pub fn start_monitor(_: Cores) {}

pub fn register_shard_thread(_is_main: bool) {}

pub fn stop_monitor() {}

pub fn register_edge_thread() {}

pub fn has_own_core() -> bool {
    false
}
