//! Executions that a careless design gets wrong, staged one step at a time on the production code.
//!
//! Each ends by healing the cluster and running every promise's checker, unless saved work has been given up.
//! Set `TIDEWATER_TRACE=events` to watch one.

mod bottlenecks;
mod bursts;
mod catching_up;
mod commit_probe;
mod cut_off;
mod divergence;
mod effects;
mod end_of_stock;
mod endings;
mod fates;
mod live_callers;
mod lossy_node;
mod overriding;
mod quiet_shards;
mod recovery_elections;
mod register;
mod replicas;
mod reports;
mod restarts;
mod rollback;
mod shared_nodes;
mod splits;
mod stage;
mod takeover;
