//! Raft with disks that may come back old or empty:
//! `replication/{recovery,membership}/` and `node/overrides.rs` in the protocol.
//!
//! Votes are not saved, and of Raft's messages only votes carry a boot id. Only one disk is bad at a time: the next may go bad
//! once that replica is trusted again.

mod group;
mod log;
mod members;
mod steps;
mod suspension;
mod symmetry;

pub use self::{members::Members, steps::Step, suspension::Suspension};
use stateright::{Model, Property};

use self::{
    group::{Group, Role},
    log::{Id, Set},
    members::Quorums,
};
use crate::search;

pub const COMMITS_LAST: &str = "no committed entry is lost";
pub const ONE_LEADER: &str = "no term has two leaders";
pub const UNDENIABLE: &str = "a follower that a later leader asks has acknowledged each committed write";

#[derive(Clone, Copy, Debug)]
pub struct Rejoin {
    /// The highest term, 4 at most. The group starts with a leader in term 1.
    pub terms: u8,
    /// How many elections and recovery elections may be begun, if the terms are not limit enough.
    pub candidacies: Option<u8>,
    /// Entries besides each leader's first and the changes of members.
    pub writes: u8,
    /// How often a disk goes bad.
    pub bad_disks: u8,
    /// Whether replicas also restart with their disks intact, any number of times.
    pub good_restarts: bool,
    /// Whether one bad disk may be the very one that a boot left, after later boots have run on a copy elsewhere.
    pub unseen_boots: bool,
    /// Whether there is a learner, which becomes a fourth voter and takes the place of replica 2.
    pub replaces: bool,
    /// Whether a fifth replica then takes the place of replica 1. The search is narrowed to fit.
    pub replaces_again: bool,
    /// Whether the search begins with all four voters holding the confirmation. That leaves room for a third term.
    pub begins_confirmed: bool,
    /// Whether the newcomer is on replica 2's machine, so that the two who stay are a quorum of the four.
    pub is_joint: bool,
    /// Whether a recovery election among four voters may leave out the newcomer. The coordinator's may not.
    pub skips_fourth: bool,
    /// Whether a leader may remove the newcomer in place of replica 2, as the coordinator's does if it seems dead.
    pub moves_back: bool,
    /// Whether the disks of replicas 2 and 3 may be bad together, as when their machine is replaced.
    pub machine_goes_bad: bool,
    /// Who is asked before a recovery election. If anyone is, the disk of a replica that has left may go bad at any
    /// time, and does not count as the one.
    pub witness: Option<Witness>,
    /// Whether a leader can crash with entries that it has sent and not flushed.
    pub leaders_flush_late: bool,
    /// Whether an operator may override, with any replicas up of which one holds all that is committed.
    pub overrides: bool,
    /// In place of a replacement, the group takes a voter's vote away or gives it back.
    pub suspension: Option<Suspension>,
    pub flaw: Option<Flaw>,
}

/// Who can tell former members that the group has moved on.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Witness {
    /// The coordinator's, which is written before a voter is removed.
    Register,
    /// In the coordinator's own shard, the three that stay, which all hold the move before a voter is removed. A commit
    /// probe may miss one machine, and the worst one to miss is the newcomer's. So here it tells nothing that the
    /// voters do not.
    Survivors,
    /// The same with the probe itself, which hears from all replicas but one of three, or two of five. A former pair
    /// needs it, since that asks only one of the three that stay.
    Probe,
}

/// A safeguard removed, or an assumption broken.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Flaw {
    TrustAtCommitIndex,
    TrustBeforeFreshEntryCommits,
    MajorityRecoveryElection,
    /// A recovery election may be granted by a boot that began after it was called.
    RecoveryElectionForAnyBoot,
    /// A trusted replica that has granted a recovery election goes on to vote for one whom that election did not ask.
    NoPledge,
    /// Any two of four voters are a quorum, if they are not the two on one machine.
    AnyTwoMachines,
    /// The old voter is removed as soon as the leader knows that the new one's promotion has committed.
    RemovalUnconfirmed,
    NoTombstone,
    /// A recovery election is called without the witness's answer.
    WitnessUnheard,
    /// The witness's answer is good for the caller's boot, whoever else has restarted since.
    AnswerForAnyBoot,
    /// The coordinator's old voter is removed once a quorum holds the move.
    SurvivorLeftBehind,
    /// Those that stay need only hold an earlier leader's confirmation, and so may still hold its removal of another.
    ConfirmationOfAnyTerm,
    TwoBadDisksAtOnce,
    /// The caller of an override compares its log only with those of the voters that it names.
    OverrideAmongOwnVoters,
    /// One of the three replicas that an override of five finds has a bad disk.
    OverrideOfFiveWithBadDisk,
    /// A learner counts towards the quorum of an override.
    LearnerInOverride,
    /// A replica that has not restarted needs only one other's grant, so that the third may stay down.
    TrustedCallerNeedsOneGrant,
    /// A replica keeps its vote through a restart if its host remembers that it left the disk just so.
    Receipts,
    /// A candidate counts a vote that an earlier boot of its own asked for. This includes [`Flaw::Receipts`].
    VoteForAnyBoot,
    /// The same without receipts. It then takes a recovery election to do harm.
    VoteForAnyBootAlone,
    /// A recovery election does without a suspended replica once the caller's log has the first of the three entries.
    SuspensionUnconfirmed,
    /// Or the second.
    SuspensionUnrecorded,
    /// One of a pair may be elected with the suspended replica's vote, and the two then reinstate it.
    SuspendedReplicaVotes,
    /// A suspended replica's disk may be bad together with another.
    SuspendedDiskIgnored,
    /// After an override without one of a pair, another disk may go bad before that one has heard of it.
    OverriddenVoterIgnored,
    /// A replica is not asked what it acknowledged once the first entry of its suspension is in the log.
    OnlyVotersAreAsked,
    /// A recovery election in a group of five does without two of its recovery voters.
    TwoSkipped,
    /// A recovery election among four voters leaves out one of the old three, in place of the newcomer.
    OldVoterSkipped,
    /// It leaves out the newcomer although the register holds the promotion.
    RegisteredFourthSkipped,
    /// A new leader of five does without two of the followers, when it asks what they acknowledged.
    TwoUnasked,
}

impl Rejoin {
    /// Three replicas, one election, one write and one bad disk. Tests widen it in one way or another.
    pub const SMALL: Rejoin = Rejoin {
        terms: 2,
        candidacies: None,
        writes: 1,
        bad_disks: 1,
        good_restarts: false,
        unseen_boots: false,
        replaces: false,
        replaces_again: false,
        begins_confirmed: false,
        is_joint: false,
        skips_fourth: false,
        moves_back: false,
        machine_goes_bad: false,
        witness: None,
        leaders_flush_late: false,
        overrides: false,
        suspension: None,
        flaw: None,
    };

    pub fn verify(self) {
        search::verify(self);
    }

    pub fn refute(self, flaw: Flaw, promise: &'static str) -> Vec<(Id, Step)> {
        search::refute(Rejoin { flaw: Some(flaw), ..self }, promise)
    }

    fn has(&self, flaw: Flaw) -> bool {
        self.flaw == Some(flaw) || (flaw, self.flaw) == (Flaw::Receipts, Some(Flaw::VoteForAnyBoot))
    }

    /// Two moves have too many executions. Those that can break a pledge have an election in the last term, a voter that
    /// loses its disk, and then a recovery election below that term. A replica that retires only stops voting, and the last
    /// newcomer need not start early.
    ///
    /// So have six replicas with two bad disks. Former members can do harm only by a recovery election after the removal.
    fn is_searched(&self, group: &Group, id: Id, step: Step) -> bool {
        let has_former_members = self.witness.is_some() && self.first_members().is_of_five();
        match step {
            Step::Stand(_) | Step::Retire if has_former_members => false,
            Step::RestartEmpty | Step::CallRecoveryElectionWithout(..) if has_former_members => {
                group.reign(1).log.newest_members().is_removal()
            }
            _ if !self.replaces_again => true,
            Step::Stand(term) => term == self.terms && group.candidacies_left == self.candidacies,
            Step::CallRecoveryElection(term) | Step::CallRecoveryElectionWithout(term, _) => {
                term < self.terms && group.bad_disks_left < self.bad_disks
            }
            Step::RestartEmpty => group.campaigns.iter().any(|it| it.votes.has(id)),
            Step::ProposeChange => group.replicas[id].term < self.terms,
            Step::Retire => false,
            _ => id != Members::JOINING_NEXT || group.committed.newest_members() >= Members::REPLACED,
        }
    }

    fn replicas(&self) -> usize {
        let replacing = 3 + usize::from(self.replaces) + usize::from(self.replaces_again);
        self.suspension.map_or(replacing, Suspension::replicas)
    }

    fn first_members(&self) -> Members {
        let replacing = if self.begins_confirmed { Members::CONFIRMED } else { Members::FOUNDERS };
        self.suspension.map_or(replacing, |it| it.from)
    }

    fn last_members(&self) -> Members {
        match self.suspension {
            Some(suspension) => suspension.to,
            None if self.replaces_again => Members::REPLACED_AGAIN,
            None if self.replaces => Members::REPLACED,
            None => Members::FOUNDERS,
        }
    }
}

impl Model for Rejoin {
    type State = Group;
    type Action = (Id, Step);

    fn init_states(&self) -> Vec<Group> {
        let mut group = Group::founded(self.replicas(), self.first_members());
        group.asks_only_voters = self.has(Flaw::OnlyVotersAreAsked);
        group.unasked = u8::from(self.first_members().is_of_five()) + u8::from(self.has(Flaw::TwoUnasked));
        group.quorums = match self.is_joint {
            true if self.has(Flaw::AnyTwoMachines) => Quorums::AnyTwoMachines,
            true => Quorums::Joint,
            false => Quorums::Majorities,
        };
        (group.bad_disks_left, group.writes_left) = (self.bad_disks, self.writes);
        group.candidacies_left = self.candidacies;
        vec![group]
    }

    fn actions(&self, group: &Group, actions: &mut Vec<(Id, Step)>) {
        (0..self.replicas()).for_each(|id| self.steps_of(group, id, |step| actions.push((id, step))));
        actions.retain(|&(id, step)| self.is_searched(group, id, step));
    }

    fn next_state(&self, before: &Group, (id, step): (Id, Step)) -> Option<Group> {
        if before.has_led_term_twice {
            return None;
        }
        let mut group = before.clone();
        self.take(&mut group, id, step);
        group.forget_the_irrelevant();
        if self.first_members().is_of_five() {
            group.sort_alike_replicas();
        }
        (group != *before).then_some(group)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        let mut properties = vec![
            Property::always(COMMITS_LAST, |_, group: &Group| {
                !group.has_overwritten_commit && group.replicas.iter().any(|it| it.log.extends(group.committed))
            }),
            Property::always(ONE_LEADER, |_, group: &Group| !group.has_led_term_twice),
            Property::always(UNDENIABLE, |_, group: &Group| !group.has_deniable_commit),
            Property::sometimes("every bad disk is trusted again", |_, group: &Group| {
                group.bad_disks_left == 0 && group.bad_disks == Set::default()
            }),
        ];
        if self.suspension.is_some() {
            properties.extend(self.suspension_examples());
            return properties;
        }
        let with_bad_disks = [
            Property::sometimes(
                "a recovery election commits without the bad disk that granted it",
                |_, group: &Group| {
                    let is_bad_voter =
                        |voters: Set| group.bad_disks != Set::default() && voters.includes(group.bad_disks);
                    group.reigns().any(|(_, reign)| reign.commit > 0 && is_bad_voter(reign.recovery_voters))
                },
            ),
            Property::sometimes("a replica has forgotten a vote that can still be counted", |_, group: &Group| {
                let has_forgotten = |id: Id, term| group.replicas[id].term < term;
                group.campaigns.iter().any(|it| (0..3).any(|id| it.votes.has(id) && has_forgotten(id, it.term)))
            }),
        ];
        properties.extend(with_bad_disks.into_iter().filter(|_| self.bad_disks > 0));
        properties.push(Property::sometimes("two replicas lead at once", |_, group: &Group| {
            group.replicas.iter().filter(|it| it.role == Role::Leader).count() > 1
        }));
        if self.replaces_again {
            properties.push(Property::sometimes("a pledge outlasts a move", |_, group: &Group| {
                let shuts_out_newcomer = |it: &group::Replica| it.pledge[Members::JOINING_NEXT] > 0;
                group.committed.newest_members() == Members::REPLACED_AGAIN
                    && group.replicas.iter().any(shuts_out_newcomer)
            }));
        } else if self.replaces {
            properties.push(Property::sometimes(
                "the newcomer leads, and the old replica has retired",
                |_, group: &Group| {
                    group.replicas[Members::LEAVING].is_retired && group.replicas[Members::JOINING].role == Role::Leader
                },
            ));
        }
        if self.replaces && self.bad_disks > 0 && !self.replaces_again {
            properties.push(Property::sometimes(
                "three trusted voters grant a recovery election to the one that their logs remove",
                |_, group: &Group| {
                    let leaver = &group.replicas[Members::LEAVING];
                    let Role::Recovering { granted, is_override: false, .. } = leaver.role else { return false };
                    let mut others = (0..4).filter(|&id| id != Members::LEAVING).map(|id| &group.replicas[id]);
                    !leaver.is_trusted
                        && leaver.log.newest_members() == Members::REPLACED
                        && granted.includes(Members::REPLACED.voters())
                        && others.all(|it| it.is_trusted && it.log == leaver.log)
                },
            ));
        }
        if self.is_joint {
            properties.push(Property::sometimes("two of four voters commit", |_, group: &Group| {
                let lacks_a_commit = |id: Id| !group.replicas[id].log.extends(group.committed);
                group.committed.newest_members() == Members::CONFIRMED
                    && group.bad_disks == Set::default()
                    && [Members::LEAVING, Members::JOINING].into_iter().all(lacks_a_commit)
            }));
        }
        if self.moves_back {
            properties.push(Property::sometimes(
                "the newcomer has retired, though a leader had begun to remove the old replica",
                |_, group: &Group| {
                    group.replicas[Members::JOINING].is_retired
                        && group.reigns().any(|(_, reign)| reign.log.newest_members() == Members::REPLACED)
                },
            ));
        }
        if self.overrides {
            properties.push(Property::sometimes("an override commits without a replica", |_, group: &Group| {
                group.reigns().any(|(_, reign)| reign.commit > 0 && reign.is_override)
            }));
        }
        if self.witness.is_some() {
            properties.push(Property::sometimes("two of the first three have bad disks", |_, group: &Group| {
                group.bad_disks.has(Members::LEAVING) && group.bad_disks.has(0)
            }));
        }
        properties
    }
}
