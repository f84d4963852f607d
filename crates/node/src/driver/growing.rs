//! Taking up a new version of the cluster's shape, or a node's new host.

use std::sync::Arc;

use tidewater_protocol::{Input, Message, Micros};

use super::{Driver, Fault, Frame};
use crate::{Shape, Tenancies};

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
        (self.host.config.membership.save_shape)(&shape).map_err(Fault::Shape)?;
        self.host.config.membership.is_shape_confirmed = true;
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

    /// A node with an unconfirmed shape has no link with one that is behind it. So if the coordinator is heard, or is
    /// here, the cluster has come this far.
    pub(super) fn confirm_shape_by(&mut self, message: &Message) -> Result<(), Fault> {
        let membership = &mut self.host.config.membership;
        if !membership.is_shape_confirmed && matches!(message, Message::StatusReply(_)) {
            (membership.save_shape)(self.host.handle.shape()).map_err(Fault::Shape)?;
            membership.is_shape_confirmed = true;
            self.tell_links_the_shape();
        }
        Ok(())
    }

    pub(super) fn take_tenancies(&mut self, now: Micros, heard: &Tenancies) -> Result<(), Fault> {
        let (own, membership) = (self.host.config.id, &mut self.host.config.membership);
        if let Some(merged) = membership.tenancies.merged(heard, own) {
            (membership.save_tenancies)(&merged).map_err(Fault::Tenancies)?;
            membership.tenancies = merged;
            self.tell_links_the_tenancies(now);
        }
        Ok(())
    }

    pub(super) fn introduce_to_links(&mut self) -> Result<(), Fault> {
        let membership = &self.host.config.membership;
        if membership.is_shape_confirmed {
            // The disk may be a new one.
            (membership.save_shape)(self.host.handle.shape()).map_err(Fault::Shape)?;
        }
        self.tell_links_the_shape();
        self.tell_links_the_tenancies(self.host.clock.now());
        Ok(())
    }

    fn tell_links_the_shape(&mut self) {
        let (shape, is_confirmed) = (self.host.handle.shape(), self.host.config.membership.is_shape_confirmed);
        if shape.layout.version > 0 {
            self.links.grow(shape, is_confirmed, &Frame::Shape(Box::new(shape.clone())));
        }
    }

    fn tell_links_the_tenancies(&mut self, now: Micros) {
        let tenancies = &self.host.config.membership.tenancies;
        if !tenancies.is_empty() {
            self.links.settle(now, tenancies, &Frame::Tenancies(tenancies.clone()));
        }
    }
}
