//! Which host speaks for each node.
//!
//! A machine may get a new host, and its old one may not be dead. Were both heard, one node would have two votes. So a
//! process that starts at an address for the first time *claims* its node, and the latest claim ousts those of other
//! addresses for good. Claims spread like shapes: ahead of anything else on a link, and saved before they are acted on.
//!
//! A new host gets its vote only from an entry that a quorum of others has acknowledged, or from a recovery election. Its
//! claim reaches each of them before that does, and any other node before their next message does. So the old host is
//! heard only where its messages could be an earlier boot's late ones, which is all that rejoining assumes. Clocks only
//! pick the winner: with wrong ones, there is still just one.

use std::{collections::BTreeMap, net::SocketAddr};

use serde::{Deserialize, Serialize};
use tidewater_protocol::NodeId;

use crate::{cluster::founding::Founding, runtime::clock};

/// All that a node has heard of claims.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Generations {
    /// By node. For this process's own node it is its own claim, whatever has been heard.
    latest: BTreeMap<u16, Generation>,
    founding: Founding,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
struct Generation {
    since_micros: u64,
    listen: SocketAddr,
}

/// A node's tenancy and its cluster's founding, as they fit into a greeting.
#[derive(Clone, Copy, Default)]
pub struct Claim {
    since_micros: u64,
    address_digest: u32,
    pub founding: Founding,
}

impl Generations {
    /// Claims the node, unless that has been done from this address before. Says whether it did.
    pub fn claim(&mut self, node: NodeId, listen: SocketAddr) -> bool {
        let last = self.latest.get(&node.0).copied();
        let is_new = last.is_none_or(|last| last.listen != listen);
        if is_new {
            let since_micros = clock::wall_time().max(last.map_or(0, |last| last.since_micros.saturating_add(1)));
            self.latest.insert(node.0, Generation { since_micros, listen });
        }
        is_new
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
        Generations { latest: BTreeMap::new(), founding }
    }

    /// `None` if `heard` has no news for node `own`.
    pub(crate) fn merged(&self, heard: &Generations, own: NodeId) -> Option<Generations> {
        let news = heard.latest.iter().filter(|&(node, it)| *node != own.0 && Some(it) > self.latest.get(node));
        let latest = self.latest.iter().chain(news).map(|(&node, &tenancy)| (node, tenancy)).collect();
        let founding = if self.founding.is_known() { self.founding } else { heard.founding };
        Some(Generations { latest, founding }).filter(|merged| merged != self)
    }

    pub(crate) fn claim_of(&self, node: NodeId) -> Claim {
        let brief = |Generation { since_micros, listen }: &Generation| {
            let digest = blake3::hash(listen.to_string().as_bytes());
            (*since_micros, u32::from_le_bytes(std::array::from_fn(|at| digest.as_bytes()[at])))
        };
        let (since_micros, address_digest) = self.latest.get(&node.0).map(brief).unwrap_or_default();
        Claim { since_micros, address_digest, founding: self.founding }
    }

    pub(crate) fn has_ousted(&self, node: NodeId, claim: Claim) -> bool {
        let latest = self.claim_of(node);
        latest.address_digest != claim.address_digest && latest.since_micros >= claim.since_micros
    }
}

impl Claim {
    pub const BYTES: usize = 24;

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
