//! Finding the nodes whose disks are nearly full. They are given no more replicas, and may have new workflows refused.
//!
//! A workflow may go to any shard, so a node that is short of space tells every other. Those that have heard so keep
//! asking it until it says otherwise, since a node whose disk has filled says nothing. Both
//! travel as messages, which go round a cut link.

use std::collections::BTreeSet;

use tidewater_protocol::{Input, Message, Micros, NodeId, Output, message::SpaceMessage};

use super::Driver;
use crate::metrics::disk_gauge::LOOK_EVERY;

#[derive(Default)]
pub struct ShortNodes {
    nodes: BTreeSet<NodeId>,
    due: Micros,
    /// As the protocol last heard them.
    told: BTreeSet<NodeId>,
}

impl ShortNodes {
    pub fn hear(&mut self, node: NodeId, is_short: bool) {
        _ = if is_short { self.nodes.insert(node) } else { self.nodes.remove(&node) };
    }
}

impl Driver<'_> {
    pub(super) fn take_space_message(&mut self, from: NodeId, message: SpaceMessage) {
        let is_short = self.host.gauge.lock().is_short();
        match message {
            _ if !self.host.handle.placement().has_node(from) => {}
            SpaceMessage::Ask if is_short => self.send_space_message(from, SpaceMessage::Short),
            SpaceMessage::Ask => self.send_space_message(from, SpaceMessage::Enough),
            SpaceMessage::Short => self.short_nodes.hear(from, true),
            SpaceMessage::Enough => self.short_nodes.hear(from, false),
        }
    }

    fn send_space_message(&mut self, to: NodeId, message: SpaceMessage) {
        self.outputs.push(Output::Send { to, message: Message::Space(message) });
    }

    pub(super) fn mind_disk_space(&mut self, now: Micros) {
        if now < self.short_nodes.due {
            return;
        }
        let (own, space) = (self.host.config.id, *self.host.gauge.lock());
        self.short_nodes.due = now + LOOK_EVERY;
        self.short_nodes.hear(own, space.is_short());
        let layout = &self.host.handle.shape().layout;
        for node in self.short_nodes.nodes.clone() {
            if node == own {
                let others = layout.node_ids().filter(|&other| other != own);
                others.for_each(|other| self.send_space_message(other, SpaceMessage::Short));
            } else {
                self.send_space_message(node, SpaceMessage::Ask);
            }
        }
        let ShortNodes { nodes, told, .. } = &mut self.short_nodes;
        if nodes != told {
            told.clone_from(nodes);
            let nodes = nodes.iter().copied().collect();
            self.give(now, Input::ShortOfSpace(nodes));
        }
    }
}
