//! Taking up a new version of the cluster's shape, or a node's new host.

use std::sync::Arc;

use tidewater_protocol::{Input, Message, Micros, ShardId};

use super::{Driver, Fault, Frame};
use crate::{Generations, Topology, net::links::handshake::Refusal};

impl Driver<'_> {
    /// The shape is saved first, because from now on the node's disk may name its new shards and nodes.
    pub(super) fn adopt(&mut self, now: Micros, shape: Topology) -> Result<(), Fault> {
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
        (self.host.config.membership.save_shape)(&shape).map_err(Fault::Topology)?;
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
    pub(super) fn confirm_shape_by(&mut self, now: Micros, message: &Message) -> Result<(), Fault> {
        if !matches!(message, Message::StatusReply(_)) {
            return Ok(());
        }
        let tenancies = &self.host.config.membership.tenancies;
        if !tenancies.is_empty() && !tenancies.founding().is_known() {
            // Had the cluster begun earlier, a peer would have said so by now.
            let founders = &self.host.handle.shape().layout.shard(ShardId::COORDINATOR).founders;
            self.take_tenancies(now, &tenancies.founded_by(founders))?;
        }
        let membership = &mut self.host.config.membership;
        if !membership.is_shape_confirmed {
            (membership.save_shape)(self.host.handle.shape()).map_err(Fault::Topology)?;
            membership.is_shape_confirmed = true;
            self.tell_links_the_shape();
        }
        Ok(())
    }

    /// What a handshake would have refused, had the two ends known then what they know now.
    pub(super) fn objection_to(&self, frame: &Frame) -> Option<Refusal> {
        match frame {
            Frame::Topology(shape) if !shape.layout.agrees_with(&self.host.handle.shape().layout) => {
                Some(Refusal::OtherGrowth)
            }
            Frame::Generations(heard)
                if heard.founding().is_other_than(self.host.config.membership.tenancies.founding()) =>
            {
                Some(Refusal::OtherFounding)
            }
            _ => None,
        }
    }

    pub(super) fn take_tenancies(&mut self, now: Micros, heard: &Generations) -> Result<(), Fault> {
        let (own, membership) = (self.host.config.id, &mut self.host.config.membership);
        if let Some(merged) = membership.tenancies.merged(heard, own) {
            (membership.save_tenancies)(&merged).map_err(Fault::Generations)?;
            membership.tenancies = merged;
            self.tell_links_the_tenancies(now);
        }
        Ok(())
    }

    pub(super) fn introduce_to_links(&mut self) -> Result<(), Fault> {
        let membership = &self.host.config.membership;
        if membership.is_shape_confirmed {
            // The disk may be a new one.
            (membership.save_shape)(self.host.handle.shape()).map_err(Fault::Topology)?;
        }
        self.tell_links_the_shape();
        self.tell_links_the_tenancies(self.host.clock.now());
        Ok(())
    }

    fn tell_links_the_shape(&mut self) {
        let (shape, is_confirmed) = (self.host.handle.shape(), self.host.config.membership.is_shape_confirmed);
        if shape.layout.version > 0 {
            self.links.lock().grow(shape, is_confirmed, &Frame::Topology(Box::new(shape.clone())));
        }
    }

    fn tell_links_the_tenancies(&mut self, now: Micros) {
        let tenancies = &self.host.config.membership.tenancies;
        if !tenancies.is_empty() {
            self.links.lock().settle(now, tenancies, &Frame::Generations(tenancies.clone()));
        }
    }
}
