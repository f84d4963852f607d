//! Clusters that log their chains once. One seed in seven of every other sweep does so too.

use tidewater_simulator::{LoggedOnce, generated::Generated, sweep};

#[test]
fn chains_that_are_logged_once_keep_every_promise() {
    let Some(coverage) = sweep::<LoggedOnce<Generated>>(0..100) else { return };
    let rare_paths = [
        "stamped record lost",
        "record rescued after its call",
        "record rescued after its reply",
        "record rescued from a carrier's next leader",
        "rescued record discarded",
        "rescue lost",
        "rescues by mutual carriers",
    ];
    for rare in rare_paths {
        assert!(coverage.count(rare) > 0, "no seed reached `{rare}`");
    }
}
