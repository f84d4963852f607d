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
//! - `shard` runs the application's code against the state machine, ahead of the log.
//! - `state_machine` is what a log adds up to.
//! - `speculation` has the tags, fates and barrier that make running ahead safe.
//! - `log` has the entries.
//!
//! All of them share one `context`, and speak in [`message`]s. `host`, `response` and `event` are what else goes in and out.
//! Between a node and its links, `detour` takes messages round one that is bad.
//! The [`Catalog`] says what an application declares, and a `code_host` runs its code. Linked code that never comes back
//! is put in `quarantine`. Code that runs in other processes is reached through [`workers`], in [`frames`].
//! Beside them, `itinerary` leads a scan through the shards, `backup` copies them all, `history`, `tallies` and `timeline` keep
//! figures for operators, and `trace` tells the simulator what happened.
//!
//! Layouts and catalogs are in `tidewater-types`, and what applications are written with is in `tidewater-sdk`. This crate
//! re-exports both. `docs/internals/tour.md` follows one checkout through them.

mod backup;
mod changed_rows;
mod code_host;
mod context;
mod coordinator;
mod detour;
mod event;
mod hash_chains;
mod health;
pub mod history;
mod host;
mod itinerary;
mod log;
pub mod message;
mod node;
mod packer;
mod priority;
mod quarantine;
pub mod repair;
mod replication;
mod resend_budget;
mod response;
mod router;
mod row_blocks;
mod settings;
mod shard;
mod speculation;
mod stalls;
mod state_machine;
mod store_reader;
mod stored_files;
mod stream_cursor;
mod tallies;
mod timeline;
mod trace;
pub mod workers;

pub use backup::*;
pub use changed_rows::{ChangedRow, ChangedRows, Family};
pub use coordinator::{Absence, AbsenceCause, Incident, Stall};
pub use detour::{Detours, Signatures};
pub use event::*;
pub use health::{HealthFault, Pulse};
pub use host::*;
pub use itinerary::Itinerary;
pub use message::Message;
pub use node::{Boot, Node, ShardThread, ThreadBoot};
pub use priority::{Class, LONGEST_TURN};
pub use quarantine::{LONGEST_VISIT, Offence, Quarantine};
pub use replication::{Applier, Batch};
pub use response::*;
pub use router::{Router, ThreadId};
pub use row_blocks::*;
pub use settings::*;
pub use speculation::Point;
pub use stalls::{Loss, NotOverridden};
pub use stored_files::*;
pub use stream_cursor::{Shown, StreamCursor};
pub use tidewater_sdk::*;
pub use timeline::*;
pub use trace::*;
pub use workers::{ConnectionId, WorkerAction, WorkerEvent, WorkerInfo};
