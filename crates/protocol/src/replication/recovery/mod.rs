//! Whether a replica may vote, and how a shard gets a leader when too few may.
//!
//! Raft assumes that a disk keeps what it has synced. Here one disk of a group may come back old or empty, and from inside
//! it looks like a good one. So a restarted replica takes no part in Raft until it has provably caught up (Michael and
//! others, "Recovering Shared Objects Without Stable Storage", 2017).
//!
//! - [`rejoin`] is that replica's side of catching up, and [`admission`] the leader's, within a [`catch_up_window`].
//! - A recovery [`election`] restarts a group in which too few may vote. [`candidacy`] decides who calls one, and
//!   [`stall`] says why nobody does. In the coordinator's shard a [`commit_probe`] comes first.
//! - An operator's [`overrides`] let such an election do without a voter, and a cluster's very first one needs an [`init`].
//! - A replica that finds a [`divergence`] from the others stops, and [`preservation`] keeps what it would otherwise drop.
//! - [`acknowledgements`] remembers what this boot has acknowledged, which tells whether an external call was made.

mod acknowledgements;
mod admission;
mod candidacy;
mod catch_up_window;
mod commit_probe;
mod divergence;
mod election;
mod init;
mod overrides;
mod preservation;
mod rejoin;
mod stall;

pub(super) use self::election::TERMS_SKIPPED;
pub use self::{
    acknowledgements::Acknowledgements, commit_probe::CommitProbe, overrides::Overrides, preservation::OVERRIDDEN,
    rejoin::Next,
};
use self::{admission::Admissions, election::Elections};
use super::consensus::Consensus;
use crate::{
    Micros, NodeId, ShardId,
    context::Context,
    log::EntryId,
    message::{InitOrder, Report},
};

pub struct Recovery {
    shard: ShardId,
    /// Tells this boot of the replica from all others.
    boot: u64,
    may_vote: bool,
    has_diverged: bool,
    /// The diverged voter for whose sake alone this replica's disk is marked as damaged.
    marked_for: Option<NodeId>,
    /// See [`Report::is_empty`].
    is_empty: bool,
    /// When a leader was last heard from, or else when this replica started.
    heard_leader: Micros,
    /// A leader that this replica's own log may not name.
    overheard: Option<NodeId>,
    /// Set while a catch-up is being flushed, after which a report goes out anyway.
    quiet_until: Micros,
    /// When a leader last answered this replica while it could not vote.
    helped: Option<Micros>,
    /// The end of the log that was last preserved, for a leader to overwrite.
    preserved_up_to: Option<EntryId>,
    admissions: Admissions,
    elections: Elections,
    overrides: Overrides,
    init: Option<InitOrder>,
    commit_probe: CommitProbe,
    acknowledgements: Acknowledgements,
}

impl Recovery {
    pub fn new(shard: ShardId, is_empty: bool, context: &mut Context) -> Recovery {
        Recovery {
            shard,
            boot: context.random.u64(..),
            may_vote: crate::mutant("trust-an-old-disk") && !is_empty && {
                context.report(crate::Event::Trusted { shard });
                true
            },
            has_diverged: false,
            marked_for: None,
            is_empty,
            heard_leader: context.now,
            overheard: None,
            quiet_until: 0,
            helped: None,
            preserved_up_to: None,
            admissions: Admissions::default(),
            elections: Elections::default(),
            overrides: Overrides::default(),
            init: None,
            commit_probe: CommitProbe::default(),
            acknowledgements: Acknowledgements::default(),
        }
    }

    /// Begins a new boot, for a replica that drops its data. What it has heard from others still holds.
    pub fn restart_empty(&mut self, context: &mut Context) {
        let (heard_leader, commit_probe) = (self.heard_leader, std::mem::take(&mut self.commit_probe));
        *self = Recovery { heard_leader, commit_probe, ..Recovery::new(self.shard, true, context) };
    }

    pub fn boot(&self) -> u64 {
        self.boot
    }

    /// Whether this boot has caught up, and so takes part in Raft.
    pub fn may_vote(&self) -> bool {
        self.may_vote
    }

    pub fn has_diverged(&self) -> bool {
        self.has_diverged
    }

    pub fn overrides(&self) -> &Overrides {
        &self.overrides
    }

    pub fn overrides_mut(&mut self) -> &mut Overrides {
        &mut self.overrides
    }

    pub fn acknowledgements(&mut self) -> &mut Acknowledgements {
        &mut self.acknowledgements
    }

    pub fn commit_probe(&mut self) -> &mut CommitProbe {
        &mut self.commit_probe
    }

    pub fn heard_leader(&self) -> Micros {
        self.heard_leader
    }

    pub fn note_leader_heard(&mut self, now: Micros) {
        self.heard_leader = now;
    }

    pub fn has_leader(&self, consensus: &Consensus, context: &Context) -> bool {
        let is_recent = |time: Micros| context.now - time < context.settings.election_span();
        match self.may_vote {
            true => consensus.is_leader() || (consensus.other_leader().is_some() && is_recent(self.heard_leader)),
            false => self.helped.is_some_and(is_recent),
        }
    }

    pub fn own_report(&self, consensus: &Consensus, context: &Context) -> Report {
        Report {
            boot: self.boot,
            may_vote: self.may_vote,
            is_damaged: consensus.is_damaged(),
            is_disk_hung: consensus.is_disk_hung(context),
            has_leader: self.has_leader(consensus, context),
            reaches_quorum: self.reaches_quorum(consensus, context),
            is_empty: self.is_empty,
            has_diverged: self.has_diverged,
            term: consensus.term(),
            last: consensus.last(),
            commit: consensus.last_committed(),
            first_term: consensus.lineage().founding(),
            members: consensus.newest_members(),
        }
    }

    fn lose_vote(&mut self) {
        (self.may_vote, self.helped) = (false, None);
    }

    /// For a replica that is about to take the term of a shard that exists. With a term, its disk would no longer look
    /// empty after a restart, so the disk is marked as damaged.
    fn remember_empty_disk(&mut self, consensus: &mut Consensus) {
        if std::mem::take(&mut self.is_empty) {
            consensus.set_damaged(true);
        }
    }
}
