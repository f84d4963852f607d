//! The flags of `up`.

use std::{net::IpAddr, path::PathBuf};

use clap::value_parser;

use crate::{
    cluster::{Counts, ReplicaArgs, SharingArgs, Tuning},
    http::Origin,
};

/// Flatten this into the application's `up` subcommand.
#[derive(Clone, Debug, clap::Args)]
pub struct UpArgs {
    /// The cluster's folder. If it holds a cluster already, that one resumes
    #[arg(long)]
    pub dir: PathBuf,
    /// Failure domains, each with a node and a loopback address of its own [default: one for each replica]
    #[arg(long, value_parser = value_parser!(u8).range(3..=250))]
    pub machines: Option<u8>,
    #[command(flatten)]
    #[allow(missing_docs, reason = "clap would take a comment here for the command's description")]
    pub replicas: ReplicaArgs,
    /// Deal the machines in turn to this many zones, z0, z1 and so on, and spread each shard's replicas over them
    #[arg(long, value_parser = value_parser!(u8).range(1..=250), conflicts_with = "config")]
    pub zones: Option<u8>,
    /// Lead every shard from this zone while it is well, so that only replication crosses between zones
    #[arg(long, requires = "zones", conflicts_with = "config")]
    pub leader_zone: Option<String>,
    /// Instances for each service: `4`, or `orders=5,stock=4` [default: what suits this host]
    #[arg(long)]
    pub shards: Option<Counts>,
    #[command(flatten)]
    #[allow(missing_docs, reason = "clap would take a comment here for the command's description")]
    pub sharing: SharingArgs,
    /// Give services processes of their own, written like --shards: at least three, and one for each shard [default:
    /// all share one node on each machine]
    #[arg(long)]
    pub nodes: Option<Counts>,
    /// Make every disk flush take this long; 0 is the real disk alone [default: 0]
    #[arg(long, value_parser = value_parser!(u64).range(Tuning::FLUSH_MS))]
    pub flush_ms: Option<u64>,
    /// Flushes that a node may have in flight at once [default: 16]
    #[arg(long, value_parser = value_parser!(u64).range(Tuning::FLUSH_DEPTH))]
    pub flush_depth: Option<u64>,
    /// How long a replica with no leader waits before it stands. A node that is silent for two fifths of it loses its
    /// leaders [default: 300]
    #[arg(long, value_parser = value_parser!(u64).range(Tuning::ELECTION_MS))]
    pub election_ms: Option<u64>,
    /// How long a node stays dead before its replicas are rebuilt elsewhere [default: 30]
    #[arg(long, value_parser = value_parser!(u64).range(Tuning::REPLACE_AFTER_S))]
    pub replace_after_s: Option<u64>,
    /// How long an ended workflow is kept, at least. After that its id can run again [default: as it was, or 168]
    #[arg(long, value_parser = value_parser!(u64).range(Tuning::RETENTION_HOURS))]
    pub retention_hours: Option<u64>,
    /// Threads that run a node's shards [default: what suits its share of the host's cores]
    #[arg(long, value_parser = value_parser!(u64).range(Tuning::THREADS))]
    pub threads: Option<u64>,
    /// How long `/readyz` fails before a node stops or restarts [default: 5, or 1 on loopback]
    #[arg(long, value_parser = value_parser!(u64).range(Tuning::STOP_NOTICE_S))]
    pub stop_notice_s: Option<u64>,
    /// Let web pages from these origins call the ingresses (CORS): `https://a.example,https://b.example`, or `*` [default: none]
    #[arg(long, value_delimiter = ',')]
    pub cors_origins: Vec<Origin>,
    /// Make each step wait for its own flush before its result moves on
    #[arg(long)]
    pub no_speculation: bool,
    /// Save a chain's steps in the log of the shard that has its barrier. It takes fewer writes, but a failover then waits for other shards
    #[arg(long, conflicts_with = "no_speculation")]
    pub log_once: bool,
    /// Send a busy shard's checkpoints to its followers, which then apply nothing. It takes less CPU, but more network, and a failover takes longer
    #[arg(long, conflicts_with = "log_once")]
    pub log_only_followers: bool,
    /// Time no workflow. There are then no timelines, stages or traces
    #[arg(long)]
    pub no_timelines: bool,
    /// Fail a step that panics or raises an exception, in place of pausing its run until the code is mended
    #[arg(long)]
    pub fail_on_defect: bool,
    /// Keep the steps' inputs and results of runs that succeed too, so that they can be read and forked
    #[arg(long)]
    pub keep_values: bool,
    /// Leave a dead node dead, until someone runs its `command` from cluster.json
    #[arg(long)]
    pub no_restart: bool,
    /// Have the nodes log to standard error, and not to files in the folder
    #[arg(long)]
    pub no_log_files: bool,
    /// Keep the nodes' addresses in memory random, even where many share each core and all listen on loopback
    #[arg(long)]
    pub keep_aslr: bool,
    /// Use TLS between nodes and at the ingress even on loopback. Elsewhere it is the default
    #[arg(long)]
    pub tls: bool,
    /// Use no TLS, even off loopback. The network can then read and alter all traffic, tokens included
    #[arg(long, conflicts_with = "tls")]
    pub no_tls: bool,
    /// Run one machine of the cluster in this file, as written by `init-cluster`
    #[arg(long, requires = "machine", conflicts_with_all = ["machines", "shards", "own_shards", "shards_per_node", "nodes", "replicas", "coordinator_replicas"])]
    pub config: Option<PathBuf>,
    /// Which machine of --config this is
    #[arg(long, requires = "config")]
    pub machine: Option<String>,
    /// The IP address to listen on, such as 0.0.0.0 for all [default: that of the machine's `host`]
    #[arg(long, requires = "config")]
    pub listen: Option<IpAddr>,
}

impl UpArgs {
    pub(super) fn tuning(&self) -> Tuning {
        Tuning {
            flush_ms: self.flush_ms,
            flush_depth: self.flush_depth,
            election_ms: self.election_ms,
            replace_after_s: self.replace_after_s,
            retention_hours: self.retention_hours,
            is_retention_inherited: false,
            threads: self.threads,
            stop_notice_s: self.stop_notice_s,
            listen: self.listen,
            cors_origins: self.cors_origins.clone(),
            no_speculation: self.no_speculation,
            log_once: self.log_once,
            log_only_followers: self.log_only_followers,
            no_timelines: self.no_timelines,
            fail_on_defect: self.fail_on_defect,
            keep_values: self.keep_values,
        }
    }
}
