//! How well the network, the disks and the outside behave. They can change at any time.

use tidewater_protocol::{MILLISECOND, Micros};

/// How a disk treats the flushes that it has at the same time.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum DiskKind {
    /// They overlap, and each takes about as long.
    Steady,
    /// They overlap, and each takes from half to one and a half times the usual, so they land in no order.
    Reordering,
    /// Each waits for the one before.
    OneAtATime,
}

/// The default is a healthy cluster, in which nothing is lost and every link delivers in order.
#[derive(Clone, Debug, PartialEq)]
pub struct Conditions {
    /// The least time that a message takes.
    pub latency: Micros,
    /// The most that a message takes on top of that.
    pub jitter: Micros,
    /// What a message between two zones takes besides.
    pub zone_latency: Micros,
    /// The longest that a thread takes to get round to an input. Inputs that come meanwhile join the batch.
    pub busy: Micros,
    /// The fewest and the most threads that a node runs, drawn anew at each start.
    pub threads: (u64, u64),
    /// The cores that a node is told it has for each four threads, when it starts.
    pub cores: f32,
    /// The bytes of memory that a node is told it has, when it starts.
    pub memory: usize,
    /// What the nodes' disks are like.
    pub disks: DiskKind,
    /// The longest that one change to the settled store takes.
    pub store_time: Micros,
    /// Whether stored rows must be fetched before they can be read without waiting.
    pub has_cold_rows: bool,
    /// The longest that an outside call, or its answer, is under way.
    pub outside_time: Micros,
    /// The chance that a message is lost.
    pub loss: f64,
    /// The chance that a message arrives twice.
    pub repeats: f64,
    /// The chance that a message falls behind later ones, by anything up to seconds.
    pub stragglers: f64,
    /// The chance that a flush or a change to the store takes many times as long as it should.
    pub disk_hiccups: f64,
    /// The chance that an outside call, or its answer, is lost or very late.
    pub outside_trouble: f64,
}

impl Default for Conditions {
    fn default() -> Conditions {
        Conditions {
            latency: 100,
            jitter: 100,
            zone_latency: 0,
            busy: 20,
            threads: (1, 1),
            cores: 8.0,
            memory: 64 << 30,
            disks: DiskKind::Steady,
            store_time: 2 * MILLISECOND,
            has_cold_rows: false,
            outside_time: MILLISECOND,
            loss: 0.0,
            repeats: 0.0,
            stragglers: 0.0,
            disk_hiccups: 0.0,
            outside_trouble: 0.0,
        }
    }
}

impl Conditions {
    /// The same speeds, with nothing going wrong.
    pub fn healed(&self) -> Conditions {
        Conditions { loss: 0.0, repeats: 0.0, stragglers: 0.0, disk_hiccups: 0.0, outside_trouble: 0.0, ..*self }
    }
}
