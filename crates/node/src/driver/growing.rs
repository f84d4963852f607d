//! Taking up a new version of the cluster's shape, or a node's new host.

use std::sync::Arc;

use tidewater_protocol::{Input, Message, Micros, NodeId, RuntimeVersion, ShardId};

use super::{Driver, Fault, Frame};
use crate::{
    Generations, Topology,
    cluster::generation::{HostNews, Ousted},
    net::links::handshake::Refusal,
};

impl Driver<'_> {
    /// Other threads [save](super::saving) the shape.
    pub(super) fn adopt(&mut self, now: Micros, shape: Topology) -> Result<(), Fault> {
        let (known, layout_version) = (self.host.handle.shape(), shape.layout.version);
        if layout_version <= known.layout.version {
            return Ok(());
        } else if shape.layout.runtime_version > RuntimeVersion::OWN {
            tracing::error!("the cluster has been upgraded, and this build is too old for it");
            return Ok(());
        } else if !shape.layout.extends(&known.layout) {
            tracing::error!(
                layout_version,
                "a peer has grown in another way; give every machine the same cluster file"
            );
            return Ok(());
        }
        let mut shape = shape.keeping(&known.places);
        shape.layout.share_manifests_with(&known.layout);
        self.note_founded(&shape)?;
        tracing::info!(
            layout_version,
            nodes = shape.places.len(),
            shards = shape.layout.shards.len(),
            "the cluster has grown"
        );
        // Before any thread can send a message in its light.
        self.links.lock().grow(&shape, &Frame::Topology(Box::new(shape.clone())));
        // Every thread has it ahead of any request that is made in its light.
        self.give(now, Input::Grow(Arc::new(shape.layout.clone())));
        self.shards.post_envelopes();
        self.host.handle.0.shapes.add(shape);
        Ok(())
    }

    /// If the coordinator is heard, or is here, the cluster has been founded. Its id names the shape that it began with.
    pub(super) fn note_founding_by(&mut self, now: Micros, message: &Message) -> Result<(), Fault> {
        if !matches!(message, Message::StatusReply(_)) {
            return Ok(());
        }
        let tenancies = &self.host.config.membership.tenancies;
        if !tenancies.is_empty() && !tenancies.founding().is_known() {
            // Had the cluster begun earlier, a peer would have said so by now.
            let founders = &self.host.handle.placement().shard(ShardId::COORDINATOR).founders;
            self.take_tenancies(now, &tenancies.founded_by(founders).news())?;
        }
        self.note_founded(&self.host.handle.shape())
    }

    /// `up` gives up a draft unless its plan says otherwise, so this once the node waits. It has served nobody yet.
    fn note_founded(&mut self, shape: &Topology) -> Result<(), Fault> {
        let config = &mut self.host.config;
        if config.membership.is_founded {
            return Ok(());
        }
        (config.membership.save_plan)(shape).map_err(Fault::Topology)?;
        self.host.shape_saver.forget();
        self.host.shape_saver.wait_for(&Arc::new(shape.clone())).map_err(Fault::Topology)?;
        config.membership.is_founded = true;
        self.host.handle.0.founded_cluster.get_or_init(|| config.key.cluster.clone());
        self.ask_for_housekeeping();
        Ok(())
    }

    /// What a handshake would have refused, had the two ends known then what they know now.
    pub(super) fn objection_to(&self, frame: &Frame) -> Option<Refusal> {
        let is_other = |it: &Generations| it.founding().is_other_than(self.host.config.membership.tenancies.founding());
        match frame {
            Frame::Topology(shape) if shape.layout.runtime_version > RuntimeVersion::OWN => {
                Some(Refusal::Version(shape.layout.runtime_version))
            }
            Frame::Topology(shape) if !shape.layout.agrees_with(&self.host.handle.shape().layout) => {
                Some(Refusal::OtherGrowth)
            }
            Frame::Hosts(news) if is_other(&news.claims) => Some(Refusal::OtherFounding),
            _ => None,
        }
    }

    pub(super) fn take_tenancies(&mut self, now: Micros, heard: &HostNews) -> Result<(), Fault> {
        let merged = self.host.config.membership.tenancies.merged(heard, self.host.config.id);
        merged.map_or(Ok(()), |merged| self.change_tenancies(now, merged))
    }

    pub(super) fn note_list_from(&mut self, sender: NodeId) {
        let (shape, config) = (self.host.handle.shape(), &mut self.host.config);
        let [own, theirs] = [config.id, sender].map(|node| &shape.places[usize::from(node.0)].machine);
        if own != theirs && !std::mem::replace(&mut config.membership.tenancies.has_heard_another_machine, true) {
            self.tell_links_the_tenancies(self.host.clock.now());
        }
    }

    /// A new claim needs a new boot, which has no vote until it has caught up.
    pub(super) fn take_ousting(&mut self, now: Micros, why: Ousted, was_dialled: bool) -> Result<(), Fault> {
        let (own, membership) = (self.host.config.id, &self.host.config.membership);
        let listen = self.host.handle.shape().places[usize::from(own.0)].listen;
        let next = membership.tenancies.after_refusal(own, listen, why, was_dialled);
        if !next.is_ousted(own) {
            return self.save_tenancies(next).and(Err(Fault::ClaimedAgain));
        } else if next != membership.tenancies {
            tracing::error!("a peer has refused this host, which takes no further part: {}", Refusal::Replaced(why));
            self.change_tenancies(now, next)?;
        }
        Ok(())
    }

    pub(super) fn change_tenancies(&mut self, now: Micros, next: Generations) -> Result<(), Fault> {
        self.save_tenancies(next).map(|()| self.tell_links_the_tenancies(now))
    }

    pub(super) fn save_tenancies(&mut self, next: Generations) -> Result<(), Fault> {
        // They may name its new nodes.
        self.wait_until_shape_is_saved()?;
        let membership = &mut self.host.config.membership;
        (membership.save_tenancies)(&next).map_err(Fault::Generations)?;
        membership.tenancies = next;
        Ok(())
    }

    pub(super) fn introduce_to_links(&mut self) -> Result<(), Fault> {
        if self.host.config.membership.is_founded {
            // The disk may be a new one.
            self.host.shape_saver.forget();
            self.wait_until_shape_is_saved()?;
        }
        let membership = &self.host.config.membership;
        if !membership.tenancies.is_empty() {
            (membership.save_tenancies)(&membership.tenancies).map_err(Fault::Generations)?;
        }
        self.tell_links_the_shape();
        self.tell_links_the_tenancies(self.host.clock.now());
        self.stamp_links(self.host.clock.now());
        self.tell_shards_the_decommissioned(self.host.clock.now());
        Ok(())
    }

    pub(super) fn tell_links_the_shape(&mut self) {
        let shape = self.host.handle.shape();
        if shape.layout.version > 0 {
            self.links.lock().grow(&shape, &Frame::Topology(Box::new(Topology::clone(&shape))));
        }
    }

    pub(super) fn tell_links_the_tenancies(&mut self, now: Micros) {
        let tenancies = &self.host.config.membership.tenancies;
        *self.host.handle.0.claimed_addresses.lock() = tenancies.addresses();
        if !tenancies.is_empty() {
            self.links.lock().settle(now, tenancies, &Frame::Hosts(Box::new(tenancies.news())));
        }
    }
}
