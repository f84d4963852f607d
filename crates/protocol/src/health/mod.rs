//! Which nodes are unwell, as their peers see it.
//!
//! A node pings its *peers*: the few nodes with which it shares a shard, however many shards that is. The peer's main
//! thread answers ahead of any work, unless another thread is stuck, and says how its disk is doing. So one figure, the
//! wait for an answer, covers a dead process, a stuck thread, a starved machine, and a link that is slow, lossy or cut in
//! either direction. It leaves out the queues of a node that is merely busy.
//!
//! - [`peer`] is what the pings to one node have shown, and [`detector`] compares the peers with each other.
//! - [`pulse`] is what an answer says of the other threads.
//! - [`pace`] compares their clocks, and [`own_disk`] times this node's flushes apart from its slow code.
//! - [`view`] is the verdict, which the replicas on every thread act on.
//!
//! One node's opinion moves nothing: an election needs a quorum of followers, and so does a leader before it gives way.
//! Nothing here bears on safety. A wrong verdict costs a change of leader.

mod detector;
mod own_disk;
mod pace;
mod peer;
mod pulse;
mod view;

pub use detector::Detector;
pub(crate) use detector::VERY_SLOW_FLUSH;
pub use pulse::{Pulse, Pulses};
use serde::{Deserialize, Serialize};
pub use view::Health;

use crate::Micros;

/// What is wrong with a node, the gravest first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum HealthFault {
    /// Nothing comes from it.
    Silent,
    /// Its own pings come, but no answers.
    Unanswering,
    /// It answers much later than other nodes do.
    SlowAnswers,
    /// Its flushes take much longer than those of other nodes.
    SlowDisk,
    /// An outside call has blocked one of its threads.
    BlockedCall,
    /// It has been told to stop, and must not be handed back what it has just handed over.
    Stopping,
    /// It was unwell a moment ago, and is given no shard to lead until it has stayed well for a while, and caught up.
    Recovering,
}

impl HealthFault {
    /// As in JSON and in metrics.
    pub fn name(self) -> &'static str {
        match self {
            HealthFault::Silent => "silent",
            HealthFault::Unanswering => "unanswering",
            HealthFault::SlowAnswers => "slow_answers",
            HealthFault::SlowDisk => "slow_disk",
            HealthFault::BlockedCall => "blocked_call",
            HealthFault::Stopping => "stopping",
            HealthFault::Recovering => "recovering",
        }
    }

    /// For an operator.
    pub fn describe(self) -> &'static str {
        match self {
            HealthFault::Silent => "it is silent: down, frozen or cut off",
            HealthFault::Unanswering => "it sends but does not answer: a thread is stuck, or it is cut off one way",
            HealthFault::SlowAnswers => "it answers slowly: it is short of CPU, or its network delays or loses packets",
            HealthFault::SlowDisk => "its disk syncs slowly",
            HealthFault::BlockedCall => {
                "an outside call has blocked one of its threads: restart it, and mend that code"
            }
            HealthFault::Stopping => "it has been told to stop",
            HealthFault::Recovering => {
                "it seems well again, and leads nothing until that has lasted and it has caught up"
            }
        }
    }

    /// Whether a leader on such a node cannot be expected to hand over, and must be voted out.
    pub(crate) fn is_unreachable(self) -> bool {
        matches!(self, HealthFault::Silent | HealthFault::Unanswering)
    }
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Ping {
    /// The sender's boot id and its clock, which come back in the answer.
    pub boot: u64,
    pub sent: Micros,
    /// What the sender finds wrong with the receiver.
    pub complaint: Option<HealthFault>,
    /// The receiver is on probation, and all the sender's other peers are well.
    pub singles_out: bool,
    /// A digest of the sender's [`Quarantine`](crate::Quarantine).
    pub verdicts: u64,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Pong {
    pub boot: u64,
    pub sent: Micros,
    /// How long the answering node's flushes take at present, or zero if it has had none lately.
    pub flush: Micros,
    /// One of its replicas is catching up.
    pub is_behind: bool,
    pub has_blocked_call: bool,
    pub is_stopping: bool,
    /// The answering node's, since it must hold whatever its leaders let in.
    pub memory_mebibytes: u32,
    /// The answering node's, since no leader may shorten a retention by itself.
    pub retention: Micros,
    pub is_retention_given: bool,
}
