//! A cluster's layout and addresses, which grow while it runs.
//!
//! A new version spreads from node to node: a link carries it ahead of anything else to a peer that lacks it. So no
//! node ever meets an id that it does not know, however long it has been away.

use std::{
    net::SocketAddr,
    sync::{
        Arc, OnceLock,
        atomic::{
            AtomicUsize,
            Ordering::{Acquire, Release},
        },
    },
};

use parking_lot::RwLock;
use serde::{Deserialize, Serialize};
use tidewater_protocol::{Layout, LayoutError, LayoutV1, NodeId, codec};

use crate::{HostName, successor_name};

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
    /// With a `host_name`, the IP address is only the last that the name had, and is unspecified if it never had one.
    pub listen: SocketAddr,
    /// Where it serves HTTP, if it does.
    pub ingress: Option<SocketAddr>,
    #[serde(default)]
    pub host_name: Option<String>,
}

impl Place {
    /// What others dial.
    pub fn host(&self) -> HostName {
        self.host_name.clone().and_then(|name| name.try_into().ok()).unwrap_or(self.listen.ip().into())
    }

    /// Its machine's certificate must be for one of these.
    pub(crate) fn certified_names(&self) -> [HostName; 2] {
        [self.host(), successor_name(&self.machine, &self.host().to_str())]
    }

    /// One of its addresses as `host:port`, which stays true if it is known by a name and moves.
    pub fn authority_of(&self, address: SocketAddr) -> String {
        self.host_name.as_ref().map_or_else(|| address.to_string(), |name| format!("{name}:{}", address.port()))
    }

    /// Where other nodes and workers dial it.
    pub fn link_authority(&self) -> String {
        self.authority_of(self.listen)
    }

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
        let mut bytes = codec::encode(&LayoutV1::from(self.layout.clone())).to_vec();
        // A machine's name has no slash, so the host's name can follow one.
        let place = |Place { machine, listen, ingress, host_name }| {
            (host_name.into_iter().fold(machine, |machine, host| format!("{machine}/{host}")), listen, ingress)
        };
        codec::append(&Vec::from_iter(self.places.iter().cloned().map(place)), &mut bytes);
        self.layout.append_later_fields(&mut bytes);
        bytes
    }

    pub fn from_frozen_bytes(mut bytes: &[u8]) -> Result<Topology, LayoutError> {
        let (layout, places): (LayoutV1, Vec<_>) = codec::take(&mut bytes).map_err(|_| LayoutError::Unsound)?;
        let layout = Layout::from(layout).with_later_fields(bytes).map_err(|_| LayoutError::Unsound)?;
        let place = |(names, listen, ingress): (String, _, _)| match names.split_once('/') {
            Some((machine, host)) => Place { machine: machine.into(), listen, ingress, host_name: Some(host.into()) },
            None => Place { machine: names, listen, ingress, host_name: None },
        };
        Unchecked { layout, places: places.into_iter().map(place).collect() }.try_into()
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

/// The newest shape that this process knows, and the part of it by which requests are addressed.
///
/// Any thread can borrow that part without a lock, so none of its versions is dropped. But only a growth or an upgrade adds
/// one, and neither a deploy nor a token does. Every block of them is twice as long as the one before.
pub(crate) struct Shapes {
    newest: RwLock<Arc<Topology>>,
    placements: Block,
    newest_placement: AtomicUsize,
}

struct Block {
    layouts: Vec<OnceLock<Layout>>,
    next: OnceLock<Box<Block>>,
}

impl Block {
    fn new(length: usize) -> Block {
        Block { layouts: vec![OnceLock::new(); length], next: OnceLock::new() }
    }

    fn slot(&self, index: usize) -> &OnceLock<Layout> {
        let length = self.layouts.len();
        let further = || self.next.get_or_init(|| Box::new(Block::new(2 * length))).slot(index - length);
        self.layouts.get(index).unwrap_or_else(further)
    }
}

fn placement_of(layout: &Layout) -> Layout {
    let (ancestors, manifests, client_tokens) = Default::default();
    Layout { ancestors, manifests, client_tokens, ..layout.clone() }
}

impl Shapes {
    pub fn new(shape: Topology) -> Shapes {
        let placements = Block::new(16);
        placements.slot(0).get_or_init(|| placement_of(&shape.layout));
        Shapes { newest: RwLock::new(Arc::new(shape)), placements, newest_placement: AtomicUsize::new(0) }
    }

    pub fn newest(&self) -> Arc<Topology> {
        self.newest.read().clone()
    }

    pub fn placement(&self) -> &Layout {
        let slot = self.placements.slot(self.newest_placement.load(Acquire));
        slot.get().expect("a slot is filled before it is the newest")
    }

    /// For the main thread alone. The placement goes first, so that whoever has seen a manifest finds its shards.
    pub fn add(&self, shape: Topology) {
        let placement = Layout { version: self.placement().version, ..placement_of(&shape.layout) };
        if placement != *self.placement() {
            let index = self.newest_placement.load(Acquire) + 1;
            self.placements.slot(index).get_or_init(|| Layout { version: shape.layout.version, ..placement });
            self.newest_placement.store(index, Release);
        }
        *self.newest.write() = Arc::new(shape);
    }
}

#[cfg(test)]
mod tests {
    use tidewater_protocol::{Application, Handler};

    use super::*;

    fn three_nodes() -> Topology {
        let place = Place { machine: "a".into(), listen: ([127, 0, 0, 1], 1).into(), ingress: None, host_name: None };
        let layout = Layout::plan(&["a", "b", "c"].map(String::from), &[]).unwrap();
        Topology { layout, places: vec![place; 3] }
    }

    #[test]
    fn a_peers_shape_cannot_be_read_if_a_node_lacks_a_place_or_is_named_like_a_path() {
        let is_read = |forge: fn(&mut Topology)| {
            let mut shape = three_nodes();
            forge(&mut shape);
            codec::decode::<Topology>(&codec::encode(&shape)).is_ok()
        };
        assert!(is_read(|_| {}));
        assert!(!is_read(|shape| shape.places.truncate(2)));
        assert!(!is_read(|shape| shape.layout.nodes[2].name = "..".into()));
    }

    #[test]
    fn host_names_survive_freezing() {
        let mut shape = three_nodes();
        shape.places[1].host_name = Some("pod-1.test".into());
        assert_eq!(Topology::from_frozen_bytes(&shape.frozen_bytes()), Ok(shape));
    }

    #[test]
    fn the_newest_shape_is_the_last_that_was_added_and_its_manifests_survive_freezing() {
        static HOLD: Handler<(), ()> = Handler::new("stock", "hold", |_, ()| Ok(()));
        let manifest = Application::new().handler(&HOLD).manifest("a-build", &["stock"]);
        let shapes = Shapes::new(three_nodes());
        for version in 1..=100 {
            let Topology { layout, places } = Topology::clone(&shapes.newest());
            let layout = layout.with_manifest(&manifest, &Default::default(), &Default::default()).unwrap();
            shapes.add(Topology { layout, places });
            assert_eq!(shapes.newest().layout.version, version);
        }
        assert_eq!(Topology::from_frozen_bytes(&shapes.newest().frozen_bytes()).as_ref(), Ok(&*shapes.newest()));
        assert!(shapes.placement().service("stock").is_some());
        assert_eq!(shapes.placement().version, 1, "a deploy that adds no shard has been kept for good");
    }

    #[test]
    fn a_change_of_the_tokens_leaves_nothing_behind() {
        let shapes = Shapes::new(three_nodes());
        let (first, placement) = (Arc::downgrade(&shapes.newest()), shapes.placement());
        shapes.add(Topology { layout: three_nodes().layout.with_token(Default::default()), ..three_nodes() });
        assert!(first.upgrade().is_none() && std::ptr::eq(placement, shapes.placement()));
    }
}
