//! Suspending a silent voter, so that the others can restart without it. `journal/suspending-a-voter.md` has the argument.
//!
//! Three voters become a pair, which commits on both and recovers with both. Five become four, which commit on three and
//! recover with three. The suspended replica is not silent here: it may do anything that its own log allows.

use stateright::Property;

use super::{
    Flaw, Rejoin,
    group::Group,
    log::{Id, Log, Set},
    members::Members,
};

#[derive(Clone, Copy, Debug)]
pub struct Suspension {
    /// The members with which every replica begins, and the last that a leader proposes.
    pub from: Members,
    pub to: Members,
    /// In a group of five, the replicas of which a recovery election may do without one.
    pub skips: &'static [Id],
}

const FOUNDERS: Set = Set::of(&[0, 1, 2]);

impl Suspension {
    pub(super) fn replicas(self) -> usize {
        self.to.recovery_voters().ids().max().map_or(0, |last| last + 1).max(if self.to.is_of_five() { 5 } else { 3 })
    }
}

impl Rejoin {
    /// Those whom a recovery election under these members may have to ask.
    pub(super) fn recovery_voters(&self, members: Members) -> Set {
        let is_first_entry = members.previous().voters() != members.voters();
        match self.flaw {
            Some(Flaw::SuspensionUnconfirmed) => members.voters(),
            Some(Flaw::SuspensionUnrecorded) if !is_first_entry => members.voters(),
            _ => members.recovery_voters(),
        }
    }

    /// Whom a caller in a group of five may leave out.
    pub(super) fn skippable(&self, members: Members, caller: Id) -> impl Iterator<Item = Set> {
        let skips = Set::of(self.suspension.map_or(&[], |it| it.skips));
        let skips = skips.within(self.recovery_voters(members)).without(caller);
        let count = 1 + u32::from(self.has(Flaw::TwoSkipped));
        Set::all(self.replicas()).filter(move |&set| skips.includes(set) && set.length() == count)
    }

    /// An override also asks a suspended replica.
    pub(super) fn override_voters(&self, log: Log) -> Set {
        if log.newest_members().is_pair() { FOUNDERS } else { log.newest_members().voters() }
    }

    /// Whether these two replicas can commit only if the suspended one among them stands in for one of the pair.
    pub(super) fn needs_forcing(&self, newest: Members, present: Set) -> bool {
        let lacks_a_voter = |members: Members| members.is_pair() && !present.includes(members.voters());
        present.length() == 2
            && FOUNDERS.includes(present)
            && [newest, newest.previous()].into_iter().any(lacks_a_voter)
    }

    /// The voter of a pair that an override has done without. Its disk counts as the bad one until it holds the override's
    /// record, since it and an old copy of its partner's would still look like the pair.
    pub(super) fn overridden_voter(&self, group: &Group) -> Option<Id> {
        let overrides = group.reigns().filter(|(_, it)| it.is_override && !self.has(Flaw::OverriddenVoterIgnored));
        let quorum = overrides.filter_map(|(_, reign)| reign.forced_quorum).last()?;
        FOUNDERS.outside(quorum).ids().find(|&id| !group.replicas[id].log.newest_members().is_forced())
    }

    pub(super) fn ignored_disk(&self, group: &Group) -> Option<Id> {
        let members = group.committed.newest_members();
        let is_recorded = members.recovery_voters() == members.voters();
        FOUNDERS.outside(members.voters()).ids().next().filter(|_| is_recorded && self.has(Flaw::SuspendedDiskIgnored))
    }

    /// States that must occur, or the search has missed what it is for.
    pub(super) fn suspension_examples(&self) -> Vec<Property<Self>> {
        let mut examples = vec![Property::sometimes("the last change commits", |model: &Rejoin, group: &Group| {
            group.committed.newest_members() == model.last_members()
        })];
        let can_restart = self.bad_disks > 0 || self.good_restarts;
        examples.extend(can_restart.then(|| {
            Property::sometimes(
                "a restarted voter helps to commit, though a replica has heard nothing",
                |model: &Rejoin, group: &Group| {
                    let first = Log::leading_to(model.first_members());
                    let mut replicas = group.replicas[..model.replicas()].iter();
                    group.reigns().any(|(term, it)| term > 1 && it.commit > 0)
                        && group.reigns().all(|(_, it)| !it.is_override)
                        && (group.bad_disks_left, group.bad_disks) == (0, Set::default())
                        && replicas.any(|it| it.is_trusted && it.term == 1 && it.log == first)
                },
            )
        }));
        examples.extend(self.overrides.then(|| {
            Property::sometimes("an override reinstates the suspended replica", |_, group: &Group| {
                group.committed.newest_members().is_forced()
            })
        }));
        examples
    }
}
