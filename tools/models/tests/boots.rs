//! One node has one vote, however many processes run copies of its folder.

use tidewater_models::boots::{Boots, Flaw, Step};

#[test]
fn only_one_of_two_copies_votes_whatever_numbers_their_boots_draw() {
    Boots { flaw: None }.verify();
}

#[test]
fn two_copies_both_vote_if_the_earlier_boot_does_not_step_down() {
    Boots { flaw: Some(Flaw::NobodyStepsDown) }.refute();
}

#[test]
fn two_copies_that_each_reach_one_peer_both_vote_if_peers_do_not_pass_boots_on() {
    Boots { flaw: Some(Flaw::NewsIsNotPassedOn) }.refute();
}

#[test]
fn two_copies_both_vote_after_both_peers_restart_if_boots_are_not_saved() {
    let steps = Boots { flaw: Some(Flaw::NothingIsSaved) }.refute();
    assert!(steps.contains(&Step::Restart(0)) && steps.contains(&Step::Restart(1)));
}
