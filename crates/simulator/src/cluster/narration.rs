//! Printing what happens, one line for each thing, as it happens.

use tidewater_protocol::{Message, NodeId, SECOND, frames::Frame};

use super::Cluster;
use crate::Observation;

/// Longer lines are cut short: they are mostly encoded values.
const LINE_CHARACTERS: usize = 400;

/// How much of a simulation is printed.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Narration {
    /// Nothing.
    #[default]
    Silent,
    /// One line at the end, with a hash of every message, disk write, call and response, and of its time.
    Digest,
    /// Faults, and all that goes into the history.
    Events,
    /// Those, and every message as it arrives.
    Messages,
}

impl Cluster {
    pub(crate) fn note(&self, text: impl FnOnce(&Cluster) -> String) {
        if self.narration >= Narration::Events {
            self.print("**", &text(self));
        }
    }

    pub(super) fn narrate_observation(&self, node: NodeId, observation: &Observation) {
        if self.narration >= Narration::Events {
            self.print(&self.names(&[node]), &observation.to_string());
        }
    }

    pub(super) fn narrate_message(&self, from: NodeId, to: NodeId, message: &Message) {
        if self.narration >= Narration::Messages {
            self.print(&self.names(&[to]), &format!("<- {} {message:?}", self.names(&[from])));
        }
    }

    /// The arrow points right for a frame that leaves the worker.
    pub(super) fn narrate_frame(&self, connection: u64, arrow: &str, Frame { id, body }: Frame) {
        if self.narration >= Narration::Messages {
            self.print(&format!("connection {connection}"), &format!("{arrow} {id} {}", String::from_utf8_lossy(body)));
        }
    }

    pub(crate) fn names(&self, nodes: &[NodeId]) -> String {
        let name = |node: &NodeId| format!("{}#{}", self.layout.node(*node).name, node.0);
        nodes.iter().map(name).collect::<Vec<_>>().join(",")
    }

    fn print(&self, who: &str, text: &str) {
        println!("{:3}.{:06} {who:17} {text:.LINE_CHARACTERS$}", self.now / SECOND, self.now % SECOND);
    }
}
