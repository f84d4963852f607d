//! Random applications through random faults.

#[cfg(feature = "slow")]
mod five_replicas;
#[cfg(feature = "slow")]
mod log_only;
#[cfg(feature = "slow")]
mod logged_once;
mod new_fields;
mod releases;

use tidewater_simulator::{
    Moving, Narration, NeverMended, Overridden, Reshaped, ShortTurns,
    generated::{Generated, GeneratedRepairs},
    simulate, sweep,
};

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn generated_applications_keep_every_promise() {
    let Some(mut coverage) = sweep::<Generated>(0..100) else { return };
    let rare_paths = [
        "action lost",
        "action discarded for another run's loss",
        "action discarded again after a failover",
        "outside resolve",
        "run killed",
        "kill with steps to recall",
        "killed run's step had run",
        "killed run's step had not run",
        "killed run's step left open",
        "run reloaded",
        "checkpoint",
        "log segment trimmed",
        "snapshot installed",
        "replica added",
        "replica retired",
        "voter suspended",
        "suspended replica reinstated",
        "suspended replica replaced",
        "vote regained in a pair",
        "vote in a recovery election",
        "vote asked for in a handover",
        "failed read",
        "damaged table",
        "peer found slow",
        "bad link gone round",
        "disk found slow",
        "old disk",
        "disk that missed a boot",
        "empty disk",
        "corrupt log",
        "clock jumped past the retention",
    ];
    // Every change to the protocol deals the seeds anew, and a hundred can miss the rarest paths by chance.
    if rare_paths.iter().any(|rare| coverage.count(rare) == 0) {
        sweep::<Generated>(100..400).iter().for_each(|more| coverage.merge(more));
    }
    for rare in rare_paths {
        assert!(coverage.count(rare) > 0, "no seed reached `{rare}`");
    }
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn mixed_builds_keep_every_promise() {
    let Some(coverage) = sweep::<releases::Releases>(0..60) else { return };
    let rare_paths = ["paused for a missing handler", "paused for want of a patch", "upgrade taken back"];
    for rare in rare_paths {
        assert!(coverage.count(rare) > 0, "no seed reached `{rare}`");
    }
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn builds_that_differ_in_a_field_keep_every_promise() {
    let Some(coverage) = sweep::<new_fields::NewFields>(0..40) else { return };
    for pause in new_fields::PAUSES {
        assert!(coverage.count(pause) > 0, "no seed paused a run with `{pause}`");
    }
}

/// A run that goes back from the patched build to the old one is too rare for the seeds above to be sure of.
#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn a_patched_build_beside_the_old_one_keeps_every_promise() {
    let Some(coverage) = sweep::<releases::Releases<true>>(60..140) else { return };
    assert!(coverage.count("paused by the build before a patch") > 0);
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn short_turns_keep_every_promise() {
    sweep::<ShortTurns<Generated>>(0..100);
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn overrides_with_sound_members_keep_every_promise() {
    let Some(coverage) = sweep::<Overridden<Generated>>(0..100) else { return };
    for rare in ["override ordered", "override with a former member up"] {
        assert!(coverage.count(rare) > 0, "no seed reached `{rare}`");
    }
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn a_quorum_is_enough_though_the_other_faults_last() {
    let Some(coverage) = sweep::<NeverMended<Generated>>(0..200) else { return };
    assert!(coverage.count("faults outlasted") > coverage.count("every lasting fault mended"));
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn a_cluster_that_has_grown_does_with_lasting_faults_too() {
    sweep::<NeverMended<Reshaped<Generated>>>(0..30);
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn a_shard_that_is_always_on_the_move_keeps_every_promise() {
    let Some(coverage) = sweep::<Moving<Generated>>(0..20) else { return };
    assert!(coverage.count("fault with two voters on one machine") > 0);
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn a_shard_that_is_always_on_the_move_does_with_overrides_and_with_lasting_faults() {
    sweep::<Overridden<Moving<Generated>>>(0..5);
    sweep::<NeverMended<Moving<Generated>>>(0..5);
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn a_seed_gives_the_same_run_every_time() {
    let run = |seed| simulate::<Generated>(seed, Narration::Silent);
    for seed in 0..10 {
        let on_another_thread = std::thread::spawn(move || run(seed)).join().unwrap();
        assert_eq!(run(seed), on_another_thread, "seed {seed}");
        assert_ne!(run(seed + 10).fingerprint, on_another_thread.fingerprint);
    }
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn runs_that_are_retried_settled_and_forked_keep_every_promise() {
    let Some(coverage) = sweep::<GeneratedRepairs>(0..60) else { return };
    let repairs = ["step settled", "step reused", "run forked", "fork forked", "fork refused", "fork succeeded"];
    for rare in repairs.into_iter().chain([
        "next try settled",
        "has a defect",
        "no result of it stands",
        "another key or input",
    ]) {
        assert!(coverage.count(rare) > 0, "no seed reached `{rare}`");
    }
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn repairs_keep_every_promise_while_shards_split() {
    sweep::<Reshaped<GeneratedRepairs>>(0..20);
}
