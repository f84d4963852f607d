//! Tidewater's SDK for Rust: what an application is written with, and what runs its code. It does no I/O, and knows nothing
//! of logs, replicas or rollback. Applications use it through the `tidewater` crate.
//!
//! - [`application`] has workflows, handlers, effects and state. A node also runs other languages' workflows on its [`Flow`],
//!   so the rules for undos, retries and limits are written once.
//! - [`value`] encodes an application's values, and refuses whatever would lose part of one.
//! - [`request`] is what a client can ask.
//! - [`worker_core`] is a worker's end of the workers' protocol. Both ends turn a step's uses of its rows into frames by `wire_uses`.
//! - Every call of an application's code goes through the [`door`], and a node's watchdog can see each [`visit`].

pub mod access;
#[warn(missing_docs)]
pub mod application;
mod chain_result;
pub mod door;
pub mod labels;
mod outside_call;
pub mod request;
pub mod value;
pub mod visit;
pub mod wire_uses;
pub mod worker_core;

pub use application::{Answer, Asked, Emitted, Question, Stream, emit, take_emitted};
pub use application::{
    Application, Awaitable, CallQueue, Chain, ChildId, ChildStep, Counter, Effect, Either, Failure, Flow, Handler,
    Idempotent, Leftovers, LinkedCode, Occurrence, Outside, Pool, Purpose, Retry, Signal, SignalId, State, Step, Table,
    Transcript, Unclear, Use, WorkerRuns, Workflow, queued,
};
pub use application::{Call, FailureClass, PlainFunction, PlainStep};
pub use application::{Envelope, LIMIT_QUEUES, Limit, LimitQueue, Limiter, Permit, RunMessage, View, schedules};
pub use application::{FailedItem, Keyed, MapOptions, Mappable};
pub use chain_result::ChainResult;
pub use labels::Labels;
pub use outside_call::{CallAnswer, CallKey, OutsideCall, OutsideKind};
pub use request::*;
pub use tidewater_types::*;
pub use value::{PlainValue, Removed, Value};

// The derive names this path, which applications reach through the `tidewater` crate.
#[cfg(test)]
extern crate self as tidewater;
#[doc(hidden)]
pub use value::plain_value as __plain_value;
