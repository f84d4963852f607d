//! The state of one shard's replicas, and of the messages between them.
//!
//! There is no queue of messages. All that a leader ever sent stays in its [`Reign`], and all that a candidate asked
//! and was granted stays in its [`Campaign`]. Any boot of any replica may act on either, late, twice or never.

use super::{
    log::{Id, Log, Set, Term},
    members::{Members, Quorums},
};

pub const MOST_REPLICAS: usize = 6;
const MOST_TERMS: usize = 4;

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Group {
    pub replicas: [Replica; MOST_REPLICAS],
    /// It never changes.
    pub quorums: Quorums,
    /// Nor does this: a new leader asks only the voters whether they acknowledged an entry, and not the recovery voters.
    pub asks_only_voters: bool,
    /// Nor this: how many of those it does without.
    pub unasked: u8,
    pub(super) reigns: [Option<Reign>; MOST_TERMS],
    /// Sorted, so that equal states are seen to be equal.
    pub campaigns: Vec<Campaign>,
    /// Those that have lost their disks' contents and have not been trusted since.
    pub bad_disks: Set,
    pub bad_disks_left: u8,
    /// A replica as its last boot on some host left it, before it was moved.
    pub left_behind: Option<(u8, Replica)>,
    /// Once the witness knows of the move, those that have restarted since. Only earlier boots can have been told
    /// that the first three are still the members.
    pub restarted_since_witnessed: Option<Set>,
    pub writes_left: u8,
    pub candidacies_left: Option<u8>,
    /// The longest log that any leader has committed. No replica can see it.
    pub committed: Log,
    pub has_overwritten_commit: bool,
    pub has_led_term_twice: bool,
    /// A write has committed, though every follower that a later leader would ask could deny having acknowledged it.
    pub has_deniable_commit: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Replica {
    pub term: Term,
    pub log: Log,
    pub is_retired: bool,
    // The rest is not on disk.
    pub is_trusted: bool,
    pub has_voted: bool,
    /// From the recovery elections that it has granted while trusted: the term that each candidate's log must have
    /// reached, to get its vote.
    pub pledge: [Term; MOST_REPLICAS],
    pub role: Role,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub enum Role {
    #[default]
    Follower,
    Candidate,
    /// Those that have granted its recovery election, and those that have not restarted since it was called.
    Recovering {
        granted: Set,
        same_boot: Set,
        /// The recovery voters that it does without from the start, in a group of five.
        skipped: Set,
        is_override: bool,
    },
    Leader,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Reign {
    pub log: Log,
    /// The index of the leader's first entry.
    pub first: u8,
    pub commit: u8,
    /// Those in force at the leader.
    pub members: Members,
    /// From any boot of each replica. The leader's own is what it has flushed.
    pub acknowledged: [u8; MOST_REPLICAS],
    /// For each untrusted replica, how long this log was when it lost its trust. Later entries are fresh.
    pub stale: [u8; MOST_REPLICAS],
    /// The untrusted ones whose present boot granted the recovery election that made this leader.
    pub recovery_voters: Set,
    pub is_override: bool,
    /// Those that took part in an override which needed the suspended replica. Until that is reinstated, a commit takes a
    /// majority of all replicas, with two of these.
    pub forced_quorum: Option<Set>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Campaign {
    pub term: Term,
    pub candidate: u8,
    pub last: (Term, u8),
    pub votes: Set,
    /// Its candidate has restarted, and counts no vote for it.
    pub is_abandoned: bool,
}

impl Group {
    /// Replica 0 leads the first term, and everyone is trusted and holds its log.
    pub fn founded(replicas: usize, members: Members) -> Group {
        let log = Log::leading_to(members);
        let mut group = Group { committed: log, ..Group::default() };
        group.replicas[..replicas].fill(Replica {
            term: 1,
            log,
            is_trusted: true,
            has_voted: true,
            ..Replica::default()
        });
        group.replicas[0].role = Role::Leader;
        group.reigns[0] =
            Some(Reign { log, first: 1, commit: log.length(), members: log.newest_members(), ..Reign::default() });
        group
    }

    pub fn reigns(&self) -> impl Iterator<Item = (Term, &Reign)> {
        (1..).zip(&self.reigns).filter_map(|(term, reign)| Some((term, reign.as_ref()?)))
    }

    pub fn reign(&self, term: Term) -> &Reign {
        self.reigns[usize::from(term) - 1].as_ref().expect("the term has had a leader")
    }

    pub fn reign_mut(&mut self, term: Term) -> &mut Reign {
        self.reigns[usize::from(term) - 1].as_mut().expect("the term has had a leader")
    }

    /// The highest that anyone has stood in, or remembers.
    pub fn highest_term(&self) -> Term {
        let terms = self.replicas.iter().map(|it| it.term).chain(self.campaigns.iter().map(|it| it.term));
        terms.chain(self.reigns().map(|(term, _)| term)).max().unwrap_or(0)
    }

    pub fn take_lead(&mut self, id: Id, members: Members, recovery_voters: Set) {
        let Replica { term, log, role, .. } = &mut self.replicas[id];
        self.has_overwritten_commit |= *term > self.committed.last().0 && !log.extends(self.committed);
        log.append(*term);
        *role = Role::Leader;
        let (term, log) = (*term, *log);
        let trusted = (0..MOST_REPLICAS).filter(|&id| self.replicas[id].is_trusted);
        let recovery_voters = trusted.fold(recovery_voters, Set::without);
        let reign = Reign { log, first: log.length(), members, recovery_voters, ..Reign::default() };
        self.has_led_term_twice |= self.reigns[usize::from(term) - 1].replace(reign).is_some();
    }

    /// Leaves any role, and enters the term if it is a later one.
    pub fn follow(&mut self, id: Id, term: Term) {
        let before = self.replicas[id];
        if before.role == Role::Leader {
            let reign = self.reign_mut(before.term);
            (reign.acknowledged, reign.members) = Default::default();
        }
        let has_voted = before.has_voted && before.term == term;
        self.replicas[id] = Replica { term, has_voted, role: Role::Follower, ..before };
    }

    /// A leader that has an acknowledgement need not act on it, so one that arrives at once stands for a late one too.
    pub fn acknowledge(&mut self, id: Id) {
        let Replica { term, log, .. } = self.replicas[id];
        if log.last().0 == term && self.replicas.iter().any(|it| it.role == Role::Leader && it.term == term) {
            let acknowledged = &mut self.reign_mut(term).acknowledged[id];
            *acknowledged = log.length().max(*acknowledged);
            self.count_acknowledgements(term);
        }
    }

    pub fn count_acknowledgements(&mut self, term: Term) {
        let leader = self.replicas.iter().position(|it| it.role == Role::Leader && it.term == term);
        let (quorums, asks_only_voters, mut is_deniable) = (self.quorums, self.asks_only_voters, false);
        let unasked = usize::from(self.unasked);
        let reign = self.reign_mut(term);
        for index in reign.first.max(reign.commit + 1)..=reign.log.length() {
            let holders = (0..MOST_REPLICAS).filter(|&id| reign.acknowledged[id] >= index);
            let holders = holders.fold(Set::default(), Set::with);
            let forced = reign.forced_quorum.filter(|_| !reign.members.is_forced());
            let is_majority = holders.is_majority_of(reign.members.founders());
            let is_forced_quorum = |present: Set| is_majority && holders.within(present).length() >= 2;
            if forced.map_or(quorums.include(holders, reign.members), is_forced_quorum) {
                reign.commit = index;
                let log = reign.log.prefix(index);
                let members = log.newest_members();
                let asked = if asks_only_voters { members.voters() } else { members.recovery_voters() };
                let is_write = index > reign.first && !log.ends_in_a_change();
                let followers = holders.within(asked).ids().filter(|&id| Some(id) != leader);
                is_deniable |= is_write && followers.count() <= unasked;
            }
        }
        let commit = reign.commit;
        reign.acknowledged.iter_mut().filter(|index| **index <= commit).for_each(|index| *index = 0);
        let committed = reign.log.prefix(commit);
        if committed.extends(self.committed) {
            self.committed = committed;
        }
        self.has_overwritten_commit |= !self.committed.extends(committed);
        self.has_deniable_commit |= is_deniable;
    }

    /// Voids its admissions: it needs an entry that is appended from now on.
    pub fn distrust(&mut self, id: Id) {
        (self.replicas[id].is_trusted, self.replicas[id].has_voted) = (false, false);
        for reign in self.reigns.iter_mut().flatten() {
            (reign.stale[id], reign.recovery_voters) = (reign.log.length(), reign.recovery_voters.without(id));
        }
    }

    pub fn trust(&mut self, id: Id) {
        (self.replicas[id].is_trusted, self.replicas[id].has_voted) = (true, true);
        self.bad_disks = self.bad_disks.without(id);
        for reign in self.reigns.iter_mut().flatten() {
            (reign.stale[id], reign.recovery_voters) = (0, reign.recovery_voters.without(id));
        }
    }

    /// Drops what can have no more effect, so that states which differ only in that are one.
    pub fn forget_the_irrelevant(&mut self) {
        for Replica { pledge, log, is_trusted, .. } in &mut self.replicas {
            pledge.iter_mut().filter(|term| !*is_trusted || log.last().0 >= **term).for_each(|term| *term = 0);
        }
        let replicas = &self.replicas;
        // An abandoned one can still take up a vote, and raise its voter's term.
        self.campaigns.retain(|campaign| {
            let candidate = &replicas[usize::from(campaign.candidate)];
            let is_open = candidate.term == campaign.term && candidate.role == Role::Candidate;
            is_open || candidate.term < campaign.term || self.bad_disks_left > 0
        });
        self.campaigns.iter_mut().filter(|it| it.is_abandoned).for_each(|it| it.votes = Set::default());
        self.campaigns.sort_unstable_by_key(|it| (it.term, it.candidate, it.last, it.is_abandoned));
        self.campaigns.dedup();
        for (term, reign) in (1..).zip(&mut self.reigns) {
            let Some(reign) = reign else { continue };
            for id in (0..MOST_REPLICAS).filter(|&id| replicas[id].term > term) {
                (reign.stale[id], reign.recovery_voters) = (0, reign.recovery_voters.without(id));
            }
        }
    }
}
