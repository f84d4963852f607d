//! Random faults, with followers that only log.

use tidewater_simulator::{LogOnlyFollowers, Reshaped, generated::Generated, sweep};

#[test]
fn followers_that_only_log_keep_every_promise() {
    let Some(coverage) = sweep::<LogOnlyFollowers<Generated>>(0..100) else { return };
    assert!(coverage.count("increment taken") > 0);
}

#[test]
fn followers_that_only_log_do_so_while_their_cluster_changes_its_shape() {
    let Some(coverage) = sweep::<LogOnlyFollowers<Reshaped<Generated>>>(0..30) else { return };
    assert!(coverage.count("increment taken") > 0);
}
