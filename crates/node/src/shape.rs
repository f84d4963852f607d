//! A cluster's layout and addresses, which grow while it runs.
//!
//! A new version spreads from node to node: a link carries it ahead of anything else to a peer that lacks it. So no
//! node ever meets an id that it does not know, however long it has been away.

use std::{net::SocketAddr, sync::OnceLock};

use serde::{Deserialize, Serialize};
use tidewater_protocol::{Layout, NodeId};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Shape {
    pub layout: Layout,
    /// In the order of the layout's nodes.
    pub places: Vec<Place>,
}

/// Where a node runs.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Place {
    pub machine: String,
    pub listen: SocketAddr,
    /// Where it serves HTTP, if it does.
    pub ingress: Option<SocketAddr>,
}

impl Place {
    /// Every address that the node listens on.
    pub fn addresses(&self) -> impl Iterator<Item = SocketAddr> + use<> {
        [self.listen].into_iter().chain(self.ingress)
    }
}

impl Shape {
    pub fn nodes_on(&self, machine: &str) -> Vec<NodeId> {
        let all = self.layout.node_ids().zip(&self.places);
        all.filter(|(_, place)| place.machine == machine).map(|(node, _)| node).collect()
    }

    /// This layout, with the nodes that `known` lists left where it has them: a machine may have got a new host since.
    pub fn keeping(mut self, known: &[Place]) -> Shape {
        self.places.iter_mut().zip(known).for_each(|(place, known)| place.clone_from(known));
        self
    }
}

/// Every shape that this process has known. None is dropped, so any thread can borrow the newest without a lock.
pub(crate) struct Shapes {
    shape: Shape,
    next: OnceLock<Box<Shapes>>,
}

impl Shapes {
    pub fn new(shape: Shape) -> Shapes {
        Shapes { shape, next: OnceLock::new() }
    }

    pub fn newest(&self) -> &Shape {
        &self.last().shape
    }

    /// For the main thread alone.
    pub fn add(&self, shape: Shape) {
        self.last().next.get_or_init(|| Box::new(Shapes::new(shape)));
    }

    fn last(&self) -> &Shapes {
        std::iter::successors(Some(self), |shapes| shapes.next.get().map(Box::as_ref)).last().unwrap_or(self)
    }
}
