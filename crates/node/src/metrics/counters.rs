//! What a node has done since its process started.

use std::{
    collections::BTreeMap,
    sync::atomic::{AtomicU64, Ordering::Relaxed},
};

use serde::{Deserialize, Serialize};
use tidewater_protocol::{RuntimeVersion, Unavailable, workers::RequestCounts};
use tidewater_storage::{SetAside, Space};

use crate::{Answers, EndpointCounters, Refused};

/// Plain numbers, kept by the main thread.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Counters {
    /// When the process started, by its wall clock.
    pub started_micros: u64,
    /// The newest that its build knows.
    pub runtime_version: RuntimeVersion,
    /// Rounds of reading, running the protocol and writing, on all threads.
    pub turns: u64,
    pub requests: u64,
    pub messages_sent: u64,
    pub messages_received: u64,
    /// Not sent, because too much was already waiting for the peer.
    pub messages_dropped: u64,
    pub bytes_sent: u64,
    /// Of those, the tags of chains and their results.
    pub tag_bytes_sent: u64,
    pub bytes_received: u64,
    /// Socket reads and writes, each of which may carry many messages.
    pub reads: u64,
    pub writes: u64,
    pub open_links: u64,
    /// Nodes that are reached through a relay at present.
    pub detours: u64,
    pub flushes: u64,
    pub bytes_flushed: u64,
    pub outside_calls: u64,
    /// Times that this node began to lead a shard.
    pub elections: u64,
    pub actions_discarded: u64,
    /// Times that the node started afresh inside its process, after a disk error or a panic.
    pub reboots: u64,
    /// What its replicas have taken out of use, and an operator has not removed.
    pub set_aside: Option<SetAside>,
    pub disk: Space,
    /// For all of the process's threads.
    pub cpu_micros: u64,
    pub context_switches: u64,
    pub peak_memory_bytes: u64,
    /// Only for an ingress that has answered.
    pub answers: Option<Answers>,
    /// The requests that came in here and got a retryable error, by its reason.
    pub refused: BTreeMap<Unavailable, Refused>,
    pub worker_requests: RequestCounts,
    /// The threads that have workers, or need some, by their names.
    pub endpoints: BTreeMap<String, EndpointCounters>,
    /// By how many microseconds its wall clock is ahead of the asking node's.
    #[serde(skip)]
    pub clock_ahead: Option<i64>,
}

/// What one thread has sent.
#[derive(Default)]
pub(crate) struct Sent([AtomicU64; 5]);

impl Sent {
    /// Only for that thread.
    pub fn take_from(&self, counters: &mut Counters) {
        for (total, count) in self.0.iter().zip(counters.of_sending()) {
            total.store(total.load(Relaxed) + std::mem::take(count), Relaxed);
        }
    }

    pub fn add_to(&self, counters: &mut Counters) {
        self.0.iter().zip(counters.of_sending()).for_each(|(total, count)| *count += total.load(Relaxed));
    }
}

impl Counters {
    fn of_sending(&mut self) -> [&mut u64; 5] {
        let Counters { messages_sent, messages_dropped, bytes_sent, tag_bytes_sent, writes, .. } = self;
        [messages_sent, messages_dropped, bytes_sent, tag_bytes_sent, writes]
    }
}
