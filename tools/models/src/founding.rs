//! The first days of a shard, when any number of its disks may be emptied: `replication/membership/register.rs`,
//! `loss_in_sight` in `replication/recovery/candidacy.rs`, and `note_damage` in `node/mod.rs`.
//!
//! Empty disks must found a new shard, and must not restart one that has confirmed work. A node's mark of damage tells
//! the two apart only sometimes: it may go with the folder, and it is not laid on a shard that seems to be new. So here a
//! mark may be missing at any time, and only the register can be relied on.
//!
//! Terms and ordinary elections are left to [`rejoin`](crate::rejoin). An election is one step, and a reign stands for
//! all that follow without a recovery election.

use stateright::{Model, Property};

use crate::search;

pub const WORK_LASTS: &str = "no shard restarts without its confirmed work";
pub const SOUND_SHARDS_START: &str = "a shard that was added after all damage had healed does not halt";

const NODES: usize = 3;

#[derive(Clone, Copy, Debug)]
pub struct Founding {
    /// How often a disk is emptied.
    pub slips: u8,
    pub flaw: Option<Flaw>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Flaw {
    /// The first leader serves before the register has heard of it.
    ServesUnregistered,
    /// The same, though no emptied disk ever loses its mark.
    ServesUnregisteredWithEveryMarkKept,
    /// A mark is laid on every replica that has no record, though the node's others have got over it.
    MarkOnEveryShard,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    AddShard,
    Empty {
        node: usize,
        is_marked: bool,
    },
    Restart(usize),
    /// The node's other replicas, which may be on other threads, have all caught up.
    HealOthers(usize),
    /// The replica's first record of this boot reaches the disk.
    SaveRecord(usize),
    /// Every voter saves its term. The caller may die before it has won.
    Grant {
        caller: usize,
    },
    Win {
        caller: usize,
    },
    Copy(usize),
    Register,
    Write,
    Confirm,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Log {
    #[default]
    Empty,
    FirstEntry,
    Work,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Record {
    has_term: bool,
    log: Log,
    is_damaged: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Node {
    is_marked: bool,
    have_others_healed: bool,
    saved: Option<Record>,
    /// What the running replica goes by.
    replica: Record,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Shard {
    nodes: [Node; NODES],
    is_added: bool,
    is_registered: bool,
    granted: Option<usize>,
    leader: Option<usize>,
    slips_left: u8,
    // No node can see the rest.
    is_confirmed: bool,
    has_lost_work: bool,
    has_met_damage: bool,
}

impl Shard {
    fn holders_of(&self, log: Log) -> usize {
        self.nodes.iter().filter(|node| node.replica.log >= log).count()
    }

    fn halts(&self, caller: usize) -> bool {
        let replicas = self.nodes.map(|node| node.replica);
        let has_log = replicas[caller].log > Log::Empty;
        let is_founded = has_log && (self.is_registered || replicas.iter().any(|it| it.is_damaged));
        let bad = replicas.iter().filter(|it| it.is_damaged || (is_founded && !it.has_term));
        (self.is_registered && !has_log) || 2 * bad.count() > NODES
    }

    fn save(&mut self, node: usize, replica: Record) {
        (self.nodes[node].replica, self.nodes[node].saved) = (replica, Some(replica));
    }
}

impl Founding {
    pub fn verify(self) {
        search::verify(self);
    }

    pub fn refute(self, flaw: Flaw, promise: &'static str) -> Vec<Step> {
        search::refute(Founding { flaw: Some(flaw), ..self }, promise)
    }

    fn restart(&self, shard: &mut Shard, id: usize) {
        let node = &mut shard.nodes[id];
        let is_spared = node.have_others_healed && self.flaw != Some(Flaw::MarkOnEveryShard);
        let is_damaged = shard.is_added && node.is_marked && !is_spared;
        node.replica = node.saved.unwrap_or(Record { is_damaged, ..Record::default() });
        (shard.granted, shard.leader) = (None, shard.leader.filter(|&leader| leader != id));
    }
}

impl Model for Founding {
    type State = Shard;
    type Action = Step;

    fn init_states(&self) -> Vec<Shard> {
        vec![Shard { slips_left: self.slips, ..Shard::default() }]
    }

    fn actions(&self, shard: &Shard, steps: &mut Vec<Step>) {
        let keeps_marks = self.flaw == Some(Flaw::ServesUnregisteredWithEveryMarkKept);
        steps.extend((!shard.is_added).then_some(Step::AddShard));
        for (id, node) in shard.nodes.iter().enumerate() {
            steps.extend([Step::Restart(id), Step::HealOthers(id)]);
            let marks = [true, false].into_iter().filter(|&is_marked| is_marked || !keeps_marks);
            steps.extend(marks.filter(|_| shard.slips_left > 0).map(|is_marked| Step::Empty { node: id, is_marked }));
            let is_best = shard.nodes.iter().all(|other| other.replica.log <= node.replica.log);
            if shard.is_added && shard.leader.is_none() && is_best && !shard.halts(id) {
                steps.push(Step::Grant { caller: id });
            }
            steps.extend(shard.is_added.then_some(Step::SaveRecord(id)));
            steps.extend((shard.granted == Some(id)).then_some(Step::Win { caller: id }));
            steps.extend(shard.leader.map(|_| Step::Copy(id)));
        }
        if shard.leader.is_some() && shard.holders_of(Log::FirstEntry) > 1 {
            let may_serve = shard.is_registered || keeps_marks || self.flaw == Some(Flaw::ServesUnregistered);
            steps.push(Step::Register);
            steps.extend(may_serve.then_some(Step::Write));
            steps.extend((shard.holders_of(Log::Work) > 1).then_some(Step::Confirm));
        }
    }

    fn next_state(&self, before: &Shard, step: Step) -> Option<Shard> {
        let mut shard = before.clone();
        let led = |log| Record { has_term: true, log, is_damaged: false };
        match step {
            Step::AddShard => {
                shard.is_added = true;
                shard.has_met_damage = shard.nodes.iter().any(|node| node.is_marked && !node.have_others_healed);
            }
            Step::Empty { node, is_marked } => {
                shard.nodes[node] = Node { is_marked, ..Node::default() };
                (shard.slips_left, shard.has_met_damage) = (shard.slips_left - 1, shard.is_added);
                self.restart(&mut shard, node);
            }
            Step::Restart(node) => self.restart(&mut shard, node),
            Step::HealOthers(node) => shard.nodes[node].have_others_healed = shard.nodes[node].is_marked,
            Step::SaveRecord(node) => shard.save(node, before.nodes[node].replica),
            Step::Grant { caller } => {
                let has_log = before.nodes[caller].replica.log > Log::Empty;
                for (id, Node { replica, .. }) in before.nodes.into_iter().enumerate() {
                    let is_damaged = replica.is_damaged || (has_log && !replica.has_term);
                    shard.save(id, Record { has_term: true, is_damaged, ..replica });
                }
                shard.granted = Some(caller);
            }
            Step::Win { caller } => {
                let log = before.nodes[caller].replica.log;
                shard.save(caller, led(log.max(Log::FirstEntry)));
                shard.has_lost_work |= shard.is_confirmed && log < Log::Work;
                (shard.granted, shard.leader) = (None, Some(caller));
            }
            Step::Copy(node) => shard.save(node, led(before.nodes[before.leader?].replica.log)),
            Step::Register => shard.is_registered = true,
            Step::Write => shard.save(before.leader?, led(Log::Work)),
            Step::Confirm => shard.is_confirmed = true,
        }
        (shard != *before).then_some(shard)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(WORK_LASTS, |_, shard: &Shard| !shard.has_lost_work),
            Property::always(SOUND_SHARDS_START, |_, shard: &Shard| {
                shard.has_met_damage || (0..NODES).any(|caller| !shard.halts(caller))
            }),
            Property::sometimes("two replicas that held confirmed work are spared their marks", |_, shard: &Shard| {
                let is_spared = |node: &&Node| node.is_marked && node.replica == Record::default();
                shard.is_confirmed && shard.nodes.iter().filter(is_spared).count() > 1
            }),
        ]
    }
}
