//! Taking up the new hosts that this machine's cluster file gives for other nodes, as a restart would.

use tidewater_protocol::{Micros, NodeId};

use super::Driver;
use crate::{Place, Topology};

impl Driver<'_> {
    /// Only where the nodes are dialled changes, and which certificates are theirs. Their claims still decide who is heard.
    pub(super) fn take_new_hosts(&mut self, now: Micros, moved: Vec<(NodeId, Place)>) {
        let mut shape = Topology::clone(&self.host.handle.shape());
        for (node, place) in moved {
            tracing::info!(node = node.0, address = place.link_authority(), "the cluster file gives a peer a new host");
            self.links.lock().move_peer(node, &place);
            self.host.config.membership.tenancies.compare_with_place(node, place.listen);
            shape.places[usize::from(node.0)] = place;
        }
        self.host.handle.0.shapes.add(shape);
        self.tell_links_the_shape();
        self.tell_links_the_tenancies(now);
    }
}
