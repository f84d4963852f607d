//! Rejoining keeps its promises in every small execution, and breaks them without any one of its safeguards.

use tidewater_models::rejoin::{COMMITS_LAST, Flaw, ONE_LEADER, Rejoin, Step, Witness};

const SMALL: Rejoin = Rejoin::SMALL;
const RESTARTS: Rejoin = Rejoin { good_restarts: true, leaders_flush_late: true, ..SMALL };
const TWO_BAD_DISKS: Rejoin = Rejoin { terms: 3, writes: 0, bad_disks: 2, ..SMALL };
const REPLACEMENT: Rejoin = Rejoin { replaces: true, writes: 0, candidacies: Some(2), ..SMALL };
const REMOVAL: Rejoin = Rejoin { begins_confirmed: true, terms: 3, ..REPLACEMENT };
const JOINT: Rejoin = Rejoin { is_joint: true, ..REPLACEMENT };
const PAST_GROUP: Rejoin =
    Rejoin { witness: Some(Witness::Register), bad_disks: 2, candidacies: Some(1), ..REPLACEMENT };
const PAST_COORDINATOR: Rejoin = Rejoin { witness: Some(Witness::Survivors), ..PAST_GROUP };
const MOVE_BACK: Rejoin = Rejoin { moves_back: true, begins_confirmed: true, is_joint: true, ..PAST_COORDINATOR };

#[test]
fn replicas_may_restart_at_any_moment_with_their_votes_forgotten() {
    Rejoin { bad_disks: 2, ..RESTARTS }.verify();
}

#[test]
fn a_disk_may_come_back_just_as_it_was_left_after_boots_that_it_never_saw() {
    Rejoin { unseen_boots: true, writes: 2, ..SMALL }.verify();
}

#[test]
fn a_receipt_for_the_disk_is_proof_only_until_a_boot_goes_unseen() {
    Rejoin { flaw: Some(Flaw::Receipts), leaders_flush_late: true, ..SMALL }.verify();
    let steps = Rejoin { unseen_boots: true, writes: 2, ..SMALL }.refute(Flaw::Receipts, COMMITS_LAST);
    assert!(steps.iter().any(|(_, step)| *step == Step::RestartWhereItLeft));
}

#[test]
fn a_candidate_that_counts_an_earlier_boots_votes_lets_a_term_have_two_leaders() {
    SMALL.refute(Flaw::VoteForAnyBoot, ONE_LEADER);
}

#[test]
fn three_terms_survive_one_bad_disk_after_another() {
    TWO_BAD_DISKS.verify();
}

#[test]
fn a_replacement_survives_a_bad_disk() {
    REPLACEMENT.verify();
}

#[test]
fn catching_up_to_the_commit_index_is_not_enough() {
    SMALL.refute(Flaw::TrustAtCommitIndex, COMMITS_LAST);
}

#[test]
fn holding_the_fresh_entry_is_not_enough_until_it_commits() {
    SMALL.refute(Flaw::TrustBeforeFreshEntryCommits, COMMITS_LAST);
}

#[test]
fn a_majority_recovery_election_loses_a_commit_and_repeats_a_term() {
    SMALL.refute(Flaw::MajorityRecoveryElection, COMMITS_LAST);
    SMALL.refute(Flaw::MajorityRecoveryElection, ONE_LEADER);
}

#[test]
fn a_replica_may_vote_after_granting_a_recovery_election_only_because_votes_name_their_candidates_boot() {
    let steps = Rejoin { writes: 1, ..TWO_BAD_DISKS }.refute(Flaw::VoteForAnyBootAlone, ONE_LEADER);
    assert!(steps.iter().any(|(_, step)| *step == Step::WinRecoveryElection));
}

#[test]
#[ignore = "takes minutes and gigabytes"]
fn a_replica_that_has_granted_a_recovery_election_may_vote_only_for_those_whom_it_asked() {
    let steps = REMOVAL.refute(Flaw::NoPledge, COMMITS_LAST);
    assert!(steps.contains(&(2, Step::Stand(3))));
    REMOVAL.verify();
}

#[test]
#[ignore = "takes minutes and gigabytes"]
fn a_pledge_is_enough_across_two_moves() {
    let twice = Rejoin { replaces_again: true, ..REMOVAL };
    twice.refute(Flaw::NoPledge, COMMITS_LAST);
    twice.verify();
    Rejoin { is_joint: true, ..twice }.verify();
}

#[test]
fn the_two_voters_that_stay_may_be_a_quorum_of_four_but_no_other_two() {
    Rejoin { candidacies: Some(1), ..JOINT }.verify();
    Rejoin { bad_disks: 0, ..JOINT }.refute(Flaw::AnyTwoMachines, COMMITS_LAST);
}

#[test]
#[ignore = "takes minutes and gigabytes"]
fn joint_quorums_survive_all_that_majorities_do() {
    JOINT.verify();
    Rejoin { overrides: true, bad_disks: 0, ..JOINT }.verify();
    Rejoin { is_joint: true, ..PAST_GROUP }.verify();
    Rejoin { is_joint: true, ..PAST_COORDINATOR }.verify();
    Rejoin { is_joint: true, ..REMOVAL }.verify();
}

#[test]
#[ignore = "takes minutes and gigabytes"]
fn two_of_four_disks_may_be_bad_at_once_if_they_share_a_machine() {
    let machine = Rejoin { machine_goes_bad: true, bad_disks: 2, ..JOINT };
    Rejoin { candidacies: Some(1), ..machine }.verify();
    Rejoin { begins_confirmed: true, ..machine }.verify();
}

#[test]
fn four_voters_may_recover_without_the_newcomer_alone_and_only_until_it_is_registered() {
    let skipping = Rejoin { skips_fourth: true, is_joint: true, ..PAST_GROUP };
    skipping.verify();
    skipping.refute(Flaw::RegisteredFourthSkipped, COMMITS_LAST);
    skipping.refute(Flaw::OldVoterSkipped, COMMITS_LAST);
}

#[test]
#[ignore = "takes minutes and gigabytes"]
fn recovering_without_the_newcomer_survives_all_that_asking_it_does() {
    let machine = Rejoin { machine_goes_bad: true, bad_disks: 2, candidacies: Some(1), ..JOINT };
    let writing = Rejoin { candidacies: Some(1), writes: 1, ..REPLACEMENT };
    for model in
        [REPLACEMENT, JOINT, PAST_GROUP, Rejoin { candidacies: Some(2), ..PAST_GROUP }, machine, writing, REMOVAL]
    {
        Rejoin { skips_fourth: true, ..model }.verify();
    }
}

#[test]
fn the_coordinator_may_remove_the_newcomer_though_an_earlier_leader_began_to_remove_the_old_voter() {
    Rejoin { bad_disks: 1, witness: None, ..MOVE_BACK }.verify();
}

#[test]
#[ignore = "takes minutes and gigabytes"]
fn a_move_backwards_survives_former_members_only_because_each_leader_confirms_anew() {
    let contested = Rejoin { candidacies: Some(2), ..MOVE_BACK };
    let steps = contested.refute(Flaw::ConfirmationOfAnyTerm, ONE_LEADER);
    assert!(steps.iter().any(|(_, step)| *step == Step::ProposeMoveBack));
    contested.verify();
    Rejoin { is_joint: false, ..contested }.verify();
    Rejoin { begins_confirmed: false, ..MOVE_BACK }.verify();
}

#[test]
fn a_recovery_election_that_later_boots_may_grant_loses_a_commit() {
    TWO_BAD_DISKS.refute(Flaw::RecoveryElectionForAnyBoot, COMMITS_LAST);
}

#[test]
fn removing_a_voter_straight_after_a_promotion_lets_a_term_have_two_leaders() {
    REPLACEMENT.refute(Flaw::RemovalUnconfirmed, ONE_LEADER);
}

#[test]
fn a_retired_replica_with_no_tombstone_helps_the_old_members_to_a_recovery_election() {
    let steps = Rejoin { candidacies: Some(1), ..REPLACEMENT }.refute(Flaw::NoTombstone, COMMITS_LAST);
    assert!(steps.iter().any(|(_, step)| *step == Step::Retire));
}

#[test]
fn a_former_member_may_lose_its_disk_together_with_a_present_one() {
    PAST_GROUP.verify();
}

#[test]
fn old_members_restart_the_shard_unless_the_register_was_read_during_all_their_boots() {
    PAST_GROUP.refute(Flaw::WitnessUnheard, COMMITS_LAST);
    PAST_GROUP.refute(Flaw::AnswerForAnyBoot, COMMITS_LAST);
}

#[test]
fn the_coordinators_former_members_are_harmless_with_the_newcomer_silent_only_if_every_survivor_holds_the_move() {
    PAST_COORDINATOR.verify();
    PAST_COORDINATOR.refute(Flaw::SurvivorLeftBehind, COMMITS_LAST);
}

#[test]
fn two_bad_disks_at_once_are_beyond_the_promise() {
    Rejoin { bad_disks: 2, ..SMALL }.refute(Flaw::TwoBadDisksAtOnce, COMMITS_LAST);
}

#[test]
fn an_override_keeps_all_that_a_replica_which_is_up_holds() {
    Rejoin { overrides: true, good_restarts: true, ..SMALL }.verify();
    Rejoin { overrides: true, bad_disks: 0, ..REPLACEMENT }.verify();
}

#[test]
fn an_override_that_compares_only_its_callers_voters_lets_former_members_lose_a_commit() {
    let steps = Rejoin { overrides: true, ..PAST_GROUP }.refute(Flaw::OverrideAmongOwnVoters, COMMITS_LAST);
    assert!(steps.iter().any(|(_, step)| matches!(step, Step::CallOverride { .. })));
}

#[test]
fn an_override_that_counts_a_learner_loses_a_commit_with_sound_disks() {
    Rejoin { overrides: true, bad_disks: 0, ..REPLACEMENT }.refute(Flaw::LearnerInOverride, COMMITS_LAST);
}

#[test]
fn going_on_with_one_replica_down_and_a_second_restarted_is_safe_only_if_no_disk_can_be_old() {
    Rejoin { flaw: Some(Flaw::TrustedCallerNeedsOneGrant), terms: 3, bad_disks: 0, ..RESTARTS }.verify();
    Rejoin { terms: 3, ..SMALL }.refute(Flaw::TrustedCallerNeedsOneGrant, COMMITS_LAST);
}

#[test]
#[ignore = "takes minutes and gigabytes"]
fn larger_groups_of_three() {
    Rejoin { writes: 1, ..TWO_BAD_DISKS }.verify();
    Rejoin { terms: 3, ..RESTARTS }.verify();
    Rejoin { terms: 4, candidacies: Some(3), ..TWO_BAD_DISKS }.verify();
}

#[test]
#[ignore = "takes minutes and gigabytes"]
fn a_replacement_survives_one_bad_disk_after_another() {
    Rejoin { bad_disks: 2, ..REPLACEMENT }.verify();
}

#[test]
#[ignore = "takes minutes and gigabytes"]
fn a_replacement_survives_a_write_at_any_moment() {
    Rejoin { candidacies: Some(1), writes: 1, ..REPLACEMENT }.verify();
}

#[test]
#[ignore = "takes minutes and gigabytes"]
fn a_past_group_survives_more_bad_disks_and_candidacies() {
    Rejoin { bad_disks: 3, ..PAST_GROUP }.verify();
    Rejoin { candidacies: Some(2), ..PAST_GROUP }.verify();
}

#[test]
#[ignore = "takes minutes and gigabytes"]
fn an_override_survives_former_members_and_further_elections() {
    Rejoin { overrides: true, ..PAST_GROUP }.verify();
    Rejoin { overrides: true, terms: 3, ..SMALL }.verify();
}
