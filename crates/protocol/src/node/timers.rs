//! When a thread's next sleeping run wakes, for a host that skips the time until then.

use super::ShardThread;
use crate::WallTime;

impl ShardThread {
    /// Of the shards that it leads. It knows of evicted runs' timers only once it has had a turn to read them.
    pub fn next_timer(&self) -> Option<WallTime> {
        self.replicas.iter().filter_map(|(_, replica)| replica.working_leader()?.next_timer()).min()
    }
}
