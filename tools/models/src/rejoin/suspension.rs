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
}

impl Suspension {
    pub(super) fn replicas(self) -> usize {
        self.to.recovery_voters().ids().chain(self.to.founders().ids()).max().map_or(0, |last| last + 1)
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
        let skips = self.recovery_voters(members).without(caller);
        let count = 1 + u32::from(self.has(Flaw::TwoSkipped));
        Set::all(self.replicas()).filter(move |&set| skips.includes(set) && set.length() == count)
    }

    /// An override also asks a suspended replica.
    pub(super) fn override_voters(&self, log: Log) -> Set {
        let members = log.newest_members();
        if members.lacks_a_voter() { members.founders() } else { members.voters() }
    }

    /// Whether these replicas can commit only if the suspended one among them stands in for a voter.
    pub(super) fn needs_forcing(&self, newest: Members, present: Set) -> bool {
        let is_stuck = |members: Members| members.lacks_a_voter() && !present.is_majority_of(members.voters());
        present.is_majority_of(newest.founders())
            && newest.founders().includes(present)
            && [newest, newest.previous()].into_iter().any(is_stuck)
    }

    /// The voters that such an override has done without. Their disks count as bad until they hold the override's
    /// record, since they and an old copy of another voter's would still look like a recovery quorum.
    pub(super) fn overridden_voters(&self, group: &Group) -> Option<Set> {
        let overrides = group.reigns().filter(|(_, it)| it.is_override && !self.has(Flaw::OverriddenVoterIgnored));
        let present = overrides.filter_map(|(_, reign)| reign.forced_quorum).last()?;
        let missing = self.first_members().founders().outside(present).ids();
        let unaware = missing.filter(|&id| !group.replicas[id].log.newest_members().is_forced());
        Some(unaware.fold(Set::default(), Set::with)).filter(|unaware| unaware.length() > 0)
    }

    pub(super) fn ignored_disk(&self, group: &Group) -> Option<Id> {
        let members = group.committed.newest_members();
        let is_recorded = members.recovery_voters() == members.voters();
        members
            .founders()
            .outside(members.voters())
            .ids()
            .next()
            .filter(|_| is_recorded && self.has(Flaw::SuspendedDiskIgnored))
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
        let has_suspension = self.first_members().lacks_a_voter() || self.first_members() != self.last_members();
        examples.extend((self.overrides && has_suspension).then(|| {
            Property::sometimes("an override reinstates the suspended replica", |_, group: &Group| {
                group.committed.newest_members().is_forced()
            })
        }));
        examples
    }
}
