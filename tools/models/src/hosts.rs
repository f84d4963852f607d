//! Two hosts of one node, and the two peers that must hear only one of them.
//!
//! A host gets its vote once both peers have saved its claim, which is all that [`rejoin`](crate::rejoin) comes to here.
//! Either host may lose its folder, one peer may get an old or empty one, and a peer's cluster file may name either host.

use stateright::{Model, Property};

use crate::search;

pub const ONE_VOTE: &str =
    "two hosts never both vote, unless the old one was never told, and looks current to a bad disk";

const ALWAYS_ONE_VOTE: &str = "two hosts never both vote";

const MOST_CLAIMS: u8 = 4;

#[derive(Clone, Copy, Debug)]
pub struct Hosts {
    /// Both hosts claim one private address, which no cluster file has.
    pub is_behind_nat: bool,
    pub flaw: Option<Flaw>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Flaw {
    /// A claim ousts only those of other addresses.
    HostsAreKnownByAddress,
    /// A host that is refused goes on.
    OustingIsNotSaved,
    /// A peer that knows no claim takes any caller's.
    AnyCallerIsBelieved,
    /// A peer believes the claim on its disk, whatever its file says.
    SavedClaimIsBelieved,
    /// A peer takes its file for old if the node has left the address in it.
    NoMachineMovesBack,
    /// Even a peer that doubts its disk believes a host that has left the address in its file.
    HostVouchesForItself,
    /// A peer that has heard nobody since its start believes a move that its file does not show.
    MoveNeedsNoThirdWord,
    /// A host that claims its node again keeps its vote.
    NewClaimKeepsTheVote,
    /// No rule is removed, but the promise makes no exception.
    NothingIsExcused,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    StartEmpty(usize),
    HostDials {
        host: usize,
        peer: usize,
    },
    PeerDials(usize),
    Gossip {
        from: usize,
    },
    GetVote(usize),
    ChangeFile(usize),
    /// Of the first peer's folder. Until then the image is empty.
    TakeImage,
    PutImageBack,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Host {
    /// Zero until it starts.
    claim: u8,
    has_vote: bool,
    was_told: bool,
    /// It knows of an earlier claim from the other address.
    has_replaced: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Peer {
    /// The latest claim that it has heard of, and that claim's host.
    known: Option<(u8, usize)>,
    host_in_file: usize,
    knows_both_addresses: bool,
    is_doubting: bool,
    has_only_its_disk: bool,
    /// The last host in its file that it found to be no newer than the claim.
    reconciled: Option<usize>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Cluster {
    hosts: [Host; 2],
    peers: [Peer; 2],
    // No node can see the rest.
    claims: u8,
    image: Peer,
    has_put_image_back: bool,
    is_beyond_help: bool,
}

impl Hosts {
    pub fn verify(self) {
        search::verify(self);
    }

    pub fn refute(self) -> Vec<Step> {
        search::refute(self, ONE_VOTE)
    }

    fn has(self, flaw: Flaw) -> bool {
        self.flaw == Some(flaw)
    }

    /// If the peer knows a claim that ousts this host: whether the two claims have one address.
    fn objection(self, cluster: &Cluster, host: usize, peer: usize) -> Option<bool> {
        let (_, later) = cluster.peers[peer].known.filter(|&(claim, _)| claim > cluster.hosts[host].claim)?;
        Some(self.is_behind_nat || later == host).filter(|&is_same| !is_same || !self.has(Flaw::HostsAreKnownByAddress))
    }

    fn takes_part(self, host: Host) -> bool {
        host.claim > 0 && (!host.was_told || self.has(Flaw::OustingIsNotSaved))
    }

    fn is_heard(self, cluster: &Cluster, host: usize, peer: usize) -> bool {
        self.takes_part(cluster.hosts[host])
            && cluster.peers[peer].known.is_some_and(|(claim, _)| claim >= cluster.hosts[host].claim)
            && !cluster.peers[peer].is_doubting
            && self.objection(cluster, host, peer).is_none()
    }

    fn take_news(self, peer: &mut Peer, news: Peer) {
        if news.known >= peer.known {
            let has_moved = peer.known.zip(news.known).is_some_and(|(old, new)| old.1 != new.1);
            peer.knows_both_addresses |= has_moved && !self.is_behind_nat;
            peer.is_doubting = news.is_doubting && (peer.is_doubting || peer.known.is_none());
            peer.known = news.known;
        }
        peer.has_only_its_disk = false;
        peer.knows_both_addresses |= news.knows_both_addresses;
        *peer = self.reconcile(*peer);
    }

    fn reconcile(self, peer: Peer) -> Peer {
        let is_known = peer.known.is_some_and(|(_, host)| host == peer.host_in_file || peer.knows_both_addresses);
        let reconciled = (is_known && !peer.is_doubting && !self.is_behind_nat).then_some(peer.host_in_file);
        Peer { reconciled: reconciled.or(peer.reconciled), ..peer }
    }

    fn restart(self, peer: Peer, host_in_file: usize) -> Peer {
        let is_file_old =
            peer.reconciled == Some(host_in_file) || (peer.knows_both_addresses && self.has(Flaw::NoMachineMovesBack));
        let may_be_ousted = |(_, host)| self.is_behind_nat || (host != host_in_file && !is_file_old);
        let is_doubting = peer.known.is_some_and(may_be_ousted) && !self.has(Flaw::SavedClaimIsBelieved);
        let has_only_its_disk = !self.has(Flaw::MoveNeedsNoThirdWord);
        self.reconcile(Peer { host_in_file, is_doubting, has_only_its_disk, ..peer })
    }

    /// The first peer's file names this host, or the machine has moved back to an address that the image takes for old.
    fn looks_current(self, cluster: &Cluster, host: usize) -> bool {
        let in_file = cluster.peers[0].host_in_file;
        let Peer { known, reconciled, .. } = cluster.image;
        let has_moved_back = reconciled == Some(in_file) && known.is_some_and(|(_, then)| then == host);
        let predates_replacement = known.is_none_or(|(claim, _)| claim <= cluster.hosts[host].claim);
        !cluster.hosts[host].was_told && (in_file == host || (has_moved_back && predates_replacement))
    }

    fn shake_hands(self, cluster: &mut Cluster, host: usize, peer: usize, has_peer_dialled: bool) {
        let Peer { known, host_in_file, knows_both_addresses, is_doubting, has_only_its_disk, .. } =
            cluster.peers[peer];
        let is_listed = has_peer_dialled || (host == host_in_file && !self.is_behind_nat);
        let is_doubted = is_doubting
            || known.is_none_or(|(_, latest)| latest != host && (knows_both_addresses || has_only_its_disk));
        let believes_its_disk = known.is_some() && !is_doubting && !has_only_its_disk;
        let is_successor =
            cluster.hosts[host].has_replaced && (believes_its_disk || self.has(Flaw::HostVouchesForItself));
        let is_believed = !is_doubted || is_listed || is_successor || self.has(Flaw::AnyCallerIsBelieved);
        match self.objection(cluster, host, peer) {
            _ if cluster.hosts[host].claim == 0 => {}
            Some(true) if has_peer_dialled => {
                let has_vote = cluster.hosts[host].has_vote && self.has(Flaw::NewClaimKeepsTheVote);
                cluster.claims += 1;
                cluster.hosts[host] = Host { claim: cluster.claims, has_vote, was_told: false, ..cluster.hosts[host] };
            }
            Some(_) => cluster.hosts[host].was_told = true,
            None if is_believed && self.takes_part(cluster.hosts[host]) => {
                let own = cluster.hosts[host];
                let news =
                    Peer { known: Some((own.claim, host)), knows_both_addresses: own.has_replaced, ..Peer::default() };
                self.take_news(&mut cluster.peers[peer], news);
                cluster.hosts[host].has_replaced = cluster.peers[peer].knows_both_addresses;
            }
            None => {}
        }
    }

    fn do_both_vote(self, cluster: &Cluster) -> bool {
        (0..2).all(|host| cluster.hosts[host].has_vote && (0..2).any(|peer| self.is_heard(cluster, host, peer)))
    }
}

impl Model for Hosts {
    type State = Cluster;
    type Action = Step;

    fn init_states(&self) -> Vec<Cluster> {
        vec![Cluster::default()]
    }

    fn actions(&self, _: &Cluster, steps: &mut Vec<Step>) {
        steps.extend([Step::TakeImage, Step::PutImageBack]);
        for id in 0..2 {
            steps.extend([Step::StartEmpty(id), Step::GetVote(id), Step::PeerDials(id), Step::Gossip { from: id }]);
            steps.push(Step::ChangeFile(id));
            steps.extend((0..2).map(|peer| Step::HostDials { host: id, peer }));
        }
    }

    fn next_state(&self, before: &Cluster, step: Step) -> Option<Cluster> {
        let mut cluster = before.clone();
        match step {
            Step::StartEmpty(host) => {
                cluster.claims += 1;
                cluster.hosts[host] = Host { claim: cluster.claims, ..Host::default() };
            }
            Step::HostDials { host, peer } => self.shake_hands(&mut cluster, host, peer, false),
            Step::PeerDials(peer) => self.shake_hands(&mut cluster, before.peers[peer].host_in_file, peer, true),
            Step::Gossip { from } => self.take_news(&mut cluster.peers[1 - from], before.peers[from]),
            Step::GetVote(host) => {
                let has_claim = |peer: usize| before.peers[peer].known >= Some((before.hosts[host].claim, host));
                cluster.hosts[host].has_vote |= (0..2).all(|peer| has_claim(peer) && self.is_heard(before, host, peer));
            }
            Step::TakeImage | Step::PutImageBack if before.has_put_image_back => {}
            Step::TakeImage => cluster.image = before.peers[0],
            Step::PutImageBack => {
                cluster.peers[0] = self.restart(before.image, before.peers[0].host_in_file);
                cluster.has_put_image_back = true;
            }
            Step::ChangeFile(peer) => {
                cluster.peers[peer] = self.restart(before.peers[peer], before.peers[peer].host_in_file ^ 1)
            }
        }
        let old = usize::from(cluster.hosts[1].claim < cluster.hosts[0].claim);
        let is_heard_again = self.is_heard(&cluster, old, 0) && !self.is_heard(before, old, 0);
        cluster.is_beyond_help |= cluster.has_put_image_back && is_heard_again && self.looks_current(&cluster, old);
        (cluster != *before && cluster.claims <= MOST_CLAIMS).then_some(cluster)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(ONE_VOTE, |model: &Hosts, it: &Cluster| it.is_beyond_help || !model.do_both_vote(it)),
            Property::sometimes("the second host gets a vote", |_, it: &Cluster| it.hosts.iter().all(|it| it.has_vote)),
            Property::always(ALWAYS_ONE_VOTE, |model: &Hosts, it: &Cluster| {
                !model.has(Flaw::NothingIsExcused) || !model.do_both_vote(it)
            }),
        ]
    }
}
