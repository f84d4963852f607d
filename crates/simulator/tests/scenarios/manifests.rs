//! Workers bring code that the nodes' build knows nothing of, or take over code that it used to link.

use std::env;

use tidewater_protocol::{Application, Growth, MILLISECOND, NodeId, SECOND, Settings, ShardId, Until};
use tidewater_simulator::{
    Conditions, Dice, DiskCopy, Response,
    generated::{self, Operation::*, SERVICES, Task, VALUES, WORKFLOW},
};

use crate::stage::*;

fn with_first_services(count: usize, machines: usize, settings: Settings) -> Stage {
    let conditions = Conditions { threads: (1, 3), ..Conditions::default() };
    let mut stage = Stage::of_first_services(count, (machines, 0), conditions, settings);
    stage.run_for(2 * SECOND);
    stage
}

fn whole_build(stage: &Stage) -> Application {
    generated::application(SERVICES.len(), stage.outside.clone())
}

fn restart_without_code(stage: &mut Stage) {
    stage.deploy(Application::new());
    stage.nodes().into_iter().for_each(|node| stage.kill(node));
    stage.mend_everything();
    stage.run_for(5 * SECOND);
}

fn put(shard: ShardId, route: u8) -> Task {
    Task { route, ..step(shard, [Put(route)]) }
}

fn any_node_that_is_up(stage: &Stage, dice: &mut Dice) -> NodeId {
    dice.pick(&Vec::from_iter(stage.nodes().into_iter().filter(|&node| stage.is_up(node))))
}

/// `TIDEWATER_SLIPS` gives another number.
fn seeds() -> std::ops::Range<u64> {
    0..env::var("TIDEWATER_SLIPS").map_or(8, |count| count.parse().unwrap())
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn workers_add_two_services_during_a_growth_with_a_machine_down_and_keep_every_promise() {
    for seed in seeds() {
        let mut dice = Dice::new(seed);
        let mut stage = with_first_services(2, dice.pick(&[3, 4, 6]), Settings::default());
        let (build, victim) = (whole_build(&stage), dice.pick(&stage.nodes()));
        let early_disk = stage.copy_disk(victim);
        if dice.chance(0.5) {
            stage.crash(victim);
        }
        let growth_comes = dice.below(3) + 2;
        for count in 2..=4 {
            if count > 2 {
                let first = any_node_that_is_up(&stage, &mut dice);
                stage.bring_workers(&build, &SERVICES[2..count], first).unwrap();
            }
            if count == growth_comes {
                let machines = Vec::from_iter(dice.chance(0.5).then(|| "late".into()));
                let growth = Growth { machines, shards: vec![(SERVICES[count - 1].into(), 4)], ..Growth::default() };
                let first = any_node_that_is_up(&stage, &mut dice);
                stage.grow(&growth, first).unwrap();
            }
            stage.start(&format!("old-{count}"), [put(ALPHA, 1), effect(ALPHA)]);
            stage.run_for(dice.magnitude(MILLISECOND..=SECOND));
        }
        stage.crash(victim);
        match dice.below(4) {
            0 => stage.cut_power(ShardId::COORDINATOR),
            1 => stage.replace_disk(victim, DiskCopy::default()),
            2 => stage.replace_disk(victim, early_disk),
            _ => {}
        }
        stage.mend_everything();
        stage.run_for(10 * SECOND);

        let start = |route| stage.start(&format!("new-{route}"), [put(BETA, route), put(GAMMA, route), effect(GAMMA)]);
        for run in Vec::from_iter((0..8).map(start)) {
            assert!(stage.await_end(run).0.is_ok(), "seed {seed}");
        }
        assert_eq!(stage.rows("gamma", &VALUES).unwrap().len(), 8, "seed {seed}");
        stage.heal_and_check_every_promise();
    }
}

#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn services_move_to_workers_and_back_one_node_at_a_time_while_runs_use_them() {
    for seed in seeds() {
        let (mut dice, mut stage) = (Dice::new(seed), with_first_services(4, 3, Settings::default()));
        let linked = whole_build(&stage);
        let mut runs = vec![];
        for (round, remote) in [&SERVICES[1..], &[]].into_iter().enumerate() {
            stage.leave_to_workers(remote);
            for node in stage.nodes() {
                let chain = vec![put(ALPHA, 1), effect(BETA), put(GAMMA, node.0 as u8)];
                let script = vec![generated::Stage::Chain(chain)];
                runs.push(WORKFLOW.start(stage.layout(), &format!("{round}-{}", node.0), &script, Until::Ended));
                stage.ask(runs[runs.len() - 1].clone());
                stage.run_for(dice.magnitude(100..=50 * MILLISECOND));
                stage.kill(node);
                stage.restart(node);
                if stage.workers().is_empty() {
                    stage.bring_workers(&linked, &SERVICES[1..], node).unwrap();
                }
                stage.run_for(dice.magnitude(100 * MILLISECOND..=8 * SECOND));
            }
        }
        for run in runs {
            assert!(matches!(stage.insist(&run).unwrap(), Response::Ended { outcome: Ok(_), .. }), "seed {seed}");
        }
        stage.heal_and_check_every_promise();
    }
}

#[test]
fn a_run_that_needs_a_service_which_no_worker_has_brought_goes_on_when_one_does() {
    let mut stage = with_first_services(2, 3, Settings::default());
    let build = whole_build(&stage);
    restart_without_code(&mut stage);
    stage.bring_workers(&build, &SERVICES[..2], NodeId(0)).unwrap();
    stage.run_for(SECOND);
    let run = stage.start("early", [put(ALPHA, 1), put(GAMMA, 1)]);
    stage.run_for(SECOND);
    assert_eq!(stage.rows("alpha", &VALUES).unwrap().len(), 0);

    stage.bring_workers(&build, &SERVICES, NodeId(1)).unwrap();
    assert!(stage.await_end(run).0.is_ok());
    assert_eq!(stage.rows("gamma", &VALUES).unwrap().len(), 1);
}

#[test]
fn endings_expire_in_a_service_that_got_its_first_workflow_from_a_manifest() {
    let settings = Settings { retention: 5 * SECOND, is_retention_given: true, ..Settings::default() };
    let mut stage = with_first_services(2, 3, settings);
    let build = whole_build(&stage);
    restart_without_code(&mut stage);
    stage.run_for(10 * SECOND);
    stage.bring_workers(&build, &SERVICES[..2], NodeId(0)).unwrap();
    stage.run_for(SECOND);
    let run = stage.start("brief", [put(ALPHA, 1)]);
    assert!(stage.await_end(run).0.is_ok());

    stage.run_for(20 * SECOND);
    let look = WORKFLOW.look(stage.layout(), "brief", Until::Accepted);
    assert_eq!(stage.insist(&look).unwrap(), Response::NotFound);
}
