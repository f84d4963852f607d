//! Runs a whole Tidewater cluster in one thread, in virtual time, from a seed.
//!
//! The nodes, the workflows and the log's recovery are the production code. The network, clocks, files and settled
//! store are simulated.
//!
//! - [`Cluster`] is that world, with a verb for each fault. It records a [`History`].
//! - [`check`] reads a history, and has one checker for each [`Promise`].
//! - [`simulate`] drives a cluster with a [`Workload`] and random faults; [`sweep()`] does so for many seeds.
//! - `generated` is a workload of random services and workflows, for Tidewater's own tests.

#![warn(missing_docs)]

mod checks;
mod cluster;
mod coverage;
mod dice;
#[doc(hidden)]
pub mod generated;
mod history;
mod run;
mod sweep;
mod telling;
mod workload;

pub use checks::{Promise, Violation, check};
pub use cluster::{
    Backup, Blueprint, Cluster, Conditions, Conduct, DiskCopy, DiskKind, Flaw, Handicap, Link, Narration, Occasion,
    RealConnection, Throttle, Work, WorkerId, WorkerPlan,
};
pub use coverage::Coverage;
pub use dice::Dice;
pub use history::{History, Moment, Observation, Sighting, Ticket};
pub use run::{
    FiveReplicas, LogOnlyFollowers, LoggedOnce, Moving, NeverMended, Overridden, Report, Reshaped, ShortTurns, Zoned,
    simulate, simulate_with_workers,
};
pub use sweep::{narration, sweep};
pub use tidewater_protocol::{Request, Response, value};
pub use workload::{Endings, Workload};
