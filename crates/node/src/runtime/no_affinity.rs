//! Only Linux lets a process choose its threads' cores.

use crate::runtime::cores::Cores;

pub fn start_monitor(_: Cores) {}

pub fn register_shard_thread() {}

pub fn stop_monitor() {}
