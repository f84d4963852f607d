//! The flags that choose how many replicas a new cluster's shards have.

use tidewater_protocol::ReplicaCounts;

/// Part of `up` and of `init-cluster`.
#[derive(Clone, Copy, Debug, clap::Args)]
pub struct ReplicaArgs {
    /// Replicas of each shard, 3 or 5, for the cluster's life. Five survive the loss of two machines at once [default: 3]
    #[arg(long, value_parser = parse_count)]
    pub replicas: Option<u8>,
    /// Likewise for the coordinator. A cluster cannot shrink to fewer failure domains [default: 5 if they fit, or else 3]
    #[arg(long, value_parser = parse_count)]
    pub coordinator_replicas: Option<u8>,
}

impl ReplicaArgs {
    pub(crate) fn counts(self, domains: &[String]) -> ReplicaCounts {
        ReplicaCounts::chosen(self.replicas.map(usize::from), self.coordinator_replicas.map(usize::from), domains)
    }
}

fn parse_count(text: &str) -> Result<u8, Box<dyn std::error::Error + Send + Sync>> {
    Ok(ReplicaCounts::check(text.parse()?)? as u8)
}
