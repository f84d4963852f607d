//! The same faults, with five replicas.

use tidewater_simulator::{FiveReplicas, NeverMended, generated::Generated, sweep};

type Five = FiveReplicas<Generated>;

#[test]
fn five_replicas_keep_every_promise() {
    let Some(coverage) = sweep::<Five>(0..40) else { return };
    for rare in ["recovery election without a voter", "voter suspended", "suspended replica replaced", "old disk"] {
        assert!(coverage.count(rare) > 0, "no seed reached `{rare}`");
    }
}

#[test]
fn a_quorum_of_five_replicas_is_enough_though_the_other_faults_last() {
    let Some(coverage) = sweep::<NeverMended<Five>>(0..40) else { return };
    assert!(coverage.count("faults outlasted") > coverage.count("every lasting fault mended"));
}
