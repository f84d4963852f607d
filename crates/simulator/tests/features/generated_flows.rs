//! Random workflows through random faults, linked and in workers.

use tidewater_simulator::{generated::GeneratedFlows, sweep};

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn in_random_workflows_each_success_is_read_undone_or_named_and_each_signal_is_read_once() {
    let Some(coverage) = sweep::<GeneratedFlows>(0..100) else { return };
    for list in ["gave up waiting", "after their undos", "with no undo"] {
        assert!(coverage.count(list) > 0, "no ending has the list `{list}`");
    }
}
