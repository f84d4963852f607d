//! Growing the cluster, and stopping a node gracefully.

use std::sync::Arc;

use tidewater_protocol::{ClientToken, Growth, Input, Layout, LayoutError, ManifestError, NodeId, frames::Manifest};

use super::Roster;
use super::{Cluster, Host};

impl Cluster {
    /// Starts the new nodes, and tells `first` alone of the old ones. As between real processes, the others hear of it
    /// with their first message from a node that knows.
    pub fn grow(&mut self, growth: &Growth, first: NodeId) -> Result<(), LayoutError> {
        let layout = Arc::new(self.layout.grown(growth)?);
        self.note(|_| format!("the cluster grows: {growth:?}"));
        self.adopt(layout, first);
        Ok(())
    }

    /// Puts a worker's manifest in force, as the node `first` does when the coordinator has agreed.
    pub(super) fn announce(&mut self, manifest: &Manifest, first: NodeId) -> Result<(), ManifestError> {
        let absent = self.layout.node_ids().filter(|&node| !self.is_up(node)).collect();
        let layout = Arc::new(self.layout.with_manifest(manifest, self.linked_application().catalog(), &absent)?);
        self.note(|_| format!("build {} announces {:?}", manifest.build, manifest.services.keys()));
        self.adopt(layout, first);
        Ok(())
    }

    /// Only the `told` nodes hear of it at once.
    pub fn revoke_tokens(&mut self, ids: &[u32], told: &[NodeId]) {
        let layout = Arc::new(self.layout.with_tokens_expiring(ids, ClientToken::REVOKED));
        told.iter().for_each(|&node| self.adopt(layout.clone(), node));
    }

    fn adopt(&mut self, layout: Arc<Layout>, first: NodeId) {
        let (before, after) = (self.hosts.len(), layout.nodes.len());
        self.hosts.resize_with(after, || Host::new(&mut self.dice, layout.clone()));
        self.leaders.resize(layout.shards.len(), None);
        self.members
            .extend(layout.shards[self.members.len()..].iter().map(|shard| Roster::first(shard.founders.clone())));
        self.layout = layout.clone();
        self.tell_layout(first, &layout);
        layout.node_ids().skip(before).for_each(|node| self.restart(node));
    }

    /// Makes the node hand over what it leads, as on SIGTERM. It stays up until it is killed.
    pub fn leave(&mut self, node: NodeId) {
        self.note(|cluster| format!("{} is told to leave", cluster.names(&[node])));
        self.give(node, Input::Leave);
        self.host_mut(node).process.iter_mut().for_each(|process| process.is_leaving = true);
    }

    /// A real process that was told to leave ends before long, whatever happens.
    pub(super) fn finish_leaving(&mut self, node: NodeId) {
        if self.host(node).process.as_ref().is_some_and(|process| process.is_leaving) {
            self.kill(node);
        }
    }

    /// A real node whose build has a service that its layout lacks fetches a newer layout before it starts.
    pub(super) fn fetch_layout_if_needed(&mut self, node: NodeId) {
        let is_new =
            |name: &&str| self.host(node).layout.service(name).is_none() && self.layout.service(name).is_some();
        if self.application.services().iter().any(is_new) {
            self.host_mut(node).layout = self.layout.clone();
        }
    }

    pub(super) fn tell_layout(&mut self, node: NodeId, layout: &Arc<Layout>) {
        if layout.version > self.host(node).layout.version {
            self.host_mut(node).layout = layout.clone();
            self.give(node, Input::Grow(layout.clone()));
        }
    }
}
