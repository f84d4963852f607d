//! Two processes with copies of one node's folder, and the two peers that must count only one of them.
//!
//! A process gets its vote once both peers know of its boot, and a restarted peer once it has heard the other. That is all
//! that [`rejoin`](crate::rejoin) comes to here. A boot may draw any unused number, and peers save what they know only later.

use stateright::{Model, Property};

use crate::search;

pub const ONE_VOTE: &str = "two copies never both vote, unless both peers restart before either has saved a boot";

const MOST_BOOTS: u8 = 5;

#[derive(Clone, Copy, Debug)]
pub struct Boots {
    pub flaw: Option<Flaw>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Flaw {
    /// A process that hears of a later boot goes on.
    NobodyStepsDown,
    /// A peer tells of no boot but those that it has heard itself.
    NewsIsNotPassedOn,
    NothingIsSaved,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    Boot { copy: usize, number: u8 },
    Tell { copy: usize, peer: usize },
    Gossip { from: usize },
    Admit { copy: usize, leader: usize },
    Save(usize),
    Restart(usize),
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Process {
    /// Zero until it starts.
    boot: u8,
    has_vote: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Peer {
    known: u8,
    saved: u8,
    is_rejoining: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Cluster {
    copies: [Process; 2],
    peers: [Peer; 2],
    // No node can see the rest.
    numbers_used: u8,
    is_beyond_help: bool,
}

impl Boots {
    pub fn verify(self) {
        search::verify(self);
    }

    pub fn refute(self) -> Vec<Step> {
        search::refute(self, ONE_VOTE)
    }

    fn has(self, flaw: Flaw) -> bool {
        self.flaw == Some(flaw)
    }

    fn gossip(self, cluster: &mut Cluster, from: usize) {
        let (news, hearer) = (cluster.peers[from].known, &mut cluster.peers[1 - from]);
        hearer.is_rejoining = false;
        if !self.has(Flaw::NewsIsNotPassedOn) {
            hearer.known = hearer.known.max(news);
        }
    }

    /// Whether the process outlives a message from the peer.
    fn can_hear(self, process: Process, peer: Peer) -> bool {
        peer.known <= process.boot || self.has(Flaw::NobodyStepsDown)
    }

    fn do_both_vote(self, cluster: &Cluster) -> bool {
        let has_quorum = |copy| cluster.peers.iter().any(|&peer| !peer.is_rejoining && self.can_hear(copy, peer));
        cluster.copies.iter().all(|&copy| copy.has_vote && has_quorum(copy))
    }
}

impl Model for Boots {
    type State = Cluster;
    type Action = Step;

    fn init_states(&self) -> Vec<Cluster> {
        vec![Cluster::default()]
    }

    fn actions(&self, cluster: &Cluster, steps: &mut Vec<Step>) {
        for id in 0..2 {
            steps.extend([Step::Gossip { from: id }, Step::Save(id), Step::Restart(id)]);
            steps.extend((0..2).flat_map(|copy| [Step::Tell { copy, peer: id }, Step::Admit { copy, leader: id }]));
            let unused = (1..=MOST_BOOTS).filter(|number| cluster.numbers_used & 1 << number == 0);
            steps.extend(unused.map(|number| Step::Boot { copy: id, number }));
        }
    }

    fn next_state(&self, before: &Cluster, step: Step) -> Option<Cluster> {
        let mut cluster = before.clone();
        match step {
            Step::Boot { copy, number } => {
                cluster.copies[copy] = Process { boot: number, has_vote: false };
                cluster.numbers_used |= 1 << number;
            }
            Step::Tell { copy, peer } => {
                cluster.peers[peer].known = before.peers[peer].known.max(before.copies[copy].boot)
            }
            Step::Gossip { from } => self.gossip(&mut cluster, from),
            Step::Admit { copy, leader } => {
                let process = before.copies[copy];
                self.gossip(&mut cluster, leader);
                self.gossip(&mut cluster, 1 - leader);
                cluster.copies[copy].has_vote |= (1..=before.peers[leader].known).contains(&process.boot)
                    && self.can_hear(process, cluster.peers[leader]);
            }
            Step::Save(peer) => cluster.peers[peer].saved = before.peers[peer].known,
            Step::Restart(peer) => {
                let Peer { known, saved, .. } = before.peers[peer];
                cluster.is_beyond_help |= known > saved.max(before.peers[1 - peer].known);
                let known = if self.has(Flaw::NothingIsSaved) { 0 } else { saved };
                cluster.peers[peer] = Peer { known, saved, is_rejoining: true };
            }
        }
        (cluster != *before).then_some(cluster)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(ONE_VOTE, |model: &Boots, it: &Cluster| it.is_beyond_help || !model.do_both_vote(it)),
            Property::sometimes("the copy gets a vote", |_, it: &Cluster| {
                !it.is_beyond_help && it.copies.iter().all(|it| it.has_vote)
            }),
        ]
    }
}
