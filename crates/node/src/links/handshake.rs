//! How two nodes show each other who they are.
//!
//! Each sends a greeting with a fresh challenge, then a keyed hash of both greetings. The secret never travels, and a
//! recorded proof is of no use on another connection. With TLS all of this happens inside it; without,
//! what follows is neither encrypted nor signed.

use std::{
    net::{IpAddr, SocketAddr},
    sync::Arc,
};

use tidewater_protocol::{Layout, NodeId, codec};

use crate::ClusterKey;

/// Raise it whenever the handshake, the frames or any message changes its encoding.
const WIRE_VERSION: u16 = 18;
const MAGIC: &[u8; 4] = b"TIDE";
const CHALLENGE_BYTES: usize = 16;
const GREETING_BYTES: usize =
    MAGIC.len() + size_of::<(u16, NodeId)>() + blake3::OUT_LEN + size_of::<LayoutVersion>() + CHALLENGE_BYTES;

#[derive(Debug, PartialEq, thiserror::Error)]
pub enum Refusal {
    #[error(
        "it does not speak Tidewater's protocol; check that nothing else uses this port, and that all machines agree on TLS"
    )]
    NotANode,
    #[error("it speaks wire version {0} and this node speaks {WIRE_VERSION}; run the same build on every machine")]
    Version(u16),
    #[error("it belongs to another cluster; give every machine the same cluster file")]
    OtherCluster,
    #[error("it has grown in another way than this node; give every machine the same cluster file")]
    OtherGrowth,
    #[error("it says that it is node {}, which does not belong at that address; check the cluster file, and that `grow` has been run", .0.0)]
    WrongNode(NodeId),
    #[error("it says that it is node {}, and its certificate is not for that node's address, {}; give every machine the same cluster file, and its own certificate", .0.0, .1)]
    WrongCertificate(NodeId, IpAddr),
    #[error("it does not hold this cluster's secret; copy the same secret file to every machine")]
    WrongSecret,
    #[error("TLS failed ({0}); check that all machines agree on TLS, and have certificates from one authority")]
    Tls(rustls::Error),
}

#[derive(Clone)]
pub struct Identity {
    pub node: NodeId,
    pub key: ClusterKey,
    /// Where each node of the cluster listens.
    pub addresses: Arc<[SocketAddr]>,
    pub layout_version: LayoutVersion,
}

/// Of the layout. The first needs no digest, because the cluster's name vouches for it.
#[derive(Clone, Copy, Default)]
pub struct LayoutVersion {
    pub number: u32,
    digest: [u8; blake3::OUT_LEN],
}

impl LayoutVersion {
    pub fn of(layout: &Layout) -> LayoutVersion {
        LayoutVersion { number: layout.version, digest: blake3::hash(&codec::encode(layout)).into() }
    }
}

impl Identity {
    pub fn address_of(&self, node: NodeId) -> SocketAddr {
        self.addresses[usize::from(node.0)]
    }

    fn cluster_hash(&self) -> [u8; blake3::OUT_LEN] {
        blake3::hash(self.key.cluster.as_bytes()).into()
    }
}

pub struct Handshake {
    /// Whom this end dialled, if it is the end that did.
    dialled: Option<NodeId>,
    greeting: Vec<u8>,
    /// Who the peer claims to be, and the proof that it owes.
    awaited: Option<(NodeId, blake3::Hash)>,
    pub peers_layout_version: u32,
}

impl Handshake {
    pub fn new(identity: &Identity, dialled: Option<NodeId>) -> Handshake {
        let mut challenge = [0; CHALLENGE_BYTES];
        getrandom::fill(&mut challenge).expect("the system supplies randomness");
        let (version, node, cluster) = (WIRE_VERSION, identity.node.0, identity.cluster_hash());
        let (layout_version, digest) = (identity.layout_version.number.to_le_bytes(), identity.layout_version.digest);
        let greeting =
            [&MAGIC[..], &version.to_le_bytes(), &node.to_le_bytes(), &cluster, &layout_version, &digest, &challenge];
        Handshake { dialled, greeting: greeting.concat(), awaited: None, peers_layout_version: 0 }
    }

    /// To be sent first.
    pub fn greeting(&self) -> &[u8] {
        &self.greeting
    }

    /// Takes what it can off `received`, and names the peer once that has proved itself.
    pub fn advance(
        &mut self,
        identity: &Identity,
        received: &mut &[u8],
        mut send: impl FnMut(&[u8]),
    ) -> Result<Option<NodeId>, Refusal> {
        if self.awaited.is_none() {
            let Some(theirs) = received.split_off(..GREETING_BYTES) else { return Ok(None) };
            let peer = self.check_greeting(identity, theirs)?;
            let is_dialler = self.dialled.is_some();
            send(proof(identity, is_dialler, &self.greeting, theirs).as_bytes());
            self.awaited = Some((peer, proof(identity, !is_dialler, theirs, &self.greeting)));
        }
        match self.awaited.zip(received.split_off(..blake3::OUT_LEN)) {
            // A `Hash` compares in constant time.
            Some(((peer, owed), given)) if owed == *given => Ok(Some(peer)),
            Some(_) => Err(Refusal::WrongSecret),
            None => Ok(None),
        }
    }

    fn check_greeting(&mut self, identity: &Identity, greeting: &[u8]) -> Result<NodeId, Refusal> {
        let Some(&[version_low, version_high, node_low, node_high, ref rest @ ..]) = greeting.strip_prefix(MAGIC)
        else {
            return Err(Refusal::NotANode);
        };
        let version = u16::from_le_bytes([version_low, version_high]);
        let peer = NodeId(u16::from_le_bytes([node_low, node_high]));
        let (layout_version, digest) =
            rest[blake3::OUT_LEN..].split_first_chunk().expect("a greeting has a fixed length");
        self.peers_layout_version = u32::from_le_bytes(*layout_version);
        if version != WIRE_VERSION {
            Err(Refusal::Version(version))
        } else if !rest.starts_with(&identity.cluster_hash()) {
            Err(Refusal::OtherCluster)
        } else if self.peers_layout_version == identity.layout_version.number
            && !digest.starts_with(&identity.layout_version.digest)
        {
            Err(Refusal::OtherGrowth)
        } else if usize::from(peer.0) >= identity.addresses.len() || self.dialled.is_some_and(|node| node != peer) {
            Err(Refusal::WrongNode(peer))
        } else {
            Ok(peer)
        }
    }
}

/// It covers the prover's role, so that nobody can hand a node its own proof back.
fn proof(identity: &Identity, by_dialler: bool, provers_greeting: &[u8], other_greeting: &[u8]) -> blake3::Hash {
    blake3::keyed_hash(&identity.key.secret, &[&[u8::from(by_dialler)], provers_greeting, other_greeting].concat())
}
