//! Five replicas, which commit on three and recover without any one.

use tidewater_models::rejoin::{COMMITS_LAST, Flaw, Members, ONE_LEADER, Rejoin, UNDENIABLE, Witness};

use crate::{between, with_one_election, with_two_terms};

const FIVE: Rejoin = between(Members::FIVE, Members::FIVE);
const FOUR_OF_FIVE: Rejoin = between(Members::FOUR_OF_FIVE, Members::FOUR_OF_FIVE);
const SUSPENDING: Rejoin = with_two_terms(between(Members::FIVE, Members::FOUR_OF_FIVE));
const REPLACING_THE_SUSPENDED: Rejoin =
    with_one_election(between(Members::FOUR_OF_FIVE, Members::SUSPENDED_FIFTH_REPLACED));
const MOVING: Rejoin = with_one_election(between(Members::FIVE, Members::FIFTH_REPLACED));
const REMOVING: Rejoin = with_one_election(between(Members::SIXTH_CONFIRMED, Members::FIFTH_REPLACED));

const fn writing_with_no_election(model: Rejoin) -> Rejoin {
    Rejoin { terms: 1, bad_disks: 0, writes: 1, leaders_flush_late: true, ..model }
}

#[test]
fn five_voters_recover_with_four_but_not_with_three() {
    with_two_terms(FIVE).verify();
    with_two_terms(FIVE).refute(Flaw::TwoSkipped, ONE_LEADER);
}

#[test]
fn five_voters_that_have_suspended_one_recover_with_three_but_not_with_two() {
    with_two_terms(FOUR_OF_FIVE).verify();
    with_two_terms(FOUR_OF_FIVE).refute(Flaw::TwoSkipped, ONE_LEADER);
}

#[test]
fn suspending_and_reinstating_the_fifth_voter_survives_a_bad_disk() {
    with_one_election(SUSPENDING).verify();
    with_one_election(between(Members::FOUR_OF_FIVE, Members::FIFTH_REINSTATED)).verify();
    SUSPENDING.refute(Flaw::SuspensionUnconfirmed, ONE_LEADER);
}

#[test]
fn a_leader_of_five_may_do_without_one_followers_word_on_a_call_but_not_without_two() {
    for changing in [between(Members::FIVE, Members::FIFTH_REINSTATED), MOVING, Rejoin { is_joint: true, ..MOVING }] {
        writing_with_no_election(changing).verify();
    }
    writing_with_no_election(FIVE).refute(Flaw::TwoUnasked, UNDENIABLE);
    writing_with_no_election(SUSPENDING).refute(Flaw::OnlyVotersAreAsked, UNDENIABLE);
}

#[test]
#[ignore = "takes minutes and gigabytes"]
fn the_two_voters_that_an_override_of_five_did_without_count_as_bad_disks() {
    let overriding = Rejoin { overrides: true, ..FOUR_OF_FIVE };
    overriding.verify();
    overriding.refute(Flaw::OverriddenVoterIgnored, COMMITS_LAST);
}

/// The entry is then on the two missing replicas alone, and the three look just as they would had it never been written.
#[test]
fn an_override_of_five_loses_nothing_unless_a_disk_of_its_three_has_forgotten_an_acknowledgement() {
    let overriding = Rejoin { overrides: true, writes: 1, ..with_one_election(FIVE) };
    overriding.verify();
    overriding.refute(Flaw::OverrideOfFiveWithBadDisk, COMMITS_LAST);
}

#[test]
fn replacing_the_suspended_fifth_survives_a_bad_disk() {
    REPLACING_THE_SUSPENDED.verify();
}

#[test]
#[ignore = "takes minutes and gigabytes"]
fn removing_one_of_six_voters_survives_a_bad_disk_with_majorities_and_with_joint_quorums() {
    REMOVING.verify();
    Rejoin { is_joint: true, ..REMOVING }.verify();
}

#[test]
fn five_voters_survive_three_terms_only_if_a_pledge_shuts_out_the_one_that_was_skipped() {
    FIVE.verify();
    FOUR_OF_FIVE.verify();
    FIVE.refute(Flaw::NoPledge, COMMITS_LAST);
}

#[test]
#[ignore = "takes minutes and gigabytes"]
fn five_voters_survive_any_restarts_and_one_bad_disk_after_another() {
    for resting in [FIVE, FOUR_OF_FIVE].map(with_two_terms) {
        Rejoin { good_restarts: true, ..resting }.verify();
        Rejoin { bad_disks: 2, ..resting }.verify();
    }
}

#[test]
#[ignore = "takes minutes and gigabytes"]
fn suspending_the_fifth_voter_takes_all_three_entries() {
    with_two_terms(between(Members::FIFTH_SUSPENDED, Members::FOUR_OF_FIVE)).verify();
    SUSPENDING.refute(Flaw::SuspensionUnrecorded, ONE_LEADER);
}

#[test]
#[ignore = "takes minutes and gigabytes"]
fn a_move_among_five_survives_a_bad_disk_and_a_former_members_too_if_four_who_stay_hold_it() {
    let surviving = Rejoin { witness: Some(Witness::Survivors), bad_disks: 2, ..MOVING };
    surviving.refute(Flaw::SurvivorLeftBehind, COMMITS_LAST);
    surviving.verify();
}

#[test]
#[ignore = "takes minutes and gigabytes"]
fn the_old_five_restart_the_shard_unless_the_register_was_read_during_the_boots_of_the_four_who_vote() {
    let registered = Rejoin { witness: Some(Witness::Register), bad_disks: 2, ..MOVING };
    registered.refute(Flaw::WitnessUnheard, COMMITS_LAST);
    registered.verify();
}

#[test]
#[ignore = "takes minutes and gigabytes"]
fn promoting_a_sixth_voter_survives_a_bad_disk_with_majorities() {
    with_one_election(between(Members::FIVE, Members::SIXTH_CONFIRMED)).verify();
}

#[test]
#[ignore = "takes minutes and gigabytes"]
fn promoting_a_sixth_voter_survives_a_bad_disk_with_joint_quorums() {
    Rejoin { is_joint: true, ..with_one_election(between(Members::FIVE, Members::SIXTH_CONFIRMED)) }.verify();
}
