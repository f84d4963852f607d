//! All of a shard's disks are old copies from one incarnation, and only the coordinator knows better.

use tidewater_protocol::{Loss, SECOND, Settings};
use tidewater_simulator::generated::Operation::Put;

use crate::stage::*;

#[test]
fn a_shard_halts_if_its_logs_end_before_a_commit_that_the_coordinator_heard_of() {
    let mut stage = Stage::with(Settings { replace_after: 3600 * SECOND, ..Settings::default() });
    stage.run_for(SECOND);
    let members = stage.members(ALPHA);
    let copies: Vec<_> = members.iter().map(|&node| (node, stage.copy_disk(node))).collect();
    let saved = stage.start("saved", [step(ALPHA, [Put(1)])]);
    assert!(stage.await_end(saved).0.is_ok());
    stage.run_for(2 * SECOND);

    stage.nodes().into_iter().for_each(|node| stage.kill(node));
    copies.into_iter().for_each(|(node, copy)| stage.replace_disk(node, copy));
    stage.nodes().into_iter().for_each(|node| stage.restart(node));
    stage.run_for(10 * SECOND);
    assert_eq!(stage.status(ALPHA).halted, Some(Loss::LogsEndEarly));
}
