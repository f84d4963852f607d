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
//! A peer whose folder is lost or old forgets who was ousted. So a host that is told of a later claim saves that, and takes
//! no further part. And a node whose cluster file may be newer than its disk *doubts* any host at another address than the
//! file's, until a third node vouches for it. The host's own word would not do, since its machine may have moved back.
//! A new claim from a replaced address is doubted too, unless its host has replaced the one in the file.
//! Until a process has heard another machine, it doubts every move that its file does not show, since a move back may have followed.
//! `tools/models` checks these rules.

use std::{
    collections::{BTreeMap, BTreeSet},
    net::SocketAddr,
};

use serde::{Deserialize, Serialize};
use tidewater_protocol::{NodeId, SECOND};

use crate::{Place, cluster::founding::Founding, runtime::clock};

/// A pod has another address at each start, and every link carries the list.
const FORMER_HOSTS_KEPT: usize = 4;

/// All that a node has heard of claims.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Generations {
    /// By node. For this process's own node it is its own claim, whatever has been heard.
    latest: BTreeMap<u16, Generation>,
    founding: Founding,
    #[serde(skip)]
    pub oustings: Oustings,
    /// The nodes whose claims here may be older than this node's cluster file.
    #[serde(skip)]
    doubted: BTreeSet<u16>,
    /// This process has had another machine's list, and so knows more than its own disk.
    #[serde(skip)]
    pub(crate) has_heard_another_machine: bool,
    /// By node, its address in this node's cluster file.
    #[serde(skip)]
    listed: BTreeMap<u16, SocketAddr>,
    /// The list was saved by a build that kept no former hosts.
    #[serde(skip)]
    pub lacks_former_hosts: bool,
}

/// What a link carries of [`Generations`].
#[derive(Serialize, Deserialize)]
pub struct HostNews {
    pub claims: Generations,
    former: FormerHosts,
    doubted: BTreeSet<u16>,
    pub decommissioned: BTreeSet<NodeId>,
}

/// By node, the last claims from the addresses that it had before its present one.
type FormerHosts = BTreeMap<u16, BTreeSet<Generation>>;

/// What a node saves of ousted claims.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Oustings {
    /// The node that saved the list.
    pub owner: Option<NodeId>,
    /// By node, the last address in the owner's cluster file that it found to be no newer than the node's claim.
    reconciled: BTreeMap<u16, SocketAddr>,
    /// The time of the last of this node's own claims that a peer has refused.
    own: Option<u64>,
    former: FormerHosts,
    /// Nodes that are never to run a replica again.
    pub decommissioned: BTreeSet<NodeId>,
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
    pub since_micros: u64,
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
        self.take_claim(node.0, Generation { since_micros, listen });
    }

    /// For a list that is another node's, or came with the node's data alone, and so may have another host's claim.
    /// The new claim ousts that host, and is too early to oust one that has replaced it.
    pub fn succeed_own_claim(&mut self, own: NodeId) {
        if !self.is_ousted(own)
            && let Some(claim) = self.latest.get_mut(&own.0)
        {
            claim.since_micros = claim.since_micros.saturating_add(1 + clock::wall_time() % SECOND);
        }
    }

    pub fn has_claim_of(&self, node: NodeId) -> bool {
        self.latest.contains_key(&node.0)
    }

    /// Where each node last ran.
    pub(crate) fn addresses(&self) -> Vec<(NodeId, SocketAddr)> {
        self.latest.iter().map(|(&node, claim)| (NodeId(node), claim.listen)).collect()
    }

    pub(crate) fn believes_claim_of(&self, node: NodeId) -> bool {
        self.has_claim_of(node) && !self.doubted.contains(&node.0)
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
            self.oustings.decommissioned.extend(&copy.oustings.decommissioned);
            self.take_news(&copy.news(), None);
            self.oustings.reconciled = copy.oustings.reconciled.into_iter().chain(self.oustings.reconciled).collect();
        }
        self
    }

    pub(crate) fn news(&self) -> HostNews {
        let Oustings { former, decommissioned, .. } = self.oustings.clone();
        let claims = Generations { latest: self.latest.clone(), founding: self.founding, ..Generations::default() };
        HostNews { claims, former, doubted: self.doubted.clone(), decommissioned }
    }

    fn take_news(&mut self, heard: &HostNews, own: Option<NodeId>) {
        for (&node, &claim) in &heard.claims.latest {
            if Some(NodeId(node)) == own {
                self.note_former(node, claim);
            } else if Some(&claim) >= self.latest.get(&node) {
                if !heard.doubted.contains(&node) {
                    self.doubted.remove(&node);
                } else if !self.latest.contains_key(&node) {
                    self.doubted.insert(node);
                }
                self.take_claim(node, claim);
            }
        }
        for (&node, claims) in &heard.former {
            claims.iter().for_each(|&claim| self.note_former(node, claim));
        }
        if !self.founding.is_known() {
            self.founding = heard.claims.founding;
        }
    }

    fn take_claim(&mut self, node: u16, claim: Generation) {
        if let Some(earlier) = self.latest.insert(node, claim) {
            self.note_former(node, earlier);
        }
    }

    /// The latest are kept, so that nodes which tell each other of theirs come to agree.
    fn note_former(&mut self, node: u16, claim: Generation) {
        if self.latest.get(&node).is_some_and(|latest| claim < *latest && claim.listen != latest.listen) {
            let former = self.oustings.former.entry(node).or_default();
            former.insert(claim);
            if former.len() > FORMER_HOSTS_KEPT {
                former.pop_first();
            }
        }
    }

    /// The addresses that the node has left.
    pub(crate) fn former_addresses(&self, node: NodeId) -> impl Iterator<Item = SocketAddr> {
        let addresses = self.oustings.former.get(&node.0).into_iter().flatten().map(|claim| claim.listen);
        addresses.filter(move |&address| self.has_moved(node, address))
    }

    /// Where the node is now, if it has left this address.
    pub(crate) fn address_after(&self, node: NodeId, listed: SocketAddr) -> Option<SocketAddr> {
        let has_left = self.former_addresses(node).any(|address| address == listed);
        self.latest.get(&node.0).filter(|_| has_left).map(|claim| claim.listen)
    }

    /// For a list that has been read from a disk, which may be old.
    pub fn compare_with_file(&mut self, places: &[Place]) {
        let listed = (0..).zip(places).map(|(node, place)| (node, place.listen));
        self.listed = listed.filter(|(_, address)| !address.ip().is_unspecified()).collect();
        let may_be_newer = |node: &u16| {
            let changed = self.listed.get(node).filter(|&it| self.oustings.reconciled.get(node) != Some(it));
            changed.is_some_and(|&it| self.has_moved(NodeId(*node), it))
        };
        self.doubted = self.latest.keys().copied().filter(may_be_newer).collect();
        self.reconcile_with_file();
    }

    /// The same for one node, whose address in the file has changed since.
    pub(crate) fn compare_with_place(&mut self, node: NodeId, listed: SocketAddr) {
        self.listed.insert(node.0, listed);
        if self.has_claim_of(node) && self.has_moved(node, listed) {
            self.doubted.insert(node.0);
        }
        self.reconcile_with_file();
    }

    fn reconcile_with_file(&mut self) {
        for (&node, &listed) in &self.listed {
            let is_known = !self.has_moved(NodeId(node), listed) || self.address_after(NodeId(node), listed).is_some();
            if self.believes_claim_of(NodeId(node)) && (is_known || self.lacks_former_hosts) {
                self.oustings.reconciled.insert(node, listed);
            }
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
    pub(crate) fn merged(&self, heard: &HostNews, own: NodeId) -> Option<Generations> {
        let mut merged = self.clone();
        merged.take_news(heard, Some(own));
        merged.reconcile_with_file();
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
            true => (latest > claim.since_micros).then_some(Ousted::BySameAddress(latest)),
            false => (latest >= claim.since_micros).then_some(Ousted::ByOtherAddress),
        }
    }

    /// Whether the claim may be a former host's, because this node's folder or that host's is lost or old.
    pub(crate) fn doubts(&self, node: NodeId, claim: Claim) -> bool {
        match self.latest.get(&node.0) {
            Some(latest) if !self.has_heard_another_machine && !claim.is_from(latest.listen) => true,
            Some(_) => self.doubted.contains(&node.0) || self.former_addresses(node).any(|it| claim.is_from(it)),
            None => claim.since_micros > 0,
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
