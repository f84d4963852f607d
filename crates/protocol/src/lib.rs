//! Tidewater's protocol, as state machines with no socket, clock, thread or ambient randomness.
//!
//! A real process and the simulator both drive the same [`Node`] and its [`ShardThread`]s, through [`Input`] and
//! [`Output`].
//!
//! From the top down. Each of these builds only on those below it:
//!
//! - `node` has the threads that give turns to its replicas, and `router` says which thread has which.
//! - `coordinator` watches over all nodes, and `health` over the few that share shards with this one.
//! - `replication` keeps one shard's log on three nodes.
//! - `shard` runs the `application`'s code against the state machine, ahead of the log.
//! - `state_machine` is what a log adds up to.
//! - `speculation` has the tags, fates and barrier that make running ahead safe.
//! - `log` has the entries, and `layout` says where shards and keys are.
//!
//! All of them share one `context`, and speak in [`message`]s. `host`, `request` and `event` are what else goes in and
//! out. `codec` encodes all of those, and [`value`] the application's own values inside them.
//! `step_keys` take each step's key to its handler, and `row_key` says how that key's rows are stored.
//! Between a node and its links, `detour` takes messages round one that is bad.
//! The [`Catalog`] says what an application declares, and a `code_host` runs its code. For [`LinkedCode`], every call goes
//! through the [`door`]. The node can see each [`visit`], and puts those that never come back in `quarantine`.
//! Code that runs in other processes is reached through [`workers`], in [`frames`]. The [`worker_core`] is the other end,
//! and both ends turn a step's uses of its rows into frames by `wire_uses`.
//! Beside them, `itinerary` leads a scan through the shards, `backup` copies them all, `history`, `tallies` and `timeline` keep
//! figures for operators, and `trace` tells the simulator what happened.
//!
//! `docs/tour.md` follows one checkout through them.

// These are what an application sees, through `tidewater`.
#[warn(missing_docs)]
mod application;
mod backup;
mod catalog;
mod changed_rows;
mod code_host;
pub mod codec;
mod context;
mod coordinator;
mod detour;
pub mod door;
mod event;
mod health;
pub mod history;
mod host;
mod itinerary;
#[warn(missing_docs)]
mod layout;
mod log;
pub mod message;
mod names;
mod node;
mod packer;
mod prefetch;
mod priority;
mod quarantine;
mod replication;
mod request;
mod resend_budget;
mod router;
mod row_key;
mod settings;
mod shard;
mod speculation;
mod stalls;
mod state_machine;
mod step_keys;
mod store_reader;
mod tallies;
mod timeline;
mod trace;
pub mod value;
pub mod visit;
mod wire_uses;
pub mod worker_core;
pub mod workers;

pub use application::{
    Application, Awaitable, CallQueue, Chain, ChildStep, Counter, Effect, Either, Failure, Flow, Handler, Idempotent,
    Leftovers, LinkedCode, Occurrence, Outside, Pool, Purpose, Retry, Signal, SignalId, State, Step, Table, Transcript,
    Unclear, Use, WorkerRuns, Workflow, queued,
};
pub use application::{
    BUILT_IN_SERVICE, Envelope, LIMIT_QUEUES, Limit, LimitQueue, Limiter, Permit, RunMessage, View, schedules,
};
pub use backup::*;
pub use catalog::{Catalog, ManifestDigest, ManifestError, Remote, StoredManifests};
pub use changed_rows::ChangedRows;
pub use coordinator::{Absence, AbsenceCause, Incident, Stall};
pub use detour::{Detours, Signatures};
pub use event::*;
pub use health::{HealthFault, Pulse};
pub use host::*;
pub use itinerary::Itinerary;
pub use layout::*;
pub use message::Message;
pub use names::*;
pub use node::{Boot, Node, ShardThread, ThreadBoot};
pub use prefetch::prefetch;
pub use priority::{Class, LONGEST_TURN};
pub use quarantine::{LONGEST_VISIT, Offence, Quarantine};
pub use replication::{Applier, Batch};
pub use request::*;
pub use router::{Router, ThreadId};
pub use row_key::RowName;
pub use settings::*;
pub use speculation::Point;
pub use stalls::{Loss, NotOverridden};
pub use tidewater_worker_protocol as frames;
pub use timeline::*;
pub use trace::*;
pub use value::{Removed, Value};
pub use workers::{ConnectionId, WorkerAction, WorkerEvent, WorkerInfo};
