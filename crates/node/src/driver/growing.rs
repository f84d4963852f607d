//! Taking up a new edition of the cluster's shape.

use std::sync::Arc;

use tidewater_protocol::{Input, Micros};

use super::{Driver, Fault, Frame};
use crate::Shape;

impl Driver<'_> {
    /// The shape is saved first, because from now on the node's disk may name its new shards and nodes.
    pub(super) fn adopt(&mut self, now: Micros, shape: Shape) -> Result<(), Fault> {
        let (known, edition) = (self.host.handle.shape(), shape.layout.edition);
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
        // Every thread has it ahead of any request that is made in its light.
        self.give(now, Input::Grow(Arc::new(shape.layout.clone())));
        self.shards.send_letters();
        self.host.handle.0.shapes.add(shape);
        self.tell_links_the_shape();
        Ok(())
    }

    pub(super) fn tell_links_the_shape(&mut self) {
        let shape = self.host.handle.shape();
        if shape.layout.edition > 0 {
            self.links.grow(shape, &Frame::Shape(Box::new(shape.clone())));
        }
    }
}
