//! How two nodes show each other who they are.
//!
//! Each sends a greeting with a fresh challenge, then a keyed hash of both greetings. The secret never travels, and a
//! recorded proof is of no use on another connection. With TLS all of this happens inside it, and the hash covers the
//! session, so that a proof cannot be passed on either. Without, what follows is neither encrypted nor signed.
//!
//! Some objections need what only one end knows. That end sends the hash of its proof and its objection in place of the
//! proof, so neither end gets a link, and both can say why. Each then sends a [`Parting`].

use std::{
    collections::{BTreeMap, BTreeSet},
    net::SocketAddr,
    sync::Arc,
};

use serde::{Deserialize, Serialize};
use tidewater_protocol::{Layout, NodeId, RuntimeVersion};

use super::frame;
use crate::{
    ClusterKey, Generations, HostName,
    cluster::generation::{Claim, Ousted},
    net::names::Name,
};

const MAGIC: &[u8; 4] = b"TIDE";
pub(super) const CHALLENGE_BYTES: usize = 16;
pub(super) const GREETING_BYTES: usize = MAGIC.len()
    + size_of::<(u16, NodeId)>()
    + blake3::OUT_LEN
    + size_of::<u32>()
    + size_of::<u64>()
    + Claim::BYTES
    + CHALLENGE_BYTES;

#[derive(Clone, Debug, PartialEq, thiserror::Error)]
pub enum Refusal {
    #[error(
        "it does not speak Tidewater's protocol; check that nothing else uses this port, and that all machines agree on TLS"
    )]
    NotANode,
    #[error(
        "it has runtime version {0} and this node has {own}, and the cluster cannot use both; stop every machine and upgrade them together, or see \"Upgrading Tidewater\" in the guide to growing",
        own = RuntimeVersion::OWN
    )]
    Version(RuntimeVersion),
    #[error("it belongs to another cluster; give every machine the same cluster file")]
    OtherCluster,
    #[error("it has grown in another way than this node; give every machine the same cluster file")]
    OtherGrowth,
    #[error(
        "it belongs to another cluster that was begun with the same file; stop all machines of the one that is not wanted, and then start them in empty folders, with the newest file"
    )]
    OtherFounding,
    #[error("it is the former host of a machine that has got a new one; switch it off")]
    FormerHost,
    #[error(
        "it knows of a newer host for this machine; switch this one off, or if this is the newer, see \"A new host\" in the guide to growing"
    )]
    Replaced(Ousted),
    #[error("it says that it is node {}, and may be a former host; it is let in once it answers at the address in this machine's cluster file", .0.0)]
    Unconfirmed(NodeId),
    #[error(
        "it lets this host in only at the address in its own cluster file; if this lasts, give every machine the newest file"
    )]
    Doubted(Claim),
    #[error("it has replaced the host that this machine's cluster file gives for node {}, and is let in at its next call", .0.0)]
    Successor(NodeId, Claim),
    #[error("it knows that this machine is decommissioned; switch it off")]
    Decommissioned(BTreeSet<NodeId>),
    #[error("this machine has a newer host; switch this one off, or see \"A new host\" in the guide to growing")]
    Withdrawn,
    #[error("it says that it is node {}, which does not belong at that address; check the cluster file", .0.0)]
    WrongNode(NodeId),
    #[error("it says that it is node {}, and its certificate is not for that node's address, {}; give every machine the same cluster file, and its own certificate", .0.0, .1.to_str())]
    WrongCertificate(NodeId, HostName),
    #[error("it does not hold this cluster's secret; copy the same secret file to every machine")]
    WrongSecret,
    #[error("TLS failed ({0}); check that all machines agree on TLS, and have certificates from one authority")]
    Tls(rustls::Error),
}

impl Refusal {
    /// Whether the node has more to do about it than to log it.
    pub fn needs_action(&self) -> bool {
        matches!(self, Self::Replaced(_) | Self::Unconfirmed(_) | Self::Successor(..) | Self::Decommissioned(_))
    }
}

#[derive(Clone)]
pub struct Identity {
    pub node: NodeId,
    pub key: ClusterKey,
    /// Where each node of the cluster listens.
    pub addresses: Arc<[SocketAddr]>,
    /// By node, for those that are known by a host name. It overrides the IP address above.
    pub names: Vec<Option<Arc<Name>>>,
    pub layout_version: LayoutVersion,
    pub tenancies: Generations,
    /// The claims that a handshake has cleared of doubt, although it gave no link.
    pub confirmed: BTreeMap<NodeId, Claim>,
}

/// Of the layout.
#[derive(Clone)]
pub struct LayoutVersion {
    /// Of each version so far. The first needs none, because the cluster's name vouches for it.
    digests: Arc<[u64]>,
    runtime_version: RuntimeVersion,
}

impl Default for LayoutVersion {
    fn default() -> LayoutVersion {
        LayoutVersion { digests: [0].into(), runtime_version: RuntimeVersion::default().in_force() }
    }
}

impl LayoutVersion {
    pub fn of(layout: &Layout) -> LayoutVersion {
        let grown = layout.ancestors.iter().copied().chain([layout.digest()]).skip(1);
        LayoutVersion {
            digests: [0].into_iter().chain(grown).collect(),
            runtime_version: layout.runtime_version.in_force(),
        }
    }

    pub fn number(&self) -> u32 {
        self.digests.len() as u32 - 1
    }

    /// A peer that is further on does the judging.
    fn objection_to(&self, number: u32, digest: u64) -> Option<Objection> {
        (*self.digests.get(number as usize)? != digest).then_some(Objection::OtherGrowth)
    }
}

#[derive(Clone, Copy)]
enum Objection {
    OtherFounding,
    OtherGrowth,
    FormerHost,
    FormerFolder,
    Unconfirmed,
    /// The objector itself has been ousted.
    Withdrawn,
}

impl Objection {
    const ALL: [Objection; 6] = [
        Objection::OtherFounding,
        Objection::OtherGrowth,
        Objection::FormerHost,
        Objection::FormerFolder,
        Objection::Unconfirmed,
        Objection::Withdrawn,
    ];

    fn in_place_of(self, proof: blake3::Hash) -> blake3::Hash {
        blake3::keyed_hash(proof.as_bytes(), &[self as u8])
    }

    fn own_refusal(self, peer: NodeId) -> Refusal {
        match self {
            Objection::OtherFounding => Refusal::OtherFounding,
            Objection::OtherGrowth => Refusal::OtherGrowth,
            Objection::FormerHost => Refusal::FormerHost,
            Objection::FormerFolder | Objection::Unconfirmed => Refusal::Unconfirmed(peer),
            Objection::Withdrawn => Refusal::Withdrawn,
        }
    }

    fn peers_refusal(self, claim: Claim, parting: &Parting) -> Refusal {
        match self {
            Objection::OtherFounding => Refusal::OtherFounding,
            Objection::OtherGrowth => Refusal::OtherGrowth,
            Objection::FormerHost => Refusal::Replaced(Ousted::ByOtherAddress),
            Objection::FormerFolder => Refusal::Replaced(Ousted::BySameAddress(parting.latest_claim)),
            Objection::Unconfirmed => Refusal::Doubted(claim),
            Objection::Withdrawn => Refusal::FormerHost,
        }
    }
}

/// What an end tells a peer that has proved itself, when the two get no link.
#[derive(Default, Serialize, Deserialize)]
struct Parting {
    /// The time of the latest claim to the receiver's node.
    latest_claim: u64,
    /// The addresses that the sender's node has left.
    replaced: Vec<SocketAddr>,
    decommissioned: BTreeSet<NodeId>,
}

impl Identity {
    pub fn address_of(&self, node: NodeId) -> SocketAddr {
        let listed = self.addresses[usize::from(node.0)];
        self.name_of(node).map_or(listed, |name| SocketAddr::new(name.address(), listed.port()))
    }

    pub fn name_of(&self, node: NodeId) -> Option<&Arc<Name>> {
        self.names.get(usize::from(node.0))?.as_ref()
    }

    pub fn host_of(&self, node: NodeId) -> HostName {
        self.name_of(node).map_or_else(|| self.address_of(node).ip().into(), |name| name.host.clone())
    }

    pub fn own_claim(&self) -> Claim {
        self.tenancies.claim_of(self.node)
    }

    pub fn knows(&self, node: NodeId) -> bool {
        usize::from(node.0) < self.addresses.len()
    }

    fn objection_to_host(&self, peer: NodeId, claim: Claim, has_dialled: bool) -> Option<Objection> {
        let has_answered = has_dialled || self.confirmed.get(&peer) == Some(&claim);
        let is_listed = || has_answered || !self.knows(peer) || claim.is_from(self.address_of(peer));
        match self.tenancies.ousting_of(peer, claim) {
            Some(Ousted::ByOtherAddress) => Some(Objection::FormerHost),
            Some(Ousted::BySameAddress(_)) => Some(Objection::FormerFolder),
            None if self.tenancies.is_ousted(self.node) => Some(Objection::Withdrawn),
            None => (self.tenancies.doubts(peer, claim) && !is_listed()).then_some(Objection::Unconfirmed),
        }
    }

    /// Why a link with this host may not stay open, by what has been learnt since its handshake.
    pub fn refusal_of_host(&self, peer: NodeId, claim: Claim) -> Option<Refusal> {
        self.objection_to_host(peer, claim, true).map(|objection| objection.own_refusal(peer))
    }

    fn cluster_hash(&self) -> [u8; blake3::OUT_LEN] {
        blake3::hash(self.key.cluster.as_bytes()).into()
    }
}

pub type Binding = [u8; 32];

pub struct Handshake {
    /// Whom this end dialled, if it is the end that did.
    dialled: Option<NodeId>,
    greeting: Vec<u8>,
    /// Who the peer claims to be, and the proof that it owes.
    awaited: Option<(NodeId, blake3::Hash)>,
    objection: Option<Objection>,
    has_sent_parting: bool,
    /// What only the two ends of the TLS session know. Zeros without one.
    pub binding: Binding,
    pub peers_layout_version: u32,
    pub peers_claim: Claim,
}

impl Handshake {
    pub fn new(identity: &Identity, dialled: Option<NodeId>) -> Handshake {
        let mut challenge = [0; CHALLENGE_BYTES];
        getrandom::fill(&mut challenge).expect("the system supplies randomness");
        let (node, cluster, layout) = (identity.node.0, identity.cluster_hash(), &identity.layout_version);
        let RuntimeVersion(in_force) = layout.runtime_version;
        let greeting = [
            &MAGIC[..],
            &[in_force, RuntimeVersion::OWN.0 - in_force],
            &node.to_le_bytes(),
            &cluster,
            &layout.number().to_le_bytes(),
            &layout.digests[layout.number() as usize].to_le_bytes(),
            &identity.own_claim().to_bytes(),
            &challenge,
        ];
        let (greeting, binding, peers_claim) = (greeting.concat(), Binding::default(), Claim::default());
        Handshake {
            dialled,
            greeting,
            awaited: None,
            objection: None,
            has_sent_parting: false,
            binding,
            peers_layout_version: 0,
            peers_claim,
        }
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
            let own = proof(&identity.key.secret, &self.binding, is_dialler, &self.greeting, theirs);
            send(self.objection.map_or(own, |objection| objection.in_place_of(own)).as_bytes());
            self.awaited =
                Some((peer, proof(&identity.key.secret, &self.binding, !is_dialler, theirs, &self.greeting)));
        }
        let Some(((peer, owed), (given, following))) = self.awaited.zip(received.split_at_checked(blake3::OUT_LEN))
        else {
            return Ok(None);
        };
        // A `Hash` compares in constant time.
        let theirs = Objection::ALL.into_iter().find(|objection| objection.in_place_of(owed) == *given);
        if theirs.is_none() && owed != *given {
            return Err(Refusal::WrongSecret);
        } else if theirs.or(self.objection).is_none() {
            *received = following;
            return Ok(Some(peer));
        }
        let parting = self.exchange_partings(identity, peer, following, send);
        parting.map_or(Ok(None), |parting| Err(self.refusal(identity, peer, theirs, parting)))
    }

    /// `None` until all of the peer's has been received.
    fn exchange_partings(
        &mut self,
        identity: &Identity,
        peer: NodeId,
        mut received: &[u8],
        mut send: impl FnMut(&[u8]),
    ) -> Option<Parting> {
        if !std::mem::replace(&mut self.has_sent_parting, true) {
            let parting = Parting {
                latest_claim: identity.tenancies.claim_of(peer).since_micros,
                replaced: identity.tenancies.former_addresses(identity.node).collect(),
                decommissioned: identity.tenancies.oustings.decommissioned.clone(),
            };
            let mut bytes = vec![];
            assert!(frame::append(&parting, &mut bytes), "a list of all nodes fits a frame");
            send(&bytes);
        }
        frame::take(&mut received).unwrap_or_else(|_| Some(Parting::default()))
    }

    fn refusal(&self, identity: &Identity, peer: NodeId, theirs: Option<Objection>, parting: Parting) -> Refusal {
        let known = &identity.tenancies.oustings.decommissioned;
        let is_struck_off = parting.decommissioned.contains(&identity.node)
            && !known.contains(&identity.node)
            && !known.contains(&peer);
        match (self.objection, theirs.map(|objection| objection.peers_refusal(self.peers_claim, &parting))) {
            (Some(Objection::OtherFounding), _) | (_, Some(Refusal::OtherFounding)) => Refusal::OtherFounding,
            _ if is_struck_off => Refusal::Decommissioned(parting.decommissioned),
            (_, Some(refusal @ Refusal::Replaced(_))) | (None, Some(refusal)) => refusal,
            (Some(Objection::Unconfirmed), _)
                if identity.tenancies.believes_claim_of(peer)
                    && identity.tenancies.has_heard_another_machine
                    && parting.replaced.contains(&identity.address_of(peer)) =>
            {
                Refusal::Successor(peer, self.peers_claim)
            }
            (objection, _) => objection.expect("one end has objected").own_refusal(peer),
        }
    }

    fn check_greeting(&mut self, identity: &Identity, greeting: &[u8]) -> Result<NodeId, Refusal> {
        let Some(&[in_force, versions_ahead, node_low, node_high, ref rest @ ..]) = greeting.strip_prefix(MAGIC) else {
            return Err(Refusal::NotANode);
        };
        let [oldest, newest] = [in_force, in_force.saturating_add(versions_ahead)].map(RuntimeVersion);
        let peer = NodeId(u16::from_le_bytes([node_low, node_high]));
        let mut fields = &rest[blake3::OUT_LEN..];
        self.peers_layout_version = u32::from_le_bytes(field(&mut fields));
        let peers_layout_digest = u64::from_le_bytes(field(&mut fields));
        self.peers_claim = Claim::from_bytes(field(&mut fields));
        let is_other = identity.tenancies.founding().is_other_than(self.peers_claim.founding);
        self.objection = (is_other.then_some(Objection::OtherFounding))
            .or(identity.layout_version.objection_to(self.peers_layout_version, peers_layout_digest))
            .or(identity.objection_to_host(peer, self.peers_claim, self.dialled.is_some()));
        // A node that a later growth has added may call, to tell of that growth.
        let may_exist = identity.knows(peer) || self.peers_layout_version > identity.layout_version.number();
        if oldest > RuntimeVersion::OWN || newest < identity.layout_version.runtime_version {
            Err(Refusal::Version(newest))
        } else if !rest.starts_with(&identity.cluster_hash()) {
            Err(Refusal::OtherCluster)
        } else if !(may_exist || self.objection.is_some()) || self.dialled.is_some_and(|node| node != peer) {
            Err(Refusal::WrongNode(peer))
        } else {
            Ok(peer)
        }
    }
}

fn field<const N: usize>(fields: &mut &[u8]) -> [u8; N] {
    let (first, rest) = fields.split_first_chunk().expect("a greeting has a fixed length");
    *fields = rest;
    *first
}

/// Whether a node that was dialled has given this outside TLS, with or without an objection.
pub(super) fn is_plain_proof(given: &[u8], secret: &[u8; 32], its_greeting: &[u8], own_greeting: &[u8]) -> bool {
    let owed = proof(secret, &Binding::default(), false, its_greeting, own_greeting);
    owed == *given || Objection::ALL.into_iter().any(|objection| objection.in_place_of(owed) == *given)
}

/// It covers the prover's role, so that nobody can hand a node its own proof back.
fn proof(
    secret: &[u8; 32],
    binding: &Binding,
    by_dialler: bool,
    provers_greeting: &[u8],
    other_greeting: &[u8],
) -> blake3::Hash {
    blake3::keyed_hash(secret, &[&[u8::from(by_dialler)][..], binding, provers_greeting, other_greeting].concat())
}
