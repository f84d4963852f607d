//! Keeping decommissioned nodes from running replicas again.
//!
//! Former members that start on old copies of their disks can restart their shards, and make a second history. So the list
//! of decommissioned nodes goes ahead of all else on a link, and follows a handshake that gives none. A node that finds
//! itself on it saves that, and boots again with no replica and no memory, unless it has nothing to forget. Only then does
//! it pass the list on, and until it does its messages are dropped.

use std::{collections::BTreeSet, sync::atomic::Ordering::Relaxed};

use tidewater_protocol::{Input, Micros, NodeId};

use super::{Driver, Fault};
use crate::{Generations, cluster::generation::HostNews};

impl Driver<'_> {
    fn decommissioned(&self) -> &BTreeSet<NodeId> {
        &self.host.config.membership.tenancies.oustings.decommissioned
    }

    pub(super) fn take_host_news(&mut self, now: Micros, sender: NodeId, news: HostNews) -> Result<(), Fault> {
        self.take_tenancies(now, &news)?;
        self.note_list_from(sender);
        let knows_its_fate = news.decommissioned.contains(&sender);
        if knows_its_fate || !self.decommissioned().contains(&sender) {
            self.take_decommissioned(now, news.decommissioned)?;
        }
        self.peers_heard.insert(sender, knows_its_fate);
        Ok(())
    }

    pub(super) fn take_decommissioned(&mut self, now: Micros, nodes: BTreeSet<NodeId>) -> Result<(), Fault> {
        let own = self.host.config.id;
        self.host.handle.0.decommissioned.lock().extend(&nodes);
        if self.host.config.membership.tenancies.is_empty() || nodes.is_subset(self.decommissioned()) {
            return Ok(());
        } else if nodes.contains(&own) && !self.decommissioned().contains(&own) && !self.has_left_in_order(&nodes) {
            return self.boot_as_decommissioned(nodes);
        }
        self.change_tenancies(now, self.tenancies_without(nodes))?;
        self.tell_shards_the_decommissioned(now);
        Ok(())
    }

    /// Whether it holds no replica, and has shared its memory with a node that stays.
    fn has_left_in_order(&self, decommissioned: &BTreeSet<NodeId>) -> bool {
        self.host.mailboxes().iter().all(|it| it.progress.has_no_replica.load(Relaxed))
            && self.peers_heard.keys().any(|peer| !decommissioned.contains(peer))
    }

    pub(super) fn boot_as_decommissioned(&mut self, nodes: BTreeSet<NodeId>) -> Result<(), Fault> {
        self.save_tenancies(self.tenancies_without(nodes)).and(Err(Fault::Decommissioned))
    }

    fn tenancies_without(&self, nodes: BTreeSet<NodeId>) -> Generations {
        let mut next = self.host.config.membership.tenancies.clone();
        next.oustings.decommissioned.extend(nodes);
        next
    }

    pub(super) fn tell_shards_the_decommissioned(&mut self, now: Micros) {
        self.host.handle.0.decommissioned.lock().extend(self.decommissioned());
        self.give(now, Input::Decommissioned(self.decommissioned().iter().copied().collect()));
    }

    /// Whether the peer is decommissioned, and has not shown that it knows.
    pub(super) fn may_hold_a_false_history(&self, peer: NodeId) -> bool {
        self.decommissioned().contains(&peer) && self.peers_heard.get(&peer) != Some(&true)
    }
}
