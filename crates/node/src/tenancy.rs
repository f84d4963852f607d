//! Which host speaks for each node.
//!
//! A machine may get a new host, and its old one may not be dead. Were both heard, one node would have two votes. So a
//! process that starts at an address for the first time *claims* its node, and the latest claim ousts those of other
//! addresses for good. Claims spread like shapes: ahead of anything else on a link, and saved before they are acted on.
//!
//! A new host gets its vote only from an entry that both other replicas have acknowledged, or from an election in which
//! both vote. Its claim reaches each of them before that does. So by then the old host is as good as dead, which is all
//! that rejoining assumes of earlier boots. Clocks only pick the winner: with wrong ones, there is still just one.

use std::{collections::BTreeMap, net::SocketAddr};

use serde::{Deserialize, Serialize};
use tidewater_protocol::NodeId;

use crate::clock;

/// The latest claim that has been heard of for each node, but for this process's own node, whose claim is its own.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Tenancies(BTreeMap<u16, Tenancy>);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
struct Tenancy {
    since_micros: u64,
    listen: SocketAddr,
}

/// A tenancy, as it fits into a greeting.
#[derive(Clone, Copy, Default)]
pub struct Claim {
    since_micros: u64,
    address_digest: [u8; 16],
}

impl Tenancies {
    /// Claims the node, unless that has been done from this address before. Says whether it did.
    pub fn claim(&mut self, node: NodeId, listen: SocketAddr) -> bool {
        let last = self.0.get(&node.0).copied();
        let is_new = last.is_none_or(|last| last.listen != listen);
        if is_new {
            let since_micros = clock::wall_time().max(last.map_or(0, |last| last.since_micros.saturating_add(1)));
            self.0.insert(node.0, Tenancy { since_micros, listen });
        }
        is_new
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// `None` if `heard` has no news for node `own`.
    pub(crate) fn merged(&self, heard: &Tenancies, own: NodeId) -> Option<Tenancies> {
        let mut news = heard.0.iter().filter(|&(node, it)| *node != own.0 && Some(it) > self.0.get(node)).peekable();
        news.peek()?;
        Some(Tenancies(self.0.iter().chain(news).map(|(&node, &tenancy)| (node, tenancy)).collect()))
    }

    pub(crate) fn claim_of(&self, node: NodeId) -> Claim {
        let claim = |Tenancy { since_micros, listen }: &Tenancy| {
            let digest = blake3::hash(listen.to_string().as_bytes());
            Claim { since_micros: *since_micros, address_digest: std::array::from_fn(|at| digest.as_bytes()[at]) }
        };
        self.0.get(&node.0).map(claim).unwrap_or_default()
    }

    pub(crate) fn has_ousted(&self, node: NodeId, claim: Claim) -> bool {
        let latest = self.claim_of(node);
        latest.address_digest != claim.address_digest && latest.since_micros >= claim.since_micros
    }
}

impl Claim {
    pub const BYTES: usize = 24;

    pub fn to_bytes(self) -> [u8; Claim::BYTES] {
        [&self.since_micros.to_le_bytes()[..], &self.address_digest].concat().try_into().expect("they add up")
    }

    pub fn from_bytes(bytes: [u8; Claim::BYTES]) -> Claim {
        let since_micros = u64::from_le_bytes(std::array::from_fn(|at| bytes[at]));
        Claim { since_micros, address_digest: std::array::from_fn(|at| bytes[8 + at]) }
    }
}
