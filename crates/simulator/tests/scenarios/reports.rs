//! What a recovery's report says was lost, and how long it says that took.

use tidewater_protocol::{MILLISECOND, Recovery, Request, SECOND, ShardId, ShardRequest, Until};
use tidewater_simulator::{
    Link, Response,
    generated::{self, WORKFLOW},
};

use crate::stage::*;

/// On the shard's first incarnation, once everyone has had time to report.
pub fn report_on(stage: &mut Stage, shard: ShardId) -> Recovery {
    stage.run_for(5 * SECOND);
    let asked = stage.insist(&Request::Shard(ShardId::COORDINATOR, ShardRequest::Recoveries));
    let Ok(Response::Recoveries(all)) = asked else { panic!("there are no reports: {asked:?}") };
    all.into_iter().find(|recovery| recovery.shard == shard).expect("the shard has recovered")
}

#[track_caller]
fn assert_took_about_eight_seconds(report: Recovery) {
    assert!(report.took.is_some_and(|took| (7_800 * MILLISECOND..9_500 * MILLISECOND).contains(&took)), "{report:?}");
}

#[test]
fn a_lost_action_counts_once_however_many_shards_used_it() {
    let mut stage = Stage::new();
    stage.stall_disks(HOME);
    let fan_out = generated::Stage::Join([ALPHA, BETA, GAMMA].map(|shard| vec![step(shard, [])]).into());
    [ALPHA, BETA, GAMMA].into_iter().for_each(|shard| stage.set_link(shard, HOME, Link::Cut));
    let start = WORKFLOW.start(stage.layout(), "fan-out", &vec![fan_out], Until::Ended);
    let home = stage.leader_of(HOME);
    stage.submit(home, start);
    stage.run_for(20 * MILLISECOND);
    stage.cut_power(HOME);
    stage.mend_everything();

    let report = report_on(&mut stage, HOME);
    assert_eq!((report.actions_lost, report.actions_discarded.len()), (1, 3));
}

#[test]
fn a_lost_action_counts_once_however_often_its_orphan_is_discarded() {
    let mut stage = Stage::new();
    stage.stall_disks(ALPHA);
    for id in ["one", "two", "three"] {
        stage.start(id, [step(ALPHA, []), step(BETA, [])]);
    }
    stage.run_for(20 * MILLISECOND);

    // Beta reports its verdicts, and crashes before it has saved them.
    stage.stall_disks(BETA);
    stage.cut_power(ALPHA);
    stage.run_for(2 * SECOND);
    stage.cut_power(BETA);
    assert_eq!(report_on(&mut stage, ALPHA).actions_lost, 3);
    assert_eq!(stage.discarded_on(BETA).len(), 6);
}

#[test]
fn a_plain_failover_loses_nothing_and_is_timed_from_the_last_heartbeat() {
    let mut stage = Stage::new();
    let (leader, killed) = (stage.leader_of(ALPHA), stage.now());
    stage.kill(leader);
    stage.await_new_leader(ALPHA);
    let stall = stage.now() - killed;
    let report = report_on(&mut stage, ALPHA);
    assert_eq!(report.actions_lost, 0);
    assert!(report.took.is_some_and(|took| took.abs_diff(stall) <= 100 * MILLISECOND), "{stall} µs, and {report:?}");
}

#[test]
fn a_shard_that_was_all_down_is_not_timed_from_its_restart() {
    let mut stage = Stage::new();
    stage.members(ALPHA).into_iter().for_each(|node| stage.crash(node));
    stage.run_for(8 * SECOND);
    stage.mend_everything();
    assert_took_about_eight_seconds(report_on(&mut stage, ALPHA));
}

#[test]
fn a_leader_that_is_heard_but_commits_nothing_counts_as_down() {
    let mut stage = Stage::new();
    stage.stall_disks(ALPHA);
    stage.start("stuck", [step(ALPHA, [])]);
    stage.run_for(8 * SECOND);
    let leader = stage.leader_of(ALPHA);
    stage.kill(leader);
    stage.unstall_disks(ALPHA);
    assert_took_about_eight_seconds(report_on(&mut stage, ALPHA));
}

#[test]
fn a_leader_that_outlives_its_followers_is_timed_from_when_it_last_heard_them() {
    let mut stage = Stage::new();
    stage.followers(ALPHA).into_iter().for_each(|node| stage.crash(node));
    stage.run_for(8 * SECOND);
    stage.mend_everything();
    assert_took_about_eight_seconds(report_on(&mut stage, ALPHA));
}

#[test]
fn a_stall_that_nobody_saw_begin_is_not_timed() {
    let mut stage = Stage::new();
    stage.nodes().into_iter().for_each(|node| stage.crash(node));
    stage.run_for(8 * SECOND);
    stage.mend_everything();
    assert_eq!(report_on(&mut stage, ALPHA).took, None);
}
