//! How a replica stands, for whoever inspects the cluster.

use serde::{Deserialize, Serialize};

use super::Replica;
use crate::{Incarnation, ShardId, context::Context, log::Members};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReplicaStatus {
    pub shard: ShardId,
    pub is_trusted: bool,
    pub is_serving: bool,
    pub term: Incarnation,
    pub members: Members,
    pub unsaved_entries: u64,
    pub undecided_actions: u64,
    pub filling: Option<u64>,
}

impl Replica {
    pub fn status(&self, context: &Context) -> Option<ReplicaStatus> {
        let filling = self.leading.as_ref().filter(|leader| !leader.ledger.is_serving(context));
        let undecided = self.leading.as_ref().map_or(0, |leader| leader.ledger.head.undecided.len());
        (!self.is_dormant()).then(|| ReplicaStatus {
            shard: self.shard,
            is_trusted: self.rejoin.is_trusted,
            is_serving: self.leading.is_some(),
            term: self.consensus.term(),
            members: self.consensus.members().clone(),
            unsaved_entries: self.consensus.last().index - self.consensus.commit(),
            undecided_actions: undecided as u64,
            filling: filling.map(|leader| leader.ledger.head.share.rows),
        })
    }
}
