//! Stopping decommissioned machines that have come back with a build too old to be told so.
//!
//! Such a build cannot link with the cluster, but can restart old shards with others like it. So a node that finds one dials
//! it again in its own runtime version, and sends two frames that it heeds. The first is the layout, without which it may not
//! know the caller. The second ousts the hosts of all decommissioned nodes, so that they refuse each other for good.

use tidewater_protocol::{Micros, NodeId, RuntimeVersion};

use super::{Broken, Links, frame, handshake::Refusal};

impl<T: serde::Serialize + serde::de::DeserializeOwned + Send + 'static> Links<T> {
    /// `frames` are sent at each dial from now on, until the node answers with a newer build.
    pub fn expel(&mut self, now: Micros, node: NodeId, frames: &[T]) {
        let mut bytes = vec![];
        assert!(frames.iter().all(|it| frame::append(it, &mut bytes)), "they are as large as the prefaces");
        if self.identity.expulsions.insert(node, bytes.into()).is_none() {
            self.peers[usize::from(node.0)].next_dial = now;
        }
        self.reception.expect(&self.identity);
    }

    /// For a dial that failed. Says whether the node is to be expelled.
    pub(super) fn has_found_old_build(&mut self, node: NodeId, why: &Broken) -> bool {
        let Broken::Refused(refusal) = why else { return false };
        let is_old = matches!(refusal, Refusal::Version(version) if *version < RuntimeVersion::V23);
        if !is_old && self.identity.expulsions.remove(&node).is_some() {
            self.reception.expect(&self.identity);
        }
        is_old && self.identity.tenancies.oustings.decommissioned.contains(&node)
    }
}
