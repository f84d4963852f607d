//! Tidewater's protocol, as state machines with no socket, clock, thread or ambient randomness.
//!
//! A real process and the simulator both drive the same [`Node`], through [`Input`] and [`Output`].
//!
//! From the outside in:
//!
//! - `host`, `request`, [`message`] and `event` are what goes in and out.
//! - `node` gives turns to its replicas, and `coordinator` watches over all nodes.
//! - `replication` keeps one shard's log, and `ledger` is what that log adds up to.
//! - `leader` runs the `application`'s code against the ledger, ahead of the log.
//! - `speculation` has the tags, fates and barrier that make running ahead safe.
//! - `layout` says where shards and keys are, `itinerary` leads a scan through them, and `backup` copies them all.
//!
//! `docs/tour.md` follows one checkout through them.

// These are what an application sees, through `tidewater`.
#[warn(missing_docs)]
mod application;
mod backup;
mod changed_rows;
pub mod codec;
mod context;
mod coordinator;
mod event;
mod host;
mod itinerary;
#[warn(missing_docs)]
mod layout;
mod leader;
mod ledger;
pub mod message;
mod names;
mod node;
mod replication;
mod request;
mod settings;
mod speculation;
mod timeline;
mod trace;

pub use application::{
    Application, Chain, ChildStep, Counter, Effect, Either, Failure, Flow, Handler, Idempotent, Occurrence, Outside,
    Pool, Purpose, Retry, Signal, State, Step, Table, Transcript, Unclear, Use, Value, Wish, Workflow, table_and_key,
};
pub use backup::*;
pub use changed_rows::ChangedRows;
pub use event::*;
pub use host::*;
pub use itinerary::Itinerary;
pub use layout::*;
pub use message::Message;
pub use names::*;
pub use node::{Boot, Node};
pub use request::*;
pub use settings::*;
pub use speculation::Point;
pub use timeline::*;
pub use trace::*;
