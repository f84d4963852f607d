//! A call is made at most once however it passes from leader to leader, and is not without any one of the safeguards.

use tidewater_models::calls::{Calls, Event, Flaw};

const NO_RESTART: Calls = Calls { restarts: 0, flaw: None };
const TWO_RESTARTS: Calls = Calls { restarts: 2, flaw: None };

#[test]
fn a_call_is_made_at_most_once_through_three_leaders_and_two_restarts() {
    TWO_RESTARTS.verify();
}

#[test]
#[ignore = "takes a minute or more"]
fn and_through_three() {
    Calls { restarts: 3, flaw: None }.verify();
}

#[test]
fn a_successor_that_logs_no_intent_leaves_the_next_to_call_again() {
    NO_RESTART.refute(Flaw::NoIntentOfItsOwn);
}

#[test]
fn testimony_about_one_intent_must_not_clear_a_later_one() {
    NO_RESTART.refute(Flaw::NamesOnlyTheStep);
}

#[test]
fn a_leader_must_have_stopped_or_withdrawn_before_it_says_that_it_never_called() {
    NO_RESTART.refute(Flaw::SpeaksWhileLeading);
}

#[test]
fn a_silent_leader_may_have_called() {
    NO_RESTART.refute(Flaw::SilenceMeansNever);
}

#[test]
fn either_follower_makes_a_quorum_so_both_must_speak() {
    NO_RESTART.refute(Flaw::OneFollowerIsEnough);
}

#[test]
fn a_follower_that_is_still_in_the_term_may_yet_acknowledge() {
    NO_RESTART.refute(Flaw::SpeaksWithinTheTerm);
}

#[test]
fn an_acknowledgement_that_was_held_back_is_sent_only_within_its_term_and_counts_from_then() {
    NO_RESTART.refute(Flaw::ReleasesAfterTheTerm);
    NO_RESTART.refute(Flaw::ForgetsARelease);
}

#[test]
fn what_a_restarted_node_does_not_remember_may_still_have_happened() {
    for flaw in [Flaw::ListsCallsMade, Flaw::SpeaksForEarlierBoots] {
        assert!(
            TWO_RESTARTS.refute(flaw).iter().any(|(_, event)| matches!(event, Event::Restart | Event::Recover { .. }))
        );
    }
}

#[test]
fn any_one_disk_in_a_recovery_election_may_have_lost_an_intent_that_was_committed() {
    TWO_RESTARTS.refute(Flaw::OneDiskIsEnough);
    TWO_RESTARTS.refute(Flaw::DisksAreEnough);
}

#[test]
fn the_search_covers_a_voter_that_never_heard_of_the_callers_term() {
    use Event::*;
    let without_node_0 = [(1, Elect { voter: 2 }), (1, Intend), (2, Append(1))];
    let recovery = [(2, Recover { bad_disk: 1 }), (2, Intend)];
    let call = [(2, Append(2)), (2, Acknowledge(2)), (0, Append(2)), (0, Acknowledge(2)), (2, Call)];
    assert_eq!(TWO_RESTARTS.callers_after(&[&without_node_0[..], &recovery, &call].concat()), [2]);
}
