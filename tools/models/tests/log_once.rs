//! A chain that is logged once loses nothing that was shown outside, and loses something without any one of its rules.

use tidewater_models::log_once::{Flaw::*, Op::*, *};

const PLAIN: LogOnce =
    LogOnce { runs: &[], stock: 1, crashes: 2, lease_changes: 0, resends: false, halts: None, flaw: None };

/// Two chains share a row on one shard, and then the last seat on another. Each has its own carrier.
const SHARED: LogOnce =
    LogOnce { runs: &[&[(0, Write), (1, Take), (2, Line)], &[(0, Write), (1, Take), (3, Line)]], ..PLAIN };
/// Both chains are stamped on the first shard, and the second inherits the first's point from another.
const INHERITED: LogOnce =
    LogOnce { runs: &[&[(0, Private), (1, Write), (2, Line)], &[(0, Private), (1, Write), (3, Line)]], ..PLAIN };
/// The chains pass the shards in opposite orders.
const CROSSED: LogOnce =
    LogOnce { runs: &[&[(0, Write), (1, Take), (2, Line)], &[(1, Take), (0, Write), (3, Line)]], ..PLAIN };
/// Two takes compete for a seat whose return may be an orphan.
const RETURNED: LogOnce = LogOnce {
    runs: &[&[(0, Private), (1, Return), (2, Line)], &[(1, Take), (2, Line)], &[(1, Take), (3, Line)]],
    stock: 0,
    ..PLAIN
};
/// Each group is the other's carrier, and one is also its own.
const MUTUAL: LogOnce =
    LogOnce { runs: &[&[(0, Write), (1, Line)], &[(1, Take), (0, Write), (0, Line)]], crashes: 3, ..PLAIN };
const RIVALS: LogOnce = LogOnce { runs: &[&[(0, Take), (2, Line)], &[(0, Take), (3, Line)]], ..PLAIN };
const LEASES: LogOnce = LogOnce { lease_changes: 2, crashes: 3, ..RIVALS };
const RESENT: LogOnce = LogOnce { runs: &[&[(0, Write), (1, Take), (2, Line)]], resends: true, crashes: 3, ..PLAIN };
/// One shard's carrier may halt, and that shard is itself the carrier of another.
const HALTED: LogOnce = LogOnce {
    runs: &[&[(0, Write), (2, Line)], &[(1, Write), (0, Line)]],
    lease_changes: 1,
    crashes: 3,
    halts: Some(2),
    ..PLAIN
};
/// A start, a step, a call, a step and the reply. The home has the call too, as in Skylark.
const CHECKOUT: LogOnce =
    LogOnce { runs: &[&[(2, Line), (0, Take), (2, Line), (1, Write), (2, Line)]], resends: true, ..PLAIN };
/// The same, with the call in a group of its own.
const CALL_ELSEWHERE: LogOnce =
    LogOnce { runs: &[&[(2, Line), (0, Take), (3, Line), (0, Write), (2, Line)]], resends: true, ..PLAIN };
/// A run awaits its take and then undoes it, while another wants the seat.
const UNDONE: LogOnce =
    LogOnce { runs: &[&[(0, Take), (2, Line), (0, Return), (2, Line)], &[(0, Take), (3, Line)]], ..PLAIN };
/// A chain fails before its call and goes home, where the run goes on.
const FAILED: LogOnce =
    LogOnce { runs: &[&[(0, Write), (3, MissedLine), (2, Line), (1, Take), (2, Line)]], resends: true, ..PLAIN };

#[test]
fn a_chain_that_is_sent_again_acts_once() {
    RESENT.verify();
    LogOnce { resends: true, ..RIVALS }.verify();
}

#[test]
fn leases_may_change_between_crashes() {
    LEASES.verify();
}

#[test]
fn groups_that_carry_for_each_other_recover() {
    LogOnce { crashes: 2, ..MUTUAL }.verify();
}

#[test]
fn a_halted_carrier_blocks_only_the_shards_that_lease_it() {
    HALTED.verify();
}

#[test]
fn a_whole_run_survives_crashes_of_its_home() {
    CHECKOUT.verify();
    CALL_ELSEWHERE.verify();
}

#[test]
fn an_undo_frees_a_seat_whose_take_only_the_journal_holds() {
    UNDONE.verify();
}

#[test]
fn a_chain_that_misses_its_carrier_waits_for_its_own_shards() {
    FAILED.verify();
}

#[test]
#[ignore = "takes minutes"]
fn chains_that_build_on_each_other_survive_two_crashes() {
    [SHARED, INHERITED, CROSSED, RETURNED].into_iter().for_each(LogOnce::verify);
}

#[test]
#[ignore = "takes minutes"]
fn mutual_carriers_and_undone_runs_survive_three_crashes() {
    for scenario in [MUTUAL, UNDONE, FAILED] {
        LogOnce { crashes: 3, ..scenario }.verify();
    }
}

#[test]
fn a_record_is_carried_only_by_the_one_leased_group_that_it_was_stamped_for() {
    for flaw in [LeaseUsedUncommitted, LeaseUsedWhileRetiring, CarriesUnstamped] {
        LEASES.refute(flaw, EXPOSED_STAYS);
    }
    FAILED.refute(CarriesForAnother, EXPOSED_STAYS);
}

#[test]
fn a_record_is_stamped_only_once_all_that_it_built_on_has_committed() {
    SHARED.refute(StampsDependent, REPLAYS);
    SHARED.refute(RescueIgnoresLostVerdicts, REPLAYS);
    CROSSED.refute(StampsPastDiscard, REPLAYS);
}

#[test]
fn a_rescued_point_must_not_hide_a_lost_one_below_it() {
    INHERITED.refute(OneMaximumPerShard, EXPOSED_STAYS);
}

#[test]
fn a_barrier_waits_for_its_own_line_and_for_every_point_that_the_line_does_not_carry() {
    SHARED.refute(CallsBeforeCommit, EXPOSED_STAYS);
    INHERITED.refute(BarrierSkipsInherited, EXPOSED_STAYS);
    FAILED.refute(StandsForUncarried, EXPOSED_STAYS);
}

#[test]
fn what_follows_a_line_inherits_its_point_in_place_of_the_carried_ones() {
    CHECKOUT.refute(LineLeavesNoPoint, NO_ORPHAN);
}

#[test]
fn a_new_leader_needs_a_committed_fence_of_its_own_at_every_carrier() {
    for flaw in [IgnoresFence, AnswersBeforeCommit, TakesOldAnswer, SkipsACarrier] {
        LEASES.refute(flaw, EXPOSED_STAYS);
    }
    LEASES.refute(SkipsACarrier, NOT_OVERSOLD);
}

#[test]
fn a_leader_answers_fences_while_it_recovers() {
    MUTUAL.refute(AnswersOnlyWhenServing, ENDS);
    HALTED.refute(AnswersOnlyWhenServing, HALT_STAYS_LOCAL);
}

#[test]
fn a_rescue_takes_each_record_whole_and_once() {
    LEASES.refute(LastIncarnationOnly, EXPOSED_STAYS);
    LEASES.refute(RescuesTwice, REPLAYS);
    SHARED.refute(RescuesWithoutTag, NO_ORPHAN);
    RESENT.refute(RescuesWithoutDedup, ACTS_ONCE);
}

#[test]
fn a_record_is_rescued_even_after_its_run_has_ended() {
    CHECKOUT.refute(SkipsEndedRuns, EXPOSED_STAYS);
}

#[test]
fn a_leader_does_not_serve_before_its_close() {
    LEASES.refute(ServesBeforeClose, NOT_OVERSOLD);
}

#[test]
#[ignore = "takes a minute or more"]
fn a_leader_logs_no_verdict_before_its_close() {
    CROSSED.refute(JudgesBeforeClose, REPLAYS);
}

#[test]
fn a_cut_is_announced_only_once_the_close_has_committed() {
    SHARED.refute(CutAtFirstCommit, FATES_STAY);
    SHARED.refute(CutBeforeCloseCommits, FATES_STAY);
}

#[test]
fn a_carrier_keeps_a_record_until_the_shards_own_log_has_decided_it() {
    for flaw in [DropsAfterCall, DropsAfterAnswer, DropsByIndexAlone] {
        LEASES.refute(flaw, EXPOSED_STAYS);
    }
}
