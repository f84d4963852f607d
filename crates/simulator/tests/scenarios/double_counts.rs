//! One loss counts once, in a run's result and in a recovery's report.

use tidewater_protocol::{MILLISECOND, SECOND, Until};
use tidewater_simulator::{
    Ticket,
    generated::{self, WORKFLOW},
};

use crate::{reports::report_on, stage::*};

#[test]
fn an_orphan_that_two_leaders_have_discarded_counts_once() {
    let mut stage = Stage::new();
    stage.stall_disks(ALPHA);
    for id in ["one", "two", "three"] {
        stage.start(id, [step(ALPHA, []), step(BETA, [])]);
    }
    stage.run_for(20 * MILLISECOND);

    // Both report their verdicts, and crash before they have saved them.
    [BETA, HOME].into_iter().for_each(|shard| stage.stall_disks(shard));
    stage.cut_power(ALPHA);
    stage.run_for(2 * SECOND);
    [BETA, HOME].into_iter().for_each(|shard| stage.cut_power(shard));
    let report = report_on(&mut stage, ALPHA);
    assert_eq!(stage.discarded_on(BETA).len(), 6);
    assert_eq!((report.actions_discarded, report.workflows_rewound), (vec![(HOME, 3), (BETA, 3)], 3));
}

fn start_two_chains(stage: &mut Stage) -> Ticket {
    let chains = vec![vec![step(ALPHA, []), step(BETA, [])], vec![step(GAMMA, []), step(ALPHA, []), step(BETA, [])]];
    stage.ask(WORKFLOW.start(stage.layout(), "both", &vec![generated::Stage::Join(chains)], Until::Ended))
}

/// Each of two attempts has a step on beta that rests on alpha's unsaved work.
fn with_orphans_of_two_attempts(mut stage: Stage) -> (Stage, Ticket) {
    let leader = stage.leader_of(GAMMA);
    stage.kill(leader);
    stage.run_for(10 * MILLISECOND);
    stage.stall_disks(ALPHA);
    let run = start_two_chains(&mut stage);

    // Gamma's failover loses nothing, and begins the second attempt.
    stage.await_new_leader(GAMMA);
    stage.run_for(100 * MILLISECOND);
    assert_eq!(stage.steps_on(BETA).len(), 2);
    (stage, run)
}

#[test]
fn a_cut_that_takes_work_from_two_attempts_is_one_rollback() {
    let (mut stage, run) = with_orphans_of_two_attempts(Stage::new());
    stage.cut_power(ALPHA);
    assert_eq!(stage.await_end(run).1, 1);
    assert_eq!(stage.discarded_on(BETA).len(), 2);
    stage.heal_and_check_every_promise();
}

fn cut_alpha_while_the_home_is_away(stage: &mut Stage) {
    stage.members(HOME).into_iter().for_each(|node| stage.crash(node));
    stage.cut_power(ALPHA);
    stage.run_for(2 * SECOND);
    stage.mend_everything();
    stage.run_for(5 * SECOND);
}

#[test]
fn a_cut_that_takes_work_from_two_attempts_is_one_rollback_though_the_home_is_away() {
    let (mut stage, _) = with_orphans_of_two_attempts(Stage::new());
    cut_alpha_while_the_home_is_away(&mut stage);
    let run = start_two_chains(&mut stage);
    assert!(stage.await_end(run).1 <= 1, "the cut counts twice");
}

#[test]
#[should_panic(expected = "the cut counts twice")] // Known issue: journal/bugs/loss-counts-twice.md
fn a_cut_that_takes_two_attempts_on_two_shards_is_one_rollback_though_the_home_is_away() {
    let mut stage = Stage::new();
    let chains = vec![vec![step(ALPHA, []), step(BETA, [])], vec![step(GAMMA, []), step(ALPHA, []), step(GAMMA, [])]];
    let start = WORKFLOW.start(stage.layout(), "both", &vec![generated::Stage::Join(chains)], Until::Ended);
    let leader = stage.leader_of(GAMMA);
    stage.kill(leader);
    stage.run_for(10 * MILLISECOND);
    stage.stall_disks(ALPHA);
    stage.ask(start.clone());
    stage.await_new_leader(GAMMA);
    // Were the home to save both results, its next leader would discard both attempts itself, and know them for one cut's.
    stage.stall_disks(HOME);
    stage.run_for(100 * MILLISECOND);

    cut_alpha_while_the_home_is_away(&mut stage);
    let run = stage.ask(start);
    assert!(stage.await_end(run).1 <= 1, "the cut counts twice");
}
