//! Logging a chain once: a step's record rides with its chain, and the shard that has the chain's next barrier logs it.
//!
//! That shard, the *carrier*, then waits for its own commit alone, and the step's shard flushes when it suits it. The step's own log
//! still decides its fate. A carrier only keeps the record until then, for the shard's next leader to rescue.
//!
//! - The [`lease`] lists the carriers that this shard may use, and [`stamping`] decides which steps may ride.
//! - A [`carrier`] logs the records that reach it, and releases them.
//!
//! `replication::rescue` has the recovery, and `docs/internals/log-once.md` the rules.

mod carrier;
mod lease;
mod stamping;

pub use self::{
    lease::Lease,
    stamping::{Saving, Stamps},
};
