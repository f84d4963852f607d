//! A cluster's layout and addresses, which grow while it runs.
//!
//! A new version spreads from node to node: a link carries it ahead of anything else to a peer that lacks it. So no
//! node ever meets an id that it does not know, however long it has been away.

use std::{net::SocketAddr, sync::OnceLock};

use serde::{Deserialize, Serialize};
use tidewater_protocol::{Layout, LayoutError, LayoutV1, NodeId, codec};

/// One that is read, be it from a peer, a backup or over HTTP, has passed [`Topology::check`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "Unchecked")]
pub struct Topology {
    pub layout: Layout,
    /// In the order of the layout's nodes.
    pub places: Vec<Place>,
}

#[derive(Deserialize)]
struct Unchecked {
    layout: Layout,
    places: Vec<Place>,
}

impl TryFrom<Unchecked> for Topology {
    type Error = LayoutError;

    fn try_from(Unchecked { layout, places }: Unchecked) -> Result<Topology, LayoutError> {
        let shape = Topology { layout, places };
        shape.check().map(|()| shape)
    }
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

impl Topology {
    pub fn check(&self) -> Result<(), LayoutError> {
        if self.places.len() == self.layout.nodes.len() { self.layout.check() } else { Err(LayoutError::Unsound) }
    }

    /// The form that the coordinator stores and a backup's checksum covers. Like [`Layout::frozen_bytes`], it never changes.
    pub fn frozen_bytes(&self) -> Vec<u8> {
        let mut bytes = self.layout.frozen_bytes().to_vec();
        let place = |Place { machine, listen, ingress }| (machine, listen, ingress);
        codec::append(&Vec::from_iter(self.places.iter().cloned().map(place)), &mut bytes);
        bytes
    }

    pub fn from_frozen_bytes(bytes: &[u8]) -> Result<Topology, LayoutError> {
        let (layout, places): (LayoutV1, Vec<_>) = codec::decode(bytes).map_err(|_| LayoutError::Unsound)?;
        let place = |(machine, listen, ingress)| Place { machine, listen, ingress };
        Unchecked { layout: layout.into(), places: places.into_iter().map(place).collect() }.try_into()
    }

    /// The name of each node's machine. Unlike its host, that never changes.
    pub fn machines(&self) -> impl Iterator<Item = &String> {
        self.places.iter().map(|place| &place.machine)
    }

    pub fn nodes_on(&self, machine: &str) -> Vec<NodeId> {
        let all = self.layout.node_ids().zip(&self.places);
        all.filter(|(_, place)| place.machine == machine).map(|(node, _)| node).collect()
    }

    /// This layout, with the nodes that `known` lists left where it has them: a machine may have got a new host since.
    pub fn keeping(mut self, known: &[Place]) -> Topology {
        self.places.iter_mut().zip(known).for_each(|(place, known)| place.clone_from(known));
        self
    }
}

/// Every shape that this process has known. None is dropped, so any thread can borrow the newest without a lock.
pub(crate) struct Shapes {
    shape: Topology,
    next: OnceLock<Box<Shapes>>,
}

impl Shapes {
    pub fn new(shape: Topology) -> Shapes {
        Shapes { shape, next: OnceLock::new() }
    }

    pub fn newest(&self) -> &Topology {
        &self.last().shape
    }

    /// For the main thread alone.
    pub fn add(&self, shape: Topology) {
        self.last().next.get_or_init(|| Box::new(Shapes::new(shape)));
    }

    fn last(&self) -> &Shapes {
        std::iter::successors(Some(self), |shapes| shapes.next.get().map(Box::as_ref)).last().unwrap_or(self)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_peers_shape_cannot_be_read_if_a_node_lacks_a_place_or_is_named_like_a_path() {
        let place = Place { machine: "a".into(), listen: ([127, 0, 0, 1], 1).into(), ingress: None };
        let layout = Layout::plan(&["a", "b", "c"].map(String::from), &[]).unwrap();
        let is_read = |forge: fn(&mut Topology)| {
            let mut shape = Topology { layout: layout.clone(), places: vec![place.clone(); 3] };
            forge(&mut shape);
            codec::decode::<Topology>(&codec::encode(&shape)).is_ok()
        };
        assert!(is_read(|_| {}));
        assert!(!is_read(|shape| shape.places.truncate(2)));
        assert!(!is_read(|shape| shape.layout.nodes[2].name = "..".into()));
    }
}
