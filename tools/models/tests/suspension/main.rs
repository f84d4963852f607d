//! A group that has suspended a silent voter restarts without it, though one disk may be old or empty.

mod five;

use tidewater_models::rejoin::{COMMITS_LAST, Flaw, Members, Rejoin, Step, Suspension, UNDENIABLE, Witness};

const fn between(from: Members, to: Members) -> Rejoin {
    let suspension = Some(Suspension { from, to });
    Rejoin { suspension, terms: 3, candidacies: Some(2), writes: 0, ..Rejoin::SMALL }
}

const fn with_two_terms(model: Rejoin) -> Rejoin {
    Rejoin { terms: 2, ..model }
}

const fn with_one_election(model: Rejoin) -> Rejoin {
    Rejoin { terms: 2, candidacies: Some(1), ..model }
}

const SUSPENDING: Rejoin = between(Members::FOUNDERS, Members::PAIR);
const PAIR: Rejoin = between(Members::PAIR, Members::PAIR);
const REINSTATING: Rejoin = between(Members::PAIR, Members::REINSTATED);
const THERE_AND_BACK: Rejoin = between(Members::FOUNDERS, Members::REINSTATED);
const REPLACING: Rejoin = between(Members::SECOND_PAIR, Members::SUSPENDED_REPLACED);
/// The first pair is now one present member and one former one, and both may have bad disks.
const FORMER_PAIR: Rejoin = Rejoin { bad_disks: 2, ..with_one_election(REPLACING) };

#[test]
fn a_suspension_survives_a_bad_disk_at_any_step() {
    SUSPENDING.verify();
}

#[test]
fn a_reinstatement_survives_any_restarts_and_one_bad_disk_after_another() {
    Rejoin { good_restarts: true, ..REINSTATING }.verify();
    Rejoin { bad_disks: 2, ..REINSTATING }.verify();
}

#[test]
fn a_reinstated_replica_may_be_half_of_the_next_pair() {
    between(Members::PAIR, Members::SECOND_PAIR).verify();
}

#[test]
fn a_pair_that_restarts_alone_on_the_first_entry_of_a_suspension_loses_a_commit() {
    SUSPENDING.refute(Flaw::SuspensionUnconfirmed, COMMITS_LAST);
}

#[test]
fn a_pair_that_restarts_alone_on_the_second_entry_of_a_suspension_loses_a_commit() {
    SUSPENDING.refute(Flaw::SuspensionUnrecorded, COMMITS_LAST);
}

#[test]
fn a_suspended_replica_may_vote_only_if_no_disk_can_be_old() {
    Rejoin { flaw: Some(Flaw::SuspendedReplicaVotes), bad_disks: 0, good_restarts: true, ..PAIR }.verify();
    let steps = PAIR.refute(Flaw::SuspendedReplicaVotes, COMMITS_LAST);
    assert!(steps.iter().any(|(_, step)| *step == Step::WinWithSuspendedVote));
}

#[test]
fn a_suspended_replica_could_vote_if_the_register_were_told_before_the_first_commit() {
    let witness = Some(Witness::Register);
    Rejoin { flaw: Some(Flaw::SuspendedReplicaVotes), witness, good_restarts: true, ..PAIR }.verify();
}

#[test]
fn a_suspended_replicas_disk_still_counts_as_one_of_its_groups() {
    let second_pair = with_one_election(between(Members::SECOND_PAIR, Members::SECOND_PAIR));
    Rejoin { bad_disks: 2, ..second_pair }.verify();
    Rejoin { bad_disks: 2, ..second_pair }.refute(Flaw::SuspendedDiskIgnored, COMMITS_LAST);
}

#[test]
fn a_replica_must_be_asked_what_it_acknowledged_until_its_suspension_is_recorded() {
    let writing = Rejoin { writes: 1, leaders_flush_late: true, ..with_one_election(SUSPENDING) };
    writing.verify();
    writing.refute(Flaw::OnlyVotersAreAsked, UNDENIABLE);
}

#[test]
fn an_override_by_half_a_pair_and_the_suspended_replica_loses_nothing_with_sound_disks() {
    Rejoin { overrides: true, bad_disks: 0, ..THERE_AND_BACK }.verify();
}

#[test]
fn the_half_of_a_pair_that_an_override_did_without_counts_as_the_one_bad_disk() {
    let overriding = Rejoin { overrides: true, ..PAIR };
    overriding.verify();
    overriding.refute(Flaw::OverriddenVoterIgnored, COMMITS_LAST);
}

#[test]
fn replacing_a_suspended_replica_survives_a_bad_disk() {
    with_two_terms(REPLACING).verify();
}

#[test]
fn a_former_pair_restarts_the_shard_unless_the_register_was_read_during_both_its_boots() {
    let registered = Rejoin { witness: Some(Witness::Register), ..FORMER_PAIR };
    registered.verify();
    registered.refute(Flaw::WitnessUnheard, COMMITS_LAST);
    registered.refute(Flaw::AnswerForAnyBoot, COMMITS_LAST);
}

#[test]
fn the_coordinators_former_pair_is_stopped_by_a_probe_that_misses_one_replica() {
    let probed = Rejoin { witness: Some(Witness::Probe), ..FORMER_PAIR };
    probed.verify();
    probed.refute(Flaw::WitnessUnheard, COMMITS_LAST);
}

#[test]
#[ignore = "takes minutes and gigabytes"]
fn a_suspension_survives_any_restarts_late_flushes_and_overrides() {
    Rejoin { good_restarts: true, ..SUSPENDING }.verify();
    Rejoin { writes: 1, leaders_flush_late: true, ..with_two_terms(THERE_AND_BACK) }.verify();
    Rejoin { overrides: true, ..SUSPENDING }.verify();
    Rejoin { overrides: true, good_restarts: true, ..PAIR }.verify();
}

#[test]
#[ignore = "takes minutes and gigabytes"]
fn replacing_a_suspended_replica_survives_three_terms_and_may_follow_the_suspension_at_once() {
    REPLACING.verify();
    let at_once = with_one_election(between(Members::SECOND_SUSPENSION_CONFIRMED, Members::SUSPENDED_REPLACED));
    for witness in [Witness::Register, Witness::Probe] {
        Rejoin { witness: Some(witness), bad_disks: 2, ..at_once }.verify();
    }
}
