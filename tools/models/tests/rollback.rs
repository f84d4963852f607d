//! Rollback is exact through any two crashes, and is not without any one of its safeguards.

use tidewater_models::rollback::{EXPOSED_STAYS, Event, FINISHES, Flaw, IN_ORDER, NO_FEWER, NO_MORE, Rollback};

const X: usize = 0;
const Y: usize = 1;
const Z: usize = 2;
const KEY: u8 = 0;
const OTHER_KEY: u8 = 1;

const fn two_crashes(chains: &'static [&'static [(usize, u8)]]) -> Rollback {
    Rollback { chains, crashes: 2, answers_repeats: false, flaw: None }
}

const RELAY: Rollback = two_crashes(&[&[(X, KEY), (Y, KEY), (Z, KEY)]]);
const ROUND_TRIP: Rollback = two_crashes(&[&[(X, KEY), (Y, KEY), (X, KEY)]]);
const MEETING: Rollback = two_crashes(&[&[(X, KEY), (Z, KEY)], &[(Y, KEY), (Z, KEY)]]);
const READER: Rollback = two_crashes(&[&[(X, KEY), (Z, KEY)], &[(Z, KEY)]]);
const BYSTANDER: Rollback = two_crashes(&[&[(X, KEY), (Z, KEY)], &[(Z, OTHER_KEY)]]);

#[test]
fn a_chain_through_three_shards_is_rolled_back_exactly() {
    RELAY.verify();
}

#[test]
fn a_chain_may_come_back_to_a_shard_that_has_crashed_since() {
    Rollback { answers_repeats: true, ..ROUND_TRIP }.verify();
}

#[test]
fn two_chains_that_meet_on_a_key_may_both_lose_their_first_steps() {
    MEETING.verify();
}

#[test]
fn a_reader_of_an_orphan_goes_with_it_and_a_bystander_stays() {
    Rollback { answers_repeats: true, ..READER }.verify();
    Rollback { answers_repeats: true, ..BYSTANDER }.verify();
}

#[test]
fn without_after_a_new_leader_settles_two_writes_in_the_wrong_order() {
    let events = READER.refute(Flaw::NoAfter, IN_ORDER);
    assert!(events.iter().any(|(_, event)| matches!(event, Event::Crash { .. })));
}

#[test]
fn a_notice_that_vouches_for_earlier_incarnations_releases_lost_work() {
    RELAY.refute(Flaw::NoticeSpansIncarnations, EXPOSED_STAYS);
}

#[test]
fn tags_that_are_not_transitive_let_an_orphan_survive() {
    RELAY.refute(Flaw::TagsNotTransitive, NO_FEWER);
}

#[test]
fn untracked_reads_release_what_was_read_from_unsaved_work() {
    READER.refute(Flaw::ReadsUntracked, EXPOSED_STAYS);
}

#[test]
fn tracking_by_shard_discards_a_bystander() {
    BYSTANDER.refute(Flaw::TrackByShard, NO_MORE);
}

#[test]
fn forgetting_an_older_cut_discards_durable_work_after_a_second_crash() {
    let events = READER.refute(Flaw::OnlyLatestCut, NO_MORE);
    assert_eq!(events.iter().filter(|(_, event)| matches!(event, Event::Crash { .. })).count(), 2);
}

#[test]
fn settling_an_unsaved_action_releases_it_to_a_repeated_step() {
    Rollback { answers_repeats: true, ..READER }.refute(Flaw::SettleUnsaved, EXPOSED_STAYS);
}

#[test]
fn a_discarded_step_that_cannot_run_again_leaves_its_chain_stuck() {
    let events = READER.refute(Flaw::DiscardKeepsStep, FINISHES);
    assert!(events.iter().any(|(_, event)| matches!(event, Event::Crash { .. })));
}

#[test]
#[ignore = "takes minutes and gigabytes"]
fn repeated_steps_are_answered_from_memory_in_the_larger_workloads() {
    Rollback { answers_repeats: true, ..RELAY }.verify();
    Rollback { answers_repeats: true, ..MEETING }.verify();
}

#[test]
#[ignore = "takes minutes and gigabytes"]
fn a_third_crash_changes_nothing() {
    Rollback { crashes: 3, ..ROUND_TRIP }.verify();
    Rollback { crashes: 3, ..READER }.verify();
}
