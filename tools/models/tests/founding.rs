//! However many of a new shard's disks are emptied, it waits or has its work.

use tidewater_models::founding::{Flaw, Founding, SOUND_SHARDS_START, Step, WORK_LASTS};

const SLIPS: Founding = Founding { slips: 5, flaw: None };

#[test]
fn no_mark_of_damage_is_needed_by_a_shard_that_serves_only_once_it_is_registered() {
    SLIPS.verify();
}

#[test]
fn one_that_serves_sooner_loses_work_with_two_disks() {
    Founding { slips: 2, ..SLIPS }.refute(Flaw::ServesUnregistered, WORK_LASTS);
}

#[test]
fn even_if_they_are_marked_since_a_replica_that_was_slow_to_write_is_spared() {
    let steps = SLIPS.refute(Flaw::ServesUnregisteredWithEveryMarkKept, WORK_LASTS);
    assert!(steps.iter().any(|step| matches!(step, Step::HealOthers(_))));
}

#[test]
fn sparing_none_would_halt_a_shard_that_was_added_later() {
    SLIPS.refute(Flaw::MarkOnEveryShard, SOUND_SHARDS_START);
}
