//! Recovery elections beside a disk that is almost slow enough to count as hung.

use tidewater_protocol::SECOND;
use tidewater_simulator::{Handicap, generated::Operation::Put};

use crate::{stage::*, stalls::serves};

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn a_shard_restarts_within_ten_syncs_though_one_disk_takes_up_to_19_seconds_for_each() {
    for (sync, seat) in [13, 15, 19].into_iter().flat_map(|seconds| (0..3).map(move |seat| (seconds * SECOND, seat))) {
        let mut stage = Stage::on_three_machines();
        let members = stage.members(ALPHA);
        let (slow, restarted) = (members[seat], members[(seat + 1) % 3]);
        stage.set_handicap(slow, Some(Handicap::SlowDisk(sync)));
        assert!(serves(&mut stage));
        stage.run_for(25 * SECOND);
        for shard in [ALPHA, BETA, GAMMA] {
            stage.start(&format!("last-of-{shard:?}"), [step(shard, [Put(1)])]);
        }
        stage.run_for(SECOND);
        stage.crash(restarted);
        stage.restart(restarted);
        stage.run_for(10 * sync);
        for shard in [ALPHA, BETA, GAMMA] {
            let status = stage.status(shard);
            assert!(status.leader.is_some(), "no leader, with syncs of {sync} µs on {slow:?}: {status:?}");
        }
        assert!(serves(&mut stage), "no service, with syncs of {sync} µs on {slow:?}");
        stage.heal_and_check_every_promise();
    }
}
