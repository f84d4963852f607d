//! The flags of `up`.

use std::path::PathBuf;

use clap::value_parser;

use crate::cluster::{Counts, Tuning};

/// Flatten this into the application's `up` subcommand.
#[derive(Clone, Debug, clap::Args)]
pub struct UpArgs {
    /// The cluster's folder. If it holds a cluster already, that one resumes
    #[arg(long)]
    pub dir: PathBuf,
    /// Failure domains to spread the nodes over, each with a loopback address of its own [default: 3]
    #[arg(long, value_parser = value_parser!(u8).range(3..=250))]
    pub machines: Option<u8>,
    /// Shards for each service: `4`, or `orders=5,stock=4` [default: what suits this host]
    #[arg(long)]
    pub shards: Option<Counts>,
    /// Processes for each service, written like --shards. It has at least three, and one for each shard
    #[arg(long)]
    pub nodes: Option<Counts>,
    /// Make every disk flush take this long; 0 is the real disk alone [default: 8]
    #[arg(long, value_parser = value_parser!(u64).range(Tuning::FLUSH_MS))]
    pub flush_ms: Option<u64>,
    /// Flushes that a node may have in flight at once [default: 16]
    #[arg(long, value_parser = value_parser!(u64).range(Tuning::FLUSH_DEPTH))]
    pub flush_depth: Option<u64>,
    /// The silence after which followers replace their leader [default: 300]
    #[arg(long, value_parser = value_parser!(u64).range(Tuning::ELECTION_MS))]
    pub election_ms: Option<u64>,
    /// How long a node stays dead before its replicas are rebuilt elsewhere [default: 30]
    #[arg(long, value_parser = value_parser!(u64).range(Tuning::REPLACE_AFTER_S))]
    pub replace_after_s: Option<u64>,
    /// How long an ended workflow is kept, at least. After that its id can run again [default: 168]
    #[arg(long, value_parser = value_parser!(u64).range(Tuning::RETENTION_HOURS))]
    pub retention_hours: Option<u64>,
    /// Peers that a node links to directly, before it reaches the rest by way of another node [default: 512]
    #[arg(long, value_parser = value_parser!(u64).range(Tuning::DIRECT_LINKS))]
    pub direct_links: Option<u64>,
    /// Whether all nodes of two machines share one link, and so its packets [default: false]
    #[arg(long, num_args = 0..=1, default_missing_value = "true", value_name = "BOOL")]
    pub trunks: Option<bool>,
    /// A node's writes a second to other machines, apart from replication. Past it, messages share one [default: no limit]
    #[arg(long, value_parser = value_parser!(u64).range(Tuning::WRITE_BUDGET))]
    pub write_budget: Option<u64>,
    /// Make each step wait for its own flush before its result moves on
    #[arg(long)]
    pub no_speculation: bool,
    /// Time no workflow. There are then no timelines, stages or traces
    #[arg(long)]
    pub no_timelines: bool,
    /// Leave a dead node dead, until someone runs its `command` from cluster.json
    #[arg(long)]
    pub no_restart: bool,
    /// Use TLS between nodes and at the ingress even on loopback. Elsewhere it is the default
    #[arg(long)]
    pub tls: bool,
    /// Use no TLS, even off loopback. The network can then read and alter all traffic, tokens included
    #[arg(long, conflicts_with = "tls")]
    pub no_tls: bool,
    /// Run one machine of the cluster in this file, as written by `init-cluster`
    #[arg(long, requires = "machine", conflicts_with_all = ["machines", "shards", "nodes"])]
    pub config: Option<PathBuf>,
    /// Which machine of --config this is
    #[arg(long, requires = "config")]
    pub machine: Option<String>,
}

impl UpArgs {
    pub(super) fn tuning(&self) -> Tuning {
        Tuning {
            flush_ms: self.flush_ms,
            flush_depth: self.flush_depth,
            election_ms: self.election_ms,
            replace_after_s: self.replace_after_s,
            retention_hours: self.retention_hours,
            direct_links: self.direct_links,
            trunks: self.trunks,
            write_budget: self.write_budget,
            no_speculation: self.no_speculation,
            no_timelines: self.no_timelines,
        }
    }
}
