//! Stopping decommissioned machines that have come back with a build too old to be told so.
//!
//! Such a build cannot link with the cluster, but can restart old shards with others like it. So a node that finds one dials
//! it again in its own runtime version, and sends two frames that it heeds. The first is the layout, without which it may not
//! know the caller. The second ousts the hosts of all decommissioned nodes, so that they refuse each other for good.

use tidewater_protocol::{Layout, Micros, NodeId, RuntimeVersion};

use super::{Broken, Heard, Links, frame, handshake::Refusal};

/// More versions than former machines add to their layout by themselves. It is fixed, so that every node which expels them
/// sends the same layout, and none outbids the last.
const VERSIONS_AHEAD_OF_A_FORK: u32 = 1024;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct LayoutId {
    pub version: u32,
    pub digest: u64,
}

impl LayoutId {
    /// Whether it is none of that layout's earlier versions.
    pub fn is_fork_of(&self, layout: &Layout) -> bool {
        self.version > 0 && layout.ancestors.get(self.version as usize) != Some(&self.digest)
    }
}

/// The cluster's layout, changed so that an old build takes it for a later version of its own. `None` if it has already.
pub fn layout_for_old_build(mut layout: Layout, theirs: Option<LayoutId>) -> Option<Layout> {
    layout.runtime_version = *RuntimeVersion::supported().start();
    match theirs.filter(|it| it.is_fork_of(&layout)) {
        Some(theirs) if theirs.digest == layout.digest() => return None,
        Some(fork) => {
            layout.version += VERSIONS_AHEAD_OF_A_FORK;
            layout.ancestors.resize(layout.version as usize, 0);
            *layout.ancestors.get_mut(fork.version as usize)? = fork.digest;
        }
        None => {}
    }
    Some(layout)
}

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

    /// For a dial that failed.
    pub(super) fn report_if_old_build(&mut self, node: NodeId, why: &Broken) {
        let Broken::Refused(refusal) = why else { return };
        let (is_old, layout) = match *refusal {
            Refusal::Version(version) => (version < RuntimeVersion::V23, None),
            Refusal::Expelled(layout) => (true, Some(layout)),
            _ => (false, None),
        };
        if !is_old && self.identity.expulsions.remove(&node).is_some() {
            self.reception.expect(&self.identity);
        }
        if is_old && self.identity.tenancies.oustings.decommissioned.contains(&node) {
            self.heard.push(Heard::OldBuild(node, layout));
        }
    }
}
