//! One node has one vote, however many hosts have run it.

use tidewater_models::hosts::{Flaw, Hosts, Step};

#[test]
fn only_one_of_two_hosts_votes_whether_or_not_they_claim_one_address() {
    Hosts { is_behind_nat: false, flaw: None }.verify();
    Hosts { is_behind_nat: true, flaw: None }.verify();
}

#[test]
fn hosts_behind_nat_both_vote_if_they_are_known_by_their_address() {
    Hosts { is_behind_nat: true, flaw: Some(Flaw::HostsAreKnownByAddress) }.refute();
}

#[test]
fn an_old_host_that_goes_on_after_its_refusal_votes_beside_an_emptied_peer() {
    let steps = Hosts { is_behind_nat: false, flaw: Some(Flaw::OustingIsNotSaved) }.refute();
    assert!(steps.contains(&Step::PutImageBack));
}

#[test]
fn a_peer_that_believes_its_old_disk_against_its_file_lets_an_old_host_vote() {
    let steps = Hosts { is_behind_nat: false, flaw: Some(Flaw::SavedClaimIsBelieved) }.refute();
    assert!(steps.contains(&Step::TakeImage));
}

#[test]
fn an_emptied_peer_that_believes_any_caller_lets_an_old_host_vote() {
    Hosts { is_behind_nat: false, flaw: Some(Flaw::AnyCallerIsBelieved) }.refute();
}

#[test]
fn after_a_move_back_an_old_host_votes_if_its_own_word_or_a_former_address_clears_it() {
    Hosts { is_behind_nat: false, flaw: Some(Flaw::HostVouchesForItself) }.refute();
    Hosts { is_behind_nat: false, flaw: Some(Flaw::NoMachineMovesBack) }.refute();
}

#[test]
fn a_disk_from_before_a_move_and_a_move_back_lets_the_host_between_vote_unless_it_waits_for_a_third_machine() {
    Hosts { is_behind_nat: false, flaw: Some(Flaw::MoveNeedsNoThirdWord) }.refute();
}

#[test]
fn a_host_that_claims_again_without_a_restart_votes_beside_the_other() {
    Hosts { is_behind_nat: true, flaw: Some(Flaw::NewClaimKeepsTheVote) }.refute();
}

#[test]
#[should_panic(expected = "\"two hosts never both vote\"")] // Known issue: journal/bugs/ousted-host-votes-again.md
fn an_old_host_that_was_never_told_gets_no_vote_from_an_emptied_peer_whose_file_names_it() {
    Hosts { is_behind_nat: false, flaw: Some(Flaw::NothingIsExcused) }.verify();
}
