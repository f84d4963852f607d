//! Taking up a new edition of the cluster's shape.

use std::sync::Arc;

use tidewater_protocol::{Input, Micros};

use super::{Driver, Fault, Frame};
use crate::Shape;

impl Driver<'_> {
    /// The shape is saved first, because from now on the node's disk may name its new shards and nodes.
    pub(super) fn adopt(&mut self, now: Micros, shape: Shape) -> Result<(), Fault> {
        let (known, edition) = (self.host.shapes.newest(), shape.layout.edition);
        if edition <= known.layout.edition {
            return Ok(());
        } else if !shape.layout.extends(&known.layout) || shape.places.len() != shape.layout.nodes.len() {
            tracing::error!(edition, "a peer has grown in another way; give every machine the same cluster file");
            return Ok(());
        }
        let shape = shape.keeping(&known.places);
        (self.host.config.save_shape)(&shape).map_err(Fault::Shape)?;
        tracing::info!(
            edition,
            nodes = shape.places.len(),
            shards = shape.layout.shards.len(),
            "the cluster has grown"
        );
        let layout = Arc::new(shape.layout.clone());
        self.relay.grow(&shape.machines());
        self.host.shapes.add(shape);
        self.tell_links_the_shape();
        self.node.handle(now, Input::Grow(layout));
        Ok(())
    }

    pub(super) fn tell_links_the_shape(&mut self) {
        let shape = self.host.shapes.newest();
        if shape.layout.edition > 0 {
            self.links.grow(shape, &Frame::Shape(Box::new(shape.clone())));
        }
    }

    /// The coordinator's replies would reach every node within a second. This way, new nodes find them all ready.
    pub(super) fn spread_shape(&mut self) {
        let others = self.host.shapes.newest().layout.node_ids().filter(|&node| node != self.host.config.id);
        others.for_each(|node| self.questions.add(node, Frame::Hello));
    }
}
