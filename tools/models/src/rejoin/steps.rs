//! What can happen to a group, and when. Nothing here waits for a timer, so every timing is covered.

use super::{
    Flaw, Rejoin, Witness,
    group::{Campaign, Group, Replica, Role},
    log::{Id, Log, Set, Term},
    members::Members,
};

/// Each is done by, or to, one replica.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    Restart,
    /// Only with [`Flaw::Receipts`].
    RestartWithReceipt,
    /// A candidate asks for votes before its new term is on disk, and the end of its log.
    RestartBeforeTermIsSaved,
    /// On a copy of its disk. The host that it leaves sees none of the boots that follow.
    RestartElsewhere,
    /// Back on that host, with the disk that it left there.
    RestartWhereItLeft,
    /// Also stands for every old disk, which is an empty one that goes on to copy part of some earlier leader's log.
    RestartEmpty,
    /// Takes one more entry from the log of this term's leader, dead or alive. Across two moves, one that is
    /// untrusted takes them all.
    Copy(Term),
    BecomeTrusted,
    Write,
    Flush,
    Stand(Term),
    Vote {
        campaign: usize,
    },
    /// By the votes of the newest members in its log, or of those before them.
    WinElection(Members),
    /// By the vote of a suspended replica. Only with [`Flaw::SuspendedReplicaVotes`].
    WinWithSuspendedVote,
    CallRecoveryElection(Term),
    /// In a group of five.
    CallRecoveryElectionWithout(Term, Set),
    /// An operator's node has looked at the replicas that are `up`, and has chosen this one.
    CallOverride {
        up: Set,
    },
    Grant {
        candidate: Id,
    },
    WinRecoveryElection,
    ProposeChange,
    ProposeMoveBack,
    ProposeForcedReinstatement,
    ApplyChange,
    Retire,
}

impl Rejoin {
    pub(super) fn steps_of(&self, group: &Group, id: Id, mut offer: impl FnMut(Step)) {
        let replica = &group.replicas[id];
        let newest = replica.log.newest_members();
        // Restarting an untrusted follower would only take options from it.
        if self.good_restarts && (replica.is_trusted || replica.role != Role::Follower) {
            offer(Step::Restart);
        }
        let has_receipt = self.has(Flaw::Receipts) && replica.is_trusted;
        has_receipt.then(|| offer(Step::RestartWithReceipt));
        if (self.good_restarts || has_receipt) && replica.role == Role::Candidate {
            offer(Step::RestartBeforeTermIsSaved);
        }
        if self.unseen_boots && group.bad_disks_left > 0 && group.left_behind.is_none() {
            offer(Step::RestartElsewhere);
        }
        // What a disk loses after it was looked at is the loss that the operator accepts.
        let is_overriding =
            group.replicas.iter().any(|it| matches!(it.role, Role::Recovering { is_override: true, .. }));
        if group.bad_disks_left > 0
            && !is_overriding
            && (self.may_go_bad(group, id) || self.has(Flaw::TwoBadDisksAtOnce))
        {
            offer(Step::RestartEmpty);
            let has_moved = group.left_behind.is_some_and(|(moved, _)| usize::from(moved) == id);
            has_moved.then(|| offer(Step::RestartWhereItLeft));
        }
        let is_new = |term, log| term >= replica.term && !replica.log.extends(log);
        group.reigns().filter(|(term, it)| is_new(*term, it.log)).for_each(|(term, _)| offer(Step::Copy(term)));
        if !replica.is_trusted && self.is_admitted(group, id) {
            offer(Step::BecomeTrusted);
        }
        let is_voter = newest.voters().has(id) || newest.previous().voters().has(id);
        // The learner stands in no election, but may hold the best log for a recovery election.
        let is_learner = id == Members::JOINING || (id == Members::JOINING_NEXT && newest == Members::REPLACED);
        let is_learner = is_learner || self.suspension.is_some();
        if (is_voter || is_learner) && replica.log.length() > 0 && group.candidacies_left != Some(0) {
            for term in replica.term + 1..=self.terms {
                (is_voter && replica.is_trusted).then(|| offer(Step::Stand(term)));
                let may_call =
                    |&skipped: &Set| self.accepts(group, id, newest) && self.witness_allows(group, id, skipped);
                if newest.is_of_five() {
                    let choices = self.skippable(newest, id).filter(may_call);
                    choices.for_each(|skipped| offer(Step::CallRecoveryElectionWithout(term, skipped)));
                } else if may_call(&Set::default()) {
                    offer(Step::CallRecoveryElection(term));
                }
                let fourth = newest.fourth_voter().filter(|_| self.may_skip_fourth(group));
                let skipped =
                    fourth.map(|fourth| Set::default().with(if self.has(Flaw::OldVoterSkipped) { 0 } else { fourth }));
                let skipped = skipped.filter(|it| !it.has(id)).filter(may_call);
                skipped.into_iter().for_each(|skipped| offer(Step::CallRecoveryElectionWithout(term, skipped)));
            }
        }
        if self.overrides && group.highest_term() < self.terms && group.candidacies_left != Some(0) {
            let sets = Set::all(self.replicas()).filter(|&up| self.is_chosen(group, id, up));
            sets.for_each(|up| offer(Step::CallOverride { up }));
        }
        if !replica.is_retired && group.committed.newest_members().has_removed(id) {
            offer(Step::Retire);
        }
        self.steps_as_voter(group, id, &mut offer);
        self.steps_in_role(group, id, &mut offer);
    }

    /// It asks no witness. Whether there is a quorum is left to the count of grants.
    fn is_chosen(&self, group: &Group, id: Id, up: Set) -> bool {
        let own = &group.replicas[id];
        let logs = |set: Set| (0..self.replicas()).filter(move |&it| set.has(it)).map(|it| group.replicas[it].log);
        let compared =
            if self.has(Flaw::OverrideAmongOwnVoters) { up.within(own.log.newest_members().voters()) } else { up };
        // Among five, what a bad disk has acknowledged may still commit after the replicas were looked at. To lose
        // that is the risk which the operator accepts.
        let may_commit_later = self.first_members().is_of_five() && up.within(group.bad_disks) != Set::default();
        up.has(id)
            && (!may_commit_later || self.has(Flaw::OverrideOfFiveWithBadDisk))
            && logs(up).any(|log| log.extends(group.committed))
            && logs(compared).all(|log| log.last() <= own.log.last())
            && self.accepts(group, id, own.log.newest_members())
    }

    fn may_go_bad(&self, group: &Group, id: Id) -> bool {
        let others = group.bad_disks.without(id);
        let machine = Set::default().with(Members::LEAVING).with(Members::JOINING);
        if let Some(missing) = self.overridden_voters(group) {
            return missing == Set::default().with(id) && others == Set::default();
        } else if let Some(suspended) = self.ignored_disk(group) {
            return id == suspended || others.without(suspended) == Set::default();
        } else if self.machine_goes_bad && machine.includes(others.with(id)) {
            return true;
        } else if let Some(removed) = self.witness.and(group.committed.newest_members().removed()) {
            return id == removed || others.without(removed) == Set::default();
        }
        others == Set::default()
    }

    /// The worst case stands for all: the witness learns of the move at the last moment, and everyone asked just
    /// before.
    fn witness_allows(&self, group: &Group, id: Id, skipped: Set) -> bool {
        let (members, Some(restarted)) = (group.replicas[id].log.newest_members(), group.restarted_since_witnessed)
        else {
            return true;
        };
        match self.flaw {
            _ if !self.is_known_to_be_former(group, members) => true,
            Some(Flaw::WitnessUnheard) => true,
            Some(Flaw::AnswerForAnyBoot) => !restarted.has(id),
            _ => restarted.within(members.recovery_voters()).outside(skipped) == Set::default(),
        }
    }

    /// Only if the register lacked the promotion when the old three's present boots read it.
    fn may_skip_fourth(&self, group: &Group) -> bool {
        let restarted = group.restarted_since_witnessed.unwrap_or_default().without(Members::JOINING);
        self.skips_fourth && (restarted == Set::default() || self.has(Flaw::RegisteredFourthSkipped))
    }

    /// Before a removal the register is told of the extra voter's promotion, or of the suspension.
    fn is_known_to_be_former(&self, group: &Group, members: Members) -> bool {
        let registered = match self.suspension {
            None => Members::CONFIRMED.previous(),
            Some(_) if self.has(Flaw::SuspendedReplicaVotes) => return !members.is_forced(),
            Some(it) if it.to == Members::FIFTH_REPLACED => Members::SIXTH_PROMOTED,
            Some(it) => it.to.previous(),
        };
        // A replica knows that all its changes but the newest have committed, and a minority may be silent.
        let silent = members.founders().length() as usize / 2;
        let knows_better = |it: &&Replica| members.precedes(it.log.newest_members().previous());
        match self.witness {
            Some(Witness::Probe) => group.replicas.iter().filter(knows_better).count() > silent,
            _ => members.precedes(registered),
        }
    }

    /// A bad disk may have acknowledged the move before it went bad.
    ///
    /// Each leader confirms anew. That matters only if two of them may remove different voters.
    fn awaits_a_survivor(&self, group: &Group, term: Term, ending: Members) -> bool {
        let is_fresh = |log: Log| log.last().0 >= term || !self.moves_back || self.has(Flaw::ConfirmationOfAnyTerm);
        let confirms = |log: Log| ending.previous().previous().precedes(log.newest_members()) && is_fresh(log);
        let has_held = |id: Id| confirms(group.replicas[id].log) || group.bad_disks.has(id);
        matches!(self.witness, Some(Witness::Survivors | Witness::Probe))
            && ending.is_removal()
            && !self.has(Flaw::SurvivorLeftBehind)
            && ending.voters().ids().filter(|&id| !has_held(id)).count() > usize::from(ending.is_of_five())
    }

    fn is_admitted(&self, group: &Group, id: Id) -> bool {
        let replica = &group.replicas[id];
        let Some((_, reign)) = group.reigns().find(|(term, _)| *term == replica.term) else { return false };
        let (held, fresh) = (replica.log.agreement(reign.log), reign.first.max(reign.stale[id] + 1));
        match self.flaw {
            _ if reign.recovery_voters.has(id) => held >= reign.first,
            Some(Flaw::TrustAtCommitIndex) => held >= reign.commit && reign.commit > 0,
            Some(Flaw::TrustBeforeFreshEntryCommits) => held >= fresh,
            _ => held >= fresh && reign.commit >= fresh,
        }
    }

    /// A retired replica is taken to be revived at once, which leaves only this to hold it back.
    fn accepts(&self, group: &Group, id: Id, members: Members) -> bool {
        !group.replicas[id].is_retired || members.has_removed(id) || self.has(Flaw::NoTombstone)
    }

    fn steps_as_voter(&self, group: &Group, id: Id, offer: &mut impl FnMut(Step)) {
        let voter = &group.replicas[id];
        for (number, campaign) in group.campaigns.iter().enumerate() {
            let is_free = campaign.term > voter.term || (campaign.term == voter.term && !voter.has_voted);
            let candidate = usize::from(campaign.candidate);
            let may_win = campaign.last >= voter.log.last() && campaign.last.0 >= voter.pledge[candidate];
            if voter.is_trusted && is_free && may_win && candidate != id {
                offer(Step::Vote { campaign: number });
            }
        }
        for (candidate, Replica { term, log, role, .. }) in group.replicas.iter().enumerate() {
            let Role::Recovering { same_boot, .. } = *role else { continue };
            let is_asked =
                if self.has(Flaw::RecoveryElectionForAnyBoot) { log.newest_members().voters() } else { same_boot }
                    .has(id);
            if is_asked
                && *term > voter.term
                && log.last() >= voter.log.last()
                && self.accepts(group, id, log.newest_members())
            {
                offer(Step::Grant { candidate });
            }
        }
    }

    fn steps_in_role(&self, group: &Group, id: Id, offer: &mut impl FnMut(Step)) {
        let Replica { term, log, role, .. } = group.replicas[id];
        let newest = log.newest_members();
        // The newest change may be known to be committed; the one before it always is.
        let is_committed = log.prefix(log.agreement(group.committed)).newest_members() == newest;
        match role {
            Role::Follower => {}
            Role::Candidate => {
                let own = group.campaigns.iter().filter(|it| it.term == term && usize::from(it.candidate) == id);
                let voters = own.flat_map(|it| (0..self.replicas()).filter(|&voter| it.votes.has(voter)));
                let votes = voters.fold(Set::default().with(id), Set::with);
                let known = (is_committed && newest != newest.previous()).then_some(newest);
                let in_force = known.into_iter().chain([newest.previous()]);
                let won = in_force.filter(|it| it.voters().has(id) && group.quorums.include(votes, *it));
                won.for_each(|members| offer(Step::WinElection(members)));
                (self.has(Flaw::SuspendedReplicaVotes) && self.needs_forcing(newest, votes))
                    .then(|| offer(Step::WinWithSuspendedVote));
            }
            Role::Recovering { granted, skipped, is_override, .. } => {
                let needs_a_quorum = is_override
                    || self.has(Flaw::MajorityRecoveryElection)
                    || (self.has(Flaw::TrustedCallerNeedsOneGrant) && group.replicas[id].is_trusted);
                let is_quorum = group.quorums.include(granted, newest)
                    || self.needs_forcing(newest, granted)
                    || (self.has(Flaw::LearnerInOverride) && 2 * granted.length() > newest.voters().length());
                let is_enough = needs_a_quorum && is_quorum;
                (granted.includes(self.recovery_voters(newest).outside(skipped)) || is_enough)
                    .then(|| offer(Step::WinRecoveryElection));
            }
            Role::Leader => {
                let reign = group.reign(term);
                let is_serving = reign.commit >= reign.first && reign.members == newest;
                // The record of an override comes before any work.
                let must_reinstate = reign.forced_quorum.is_some() && !newest.is_forced();
                (must_reinstate && reign.commit >= reign.first).then(|| offer(Step::ProposeForcedReinstatement));
                (group.writes_left > 0 && !must_reinstate).then(|| offer(Step::Write));
                (reign.acknowledged[id].max(reign.commit) < log.length()).then(|| offer(Step::Flush));
                (reign.members != newest && is_committed).then(|| offer(Step::ApplyChange));
                let may_propose = |next: Members| next.voters().has(id) && !self.awaits_a_survivor(group, term, next);
                (is_serving && !must_reinstate && newest.next_towards(self.last_members()).is_some_and(may_propose))
                    .then(|| offer(Step::ProposeChange));
                let may_go_back = self.moves_back && newest == Members::CONFIRMED && id != Members::JOINING;
                (is_serving && may_go_back && !self.awaits_a_survivor(group, term, Members::MOVED_BACK))
                    .then(|| offer(Step::ProposeMoveBack));
            }
        }
    }

    pub(super) fn take(&self, group: &mut Group, id: Id, step: Step) {
        let Replica { term, log, role, .. } = group.replicas[id];
        match step {
            Step::Restart => self.restart(group, id),
            Step::RestartWithReceipt => {
                self.restart(group, id);
                group.trust(id);
            }
            Step::RestartBeforeTermIsSaved => {
                self.restart(group, id);
                self.has(Flaw::Receipts).then(|| group.trust(id));
                group.replicas[id].term -= 1;
                // It may have claimed entries that it has now lost. The worst claim is one that every voter accepts.
                let own = group.campaigns.iter_mut().filter(|it| (it.term, usize::from(it.candidate)) == (term, id));
                own.filter(|it| it.is_abandoned).for_each(|it| it.last = (Term::MAX, 0));
            }
            Step::RestartElsewhere => {
                let has_receipt = self.has(Flaw::Receipts) && group.replicas[id].is_trusted;
                self.restart(group, id);
                let disk = Replica { is_trusted: has_receipt, has_voted: has_receipt, ..group.replicas[id] };
                group.left_behind = Some((id as u8, disk));
            }
            Step::RestartEmpty | Step::RestartWhereItLeft => {
                self.restart(group, id);
                let original = group.left_behind.take_if(|_| step == Step::RestartWhereItLeft);
                group.replicas[id] = original.map_or(Replica::default(), |(_, disk)| disk);
                (group.bad_disks, group.bad_disks_left) = (group.bad_disks.with(id), group.bad_disks_left - 1);
            }
            Step::Retire => {
                self.restart(group, id);
                (group.replicas[id].log, group.replicas[id].is_retired) = (Log::default(), true);
            }
            Step::Copy(term) => {
                let source = group.reign(term).log;
                group.follow(id, term);
                let is_whole = self.replaces_again && !group.replicas[id].is_trusted;
                group.replicas[id].log = if is_whole { source } else { source.prefix(log.agreement(source) + 1) };
                group.replicas[id].is_trusted.then(|| group.acknowledge(id));
            }
            Step::BecomeTrusted => {
                group.trust(id);
                group.acknowledge(id);
            }
            Step::Write => {
                group.writes_left -= 1;
                group.replicas[id].log.append(term);
                group.reign_mut(term).log = group.replicas[id].log;
            }
            Step::ProposeChange => {
                let next = log.newest_members().next_towards(self.last_members()).expect("the step was offered");
                self.propose(group, id, next);
                if self.has(Flaw::RemovalUnconfirmed) && next.is_confirmation_of_move() {
                    self.propose(group, id, next.next_towards(self.last_members()).expect("the move has an end"));
                }
            }
            Step::ProposeMoveBack => self.propose(group, id, Members::MOVED_BACK),
            Step::ProposeForcedReinstatement => self.propose(group, id, log.newest_members().then_forced()),
            Step::Flush => group.acknowledge(id),
            Step::ApplyChange => {
                group.reign_mut(term).members = log.newest_members();
                group.count_acknowledgements(term);
            }
            Step::Stand(term) => {
                vote_in(group, id, term, Role::Candidate);
                group.campaigns.push(Campaign {
                    term,
                    candidate: id as u8,
                    last: log.last(),
                    votes: Set::default(),
                    is_abandoned: false,
                });
            }
            Step::Vote { campaign } => {
                vote_in(group, id, group.campaigns[campaign].term, Role::Follower);
                group.campaigns[campaign].votes = group.campaigns[campaign].votes.with(id);
            }
            Step::WinElection(members) => group.take_lead(id, members, Set::default()),
            Step::WinWithSuspendedVote => {
                let own = group.campaigns.iter().filter(|it| it.term == term && usize::from(it.candidate) == id);
                let voters = own.flat_map(|it| it.votes.ids()).fold(Set::default().with(id), Set::with);
                group.take_lead(id, log.newest_members().previous(), Set::default());
                group.reign_mut(term).forced_quorum = Some(voters);
                self.witness.inspect(|_| _ = group.restarted_since_witnessed.get_or_insert_default());
            }
            Step::CallRecoveryElection(term) => self.call_recovery_election(group, id, term, Set::default()),
            Step::CallRecoveryElectionWithout(term, skipped) => self.call_recovery_election(group, id, term, skipped),
            // Its term leaps over all that a silent replica can have used.
            Step::CallOverride { up } => {
                let (granted, same_boot) = (Set::default().with(id), self.override_voters(log).within(up).without(id));
                let role = Role::Recovering { granted, same_boot, skipped: Set::default(), is_override: true };
                vote_in(group, id, group.highest_term() + 1, role);
            }
            Step::Grant { candidate } => self.grant(group, id, candidate),
            Step::WinRecoveryElection => {
                let Role::Recovering { granted, same_boot, is_override, .. } = role else {
                    unreachable!("only its caller wins a recovery election")
                };
                group.take_lead(id, log.newest_members().previous(), same_boot.within(granted));
                group.reign_mut(term).is_override = is_override;
                group.reign_mut(term).forced_quorum =
                    (is_override && self.needs_forcing(log.newest_members(), granted)).then_some(granted);
                group.trust(id);
            }
        }
        if !self.leaders_flush_late && group.replicas[id].role == Role::Leader {
            group.acknowledge(id);
        }
    }

    fn propose(&self, group: &mut Group, id: Id, members: Members) {
        let Replica { term, log, .. } = &mut group.replicas[id];
        log.append_change(*term, members);
        let (term, log) = (*term, *log);
        group.reign_mut(term).log = log;
        if matches!(self.witness, Some(Witness::Register | Witness::Probe)) && members.is_removal() {
            group.restarted_since_witnessed.get_or_insert_default();
        }
    }

    fn call_recovery_election(&self, group: &mut Group, id: Id, term: Term, skipped: Set) {
        let asked = self.recovery_voters(group.replicas[id].log.newest_members()).outside(skipped);
        let (granted, same_boot) = (Set::default().with(id), asked.without(id));
        vote_in(group, id, term, Role::Recovering { granted, same_boot, skipped, is_override: false });
    }

    fn restart(&self, group: &mut Group, id: Id) {
        let Replica { term, log, role, .. } = group.replicas[id];
        if role == Role::Leader && self.leaders_flush_late {
            let reign = group.reign(term);
            group.replicas[id].log = log.prefix(reign.acknowledged[id].max(reign.commit).max(reign.first - 1));
        }
        group.follow(id, term);
        group.distrust(id);
        let own = group.campaigns.iter_mut().filter(|it| usize::from(it.candidate) == id);
        own.for_each(|it| it.is_abandoned = !self.has(Flaw::VoteForAnyBoot) && !self.has(Flaw::VoteForAnyBootAlone));
        group.restarted_since_witnessed = group.restarted_since_witnessed.map(|restarted| restarted.with(id));
        for replica in &mut group.replicas {
            if let Role::Recovering { same_boot, .. } = &mut replica.role {
                *same_boot = same_boot.without(id);
            }
        }
    }

    fn grant(&self, group: &mut Group, id: Id, candidate: Id) {
        let Replica { term, log, role, .. } = group.replicas[candidate];
        let Role::Recovering { skipped, .. } = role else { unreachable!("only a caller is granted an election") };
        let asked = self.recovery_voters(log.newest_members()).outside(skipped);
        vote_in(group, id, term, Role::Follower);
        let unasked = (0..self.replicas()).filter(|&it| !asked.has(it));
        if !group.replicas[id].is_trusted {
            group.distrust(id);
        } else if !self.has(Flaw::NoPledge) {
            unasked.for_each(|it| group.replicas[id].pledge[it] = term);
        }
        if let Role::Recovering { granted, same_boot, .. } = &mut group.replicas[candidate].role {
            (*granted, *same_boot) = (granted.with(id), same_boot.with(id));
        }
    }
}

fn vote_in(group: &mut Group, id: Id, term: Term, role: Role) {
    group.follow(id, term);
    group.candidacies_left = group.candidacies_left.map(|left| left - u8::from(role != Role::Follower));
    let replica = &mut group.replicas[id];
    (replica.has_voted, replica.role) = (replica.is_trusted, role);
}
