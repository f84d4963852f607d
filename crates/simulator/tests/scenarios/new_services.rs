//! A service joins a running cluster: a growth adds its shards, and then a build that uses it is rolled out.

use std::env;

use tidewater_protocol::{
    Capture, Growth, MILLISECOND, NodeId, Restoration, SECOND, ServicePlan, Settings, ShardId, Until,
};
use tidewater_simulator::{
    Conditions, Dice, DiskCopy, Response, check,
    generated::{self, Operation::*, SERVICES, Task, VALUES, WORKFLOW},
};

use crate::stage::*;

fn without_gamma(machines: usize, nodes: usize) -> Stage {
    let conditions = Conditions { threads: (1, 3), ..Conditions::default() };
    let mut stage = Stage::of_first_services(SERVICES.len() - 1, (machines, nodes), conditions, Settings::default());
    stage.run_for(2 * SECOND);
    stage
}

fn gamma(shards: usize, nodes: usize) -> Growth {
    let gamma = ServicePlan { name: "gamma".into(), shards, nodes, beside: Some("alpha".into()) };
    Growth { services: vec![gamma], ..Growth::default() }
}

fn put(shard: ShardId, route: u8) -> Task {
    Task { route, ..step(shard, [Put(route)]) }
}

/// Any machine may be down at the growth, and any one fault may strike while the new shards are being founded.
fn join(seed: u64) {
    let mut dice = Dice::new(seed);
    let mut stage = without_gamma(dice.pick(&[3, 4, 6]), dice.pick(&[0, 0, 3]));
    let mut count = 0;
    let mut work = |stage: &mut Stage, dice: &mut Dice, chain: &[Task]| {
        stage.start(&format!("work-{count}"), chain);
        count += 1;
        stage.run_for(dice.magnitude(MILLISECOND..=SECOND));
    };
    let old_chain = [put(ALPHA, 1), effect(BETA)];
    work(&mut stage, &mut dice, &old_chain);

    let asleep = Some(dice.pick(&stage.nodes())).filter(|_| dice.chance(0.5));
    asleep.into_iter().for_each(|node| stage.crash(node));
    let first = stage.nodes().into_iter().find(|&node| stage.is_up(node)).unwrap();
    let mut growth = gamma(dice.pick(&[1, 2, 5]), dice.pick(&[0, 0, 3]));
    growth.machines.extend(dice.chance(0.3).then(|| "late".into()));
    growth.shards.extend(dice.chance(0.3).then(|| ("alpha".into(), 2)));
    stage.grow(&growth, first).unwrap();
    work(&mut stage, &mut dice, &old_chain);
    let victim = dice.pick(&stage.members(GAMMA));
    match dice.below(4) {
        0 => stage.cut_power(ShardId::COORDINATOR),
        1 => stage.cut_power(GAMMA),
        2 => {
            stage.crash(victim);
            stage.replace_disk(victim, DiskCopy::default());
            stage.restart(victim);
        }
        _ => {}
    }

    let build = generated::application(SERVICES.len(), stage.outside.clone());
    stage.deploy(build);
    for node in stage.nodes() {
        stage.kill(node);
        stage.restart(node);
        // Only the new build has code that calls gamma, whose leader may still have the earlier one.
        let is_home_new = stage.members(HOME).iter().all(|&member| member <= node);
        let new_chain = [put(ALPHA, 1), put(GAMMA, 1), effect(BETA)];
        work(&mut stage, &mut dice, if is_home_new { &new_chain } else { &old_chain });
    }
    stage.run_for(10 * SECOND);
    let runs =
        (0..8).map(|route| stage.start(&format!("new-{route}"), [put(ALPHA, route), put(GAMMA, route), effect(GAMMA)]));
    for run in runs.collect::<Vec<_>>() {
        assert!(stage.await_end(run).0.is_ok(), "seed {seed}");
    }
    assert_eq!(stage.rows("gamma", &VALUES).unwrap().len(), 8, "seed {seed}");
    // A run pauses while the leader of its next step has the earlier build. It must have gone on by itself.
    stage.come_to_rest().unwrap();
    let mut violations = check(&mut stage);
    violations.retain(|it| !it.to_string().contains("the build that leads gamma/"));
    assert_eq!(violations, [], "seed {seed}");
    stage.outside.audit(stage.history()).unwrap();
    for number in 0..count {
        let look = WORKFLOW.look(stage.layout(), &format!("work-{number}"), Until::Accepted);
        let found = stage.insist(&look).unwrap();
        assert!(matches!(found, Response::Ended { .. } | Response::NotFound), "seed {seed}: {found:?}");
    }
}

/// `TIDEWATER_SLIPS` gives another number of seeds.
#[test]
#[cfg_attr(not(feature = "slow"), ignore = "slow")]
fn a_service_joins_through_crashes_and_keeps_every_promise() {
    (0..env::var("TIDEWATER_SLIPS").map_or(8, |count| count.parse().unwrap())).for_each(join);
}

#[test]
fn work_that_used_a_new_services_unsaved_step_is_rolled_back_and_done_again() {
    let mut stage = without_gamma(6, 6);
    stage.grow(&gamma(1, 3), NodeId(0)).unwrap();
    let build = generated::application(SERVICES.len(), stage.outside.clone());
    stage.deploy(build);
    stage.nodes().into_iter().for_each(|node| stage.kill(node));
    stage.mend_everything();
    stage.run_for(5 * SECOND);

    stage.stall_disks(GAMMA);
    let run = stage.start("run", [put(GAMMA, 1), put(ALPHA, 1), effect(BETA)]);
    stage.run_for(A_MOMENT);
    stage.cut_power(GAMMA);
    stage.unstall_disks(GAMMA);
    assert!(stage.await_end(run).0.is_ok());
    assert_eq!(stage.discarded_on(ALPHA).len(), 1);
    stage.heal_and_check_every_promise();
}

#[test]
fn a_backup_from_before_a_service_was_added_is_restored_with_that_service_empty() {
    let mut stage = without_gamma(3, 0);
    let saved = stage.start("saved", [put(ALPHA, 1)]);
    assert!(stage.await_end(saved).0.is_ok());
    let mut backup = stage.back_up(|_| ()).unwrap();
    stage.grow(&gamma(1, 0), NodeId(0)).unwrap();

    backup.push(Capture::of_empty_shard(stage.layout(), GAMMA));
    let restoration = Restoration::new(stage.layout(), backup.iter().map(|(capture, _)| capture.clone()), "new");
    stage.restore_from(&backup, &restoration, Settings::default());
    stage.run_for(2 * SECOND);
    let run = stage.start("run", [put(GAMMA, 1), effect(GAMMA)]);
    assert!(stage.await_end(run).0.is_ok());
    stage.cut_power(GAMMA);
    assert_eq!(["alpha", "gamma"].map(|service| stage.rows(service, &VALUES).unwrap().len()), [1, 1]);
}
