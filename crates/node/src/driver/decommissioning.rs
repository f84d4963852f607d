//! Keeping decommissioned nodes from running replicas again.
//!
//! Former members that start on old copies of their disks can restart their shards, and make a second history. So the list
//! of decommissioned nodes goes ahead of all else on a link. A node that finds itself on it saves that, and boots again with
//! no replica and no memory. Only then does it pass the list on, and until it does its messages are dropped.

use std::collections::BTreeSet;

use tidewater_protocol::{Micros, NodeId};

use super::{Driver, Fault};

impl Driver<'_> {
    pub(super) fn take_decommissioned(&mut self, now: Micros, nodes: BTreeSet<NodeId>) -> Result<(), Fault> {
        let (own, known) = (self.host.config.id, &self.host.config.membership.tenancies);
        if known.is_empty() || nodes.is_subset(&known.oustings.decommissioned) {
            return Ok(());
        }
        let is_own_news = nodes.contains(&own) && !known.oustings.decommissioned.contains(&own);
        let mut next = known.clone();
        next.oustings.decommissioned.extend(nodes);
        match is_own_news {
            true => self.save_tenancies(next).and(Err(Fault::Decommissioned)),
            false => self.change_tenancies(now, next),
        }
    }

    /// Whether the peer is decommissioned, and has not shown that it knows.
    pub(super) fn may_hold_a_false_history(&self, peer: NodeId) -> bool {
        let tenancies = &self.host.config.membership.tenancies;
        tenancies.is_version_23
            && tenancies.oustings.decommissioned.contains(&peer)
            && !self.emptied_peers.contains(&peer)
    }
}
