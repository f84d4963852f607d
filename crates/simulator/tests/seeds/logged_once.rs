//! Clusters that log their chains once. One seed in seven of every other sweep does so too.

use tidewater_simulator::{LoggedOnce, generated::Generated, sweep};

#[test]
fn chains_that_are_logged_once_keep_every_promise() {
    let Some(mut coverage) = sweep::<LoggedOnce<Generated>>(0..100) else { return };
    let rare_paths = [
        "stamped record lost",
        "record rescued after its call",
        "record rescued after its reply",
        "record rescued from a carrier's next leader",
        "rescued record discarded",
        "rescue lost",
        "rescues by mutual carriers",
    ];
    // The rarest comes once in a hundred seeds, and every change to the protocol deals them anew.
    for first in (100..1_000).step_by(100) {
        if rare_paths.iter().any(|rare| coverage.count(rare) == 0) {
            sweep::<LoggedOnce<Generated>>(first..first + 100).iter().for_each(|more| coverage.merge(more));
        }
    }
    for rare in rare_paths {
        assert!(coverage.count(rare) > 0, "no seed reached `{rare}`");
    }
}
