//! Which host speaks for each node.
//!
//! A machine may get a new host, and its old one may not be dead. Were both heard, one node would have two votes. So a
//! process that starts in a new folder or at a new address *claims* its node, and the latest claim ousts all others for
//! good. Claims spread like shapes: ahead of anything else on a link, and saved before they are acted on.
//!
//! A new host gets its vote only from an entry that a quorum of others has acknowledged, or from a recovery election. Its
//! claim reaches each of them before that does, and any other node before their next message does. So the old host is
//! heard only where its messages could be an earlier boot's late ones, which is all that rejoining assumes. Clocks only
//! pick the winner: with wrong ones, there is still just one.
//!
//! A peer that loses its folder forgets who was ousted. So a host that is told of a later claim saves that, and takes no
//! further part. And a node believes the first claim that it hears for a peer only from a third node, or from the address
//! that its own cluster file gives. `tools/models` checks these rules.

use std::{
    collections::{BTreeMap, BTreeSet},
    net::SocketAddr,
};

use serde::{Deserialize, Serialize};
use tidewater_protocol::NodeId;

use crate::{cluster::founding::Founding, runtime::clock};

/// A pod has another address at each start.
const FORMER_ADDRESSES_KEPT: usize = 16;

/// All that a node has heard of claims.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Generations {
    /// By node. For this process's own node it is its own claim, whatever has been heard.
    latest: BTreeMap<u16, Generation>,
    founding: Founding,
    #[serde(skip)]
    pub oustings: Oustings,
    /// From this runtime version on, a claim also ousts earlier ones of its own address, since those can claim again.
    #[serde(skip)]
    pub(crate) is_version_23: bool,
}

/// What a node saves of ousted claims, and does not pass on.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Oustings {
    /// The time of the last of this node's own claims that a peer has refused.
    own: Option<u64>,
    /// By node, oldest first.
    former_addresses: BTreeMap<u16, Vec<SocketAddr>>,
    /// Nodes that are never to run a replica again. Unlike the rest, this is passed on.
    pub(crate) decommissioned: BTreeSet<NodeId>,
}

/// Why a host is not heard.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Ousted {
    ByOtherAddress,
    /// With the time of the later claim.
    BySameAddress(u64),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
struct Generation {
    since_micros: u64,
    listen: SocketAddr,
}

/// A node's tenancy and its cluster's founding, as they fit into a greeting.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Claim {
    since_micros: u64,
    address_digest: u32,
    pub founding: Founding,
}

impl Generations {
    /// Claims the node, unless that has been done from this address before, or this host has been ousted. Says whether it did.
    pub fn claim(&mut self, node: NodeId, listen: SocketAddr) -> bool {
        let is_new = self.has_moved(node, listen) && !self.is_ousted(node);
        if is_new {
            self.claim_after(0, node, listen);
        }
        is_new
    }

    fn has_moved(&self, node: NodeId, listen: SocketAddr) -> bool {
        self.latest.get(&node.0).is_none_or(|last| last.listen != listen)
    }

    fn claim_after(&mut self, time: u64, node: NodeId, listen: SocketAddr) {
        let since_micros = clock::wall_time().max(time.max(self.claim_of(node).since_micros).saturating_add(1));
        self.latest.insert(node.0, Generation { since_micros, listen });
    }

    pub(crate) fn is_ousted(&self, own: NodeId) -> bool {
        self.oustings.own == Some(self.claim_of(own).since_micros)
    }

    /// For a host that a peer has refused. If that peer had dialled it, it is where its machine should be. Then it claims
    /// again if it is a folder that was put back, or one that has moved since its claim.
    pub(crate) fn after_refusal(&self, own: NodeId, listen: SocketAddr, why: Ousted, was_dialled: bool) -> Generations {
        let mut next = self.clone();
        match why {
            Ousted::BySameAddress(later) if was_dialled => next.claim_after(later, own, listen),
            Ousted::ByOtherAddress if was_dialled && self.has_moved(own, listen) => next.claim_after(0, own, listen),
            _ => next.oustings.own = Some(self.claim_of(own).since_micros),
        }
        next
    }

    /// The newer parts of two copies that one node has saved. A copy from another founding is passed over.
    pub fn with_copy(mut self, copy: Generations) -> Generations {
        if !self.founding.is_other_than(copy.founding) {
            self.oustings.own = self.oustings.own.max(copy.oustings.own);
            for (&node, addresses) in &copy.oustings.former_addresses {
                addresses.iter().for_each(|&address| self.oustings.note_former(node, address));
            }
            self.oustings.decommissioned.extend(&copy.oustings.decommissioned);
            self.take_news(&copy, None);
        }
        self
    }

    fn take_news(&mut self, heard: &Generations, except_of: Option<NodeId>) {
        for (&node, &claim) in heard.latest.iter().filter(|&(&node, _)| Some(NodeId(node)) != except_of) {
            let known = self.latest.entry(node).or_insert(claim);
            if claim > *known && claim.listen != known.listen {
                self.oustings.note_former(node, known.listen);
            }
            *known = claim.max(*known);
        }
        if !self.founding.is_known() {
            self.founding = heard.founding;
        }
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.latest.is_empty()
    }

    pub(crate) fn founding(&self) -> Founding {
        self.founding
    }

    /// The founding of a cluster that these have only just begun. The time of a claim is the mark of its folder.
    pub(crate) fn founded_by(&self, founders: &[NodeId]) -> Generations {
        let founding = Founding(std::array::from_fn(|at| self.claim_of(founders[at]).since_micros as u32));
        Generations { founding, ..Generations::default() }
    }

    /// `None` if `heard` has no news for node `own`.
    pub(crate) fn merged(&self, heard: &Generations, own: NodeId) -> Option<Generations> {
        let mut merged = self.clone();
        merged.take_news(heard, Some(own));
        (merged != *self).then_some(merged)
    }

    pub(crate) fn claim_of(&self, node: NodeId) -> Claim {
        let brief = |claim: &Generation| (claim.since_micros, digest_of(claim.listen));
        let (since_micros, address_digest) = self.latest.get(&node.0).map(brief).unwrap_or_default();
        Claim { since_micros, address_digest, founding: self.founding }
    }

    pub(crate) fn ousting_of(&self, node: NodeId, claim: Claim) -> Option<Ousted> {
        let Claim { since_micros: latest, address_digest, .. } = self.claim_of(node);
        match address_digest == claim.address_digest {
            true => (self.is_version_23 && latest > claim.since_micros).then_some(Ousted::BySameAddress(latest)),
            false => (latest >= claim.since_micros).then_some(Ousted::ByOtherAddress),
        }
    }

    /// Whether the claim may be a former host's, because this node or that host has lost its folder.
    pub(crate) fn doubts(&self, node: NodeId, claim: Claim) -> bool {
        let mut former = self.oustings.former_addresses.get(&node.0).into_iter().flatten();
        match self.latest.get(&node.0) {
            Some(latest) => !claim.is_from(latest.listen) && former.any(|&address| claim.is_from(address)),
            None => claim.since_micros > 0,
        }
    }
}

impl Oustings {
    fn note_former(&mut self, node: u16, address: SocketAddr) {
        let addresses = self.former_addresses.entry(node).or_default();
        if !addresses.contains(&address) {
            addresses.push(address);
            addresses.drain(..addresses.len().saturating_sub(FORMER_ADDRESSES_KEPT));
        }
    }
}

fn digest_of(address: SocketAddr) -> u32 {
    let digest = blake3::hash(address.to_string().as_bytes());
    u32::from_le_bytes(std::array::from_fn(|at| digest.as_bytes()[at]))
}

impl Claim {
    pub const BYTES: usize = 24;

    pub fn is_from(self, address: SocketAddr) -> bool {
        self.address_digest == digest_of(address)
    }

    pub fn to_bytes(self) -> [u8; Claim::BYTES] {
        let words = [self.address_digest].into_iter().chain(self.founding.0).flat_map(u32::to_le_bytes);
        Vec::from_iter(self.since_micros.to_le_bytes().into_iter().chain(words)).try_into().expect("they add up")
    }

    pub fn from_bytes(bytes: [u8; Claim::BYTES]) -> Claim {
        let word = |number: usize| u32::from_le_bytes(std::array::from_fn(|at| bytes[8 + 4 * number + at]));
        let since_micros = u64::from_le_bytes(std::array::from_fn(|at| bytes[at]));
        Claim { since_micros, address_digest: word(0), founding: Founding([1, 2, 3].map(word)) }
    }
}
