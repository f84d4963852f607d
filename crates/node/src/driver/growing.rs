//! Taking up a new version of the cluster's shape.

use std::sync::Arc;

use tidewater_protocol::{Input, Micros};

use super::{Driver, Fault, Frame};
use crate::Shape;

impl Driver<'_> {
    /// The shape is saved first, because from now on the node's disk may name its new shards and nodes.
    pub(super) fn adopt(&mut self, now: Micros, shape: Shape) -> Result<(), Fault> {
        let (known, layout_version) = (self.host.handle.shape(), shape.layout.version);
        if layout_version <= known.layout.version {
            return Ok(());
        } else if !shape.layout.extends(&known.layout) {
            tracing::error!(
                layout_version,
                "a peer has grown in another way; give every machine the same cluster file"
            );
            return Ok(());
        }
        let shape = shape.keeping(&known.places);
        (self.host.config.save_shape)(&shape).map_err(Fault::Shape)?;
        tracing::info!(
            layout_version,
            nodes = shape.places.len(),
            shards = shape.layout.shards.len(),
            "the cluster has grown"
        );
        // Every thread has it ahead of any request that is made in its light.
        self.give(now, Input::Grow(Arc::new(shape.layout.clone())));
        self.shards.send_envelopes();
        self.host.handle.0.shapes.add(shape);
        self.tell_links_the_shape();
        Ok(())
    }

    pub(super) fn tell_links_the_shape(&mut self) {
        let shape = self.host.handle.shape();
        if shape.layout.version > 0 {
            self.links.grow(shape, &Frame::Shape(Box::new(shape.clone())));
        }
    }
}
