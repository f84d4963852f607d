//! More work at once than a leader should run in one turn, as when every workflow sends again after an outage.

use tidewater_protocol::MILLISECOND;
use tidewater_simulator::generated::Operation::*;

use crate::stage::*;

#[test]
fn a_burst_is_run_an_entry_at_a_time_and_none_of_it_is_dropped() {
    let mut stage = Stage::new();
    let leader = stage.leader_of(ALPHA);
    stage.pause(leader);
    let heavy = || step(ALPHA, (0..100).map(Put).collect::<Vec<_>>());
    let burst: Vec<_> = (0..600).map(|number| stage.start(&format!("w{number}"), [heavy()])).collect();
    stage.run_for(100 * MILLISECOND);

    stage.resume(leader);
    burst.into_iter().for_each(|workflow| assert_eq!(stage.await_end(workflow).1, 0));

    let points = stage.steps_on(ALPHA);
    assert_eq!((points.len(), stage.reigns_of(ALPHA)), (600, 1));
    assert!(points.first() < points.last(), "one entry took the whole burst");
    stage.heal_and_check_every_promise();
}
