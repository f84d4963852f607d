//! The identities that every other module speaks in.

use serde::{Deserialize, Serialize};

/// A time or a span in microseconds, on a node's own monotonic clock. Never compared between nodes.
pub type Micros = u64;

pub const MILLISECOND: Micros = 1_000;
pub const SECOND: Micros = 1_000_000;

/// Microseconds since 1970, by one machine's wall clock. Only workflows' own timers go by it.
pub type WallTime = u64;

/// One leader's reign over a shard: its Raft term.
pub type Incarnation = u64;

/// No application can have a service of this name.
pub const BUILT_IN_SERVICE: &str = ".tidewater";

/// The service on whose shards a built-in key or id lives.
pub fn host_of(key: &str) -> &str {
    key.split_once('/').map_or(key, |(service, _)| service)
}

/// One process, by its place in the [`Layout`](crate::Layout).
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct NodeId(pub u16);

/// One service instance, by its place in the [`Layout`](crate::Layout).
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ShardId(pub u16);

impl ShardId {
    /// The coordinator is replicated like any other shard.
    pub const COORDINATOR: ShardId = ShardId(0);
}

/// A handler, effect or workflow, by a hash of its name, so that it means the same in every build.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct HandlerId(#[serde(with = "postcard::fixint::le")] pub u32);

impl HandlerId {
    pub const fn of(service: &str, name: &str) -> HandlerId {
        use xxhash_rust::const_xxh32::xxh32;
        HandlerId(xxh32(name.as_bytes(), xxh32(service.as_bytes(), 0)))
    }
}

/// One start of a workflow. If the start is lost and the client tries again, that is another run.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct RunId {
    /// The shard that runs the workflow.
    pub home: ShardId,
    pub incarnation: Incarnation,
    /// Grows with each run started in that incarnation.
    pub serial: u64,
}

impl RunId {
    /// Below every run of this home.
    #[doc(hidden)]
    pub fn first(home: ShardId) -> RunId {
        RunId { home, incarnation: 0, serial: 0 }
    }
}

/// One step of a run. A service carries out a step once, however often it is sent.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct StepId {
    pub run: RunId,
    pub position: u32,
}

impl StepId {
    /// As workers are told it.
    #[doc(hidden)]
    pub fn to_text(self) -> String {
        format!("{}.{}.{}/{}", self.run.home.0, self.run.incarnation, self.run.serial, self.position)
    }

    #[doc(hidden)]
    pub fn from_text(text: &str) -> Option<StepId> {
        let (home, rest) = text.split_once('.')?;
        let (incarnation, rest) = rest.split_once('.')?;
        let (serial, position) = rest.split_once('/')?;
        let (home, incarnation) = (ShardId(home.parse().ok()?), incarnation.parse().ok()?);
        Some(StepId {
            run: RunId { home, incarnation, serial: serial.parse().ok()? },
            position: position.parse().ok()?,
        })
    }
}
