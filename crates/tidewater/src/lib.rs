//! Durable workflows that run ahead of the disk.
//!
//! An application gathers its [`Handler`]s, [`Effect`]s and [`Workflow`]s in an [`Application`], and runs it as a
//! [`Program`]. One that has commands of its own builds its command line from the same pieces:
//!
//! - [`UpArgs`] and [`Up`] start a cluster, by running the same program again for each node.
//! - [`NodeArgs`] and [`run_node`] are that node. The subcommand must be called `node`.
//! - [`WorkerArgs`] and [`run_worker`] serve the same code from a process of its own.
//! - [`OperatorCommand`] looks at a running cluster.
//!
//! Nodes that run workflows also serve the application's [`http::Routes`], which reach the cluster through a [`Client`].
//! Other programs use an [`HttpClient`].

#![warn(missing_docs)]

mod check;
mod client;
mod cluster;
mod elsewhere;
mod error;
pub mod http;
mod node;
mod operator;
mod outbound;
mod own_path;
mod printable;
mod program;
mod questions;
mod remote;
mod rerun;
mod schedules;
mod stopping;
mod telemetry;
mod timelines;
mod up;
mod worker;

pub use check::{CheckArgs, run_check};
pub use client::{Client, ClientError, Delivery, Progress, Scan};
pub use cluster::{ClusterInfo, Counts, NodeInfo, ReplicaArgs, SharingArgs, WorkerInfo};
pub use elsewhere::Elsewhere;
pub use error::Error;
pub use http::client::{Followed, StreamReader};
pub use http::client::{HttpClient, HttpError};
pub use http::operator::repairs::{Repair, Settlement, StepName};
pub use http::operator::search::RunFilter;
pub use http::server::answerer;
pub use node::{NodeArgs, run_node};
pub use operator::OperatorCommand;
pub use program::Program;
pub use questions::Answered;
pub use schedules::{ScheduleHandle, ScheduleReport};
pub use tidewater_node::{
    Answers, Counters, Refused, ThreadCached, keep_freed_memory, keep_memory_warm, make_room_for_files, spawn_blocking,
};
#[doc(hidden)]
pub use tidewater_protocol::__plain_value;
pub use tidewater_protocol::{
    Application, Chain, ChildId, Counter, Effect, Either, Failure, Flow, Handler, Idempotent, Incarnation, Instance,
    Layout, Leftovers, Limit, Limiter, NodeId, NodeLayout, Outside, Permit, PlainValue, Pool, Recovery, Removed, Retry,
    RowName, RunId, ServiceLayout, ServicePlan, ShardId, ShardLayout, ShardStatus, Signal, SignalId, State, Step,
    StepId, Table, Unavailable, Unclear, Until, Value, View, Workflow, grown_shard_number,
    history::Standing,
    queued,
    repair::ForkRequest,
    schedules::{Missed, Overlap, Schedule},
    shard_number, shared_instance_number,
};
pub use tidewater_protocol::{Asked, Question, Stream, emit};
pub use tidewater_protocol::{Call, FailureClass, PlainFunction, PlainStep};
pub use tidewater_protocol::{FailedItem, Keyed, MapOptions, Mappable};
pub use up::{Up, UpArgs};
pub use worker::{WorkerArgs, run_worker};

#[cfg(doctest)]
#[doc = include_str!("../../../docs/start/rust-tutorial.md")]
struct Tutorial;

#[cfg(doctest)]
#[doc = include_str!("../../../docs/coding/workflows.md")]
struct Workflows;

#[cfg(doctest)]
#[doc = include_str!("../../../docs/coding/state.md")]
struct Handlers;

#[cfg(doctest)]
#[doc = include_str!("../../../docs/coding/clients.md")]
struct Clients;

#[cfg(doctest)]
#[doc = include_str!("../../../docs/coding/changing-code.md")]
struct ChangingCode;

#[cfg(doctest)]
#[doc = include_str!("../../../docs/coding/stopping.md")]
struct Stopping;

#[cfg(doctest)]
#[doc = include_str!("../../../docs/coding/questions.md")]
struct Questions;

#[cfg(doctest)]
#[doc = include_str!("../../../docs/coding/batches.md")]
struct Batches;

#[cfg(doctest)]
#[doc = include_str!("../../../docs/coding/ordering.md")]
struct Ordering;

#[cfg(doctest)]
#[doc = include_str!("../../../docs/coding/streams.md")]
struct Streams;

#[cfg(doctest)]
#[doc = include_str!("../../../docs/coding/schedules.md")]
struct Schedules;

#[cfg(doctest)]
#[doc = include_str!("../../../docs/coding/rate-limits.md")]
struct Limits;

#[cfg(doctest)]
#[doc = include_str!("../../../docs/coding/values.md")]
struct Values;

#[cfg(doctest)]
#[doc = include_str!("../../../docs/coding/outside-calls.md")]
struct OutsideCalls;

#[cfg(doctest)]
#[doc = include_str!("../../../docs/coding/rust-routes.md")]
struct OwnRoutes;

#[cfg(doctest)]
#[doc = include_str!("../../../docs/operating/history.md")]
struct Histories;
